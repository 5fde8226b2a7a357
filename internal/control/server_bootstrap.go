package control

import (
	"cmp"
	"context"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/timing"
)

// ListInitialVoters returns the control voters of a new cluster of seeds, or none if the seeds are too few.
func ListInitialVoters(seeds []*clusterpb.Node) []uint32 {
	return placement.CollectIDs(chooseInitialVoters(seeds))
}

func chooseInitialVoters(seeds []*clusterpb.Node) []placement.Node {
	voters, _ := placement.ChooseVoters(describeSeeds(seeds, (*clusterpb.Roles).GetControl))
	return voters
}

func describeSeeds(seeds []*clusterpb.Node, hasRole func(*clusterpb.Roles) bool) (nodes []placement.Node) {
	for _, seed := range seeds {
		if hasRole(seed.Roles) {
			nodes = append(nodes, schedule.DescribeNode(seed))
		}
	}
	return nodes
}

// bootstrapGroup creates the control group when the node's identity permits it. It returns once the node
// has joined a cluster.
func (s *Server) bootstrapGroup(ctx context.Context, host *replication.Host) {
	resolver := s.config.Client.config.Identity
	for !resolver.HasJoined() {
		if resolver.MayCreateCluster() {
			err := s.createGroup(ctx, host)
			if err == nil || ctx.Err() != nil {
				return
			}
			s.logger.Warn("create the control group", "error", err)
		}
		if !timing.Sleep(ctx, retryInterval) {
			return
		}
	}
}

func (s *Server) createGroup(ctx context.Context, host *replication.Host) error {
	seeds := s.config.Client.config.Seeds
	voters := chooseInitialVoters(seeds)
	cells := placement.FormCells(describeSeeds(seeds, (*clusterpb.Roles).GetIndex), 0)
	spec := replication.BootstrapSpec{GroupID: controlGroupID, WriteInitialRows: func(batch *replication.Batch) error {
		return state.WriteInitialRows(batch, s.buildInitialMap(voters, cells))
	}}
	for _, voter := range voters {
		spec.Members = append(spec.Members, replication.Member{NodeID: voter.ID, Site: voter.Site})
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout) // The permission must be recent.
	defer cancel()
	return host.Bootstrap(ctx, spec)
}

func (s *Server) buildInitialMap(voters []placement.Node, cells [][]placement.Node) *clusterpb.MapUpdate {
	initial := &clusterpb.MapUpdate{
		Header: &clusterpb.Header{
			ClusterId:    s.config.Client.config.Identity.ClusterID(),
			ControlNodes: placement.CollectIDs(voters),
			Epoch:        1,
			Settings:     cmp.Or(s.config.Settings, cluster.DefaultSettings()),
		},
		Nodes:      s.config.Client.config.Seeds,
		AccessKeys: s.config.AccessKeys,
	}
	if !initial.Header.Settings.HoldClusterVersion { // Otherwise a node that never starts would keep the baseline.
		initial.Header.ClusterVersion = s.config.Client.config.Node.Binary.GetNewestVersion()
	}
	for _, name := range s.config.SiteNames {
		initial.Header.Sites = append(initial.Header.Sites, &clusterpb.Site{Name: name})
	}
	for index, members := range cells {
		initial.Cells = append(initial.Cells, &clusterpb.Cell{Id: uint32(index + 1), NodeIds: placement.CollectIDs(members)})
	}
	return initial
}
