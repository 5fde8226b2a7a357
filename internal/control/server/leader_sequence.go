package server

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/timing"
)

// sequenceCheck compares the leader's sequences of extent and bucket IDs with those of a replica in another
// site (I14). With too low a sequence, the leader would reissue the ID of a live extent, whose files the
// writer would overwrite, or that of a bucket, whose objects would appear in the new one.
//
// The state machine reads the sequences from its store only when it starts, so one check per term suffices.
// Commands that issue IDs wait for it, and therefore cannot change a sequence during the check.
type sequenceCheck struct {
	// finished is closed once hasPassed is final. The check fails only when the leadership ends, or after a rollback.
	finished  chan struct{}
	hasPassed atomic.Bool
}

func (l *leader) checkSequences(ctx context.Context) {
	defer close(l.sequenceCheck.finished)
	for {
		counters, err := l.readDeletionState(ctx, &controlpb.DeletionStateRequest{ReadsOnlySequence: true})
		if err == nil {
			err = l.checkForRollback(ctx, counters.LastExtentSequence)
		}
		// A successor of this leader could have allocated the extents.
		if errors.Is(err, control.ErrOutdated) && l.confirmLeadership(ctx) == nil {
			l.markOutdated("two drives hold extents that the group has not allocated")
			return
		}
		l.sequenceCheck.hasPassed.Store(err == nil)
		if err == nil || !timing.Sleep(ctx, control.RetryInterval) {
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
	if !c.hasPassed.Load() {
		return &replication.NotLeaderError{GroupID: control.GroupID}
	}
	return nil
}

func issuesID(command *controlpb.Command) bool {
	return command.GetAllocate() != nil || createsBucket(command)
}

func createsBucket(command *controlpb.Command) bool {
	isNew := func(bucket *clusterpb.Bucket) bool { return bucket.Id == 0 }
	return slices.ContainsFunc(command.GetChangeMap().GetBuckets(), isNew)
}
