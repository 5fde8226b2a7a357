package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"
)

const (
	handshakeTimeout = 10 * time.Second
	// maxRunningHandlers bounds the handler goroutines of one connection.
	maxRunningHandlers = 8192
	maxErrorTextSize   = 4096
)

// inboundConnection is the serving side of one connection.
type inboundConnection struct {
	transport    *Transport
	peer         Identity
	queue        *sendQueue
	ctx          context.Context
	cancel       context.CancelCauseFunc
	handlerCount atomic.Int32
	greeting     atomic.Pointer[greeting]
	// hasReplied is set by every reply. It and lastProgressTime serve reportProgress.
	hasReplied       atomic.Bool
	lastProgressTime time.Time
}

type connectionKey struct{}

func newInboundConnection(ctx context.Context, cancel context.CancelCauseFunc, t *Transport, peer Identity) *inboundConnection {
	c := &inboundConnection{
		transport: t, peer: peer, cancel: cancel,
		queue: newSendQueue(t.config.Links[peer.NodeID]), lastProgressTime: time.Now(),
	}
	c.ctx = context.WithValue(ctx, connectionKey{}, c)
	return c
}

func (t *Transport) serveConnection(conn net.Conn) {
	ctx, cancel := context.WithCancelCause(t.ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { _ = conn.Close() })

	handshakeTimer := time.AfterFunc(handshakeTimeout, func() { cancel(context.DeadlineExceeded) })
	defer handshakeTimer.Stop()
	s, request, err := acceptStream(conn, t.config.Credentials, t.config.NodeID, t.config.Versions)
	if err != nil {
		if t.ctx.Err() == nil && !errors.Is(err, io.EOF) {
			t.metrics.handshakeFailures.Inc()
			t.config.Logger.Warn("handshake of a node connection failed", "remote_address", conn.RemoteAddr().String(), "error", err)
		}
		return
	}
	if t.config.Links[request.source].isBlocked() {
		<-ctx.Done()
		return
	}
	if writeHello(s.plaintext, request.buildResponse(t.config.Versions)) != nil {
		return
	}
	handshakeTimer.Stop()
	t.findPeer(request.source).recordContact()

	c := newInboundConnection(ctx, cancel, t, s.peer)
	s.socket.onReceive = c.reportProgress
	s.enableDirectWrites(c.queue, request.lane, maxDirectReplyBytes)
	s.run(ctx, c.queue, s.writeFrames, t.metrics.countReceivedBytes(request.lane, c.handleFrame), cancel)
	c.queue.close(net.ErrClosed)
}

// reportProgress sends a pong if bytes keep arriving and nothing is sent back. The client's ping
// may wait behind megabytes on a slow link, and must not be the only proof of life.
func (c *inboundConnection) reportProgress() {
	if time.Since(c.lastProgressTime) < livenessTickInterval {
		return
	}
	c.lastProgressTime = time.Now()
	if !c.hasReplied.Swap(false) {
		c.sendPong()
	}
}

func (c *inboundConnection) sendPong() {
	_ = c.queue.push(&queuedFrame{frame: frame{kind: frameKindPong}}) // a full queue is proof of life too
}

func (c *inboundConnection) handleFrame(received frame) error {
	switch received.kind {
	case frameKindRequest:
		if received.method < methodCount {
			if dispatch := c.transport.handlers[received.method].Load(); dispatch != nil {
				(*dispatch)(c, received)
				return nil
			}
		}
		c.replyWithError(received.callID, frameKindRejected, fmt.Errorf("%w %d", ErrUnknownMethod, received.method))
	case frameKindPing:
		c.sendPong()
	case frameKindGreeting:
		c.recordGreeting(received)
	default:
		received.release()
		return fmt.Errorf("client sent a frame of kind %d", received.kind)
	}
	received.release()
	return nil
}

// startHandler runs handler on a new goroutine, or rejects the call and returns false.
func (c *inboundConnection) startHandler(callID uint64, timeout time.Duration, handler func(context.Context)) bool {
	if c.handlerCount.Load() >= maxRunningHandlers {
		c.replyWithError(callID, frameKindRejected, fmt.Errorf("%w: %d handlers are running", ErrOverloaded, maxRunningHandlers))
		return false
	}
	c.handlerCount.Add(1)
	c.transport.handlerPool.StartTask(func() {
		defer c.handlerCount.Add(-1)
		ctx := c.ctx
		if timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, timeout)
			defer cancel()
		}
		handler(ctx)
	})
	return true
}

func (c *inboundConnection) reply(callID uint64, response Message, payload Payload) {
	if callID == 0 {
		return
	}
	reply, err := newFrame(frameKindResponse, response, payload)
	if err == nil {
		reply.callID = callID
		err = c.enqueue(reply)
	}
	if err != nil {
		c.replyWithError(callID, frameKindResponseDropped, err)
	}
}

func (c *inboundConnection) replyWithError(callID uint64, kind frameKind, cause error) {
	if callID == 0 {
		return
	}
	text := cause.Error()
	reply := frame{kind: kind, callID: callID, argument: findErrorCode(cause)}
	for _, sizeLimit := range [...]int{maxErrorTextSize, smallFrameSize - frameHeaderSize - 1} {
		reply.message = Payload{Bytes: []byte(text[:min(len(text), sizeLimit)])}
		if c.enqueue(reply) == nil {
			return
		}
	}
	// The client reads nothing. Closing the connection is the only way left to complete its call.
	c.cancel(ErrOverloaded)
}

func (c *inboundConnection) enqueue(reply frame) error {
	c.hasReplied.Store(true)
	return c.queue.push(&queuedFrame{frame: reply})
}
