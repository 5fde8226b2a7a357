package rangestate

import (
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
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
	if mutation.Epoch > floor.Epoch && floorMs-secondMs > maxTimeFloorLead.Milliseconds() {
		floorMs = secondMs
	}
	isAhead := mutation.TracksProvisionalTime && floorMs-secondMs > time.Second.Milliseconds()
	if floorMs != floor.TimeMs || mutation.Epoch > floor.Epoch || isAhead && !floor.IsAhead {
		if floorMs != floor.TimeMs {
			*floor = indexpb.TimeFloor{TimeMs: floorMs, Epoch: floor.Epoch}
		}
		floor.Epoch, floor.IsAhead = max(floor.Epoch, mutation.Epoch), floor.IsAhead || isAhead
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

// advanceTimeFloor ends the second of a floor that is ahead of the cluster time, unless that second began less than
// minAdvanceInterval before the mutation. Such a floor would otherwise give one date to all overwrites until the time caught up.
func (c *change) advanceTimeFloor() {
	floor, nowMs := &c.machine.timeFloor, c.mutation.ModifiedMs
	if floor.IsAhead && max(nowMs-floor.AdvancedAtMs, floor.AdvancedAtMs-nowMs) >= minAdvanceInterval.Milliseconds() {
		floor.TimeMs += time.Second.Milliseconds()
		floor.AdvancedAtMs, floor.HasDeletion = nowMs, false
		c.saveTimeFloor()
	}
}

func (c *change) saveTimeFloor() {
	c.batch.SetLocal([]byte{localTimeFloor}, indexpb.EncodeRow(&c.machine.timeFloor))
}
