package node

import (
	"context"
	"time"

	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/maintenance/backup"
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
