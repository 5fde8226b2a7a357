// Package expiry aborts abandoned multipart uploads, and applies lifecycle rules.
package expiry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/lifecycle"
	"github.com/tristore/tristore/internal/maintenance"
)

const (
	// expiriesPerUploadAge is how often a bucket's uploads are listed within the abandoned upload age.
	expiriesPerUploadAge = 8
	uploadPageSize       = 1000
)

// expirer lists the uploads of each bucket of its node's shares at a fixed phase of a period.
type expirer struct {
	*maintenance.Runner
	abandonedUploads prometheus.Counter
	// completedUntil is the start of the last round that succeeded. After a restart, every bucket is due.
	completedUntil time.Time
	// futureUploads holds, by bucket and upload ID, the monotonic time at which this node first saw an
	// upload that was initiated in the future.
	futureUploads map[uint64]map[string]time.Time
}

// Start adds the expiry of uploads and the lifecycle rules to runner.
func Start(runner *maintenance.Runner) {
	e := &expirer{
		Runner: runner, futureUploads: map[uint64]map[string]time.Time{},
		abandonedUploads: runner.NewCounter("abandoned_uploads_total", "Multipart uploads aborted because of their age."),
	}
	scheduleWithConfirmedTime(runner, "abort abandoned uploads", e.expireDueUploads)
	startRuleScheduler(runner)
}

func (e *expirer) expireDueUploads(ctx context.Context, now time.Time) error {
	shares := e.ListOwnShares()
	clusterMap := e.Source.Map()
	maxAgeMs := clusterMap.Settings().AbandonedUploadAgeMs
	maps.DeleteFunc(e.futureUploads, func(bucketID uint64, _ map[string]time.Time) bool { return clusterMap.Buckets[bucketID] == nil })
	var failures []error
	for _, bucket := range clusterMap.Buckets {
		isDue := maintenance.IsDue(bucket.Id, maxAgeMs/expiriesPerUploadAge, e.completedUntil.UnixMilli(), now.UnixMilli())
		if isDue && bucket.State != clusterpb.Bucket_DELETED && slices.Contains(shares, maintenance.FindShare(bucket.Id)) {
			if err := e.expireUploads(ctx, bucket.Id, now, cluster.Duration(maxAgeMs)); !errors.Is(err, index.ErrBucketDeleted) {
				failures = append(failures, err)
			}
		}
	}
	if err := errors.Join(failures...); err != nil {
		return err
	}
	e.completedUntil = now
	return nil
}

// expireUploads aborts the bucket's uploads that are older than maxAge. The age of an upload that was
// initiated after now counts from when this node first saw it: either clock may be the wrong one.
func (e *expirer) expireUploads(ctx context.Context, bucketID uint64, now time.Time, maxAge time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, maintenance.TaskTimeout)
	defer cancel()
	firstSeenTimes := map[string]time.Time{}
	err := visitUploads(ctx, e.Index, bucketID, "", func(uploads []*indexpb.ListedUpload) error {
		for _, listed := range uploads {
			initiated, uploadID := time.UnixMilli(listed.Upload.InitiatedMs), string(listed.Upload.UploadId)
			if initiated.After(now) {
				firstSeenTimes[uploadID] = cmp.Or(e.futureUploads[bucketID][uploadID], time.Now())
			}
			isDue := func() bool {
				age := e.Source.Map().Header.ClockHistory.DiscountSteps(now, maxAge).Sub(initiated)
				if initiated.After(now) {
					age = time.Since(firstSeenTimes[uploadID])
				}
				return age > maxAge && !e.hasAbortRule(bucketID, listed.Key)
			}
			if !isDue() {
				continue
			}
			if err := confirmDeletionsAllowed(ctx, e.Runner); err != nil {
				return err
			}
			if !isDue() { // The refreshed map has a new rule, or a step of the cluster time.
				continue
			}
			key := index.Key{BucketID: bucketID, Name: listed.Key}
			released, err := e.Index.AbortUpload(ctx, key, e.Source.Map().Header.Epoch, listed.Upload.UploadId)
			if err != nil && !errors.Is(err, index.ErrNoSuchUpload) {
				return fmt.Errorf("abort an upload of key %q: %w", listed.Key, err)
			}
			e.Table.ReportGarbage(released)
			e.abandonedUploads.Inc()
		}
		return nil
	})
	if err == nil {
		e.futureUploads[bucketID] = firstSeenTimes
	}
	return err
}

// hasAbortRule reports whether a lifecycle rule, and not abandoned_upload_age, decides when the uploads of key are aborted.
func (e *expirer) hasAbortRule(bucketID uint64, key string) bool {
	return lifecycle.Rules(e.Source.Map().Buckets[bucketID].GetLifecycleRules()).AbortsUploads(key)
}

// visitUploads calls visit for each page of the bucket's uploads whose key has prefix. The timeout applies to each
// range and not to a page, which can cross any number of them.
func visitUploads(ctx context.Context, client *index.Client, bucketID uint64, prefix string, visit func([]*indexpb.ListedUpload) error) error {
	query := index.ListQuery{BucketID: bucketID, Prefix: prefix, Limit: uploadPageSize, ReadTimeout: maintenance.CallTimeout}
	var afterUploadID []byte
	for {
		uploads, isTruncated, err := client.ListUploads(ctx, query, afterUploadID)
		if err != nil {
			return fmt.Errorf("list uploads of bucket %d: %w", bucketID, err)
		}
		if err := visit(uploads); err != nil || !isTruncated {
			return err
		}
		last := uploads[len(uploads)-1]
		query.After = last.Key
		afterUploadID = last.Upload.UploadId
	}
}
