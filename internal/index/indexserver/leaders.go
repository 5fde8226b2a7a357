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
const minLeaderCount = cluster.SiteCount

// voterLoad is the load that a voter's store leads.
type voterLoad struct {
	nodeID, site uint32
	load         float64
}

// listVoters returns the voters that can lead the range, this store included, in random order.
func listVoters(descriptor *replication.Descriptor, loads map[uint32]*indexpb.StoreLoad) []voterLoad {
	var voters []voterLoad
	for _, replica := range descriptor.Replicas {
		if load := loads[replica.NodeId]; load != nil && !load.DeclinesLeadership && !load.SpaceLow && replica.Role == replicationpb.Role_ROLE_VOTER {
			voters = append(voters, voterLoad{replica.NodeId, replica.Site, sumLedLoad(load)})
		}
	}
	rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	return voters
}

func sumVoterLoad(voters []voterLoad) (sum float64) {
	for _, voter := range voters {
		sum += voter.load
	}
	return sum
}

// selectLeaders returns as many voters as their load and addedLoad need. It prefers those that lead
// the most already, and then those in other sites.
func selectLeaders(voters []voterLoad, addedLoad float64) []voterLoad {
	totalLoad := sumVoterLoad(voters) + addedLoad
	leaderCount := min(max(int(math.Ceil(totalLoad)), minLeaderCount), len(voters))
	countsBySite := make(map[uint32]int)
	for i := range leaderCount {
		slices.SortStableFunc(voters[i:], func(a, b voterLoad) int {
			return cmp.Or(cmp.Compare(b.load, a.load), cmp.Compare(countsBySite[a.site], countsBySite[b.site]))
		})
		countsBySite[voters[i].site]++
	}
	return voters[:leaderCount]
}

// chooseChildLeaders gives each child to a random one of the selected voters that are below their
// mean by then; the least loaded one would get the children of all concurrent splits. The
// parent's load was measuredLoad at the last tick, and is now currentLoad.
func (s *Server) chooseChildLeaders(descriptor *replication.Descriptor, childCount int, measuredLoad, currentLoad float64) []uint32 {
	const idleRangeLoad = 1e-6
	voters, leaderIDs := listVoters(descriptor, s.listLoads()), make([]uint32, childCount)
	if len(voters) == 0 {
		return leaderIDs
	}
	childLoad := max(idleRangeLoad, currentLoad/float64(childCount+1))
	for i := range voters {
		if voters[i].nodeID == s.config.Transport.NodeID() {
			voters[i].load = max(0, voters[i].load-measuredLoad) + childLoad
		}
	}
	voters = selectLeaders(voters, currentLoad-childLoad)
	meanLoad := (sumVoterLoad(voters) + currentLoad - childLoad) / float64(len(voters))
	for i := range leaderIDs {
		slices.SortStableFunc(voters, func(a, b voterLoad) int { return cmp.Compare(a.load, b.load) })
		candidateCount := 1
		for candidateCount < len(voters) && voters[candidateCount].load+childLoad/2 <= meanLoad {
			candidateCount++
		}
		chosen := &voters[rand.IntN(candidateCount)]
		leaderIDs[i], chosen.load = chosen.nodeID, chosen.load+childLoad
	}
	return leaderIDs
}

// leaderTransfer is a planned change of a range's leader.
type leaderTransfer struct {
	rangeID  uint64
	targetID uint32
}

// balanceLeaders runs at every tick, and acts on an imbalance that has lasted. After a step, a stall
// or a transfer, the stores' loads are not comparable until all have measured a whole tick.
func (s *Server) balanceLeaders(ranges []measuredRange) {
	const minImbalancedTickCount = 3
	transfers := s.planTransfers(ranges)
	if s.imbalancedTickCount++; len(transfers) == 0 {
		s.imbalancedTickCount = 0
	}
	if s.imbalancedTickCount < minImbalancedTickCount {
		return
	}
	s.imbalancedTickCount = 0
	for _, transfer := range transfers {
		s.host.TransferLeadership(transfer.rangeID, transfer.targetID)
	}
}

// planTransfers gives away this store's load above the mean. Other stores decide at the same time
// on the same loads, so each target is drawn in proportion to what it lacks. A target must
// afterwards still lead clearly less than this store did, which prevents a transfer back.
func (s *Server) planTransfers(ranges []measuredRange) (transfers []leaderTransfer) {
	const tolerance, margin = 1.2, 1.4
	loads := s.listLoads()
	ownLoad, givenLoads := sumLedLoad(s.load.Load()), make(map[uint32]float64)
	for _, candidate := range ranges {
		load := s.computeLoad(candidate.rates)
		if !s.isRangeBusy(candidate.rates) || candidate.descriptor.IsChangingMembership() {
			continue
		}
		voters := listVoters(candidate.descriptor, loads)
		if len(voters) == 0 {
			continue
		}
		totalLoad := sumVoterLoad(voters)
		targets := selectLeaders(voters, 0)
		meanLoad := totalLoad / float64(len(targets))
		if ownLoad <= tolerance*meanLoad || ownLoad-load/2 <= meanLoad {
			continue
		}
		var targetID uint32
		totalDeficit := 0.0
		for _, target := range targets {
			targetLoad := target.load + givenLoads[target.nodeID]
			if deficit := meanLoad - targetLoad; deficit > 0 && ownLoad-targetLoad > margin*load {
				if totalDeficit += deficit; rand.Float64()*totalDeficit < deficit {
					targetID = target.nodeID
				}
			}
		}
		if targetID != 0 {
			transfers = append(transfers, leaderTransfer{candidate.descriptor.GroupId, targetID})
			ownLoad, givenLoads[targetID] = ownLoad-load, givenLoads[targetID]+load
		}
	}
	return transfers
}
