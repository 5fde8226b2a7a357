package indexserver

import (
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

// isRangeFull reports whether some voter is low on space, and the live voters with space are no quorum.
// A follower stores whatever its leader admits, so more data would exhaust a store that reads depend on.
func isRangeFull(descriptor *replication.Descriptor, loads map[uint32]*indexpb.StoreLoad) bool {
	voterIDs := descriptor.VoterNodeIDs()
	var liveCount, lowCount int
	for _, nodeID := range voterIDs {
		if loads[nodeID] != nil {
			liveCount++
		}
		if loads[nodeID].GetSpaceLow() {
			lowCount++
		}
	}
	return lowCount > 0 && liveCount-lowCount <= len(voterIDs)/2
}

// checkSpace marks the active ranges that are full. If this store is low on space, it transfers the
// leadership of the others to voters that have space.
func (s *Server) checkSpace() {
	loads := s.listLoads()
	for _, active := range s.listActiveRanges() {
		status, _ := s.host.Status(active.id)
		if !status.IsLeader {
			continue
		}
		isFull := isRangeFull(status.Descriptor, loads)
		active.isFull.Store(isFull)
		if isFull || !s.load.Load().SpaceLow {
			continue
		}
		if voters := listVoters(status.Descriptor, loads); len(voters) > 0 {
			s.host.TransferLeadership(active.id, voters[0].nodeID)
		}
	}
}

// markStoreFull gives a final status to the mutations at indexes that a full range refuses.
func (s *Server) markStoreFull(mutations []*indexpb.Mutation, indexes []int, response *indexpb.Response) {
	for _, i := range indexes {
		if addsData(mutations[i].Kind) && !mutations[i].Ambiguous {
			response.Results[i].Status = indexpb.Status_STORE_FULL
		}
	}
}
