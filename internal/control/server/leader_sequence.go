package server

import (
	"context"
	"slices"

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
	// finished is closed once hasPassed is final. The check fails only when the leadership ends.
	finished  chan struct{}
	hasPassed bool
}

// checkSequences also compares the sequence of extents with the data drives. A restore of control restarts its voters,
// so that delays commands only if isFirstLeader, which means that this process has known no other leader.
func (l *leader) checkSequences(ctx context.Context, isFirstLeader bool) {
	l.sequenceCheck.hasPassed = l.compareSequences(ctx) && (!isFirstLeader || l.checkForRollback(ctx))
	close(l.sequenceCheck.finished)
	if !isFirstLeader {
		l.checkForRollback(ctx)
	}
}

func (l *leader) compareSequences(ctx context.Context) bool {
	for {
		_, err := l.readDeletionState(ctx, &controlpb.DeletionStateRequest{ReadsOnlySequence: true})
		if err == nil || !timing.Sleep(ctx, control.RetryInterval) {
			return err == nil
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
		return &replication.NotLeaderError{GroupID: control.GroupID}
	}
	return nil
}

func issuesID(command *controlpb.Command) bool {
	isNew := func(bucket *clusterpb.Bucket) bool { return bucket.Id == 0 }
	return command.GetAllocate() != nil || slices.ContainsFunc(command.GetChangeMap().GetBuckets(), isNew)
}
