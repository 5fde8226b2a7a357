package expiry

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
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
	"github.com/tristore/tristore/internal/maintenance/rangejob"
)

// ruleScheduler plans the passes of lifecycle rules. Everything expires at midnight, so a range is due once per day
// of the cluster time, and again when the rules of its keys change.
type ruleScheduler struct {
	*maintenance.Runner
	examinedVersions, expirations prometheus.Counter
}

func startRuleScheduler(store rangejob.Store) {
	s := &ruleScheduler{
		Runner:           store.Runner,
		examinedVersions: store.NewCounter("lifecycle_examined_versions_total", "Versions on which lifecycle rules were evaluated."),
		expirations:      store.NewCounter("lifecycle_expirations_total", "Versions, delete markers and uploads that lifecycle rules expired."),
	}
	store.Start(rangejob.Job{Kind: indexpb.CompletedPass_LIFECYCLE, Task: "apply lifecycle rules", NewPlanner: s.newPlanner})
}

func (s *ruleScheduler) newPlanner(now time.Time) rangejob.Planner {
	prefixes := listRulePrefixes(s.Source.Map())
	return func(led rangejob.Range) (*rangejob.Pass, error) {
		buckets := findBuckets(prefixes, led.Span)
		if len(buckets) == 0 {
			return nil, nil
		}
		digest := fnv.New64a()
		fmt.Fprint(digest, now.Truncate(lifecycle.Day).Unix())
		configuredMs := now.UnixMilli()
		for _, bucket := range buckets {
			fmt.Fprintf(digest, " %d:%d", bucket.Id, bucket.ConfigurationVersion)
			configuredMs = min(configuredMs, int64(bucket.ConfigurationVersion)) // The version is the time of the change.
		}
		if led.LastPass.GetInputDigest() == digest.Sum64() {
			return nil, nil
		}
		pass := &rangejob.Pass{InputDigest: digest.Sum64(), Run: func(ctx context.Context) error { return s.scanBuckets(ctx, buckets, led.Span, now) }}
		if led.LastPass != nil {
			pass.DueMs = max(configuredMs, time.UnixMilli(led.LastPass.StartMs).Truncate(lifecycle.Day).Add(lifecycle.Day).UnixMilli())
		}
		return pass, nil
	}
}

// scanBuckets continues after a failure, so that one bucket stops no other.
func (s *ruleScheduler) scanBuckets(ctx context.Context, buckets []*clusterpb.Bucket, span indexkey.Span, now time.Time) error {
	var failure, obsolete error
	for _, bucket := range buckets {
		scan := &ruleScan{ruleScheduler: s, bucket: bucket, configuration: indexpb.NewBucketConfiguration(bucket), span: span, now: now}
		switch err := scan.applyRules(ctx); {
		case err == nil, errors.Is(err, index.ErrBucketDeleted):
		case s.Source.Map().Buckets[bucket.Id].GetConfigurationVersion() != bucket.ConfigurationVersion:
			obsolete = rangejob.ErrObsolete
		case failure == nil:
			failure = fmt.Errorf("apply the rules of bucket %q: %w", bucket.Name, err)
		}
	}
	return cmp.Or(failure, obsolete)
}

// rulePrefix is keys to which some rule of bucket applies.
type rulePrefix struct {
	span   indexkey.Span
	bucket *clusterpb.Bucket
}

// listRulePrefixes returns disjoint spans in key order. It omits a bucket whose latest configuration was not
// acknowledged, and all while deletions are suspended.
func listRulePrefixes(clusterMap *cluster.Map) (prefixes []rulePrefix) {
	for _, bucket := range clusterMap.Buckets {
		if bucket.AppliedConfigurationVersion != bucket.ConfigurationVersion || clusterMap.AreDeletionsSuspended() {
			continue
		}
		for _, prefix := range lifecycle.Rules(bucket.LifecycleRules).ListPrefixes(func(*clusterpb.LifecycleRule) bool { return true }) {
			prefixes = append(prefixes, rulePrefix{indexkey.PrefixSpan(indexkey.Encode(bucket.Id, prefix)), bucket})
		}
	}
	slices.SortFunc(prefixes, func(a, b rulePrefix) int { return bytes.Compare(a.span.Start, b.span.Start) })
	return prefixes
}

// findBuckets returns the buckets with a rule for some key of span, in the order of their IDs.
func findBuckets(prefixes []rulePrefix, span indexkey.Span) (buckets []*clusterpb.Bucket) {
	first, _ := slices.BinarySearchFunc(prefixes, span.Start, func(prefix rulePrefix, key []byte) int {
		if prefix.span.EndsAfter(key) {
			return 1
		}
		return -1
	})
	for _, prefix := range prefixes[first:] {
		if !prefix.span.Overlaps(span) {
			break
		}
		buckets = append(buckets, prefix.bucket)
	}
	return slices.Compact(buckets)
}
