package rpc

import (
	"context"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/buffer"
)

// Message is a protobuf message generated with vtprotobuf.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// Empty is a Message without fields.
type Empty struct{}

// SizeVT implements Message.
func (*Empty) SizeVT() int { return 0 }

// MarshalToSizedBufferVT implements Message.
func (*Empty) MarshalToSizedBufferVT([]byte) (int, error) { return 0, nil }

// UnmarshalVT implements Message.
func (*Empty) UnmarshalVT([]byte) error { return nil }

// Payload holds the bulk bytes that travel beside a message. The zero value is no payload.
//
// A sending function retains Buffer for as long as it needs Bytes: the caller keeps its own
// reference and must not modify Bytes afterwards. A received payload is read-only, because a call
// to the local node shares the sender's bytes. A payload from another node starts at the start of
// its Buffer and therefore has the buffer's alignment.
type Payload struct {
	// Buffer owns Bytes. It is nil if the garbage collector owns them.
	Buffer *buffer.Buffer
	Bytes  []byte
}

// Release drops one reference to the payload's buffer, if it has one.
func (p Payload) Release() { p.Buffer.Release() }

func (p Payload) retain() Payload {
	if p.Buffer != nil {
		p.Buffer.Retain()
	}
	return p
}

// methodCount bounds method numbers.
const methodCount = 1000

// Method is the immutable, typed description of one remote procedure.
//
// Every sending function marshals its message before it returns, so the caller may reuse it.
type Method[Request, Response Message] struct {
	number      uint16
	name        string
	callers     Callers
	newRequest  func() Request
	newResponse func() Response
}

type messagePointer[T any] interface {
	*T
	Message
}

// NewMethod describes the procedure with the given number, which is below 1000. The name appears
// in errors. A request from a peer outside callers is rejected before it is decoded.
//
//	var appendMethod = rpc.NewMethod[drivepb.AppendRequest, drivepb.AppendResponse](400, "drive.Append", rpc.GatewayNodes)
func NewMethod[Request, Response any, RequestPointer messagePointer[Request], ResponsePointer messagePointer[Response]](
	number uint16, name string, callers Callers,
) Method[RequestPointer, ResponsePointer] {
	if number >= methodCount {
		panic(fmt.Sprintf("rpc: method %s has number %d, expected below %d", name, number, methodCount))
	}
	return Method[RequestPointer, ResponsePointer]{
		number:      number,
		name:        name,
		callers:     callers,
		newRequest:  func() RequestPointer { return new(Request) },
		newResponse: func() ResponsePointer { return new(Response) },
	}
}

// Call sends request to node and waits for the response or the end of ctx. The deadline of ctx
// also applies to the handler. An error wraps exactly one of ErrNotSent, ErrOutcomeUnknown and
// ErrRemote.
func (m Method[Request, Response]) Call(ctx context.Context, t *Transport, node uint32, lane Lane, request Request) (Response, error) {
	response, payload, err := m.CallWithPayload(ctx, t, node, lane, request, Payload{})
	payload.Release()
	return response, err
}

// CallWithPayload is Call with payloads. The caller must release the returned payload.
func (m Method[Request, Response]) CallWithPayload(
	ctx context.Context, t *Transport, node uint32, lane Lane, request Request, payload Payload,
) (Response, Payload, error) {
	if err := ctx.Err(); err != nil {
		return m.decodeResponse(node, frame{}, wrapNotSent(err))
	}
	var timeout time.Duration
	if deadline, ok := ctx.Deadline(); ok {
		timeout = max(time.Until(deadline), time.Millisecond)
	}
	type result struct {
		reply frame
		err   error
	}
	results := make(chan result, 1)
	call := &pendingCall{complete: func(reply frame, err error) { results <- result{reply, err} }}
	connection, err := t.startCall(node, lane, call, m.number, request, payload, timeout, false)
	if err != nil {
		return m.decodeResponse(node, frame{}, wrapNotSent(err))
	}
	var received result
	select {
	case received = <-results:
	case <-ctx.Done():
		connection.cancelCall(call, ctx.Err())
		received = <-results
	}
	return m.decodeResponse(node, received.reply, received.err)
}

// CallAsync sends request to node without blocking, whatever the state of the peer. It invokes
// callback exactly once and never on the calling goroutine. The callback must not block, and must
// release its payload. A timeout of zero waits for as long as the connection is alive; an expired
// timeout gives an error that wraps context.DeadlineExceeded. Errors are otherwise those of Call.
func (m Method[Request, Response]) CallAsync(
	t *Transport, node uint32, lane Lane, request Request, payload Payload, timeout time.Duration,
	callback func(response Response, payload Payload, err error),
) AsyncCall {
	call := &pendingCall{complete: func(reply frame, err error) { callback(m.decodeResponse(node, reply, err)) }}
	connection, err := t.startCall(node, lane, call, m.number, request, payload, timeout, true)
	if err != nil {
		go call.complete(frame{}, wrapNotSent(err))
		return AsyncCall{}
	}
	return AsyncCall{connection, call}
}

// AsyncCall identifies a call of CallAsync. The zero value identifies none.
type AsyncCall struct {
	connection *outboundConnection
	call       *pendingCall
}

// Withdraw removes the request from the send queue, and invokes its callback with an error that wraps ErrNotSent
// and context.Canceled. It does nothing if the request has left that queue.
func (c AsyncCall) Withdraw() {
	if c.call != nil && !c.connection.queue.cancel(&c.call.request) {
		c.connection.cancelCall(c.call, context.Canceled)
	}
}

// Send queues a one-way message without blocking. It is delivered at most once. An error wraps
// ErrNotSent; nil does not imply delivery.
func (m Method[Request, Response]) Send(t *Transport, node uint32, lane Lane, request Request, payload Payload) error {
	if err := t.send(node, lane, m.number, request, payload); err != nil {
		return m.annotateError(node, wrapNotSent(err))
	}
	return nil
}

func (m Method[Request, Response]) decodeResponse(node uint32, reply frame, err error) (Response, Payload, error) {
	if err == nil {
		response := m.newResponse()
		if err = response.UnmarshalVT(reply.message.Bytes); err == nil {
			reply.message.Release()
			return response, reply.payload, nil
		}
		reply.release()
		err = wrapOutcomeUnknown(fmt.Errorf("decode response: %w", err))
	}
	var zero Response
	return zero, Payload{}, m.annotateError(node, err)
}

func (m Method[Request, Response]) annotateError(node uint32, err error) error {
	return fmt.Errorf("%s on node %d: %w", m.name, node, err)
}

// ServerCall is one received request of an inline handler. It may be copied and used from any
// goroutine. Replies never block, and are discarded for a one-way message or a closed connection.
type ServerCall[Response Message] struct {
	// Peer is the authenticated caller.
	Peer uint32
	// Payload belongs to the handler, which must release it.
	Payload Payload

	timeout    time.Duration // that the caller had left when it sent the request, or zero
	connection *inboundConnection
	callID     uint64
}

// Reply completes the call.
func (c ServerCall[Response]) Reply(response Response) {
	c.connection.reply(c.callID, response, Payload{})
}

// ReplyWithPayload completes the call. The handler keeps its own reference to payload.
func (c ServerCall[Response]) ReplyWithPayload(response Response, payload Payload) {
	c.connection.reply(c.callID, response, payload)
}

// Fail completes the call with err. The caller receives its text, and the code of the first Error
// in its chain.
func (c ServerCall[Response]) Fail(err error) {
	c.connection.replyWithError(c.callID, frameKindError, err)
}

// HandleInline registers handler, replacing any earlier one. It runs on the connection's reading
// goroutine, in the order in which the peer sent on that lane. It must not block, must bound the
// work that it accepts, and completes each call once, at any later time.
func (m Method[Request, Response]) HandleInline(t *Transport, handler func(request Request, call ServerCall[Response])) {
	dispatch := dispatchFunc(func(connection *inboundConnection, received frame) {
		if err := t.authorize(connection.peer, m.callers); err != nil {
			received.release()
			connection.replyWithError(received.callID, frameKindRejected, err)
			return
		}
		request := m.newRequest()
		if err := request.UnmarshalVT(received.message.Bytes); err != nil {
			received.release()
			connection.replyWithError(received.callID, frameKindRejected, fmt.Errorf("decode request: %w", err))
			return
		}
		received.message.Release()
		handler(request, ServerCall[Response]{
			Peer:       connection.peer.NodeID,
			Payload:    received.payload,
			timeout:    time.Duration(received.argument) * time.Millisecond,
			connection: connection,
			callID:     received.callID,
		})
	})
	t.handlers[m.number].Store(&dispatch)
}

// Handle registers handler, replacing any earlier one. Each request runs on its own goroutine. Its
// context ends at the caller's deadline or when the connection closes, and serves PeerFromContext.
func (m Method[Request, Response]) Handle(t *Transport, handler func(ctx context.Context, request Request) (Response, error)) {
	m.HandleWithPayload(t, func(ctx context.Context, request Request, _ Payload) (Response, Payload, error) {
		response, err := handler(ctx, request)
		return response, Payload{}, err
	})
}

// HandleWithPayload is Handle with payloads. When handler returns, the transport releases one
// reference to the request's payload and one to the returned payload.
func (m Method[Request, Response]) HandleWithPayload(
	t *Transport, handler func(ctx context.Context, request Request, payload Payload) (Response, Payload, error),
) {
	m.HandleInline(t, func(request Request, call ServerCall[Response]) {
		started := call.connection.startHandler(call.callID, call.timeout, func(ctx context.Context) {
			response, payload, err := handler(ctx, request, call.Payload)
			if err != nil {
				call.Fail(err)
			} else {
				call.ReplyWithPayload(response, payload)
			}
			payload.Release()
			call.Payload.Release()
		})
		if !started {
			call.Payload.Release()
		}
	})
}

// Unregister removes the handler. Later calls fail with ErrUnknownMethod. It does not wait for
// requests that were already dispatched.
func (m Method[Request, Response]) Unregister(t *Transport) {
	t.handlers[m.number].Store(nil)
}
