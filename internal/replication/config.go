package replication

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/pebblestore"
	"github.com/tristore/tristore/internal/replication/liveness"
	"github.com/tristore/tristore/internal/replication/logstore"
	"github.com/tristore/tristore/internal/replication/nodewitness"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

// Config configures a Host. Zero values of the optional fields select the defaults.
type Config struct {
	// Name, "index" or "control", is recorded in the store, and labels metrics and log records.
	Name string
	// Transport also supplies the node ID.
	Transport *rpc.Transport
	// FS and Directory locate the Pebble store, which is created if absent.
	FS        vfs.FS
	Directory string
	Owner     Owner
	// UsesCells reports that every group has a nonzero cell ID. It tells the stores of an earlier release apart.
	UsesCells bool
	// FirstMethod is the first of the 100 rpc method numbers that the host may use.
	FirstMethod uint16
	// Callers is the role of the nodes that hold replicas.
	Callers     rpc.Callers
	Application Application
	// Observer, if set, follows the changes of the rows.
	Observer ChangeObserver
	// DriveWitness, if set, remembers the store's sync counter outside Directory.
	DriveWitness DriveWitness
	// ListWitnessNodes, if set, is nodewitness.Config.ListNodes. Every node that it returns calls nodewitness.Serve.
	ListWitnessNodes func() []*clusterpb.Node
	// KeepsWitnesses, if set, reports whether the store uses registers also while all sites run. Voters that crash at any
	// time, and in any number, then need no operator. It is off by default, because it puts a round trip within the site, and
	// other machines, into every commit. Turn it on if voters fail together more often than storage nodes do, and each
	// site has four machines without a vote. See journal/node-witnesses.md.
	KeepsWitnesses func() bool
	// AsyncWitnesses, if set, lists the nodes that keep the store's counters off the commit path.
	AsyncWitnesses nodewitness.NodeDirectory

	// OnReplicaChange, if set, is called when a local replica is loaded or created, and when its
	// descriptor, leader or state machine changes. Calls are serial and must not block; those for
	// loaded replicas are made before Open returns.
	OnReplicaChange func(status ReplicaStatus)
	// OnReplicaRemoved, if set, is called in the same way after a local replica is removed from its group.
	OnReplicaRemoved func(groupID uint64)

	// CacheBytes is the size of the block cache; the default is 128 MiB.
	CacheBytes int64
	// MemTableBytes is the size of one memtable; the default is 32 MiB.
	MemTableBytes uint64
	// MaxLogBytes is how much log a group retains for a lagging replica before that replica needs
	// a snapshot; the default is 64 MiB.
	MaxLogBytes int
	// BatchInterval is the time for which a request can wait for others to share its Raft round;
	// it is longer while commits are slow. A request never waits while no round is in flight. The
	// default is 2 ms; see journal/raft-batching.md.
	BatchInterval time.Duration
	// MaxProposalWait is how long a command waits while its group commits less than it is offered. It then fails with
	// ErrOverloaded. The default is 5 s.
	MaxProposalWait time.Duration
	// DisablesEarlyFailover keeps a silent leader until its store is dead. It suits a group for which
	// an unnecessary election costs more than a second without a leader.
	DisablesEarlyFailover bool
	// AllowsFollowerCommits enables Host.ExpectCommands, and makes a leader's reads wait for the entries that followers
	// can commit before it. It must be equal on all hosts.
	AllowsFollowerCommits bool
	// DelegatesSnapshots, if set, reports whether a leader may let a follower in the recipient's site send a snapshot.
	DelegatesSnapshots func() bool
	// RecordsCopyOrigins, if set, reports whether the recipient of a snapshot may store and send its origin.
	RecordsCopyOrigins func() bool
	// ListForeignLocalSpans returns the keys of the group-local rows that a group never uses, as ascending, nonempty and disjoint
	// spans. They depend only on the keys of the descriptor. It must be equal on all hosts.
	ListForeignLocalSpans func(*Descriptor) []Span
	// DropsForeignLocalRows, if set, reports whether a leader may make its splits and consistency checks drop those rows.
	DropsForeignLocalRows func() bool

	Logger     *slog.Logger
	Registerer prometheus.Registerer
	FaultHook  fault.Hook
}

func (c *Config) applyDefaults() {
	c.CacheBytes = cmp.Or(c.CacheBytes, 128<<20)
	c.MemTableBytes = cmp.Or(c.MemTableBytes, 32<<20)
	c.MaxLogBytes = cmp.Or(c.MaxLogBytes, 64<<20)
	c.BatchInterval = cmp.Or(c.BatchInterval, 2*time.Millisecond)
	c.MaxProposalWait = cmp.Or(c.MaxProposalWait, requestTimeoutTicks*tickInterval)
	if c.Observer == nil {
		c.Observer = nullObserver{}
	}
	if c.FS == nil {
		c.FS = vfs.Default
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	c.Logger = c.Logger.With("store", c.Name)
}

// All timeouts are counted in ticks of the event loop, so that a process that is paused or starved
// of CPU does not attribute the delay to its peers.
const (
	tickInterval = liveness.TickInterval

	// campaignStaggerTicks separate the first campaigns of successive voters.
	campaignStaggerTicks = 3
	// retryTicks separate the repetitions of a request that may have been lost.
	retryTicks = 5
	// requestTimeoutTicks bound the life of a proposal or read.
	requestTimeoutTicks = 50
	// diskStallTicks of one unfinished sync silence the host, so that its groups fail over.
	diskStallTicks = 50
	// sweepIntervalTicks separate the scans of all replicas for changes of their desired voters.
	sweepIntervalTicks = 10
)

func (c *Config) makeDatabaseConfig() pebblestore.Config {
	return pebblestore.Config{FS: c.FS, Directory: c.Directory, Logger: c.Logger, CacheBytes: c.CacheBytes, MemTableBytes: c.MemTableBytes}
}

func (c *Config) makeStoreConfig() logstore.Config {
	return logstore.Config{Config: c.makeDatabaseConfig(), Name: c.Name, NodeID: c.Transport.NodeID(), Owner: c.Owner, UsesCells: c.UsesCells}
}

// MakeDatabaseOptions returns the Pebble options of a host's store, for a program that opens it offline.
func MakeDatabaseOptions(config Config) *pebble.Options {
	config.applyDefaults()
	return pebblestore.MakeOptions(config.makeDatabaseConfig())
}

// checkSender returns an error unless sender speaks this protocol and belongs to this cluster.
func (c *Config) checkSender(sender *pb.Sender) error {
	if version := sender.GetProtocolVersion(); version != protocolVersion {
		return fmt.Errorf("replication protocol version %d, expected %d", version, protocolVersion)
	}
	return c.checkClusterID("sender", sender.ClusterId)
}

func (c *Config) checkClusterID(subject string, clusterID uint64) error {
	if expected := c.Owner.ClusterID; clusterID != expected {
		return fmt.Errorf("the %s belongs to cluster %016x, expected %016x", subject, clusterID, expected)
	}
	return nil
}

// listDataSpans returns, in key order, the spans of the group-local rows and rows of descriptor.
func (c *Config) listDataSpans(descriptor *Descriptor) []Span {
	localRows := logstore.MakeGroupSpan(logstore.PrefixLocalRow, descriptor.GroupId)
	return append([]Span{localRows}, c.Application.RowSpans(descriptor.StartKey, descriptor.EndKey)...)
}

// scanDataRows visits the group-local rows and the rows of view in key order.
func (c *Config) scanDataRows(view *View, visit func(key, value []byte) error) error {
	for _, span := range c.listDataSpans(view.Descriptor()) {
		if err := view.Scan(span, visit); err != nil {
			return err
		}
	}
	return nil
}
