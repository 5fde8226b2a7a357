package cluster

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// ErrDeletionsSuspended reports that Header.DeletionsSuspendedReason is set.
var ErrDeletionsSuspended = errors.New("deletions are suspended")

// AreDeletionsSuspended reports whether Header.DeletionsSuspendedReason is set. The map may be stale,
// so only a DeletionState can justify the deletion of a shard file.
func (m *Map) AreDeletionsSuspended() bool { return m.Header.GetDeletionsSuspendedReason() != "" }

// MaxDeletionStateExtents bounds the extents of one call of ExtentTable.ReadDeletionState.
const MaxDeletionStateExtents = 1000

// DeletionState is one snapshot of control on which replicas in two sites agree. No other state of
// control may justify the deletion of a shard file (I14).
type DeletionState struct {
	Group *clusterpb.Group
	// Extents holds, by ID, those of the requested extents that exist.
	Extents          map[uint64]*clusterpb.Extent
	QuarantinePeriod time.Duration
	// RecoveryPointAge is the age of the oldest change that the recovery points lack, if that exceeds MaxRecoveryPointAge.
	RecoveryPointAge time.Duration
	// ClockHistory has every step that preceded a time in Extents.
	ClockHistory *clusterpb.ClockHistory
	// UnarchivedSinceMs, unless it is zero, is the cluster time from which late recovery points may lack changes. It is
	// the knowledge of the leader alone.
	UnarchivedSinceMs int64
	// IsOutOfSpace reports that the log may wait for the space of the quarantined extents. It needs release.SurveyedLogs.
	IsOutOfSpace bool
	// ClusterKeyIDs are those of the key ring.
	ClusterKeyIDs []uint64
}

// NewDeletionState indexes rows by ID.
func NewDeletionState(group *clusterpb.Group, rows []*clusterpb.Extent, quarantinePeriodMs int64, history *clusterpb.ClockHistory) DeletionState {
	state := DeletionState{Group: group, Extents: map[uint64]*clusterpb.Extent{}, QuarantinePeriod: Duration(quarantinePeriodMs), ClockHistory: history}
	for _, row := range rows {
		state.Extents[row.Id] = row
	}
	return state
}

const (
	// maxOutputCount keeps the name of a tombstone, which has Extent.OutputIds, within 255 bytes.
	maxOutputCount = 12
	// UnknownOutputID stands for the outputs that exceed maxOutputCount. No extent has it.
	UnknownOutputID uint64 = math.MaxUint64
)

// AddOutput records in input that its records may be relocated to outputID, and reports whether input has changed.
func AddOutput(input *clusterpb.Extent, outputID uint64) bool {
	if slices.Contains(input.OutputIds, outputID) || slices.Contains(input.OutputIds, UnknownOutputID) {
		return false
	}
	if len(input.OutputIds) >= maxOutputCount {
		outputID = UnknownOutputID
	}
	input.OutputIds = append(input.OutputIds, outputID)
	return true
}

// CountDanglingEntries returns the number of locators that addressed no stored record at their last audit.
func (m *Map) CountDanglingEntries() uint64 {
	var count uint64
	for _, entries := range m.Header.DanglingEntries {
		count += entries.Count
	}
	return count
}
