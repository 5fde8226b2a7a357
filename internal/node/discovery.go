package node

import (
	"encoding/json"
	"maps"
	"net/http"
	"slices"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/health"
)

// serveScrapeTargets lists the admin addresses of the cluster. It fails where it would return an
// empty list, because Prometheus keeps its targets only after an error.
func (n *Node) serveScrapeTargets(w http.ResponseWriter, _ *http.Request) {
	if err := n.Control.Refusal(); err != nil { // The map of a removed node is outdated.
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	clusterMap := n.Control.Map()
	var targets []adminapi.ScrapeTarget
	for _, nodeID := range slices.Sorted(maps.Keys(clusterMap.Nodes)) {
		member := clusterMap.Nodes[nodeID]
		if member.AdminAddress == "" || member.State == clusterpb.Node_REMOVED {
			continue
		}
		targets = append(targets, adminapi.ScrapeTarget{Targets: []string{member.AdminAddress}, Labels: map[string]string{
			"__meta_tristore_node": member.Name,
			"__meta_tristore_site": health.GetSiteName(clusterMap, member.Site),
			"__meta_tristore_rack": member.Rack,
		}})
	}
	if len(targets) == 0 {
		http.Error(w, "the node's cluster map has no admin address yet", http.StatusServiceUnavailable)
		return
	}
	if n.Control.HeartbeatError() != nil {
		w.Header().Set(adminapi.StaleMapHeader, "true")
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(targets) // fails only if the client has disconnected
}
