package node

import (
	"context"
	"encoding/json"
	"net/http"
)

// serveWaitingNodes needs no credentials, because a node without a cluster map knows none. Any other node refuses.
// Concurrent requests share one survey of the stores.
func (n *Node) serveWaitingNodes(w http.ResponseWriter, r *http.Request) {
	if n.Control.Map().Version != 0 {
		http.Error(w, "the node has a cluster map; ask for its status", http.StatusConflict)
		return
	}
	names, _, _ := n.waitingNodeSurveys.Do("", func() (any, error) {
		return n.adminService.ListWaitingNodes(context.WithoutCancel(r.Context()), n.cluster.BuildMapNodes()), nil
	})
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(names) // It fails only if the client has left.
}
