package rangestate

import (
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

// maxTimeFloorLead is the distance below the time floor from which a mutation's time can be a
// correction of the cluster time.
const maxTimeFloorLead = time.Minute

// minAdvanceInterval exceeds a second, so that the cluster time catches up with the floor of a key that is overwritten continuously.
const minAdvanceInterval = 1100 * time.Millisecond

// applyTimeFloor keeps Last-Modified, which has whole seconds, from decreasing in commit order.
//
// Gateways read the cluster time before they commit, so a delayed commit can carry an older time
// than the object that it replaces. The range keeps the latest second of all its objects, and
// raises an older time to it. One floor for all keys also covers a key that was deleted and created
// again.
//
// If the clocks of two sites were ahead, the floor must fall after their correction. A mutation
// lowers it if its time is far older although its epoch is newer than that of every earlier object
// write, which a commit that was merely delayed does not have.
func (c *change) applyTimeFloor() indexpb.Status {
	mutation, floor := c.mutation, &c.machine.timeFloor
	if mutation.ModifiedMs == 0 {
		return indexpb.Status_OK
	}
	secondMs := time.UnixMilli(mutation.ModifiedMs).Truncate(time.Second).UnixMilli()
	floorMs := max(floor.TimeMs, secondMs)
	if isCorrection(floor.TimeMs, floor.Epoch, secondMs, mutation.Epoch) {
		floorMs = secondMs
	}
	if floorMs != floor.TimeMs || mutation.Epoch > floor.Epoch {
		if floorMs != floor.TimeMs {
			floor.TimeMs, floor.HasDeletion = floorMs, false
		}
		floor.Epoch = max(floor.Epoch, mutation.Epoch)
		c.machine.publishTimeFloor()
		c.saveTimeFloor()
	}
	if mutation.ModifiedMs >= floorMs {
		return indexpb.Status_OK
	}
	var object indexpb.Object
	if indexpb.DecodeRow(mutation.Row, &object) != nil {
		return indexpb.Status_INVALID
	}
	object.ModifiedMs = floorMs
	mutation.Row = indexpb.EncodeRow(&object)
	c.result.Details = &indexpb.Details{ModifiedMs: floorMs}
	return indexpb.Status_OK
}

// isCorrection reports whether a mutation of that second and epoch lowers the floor.
func isCorrection(floorMs int64, floorEpoch uint64, secondMs int64, epoch uint64) bool {
	return epoch > floorEpoch && floorMs-secondMs > maxTimeFloorLead.Milliseconds()
}

// floorObservation is a time floor, and the monotonic time since which this replica has had its second. No row depends on it.
type floorObservation struct {
	timeMs int64
	epoch  uint64
	since  time.Time
	// isLoaded means that the floor precedes a start or a snapshot, and so can be older than since.
	isLoaded bool
}

func (m *Machine) publishTimeFloor() {
	previous := m.observedFloor.Load()
	next := &floorObservation{m.timeFloor.TimeMs, m.timeFloor.Epoch, time.Now(), previous == nil}
	if previous != nil && previous.timeMs == next.timeMs {
		next.since, next.isLoaded = previous.since, previous.isLoaded
	}
	m.observedFloor.Store(next)
}

// InheritFrom implements replication.SplitInheritor. A split changes neither the time floor nor its age.
func (h hostedMachine) InheritFrom(parent replication.StateMachine) {
	if hosted, isHosted := parent.(hostedMachine); isHosted && hosted.machine != nil {
		h.machine.observedFloor.Store(hosted.machine.observedFloor.Load())
		h.machine.hasConfirmed.Store(hosted.machine.hasConfirmed.Load())
	}
}

// ComputeMinConfirmationMs returns the second after the time floor of stateMachine if that floor has lasted minAdvanceInterval,
// or is of unknown age. It returns zero otherwise, and if a confirmation with timeMs and epoch lowers the floor.
// A floor that is ahead of the cluster time would give one date to all overwrites until the time caught up.
// It may run concurrently with Apply.
func ComputeMinConfirmationMs(stateMachine replication.StateMachine, timeMs int64, epoch uint64) int64 {
	hosted, isHosted := stateMachine.(hostedMachine)
	if !isHosted || hosted.machine == nil {
		return 0
	}
	floor := hosted.machine.observedFloor.Load()
	// Before its first confirmation, this replica may have replayed the floor, or received it late.
	isFirst := !hosted.machine.hasConfirmed.Swap(true)
	isDue := time.Since(floor.since) >= minAdvanceInterval || floor.isLoaded || isFirst && floor.timeMs > timeMs
	if !isDue || isCorrection(floor.timeMs, floor.epoch, time.UnixMilli(timeMs).Truncate(time.Second).UnixMilli(), epoch) {
		return 0
	}
	return floor.timeMs + time.Second.Milliseconds()
}

func (c *change) saveTimeFloor() {
	c.batch.SetLocal([]byte{localTimeFloor}, indexpb.EncodeRow(&c.machine.timeFloor))
}
