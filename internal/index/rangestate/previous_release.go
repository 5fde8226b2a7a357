package rangestate

import "github.com/tristore/tristore/internal/index/indexpb"

// This file applies the mutations of release 0.4.0, in old logs and while its gateways run. That release marked the time
// of an overwrite as provisional, until CONFIRM_TIME had shown that it was committed within its second, or had moved it to the next.

// markProvisionalTime sets has_provisional_time in the mutation's object, if the key may have had another object of its second.
// It follows assignTime, so that second is the floor's.
func (c *change) markProvisionalTime() (indexpb.Status, error) {
	mutation := c.mutation
	writesObject := mutation.Kind == indexpb.Mutation_PUT || mutation.Kind == indexpb.Mutation_COMPLETE_UPLOAD || mutation.Kind == indexpb.Mutation_REPLACE_METADATA
	if !mutation.TracksProvisionalTime || !writesObject || mutation.ModifiedMs == 0 {
		return indexpb.Status_OK, nil
	}
	if !c.machine.timeFloor.HasDeletion {
		if previous, err := c.loadReplacedObject(); !c.isInFloorSecond(previous) {
			return indexpb.Status_OK, err
		}
	}
	var object indexpb.Object
	if indexpb.DecodeRow(mutation.Row, &object) != nil {
		return indexpb.Status_INVALID, nil
	}
	object.HasProvisionalTime = true
	mutation.Row = indexpb.EncodeRow(&object)
	c.result.Details = &indexpb.Details{ModifiedMs: object.ModifiedMs, HasProvisionalTime: true}
	return indexpb.Status_OK, nil
}

func (c *change) isInFloorSecond(object *indexpb.Object) bool {
	return object != nil && object.ModifiedMs/1000 == c.machine.timeFloor.TimeMs/1000
}

// recordDeletedTime notes that an object of the floor's second leaves no row for markProvisionalTime.
func (c *change) recordDeletedTime(deleted *indexpb.Object) {
	if c.mutation.TracksProvisionalTime && !c.machine.timeFloor.HasDeletion && c.isInFloorSecond(deleted) && !deleted.IsDeleteMarker {
		c.machine.timeFloor.HasDeletion = true
		c.saveTimeFloor()
	}
}

// confirmTime makes the time of the key's object final and reports it, if that is the mutation's version. It follows assignTime
// with a time from after the object's commit.
func (c *change) confirmTime() (indexpb.Status, error) {
	var confirmed indexpb.Object
	if indexpb.DecodeRow(c.mutation.Row, &confirmed) != nil {
		return indexpb.Status_INVALID, nil
	}
	current, err := loadObject(c.batch, c.mutation.Key)
	if current == nil || !current.IsSameWrite(&confirmed) {
		return indexpb.Status_CONDITION_FAILED, err
	}
	if current.HasProvisionalTime {
		c.finalizeTime(current)
		c.setObjectRow(indexpb.EncodeRow(current))
	}
	c.result.Details = &indexpb.Details{ModifiedMs: current.ModifiedMs}
	return indexpb.Status_OK, nil
}

// finalizeTime moves a provisional time to the next second, unless the floor is still in its own. That suffices however late
// the object was committed: no predecessor has that second. From release.FinalTimes on, a stored time never moves.
func (c *change) finalizeTime(object *indexpb.Object) {
	if object.HasProvisionalTime && !c.mutation.HasFinalTime && !c.isInFloorSecond(object) {
		object.ModifiedMs = (object.ModifiedMs/1000 + 1) * 1000
	}
	object.HasProvisionalTime = false
}
