package rangestate

import (
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
)

// maxTimeFloorLead is the distance below the time floor from which a mutation's time can be a
// correction of the cluster time.
const maxTimeFloorLead = time.Minute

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
	if floorMs != floor.TimeMs || mutation.Epoch > floor.Epoch {
		floor.HasDeletion = floor.HasDeletion && floorMs == floor.TimeMs
		floor.TimeMs = floorMs
		floor.Epoch = max(floor.Epoch, mutation.Epoch)
		c.batch.SetLocal([]byte{localTimeFloor}, indexpb.EncodeRow(floor))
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
