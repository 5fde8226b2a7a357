package replicator

import (
	"context"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/feed"
	"github.com/tristore/tristore/internal/jobs"
	"github.com/tristore/tristore/internal/timing"
)

const deletionPollInterval = 5 * time.Second

// followDeletions applies the deletions of one partition of the feed after the delay. It starts at the oldest event, so a
// new configuration keeps the deletions that were pending. Those of a gap or of an expired cursor are not applied.
func (r *replication) followDeletions(ctx context.Context, task *jobs.Task) error {
	var cursor *feed.Cursor
	if _, err := task.LoadState(&cursor); err != nil {
		return err
	}
	w, err := r.newWorker(ctx, task)
	if err != nil {
		return err
	}
	for startTime := r.Now(); ; {
		if cursor == nil {
			oldest, err := r.Feeds.GetOldestCursor(ctx, r.bucket.Id)
			if err != nil {
				return err
			}
			cursor = new(oldest.Partition(task.Index, int(r.bucket.Replication.TaskCount)))
		}
		page, err := r.readEvents(ctx, *cursor)
		if isCursorLost(err) {
			task.SetState(nil)
		}
		for events := page.Events; err == nil && len(events) > 0; {
			events, err = w.applyDueDeletions(ctx, events, startTime)
		}
		if err == nil {
			err = w.retryFailures(ctx)
		}
		if err != nil {
			return err
		}
		cursor = &page.Next
		task.SetState(cursor)
	}
}

func (w *worker) isReplicatedDeletion(event feed.Event) bool {
	isDeletion := event.Kind == feed.Deleted || event.Kind == feed.MarkerCreated
	return isDeletion && event.IsCurrent && w.replicatesMarker(event.Key) ||
		event.Kind == feed.Deleted && w.destination.ReplicatesVersionDeletions && w.selectsKey(event.Key)
}

// applyDueDeletions returns the events that are not due yet, after a pause if there are any. An event also waits for the
// follower of its partition, whose copy of the deleted version could otherwise arrive after the deletion.
func (w *worker) applyDueDeletions(ctx context.Context, events []feed.Event, startTime time.Time) (remaining []feed.Event, _ error) {
	if err := w.refreshTarget(); err != nil {
		return nil, err
	}
	var follower *followerState
	var batch []*keyWork
	workByKey := map[string]*keyWork{}
	delay := cluster.Duration(w.destination.DeletionDelayMs)
	dueBefore := w.Now().Add(-delay)
	for _, event := range events {
		if !w.isReplicatedDeletion(event) {
			continue
		}
		if follower == nil && event.Time.Before(dueBefore) {
			follower = &followerState{}
			if _, err := w.task.ReadStoredState(ctx, w.jobID, w.task.Index, follower); err != nil {
				return nil, err
			}
		}
		if !event.Time.Before(dueBefore) || !event.Time.Before(follower.Watermark) {
			remaining = append(remaining, event)
			continue
		}
		work := workByKey[event.Key]
		if work == nil {
			work = &keyWork{key: event.Key, comparesAll: true, deletionTimes: map[string]time.Time{}}
			workByKey[event.Key], batch = work, append(batch, work)
		}
		if event.Kind == feed.Deleted {
			work.deletionTimes[event.VersionID] = event.Time
			work.mayBeResumed = work.mayBeResumed || w.destination.ReplicatesVersionDeletions && event.Time.Add(delay).Before(startTime)
		}
	}
	_, err := w.synchronizeKeys(ctx, batch)
	if err == nil {
		err = w.retryFailures(ctx) // The remaining events can wait for a day.
	}
	if err == nil && len(remaining) > 0 && !timing.Sleep(ctx, deletionPollInterval) {
		err = ctx.Err()
	}
	return remaining, err
}
