package indexserver

import (
	"context"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/timing"
)

// outboxRecheckInterval limits the wakeups of a watcher by the hints of other buckets, and of ranges that other stores lead.
const outboxRecheckInterval = 50 * time.Millisecond

// outboxHintTable has the pending outboxes of all local replicas, so that an archiver reads only ranges with events.
type outboxHintTable struct {
	mutex    sync.Mutex
	revision uint64
	hints    map[uint64]map[uint64]outboxHint // By bucket ID and range ID.
	changed  chan struct{}                    // Nil unless a watcher waits for the next hint.
}

type outboxHint struct {
	pending  *indexpb.PendingOutbox
	revision uint64
}

// SetPendingOutbox implements rangestate.OutboxListener.
func (t *outboxHintTable) SetPendingOutbox(rangeID, bucketID uint64, pending *indexpb.PendingOutbox) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if pending == nil {
		t.removeHint(rangeID, bucketID)
		return
	}
	if t.hints == nil {
		t.hints = make(map[uint64]map[uint64]outboxHint)
	}
	if t.hints[bucketID] == nil {
		t.hints[bucketID] = make(map[uint64]outboxHint)
	}
	t.revision++
	t.hints[bucketID][rangeID] = outboxHint{pending, t.revision}
	if t.changed != nil {
		close(t.changed)
		t.changed = nil
	}
}

// RemoveForeignOutboxes implements rangestate.OutboxListener.
func (t *outboxHintTable) RemoveForeignOutboxes(rangeID uint64, keys indexkey.Span) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for bucketID, hints := range t.hints {
		if hint, found := hints[rangeID]; found && !keys.Contains(hint.pending.Anchor) {
			t.removeHint(rangeID, bucketID)
		}
	}
}

func (t *outboxHintTable) removeHint(rangeID, bucketID uint64) {
	if delete(t.hints[bucketID], rangeID); len(t.hints[bucketID]) == 0 {
		delete(t.hints, bucketID)
	}
}

// handleWatchOutboxes returns all hints of the ranges that this store leads, once one is new or after index.OutboxWatchTimeout.
// The timeout covers the changes of leadership, and a revision from before a restart.
func (s *Server) handleWatchOutboxes(ctx context.Context, request *indexpb.WatchOutboxesRequest) (*indexpb.PendingOutboxList, error) {
	ctx, cancel := context.WithTimeout(ctx, index.OutboxWatchTimeout)
	defer cancel()
	for waitCount := 0; ; waitCount++ {
		response, changed := s.listLedOutboxes(request)
		if changed == nil || ctx.Err() != nil {
			return response, nil
		}
		if waitCount > 0 {
			timing.Sleep(ctx, outboxRecheckInterval)
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// listLedOutboxes returns a nil channel if the list has a hint after the revision of request.
func (s *Server) listLedOutboxes(request *indexpb.WatchOutboxesRequest) (*indexpb.PendingOutboxList, <-chan struct{}) {
	type rangeHint struct {
		outboxHint
		rangeID uint64
	}
	var hints []rangeHint
	table := &s.outboxHints
	table.mutex.Lock()
	for _, bucketID := range request.BucketIds {
		for rangeID, hint := range table.hints[bucketID] {
			hints = append(hints, rangeHint{hint, rangeID})
		}
	}
	if table.changed == nil {
		table.changed = make(chan struct{})
	}
	response, changed := &indexpb.PendingOutboxList{Revision: table.revision}, table.changed
	table.mutex.Unlock()
	for _, hint := range hints {
		if status, _ := s.host.Status(hint.rangeID); status.IsLeader {
			response.Outboxes = append(response.Outboxes, hint.pending)
			if hint.revision > request.Revision {
				changed = nil
			}
		}
	}
	return response, changed
}
