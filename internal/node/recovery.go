package node

import (
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/worker"
)

// serveRecovery registers the methods of `tristore admin recover` and `tristore admin undelete`.
func (n *Node) serveRecovery() *recovery.Service {
	stores := map[string]recovery.Store{}
	if n.indexStore != nil {
		stores[IndexStoreDirectory] = recovery.Store{Backup: n.indexBackup, Callers: rpc.IndexNodes, GetHost: makeHostGetter(n.indexStore)}
	}
	if n.controlStore != nil {
		stores[ControlStoreDirectory] = recovery.Store{Backup: n.controlBackup, Callers: rpc.ControlNodes, GetHost: makeHostGetter(n.controlStore)}
	}
	return recovery.Serve(recovery.Config{
		Transport: n.Transport, Source: n.Control, Identity: n.identity, FS: n.environment.IndexFS, Directory: n.self.IndexDirectory, Stores: stores,
		Cipher: n.secretCipher, Objects: n.Store, Drives: n.driveService, Logger: n.logger,
		GetClusterVersion: n.Control.GetClusterVersion,
	})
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
