package schedule

import (
	"math/rand/v2"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/placement"
)

const (
	// minPassInterval separates two passes, unless an operator has added or drained a drive.
	minPassInterval = time.Hour
	// passGrowth is the share of the raw capacity by which the stored bytes must grow to start a pass.
	passGrowth = 0.01
	// passImbalance is the deviation from a site's mean load that starts a pass. It exceeds that of two rebuilt slots.
	passImbalance = 0.35
)

// rebalancer decides when drives are balanced. It works in passes. A pass plans against the sizes that the groups had
// at its start, so every move lowers the same measure, and writes and deletions cannot make a slot move back and forth.
// The imbalance that a rebuild leaves starts no pass.
type rebalancer struct {
	// summaries are those at the start of the pass, or nil outside a pass.
	summaries map[uint32]*clusterpb.GroupSummary
	// isConverged reports that the last plan of the pass found no move, and none was in progress.
	isConverged bool
	// isRequested reports that a drain has moved slots since the start of the last pass.
	isRequested bool
	// The state at the start of the last pass or, before it, at the first plan.
	knownDrives map[uint64]*clusterpb.Drive
	storedBytes uint64
	// nextCheckTime is a value of Observation.TermDuration.
	nextCheckTime time.Duration
}

// recordRebuild ends a pass that has converged. An unfinished one continues after the rebuild.
func (r *rebalancer) recordRebuild() {
	if r.isConverged {
		r.summaries = nil
	}
}

// planMoves returns at most limit moves. current is the layout with the present sizes.
func (r *rebalancer) planMoves(o *Observation, current *placement.Layout, limit, runningMoveCount int, random *rand.Rand) []placement.Move {
	var storedBytes uint64
	for groupID, summary := range o.Summaries {
		storedBytes += cluster.CountSlotBlocks(summary) * drive.BlockSize * uint64(len(o.Map.Groups[groupID].GetDriveIds()))
	}
	if r.knownDrives == nil { // A new leader continues the pass of its predecessor.
		r.knownDrives = o.Map.Drives
		r.storedBytes = storedBytes
		r.isRequested = r.isRequested || runningMoveCount > 0
	}
	if r.isRequested || r.hasNewDrive(o.Map) || r.isRoutinePassDue(o, current, storedBytes) {
		*r = rebalancer{
			summaries: make(map[uint32]*clusterpb.GroupSummary, len(o.Summaries)), knownDrives: o.Map.Drives,
			storedBytes: storedBytes, nextCheckTime: o.TermDuration + minPassInterval,
		}
		for groupID, summary := range o.Summaries {
			r.summaries[groupID] = summary.CloneVT()
		}
	}
	if r.summaries == nil || limit <= 0 {
		return nil
	}
	layout := BuildLayout(o.Map, r.summaries, func(uint32) bool { return true }, random)
	moves := layout.PlanMoves(limit, func(groupID uint32) bool { return o.isGroupHealthy(o.Map.Groups[groupID]) })
	r.isConverged = len(moves)+runningMoveCount == 0
	return moves
}

// hasNewDrive reports whether a drive was added, or has become active again.
func (r *rebalancer) hasNewDrive(m *cluster.Map) bool {
	for driveID, entity := range m.Drives {
		if known := r.knownDrives[driveID]; entity.State == clusterpb.Drive_ACTIVE && (known == nil || known.State != entity.State) {
			return true
		}
	}
	return false
}

func (r *rebalancer) isRoutinePassDue(o *Observation, current *placement.Layout, storedBytes uint64) bool {
	if o.TermDuration < r.nextCheckTime {
		return false
	}
	var capacityBytes float64
	hasFullDrive := false
	for _, entity := range o.Map.Drives {
		if isDriveEligible(o.Map, entity) {
			capacityBytes += float64(entity.CapacityBytes)
			hasFullDrive = hasFullDrive || entity.Full
		}
	}
	r.storedBytes = min(r.storedBytes, storedBytes)
	return hasFullDrive || float64(storedBytes-r.storedBytes) > passGrowth*capacityBytes || current.MeasureImbalance() > passImbalance
}
