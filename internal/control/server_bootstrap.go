package control

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

// bootstrapGroup creates the control group if this node is its first voter and no configured
// control node has ever joined a cluster.
func (s *Server) bootstrapGroup(ctx context.Context, host *replication.Host) {
	controlNodes := s.config.Client.listControlSeeds()
	var indexNodes []placement.Node
	for _, seed := range s.config.Client.config.Seeds {
		if seed.Roles.GetIndex() {
			indexNodes = append(indexNodes, schedule.DescribeNode(seed))
		}
	}
	voters, err := placement.ChooseVoters(controlNodes)
	if err != nil || voters[0].ID != s.transport.NodeID() {
		return
	}
	if _, found := host.Status(controlGroupID); found || s.findExistingCluster(ctx, controlNodes, voters) {
		return
	}
	spec := replication.BootstrapSpec{GroupID: controlGroupID, WriteInitialRows: func(batch *replication.Batch) error {
		return state.WriteInitialRows(batch, s.buildInitialMap(voters, placement.FormCells(indexNodes, 0)))
	}}
	for _, voter := range voters {
		spec.Members = append(spec.Members, replication.Member{NodeID: voter.ID, Site: voter.Site})
	}
	if err := host.Bootstrap(ctx, spec); err != nil && ctx.Err() == nil {
		s.logger.Error("create the control group", "error", fmt.Errorf("with voters %v: %w", placement.CollectIDs(voters), err))
	}
}

// findExistingCluster asks the control nodes for their cluster ID until one has any or all voters
// have answered. It also returns true if ctx ends. Without it, an edit of the configuration file
// that selects nine new nodes as voters would create a second cluster.
func (s *Server) findExistingCluster(ctx context.Context, controlNodes, voters []placement.Node) bool {
	for {
		var exists, isVoterMissing atomic.Bool
		var probes sync.WaitGroup
		for _, node := range controlNodes {
			probes.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, probeTimeout)
				defer cancel()
				response, err := findLeaderMethod.Call(ctx, s.transport, node.ID, rpc.LaneMetadata, &rpc.Empty{})
				if response.GetClusterId() != 0 {
					exists.Store(true)
				} else if err != nil && slices.Contains(voters, node) {
					isVoterMissing.Store(true)
				}
			})
		}
		probes.Wait()
		if exists.Load() || !isVoterMissing.Load() {
			return exists.Load()
		}
		if !timing.Sleep(ctx, retryInterval) {
			return true
		}
	}
}

func (s *Server) buildInitialMap(voters []placement.Node, cells [][]placement.Node) *clusterpb.MapUpdate {
	initial := &clusterpb.MapUpdate{
		Header: &clusterpb.Header{
			ClusterId:    max(1, rand.Uint64()),
			ControlNodes: placement.CollectIDs(voters),
			Epoch:        1,
			Settings:     cmp.Or(s.config.Settings, cluster.DefaultSettings()),
		},
		Nodes:      s.config.Client.config.Seeds,
		AccessKeys: s.config.AccessKeys,
	}
	for _, name := range s.config.SiteNames {
		initial.Header.Sites = append(initial.Header.Sites, &clusterpb.Site{Name: name})
	}
	for index, members := range cells {
		initial.Cells = append(initial.Cells, &clusterpb.Cell{Id: uint32(index + 1), NodeIds: placement.CollectIDs(members)})
	}
	return initial
}
