package feed

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/object"
)

const (
	listLimit              = 1000
	maxConcurrentDeletions = 16
	// expiryTolerance is how long an event may outlast its retention before its erasure is overdue.
	expiryTolerance = time.Hour
)

// DeleteExpiredSegments applies feed_retention to all feeds, and deletes the segments of those that have ended.
// The report has a cluster time before which no acknowledged change has an event left in any segment or outbox.
func (s *Service) DeleteExpiredSegments(ctx context.Context) (*clusterpb.ErasureReport, error) {
	now, err := s.config.WaitForTime(ctx)
	if err != nil {
		return nil, err
	}
	storedFeeds, err := s.listStoredFeeds(ctx)
	if err != nil {
		return nil, err
	}
	clusterMap, err := s.refreshMap(ctx) // It has every listed feed that has not ended.
	if err != nil {
		return nil, err
	}
	if cluster.GetRecoveryPhase(clusterMap.Header).IsUnfinished() || clusterMap.AreDeletionsSuspended() {
		return nil, cluster.ErrDeletionsSuspended
	}
	var failures []error
	for _, key := range storedFeeds {
		if findBucket(clusterMap, key.bucketID).GetFeed().GetId() != key.feedID {
			failures = append(failures, s.deleteObjects(ctx, key.formatPrefix(), ""))
		}
	}
	erasedBeforeMs, retention := now.UnixMilli(), cluster.ComputeFeedRetention(clusterMap.Settings())
	isExpired := func(modified time.Time) bool {
		return clusterMap.Header.ClockHistory.HasElapsed(modified, now, retention)
	}
	for bucketID := range clusterMap.Buckets {
		bucket := findBucket(clusterMap, bucketID)
		if version := bucket.GetAppliedConfigurationVersion(); version != bucket.GetConfigurationVersion() {
			erasedBeforeMs = min(erasedBeforeMs, max(int64(version), bucket.CreatedMs)) // Its ranges may have the outboxes of a feed that has ended.
		}
		if feed := bucket.GetFeed(); feed != nil {
			start, err := s.expireSegments(ctx, s.openStore(feedKey{bucketID, feed.Id}), isExpired)
			erasedBeforeMs, failures = min(erasedBeforeMs, max(start.watermarkMs, int64(feed.Id))), append(failures, err)
		}
	}
	return &clusterpb.ErasureReport{
		Kind: clusterpb.ErasureReport_FEEDS, ErasedBeforeMs: erasedBeforeMs,
		DeadlineMs: erasedBeforeMs + (retention + expiryTolerance).Milliseconds() + clusterMap.Settings().CollectionIntervalMs,
		Detail:     fmt.Sprintf("events since %s, which expire after feed_retention", time.UnixMilli(erasedBeforeMs).UTC().Format(time.RFC3339)),
	}, errors.Join(failures...)
}

func (s *Service) listStoredFeeds(ctx context.Context) (keys []feedKey, err error) {
	for startAfter := ""; ; {
		page, err := s.config.SystemBucket.List(ctx, rootPrefix, startAfter, 1)
		if len(page.Entries) == 0 {
			return keys, err
		}
		var key feedKey
		if _, err := fmt.Sscanf(page.Entries[0].Key, feedPrefixFormat, &key.bucketID, &key.feedID); err != nil {
			return nil, fmt.Errorf("parse feed key %q: %w", page.Entries[0].Key, err)
		}
		keys, startAfter = append(keys, key), strings.TrimSuffix(key.formatPrefix(), "/")+"0"
	}
}

// expireSegments deletes the expired segments, except the newest one, and returns the start of the rest.
func (s *Service) expireSegments(ctx context.Context, store segmentStore, isExpired func(modified time.Time) bool) (feedStart, error) {
	start, err := store.readStart(ctx)
	for err == nil {
		var next feedStart
		if next, err = findNextStart(ctx, store, start, isExpired); err != nil || next == start {
			break
		}
		if _, err = store.bucket.Put(ctx, store.formatStartKey(next), nil, object.Conditions{}); err == nil {
			start = next
		}
	}
	if err == nil {
		err = errors.Join(s.deleteObjects(ctx, store.segmentPrefix, store.formatSegmentKey(start.number)), s.deleteObjects(ctx, store.startPrefix, store.formatStartKey(start)))
	}
	return start, err
}

// findNextStart examines one page of segments from start on.
func findNextStart(ctx context.Context, store segmentStore, start feedStart, isExpired func(modified time.Time) bool) (feedStart, error) {
	page, err := store.bucket.List(ctx, store.segmentPrefix, store.formatSegmentKey(start.number+listLimit), listLimit)
	if err != nil {
		return start, err
	}
	var lastExpiredNumber uint64
	for i := len(page.Entries) - 1; i > 0; i-- { // Entry 0 may be the newest segment.
		number, err := store.parseSegmentKey(page.Entries[i].Key)
		if err != nil {
			return start, err
		}
		if number < start.number {
			continue
		}
		if !isExpired(page.Entries[i].Modified) {
			break
		}
		lastExpiredNumber = number
	}
	if lastExpiredNumber == 0 {
		return start, nil
	}
	segment, err := store.readSegment(ctx, lastExpiredNumber)
	// An unreadable segment expires too, and only keeps the watermark from advancing.
	if errors.Is(err, object.ErrNoSuchKey) || ctx.Err() != nil {
		return start, err
	}
	return feedStart{lastExpiredNumber + 1, max(start.watermarkMs, segment.GetWatermarkMs())}, nil
}

// deleteObjects deletes the objects with prefix that follow startAfter.
func (s *Service) deleteObjects(ctx context.Context, prefix, startAfter string) error {
	for {
		page, err := s.config.SystemBucket.List(ctx, prefix, startAfter, listLimit)
		if err != nil {
			return err
		}
		var deletions errgroup.Group
		deletions.SetLimit(maxConcurrentDeletions)
		for _, entry := range page.Entries {
			deletions.Go(func() error { return s.config.SystemBucket.Delete(ctx, entry.Key) })
			startAfter = entry.Key
		}
		if err := deletions.Wait(); err != nil || !page.IsTruncated {
			return err
		}
	}
}
