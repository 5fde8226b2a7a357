package replicator

import (
	"context"
	"errors"
	"time"

	"github.com/tristore/tristore/internal/feed"
	"github.com/tristore/tristore/internal/jobs"
)

const (
	feedWait         = 2 * time.Second
	scanPollInterval = 2 * time.Second
	// maxReadDuration bounds the time for which a batch collects events.
	maxReadDuration = 2 * time.Second
)

// followerState is the stored state of a follower.
type followerState struct {
	Cursor *feed.Cursor
	// Watermark is the last one before Cursor.
	Watermark time.Time
	// RequiredScanID, unless zero, holds the recovery point until this scan or a later one is complete.
	RequiredScanID uint64
	// HasUnlistedFailures means that the required scan is requested once the failure list is empty, because it would fail on the same keys before.
	HasUnlistedFailures bool
}

func isCursorLost(err error) bool {
	return errors.Is(err, feed.ErrCursorExpired) || errors.Is(err, feed.ErrReset) || errors.Is(err, feed.ErrNoFeed)
}

// readEvents returns the events that are available after cursor, up to about maxBatchSize.
func (r *replication) readEvents(ctx context.Context, cursor feed.Cursor) (feed.Page, error) {
	batch, err := r.Feeds.Read(ctx, r.bucket.Id, cursor, maxBatchSize, feedWait)
	for startTime := time.Now(); err == nil && batch.Next != cursor && len(batch.Events) < maxBatchSize && time.Since(startTime) < maxReadDuration; {
		cursor = batch.Next
		var page feed.Page
		if page, err = r.Feeds.Read(ctx, r.bucket.Id, cursor, maxBatchSize, 0); err == nil {
			batch.Events, batch.Next = append(batch.Events, page.Events...), page.Next
			if !page.Watermark.IsZero() {
				batch.Watermark = page.Watermark
			}
		}
	}
	return batch, err
}

// followFeed copies the keys of one partition of the feed.
func (r *replication) followFeed(ctx context.Context, task *jobs.Task) error {
	var state followerState
	if _, err := task.LoadState(&state); err != nil {
		return err
	}
	w, err := r.newWorker(ctx, task)
	if err != nil {
		return err
	}
	for lastScanPoll := (time.Time{}); ; {
		if state.Cursor == nil {
			err = w.startCursor(ctx, &state)
		} else if err = w.followBatch(ctx, &state); isCursorLost(err) {
			state.Cursor = nil
			continue
		}
		if err == nil && state.RequiredScanID != 0 && time.Since(lastScanPoll) >= scanPollInterval {
			lastScanPoll = time.Now()
			err = w.pollScan(ctx, &state)
		}
		if err != nil {
			return err
		}
		task.SetState(state)
		if state.RequiredScanID == 0 {
			task.SetPhase("")
			task.SetCompleteUntil(state.Watermark)
		}
		if err := w.retryFailures(ctx); err != nil {
			return err
		}
	}
}

// startCursor takes the cursor before it requests the scan, so that one of them covers each change.
func (w *worker) startCursor(ctx context.Context, state *followerState) error {
	if err := w.Feeds.Enable(ctx, w.bucket.Id); err != nil {
		return err
	}
	cursor, err := w.Feeds.GetNewestCursor(ctx, w.bucket.Id)
	if err != nil {
		return err
	}
	state.Cursor = new(cursor.Partition(w.task.Index, int(w.bucket.Replication.TaskCount)))
	if state.RequiredScanID, err = requestScan(ctx, w.Buckets, w.bucket.Id); err != nil {
		return err
	}
	w.task.SetState(state)
	return w.task.Save(ctx) // Otherwise the next attempt would restart the scan.
}

func (w *worker) followBatch(ctx context.Context, state *followerState) error {
	page, err := w.readEvents(ctx, *state.Cursor)
	if err != nil {
		return err
	}
	batch, hasGap := w.groupEvents(page.Events)
	if hasGap {
		if state.RequiredScanID, err = requestScan(ctx, w.Buckets, w.bucket.Id); err != nil {
			return err
		}
	}
	hasUnlistedFailures, err := w.synchronizeKeys(ctx, batch)
	if err != nil {
		return err
	}
	if hasUnlistedFailures {
		// The cached map could miss a scan that began before the batch.
		m, err := w.Source.RefreshMap(ctx)
		if err != nil {
			return err
		}
		state.RequiredScanID = m.Buckets[w.bucket.Id].GetReplication().GetScanId() + 1
		state.HasUnlistedFailures = true
	}
	state.Cursor = &page.Next
	if !page.Watermark.IsZero() {
		state.Watermark = page.Watermark
	}
	return nil
}

// groupEvents returns the work for each key. It leaves deletions to the deleters.
func (r *replication) groupEvents(events []feed.Event) (batch []*keyWork, hasGap bool) {
	workByKey := map[string]*keyWork{}
	for _, event := range events {
		hasGap = hasGap || event.Kind == feed.Gap
		isRetagged := event.Kind == feed.TagsChanged || event.Kind == feed.TagsDeleted
		isUndeleted := event.Origin == feed.OriginUndelete || event.Kind == feed.Deleted && event.IsDeleteMarker && event.IsCurrent && r.hasMarkerRule()
		if event.Kind != feed.Created && !isRetagged && !isUndeleted || !r.selectsKey(event.Key) {
			continue
		}
		work := workByKey[event.Key]
		if work == nil {
			work = &keyWork{key: event.Key}
			workByKey[event.Key], batch = work, append(batch, work)
		}
		work.comparesAll = work.comparesAll || isUndeleted
		if isRetagged || event.Origin == feed.OriginUndelete {
			if work.retaggedIDs == nil {
				work.retaggedIDs = map[string]bool{}
			}
			work.retaggedIDs[event.VersionID] = true
		}
	}
	return batch, hasGap
}

// pollScan clears the required scan once it is complete, and once this task lists the scan's failed keys of its partition.
// The next scan starts with an empty failure list, and does not hold the recovery point.
func (w *worker) pollScan(ctx context.Context, state *followerState) (err error) {
	const tooManyFailures = "too many failed keys for a recovery point"
	scanID := w.getCurrentScanID()
	if scanID < state.RequiredScanID {
		if state.HasUnlistedFailures && len(w.task.ListFailures()) == 0 {
			_, err = requestScan(ctx, w.Buckets, w.bucket.Id)
		}
		w.task.SetPhase(tooManyFailures)
		return err
	}
	state.HasUnlistedFailures = false
	taskCount := int(w.bucket.Replication.TaskCount)
	for index := range taskCount {
		var scan scanState
		progress, err := w.task.ReadStoredState(ctx, w.formatScanJobID(scanID), index, &scan)
		if err != nil {
			return err
		}
		if scan.HasUnlistedFailures {
			w.task.SetPhase(tooManyFailures)
			return nil
		}
		if !scan.IsComplete {
			w.task.SetPhase("waiting for the verification")
			return nil
		}
		for key, errorText := range progress.Failures {
			if feed.IsPartitionOf(key, w.task.Index, taskCount) && !w.task.AddFailure(key, errors.New(errorText)) {
				w.task.SetPhase(tooManyFailures)
				return nil
			}
		}
	}
	state.RequiredScanID = 0
	return nil
}
