package server

import (
	"cmp"
	"context"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/encryption/keyring"
	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/internal/release"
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
		initial := s.buildInitialMap(voters, cells)
		if err := s.addInitialKeys(initial); err != nil {
			return err
		}
		return state.WriteInitialRows(batch, initial)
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
		AccessKeys: slices.Clone(s.config.AccessKeys),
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

// addInitialKeys activates the local master key, if there is one, so that a new cluster never stores a secret or an object
// in clear text. It needs no proof from the other nodes, because no data depends on another key.
func (s *Server) addInitialKeys(initial *clusterpb.MapUpdate) (err error) {
	if s.config.GetMasterKey == nil || release.Version(initial.Header.ClusterVersion) < release.Encryption {
		return nil
	}
	file := s.config.GetMasterKey()
	if file == nil {
		return nil
	}
	if initial.MasterKey, err = keyring.DescribeMasterKey(file, file.ID()); err != nil {
		return err
	}
	if initial.KeyRing, err = keyring.AppendNewKey(nil, initial.MasterKey); err != nil {
		return err
	}
	return keyring.EncryptSecrets(initial.AccessKeys, initial.MasterKey)
}
