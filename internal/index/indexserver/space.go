package indexserver

import (
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

// spaceSurvey is what this store knew about its own space and that of its peers at the last tick.
type spaceSurvey struct {
	loads map[uint32]*indexpb.StoreLoad // Of the live stores.
	// lowSpaceNodes follows the last report of each store, because one that has exhausted its reserve sends no other.
	lowSpaceNodes map[uint32]bool
}

func (s *Server) surveySpace() *spaceSurvey {
	survey := &spaceSurvey{loads: s.listLoads(), lowSpaceNodes: map[uint32]bool{}}
	if s.load.Load().SpaceLow {
		survey.lowSpaceNodes[s.config.Transport.NodeID()] = true
	}
	for _, peer := range s.host.ListPeers() {
		if load := new(indexpb.StoreLoad); load.UnmarshalVT(peer.Payload) == nil && load.SpaceLow {
			survey.lowSpaceNodes[peer.NodeID] = true
		}
	}
	return survey
}

// isRangeFull reports whether two voters are low on space, or one is and the live voters with space are no quorum.
// A follower stores whatever its leader admits and can exhaust its store, which a range tolerates for one drive beside a site.
// The voters of a site that is down do not count, because no deletion can reach them.
func (v *spaceSurvey) isRangeFull(descriptor *replication.Descriptor) bool {
	if len(v.lowSpaceNodes) == 0 {
		return false
	}
	var hasLiveReplica [cluster.SiteCount]bool
	for _, replica := range descriptor.Replicas {
		hasLiveReplica[replica.Site] = hasLiveReplica[replica.Site] || v.loads[replica.NodeId] != nil
	}
	voterIDs := descriptor.VoterNodeIDs()
	var lowCount, usableCount int
	for _, replica := range descriptor.Replicas {
		if !slices.Contains(voterIDs, replica.NodeId) || !hasLiveReplica[replica.Site] {
			continue
		}
		if nodeID := replica.NodeId; v.lowSpaceNodes[nodeID] {
			lowCount++
		} else if v.loads[nodeID] != nil {
			usableCount++
		}
	}
	return lowCount > 1 || lowCount == 1 && usableCount <= len(voterIDs)/2
}

// checkSpace renews the survey. If this store is low on space, it transfers the leadership of the active ranges
// that are not full to voters that have space.
func (s *Server) checkSpace() {
	survey := s.surveySpace()
	s.space.Store(survey)
	s.host.AllowSuspension(s.load.Load().SpaceLow && len(survey.lowSpaceNodes) == 1)
	if !s.load.Load().SpaceLow {
		return
	}
	for _, active := range s.listActiveRanges() {
		status, _ := s.host.Status(active.id)
		if !status.IsLeader || survey.isRangeFull(status.Descriptor) {
			continue
		}
		if voters := listVoters(status.Descriptor, survey.loads); len(voters) > 0 {
			s.host.TransferLeadership(active.id, voters[0].nodeID)
		}
	}
}
