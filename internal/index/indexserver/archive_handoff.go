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

// handOffUnarchivableRanges runs at every tick. A store that cannot archive gives its ranges to voters that can.
func (s *Server) handOffUnarchivableRanges() {
	var transfers []leaderTransfer
	if s.load.Load().CannotArchive {
		loads := s.listLoads()
		maps.DeleteFunc(loads, func(_ uint32, load *indexpb.StoreLoad) bool { return load.CannotArchive })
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
