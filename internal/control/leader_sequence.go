package control

import (
	"context"

	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/timing"
)

// sequenceCheck compares the leader's extent sequence with that of a replica in another site (I14). With too
// low a sequence, the leader would reissue the ID of a live extent, whose files the writer would overwrite.
//
// The state machine reads the sequence from its store only when it starts, so one check per term suffices.
// Allocations wait for it, and therefore cannot change the sequence during the check.
type sequenceCheck struct {
	// finished is closed once hasPassed is final. The check fails only when the leadership ends.
	finished  chan struct{}
	hasPassed bool
}

func (l *leader) checkExtentSequence(ctx context.Context) {
	defer close(l.sequenceCheck.finished)
	for {
		_, err := l.readDeletionState(ctx, &controlpb.DeletionStateRequest{ReadsOnlySequence: true})
		l.sequenceCheck.hasPassed = err == nil
		if err == nil || !timing.Sleep(ctx, retryInterval) {
			return
		}
	}
}

func (c *sequenceCheck) waitUntilPassed(ctx context.Context) error {
	select {
	case <-c.finished:
	case <-ctx.Done():
		return ctx.Err()
	}
	if !c.hasPassed {
		return &replication.NotLeaderError{GroupID: controlGroupID}
	}
	return nil
}
