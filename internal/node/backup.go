package node

import (
	"cmp"
	"context"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/internal/worker"
)

// changeBufferDivisor gives each store's unlogged changes one part in this many of the node's memory limit.
const changeBufferDivisor = 32

const rootKeyReloadInterval = time.Second

// newBackupServices creates the observers of the node's stores. Each works only while its store is open.
func (n *Node) newBackupServices() (err error) {
	n.secretCipher, err = backup.NewSecretCipher(n.environment.RootKey.SecretKey)
	if err != nil {
		return err
	}
	n.startRootKeyReloads()
	common := backup.Config{
		WriterConfig: archive.WriterConfig{
			Dependencies:       extent.Dependencies{Source: n.Control, Table: n.Control, Drives: n.Drives, Peers: n.peers, Logger: n.logger, Registerer: n.registry},
			WriterID:           n.writerID,
			IsControlConnected: func() bool { return n.Control.HeartbeatError() == nil },
		},
		Schema:           backup.IndexSchema,
		Transport:        n.Transport,
		Clock:            n.Control,
		MaxBufferedBytes: cmp.Or(n.environment.ChangeBufferBytes, int(n.divideMemory(changeBufferDivisor))),
	}
	n.indexBackup = backup.NewService(common)
	common.Schema = backup.ControlSchema
	common.Cipher = n.secretCipher
	common.RequestCheckpoints = func(ctx context.Context) error { return backup.RequestCheckpoints(ctx, n.Control) }
	common.RecordFork = func(ctx context.Context) error { return backup.RecordFork(ctx, n.Control) }
	n.controlBackup = backup.NewService(common)
	return nil
}

func (n *Node) measureRecoveryLag() time.Duration {
	return max(n.indexBackup.MeasureLag(), n.controlBackup.MeasureLag())
}

// startRootKeyReloads follows a rotation of the root key, so that a recovery can decrypt the access keys with the new file.
func (n *Node) startRootKeyReloads() {
	if n.environment.LoadRootKey == nil || !n.self.HasRole(config.RoleControl) {
		return
	}
	workers := worker.NewGroup()
	workers.Go(func(ctx context.Context) {
		for hasFailed := false; timing.Sleep(ctx, rootKeyReloadInterval); {
			key, err := n.environment.LoadRootKey()
			if err == nil {
				err = n.secretCipher.SetSecret(key.SecretKey)
			}
			if err != nil && !hasFailed {
				n.logger.Warn("root-key.json cannot be read; a metadata recovery needs its previous contents", "error", err)
			}
			hasFailed = err != nil
		}
	})
	n.addCloser(workers.Close)
}
