package server

import (
	"context"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/timing"
)

const (
	connectivityInterval = time.Second
	// minIsolatedRoundCount outlasts the time in which the voters notice one node's failure or return.
	minIsolatedRoundCount = 3
)

// followConnectivity moves the leadership to a voter that hears more voters than the leader does.
// When the link between two sites fails, a leader in one of them cannot serve the other's nodes and
// would mark them down. The liveness payload is one byte: the number of other voters that a store hears.
func (s *Server) followConnectivity(ctx context.Context, host *replication.Host) {
	for isolatedRoundCount := 0; timing.Sleep(ctx, connectivityInterval); {
		status, found := host.Status(control.GroupID)
		if !found {
			continue
		}
		voterIDs := status.Descriptor.VoterNodeIDs()
		liveVoters := slices.DeleteFunc(slices.Clone(host.ListPeers()), func(peer replication.PeerStatus) bool {
			return !peer.IsLive || !slices.Contains(voterIDs, peer.NodeID)
		})
		host.SetLivenessPayload([]byte{byte(len(liveVoters))})
		successorID, highestCount := uint32(0), len(liveVoters)
		for _, peer := range liveVoters {
			if len(peer.Payload) == 1 && int(peer.Payload[0]) > highestCount && !peer.DeclinesLeadership {
				successorID, highestCount = peer.NodeID, int(peer.Payload[0])
			}
		}
		if isolatedRoundCount++; !status.IsLeader || successorID == 0 {
			isolatedRoundCount = 0
		}
		if isolatedRoundCount >= minIsolatedRoundCount {
			s.logger.Warn("another voter hears more voters; handing off the control leadership", "node", successorID, "its_count", highestCount, "own_count", len(liveVoters))
			host.TransferLeadership(control.GroupID, successorID)
			isolatedRoundCount = 0
		}
	}
}
