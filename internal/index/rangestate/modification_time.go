package rangestate

import (
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
)

// maxTimeFloorLead is how far the time floor may stay ahead after a reset of the cluster time.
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

// revealsTimeFloor reports whether the result has the final time of an object, of which the time floor is now the second.
func (c *change) revealsTimeFloor() bool {
	return c.mutation.Kind == indexpb.Mutation_PUT && c.mutation.ModifiedMs != 0 && c.timeMs != 0 && c.result.Status == indexpb.Status_OK
}

func (m *Machine) computeTimeFloorChecksum() uint64 {
	return ^uint64(m.timeFloor.TimeMs) + m.timeFloor.NextTimeEpoch*0x9e3779b97f4a7c15
}

// raiseTimeFloor raises the floor to the second of timeMs, or lowers a floor that precedes a reset of the cluster time.
// A gateway that has yet to learn of the reset raises the floor again, but in its own time epoch, so the next mutation undoes that.
func (c *change) raiseTimeFloor(timeMs int64) {
	if checksum := c.machine.computeTimeFloorChecksum(); checksum != c.machine.timeFloorChecksum {
		c.machine.timeFloorChecksum = checksum
		c.machine.revision++ // The memory is damaged, so a peer must confirm the floor again.
	}
	floor, mutation := &c.machine.timeFloor, c.mutation
	secondMs := truncateToSecond(timeMs)
	followsReset, nextTimeEpoch := mutation.TimeEpoch >= floor.NextTimeEpoch, mutation.TimeEpoch+1
	if !mutation.HasFinalTime && mutation.Kind != indexpb.Mutation_ADVANCE_TIME {
		// Release 0.4.0 has no time epochs, and takes a newer epoch of extents for a sign that the commit was not merely delayed.
		followsReset, nextTimeEpoch = mutation.Epoch > floor.Epoch, 0
	}
	isMoved := secondMs > floor.TimeMs || followsReset && floor.TimeMs-secondMs > maxTimeFloorLead.Milliseconds()
	if !isMoved && mutation.Epoch <= floor.Epoch {
		return
	}
	if isMoved {
		floor.TimeMs, floor.HasDeletion, floor.NextTimeEpoch = secondMs, false, nextTimeEpoch
	}
	floor.Epoch = max(floor.Epoch, mutation.Epoch)
	c.saveTimeFloor()
}

func (c *change) saveTimeFloor() {
	c.machine.timeFloorChecksum = c.machine.computeTimeFloorChecksum()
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
