package node

import (
	"encoding/json"
	"maps"
	"net/http"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/health"
)

// scrapeTarget is an element of the response that Prometheus's http_sd_configs expects.
type scrapeTarget struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// serveScrapeTargets lists the admin addresses of the cluster. It fails where it would return an
// empty list, because Prometheus keeps its targets only after an error.
func (n *Node) serveScrapeTargets(w http.ResponseWriter, _ *http.Request) {
	clusterMap := n.Control.Map()
	var targets []scrapeTarget
	for _, nodeID := range slices.Sorted(maps.Keys(clusterMap.Nodes)) {
		member := clusterMap.Nodes[nodeID]
		if member.AdminAddress == "" || member.State == clusterpb.Node_REMOVED {
			continue
		}
		targets = append(targets, scrapeTarget{Targets: []string{member.AdminAddress}, Labels: map[string]string{
			"__meta_tristore_node": member.Name,
			"__meta_tristore_site": health.GetSiteName(clusterMap, member.Site),
			"__meta_tristore_rack": member.Rack,
		}})
	}
	if len(targets) == 0 {
		http.Error(w, "the node's cluster map has no admin address yet", http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(targets) // fails only if the client has disconnected
}
