package server

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/control/state"
)

func (l *leader) getStatus(ctx context.Context, _ *controlpb.StatusRequest) (*controlpb.Status, error) {
	status := &controlpb.Status{LeaderNodeId: l.transport.NodeID(), ClusterTimeMs: time.Duration(l.timeSource.ReadNs()).Milliseconds()}
	err := l.readExtents(ctx, func(lister state.Lister) (err error) {
		if status.OldestScrubMs, err = lister.FindOldestScrub(); err != nil {
			return err
		}
		return lister.VisitAbandonedExtents(func(*clusterpb.Extent) { status.AbandonedExtentCount++ })
	})
	if err != nil {
		return nil, err
	}
	if overdueWork := l.overdueWork.Load(); overdueWork != nil {
		status.OverdueWork = *overdueWork
	}
	observation := l.buildObservation()
	status.MapVersion = observation.Map.Version
	status.Groups = slices.Collect(maps.Values(observation.Summaries))
	status.RepairRate, status.CopyRate, status.ScrubRate = l.progress.computeRates()
	for nodeID, node := range observation.Nodes {
		status.Nodes = append(status.Nodes, &controlpb.NodeStatus{
			Id: nodeID, SilenceMs: node.Silence.Milliseconds(), LastHeartbeat: node.Heartbeat,
			ClockOffsetMs: l.timeSource.computeOffset(nodeID).Milliseconds(),
		})
	}
	if replica, found := l.host.Status(control.GroupID); found {
		status.VoterNodeIds = replica.Descriptor.VoterNodeIDs()
	}
	return status, nil
}
