package indexserver

import (
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
)

// restoresVersion reports whether a mutation of that kind can make an older version current. It has no time of its own.
func restoresVersion(kind indexpb.Mutation_Kind) bool {
	return kind == indexpb.Mutation_DELETE_VERSION || kind == indexpb.Mutation_RESTORE_VERSION
}

// addLeaderTime gives the cluster time to each object whose gateway read it in an earlier second, and to each mutation
// that can restore a version. It returns the indexes of the mutations whose rows it has rewritten, which precede release.FinalTimes.
func (s *Server) addLeaderTime(mutations []*indexpb.Mutation) (rewrittenIndexes []int) {
	if s.config.IsTimeKnown == nil || !s.config.IsTimeKnown() {
		return nil
	}
	now := s.config.Now()
	secondMs := now.Truncate(time.Second).UnixMilli()
	for i, mutation := range mutations {
		isDelayed := mutation.Kind.HasIdentity() && mutation.ModifiedMs != 0 && mutation.ModifiedMs < secondMs
		if !isDelayed && (!mutation.HasFinalTime || !restoresVersion(mutation.Kind)) {
			continue
		}
		if s.config.FindTimeEpoch != nil && s.config.FindTimeEpoch(now.UnixMilli()) < mutation.TimeEpoch {
			continue // This node has missed a reset, and no later mutation could lower the floor from its time.
		}
		mutations[i] = mutation.CloneVT() // See encodeCommand.
		if mutation.HasFinalTime {
			mutations[i].LeaderTimeMs = now.UnixMilli()
		} else if rewriteTime(mutations[i], now.UnixMilli()) {
			rewrittenIndexes = append(rewrittenIndexes, i)
		}
	}
	return rewrittenIndexes
}

// rewriteTime replaces the time of mutation and of its object, and reports whether it has an object.
func rewriteTime(mutation *indexpb.Mutation, timeMs int64) bool {
	var object indexpb.Object
	if indexpb.DecodeRow(mutation.Row, &object) != nil {
		return false
	}
	object.ModifiedMs = timeMs
	mutation.ModifiedMs = timeMs
	mutation.Row = indexpb.EncodeRow(&object)
	return true
}

// reportRewrittenTime adds the time of mutation to its result, unless the time floor has raised it further, or the
// result may be that of an earlier attempt.
func reportRewrittenTime(mutation *indexpb.Mutation, result *indexpb.Result) {
	if result.Details == nil && !mutation.Ambiguous {
		result.Details = &indexpb.Details{ModifiedMs: mutation.ModifiedMs}
	}
}
