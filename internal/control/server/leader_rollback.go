package server

import (
	"context"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/timing"
)

// checkForRollback sets Header.ControlRolledBack if the data drives hold an extent that control has not allocated.
// Voters without data drives are each other's only witnesses, so nothing else reveals that all were restored from copies.
// The collector would delete the later extents as stray files, and writers would get their IDs again.
// It returns false if ctx ends first.
func (l *leader) checkForRollback(ctx context.Context) bool {
	for !l.tryRollbackCheck(ctx) {
		if !timing.Sleep(ctx, control.RetryInterval) {
			return false
		}
	}
	return true
}

func (l *leader) tryRollbackCheck(ctx context.Context) (isFinished bool) {
	m := l.getMap()
	if m.Header.ControlRolledBack || len(m.Groups) == 0 || !m.Supports(release.Incarnations) {
		return true
	}
	storedSequence, isKnown := schedule.FindStoredExtentSequence(l.liveness.buildObservation(m))
	if !isKnown {
		return false
	}
	// This linearizable read follows the reports, and an allocation precedes its files.
	counters, err := l.readDeletionState(ctx, &controlpb.DeletionStateRequest{ReadsOnlySequence: true})
	if err != nil || storedSequence <= counters.LastExtentSequence {
		return err == nil
	}
	l.logger.Error(cluster.ControlRollbackReason, "last_extent_sequence", counters.LastExtentSequence, "stored_extent_sequence", storedSequence)
	header := l.getMap().Header.CloneVT()
	header.ControlRolledBack = true
	header.DeletionsSuspendedReason = cluster.ControlRollbackReason
	header.ContradictedNodes = nil // They are listed again after the recovery.
	return l.commitChange(ctx, &clusterpb.MapUpdate{Header: header})
}
