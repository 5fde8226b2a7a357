package indexserver

import (
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/replicationpb"
)

// runRecoveryFence retires the local replicas whose keys a metadata recovery has given to new ranges. Without it,
// old stores that return together could serve again, and a replica outside the new range's cell would stay forever.
func (s *Server) runRecoveryFence() {
	for {
		mapChanged := s.config.Source.MapChanged()
		clusterMap := s.config.Source.Map()
		for _, span := range clusterMap.Header.RecoveredSpans {
			// The new ranges may have moved to any cell.
			successor := &replication.Descriptor{StartKey: span.StartKey, EndKey: span.EndKey}
			for _, cell := range clusterMap.Cells {
				for _, nodeID := range cell.NodeIds {
					successor.Replicas = append(successor.Replicas, &replicationpb.Replica{NodeId: nodeID})
				}
			}
			replication.AssignIncarnation(successor, span.Incarnation)
			s.host.RetireSuperseded(successor)
		}
		s.fencedIncarnation.Store(clusterMap.GetFencedIncarnation())
		select {
		case <-mapChanged:
		case <-s.ctx.Done():
			return
		}
	}
}
