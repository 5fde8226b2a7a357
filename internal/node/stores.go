package node

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/replication"
)

// listHosts returns the replication hosts of the stores that are open.
func (n *Node) listHosts() (hosts []*replication.Host) {
	if server := n.IndexServer(); server != nil {
		hosts = append(hosts, server.Host())
	}
	if server := n.ControlServer(); server != nil {
		hosts = append(hosts, server.Host())
	}
	return hosts
}

// measureIndexSpace returns nil if no store is open. All stores share one drive.
func (n *Node) measureIndexSpace() (total *controlpb.IndexSpace) {
	for _, host := range n.listHosts() {
		if space := host.GetSpace(); space != nil {
			total = &controlpb.IndexSpace{
				AvailableBytes: space.AvailableBytes, StoreBytes: total.GetStoreBytes() + space.StoreBytes,
				LowDurationMs: max(total.GetLowDurationMs(), space.LowDuration.Milliseconds()),
			}
		}
	}
	if server := n.IndexServer(); server != nil {
		total = cmp.Or(total, &controlpb.IndexSpace{})
		total.IndexReplicaCount = uint32(server.Host().CountReplicas())
	}
	return total
}

// describeIndexStore reports no set-aside store if their listing fails, so that control lists the previous store for wiping.
func describeIndexStore(host *replication.Host) *controlpb.IndexStoreReport {
	paths, _ := host.ListSetAsideStores()
	return &controlpb.IndexStoreReport{StoreId: host.StoreID(), HasSetAsideStores: len(paths) > 0}
}

// findContradiction tells control whether a store of the node holds a contradicted replica.
func (n *Node) findContradiction() controlpb.Contradiction {
	storeCount := 0
	for _, role := range []config.Role{config.RoleIndex, config.RoleControl} {
		if n.self.HasRole(role) {
			storeCount++
		}
	}
	switch hosts := n.listHosts(); {
	case slices.ContainsFunc(hosts, (*replication.Host).HasContradictedReplica):
		return controlpb.Contradiction_CONTRADICTION_FOUND
	case len(hosts) < storeCount:
		return controlpb.Contradiction_CONTRADICTION_UNKNOWN
	}
	return controlpb.Contradiction_CONTRADICTION_NONE
}

func (n *Node) attestStores(releasesWitnesses bool) (confirmedCount int, err error) {
	for _, host := range n.listHosts() {
		if releasesWitnesses {
			err = errors.Join(err, host.ReleaseWitnesses())
		}
		count, attestError := host.AttestStore()
		confirmedCount += count
		err = errors.Join(err, attestError)
	}
	return confirmedCount, err
}
