package expiry

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/lifecycle"
	"github.com/tristore/tristore/internal/maintenance"
)

// ruleScheduler applies lifecycle rules to the ranges of its node's shares. Everything expires at
// midnight, so it scans a range once per day of the cluster time, and again when the rules or the
// bounds of the range change. After a restart every range is due. Their order is random, so that
// frequent restarts starve none.
type ruleScheduler struct {
	*maintenance.Runner
	examinedVersions, expirations prometheus.Counter
	completedScans                map[scanID]bool
}

// scanID names one day's scan of the keys that a bucket has in one range.
type scanID struct {
	startKey, endKey     string
	configurationVersion uint64
	dayMs                int64
}

func startRuleScheduler(runner *maintenance.Runner) {
	s := &ruleScheduler{
		Runner:           runner,
		examinedVersions: runner.NewCounter("lifecycle_examined_versions_total", "Versions on which lifecycle rules were evaluated."),
		expirations:      runner.NewCounter("lifecycle_expirations_total", "Versions, delete markers and uploads that lifecycle rules expired."),
	}
	scheduleWithConfirmedTime(runner, "apply lifecycle rules", s.runDueScans)
}

func (s *ruleScheduler) runDueScans(ctx context.Context, now time.Time) error {
	scans, err := s.listScans(ctx, now)
	if err != nil {
		return err
	}
	rand.Shuffle(len(scans), func(i, j int) { scans[i], scans[j] = scans[j], scans[i] })
	dayMs := now.Truncate(lifecycle.Day).UnixMilli()
	completedScans := make(map[scanID]bool, len(scans))
	var firstFailure error
	for _, scan := range scans {
		id := scanID{string(scan.span.Start), string(scan.span.End), scan.bucket.ConfigurationVersion, dayMs}
		if s.completedScans[id] {
			completedScans[id] = true
			continue
		}
		err := scan.applyRules(ctx)
		completedScans[id] = err == nil
		if firstFailure == nil && err != nil && !s.isObsolete(scan.bucket, err) {
			firstFailure = fmt.Errorf("apply the rules of bucket %q: %w", scan.bucket.Name, err)
		}
	}
	s.completedScans = completedScans
	return firstFailure
}

// isObsolete reports whether a scan failed with err because bucket was deleted or has newer rules.
func (s *ruleScheduler) isObsolete(bucket *clusterpb.Bucket, err error) bool {
	return errors.Is(err, index.ErrBucketDeleted) || s.Source.Map().Buckets[bucket.Id].GetConfigurationVersion() != bucket.ConfigurationVersion
}

func (s *ruleScheduler) listScans(ctx context.Context, now time.Time) ([]*ruleScan, error) {
	shares := s.ListOwnShares()
	buckets := listBucketsWithRules(s.Source.Map())
	if len(shares) == 0 || len(buckets) == 0 {
		return nil, nil
	}
	routes, err := maintenance.CallWithTimeout(ctx, s.Index.ListRoutes)
	if err != nil {
		return nil, fmt.Errorf("list ranges: %w", err)
	}
	routes = slices.DeleteFunc(routes, func(route *indexpb.Route) bool { return !slices.Contains(shares, maintenance.FindShare(route.RangeId)) })
	var scans []*ruleScan
	for _, bucket := range buckets {
		configuration := indexpb.NewBucketConfiguration(bucket)
		for _, route := range routes {
			span := indexkey.BucketSpan(bucket.Id).Intersect(indexkey.Span{Start: route.StartKey, End: route.EndKey})
			if bytes.Compare(span.Start, span.End) < 0 {
				scans = append(scans, &ruleScan{ruleScheduler: s, bucket: bucket, configuration: configuration, span: span, now: now})
			}
		}
	}
	return scans, nil
}

// listBucketsWithRules omits a bucket whose latest configuration was not acknowledged.
func listBucketsWithRules(clusterMap *cluster.Map) []*clusterpb.Bucket {
	var buckets []*clusterpb.Bucket
	for _, bucket := range clusterMap.Buckets {
		if len(bucket.LifecycleRules) > 0 && bucket.AppliedConfigurationVersion == bucket.ConfigurationVersion {
			buckets = append(buckets, bucket)
		}
	}
	return buckets
}
