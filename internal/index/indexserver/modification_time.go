package indexserver

import (
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
)

// raiseModificationTimes gives the cluster time to each object whose gateway read it in an earlier second, and returns
// the indexes of those mutations. A delayed write would otherwise keep the Last-Modified of the object that it replaces.
func (s *Server) raiseModificationTimes(mutations []*indexpb.Mutation) (raisedIndexes []int) {
	if s.config.IsTimeKnown == nil || !s.config.IsTimeKnown() {
		return nil
	}
	now := s.config.Now()
	secondMs := now.Truncate(time.Second).UnixMilli()
	for i, mutation := range mutations {
		if mutation.ModifiedMs == 0 || mutation.ModifiedMs >= secondMs {
			continue
		}
		var object indexpb.Object
		if indexpb.DecodeRow(mutation.Row, &object) == nil {
			object.ModifiedMs = now.UnixMilli()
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
