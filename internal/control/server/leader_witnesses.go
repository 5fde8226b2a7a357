package server

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/pki"
)

// witnessSiteCount is the number of sites whose nodes must agree. One site can have missed a recovery.
const witnessSiteCount = 2

// witnessTable records whether the nodes have seen a metadata recovery that has replaced this group. Old stores that
// return together elect a leader, and only the other nodes' maps and drives show that they are superseded.
type witnessTable struct {
	mutex              sync.Mutex
	agreeingSites      []uint32
	contradictingSites []uint32
	// isOutdated makes the leader refuse every request.
	isOutdated atomic.Bool
}

// recordWitness fails if heartbeat comes from a node that has seen a later recovery than m.
func (l *leader) recordWitness(m *cluster.Map, nodeID uint32, heartbeat *controlpb.HeartbeatRequest) error {
	isContradicting := cluster.IsSeparatedByRecovery(m.Version, heartbeat.MapVersion) ||
		heartbeat.FencedGeneration != 0 && cluster.IsSeparatedByRecovery(m.FindHighestGeneration(), heartbeat.FencedGeneration)
	w, node := &l.witnesses, m.Nodes[nodeID]
	addSite := func(sites *[]uint32) {
		if node != nil && !slices.Contains(*sites, node.Site) {
			*sites = append(*sites, node.Site)
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !isContradicting {
		if node.GetRoles().GetStorage() {
			addSite(&w.agreeingSites)
		}
		return nil
	}
	if addSite(&w.contradictingSites); len(w.contradictingSites) >= witnessSiteCount {
		l.markOutdated("nodes in two sites have seen a later recovery")
	}
	return control.ErrOutdated
}

func (l *leader) markOutdated(evidence string) {
	if l.witnesses.isOutdated.CompareAndSwap(false, true) {
		l.logger.Error("the control leader refuses all requests", "error", control.ErrOutdated, "evidence", evidence)
	}
}

// isFirstMapWithheld reports whether nodeID may be a gateway, and must wait for witnesses. With the map of a superseded
// group, it would serve from the old index stores.
func (w *witnessTable) isFirstMapWithheld(m *cluster.Map, nodeID uint32) bool {
	if node := m.Nodes[nodeID]; len(m.Groups) == 0 || nodeID == pki.AdminNodeID || node != nil && !node.Roles.GetGateway() {
		return false
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.agreeingSites) < witnessSiteCount
}
