package rpc

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// Silence is counted in ticks and not in elapsed time, so that a process that was itself paused
// does not attribute the delay to its peers.
const (
	livenessTickInterval = 250 * time.Millisecond
	// pingTicks of silence send a ping.
	pingTicks = 1
	// redialGraceTicks is how long requests wait for the redial of an unreachable peer. The dial
	// then continues, and requests fail at once.
	redialGraceTicks = 2
	// suspicionTicks of silence make IsReachable false.
	suspicionTicks = 4
	// failureTicks of silence close the connection.
	failureTicks = 12
	// idleTimeout closes a connection that carries nothing.
	idleTimeout     = 10 * time.Minute
	maxPendingCalls = 1 << 16
)

var (
	errPeerSilent = fmt.Errorf("no answer for %v", failureTicks*livenessTickInterval)
	errRedialSlow = wrapUnreachable(errors.New("redial in progress"))
	errIdle       = errors.New("connection closed while idle")
)

// pendingCall is completed by whoever removes it from outboundConnection.calls.
type pendingCall struct {
	request  queuedFrame
	timer    *time.Timer
	complete func(reply frame, err error)
	// handleUpdate is set for a subscription.
	handleUpdate func(update frame)
}

// outboundConnection is the calling side of one connection, from the dial to its failure.
type outboundConnection struct {
	peer     *peer
	lane     Lane
	isRedial bool
	queue    *sendQueue
	ctx      context.Context
	cancel   context.CancelCauseFunc
	// hasReceived is set when bytes arrive, and cleared by every liveness check.
	hasReceived atomic.Bool
	// isWarm is set by Transport.WarmUp.
	isWarm atomic.Bool

	mutex      sync.Mutex
	calls      map[uint64]*pendingCall
	lastCallID uint64
	// refusal is returned to new requests: the cause of the failure, or errRedialSlow.
	refusal       error
	isEstablished bool
	isClosed      bool
	// hasSent is set by every request that is not in calls and has had no reply: a one-way message or a
	// cancelled call. It is cleared by a liveness check that finds that bytes have arrived.
	hasSent         bool
	isMonitoring    bool
	silentTickCount int
	livenessTimer   *time.Timer // nil for the connection to the local node
}

func newOutboundConnection(p *peer, lane Lane, isRedial bool) *outboundConnection {
	return &outboundConnection{
		peer: p, lane: lane, isRedial: isRedial,
		queue: newSendQueue(p.transport.config.Links[p.nodeID]),
		calls: make(map[uint64]*pendingCall),
	}
}

// run is the connection's goroutine. It completes the remaining calls when the connection ends.
func (c *outboundConnection) run() {
	t := c.peer.transport
	c.ctx, c.cancel = context.WithCancelCause(t.ctx)
	if c.peer.nodeID == t.config.NodeID {
		c.runLocally()
	} else {
		c.runRemotely()
	}
	c.close(context.Cause(c.ctx))
}

// runLocally joins the connection to an inboundConnection, passing frames by reference.
func (c *outboundConnection) runLocally() {
	server := newInboundConnection(c.ctx, c.cancel, c.peer.transport, c.peer.transport.LocalIdentity())
	forward := func(queue *sendQueue, handle func(frame) error) {
		c.cancel(queue.drain(c.ctx, func(batch []frame) (err error) {
			for _, received := range batch {
				err = errors.Join(err, handle(received))
			}
			return err
		}))
	}
	var replies sync.WaitGroup
	replies.Go(func() { forward(server.queue, c.handleFrame) })
	forward(c.queue, server.handleFrame)
	replies.Wait()
	server.queue.close(ErrClosed)
}

func (c *outboundConnection) runRemotely() {
	t := c.peer.transport
	c.mutex.Lock()
	c.isMonitoring = true
	c.livenessTimer = time.AfterFunc(livenessTickInterval, c.checkLiveness)
	c.mutex.Unlock()

	conn, err := t.dial(c.ctx, c.peer.nodeID)
	if err != nil {
		c.cancel(err)
		return
	}
	context.AfterFunc(c.ctx, func() { _ = conn.Close() })
	request := hello{versions: t.config.Versions, lane: c.lane, source: t.config.NodeID, destination: c.peer.nodeID}
	s, err := connectStream(conn, t.config.Credentials, request)
	if err == nil {
		s.checkPeer = func() error { return t.checkDestination(s.peer) }
		err = s.checkPeer()
	}
	if err != nil {
		c.cancel(err)
		return
	}
	s.socket.onReceive = c.recordReceipt
	c.mutex.Lock()
	c.isEstablished, c.refusal, c.silentTickCount = true, nil, 0
	c.mutex.Unlock()
	c.peer.recordContact()
	s.enableDirectWrites(c.queue, c.lane, maxDirectRequestBytes)
	s.run(c.ctx, c.queue, c.addGreetings(s), t.metrics.countReceivedBytes(c.lane, c.handleFrame), c.cancel)
}

func (c *outboundConnection) recordReceipt() {
	c.hasReceived.Store(true)
	c.peer.recordContact()
}

// enqueue queues a request, and takes ownership of its buffers. call is nil for a one-way message.
func (c *outboundConnection) enqueue(request *queuedFrame, call *pendingCall, timeout time.Duration) error {
	err := c.addRequest(request, call, timeout)
	if err == nil {
		c.queue.startWrite(request)
	}
	return err
}

func (c *outboundConnection) addRequest(request *queuedFrame, call *pendingCall, timeout time.Duration) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := c.refusal
	if err == nil && call != nil && len(c.calls) >= maxPendingCalls {
		err = fmt.Errorf("%w: %d calls are outstanding", ErrOverloaded, len(c.calls))
	}
	if err != nil {
		request.release()
		return err
	}
	if call != nil {
		c.lastCallID++
		request.callID = c.lastCallID
	}
	if err := c.queue.addFrame(request); err != nil {
		return err
	}
	if call != nil {
		c.calls[c.lastCallID] = call
		if timeout > 0 {
			call.timer = time.AfterFunc(timeout, func() { c.cancelCall(call, context.DeadlineExceeded) })
		}
	}
	c.hasSent = c.hasSent || call == nil
	if !c.isMonitoring && c.livenessTimer != nil {
		c.isMonitoring = true
		c.hasReceived.Store(false)
		c.livenessTimer.Reset(livenessTickInterval)
	}
	return nil
}

func (c *outboundConnection) removeCall(callID uint64) *pendingCall {
	c.mutex.Lock()
	call := c.calls[callID]
	delete(c.calls, callID)
	c.mutex.Unlock()
	if call != nil && call.timer != nil {
		call.timer.Stop()
	}
	return call
}

// cancelCall fails call with cause, unless it has completed.
func (c *outboundConnection) cancelCall(call *pendingCall, cause error) {
	if c.removeCall(call.request.callID) == nil {
		return
	}
	c.mutex.Lock()
	c.hasSent = true
	c.mutex.Unlock()
	if c.queue.cancel(&call.request) {
		call.complete(frame{}, wrapOutcomeUnknown(cause))
	} else {
		call.complete(frame{}, wrapNotSent(cause))
	}
}

func (c *outboundConnection) listCallsLocked() []*pendingCall {
	calls := make([]*pendingCall, 0, len(c.calls))
	for _, call := range c.calls {
		calls = append(calls, call)
	}
	return calls
}

func (c *outboundConnection) handleFrame(reply frame) error {
	if reply.kind == frameKindRequest || reply.kind == frameKindPing || reply.kind == frameKindGreeting {
		reply.release()
		return fmt.Errorf("server sent a frame of kind %d", reply.kind)
	}
	if reply.kind == frameKindUpdate {
		c.deliverUpdate(reply)
		return nil
	}
	switch call := c.removeCall(reply.callID); {
	case call == nil: // a pong, or the reply to a cancelled call
		reply.release()
	case reply.kind == frameKindResponse:
		call.complete(reply, nil)
	default:
		err := decodeError(reply)
		reply.release()
		call.complete(frame{}, err)
	}
	return nil
}

// checkLiveness runs on every tick while a dial or an answer is outstanding, and after idleTimeout.
func (c *outboundConnection) checkLiveness() {
	c.mutex.Lock()
	abandonedCalls := c.checkLivenessLocked()
	c.mutex.Unlock()
	for _, call := range abandonedCalls {
		c.cancelCall(call, errRedialSlow)
	}
}

func (c *outboundConnection) checkLivenessLocked() (abandonedCalls []*pendingCall) {
	if c.isClosed {
		return nil
	}
	if !c.isMonitoring {
		c.isClosed, c.refusal = true, errIdle
		c.peer.connections[c.lane].CompareAndSwap(c, nil)
		c.cancel(errIdle)
		return nil
	}
	if c.hasReceived.Swap(false) {
		c.silentTickCount = 0
		if !c.hasSent && len(c.calls) == 0 {
			c.isMonitoring = false
			c.livenessTimer.Reset(idleTimeout)
			return nil
		}
		c.hasSent = false
	} else {
		c.silentTickCount++
	}
	switch {
	case c.silentTickCount == pingTicks && c.isEstablished:
		_ = c.queue.push(&queuedFrame{frame: frame{kind: frameKindPing}}) // a full queue elicits pongs by itself
	case c.silentTickCount == redialGraceTicks && c.isRedial && !c.isEstablished:
		c.refusal = errRedialSlow
		abandonedCalls = c.listCallsLocked()
	case c.silentTickCount == suspicionTicks:
		c.peer.recordSuspicion(c.lane)
	case c.silentTickCount == failureTicks:
		c.cancel(errPeerSilent)
	}
	c.livenessTimer.Reset(livenessTickInterval)
	return abandonedCalls
}

// close runs once, after the socket's goroutines have exited.
func (c *outboundConnection) close(cause error) {
	isFailure := !errors.Is(cause, ErrClosed) && !errors.Is(cause, errIdle)
	if isFailure {
		cause = wrapUnreachable(cause)
		c.peer.transport.metrics.connectionFailures.Inc()
	}
	c.mutex.Lock()
	c.isClosed, c.refusal = true, cause
	if c.livenessTimer != nil {
		c.livenessTimer.Stop()
	}
	wasEstablished := c.isEstablished
	calls := c.listCallsLocked()
	c.mutex.Unlock()

	if isFailure && (!wasEstablished || errors.Is(cause, errPeerSilent)) {
		c.peer.recordFailure(c.lane, cause)
	}
	c.peer.connections[c.lane].CompareAndSwap(c, nil)
	c.queue.close(cause)
	for _, call := range calls {
		c.cancelCall(call, cause)
	}
}
