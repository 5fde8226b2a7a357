package replication

import (
	"context"
	"errors"
	"slices"
	"sync"
)

// maxRecordedViews bounds the entries by which a recorder's consumer can be behind the replica.
const maxRecordedViews = 256

var errRecordingEnded = errors.New("the replica has stopped recording views")

// viewRecorder receives a view of a replica after each entry. While it runs, the replica applies one entry at a time.
type viewRecorder struct {
	// views is closed when the replica ends the recording.
	views chan *View

	mutex     sync.Mutex
	isStopped bool
}

// recordViews starts a recorder, which the caller stops. Its first view includes all entries that were applied before the call.
func (h *Host) recordViews(groupID uint64) (*viewRecorder, error) {
	r := h.replicaTable.find(groupID)
	if r == nil {
		return nil, ErrGroupNotFound
	}
	recorder := &viewRecorder{views: make(chan *View, maxRecordedViews)}
	h.inbox.postTask(func() {
		if r.applier.isApplying || recorder.addView(r) {
			r.applier.viewRecorders = append(r.applier.viewRecorders, recorder)
		}
	})
	return recorder, nil
}

// feedViewRecorders runs while no apply task of r does.
func (a *applier) feedViewRecorders() {
	a.viewRecorders = slices.DeleteFunc(a.viewRecorders, func(recorder *viewRecorder) bool { return !recorder.addView(a.replica) })
}

// addView reports whether the recording continues.
func (v *viewRecorder) addView(r *replica) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !v.isStopped && r.may(canServe) && len(v.views) < cap(v.views) {
		if view, err := r.host.store.OpenView(r.descriptor); err == nil {
			v.views <- view
			return true
		}
	}
	close(v.views)
	return false
}

// takeView returns the oldest view, which the caller closes.
func (v *viewRecorder) takeView(ctx context.Context) (*View, error) {
	select {
	case view, isOpen := <-v.views:
		if !isOpen {
			return nil, errRecordingEnded
		}
		return view, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// stop closes the views that were not taken.
func (v *viewRecorder) stop() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.isStopped = true
	for len(v.views) > 0 {
		(<-v.views).Close()
	}
}
