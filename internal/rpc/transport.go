// Package rpc is the authenticated, multiplexed transport between nodes.
//
// A Transport opens one connection for each peer and lane that it sends to. Requests flow from the
// dialer to the listener and replies flow back. Method gives typed calls and handlers. Callers
// of large transfers first wait for the Scheduler.
//
// Invariants:
//  1. A request is delivered at most once; the transport never retries one.
//  2. The requests of one connection reach inline handlers in the order in which they were queued.
//     A request of a failed connection may still arrive after one of its successor.
//  3. An error that wraps ErrNotSent proves that the handler does not run.
//  4. No sending function waits for the network, and every queue is bounded.
//  5. A connection with nothing outstanding sends nothing and holds no socket buffer.
package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/worker"
)

// Lane is a class of traffic with its own connections, so that one never queues behind another.
type Lane uint16

// The lanes.
const (
	LaneRaft Lane = iota
	LaneMetadata
	LaneData
	LaneRepair
	LaneScrub
	laneCount
)

func (l Lane) String() string {
	return [laneCount]string{"raft", "metadata", "data", "repair", "scrub"}[l]
}

// acceptRetryDelay follows a failed Accept, such as one at the limit of open files.
const acceptRetryDelay = 100 * time.Millisecond

// warmUpPadding has the size of a unit of a full 18+18 stripe.
var warmUpPadding [256 << 10]byte

// Config describes a Transport.
type Config struct {
	NodeID uint32
	// Listener accepts peers, and is closed with the transport. A pure client leaves it nil.
	Listener net.Listener
	// Resolve returns the address of a node. It is called for every dial.
	Resolve func(node uint32) (address string, ok bool)
	// Dial opens a connection. The default is TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// Credentials enable mutual TLS. They are nil only on a simulated network.
	Credentials *pki.Credentials
	// Versions are the protocol versions of the local node. The default is release.SupportedVersions.
	Versions release.Range
	// Authorize returns nil if peer is one of callers. It is asked for each received request, and with
	// AnyNode before requests are written, so its decision applies to open connections. It must not block.
	// If it is nil, every authenticated peer has every right.
	Authorize func(peer Identity, callers Callers) error
	// Links holds the injected conditions of each peer in a development cluster. It is not modified.
	Links      map[uint32]*Link
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

type dispatchFunc func(*inboundConnection, frame)

// Transport is one node's endpoint. Its methods are safe for concurrent use.
type Transport struct {
	config    Config
	metrics   *metrics
	scheduler *Scheduler
	handlers  [methodCount]atomic.Pointer[dispatchFunc]
	peers     sync.Map // node ID to *peer
	// buildGreeting is nil until SetGreeting.
	buildGreeting atomic.Pointer[func(node uint32) []byte]

	handlerPool *worker.Pool
	ctx         context.Context
	cancel      context.CancelCauseFunc
	closeMutex  sync.Mutex // orders the start of connections with Close
	goroutines  sync.WaitGroup
}

// New starts a transport. Handlers may be registered at any time afterwards.
func New(config Config) *Transport {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.Dial == nil {
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	config.Versions = cmp.Or(config.Versions, release.SupportedVersions())
	t := &Transport{config: config, metrics: newMetrics(config.Registerer)}
	t.scheduler = newScheduler(t.metrics.linkWaitSeconds)
	t.ctx, t.cancel = context.WithCancelCause(context.Background())
	t.handlerPool = worker.NewPool(t.ctx, &t.goroutines)
	if config.Listener != nil {
		t.goroutines.Go(t.acceptConnections)
	}
	return t
}

// NodeID returns the ID of the local node.
func (t *Transport) NodeID() uint32 { return t.config.NodeID }

// Scheduler returns the scheduler of the node's link.
func (t *Transport) Scheduler() *Scheduler { return t.scheduler }

// Close fails the outstanding calls, cancels the handlers' contexts and waits for the handlers.
// It may be called more than once, but not from a handler or a callback.
func (t *Transport) Close() {
	t.closeMutex.Lock()
	t.cancel(ErrClosed)
	t.closeMutex.Unlock()
	if t.config.Listener != nil {
		_ = t.config.Listener.Close() // fails only if it is already closed
	}
	t.goroutines.Wait()
}

// Connect starts to open the connection to node on lane, unless it exists. It does not block.
func (t *Transport) Connect(node uint32, lane Lane) {
	_, _ = t.findPeer(node).acquireConnection(lane) // a failure is reported by the first call
}

// WarmUp is Connect that also sends padding, once for each connection. The first large request then does not
// take the several round trips of TCP's slow start. It reports whether this call has queued the padding.
func (t *Transport) WarmUp(node uint32, lane Lane) bool {
	connection, err := t.findPeer(node).acquireConnection(lane)
	if err != nil || connection.isWarm.Swap(true) {
		return false
	}
	return connection.queue.push(&queuedFrame{frame: frame{kind: frameKindPing, payload: Payload{Bytes: warmUpPadding[:]}}}) == nil
}

// IsReachable is a cheap hint: it is false if the last dial to node failed, or if node has left
// requests and pings unanswered for a second. It is true for a node that was never contacted.
// Asking about an unreachable node redials it in the background, subject to the backoff.
func (t *Transport) IsReachable(node uint32) bool {
	value, ok := t.peers.Load(node)
	return !ok || value.(*peer).checkReachable()
}

// IsRefusingConnections reports that the last dial found no listener at node's address, and that node
// has not been heard from since. Unlike silence, that shows at once that its process has ended.
func (t *Transport) IsRefusingConnections(node uint32) bool {
	value, ok := t.peers.Load(node)
	return ok && value.(*peer).isRefusingConnections()
}

func (t *Transport) findPeer(node uint32) *peer {
	value, ok := t.peers.Load(node)
	if !ok {
		value, _ = t.peers.LoadOrStore(node, &peer{transport: t, nodeID: node})
	}
	return value.(*peer)
}

// startGoroutine runs function so that Close waits for it. It returns false after Close.
func (t *Transport) startGoroutine(function func()) bool {
	t.closeMutex.Lock()
	defer t.closeMutex.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.goroutines.Go(function)
	return true
}

// startCall queues a request. If it returns no error, call completes exactly once.
func (t *Transport) startCall(
	node uint32, lane Lane, call *pendingCall, method uint16, request Message, payload Payload,
	timeout time.Duration, startTimer bool,
) (*outboundConnection, error) {
	connection, err := t.prepareRequest(node, lane, &call.request, method, request, payload)
	if err != nil {
		return nil, err
	}
	call.request.argument = uint32(min(max(timeout+time.Millisecond-1, 0)/time.Millisecond, math.MaxUint32))
	if !startTimer {
		timeout = 0
	}
	return connection, connection.enqueue(&call.request, call, timeout)
}

func (t *Transport) send(node uint32, lane Lane, method uint16, request Message, payload Payload) error {
	queued := new(queuedFrame)
	connection, err := t.prepareRequest(node, lane, queued, method, request, payload)
	if err != nil {
		return err
	}
	return connection.enqueue(queued, nil, 0)
}

func (t *Transport) prepareRequest(
	node uint32, lane Lane, queued *queuedFrame, method uint16, request Message, payload Payload,
) (*outboundConnection, error) {
	connection, err := t.findPeer(node).acquireConnection(lane)
	if err != nil {
		return nil, err
	}
	if queued.frame, err = newFrame(frameKindRequest, request, payload); err != nil {
		return nil, err
	}
	queued.method = method
	return connection, nil
}

func (t *Transport) acceptConnections() {
	for {
		conn, err := t.config.Listener.Accept()
		if err == nil {
			t.goroutines.Go(func() { t.serveConnection(conn) })
			continue
		}
		if errors.Is(err, net.ErrClosed) {
			return
		}
		t.config.Logger.Warn("accept of a node connection failed", "error", err)
		select {
		case <-time.After(acceptRetryDelay):
		case <-t.ctx.Done():
			return
		}
	}
}

func (t *Transport) dial(ctx context.Context, node uint32) (net.Conn, error) {
	address, ok := t.config.Resolve(node)
	if !ok {
		return nil, fmt.Errorf("node %d has no known address", node)
	}
	if t.config.Links[node].isBlocked() {
		<-ctx.Done()
		return nil, context.Cause(ctx)
	}
	return t.config.Dial(ctx, address)
}
