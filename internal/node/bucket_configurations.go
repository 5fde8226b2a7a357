package node

import (
	"context"

	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/worker"
)

// startConfigurationRetries requires the gateway's object store.
func (n *Node) startConfigurationRetries() {
	workers := worker.NewGroup()
	maintenance.RepeatEachInterval(workers, n.Control, func(ctx context.Context) {
		if err := n.Store.ApplyPendingConfigurations(ctx, n.self.ID()); err != nil && ctx.Err() == nil {
			n.logger.Warn("a bucket's configuration is incomplete, and will be applied again", "error", err)
		}
	})
	n.addCloser(workers.Close)
}
