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

// ruleScheduler plans the passes of lifecycle rules. A rule expires more at each midnight plus its lag, so a range is due
// once per day for each distinct lag of its rules, and again when those rules change.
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
	clusterMap := s.Source.Map()
	prefixes := listRulePrefixes(clusterMap)
	lags := computePassLags(prefixes, now, clusterMap.Header.ClockHistory)
	return func(led rangejob.Range) (*rangejob.Pass, error) {
		buckets := findBuckets(prefixes, led.Span)
		if len(buckets) == 0 {
			return nil, nil
		}
		digest := fnv.New64a()
		configuredMs, dueMs := now.UnixMilli(), now.UnixMilli()
		for _, bucket := range buckets {
			fmt.Fprintf(digest, " %d:%d", bucket.Id, bucket.ConfigurationVersion)
			configuredMs = min(configuredMs, int64(bucket.ConfigurationVersion)) // The version is the time of the change.
			for _, lag := range lags[bucket.Id] {
				fmt.Fprint(digest, " ", now.Add(-lag).Truncate(lifecycle.Day).Unix())
				dueMs = min(dueMs, time.UnixMilli(led.LastPass.GetStartMs()).Add(-lag).Truncate(lifecycle.Day).Add(lifecycle.Day+lag).UnixMilli())
			}
		}
		if led.LastPass.GetInputDigest() == digest.Sum64() {
			return nil, nil
		}
		pass := &rangejob.Pass{InputDigest: digest.Sum64(), Run: func(ctx context.Context) error { return s.scanBuckets(ctx, buckets, led.Span, now) }}
		if led.LastPass != nil {
			pass.DueMs = max(configuredMs, dueMs)
		}
		return pass, nil
	}
}

// computePassLags returns, by bucket ID, the times after midnight at which the bucket needs a pass. Lags within the same
// whole hour are all raised to the longest of them, so that short outages add no pass.
func computePassLags(prefixes []rulePrefix, now time.Time, history *clusterpb.ClockHistory) map[uint64][]time.Duration {
	bucketLags, longestLags := map[uint64][]time.Duration{}, map[time.Duration]time.Duration{}
	for _, prefix := range prefixes {
		if bucketLags[prefix.bucket.Id] != nil {
			continue
		}
		evaluator := lifecycle.Evaluator{Rules: prefix.bucket.LifecycleRules, Now: now, ClockHistory: history}
		lags := evaluator.ListLags()
		if len(lags) == 0 { // Rules without an age need a daily pass too.
			lags = []time.Duration{0}
		}
		for _, lag := range lags {
			hour := lag.Truncate(time.Hour)
			longestLags[hour] = max(longestLags[hour], lag)
		}
		bucketLags[prefix.bucket.Id] = lags
	}
	for bucketID, lags := range bucketLags {
		for i, lag := range lags {
			lags[i] = longestLags[lag.Truncate(time.Hour)]
		}
		slices.Sort(lags)
		bucketLags[bucketID] = slices.Compact(lags)
	}
	return bucketLags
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
