package indexserver

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/replicationpb"
)

// Every store that leads busy ranges runs its own Raft rounds and receives its own batch from each
// gateway, so a cell spreads its load over only as many leaders as it needs.
const (
	targetLedRate  = 8000 // Writes per second.
	minLeaderCount = cluster.SiteCount
)

// voterLoad is the writes per second that a voter's store leads.
type voterLoad struct {
	nodeID, site uint32
	rate         float64
}

// listLiveVoters returns the voters that can lead the range, this store included, in random order.
func (s *Server) listLiveVoters(descriptor *replication.Descriptor) []voterLoad {
	rates := map[uint32]float64{s.config.Transport.NodeID(): s.load.Load().LedWritesPerSecond}
	for _, peer := range s.host.ListPeers() {
		var load indexpb.StoreLoad
		if peer.IsLive && load.UnmarshalVT(peer.Payload) == nil {
			rates[peer.NodeID] = load.LedWritesPerSecond
		}
	}
	var voters []voterLoad
	for _, replica := range descriptor.Replicas {
		if rate, isLive := rates[replica.NodeId]; isLive && replica.Role == replicationpb.Role_ROLE_VOTER {
			voters = append(voters, voterLoad{replica.NodeId, replica.Site, rate})
		}
	}
	rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	return voters
}

// selectLeaders returns as many voters as their load and addedRate need. It prefers those that lead
// the most already, and then those in other sites.
func selectLeaders(voters []voterLoad, addedRate float64) []voterLoad {
	totalRate := addedRate
	for _, voter := range voters {
		totalRate += voter.rate
	}
	leaderCount := min(max(int(math.Ceil(totalRate/targetLedRate)), minLeaderCount), len(voters))
	countsBySite := make(map[uint32]int)
	for i := range leaderCount {
		slices.SortStableFunc(voters[i:], func(a, b voterLoad) int {
			return cmp.Or(cmp.Compare(b.rate, a.rate), cmp.Compare(countsBySite[a.site], countsBySite[b.site]))
		})
		countsBySite[voters[i].site]++
	}
	return voters[:leaderCount]
}

// chooseChildLeaders gives each child to the selected voter that leads the fewest writes by then.
func (s *Server) chooseChildLeaders(descriptor *replication.Descriptor, childCount int, request splitRequest) []uint32 {
	voters, leaderIDs := s.listLiveVoters(descriptor), make([]uint32, childCount)
	if len(voters) == 0 {
		return leaderIDs
	}
	if slices.ContainsFunc(voters, func(voter voterLoad) bool { return voter.nodeID == request.leaderID }) {
		return slices.Repeat([]uint32{request.leaderID}, childCount)
	}
	childRate := max(1, request.offeredRate/float64(childCount+1))
	for i := range voters {
		if voters[i].nodeID == s.config.Transport.NodeID() {
			voters[i].rate = max(0, voters[i].rate-request.offeredRate) + childRate
		}
	}
	voters = selectLeaders(voters, request.offeredRate-childRate)
	for i := range leaderIDs {
		slices.SortStableFunc(voters, func(a, b voterLoad) int { return cmp.Compare(a.rate, b.rate) })
		leaderIDs[i] = voters[0].nodeID
		voters[0].rate += childRate
	}
	return leaderIDs
}

// balanceLeaders transfers at most one range, to a store that afterwards still leads clearly fewer
// writes than this one did. That margin prevents a transfer back.
func (s *Server) balanceLeaders(ranges []measuredRange, minRate float64) {
	const margin = 1.5
	ledRate := s.load.Load().LedWritesPerSecond
	for _, candidate := range ranges {
		rate := candidate.rates.admitted
		if rate < minRate || ledRate <= margin*rate {
			continue
		}
		for _, voter := range selectLeaders(s.listLiveVoters(candidate.descriptor), 0) {
			if ledRate-voter.rate > max(margin*rate, ledRate/4) {
				s.host.TransferLeadership(candidate.descriptor.GroupId, voter.nodeID)
				return
			}
		}
	}
}
