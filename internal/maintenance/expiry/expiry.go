// Package expiry aborts abandoned multipart uploads, and applies lifecycle rules.
package expiry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/lifecycle"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/rangejob"
)

const (
	// expiriesPerUploadAge is how often a range's uploads are listed within the abandoned upload age.
	expiriesPerUploadAge = 8
	uploadPageSize       = 1000
)

// expirer lists the uploads of each range at a fixed phase of a period.
type expirer struct {
	*maintenance.Runner
	abandonedUploads prometheus.Counter

	mutex sync.Mutex
	// futureUploads holds, by upload ID, the monotonic time at which this node first saw an upload that was
	// initiated in the future.
	futureUploads map[string]time.Time
	pruneTime     time.Time
}

// Start adds the expiry of uploads and the lifecycle rules to store.
func Start(store rangejob.Store) {
	e := &expirer{
		Runner: store.Runner, futureUploads: map[string]time.Time{},
		abandonedUploads: store.NewCounter("abandoned_uploads_total", "Multipart uploads aborted because of their age."),
	}
	store.Start(rangejob.Job{Kind: indexpb.CompletedPass_UPLOAD_EXPIRY, Task: "abort abandoned uploads", NewPlanner: e.newPlanner})
	startRuleScheduler(store)
}

// newPlanner lets the local rows decide which buckets are listed, so a range without uploads is not woken.
func (e *expirer) newPlanner(now time.Time) rangejob.Planner {
	clusterMap := e.Source.Map()
	maxAgeMs := clusterMap.Settings().AbandonedUploadAgeMs
	return func(led rangejob.Range) (*rangejob.Pass, error) {
		if clusterMap.AreDeletionsSuspended() || !led.IsPeriodDue(maxAgeMs/expiriesPerUploadAge, now) {
			return nil, nil
		}
		bucketIDs, err := rangestate.ListBucketsWithUploads(led.View)
		if len(bucketIDs) == 0 || err != nil {
			return nil, err
		}
		return &rangejob.Pass{Run: func(ctx context.Context) error {
			var failures []error
			for _, bucketID := range bucketIDs {
				if err := e.expireUploads(ctx, bucketID, led.Span, now, cluster.Duration(maxAgeMs)); !errors.Is(err, index.ErrBucketDeleted) {
					failures = append(failures, err)
				}
			}
			return errors.Join(failures...)
		}}, nil
	}
}

// measureFutureAge returns the time since this node first saw uploadID. It forgets the uploads that should have expired long ago.
func (e *expirer) measureFutureAge(uploadID []byte, maxAge time.Duration) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if time.Since(e.pruneTime) > maxAge {
		e.pruneTime = time.Now()
		maps.DeleteFunc(e.futureUploads, func(_ string, firstTime time.Time) bool {
			return time.Since(firstTime) > 2*maxAge+rangejob.PassDeadline
		})
	}
	e.futureUploads[string(uploadID)] = cmp.Or(e.futureUploads[string(uploadID)], time.Now())
	return time.Since(e.futureUploads[string(uploadID)])
}

// expireUploads aborts the bucket's uploads in span that are older than maxAge. The age of an upload that was
// initiated after now counts from when this node first saw it: either clock may be the wrong one.
func (e *expirer) expireUploads(ctx context.Context, bucketID uint64, span indexkey.Span, now time.Time, maxAge time.Duration) error {
	return visitUploads(ctx, e.Index, indexkey.Encode(bucketID, ""), span, func(uploads []*indexpb.ListedUpload) error {
		for _, listed := range uploads {
			initiated := time.UnixMilli(listed.Upload.InitiatedMs)
			isDue := func() bool {
				isExpired := e.Source.Map().Header.ClockHistory.HasElapsed(initiated, now, maxAge)
				if initiated.After(now) {
					isExpired = e.measureFutureAge(listed.Upload.UploadId, maxAge) > maxAge
				}
				return isExpired && !e.hasAbortRule(bucketID, listed.Key)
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
			released, err := maintenance.CallWithTimeout(ctx, func(ctx context.Context) (index.Released, error) {
				return e.Index.AbortUpload(ctx, key, e.Source.Map().Header.Epoch, listed.Upload.UploadId)
			})
			if err != nil && !errors.Is(err, index.ErrNoSuchUpload) {
				return fmt.Errorf("abort an upload of key %q: %w", listed.Key, err)
			}
			e.Table.ReportGarbage(released)
			e.abandonedUploads.Inc()
		}
		return nil
	})
}

// hasAbortRule reports whether a lifecycle rule, and not abandoned_upload_age, decides when the uploads of key are aborted.
func (e *expirer) hasAbortRule(bucketID uint64, key string) bool {
	return lifecycle.Rules(e.Source.Map().Buckets[bucketID].GetLifecycleRules()).AbortsUploads(key)
}

// visitUploads calls visit for each page of the uploads in span whose index key has prefix.
func visitUploads(ctx context.Context, client *index.Client, prefix []byte, span indexkey.Span, visit func([]*indexpb.ListedUpload) error) error {
	span = span.Intersect(indexkey.PrefixSpan(prefix))
	for cursor := (index.UploadCursor{Key: span.Start}); span.Contains(cursor.Key); {
		page, err := maintenance.CallWithTimeout(ctx, func(ctx context.Context) (page []*indexpb.ListedUpload, err error) {
			page, cursor, err = client.ScanUploads(ctx, prefix, uploadPageSize, cursor)
			return page, err
		})
		if err != nil {
			return fmt.Errorf("list uploads of bucket %d: %w", indexkey.BucketID(prefix), err)
		}
		if err := visit(page); err != nil {
			return err
		}
	}
	return nil
}

// confirmDeletionsAllowed refreshes the map before each batch of deletions. Nothing corrects the time of a node that
// control does not answer, and that node cannot learn that deletions are suspended.
func confirmDeletionsAllowed(ctx context.Context, runner *maintenance.Runner) error {
	clusterMap, err := maintenance.CallWithTimeout(ctx, runner.Source.RefreshMap)
	if err == nil && clusterMap.AreDeletionsSuspended() {
		return cluster.ErrDeletionsSuspended
	}
	return err
}
