package replicator

import (
	"math"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/feed"
	"github.com/tristore/tristore/internal/object"
)

const (
	// maxQueueBytes bounds the deletions of a task that wait for their delay, at deletionOverheadBytes each beside the key.
	maxQueueBytes         = 48 << 20
	deletionOverheadBytes = 400
	// maxDateLead is how far the date of an upload can be ahead of that of a later deletion, because two clocks give them.
	maxDateLead = time.Second
)

// deletion is an event that waits for the delay, with what the later events of its key have shown.
type deletion struct {
	feed.Event
	// cursor precedes the event.
	cursor feed.Cursor
	// deletesVersion and deletesKey are the effects that the configuration replicates.
	deletesVersion, deletesKey bool
	// startTime is that of the event, or of a later gap, which may hide an undelete and a second deletion.
	startTime time.Time
	// undoTime and supersessionTime, unless zero, are those of the events that have cancelled the two effects.
	undoTime, supersessionTime time.Time
	// nextUploadMs is the earliest date of the key's later null versions.
	nextUploadMs int64

	// batch, unless nil, is applying the deletion.
	batch *batch
	// retryTime is zero unless the deletion has failed.
	retryTime time.Time
	// repeatAge, unless zero, is the age of the event at which the deletion is repeated. nextRepeatAge replaces it once batch has succeeded.
	repeatAge, nextRepeatAge time.Duration
	isDone                   bool
}

// keyDeletions has the deletions of one key, oldest first.
type keyDeletions struct {
	all []*deletion
	// unsuperseded has those whose deletesKey still holds.
	unsuperseded []*deletion
	// recentNulls has the deletions of null versions whose date a later upload can still have.
	recentNulls []*deletion
}

// deletionQueue has the deletions of one partition of the feed, and sees every later event of their keys.
type deletionQueue struct {
	pending   []*deletion
	byKey     map[string]*keyDeletions
	byteCount int
}

func (q *deletionQueue) isFull() bool { return q.byteCount >= maxQueueBytes }

func (q *deletionQueue) add(added *deletion) {
	added.startTime, added.nextUploadMs = added.Time, math.MaxInt64
	if q.byKey == nil {
		q.byKey = map[string]*keyDeletions{}
	}
	key := q.byKey[added.Key]
	if key == nil {
		key = &keyDeletions{}
		q.byKey[added.Key] = key
	}
	q.pending, key.all, q.byteCount = append(q.pending, added), append(key.all, added), q.byteCount+len(added.Key)+deletionOverheadBytes
	if added.deletesKey {
		key.unsuperseded = append(key.unsuperseded, added)
	}
	if added.deletesVersion && added.VersionID == object.NullVersionID {
		key.recentNulls = append(key.recentNulls, added)
	}
}

// removeDone drops the deletions that are done.
func (q *deletionQueue) removeDone() {
	isDone := func(d *deletion) bool { return d.isDone }
	changedKeys := map[string]bool{}
	for _, d := range q.pending {
		if d.isDone {
			changedKeys[d.Key], q.byteCount = true, q.byteCount-len(d.Key)-deletionOverheadBytes
		}
	}
	q.pending = slices.DeleteFunc(q.pending, isDone)
	for name := range changedKeys {
		key := q.byKey[name]
		key.recentNulls = slices.DeleteFunc(key.recentNulls, isDone)
		if key.all, key.unsuperseded = slices.DeleteFunc(key.all, isDone), slices.DeleteFunc(key.unsuperseded, isDone); len(key.all) == 0 {
			delete(q.byKey, name)
		}
	}
}

// observe applies event to the earlier deletions.
func (q *deletionQueue) observe(event *feed.Event) {
	if event.Kind == feed.Gap {
		q.observeGap(event)
		return
	}
	key := q.byKey[event.Key]
	if key == nil || event.Kind != feed.Created && event.Kind != feed.Deleted && event.Kind != feed.MarkerCreated {
		return
	}
	eventTime := event.Time
	if event.Origin == feed.OriginUndelete {
		key.undo(event)
	}
	if event.IsCurrent {
		// A delete marker keeps the key deleted until it is removed. The deletion of a version may have exposed another one.
		key.unsuperseded = slices.DeleteFunc(key.unsuperseded, func(d *deletion) bool {
			if event.Kind != feed.MarkerCreated || d.Kind != feed.MarkerCreated {
				d.supersessionTime = eventTime
			}
			return !d.supersessionTime.IsZero()
		})
	}
	if event.Kind == feed.Created && event.VersionID == object.NullVersionID {
		key.recentNulls = slices.DeleteFunc(key.recentNulls, func(d *deletion) bool {
			d.nextUploadMs = min(d.nextUploadMs, eventTime.UnixMilli())
			return eventTime.Sub(d.Time) > 2*maxDateLead
		})
	}
}

// undo cancels the deletions of the version that event has brought back. A null version can return with another date or ID,
// several can have one ETag, and the event of a null delete marker does not describe the one that it has replaced. So unless
// its ID identifies the version, undo cancels every deletion of a null version.
func (k *keyDeletions) undo(event *feed.Event) {
	isIdentified := event.IsDeleteMarker || event.VersionID != object.NullVersionID &&
		slices.ContainsFunc(k.all, func(d *deletion) bool { return d.VersionID == event.VersionID && d.undoTime.IsZero() })
	for _, d := range k.all {
		isNull := d.VersionID == object.NullVersionID
		if d.undoTime.IsZero() && (isNull && !isIdentified || !isNull && d.VersionID == event.VersionID) {
			d.undoTime = event.Time
		}
	}
}

// observeGap starts the delay again. The source then proves the deletion of a version with an ID, and no other.
func (q *deletionQueue) observeGap(gap *feed.Event) {
	for _, d := range q.pending {
		if d.Key < gap.Key || gap.EndKey != "" && d.Key >= gap.EndKey {
			continue
		}
		d.startTime = gap.Time
		if d.VersionID == object.NullVersionID && d.undoTime.IsZero() {
			d.undoTime = gap.Time
		}
	}
}
