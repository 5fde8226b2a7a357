package node

import (
	"context"
	"time"

	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/worker"
)

// changeBufferDivisor gives each store's unlogged changes one part in this many of the node's memory limit.
const changeBufferDivisor = 32

// newBackupServices creates the observers of the node's stores. Each works only while its store is open.
func (n *Node) newBackupServices() (err error) {
	n.secretCipher, err = backup.NewSecretCipher(n.environment.RootKey.SecretKey)
	if err != nil {
		return err
	}
	common := backup.Config{
		WriterConfig: archive.WriterConfig{
			Dependencies:       extent.Dependencies{Source: n.Control, Table: n.Control, Drives: n.Drives, Logger: n.logger, Registerer: n.registry},
			WriterID:           n.writerID,
			IsControlConnected: func() bool { return n.Control.HeartbeatError() == nil },
		},
		Schema:           backup.IndexSchema,
		Transport:        n.Transport,
		Clock:            n.Control,
		MaxBufferedBytes: int(n.divideMemory(changeBufferDivisor)),
	}
	n.indexBackup = backup.NewService(common)
	common.Schema = backup.ControlSchema
	common.Cipher = n.secretCipher
	common.RequestCheckpoints = func(ctx context.Context) error { return backup.RequestCheckpoints(ctx, n.Control) }
	n.controlBackup = backup.NewService(common)
	return nil
}

func (n *Node) measureRecoveryLag() time.Duration {
	return max(n.indexBackup.MeasureLag(), n.controlBackup.MeasureLag())
}

// serveRecovery registers the methods of `tristore admin recover` and `tristore admin undelete`.
func (n *Node) serveRecovery() {
	stores := map[string]recovery.Store{}
	if n.indexStore != nil {
		stores[IndexStoreDirectory] = recovery.Store{Backup: n.indexBackup, Callers: rpc.IndexNodes, GetHost: makeHostGetter(n.indexStore)}
	}
	if n.controlStore != nil {
		stores[ControlStoreDirectory] = recovery.Store{Backup: n.controlBackup, Callers: rpc.ControlNodes, GetHost: makeHostGetter(n.controlStore)}
	}
	recovery.Serve(recovery.Config{
		Transport: n.Transport, Source: n.Control, Identity: n.identity, FS: n.environment.IndexFS, Directory: n.self.IndexDirectory, Stores: stores,
		RootKey: n.buildRootKey(), Cipher: n.secretCipher, Objects: n.Store, Logger: n.logger,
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
