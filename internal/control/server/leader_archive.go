package server

import (
	"context"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
)

// archiveTimeout bounds the delay of a change of access rights while no placement group accepts writes.
const archiveTimeout = 2 * time.Second

// archiveAccessChange writes a committed change to the recovery extents if it can withdraw rights, so that a metadata
// recovery does not undo it. The change has taken effect also if that fails.
func (l *leader) archiveAccessChange(ctx context.Context, change *clusterpb.MapUpdate) {
	isRemoved := func(node *clusterpb.Node) bool { return node.State == clusterpb.Node_REMOVED }
	if l.config.FlushGroupLog == nil || len(change.GetAccessKeys()) == 0 && !slices.ContainsFunc(change.GetNodes(), isRemoved) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	if err := l.config.FlushGroupLog(ctx, l.host, control.GroupID); err != nil {
		l.logger.Warn("a change of access rights is not in the recovery extents yet", "error", err)
	}
}
