package server

import (
	"cmp"
	"context"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/timing"
)

// bootstrapGroup creates the control group when the node's identity permits it. It returns once the node
// has joined a cluster.
func (s *Server) bootstrapGroup(ctx context.Context, host *replication.Host) {
	resolver := s.config.Client.Config().Identity
	for !resolver.HasJoined() {
		if resolver.MayCreateCluster() {
			err := s.createGroup(ctx, host)
			if err == nil || ctx.Err() != nil {
				return
			}
			s.logger.Warn("create the control group", "error", err)
		}
		if !timing.Sleep(ctx, control.RetryInterval) {
			return
		}
	}
}

func (s *Server) createGroup(ctx context.Context, host *replication.Host) error {
	seeds := s.config.Client.Config().Seeds
	voters := schedule.ChooseInitialVoters(seeds)
	cells := schedule.FormInitialCells(seeds)
	spec := replication.BootstrapSpec{GroupID: control.GroupID, WriteInitialRows: func(batch *replication.Batch) error {
		return state.WriteInitialRows(batch, s.buildInitialMap(voters, cells))
	}}
	for _, voter := range voters {
		spec.Members = append(spec.Members, replication.Member{NodeID: voter.ID, Site: voter.Site})
	}
	ctx, cancel := context.WithTimeout(ctx, control.ProbeTimeout) // The permission must be recent.
	defer cancel()
	return host.Bootstrap(ctx, spec)
}

func (s *Server) buildInitialMap(voters []placement.Node, cells [][]placement.Node) *clusterpb.MapUpdate {
	initial := &clusterpb.MapUpdate{
		Header: &clusterpb.Header{
			ClusterId:    s.config.Client.Config().Identity.ClusterID(),
			ControlNodes: placement.CollectIDs(voters),
			Epoch:        1,
			Settings:     cmp.Or(s.config.Settings, cluster.DefaultSettings()),
		},
		Nodes:      s.config.Client.Config().Seeds,
		AccessKeys: s.config.AccessKeys,
	}
	// Otherwise a node that never starts, or hold_cluster_version, would keep the baseline.
	initial.Header.ClusterVersion = s.config.Client.Config().Node.Binary.GetNewestVersion()
	for _, name := range s.config.SiteNames {
		initial.Header.Sites = append(initial.Header.Sites, &clusterpb.Site{Name: name})
	}
	for index, members := range cells {
		initial.Cells = append(initial.Cells, &clusterpb.Cell{Id: uint32(index + 1), NodeIds: placement.CollectIDs(members)})
	}
	return initial
}
