package node

import (
	"cmp"
	"context"
	"time"

	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/maintenance/backup"
)

// changeBufferDivisor gives each store's unlogged changes one part in this many of the node's memory limit.
const changeBufferDivisor = 32

// newBackupServices creates the observers of the node's stores. Each works only while its store is open.
func (n *Node) newBackupServices() {
	common := backup.Config{
		WriterConfig: archive.WriterConfig{
			Dependencies:       extent.Dependencies{Source: n.Control, Table: n.Control, Drives: n.Drives, Peers: n.peers, Logger: n.logger, Registerer: n.registry},
			WriterID:           n.writerID,
			IsControlConnected: func() bool { return n.Control.HeartbeatError() == nil },
		},
		Schema:           backup.IndexSchema,
		Transport:        n.Transport,
		Clock:            n.Control,
		Nodes:            n.cluster.BuildMapNodes(),
		GetClusterID:     n.identity.ClusterID,
		MaxBufferedBytes: cmp.Or(n.environment.ChangeBufferBytes, int(n.divideMemory(changeBufferDivisor))),
	}
	n.indexBackup = backup.NewService(common)
	common.Schema = backup.ControlSchema
	common.Cipher = n.secretCipher
	common.RequestCheckpoints = func(ctx context.Context) error { return backup.RequestCheckpoints(ctx, n.Control) }
	common.RecordFork = func(ctx context.Context) error { return backup.RecordFork(ctx, n.Control) }
	n.controlBackup = backup.NewService(common)
}

func (n *Node) measureRecoveryLag() time.Duration {
	return max(n.indexBackup.MeasureLag(), n.controlBackup.MeasureLag())
}
