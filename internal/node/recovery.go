package node

import (
	"context"

	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/metadatarecovery/restore"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/worker"
)

// serveRecovery registers the methods of `tristore admin recover` and `tristore admin undelete`.
func (n *Node) serveRecovery() {
	stores := map[string]restore.Store{}
	if n.indexStore != nil {
		stores[IndexStoreDirectory] = restore.Store{Backup: n.indexBackup, Callers: rpc.IndexNodes, GetHost: makeHostGetter(n.indexStore)}
	}
	if n.controlStore != nil {
		stores[ControlStoreDirectory] = restore.Store{Backup: n.controlBackup, Callers: rpc.ControlNodes, GetHost: makeHostGetter(n.controlStore)}
	}
	restore.Serve(restore.Config{
		Transport: n.Transport, Source: n.Control, Identity: n.identity, FS: n.environment.IndexFS, Directory: n.self.IndexDirectory, Stores: stores,
		Cipher: n.secretCipher, Objects: n.Store, Drives: n.driveService, GetClusterVersion: n.Control.ClusterVersion, Logger: n.logger,
	})
	workers := worker.NewGroup()
	maintenance.RepeatEachInterval(workers, n.Control, func(context.Context) { n.deleteReplacedRows() })
	n.addCloser(workers.Close)
}

func (n *Node) deleteReplacedRows() {
	incarnation := n.Control.Map().ReleasedIncarnation()
	if incarnation == 0 {
		return
	}
	for _, host := range n.listHosts() {
		if err := host.DeleteReplacedRows(incarnation); err != nil {
			n.logger.Warn("delete the rows that a released recovery has replaced", "error", err)
		}
	}
}

func makeHostGetter[Server storeServer](supervisor *worker.Supervisor[openStore[Server]]) func() (*replication.Host, error) {
	return func() (*replication.Host, error) {
		store, failure := supervisor.Load()
		if store.registry == nil {
			return nil, failure
		}
		return store.server.Host(), nil
	}
}
