package server

import (
	"context"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

type deletionStateReader = replication.TwoSiteReader[*controlpb.DeletionStateRequest, *controlpb.DeletionState]

var deletionStateQuery = replication.TwoSiteQuery[*controlpb.DeletionStateRequest, *controlpb.DeletionState]{
	Method:    rpc.NewMethod[replicationpb.SecondReadRequest, replicationpb.SecondReadResponse](521, "control.SecondRead", rpc.ControlNodes),
	NewQuery:  func() *controlpb.DeletionStateRequest { return &controlpb.DeletionStateRequest{} },
	NewResult: func() *controlpb.DeletionState { return &controlpb.DeletionState{} },
	Evaluate: func(view *replication.View, request *controlpb.DeletionStateRequest) (*controlpb.DeletionState, error) {
		return state.ReadDeletionState(view, request)
	},
	Reconcile: func(first, second *controlpb.DeletionState) (*controlpb.DeletionState, bool) {
		return first, first.EqualVT(second)
	},
}

func (l *leader) readDeletionState(ctx context.Context, request *controlpb.DeletionStateRequest) (*controlpb.DeletionState, error) {
	if len(request.ExtentIds) > cluster.MaxDeletionStateExtents {
		return nil, fmt.Errorf("read the deletion state of %d extents, expected at most %d: %w", len(request.ExtentIds), cluster.MaxDeletionStateExtents, control.ErrInvalidRequest)
	}
	return l.deletionStateReader.Load().Read(ctx, control.GroupID, request)
}

// serveDeletionState waits for the check of the sequences, because a group that was rolled back lacks live extents.
func (l *leader) serveDeletionState(ctx context.Context, request *controlpb.DeletionStateRequest) (*controlpb.DeletionState, error) {
	if err := l.sequenceCheck.waitUntilPassed(ctx); err != nil {
		return nil, err
	}
	response, err := l.readDeletionState(ctx, request)
	if err == nil {
		l.addRecoveryLag(response)
		response.QuarantinePeriodMs = max(response.QuarantinePeriodMs, l.getMap().ComputeHeldPeriod(l.timeSource.Now()).Milliseconds())
	}
	return response, err
}

// addRecoveryLag makes a quarantine last until late recovery points have passed its start, because a recovery would undo
// the deletions and relocations that its proof rests on. Where it cannot wait, the deletion leaves tombstones.
func (l *leader) addRecoveryLag(response *controlpb.DeletionState) {
	isOutOfSpace := l.isOutOfSpace()
	response.IsOutOfSpace = isOutOfSpace && l.getMap().Supports(release.SurveyedLogs)
	if lag := l.liveness.findRecoveryLag(); lag > cluster.MaxRecoveryPointAge {
		ageMs := (lag + cluster.MaxRecoveryPointAge).Milliseconds() // The addend covers the age of the heartbeat.
		response.UnarchivedSinceMs = max(1, l.timeSource.Now().UnixMilli()-ageMs)
		response.RecoveryPointAgeMs = ageMs // A reclamation always waits, because it frees no space for the log.
		if !isOutOfSpace {
			response.QuarantinePeriodMs = max(response.QuarantinePeriodMs, ageMs)
		}
	}
	// A new leader has yet to hear the lags.
	if time.Since(l.liveness.termStart) < discoveryAllowance && !hasWritableGroup(l.getMap()) {
		response.UnarchivedSinceMs = 1
	}
}

func hasWritableGroup(m *cluster.Map) bool {
	for _, group := range m.Groups {
		if schedule.IsGroupWritable(m, group) {
			return true
		}
	}
	return false
}

// isOutOfSpace reports that no group accepts uploads, and that one with enough online drives has a drive with less space
// than compaction leaves. The log may then wait for the space that the quarantined extents hold.
func (l *leader) isOutOfSpace() bool {
	m := l.getMap()
	if hasWritableGroup(m) {
		return false
	}
	driveIDs := map[uint64]bool{}
	for _, group := range m.Groups {
		if !cluster.IsWideGroup(group) && erasure.CanGroupAcknowledge(len(group.DriveIds), m.FindOnlineSlots(group)) {
			for _, driveID := range group.DriveIds {
				driveIDs[driveID] = m.IsDriveOnline(driveID)
			}
		}
	}
	return l.liveness.hasExhaustedDrive(driveIDs)
}
