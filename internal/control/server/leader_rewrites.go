package server

import (
	"context"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/control/rewrite"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/rpc"
)

func (l *leader) leaseRewrite(ctx context.Context, request *controlpb.RewriteRequest) (*controlpb.RewriteLease, error) {
	lease, nodeID := &controlpb.RewriteLease{}, rpc.PeerFromContext(ctx)
	if len(request.HeldExtentIds) > 0 {
		l.rewrites.RenewLeases(nodeID, request.HeldExtentIds, l.getMap().Settings())
		return lease, nil
	}
	if l.timeSource.ReadNs() == 0 {
		return lease, nil
	}
	err := l.readExtents(ctx, func(lister state.Lister) (err error) {
		_, summaries := l.machine.Load().Snapshot()
		view := rewrite.View{Map: lister.Map, NowMs: lister.NowMs, GroupIDs: lister.Map.ListGroupIDs(), Summaries: summaries, ListExtents: lister.ListExtents}
		view.Space = l.liveness.measureSiteSpace(lister.Map)
		lease, err = l.rewrites.LeaseBatch(ctx, view, nodeID, request.ExcludedReasons)
		return err
	})
	return lease, err
}

// measureSiteSpace sums the last reports of the online drives.
func (l *liveness) measureSiteSpace(m *cluster.Map) (space [cluster.SiteCount]rewrite.SiteSpace) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for nodeID, record := range l.nodes {
		for _, report := range record.heartbeat.Drives {
			if m.IsDriveOnline(report.Id) {
				space[m.Nodes[nodeID].GetSite()].AddDrive(report)
			}
		}
	}
	return space
}
