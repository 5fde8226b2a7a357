package indexserver

import (
	"maps"

	"github.com/tristore/tristore/internal/index/indexpb"
)

// archiveHandoffTicks exceeds the spread of the times at which the stores lose and regain control in its election.
const archiveHandoffTicks = 5

// cannotArchive reports whether this store's change log stops once its extent is sealed.
func (s *Server) cannotArchive() bool {
	return s.config.Observer != nil && !s.config.Observer.CanArchive()
}

// archivingRank orders the stores by how long their change logs can continue.
type archivingRank int

const (
	rankWithoutExtent archivingRank = iota
	// rankWithExtent is below rankWithControl, because a running control group seals the extents of a node that it does not hear.
	rankWithExtent
	rankWithControl
)

func rankArchiving(load *indexpb.StoreLoad) archivingRank {
	switch {
	case !load.GetCannotArchive():
		return rankWithControl
	case load.HasLogExtent:
		return rankWithExtent
	default:
		return rankWithoutExtent
	}
}

// handOffUnarchivableRanges runs at every tick. A store that does not reach control gives its ranges to voters of a higher rank.
func (s *Server) handOffUnarchivableRanges() {
	var transfers []leaderTransfer
	if ownRank := rankArchiving(s.load.Load()); ownRank < rankWithControl {
		loads := s.listLoads()
		maps.DeleteFunc(loads, func(_ uint32, load *indexpb.StoreLoad) bool { return rankArchiving(load) <= ownRank })
		for _, status := range s.host.ListReplicas() {
			if !status.IsLeader {
				continue
			}
			if voters := listVoters(status.Descriptor, loads); len(voters) > 0 {
				transfers = append(transfers, leaderTransfer{status.Descriptor.GroupId, voters[0].nodeID})
			}
		}
	}
	if s.unarchivableTickCount++; len(transfers) == 0 {
		s.unarchivableTickCount = 0
	}
	if s.unarchivableTickCount < archiveHandoffTicks {
		return
	}
	for _, transfer := range transfers {
		s.host.TransferLeadership(transfer.rangeID, transfer.targetID)
	}
}
