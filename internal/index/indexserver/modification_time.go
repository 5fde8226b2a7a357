package indexserver

import (
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
)

// raiseModificationTimes gives the cluster time to each object whose gateway read it in an earlier second, and returns
// the indexes of those mutations. A delayed write would otherwise keep the Last-Modified of the object that it replaces.
// It also raises a confirmation beyond a time floor whose second has ended by this node's monotonic clock.
func (s *Server) raiseModificationTimes(rangeID uint64, mutations []*indexpb.Mutation) (raisedIndexes []int) {
	var nowMs int64
	if s.config.IsTimeKnown != nil && s.config.IsTimeKnown() {
		nowMs = s.config.Now().UnixMilli()
	}
	for i, mutation := range mutations {
		minMs := nowMs
		if mutation.Kind == indexpb.Mutation_CONFIRM_TIME {
			minMs = max(minMs, rangestate.ComputeMinConfirmationMs(s.host.GetStateMachine(rangeID), max(nowMs, mutation.ModifiedMs), mutation.Epoch))
		}
		if mutation.ModifiedMs == 0 || mutation.ModifiedMs >= time.UnixMilli(minMs).Truncate(time.Second).UnixMilli() {
			continue
		}
		var object indexpb.Object
		if indexpb.DecodeRow(mutation.Row, &object) == nil {
			mutation = mutation.CloneVT() // See encodeCommand.
			mutations[i] = mutation
			object.ModifiedMs = minMs
			mutation.ModifiedMs = object.ModifiedMs
			mutation.Row = indexpb.EncodeRow(&object)
			raisedIndexes = append(raisedIndexes, i)
		}
	}
	return raisedIndexes
}

// reportRaisedTime adds the time of mutation to its result, unless the time floor has raised it further, or the
// result may be that of an earlier attempt.
func reportRaisedTime(mutation *indexpb.Mutation, result *indexpb.Result) {
	if result.Details == nil && !mutation.Ambiguous {
		result.Details = &indexpb.Details{ModifiedMs: mutation.ModifiedMs}
	}
}
