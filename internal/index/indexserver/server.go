// Package indexserver is an index store: it serves the ranges that its replication host leads, and
// decides their splits, their leaders and their cells.
//
// Invariants:
//  1. A status other than UNKNOWN is exact: WRONG_OWNER and OVERLOADED mean that the attempt will
//     never take effect.
//  2. Every read but a peek is served from a view taken after a ReadIndex, or a poll of a quorum,
//     that began after the request arrived (I8).
//  3. Only a range that has recently had requests has state or work here.
//  4. A result with a digest is returned only if a second replica has computed the same one (I14) or, for
//     the success of an unconditional write, has had the same rangestate.AdmissionState.
package indexserver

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
	"golang.org/x/sync/semaphore"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/index/splitpolicy"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/nodewitness"
	"github.com/tristore/tristore/internal/rpc"
)

// The steps of a commit and of a split.
const (
	PointCommitBeforeReply  fault.Point = "index_commit.before_reply"
	PointSplitBeforePropose fault.Point = "index_split.before_propose"
	PointSplitAfterCommit   fault.Point = "index_split.after_commit"
)

// FaultPoints lists the points that a Server reaches, apart from those of its replication host.
var FaultPoints = []fault.Point{PointCommitBeforeReply, PointSplitBeforePropose, PointSplitAfterCommit}

const firstReplicationMethod = 100

// Config configures a Server.
type Config struct {
	Transport *rpc.Transport
	Source    cluster.Source
	// FS and Directory locate the store, which is created if absent.
	FS        vfs.FS
	Directory string
	Owner     replication.Owner
	// MarkBootstrapped sets Header.IndexBootstrapped in control. The leader of the first range calls
	// it until the map shows the flag.
	MarkBootstrapped func(ctx context.Context) error

	// CacheBytes, MemTableBytes, MaxLogBytes, DriveWitness, ListWitnessNodes, KeepsWitnesses, AsyncWitnesses and Observer are those of replication.Config.
	CacheBytes       int64
	MemTableBytes    uint64
	MaxLogBytes      int
	DriveWitness     replication.DriveWitness
	ListWitnessNodes func() []*clusterpb.Node
	KeepsWitnesses   func() bool
	AsyncWitnesses   nodewitness.NodeDirectory
	Observer         replication.ChangeObserver
	// TargetRequestRate is the request messages per second that one store should serve as a leader
	// before its cell uses more leaders. The default is 2,500; see journal/range-splits.md.
	TargetRequestRate float64
	// IsTimeKnown, if set, reports whether Now is the cluster time, which then dates delayed writes.
	IsTimeKnown func() bool
	// FindTimeEpoch is that of index.ClientConfig.
	FindTimeEpoch func(timeMs int64) uint64
	// Now is the wall clock of the split history. The default is time.Now.
	Now        func() time.Time
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	FaultHook  fault.Hook
}

// Server is one index store.
type Server struct {
	config        Config
	host          *replication.Host
	client        *index.Client // For changes to ranges that other stores lead.
	presplitter   *splitpolicy.Presplitter
	twoSiteReader *replication.TwoSiteReader[*indexpb.ReadBatch, *indexpb.Response]
	crossChecker  *replication.CrossChecker
	publisher     resultPublisher
	outboxHints   outboxHintTable
	metrics       *metrics

	requests  requestFilter
	load      atomic.Pointer[indexpb.StoreLoad]
	space     atomic.Pointer[spaceSurvey]
	size      sizeMeasurement
	lastSplit atomic.Pointer[recentSplit]
	// backlogCount is the number of mutations in the requests that await their commit.
	backlogCount atomic.Int64

	imbalancedTickCount   int // Belongs to the maintenance goroutine.
	pendingDeletions      *semaphore.Weighted
	unarchivableTickCount int     // Belongs to the maintenance goroutine.
	cellImbalanceSum      float64 // Belongs to the task that balances cells.

	mutex        sync.RWMutex // Also orders the start of tasks with Close.
	activeRanges map[uint64]*activeRange

	// fencedIncarnation is that of the last map whose superseded replicas are retired.
	fencedIncarnation atomic.Uint64

	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
}

// Open opens the store and starts serving. The map need not be known yet.
func Open(config Config) (*Server, error) {
	config.TargetRequestRate = cmp.Or(config.TargetRequestRate, defaultTargetRequestRate)
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	s := &Server{config: config, presplitter: splitpolicy.NewPresplitter(), activeRanges: make(map[uint64]*activeRange)}
	s.publisher = resultPublisher{server: s, subscriptions: make(map[subscriptionKey]subscription)}
	s.requests.lastTimes = make(map[uint32]time.Time)
	s.pendingDeletions = semaphore.NewWeighted(s.computeDeletionLimit())
	s.load.Store(new(indexpb.StoreLoad))
	host, err := replication.Open(replication.Config{
		Name: "index", Transport: config.Transport, FS: config.FS, Directory: config.Directory, Owner: config.Owner, UsesCells: true,
		FirstMethod: firstReplicationMethod, Callers: rpc.IndexNodes, Application: application{s}, AllowsFollowerCommits: true,
		CacheBytes: config.CacheBytes, MemTableBytes: config.MemTableBytes, MaxLogBytes: config.MaxLogBytes, DriveWitness: config.DriveWitness, Observer: config.Observer,
		ListWitnessNodes:      config.ListWitnessNodes,
		KeepsWitnesses:        config.KeepsWitnesses,
		ListForeignLocalSpans: rangestate.ListForeignLocalSpans,
		DropsForeignLocalRows: func() bool { return config.Source.Map().Supports(release.OwnBucketRows) },
		AsyncWitnesses:        config.AsyncWitnesses,
		DelegatesSnapshots:    func() bool { return config.Source.Map().Supports(release.DelegatedSnapshots) },
		RecordsCopyOrigins:    func() bool { return config.Source.Map().Supports(release.CopyOrigins) },
		MaxProposalWait:       maxProposalWait, Logger: config.Logger, Registerer: config.Registerer, FaultHook: config.FaultHook,
	})
	if err != nil {
		return nil, fmt.Errorf("open index store in %s: %w", config.Directory, err)
	}
	s.host, s.metrics = host, newMetrics(config.Registerer)
	s.space.Store(s.surveySpace())
	s.twoSiteReader = replication.NewTwoSiteReader(host, twoSiteQuery)
	s.crossChecker = replication.NewCrossChecker(host, crossCheckMethod, digestReads)
	s.client = index.NewClient(index.ClientConfig{Transport: config.Transport, Source: config.Source})
	s.ctx, s.cancel = context.WithCancel(context.Background())

	indexpb.MutateMethod.Handle(config.Transport, attachSyncCounters(s, s.handleMutate))
	indexpb.SubscribeToResultsMethod.HandleInline(config.Transport, s.publisher.handleSubscription)
	indexpb.ReadMethod.Handle(config.Transport, attachSyncCounters(s, s.handleRead))
	indexpb.WatchOutboxesMethod.Handle(config.Transport, s.handleWatchOutboxes)
	indexpb.PeekMethod.Handle(config.Transport, s.handlePeek)
	indexpb.LookupMethod.Handle(config.Transport, s.handleLookup)
	indexpb.ListRangesMethod.Handle(config.Transport, s.handleListRanges)
	indexpb.GetLoadMethod.Handle(config.Transport, s.handleGetLoad)
	s.tasks.Go(s.runBootstrap)
	s.tasks.Go(s.runRecoveryFence)
	s.tasks.Go(s.runMaintenance)
	s.tasks.Go(s.runConsistencyChecks)
	return s, nil
}

// attachSyncCounters adds the store's counters to the responses of handler. A relayed response keeps those of the leader.
func attachSyncCounters[Request any](s *Server, handler func(context.Context, Request) (*indexpb.Response, error)) func(context.Context, Request) (*indexpb.Response, error) {
	return func(ctx context.Context, request Request) (*indexpb.Response, error) {
		response, err := handler(ctx, request)
		if err == nil && response.SyncCounters == nil {
			response.SyncCounters = s.host.GetSyncCounters()
		}
		return response, err
	}
}

// Host returns the replication host, for its Failed, Err and HandOffLeadership methods and for
// operator commands. After a failure, close the Server and open a new one.
func (s *Server) Host() *replication.Host { return s.host }

// Close stops serving and closes the store.
func (s *Server) Close() error {
	indexpb.MutateMethod.Unregister(s.config.Transport)
	indexpb.SubscribeToResultsMethod.Unregister(s.config.Transport)
	indexpb.ReadMethod.Unregister(s.config.Transport)
	indexpb.WatchOutboxesMethod.Unregister(s.config.Transport)
	indexpb.PeekMethod.Unregister(s.config.Transport)
	indexpb.LookupMethod.Unregister(s.config.Transport)
	indexpb.ListRangesMethod.Unregister(s.config.Transport)
	indexpb.GetLoadMethod.Unregister(s.config.Transport)
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.client.Close()
	s.twoSiteReader.Close()
	s.crossChecker.Close()
	s.tasks.Wait()
	return s.host.Close()
}

// startTask runs task, with a timeout, on a goroutine that Close waits for.
func (s *Server) startTask(task func(ctx context.Context)) {
	const taskTimeout = 20 * time.Second
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.ctx.Err() != nil {
		return
	}
	s.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(s.ctx, taskTimeout)
		defer cancel()
		task(ctx)
	})
}

// application implements replication.Application.
type application struct{ server *Server }

func (a application) NewStateMachine(view *replication.View) (replication.StateMachine, error) {
	return rangestate.NewStateMachine(view, &a.server.publisher, &a.server.outboxHints)
}

func (application) RowSpans(startKey, endKey []byte) []replication.Span {
	return rangestate.GetRowSpans(indexkey.Span{Start: startKey, End: endKey})
}

func (a application) DesiredVoters(descriptor *replication.Descriptor) []replication.Member {
	clusterMap := a.server.config.Source.Map()
	return listMembers(clusterMap, clusterMap.Cells[descriptor.CellId])
}

func listMembers(clusterMap *cluster.Map, cell *clusterpb.Cell) []replication.Member {
	var members []replication.Member
	for _, nodeID := range cell.GetNodeIds() {
		members = append(members, replication.Member{NodeID: nodeID, Site: int(clusterMap.Nodes[nodeID].GetSite())})
	}
	return members
}
