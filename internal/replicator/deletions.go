package replicator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/feed"
	"github.com/tristore/tristore/internal/jobs"
)

const (
	deletionPollInterval = 500 * time.Millisecond
	// maxWatermarkAge is the age up to which a watermark shows that the end of the feed is recent.
	maxWatermarkAge = 30 * time.Second
	// unlistedRetryInterval is that of a failed deletion for which the failure list has no room.
	unlistedRetryInterval = 15 * time.Minute
)

// deleter reads one partition of the feed to its end, and applies each deletion that has stood for the delay.
//
// A copy whose request had an unknown outcome can arrive until lastRecheckDelay after the event. A deletion with a shorter
// delay is therefore repeated at growing ages, until it was applied at that one.
//
// If the queue is full, it reads on only to watch the keys that it has. It returns to the first omitted event once those are done.
type deleter struct {
	*scheduler
	queue deletionQueue
	// next follows the events that the queue has seen. Every change that was acknowledged before watermark precedes it.
	next      feed.Cursor
	watermark time.Time
	isAtEnd   bool
	// omitted, unless nil, precedes the first deletion for which the queue had no room.
	omitted *feed.Cursor
	// resumeTime is zero unless an earlier run of the task may have sent requests before it.
	resumeTime time.Time
}

// followDeletions starts at the oldest event, so a new configuration keeps the deletions that were pending. Those of
// a gap or of an expired cursor are not applied.
func (r *replication) followDeletions(ctx context.Context, task *jobs.Task) error {
	var cursor *feed.Cursor
	if _, err := task.LoadState(&cursor); err != nil {
		return err
	}
	s, err := r.startScheduler(ctx, task)
	if err != nil {
		return err
	}
	defer s.close()
	d := &deleter{scheduler: s}
	if cursor != nil || task.Attempt > 1 {
		d.resumeTime = r.Now()
	}
	if cursor == nil {
		oldest, err := r.Feeds.GetOldestCursor(ctx, r.bucket.Id)
		if err != nil {
			return err
		}
		cursor = new(oldest.Partition(task.Index, int(r.bucket.Replication.TaskCount)))
	}
	d.next = *cursor
	for lastPoll := (time.Time{}); err == nil; {
		if err = s.waitForCapacity(); err == nil {
			err = s.retryOperation(d.readDeletions)
		}
		if err == nil && time.Since(lastPoll) >= deletionPollInterval {
			lastPoll, err = time.Now(), s.retryOperation(d.applyDueDeletions)
			d.storeCursor()
			s.retryFailures(d.hasFailedDeletion)
		}
	}
	if isCursorLost(err) {
		task.SetState(nil)
	}
	return err
}

func (d *deleter) hasFailedDeletion(key string) bool {
	found := d.queue.byKey[key]
	return found != nil && slices.ContainsFunc(found.all, func(pending *deletion) bool { return !pending.retryTime.IsZero() })
}

func (d *deleter) readDeletions() error {
	w, err := d.getWorker(d.ctx)
	if err != nil {
		return err
	}
	page, isAtEnd, err := d.readEvents(d.ctx, d.next)
	if err != nil {
		return err
	}
	if d.omitted == nil && d.queue.isFull() {
		d.omitted = new(d.next)
	}
	for _, event := range page.Events {
		d.queue.observe(&event)
		if event.Kind != feed.Deleted && event.Kind != feed.MarkerCreated || d.omitted != nil || !d.selectsKey(event.Key) {
			continue
		}
		added := &deletion{
			Event: event, cursor: d.next, deletesKey: event.IsCurrent && d.replicatesMarker(event.Key),
			deletesVersion: w.destination.ReplicatesVersionDeletions && event.DeletesVersion(),
		}
		if added.deletesKey || added.deletesVersion || w.destination.ReplicatesVersionDeletions && event.Kind == feed.Deleted {
			d.queue.add(added)
		}
	}
	d.next, d.isAtEnd = page.Next, isAtEnd
	if !page.Watermark.IsZero() {
		d.watermark = page.Watermark
	}
	return nil
}

// findProofTime returns a time until which the queue has seen the changes of a deletion's key, or zero unless the deletion has
// stood for the delay by then. A version needs the watermark. A delete marker destroys nothing, so the end of the feed suffices.
func (d *deleter) findProofTime(w *worker, pending *deletion, now time.Time) time.Time {
	switch {
	case !w.hasStoodForDelay(pending.startTime, now):
	case pending.repeatAge > 0 && !d.hasAge(pending, d.watermark, pending.repeatAge):
	case !pending.deletesVersion && d.isAtEnd && now.Sub(d.watermark) < maxWatermarkAge:
		return now
	case w.hasStoodForDelay(pending.startTime, d.watermark):
		return d.watermark
	}
	return time.Time{}
}

func (d *deleter) hasAge(pending *deletion, now time.Time, age time.Duration) bool {
	return d.Source.Map().Header.ClockHistory.HasElapsed(pending.Time, now, age)
}

// chooseRepeatAge returns zero if no copy can arrive after proofTime.
func (d *deleter) chooseRepeatAge(pending *deletion, proofTime time.Time) time.Duration {
	for age := firstRecheckDelay; age <= lastRecheckDelay; age *= 4 {
		if !d.hasAge(pending, proofTime, age) {
			return age
		}
	}
	return 0
}

// applyDueDeletions collects the results of the last ones, and starts the next. A deletion also waits for the follower
// of its partition, whose copy of the deleted version could otherwise arrive after it.
func (d *deleter) applyDueDeletions() error {
	w, err := d.getWorker(d.ctx)
	if err != nil {
		return err
	}
	d.collectResults()
	now := d.Now()
	var follower *followerState
	var works []*keyWork
	var started []*deletion
	workByKey, capacity := map[string]*keyWork{}, maxActiveKeys-d.countActiveKeys()
	for _, pending := range d.queue.pending {
		proofTime := d.findProofTime(w, pending, now)
		work := workByKey[pending.Key]
		if proofTime.IsZero() || pending.batch != nil || work == nil && (time.Now().Before(pending.retryTime) || len(works) >= capacity) {
			continue
		}
		if follower == nil {
			follower = &followerState{}
			if _, err := d.task.ReadStoredState(d.ctx, d.jobID, d.task.Index, follower); err != nil {
				return err
			}
		}
		if !follower.hasPassed(&pending.Event) {
			continue
		}
		due := d.describeDeletion(w, pending, proofTime)
		if pending.isDone = !due.isProved && !due.removesMarkers && due.keyDeletedUntil.IsZero() && !due.mayBeSent && !due.markerMayBeSent; pending.isDone {
			continue
		}
		if due.markerMayBeSent {
			d.addRecheck(pending.Key)
		}
		pending.nextRepeatAge = d.chooseRepeatAge(pending, proofTime)
		if work == nil {
			work = &keyWork{key: pending.Key, comparesAll: true}
			workByKey[pending.Key], works = work, append(works, work)
		}
		work.deletions, started = append(work.deletions, due), append(started, pending)
	}
	submitted := d.submit(works)
	for _, pending := range started {
		pending.batch = submitted
	}
	d.queue.removeDone()
	return nil
}

func (d *deleter) describeDeletion(w *worker, pending *deletion, proofTime time.Time) dueDeletion {
	isStanding := pending.undoTime.IsZero()
	due := dueDeletion{eventTime: pending.Time, removesMarkers: isStanding && (pending.deletesVersion || pending.Kind == feed.Deleted && w.destination.ReplicatesVersionDeletions)}
	// A request was possible only if the deletion became due before the task started, and before it was cancelled.
	mayBeSentUntil := func(end time.Time) bool {
		return pending.retryTime.IsZero() && pending.repeatAge == 0 && !d.resumeTime.IsZero() && w.hasStoodForDelay(pending.Time, d.resumeTime) && w.hasStoodForDelay(pending.Time, end)
	}
	if pending.deletesVersion {
		due.versionID, due.etag, due.isProved = pending.VersionID, pending.ETag, isStanding
		due.lastNullMs = min(pending.Time.Add(maxDateLead).UnixMilli(), pending.nextUploadMs-1)
		due.mayBeSent = mayBeSentUntil(d.resumeTime) && (isStanding || mayBeSentUntil(pending.undoTime))
	}
	if pending.deletesKey && pending.supersessionTime.IsZero() {
		due.keyDeletedUntil = proofTime
	}
	if pending.deletesKey {
		due.markerMayBeSent = mayBeSentUntil(cmp.Or(pending.supersessionTime, d.resumeTime))
	}
	return due
}

// collectResults keeps a failed deletion for a later retry, and a recent one for a repetition.
func (d *deleter) collectResults() {
	hasOnlyFailures := true
	for _, pending := range d.queue.pending {
		if finished := pending.batch; finished != nil && finished.isDone() {
			pending.batch, pending.retryTime = nil, time.Time{}
			switch {
			case !finished.failedKeys[pending.Key]:
				pending.isDone, pending.repeatAge = pending.nextRepeatAge == 0, pending.nextRepeatAge
			case d.task.GetFailure(pending.Key) == "":
				pending.retryTime = time.Now().Add(unlistedRetryInterval)
			default:
				pending.retryTime = time.Now().Add(failureRetryInterval)
			}
		}
		hasOnlyFailures = hasOnlyFailures && (pending.isDone || pending.batch == nil && !pending.retryTime.IsZero())
	}
	d.queue.removeDone()
	if d.omitted != nil && hasOnlyFailures {
		if len(d.queue.pending) > 0 {
			d.task.AddCount("abandoned_deletions", int64(len(d.queue.pending)))
		}
		d.queue, d.next, d.omitted, d.watermark, d.isAtEnd = deletionQueue{}, *d.omitted, nil, time.Time{}, false
	}
}

func (d *deleter) storeCursor() {
	switch {
	case len(d.queue.pending) > 0:
		d.task.SetState(d.queue.pending[0].cursor)
	case d.omitted != nil:
		d.task.SetState(d.omitted)
	default:
		d.task.SetState(d.next)
	}
}
