package replicator

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tristore/tristore/internal/feed"
	"github.com/tristore/tristore/internal/jobs"
)

const (
	maxBatchSize = 4000
	// maxStoredHashes bounds followerState.ActiveHashes.
	maxStoredHashes = 2000
	// refreshTimeout bounds the delay of a page while control is unavailable.
	refreshTimeout   = time.Second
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
	// HasUnlistedFailures means that the required scan is requested once the failure list has room, because it would fail on the same keys before.
	HasUnlistedFailures bool
	// HasExplicitScan means that no scan is due for release.ExplicitOrigins.
	HasExplicitScan bool `json:",omitempty"`
	// ReadWatermark is a later watermark, which all keys have passed but those with one of the sorted ActiveHashes.
	ReadWatermark time.Time `json:",omitzero"`
	ActiveHashes  []uint32  `json:",omitempty"`
}

func hashKey(key string) uint32 { return uint32(xxhash.Sum64String(key) >> 32) }

// hasPassed reports whether the follower has finished or skipped every upload of the event's key that preceded it.
func (s *followerState) hasPassed(event *feed.Event) bool {
	if event.Time.Before(s.Watermark) {
		return true
	}
	_, isActive := slices.BinarySearch(s.ActiveHashes, hashKey(event.Key))
	return !isActive && event.Time.Before(s.ReadWatermark)
}

func isCursorLost(err error) bool {
	return errors.Is(err, feed.ErrCursorExpired) || errors.Is(err, feed.ErrReset) || errors.Is(err, feed.ErrNoFeed)
}

// readEvents returns the events that are available after cursor, up to about maxBatchSize. isAtEnd means that no other was.
func (r *replication) readEvents(ctx context.Context, cursor feed.Cursor) (events feed.Page, isAtEnd bool, err error) {
	events, err = r.Feeds.Read(ctx, r.bucket.Id, cursor, maxBatchSize, feedWait)
	for startTime := time.Now(); err == nil && events.Next != cursor && len(events.Events) < maxBatchSize && time.Since(startTime) < maxReadDuration; {
		cursor = events.Next
		var page feed.Page
		if page, err = r.Feeds.Read(ctx, r.bucket.Id, cursor, maxBatchSize, 0); err == nil {
			events.Events, events.Next = append(events.Events, page.Events...), page.Next
			if !page.Watermark.IsZero() {
				events.Watermark = page.Watermark
			}
		}
	}
	return events, events.Next == cursor, err
}

// follower copies the keys of one partition of the feed. It reads on while earlier keys are in progress.
type follower struct {
	*scheduler
	state followerState
	// next follows the pages, whose keys are in progress.
	next  feed.Cursor
	pages []followedPage
	// resumeTime is zero unless an earlier run of the task may have sent requests before it.
	resumeTime time.Time
}

// followedPage has the position after the events of a batch.
type followedPage struct {
	*batch
	next      feed.Cursor
	watermark time.Time
}

func (r *replication) followFeed(ctx context.Context, task *jobs.Task) (err error) {
	f := &follower{}
	if _, err := task.LoadState(&f.state); err != nil {
		return err
	}
	if f.scheduler, err = r.startScheduler(ctx, task); err != nil {
		return err
	}
	defer f.close()
	if f.state.Cursor != nil {
		f.next, f.resumeTime = *f.state.Cursor, r.Now()
	}
	for lastScanPoll := (time.Time{}); ; {
		if f.state.Cursor == nil {
			err = f.startCursor(ctx)
		} else if err = f.retryOperation(f.followPage); isCursorLost(err) {
			f.state.Cursor, f.pages = nil, nil
			continue
		}
		if err == nil {
			err = f.retryOperation(f.advanceCursor)
		}
		if err == nil {
			err = f.retryOperation(f.verifyAfterUpgrade)
		}
		if err == nil && f.state.RequiredScanID != 0 && time.Since(lastScanPoll) >= scanPollInterval {
			lastScanPoll = time.Now()
			err = f.retryOperation(func() error { return f.pollScan(ctx, &f.state) })
		}
		if err != nil {
			return err
		}
		task.SetState(f.state)
		if f.state.RequiredScanID == 0 {
			task.SetPhase("")
			task.SetCompleteUntil(f.state.Watermark)
		}
		f.retryFailures(nil)
	}
}

// startCursor takes the cursor before it requests the scan, so that one of them covers each change.
func (f *follower) startCursor(ctx context.Context) error {
	if err := f.Feeds.Enable(ctx, f.bucket.Id); err != nil {
		return err
	}
	cursor, err := f.Feeds.GetNewestCursor(ctx, f.bucket.Id)
	if err != nil {
		return err
	}
	f.next = cursor.Partition(f.task.Index, int(f.bucket.Replication.TaskCount))
	f.state.Cursor, f.state.HasExplicitScan = new(f.next), f.writesExplicitOrigins()
	if f.state.RequiredScanID, err = requestScan(ctx, f.Buckets, f.bucket.Id); err != nil {
		return err
	}
	f.task.SetState(f.state)
	return f.task.Save(ctx) // Otherwise the next attempt would restart the scan.
}

func (f *follower) followPage() error {
	if err := f.waitForCapacity(); err != nil {
		return err
	}
	page, _, err := f.readEvents(f.ctx, f.next)
	if err != nil {
		return err
	}
	works, hasGap := f.groupEvents(page.Events)
	if len(works) > 0 && f.isReplaced() {
		<-f.ctx.Done()
		return f.ctx.Err()
	}
	if hasGap {
		scanID, err := requestScan(f.ctx, f.Buckets, f.bucket.Id)
		if err != nil {
			return err
		}
		f.state.RequiredScanID = scanID
	}
	for _, event := range page.Events {
		if isRetagging(&event) && event.Time.Before(f.resumeTime) && f.selectsKey(event.Key) {
			f.addRecheck(event.Key)
		}
	}
	f.next, f.pages = page.Next, append(f.pages, followedPage{f.submit(works), page.Next, page.Watermark})
	return nil
}

// isReplaced reports whether the configuration has ended. The cached map can lack a change that preceded the last events.
func (f *follower) isReplaced() bool {
	ctx, cancel := context.WithTimeout(f.ctx, refreshTimeout)
	defer cancel()
	m, err := f.Source.RefreshMap(ctx)
	return err == nil && m.Buckets[f.bucket.Id].GetReplication().GetId() != f.bucket.Replication.Id
}

// advanceCursor passes the first pages that are done, and merges the other ones that are.
func (f *follower) advanceCursor() error {
	for ; len(f.pages) > 0 && f.pages[0].isDone(); f.pages = f.pages[1:] {
		page := f.pages[0]
		if page.hasUnlistedFailures {
			// The cached map could miss a scan that began before the batch.
			ctx, cancel := context.WithTimeout(f.ctx, controlTimeout)
			m, err := f.Source.RefreshMap(ctx)
			if cancel(); err != nil {
				return err
			}
			f.state.RequiredScanID = m.Buckets[f.bucket.Id].GetReplication().GetScanId() + 1
			f.state.HasUnlistedFailures = true
		}
		f.state.Cursor, f.state.Watermark = &page.next, cmp.Or(page.watermark, f.state.Watermark)
	}
	var remaining []followedPage
	for _, page := range f.pages {
		if last := len(remaining) - 1; last > 0 && remaining[last].isDone() && page.isDone() && !page.hasUnlistedFailures {
			remaining[last].next, remaining[last].watermark = page.next, cmp.Or(page.watermark, remaining[last].watermark)
		} else {
			remaining = append(remaining, page)
		}
	}
	f.pages, f.state.ReadWatermark, f.state.ActiveHashes = remaining, time.Time{}, nil
	if hashes, isComplete := f.hashActiveKeys(maxStoredHashes); isComplete && len(f.pages) > 0 {
		for _, page := range f.pages {
			f.state.ReadWatermark = cmp.Or(page.watermark, f.state.ReadWatermark)
		}
		f.state.ActiveHashes = hashes
	}
	return nil
}

func isRetagging(event *feed.Event) bool {
	return event.Kind == feed.TagsChanged || event.Kind == feed.TagsDeleted
}

// groupEvents returns the work for each key. It leaves deletions to the deleters.
func (r *replication) groupEvents(events []feed.Event) (works []*keyWork, hasGap bool) {
	workByKey := map[string]*keyWork{}
	for _, event := range events {
		hasGap = hasGap || event.Kind == feed.Gap
		isRetagged := isRetagging(&event)
		// The target can have a delete marker from an earlier configuration. A lifecycle rule removes only one without a version below it.
		isUndeleted := event.Origin == feed.OriginUndelete || event.Kind == feed.Deleted && event.IsDeleteMarker && event.IsCurrent && event.Origin != feed.OriginLifecycle
		if event.Kind != feed.Created && !isRetagged && !isUndeleted || !r.selectsKey(event.Key) {
			continue
		}
		work := workByKey[event.Key]
		if work == nil {
			work = &keyWork{key: event.Key}
			workByKey[event.Key], works = work, append(works, work)
		}
		work.isUndeleted = work.isUndeleted || isUndeleted
		work.comparesAll = work.isUndeleted
		if isRetagged || event.Origin == feed.OriginUndelete {
			if work.retaggedIDs == nil {
				work.retaggedIDs = map[string]bool{}
			}
			work.retaggedIDs[event.VersionID] = true
		}
	}
	return works, hasGap
}

// pollScan clears the required scan once it is complete, and once this task lists the scan's failed keys of its partition.
// The next scan does not hold the recovery point.
func (s *scheduler) pollScan(ctx context.Context, state *followerState) (err error) {
	const tooManyFailures = "too many failed keys for a recovery point"
	scanID := s.getCurrentScanID()
	if scanID < state.RequiredScanID {
		if state.HasUnlistedFailures && hasRoomForFailures(s.task) {
			_, err = requestScan(ctx, s.Buckets, s.bucket.Id)
		}
		s.task.SetPhase(tooManyFailures)
		return err
	}
	state.HasUnlistedFailures = false
	taskCount := int(s.bucket.Replication.TaskCount)
	for index := range taskCount {
		var scan scanState
		progress, err := s.task.ReadStoredState(ctx, s.formatScanJobID(scanID), index, &scan)
		if err != nil {
			return err
		}
		if scan.HasUnlistedFailures {
			s.task.SetPhase(tooManyFailures)
			return nil
		}
		if !scan.IsComplete {
			s.task.SetPhase("waiting for the verification")
			return nil
		}
		for key, errorText := range progress.Failures {
			if feed.IsPartitionOf(key, s.task.Index, taskCount) && !s.task.AddFailure(key, errors.New(errorText)) {
				s.task.SetPhase(tooManyFailures)
				return nil
			}
		}
	}
	state.RequiredScanID = 0
	return nil
}

// hasRoomForFailures reports whether a scan may fit the keys that it cannot copy into the failure list.
func hasRoomForFailures(task *jobs.Task) bool { return len(task.ListFailures()) < jobs.MaxFailures/2 }
