package replication

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/pebblestore"
	"github.com/tristore/tristore/internal/replication/liveness"
	"github.com/tristore/tristore/internal/replication/logstore"
	"github.com/tristore/tristore/internal/replication/proof"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	protocolVersion = 1
	// An apply worker blocks while it reads from the drive, so even one processor has a use for two.
	minApplyWorkerCount = 2
	maxApplyWorkerCount = 4
)

type methods struct {
	envelope           rpc.Method[*pb.Envelope, *rpc.Empty]
	bootstrap          rpc.Method[*pb.BootstrapRequest, *pb.BootstrapResponse]
	snapshotOffer      rpc.Method[*pb.SnapshotOffer, *pb.SnapshotOfferResponse]
	snapshotChunk      rpc.Method[*pb.SnapshotChunk, *rpc.Empty]
	snapshotDelegation rpc.Method[*pb.SnapshotDelegation, *pb.LogPosition]
}

func newMethods(name string, first uint16, callers rpc.Callers) methods {
	return methods{
		envelope:           rpc.NewMethod[pb.Envelope, rpc.Empty](first, name+".Raft", callers),
		bootstrap:          rpc.NewMethod[pb.BootstrapRequest, pb.BootstrapResponse](first+1, name+".Bootstrap", callers),
		snapshotOffer:      rpc.NewMethod[pb.SnapshotOffer, pb.SnapshotOfferResponse](first+2, name+".SnapshotOffer", callers),
		snapshotChunk:      rpc.NewMethod[pb.SnapshotChunk, rpc.Empty](first+3, name+".SnapshotChunk", callers),
		snapshotDelegation: rpc.NewMethod[pb.SnapshotDelegation, pb.LogPosition](first+10, name+".SnapshotDelegation", callers),
	}
}

// Host runs all local replicas of one store. Its methods are safe for concurrent use.
type Host struct {
	config   Config
	nodeID   uint32
	identity *pb.Sender
	store    *logstore.Store
	methods  methods
	metrics  *metrics

	// ctx ends when the host is closed or its store fails.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	stopped    chan struct{}
	closeError error

	inbox                  inbox
	replicaTable           replicaTable
	livenessPayload        atomic.Pointer[[]byte]
	hasContradictedReplica atomic.Bool
	memberReplicaCount     atomic.Int64
	isSlow                 atomic.Bool
	outcomes               outcomeTable

	loopState

	applyPool      applyPool
	checks         checkScheduler
	sender         envelopeSender
	loop           eventLoop
	failover       failoverDetector
	logWriter      logWriter
	router         messageRouter
	peerTable      peerTable
	receiver       snapshotReceiver
	snapshots      snapshotSender
	witness        witness
	nodeWitnesses  nodeWitnesses
	asyncWitnesses asyncWitnesses
	pins           pinManager
	resumption     resumptionDetector
	groups         groupLoader
	space          spaceGuard
}

// Open opens or creates the store, loads its replicas and starts serving peers.
func Open(config Config) (*Host, error) {
	config.applyDefaults()
	h := &Host{
		config:       config,
		nodeID:       config.Transport.NodeID(),
		methods:      newMethods(config.Name, config.FirstMethod, config.Callers),
		stopped:      make(chan struct{}),
		inbox:        inbox{wakeup: make(chan struct{}, 1)},
		replicaTable: replicaTable{byGroupID: map[uint64]*replica{}},
		loopState:    newLoopState(),
	}
	h.connectComponents()
	var err error
	if h.store, err = logstore.Open(config.makeStoreConfig()); err != nil {
		return nil, err
	}
	h.identity = &pb.Sender{ProtocolVersion: protocolVersion, StoreId: h.store.ID(), RunId: newRandomID(), ClusterId: config.Owner.ClusterID}
	if err = h.groups.loadReplicas(); err == nil {
		err = h.witness.startRun()
	}
	if err == nil {
		err = h.config.Observer.Open(h)
	}
	if err != nil {
		h.store.Fail(err)
		return nil, errors.Join(fmt.Errorf("load replicas of store %s: %w", config.Directory, err), h.store.Close())
	}
	h.metrics = newMetrics(&h.config)
	h.ctx, h.cancel = context.WithCancel(context.Background())
	for range min(max(runtime.GOMAXPROCS(0), minApplyWorkerCount), maxApplyWorkerCount) {
		queue := newWorkQueue[*applyTask]()
		h.applyPool.applyQueues = append(h.applyPool.applyQueues, queue)
		h.goroutines.Go(func() { h.applyPool.runApplyWorker(queue) })
	}
	h.goroutines.Go(h.logWriter.runLogWriter)
	h.goroutines.Go(h.logWriter.runLogSyncer)
	h.goroutines.Go(h.logWriter.monitorSyncs)
	h.goroutines.Go(h.witness.checkDriveCounters)
	h.goroutines.Go(func() { h.nodeWitnesses.Run(h.ctx) })
	h.goroutines.Go(func() { h.asyncWitnesses.Run(h.ctx) })
	h.goroutines.Go(func() { h.config.Observer.Run(h.ctx, h) })
	h.goroutines.Go(func() { h.store.MonitorDrive(h.ctx) })
	h.goroutines.Go(func() {
		if err := h.store.RunFlushes(h.ctx); err != nil {
			h.store.Fail(err)
		}
	})
	h.registerHandlers()
	go func() {
		h.loop.runEventLoop()
		h.shutDown()
	}()
	return h, nil
}

func (h *Host) connectComponents() {
	h.applyPool = applyPool{host: h}
	h.checks = checkScheduler{host: h}
	h.sender = envelopeSender{host: h}
	h.loop = eventLoop{host: h}
	h.failover = failoverDetector{host: h, pingTimer: time.NewTimer(liveness.PingTickInterval), urgentReplicas: map[*replica]struct{}{}}
	h.logWriter = logWriter{host: h, logQueue: newWorkQueue[logWrite](), syncQueue: newWorkQueue[logWrite]()}
	h.router = messageRouter{host: h}
	h.peerTable = peerTable{host: h, peers: map[uint32]*peer{}}
	h.receiver = snapshotReceiver{host: h, snapshotSessions: map[uint64]*snapshotSession{}}
	h.snapshots = snapshotSender{host: h, delegations: map[*snapshotDelegation]struct{}{}}
	h.witness = witness{host: h}
	h.pins = pinManager{host: h}
	h.nodeWitnesses = nodeWitnesses{host: h}
	h.asyncWitnesses.host = h
	h.resumption = resumptionDetector{host: h, disclosures: map[uint32]proof.Disclosure{}}
	h.groups = groupLoader{host: h}
	h.space.host = h
}

func (h *Host) registerHandlers() {
	transport := h.config.Transport
	h.methods.envelope.HandleInline(transport, func(envelope *pb.Envelope, call rpc.ServerCall[*rpc.Empty]) {
		call.Payload.Release()
		h.inbox.postEnvelope(call.Peer, envelope)
	})
	h.methods.bootstrap.Handle(transport, h.groups.handleBootstrapRequest)
	h.methods.snapshotOffer.Handle(transport, h.receiver.handleSnapshotOffer)
	h.methods.snapshotChunk.HandleInline(transport, h.receiver.handleSnapshotChunk)
	h.methods.snapshotDelegation.Handle(transport, h.snapshots.handleDelegation)
}

// shutDown runs after the event loop, whether the host was closed or the store has failed.
func (h *Host) shutDown() {
	if cause := h.Err(); cause != nil {
		h.config.Logger.Error("store failed", "directory", h.config.Directory, "error", cause)
	}
	h.cancel()
	transport := h.config.Transport
	h.methods.envelope.Unregister(transport)
	h.methods.bootstrap.Unregister(transport)
	h.methods.snapshotOffer.Unregister(transport)
	h.methods.snapshotChunk.Unregister(transport)
	h.methods.snapshotDelegation.Unregister(transport)

	failRequests(h.inbox.close(), ErrClosed)
	for _, r := range h.replicaTable.ordered {
		r.requests.abandonRequests(ErrClosed)
	}
	h.logWriter.logQueue.close()
	for _, queue := range h.applyPool.applyQueues {
		queue.close()
	}
	h.goroutines.Wait()
	h.closeError = errors.Join(h.nodeWitnesses.writeStopRecord(), h.store.Close())
	h.metrics.unregister()
	close(h.stopped)
}

// Close stops the host, fails all pending requests, waits for open views and closes the store.
// It may be called more than once, but not from a callback of the host.
func (h *Host) Close() error {
	h.cancel()
	<-h.stopped
	return h.closeError
}

// Failed is closed when the store fails. The host then serves nothing; Close it and Open it again.
func (h *Host) Failed() <-chan struct{} { return h.store.Failed() }

// Err returns the cause of the store's failure, or nil.
func (h *Host) Err() error { return h.store.Err() }

// StoreID returns the random identity that the store received when it was created.
func (h *Host) StoreID() uint64 { return h.store.ID() }

// IsSpaceLow reports that only the reserve of the store's drive is free. The application must then
// refuse writes that add data, and continue to accept deletes and fences.
func (h *Host) IsSpaceLow() bool { return h.store.IsSpaceLow() }

// GetSpace returns the last measurement of the store's drive, or nil if it has none.
func (h *Host) GetSpace() *pebblestore.Space { return h.store.GetSpace() }

// EstimateDiskUsage returns the approximate size of the flushed rows of descriptor.
func (h *Host) EstimateDiskUsage(descriptor *Descriptor) (uint64, error) {
	if !h.store.Acquire() {
		return 0, ErrClosed
	}
	defer h.store.Release()
	var totalBytes uint64
	for _, span := range h.config.Application.RowSpans(descriptor.StartKey, descriptor.EndKey) {
		byteCount, err := h.store.Database().EstimateDiskUsage(span.Start, span.End)
		if err != nil {
			return 0, fmt.Errorf("estimate the size of group %d: %w", descriptor.GroupId, err)
		}
		totalBytes += byteCount
	}
	return totalBytes, nil
}

// callOnLoop runs task on the event loop and returns its result. It is not cancellable, because
// the loop never waits for the network.
func callOnLoop[T any](h *Host, task func() (T, error)) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	outcomes := make(chan outcome, 1)
	h.inbox.postTask(func() {
		value, err := task()
		outcomes <- outcome{value, err}
	})
	select {
	case result := <-outcomes:
		return result.value, result.err
	case <-h.ctx.Done():
		var zero T
		return zero, ErrClosed
	}
}

// newRandomID returns a nonzero ID that no other process, earlier or later, is expected to draw.
func newRandomID() uint64 { return max(rand.Uint64(), 1) }
