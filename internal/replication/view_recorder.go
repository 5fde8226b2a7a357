package replication

import (
	"context"
	"errors"
	"slices"
	"sync"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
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

// visitViewAtPeerIndex calls askPeer with the replica's present state. That returns the position at which a peer has
// answered. It then calls visit with the first view that includes that position, and returns the error of either.
func (h *Host) visitViewAtPeerIndex(
	ctx context.Context, groupID uint64, askPeer func(*Descriptor, *pb.LogPosition) (*pb.LogPosition, error), visit func(*View, *pb.LogPosition) error,
) error {
	recorder, err := h.recordViews(groupID)
	if err != nil {
		return err
	}
	defer recorder.stop()
	var peerApplied *pb.LogPosition
	for isFirstView, isVisited := true, false; !isVisited; isFirstView = false {
		view, err := recorder.takeView(ctx)
		if err != nil {
			return err
		}
		applied, err := view.LoadAppliedPosition()
		if err == nil && isFirstView {
			if peerApplied, err = askPeer(view.Descriptor(), applied); err == nil {
				err = h.waitUntilApplied(ctx, groupID, peerApplied)
			}
		}
		if isVisited = err == nil && applied.Index >= peerApplied.GetIndex(); isVisited {
			err = visit(view, applied)
		}
		view.Close()
		if err != nil {
			return err
		}
	}
	return nil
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
