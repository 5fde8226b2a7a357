package replication

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/fault"
)

// Config configures a Host. Zero values of the optional fields select the defaults.
type Config struct {
	// Name, "index" or "control", labels metrics and log records.
	Name   string
	NodeID uint32
	// FS and Directory locate the Pebble store, which is created if absent.
	FS        vfs.FS
	Directory string
	// FirstMethod is the first of the 100 rpc method numbers that the host may use.
	FirstMethod uint16
	Application Application

	// OnReplicaChange, if set, is called when a local replica is loaded or created, and when its
	// descriptor, leader or state machine changes. Calls are serial and must not block.
	OnReplicaChange func(status ReplicaStatus)
	// OnReplicaRemoved, if set, is called in the same way after a local replica is deleted.
	OnReplicaRemoved func(groupID uint64)

	// CacheBytes is the size of the block cache; the default is 128 MiB.
	CacheBytes int64
	// MemTableBytes is the size of one memtable; the default is 32 MiB.
	MemTableBytes uint64
	// MaxLogBytes is how much log a group retains for a lagging replica before that replica needs
	// a snapshot; the default is 32 MiB.
	MaxLogBytes int

	Logger     *slog.Logger
	Registerer prometheus.Registerer
	FaultHook  fault.Hook
}
