package indexserver

import (
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

// isRangeFull reports whether two voters are low on space, or one is and the live voters with space are no quorum.
// A follower stores whatever its leader admits and can exhaust its store, which a range tolerates for one drive beside a site.
func isRangeFull(descriptor *replication.Descriptor, loads map[uint32]*indexpb.StoreLoad, isSpaceLow map[uint32]bool) bool {
	voterIDs := descriptor.VoterNodeIDs()
	var lowCount, usableCount int
	for _, nodeID := range voterIDs {
		if isSpaceLow[nodeID] {
			lowCount++
		} else if loads[nodeID] != nil {
			usableCount++
		}
	}
	return lowCount > 1 || lowCount == 1 && usableCount <= len(voterIDs)/2
}

// findLowSpaceNodes uses the last report of each store, because one that has exhausted its reserve sends no other.
func (s *Server) findLowSpaceNodes() map[uint32]bool {
	isSpaceLow := map[uint32]bool{s.config.Transport.NodeID(): s.load.Load().GetSpaceLow()}
	for _, peer := range s.host.ListPeers() {
		load := new(indexpb.StoreLoad)
		isSpaceLow[peer.NodeID] = load.UnmarshalVT(peer.Payload) == nil && load.SpaceLow
	}
	return isSpaceLow
}

// checkSpace marks the active ranges that are full. If this store is low on space, it transfers the
// leadership of the others to voters that have space.
func (s *Server) checkSpace() {
	loads, isSpaceLow := s.listLoads(), s.findLowSpaceNodes()
	for _, active := range s.listActiveRanges() {
		status, _ := s.host.Status(active.id)
		if !status.IsLeader {
			continue
		}
		isFull := isRangeFull(status.Descriptor, loads, isSpaceLow)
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
