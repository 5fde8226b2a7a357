package identity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/identity/identitypb"
	"github.com/tristore/tristore/internal/rpc"
)

var (
	// ErrForeignCluster reports that two parties belong to different clusters.
	ErrForeignCluster = rpc.NewError(501, "node belongs to another cluster")
	// ErrUndecided reports that the node needs an answer from other nodes first. It is no failure.
	ErrUndecided = errors.New("the node has not joined a cluster yet")
)

// Config configures a Resolver.
type Config struct {
	NodeID uint32
	// Seeds are the nodes of the cluster file.
	Seeds []*clusterpb.Node
	// InitialVoterIDs are the control voters of a new cluster. The first one coordinates its creation.
	InitialVoterIDs []uint32
	// FS and Directory locate the index directory. Directory is empty on a node without stores.
	FS        vfs.FS
	Directory string
	// IsMountPoint reports whether a filesystem is mounted at a path of FS. It is nil if none can be.
	IsMountPoint func(path string) bool
	Drives       []drivefs.FS
	// Unless the data drives are mount points, a new cluster needs a valid CreationPermit, or the file CreationPermitName
	// in the first voter's Directory. With a nil CreationPermit, it needs neither.
	CreationPermit     CreationPermit
	CreationPermitName string
	Logger             *slog.Logger
}

// state is an immutable snapshot of what the node knows.
type state struct {
	// clusterID is zero until it is decided, and then never changes.
	clusterID uint64
	// hasJoined reports that the node or one of its directories has been part of a running cluster.
	hasJoined bool
	hasMap    bool
	// isRegistered reports that a map, or a survey of other nodes' maps, has given knownMountPoint.
	isRegistered bool
	// knownMountPoint is the index directory's mount point according to the map, and mountPoint is the
	// one that this process has last used.
	knownMountPoint, mountPoint string
	// changed is closed when the next state is published.
	changed chan struct{}
}

// isConflicted reports that the node's directories disagree, and that no survey has settled it.
func (s *state) isConflicted() bool { return s.hasJoined && s.clusterID == 0 }

// Resolver holds the identity of one node. It is safe for concurrent use.
//
// The evidence is the label of the index directory and the superblock of each data drive. If all that
// exist name one cluster, the node belongs to it, without asking anyone. If they disagree, the node
// opens no store and does not contact control until a survey of the other nodes has chosen a cluster;
// the directories of any other cluster then fail one by one. If there is no evidence, the node joins the
// cluster of the first map that it receives or, as a control voter, the one that is proposed to it.
// Without a control leader, a control node joins the cluster in whose maps a quorum of the others find it.
type Resolver struct {
	config    Config
	transport *rpc.Transport
	drives    []*driveProbe
	getMap    func() *cluster.Map
	// evidence has the cluster ID of each directory that had one at the start, by path.
	evidence        map[string]uint64
	withdrawalFiles []*withdrawalFile

	// updateToken is held while state or the label is changed. It is no mutex, because I/O happens under it.
	updateToken      chan struct{}
	state            atomic.Pointer[state]
	mayCreateCluster atomic.Bool
	// hungLabelRead receives the result of the last read of the label that timed out.
	hungLabelRead atomic.Pointer[chan labelResult]

	stop       context.CancelFunc
	goroutines sync.WaitGroup
}

// NewResolver reads the node's directories. One that cannot be read is no evidence.
func NewResolver(config Config) *Resolver {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	r := &Resolver{config: config, getMap: cluster.NewEmptyMap, updateToken: make(chan struct{}, 1)}
	for _, filesystem := range config.Drives {
		r.drives = append(r.drives, &driveProbe{filesystem: filesystem})
	}
	r.evidence, _ = r.readDrives() // The drive service reports a drive that hangs.
	initial := &state{hasJoined: len(r.evidence) > 0, changed: make(chan struct{})}
	if found, err := r.readLabel(); err == nil {
		r.evidence[config.Directory] = found.clusterID
		initial.hasJoined = initial.hasJoined || found.stage != stageProposed
	} else if initial.hasJoined && config.Directory != "" {
		config.Logger.Warn("the drives belong to a cluster, but the index directory does not; its stores wait for the control leader",
			"directory", config.Directory, "error", err)
	}
	if votes := r.countLocalVotes(); len(votes) == 1 {
		initial.clusterID = votes.findMajority()
	}
	r.state.Store(initial)
	r.loadWithdrawals()
	return r
}

// Start begins to answer and to ask other nodes.
func (r *Resolver) Start(transport *rpc.Transport) {
	r.transport = transport
	surveyMethod.Handle(transport, r.handleSurvey)
	proposeMethod.Handle(transport, r.handleProposal)
	ctx, stop := context.WithCancel(context.Background())
	r.stop = stop
	r.goroutines.Go(func() { r.resolveConflict(ctx) })
	r.goroutines.Go(func() { r.coordinateCreation(ctx) })
	r.goroutines.Go(func() { r.surveyRegistration(ctx) })
	r.goroutines.Go(func() { r.consumeCreationPermit(ctx) })
	r.goroutines.Go(func() { r.saveWithdrawals(ctx) })
}

// Close stops a started Resolver.
func (r *Resolver) Close() {
	surveyMethod.Unregister(r.transport)
	proposeMethod.Unregister(r.transport)
	r.stop()
	r.goroutines.Wait()
}

// ClusterID returns the node's cluster, or zero while it has none.
func (r *Resolver) ClusterID() uint64 { return r.state.Load().clusterID }

// Changed returns a channel that is closed when a call that returned ErrUndecided is worth repeating.
func (r *Resolver) Changed() <-chan struct{} { return r.state.Load().changed }

// CheckConflict returns ErrUndecided while the node must not contact control.
func (r *Resolver) CheckConflict() error {
	if r.state.Load().isConflicted() {
		return fmt.Errorf("%w: its directories belong to different clusters: %s", ErrUndecided, r.describeEvidence())
	}
	return nil
}

// AcceptMap is called before the node uses an update with a header, and refuses one of another cluster.
// The first update of a process is a whole map.
func (r *Resolver) AcceptMap(m *clusterpb.MapUpdate) error {
	if current := r.state.Load(); current.hasMap && current.clusterID == m.Header.ClusterId {
		return nil
	}
	registration := &identitypb.Registration{ClusterId: m.Header.ClusterId}
	for _, node := range m.Nodes {
		if node.Id == r.config.NodeID {
			registration.IndexMountPoint = node.IndexMountPoint
		}
	}
	if err := r.checkRecoveryFence(m); err != nil {
		return err
	}
	return r.updateState(func(next *state) error {
		if err := r.adoptRegistration(next, registration); err != nil {
			return fmt.Errorf("accept the map: %w", err)
		}
		next.hasMap = true
		return nil
	})
}

func (r *Resolver) adoptClusterID(next *state, clusterID uint64) error {
	if err := r.CheckConflict(); err != nil {
		return err
	}
	if next.clusterID != 0 && next.clusterID != clusterID {
		return fmt.Errorf("cluster ID %016x, expected %016x: %w", clusterID, next.clusterID, ErrForeignCluster)
	}
	next.clusterID = clusterID
	return nil
}

// updateState publishes the changes that modify makes to a copy of the state, unless it fails.
func (r *Resolver) updateState(modify func(next *state) error) error {
	r.updateToken <- struct{}{}
	defer func() { <-r.updateToken }()
	current := r.state.Load()
	next := *current
	if err := modify(&next); err != nil || next == *current {
		return err
	}
	isDecisive := next.clusterID != current.clusterID || next.isRegistered != current.isRegistered
	if isDecisive {
		next.changed = make(chan struct{})
		defer close(current.changed)
	}
	r.state.Store(&next)
	return nil
}
