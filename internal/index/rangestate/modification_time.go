package rangestate

import (
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
)

// maxTimeFloorLead is the distance below the time floor from which a mutation's time can be a
// correction of the cluster time.
const maxTimeFloorLead = time.Minute

func truncateToSecond(timeMs int64) int64 {
	return time.UnixMilli(timeMs).Truncate(time.Second).UnixMilli()
}

// assignTime gives the mutation its final time, which is that of its gateway or its leader, and at least the time floor.
//
// Gateways read the cluster time before they commit, so a delayed commit can carry an older time than the object that it
// replaces. The time floor is the latest second of all writes of the range, and one floor for all keys also covers a key that
// was deleted and created again. Once the floor has passed the second of an object, that second is closed: no later write gets it (I20).
func (c *change) assignTime() indexpb.Status {
	mutation := c.mutation
	proposedMs := max(mutation.ModifiedMs, mutation.LeaderTimeMs)
	if proposedMs == 0 {
		return indexpb.Status_OK
	}
	c.raiseTimeFloor(proposedMs)
	c.timeMs = max(proposedMs, c.machine.timeFloor.TimeMs)
	if !c.isObjectTimeRaised() {
		return indexpb.Status_OK
	}
	var object indexpb.Object
	if indexpb.DecodeRow(mutation.Row, &object) != nil {
		return indexpb.Status_INVALID
	}
	object.ModifiedMs = c.timeMs
	mutation.Row = indexpb.EncodeRow(&object)
	c.result.Details = &indexpb.Details{ModifiedMs: c.timeMs}
	return indexpb.Status_OK
}

// isObjectTimeRaised reports whether assignTime has replaced the time of the mutation's object.
func (c *change) isObjectTimeRaised() bool {
	return c.mutation.ModifiedMs != 0 && c.timeMs > c.mutation.ModifiedMs
}

// raiseTimeFloor raises the floor to the second of timeMs.
//
// If the clocks of two sites were ahead, the floor must fall after their correction. A mutation
// lowers it if its time is far older although its epoch is newer than that of every earlier object
// write, which a commit that was merely delayed does not have.
func (c *change) raiseTimeFloor(timeMs int64) {
	floor, epoch := &c.machine.timeFloor, c.mutation.Epoch
	secondMs := truncateToSecond(timeMs)
	floorMs := max(floor.TimeMs, secondMs)
	if isCorrection(floor.TimeMs, floor.Epoch, secondMs, epoch) {
		floorMs = secondMs
	}
	if floorMs == floor.TimeMs && epoch <= floor.Epoch {
		return
	}
	if floorMs != floor.TimeMs {
		floor.TimeMs, floor.HasDeletion = floorMs, false
	}
	floor.Epoch = max(floor.Epoch, epoch)
	c.saveTimeFloor()
}

// isCorrection reports whether a mutation of that second and epoch lowers the floor.
func isCorrection(floorMs int64, floorEpoch uint64, secondMs int64, epoch uint64) bool {
	return epoch > floorEpoch && floorMs-secondMs > maxTimeFloorLead.Milliseconds()
}

func (c *change) saveTimeFloor() {
	c.batch.SetLocal([]byte{localTimeFloor}, indexpb.EncodeRow(&c.machine.timeFloor))
}

// markRestored records that version replaces a state of its key that clients may have read with a later date.
// isAmbiguous means that such a state may also have had the date of version.
func (c *change) markRestored(version *indexpb.Object, isAmbiguous bool) {
	if c.mutation.HasFinalTime {
		version.RestoredMs = max(c.timeMs, c.machine.timeFloor.TimeMs)
		version.HasAmbiguousTime = version.HasAmbiguousTime || isAmbiguous
	}
}
