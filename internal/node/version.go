package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/timing"
)

const versionCheckInterval = time.Second

// checkVersion returns an error if this binary is too old for the node's stores, or cannot run at the cluster version.
func (n *Node) checkVersion() error {
	_, indexFailure := n.indexStore.Load()
	_, controlFailure := n.controlStore.Load()
	err := errors.Join(indexFailure, controlFailure)
	if !errors.Is(err, release.ErrUnknownEncoding) {
		err = n.Control.CheckVersion()
	}
	if err != nil {
		return fmt.Errorf("release %s cannot run node %s: %w", release.Name, n.self.Name, err)
	}
	return nil
}

// WaitForVersionError returns nil when ctx ends, or earlier the reason why the node needs another
// binary. The caller then closes the node. Start cannot report every such reason, because it waits for no peer.
func (n *Node) WaitForVersionError(ctx context.Context) error {
	for timing.Sleep(ctx, versionCheckInterval) {
		if n.Control.CheckVersion() != nil {
			return n.checkVersion()
		}
	}
	return nil
}
