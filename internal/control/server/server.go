// Package server runs the control role: a replica of the control group and, while it leads, the leader's
// services and schedulers. Package control states the invariants.
package server

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	controlclient "github.com/tristore/tristore/internal/control/client"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/nodewitness"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/internal/worker"
)

const (
	firstReplicationMethod = 200
	defaultCacheBytes      = 64 << 20
	defaultMemTableBytes   = 8 << 20
)

// The steps of a slot change.
const (
	FaultBeforeFence fault.Point = "slot_change.before_fence"
	FaultAfterFence  fault.Point = "slot_change.after_fence"
)

// FaultPoints lists the fault points of the package.
var FaultPoints = []fault.Point{FaultBeforeFence, FaultAfterFence}

// Config configures a Server.
type Config struct {
	// Client is the node's started client. Its seeds are the nodes of a new cluster.
	Client *controlclient.Client
	// FS and Directory locate the control store.
	FS        vfs.FS
	Directory string
	// CacheBytes and MemTableBytes size the store; the defaults are 64 MiB and 8 MiB.
	CacheBytes    int64
	MemTableBytes uint64
	// MaxLogBytes, DriveWitness, ListWitnessNodes, KeepsWitnesses, AsyncWitnesses and Observer are those of replication.Config.
	MaxLogBytes      int
	DriveWitness     replication.DriveWitness
	ListWitnessNodes func() []*clusterpb.Node
	KeepsWitnesses   func() bool
	AsyncWitnesses   nodewitness.NodeDirectory
	Observer         replication.ChangeObserver

	// SiteNames, Settings and AccessKeys complete the state of a new cluster, and are ignored once
	// the cluster exists. Nil Settings select the defaults.
	SiteNames  [cluster.SiteCount]string
	Settings   *clusterpb.Settings
	AccessKeys []*clusterpb.AccessKey

	// GetMasterKey returns that of the node's file, or nil. It and KeyArchive are required if any node has a master key.
	GetMasterKey func() *encryption.MasterKey
	KeyArchive   KeyArchive

	// Drives lists the shard files for the check for a rollback, which nil omits.
	Drives *drive.Client
	// FlushGroupLog, if set, returns once the recovery extents have the committed changes of a group.
	FlushGroupLog func(ctx context.Context, host *replication.Host, groupID uint64) error
	// FenceGroup fences the group's reachable drives at its generation. It returns nil only if no
	// write of an earlier generation can still be acknowledged.
	FenceGroup func(ctx context.Context, group *clusterpb.Group) error

	Logger     *slog.Logger
	Registerer prometheus.Registerer
	FaultHook  fault.Hook
}

// Server runs the control role of one node: a replica of the control group if the node is a voter,
// and the leader's services and schedulers while it leads.
type Server struct {
	config    Config
	logger    *slog.Logger
	transport *rpc.Transport
	metrics   *serverMetrics

	workers       *worker.Group
	replicaChange chan struct{}

	machine atomic.Pointer[state.Machine]
	host    *replication.Host
	leader  atomic.Pointer[leader]
	// deletionStateReader belongs to host, and is set before a leader starts.
	deletionStateReader atomic.Pointer[deletionStateReader]
	// overdueWork is nil before the first scan.
	overdueWork atomic.Pointer[[]*controlpb.OverdueWork]
}

// Open opens the control store, creates the control group if the cluster is new, and serves.
func Open(config Config) (*Server, error) {
	server := &Server{
		config:        config,
		logger:        cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		transport:     config.Client.Transport(),
		metrics:       newServerMetrics(config.Registerer),
		replicaChange: make(chan struct{}, 1),
	}
	if err := server.openHost(); err != nil {
		return nil, err
	}
	server.registerHandlers()
	server.workers = worker.NewGroup()
	server.workers.Go(func(ctx context.Context) { server.serveHost(ctx, server.host) })
	return server, nil
}

// Host returns the replication host. After it has failed, the owner closes the server and opens another.
func (s *Server) Host() *replication.Host { return s.host }

// HandOffLeadership transfers the leadership to another voter. Call it before Close for a graceful shutdown.
func (s *Server) HandOffLeadership(ctx context.Context) error {
	return s.host.HandOffLeadership(ctx)
}

// Close stops the server and closes its store.
func (s *Server) Close() error {
	s.unregisterHandlers()
	s.workers.Close()
	return s.host.Close()
}

func (s *Server) openHost() error {
	owner, err := s.config.Client.Config().Identity.AdmitStore()
	if err != nil {
		return err
	}
	witnesses := s.config.AsyncWitnesses
	if witnesses != nil {
		witnesses = witnessDirectory{witnesses, s}
	}
	host, err := replication.Open(replication.Config{
		Name: "control", FS: s.config.FS, Directory: s.config.Directory, Owner: owner,
		Transport: s.transport, FirstMethod: firstReplicationMethod, Callers: rpc.ControlNodes, Application: application{s},
		OnReplicaChange:  func(replication.ReplicaStatus) { timing.Notify(s.replicaChange) },
		OnReplicaRemoved: func(uint64) { timing.Notify(s.replicaChange) },
		CacheBytes:       cmp.Or(s.config.CacheBytes, defaultCacheBytes),
		MemTableBytes:    cmp.Or(s.config.MemTableBytes, defaultMemTableBytes),
		MaxLogBytes:      s.config.MaxLogBytes,
		DriveWitness:     s.config.DriveWitness,
		ListWitnessNodes: s.config.ListWitnessNodes,
		KeepsWitnesses:   s.config.KeepsWitnesses,
		AsyncWitnesses:   witnesses,
		Observer:         s.config.Observer,
		// No object request waits for control, and every node must register with a new leader.
		DisablesEarlyFailover: true,
		Logger:                s.logger, Registerer: s.config.Registerer, FaultHook: s.config.FaultHook,
	})
	if err != nil {
		return fmt.Errorf("open the control store in %s: %w", s.config.Directory, err)
	}
	s.host = host
	return nil
}

// witnessDirectory takes the drives from the local replica, because the node has no map until control has a leader.
type witnessDirectory struct {
	nodewitness.NodeDirectory
	server *Server
}

func (d witnessDirectory) FindNodesWithDrives() map[uint32]bool {
	if hasDrive := d.NodeDirectory.FindNodesWithDrives(); hasDrive != nil {
		return hasDrive
	}
	if machine := d.server.machine.Load(); machine != nil {
		if hasDrive := nodewitness.FindDriveOwners(machine.Map()); hasDrive != nil {
			return hasDrive
		}
	}
	return map[uint32]bool{} // The cluster is being created.
}

// runConsistencyChecks compares the replicas of the control group once per audit period.
func (s *Server) runConsistencyChecks(ctx context.Context, host *replication.Host) {
	host.RunConsistencyChecks(ctx, replication.ConsistencySchedule{
		GetPeriod: func() time.Duration { return cluster.Duration(s.config.Client.Map().Settings().AuditPeriodMs) },
		Now:       s.config.Client.Now,
	})
}

// serveHost runs one leader for each term in which the local replica leads, until ctx ends or the store fails.
func (s *Server) serveHost(ctx context.Context, host *replication.Host) {
	reader := replication.NewTwoSiteReader(host, deletionStateQuery)
	defer reader.Close()
	s.deletionStateReader.Store(reader)
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	goroutines.Go(func() { s.bootstrapGroup(ctx, host) })
	goroutines.Go(func() { s.followConnectivity(ctx, host) })
	goroutines.Go(func() { s.runConsistencyChecks(ctx, host) })
	goroutines.Go(func() { s.runSecretPurge(ctx, host) })
	goroutines.Go(func() { s.runOverdueScans(ctx, host) })

	var leaderTerm uint64
	stopLeader := func() {}
	defer func() { stopLeader() }()
	for {
		status, _ := host.Status(control.GroupID)
		term := status.Term
		if !status.IsLeader {
			term = 0
		}
		if term != leaderTerm {
			stopLeader()
			if leaderTerm, stopLeader = term, func() {}; term != 0 {
				stopLeader = s.startLeader(ctx, host)
			}
		}
		select {
		case <-s.replicaChange:
		case <-host.Failed():
			return
		case <-ctx.Done():
			return
		}
	}
}

// application adapts a Server to replication.Application.
type application struct{ server *Server }

func (a application) NewStateMachine(view *replication.View) (replication.StateMachine, error) {
	machine, err := state.Load(view)
	if err != nil {
		return nil, err
	}
	a.server.machine.Store(machine)
	a.server.config.Client.SetLocalReplica(machine.Map)
	return machine, nil
}

func (application) RowSpans(_, _ []byte) []replication.Span {
	return []replication.Span{state.AllRows()}
}

func (a application) DesiredVoters(*replication.Descriptor) []replication.Member {
	machine := a.server.machine.Load()
	if machine == nil {
		return nil
	}
	m := machine.Map()
	var members []replication.Member
	for _, nodeID := range m.Header.ControlNodes {
		members = append(members, replication.Member{NodeID: nodeID, Site: int(m.Nodes[nodeID].Site)})
	}
	return members
}
