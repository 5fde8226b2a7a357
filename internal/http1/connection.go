package http1

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/url"
	"os"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/tcp"
)

const (
	// readBufferBytes lets one read return the head and the body of a small PUT.
	readBufferBytes = 6 << 10
	// maxDrainBytes is the largest unread body that is discarded in order to keep its connection.
	maxDrainBytes = 1 << 20
	// lingerTimeout is how long a closing connection discards input at least. Closing a socket with unread
	// input resets the connection, which can destroy the response before the client reads it.
	lingerTimeout = 2 * time.Second
	// refusedHeadTimeout replaces Options.HeadTimeout above the connection limit, where other connections wait for their turn.
	refusedHeadTimeout = 2 * time.Second
	// maxUnsentBytes bounds the kernel memory of a connection with a slow reader.
	maxUnsentBytes = 32 << 10
)

// connection serves the requests of one client socket in sequence.
type connection struct {
	options   *Options
	server    *Server
	socket    net.Conn
	isRefused bool
	// isIdle is cleared by whoever acts first: a request that starts, or a shutdown that closes the socket.
	isIdle, isClosing atomic.Bool

	stream stream
	reader *bufio.Reader

	// emptyRequest has the fields that all requests of the connection share.
	emptyRequest *http.Request
	request      http.Request
	url          url.URL
	head         []byte
	headerValues []string
	body         body
	response     response
}

func newConnection(server *Server, socket net.Conn, isRefused bool) *connection {
	return &connection{options: &server.options, server: server, socket: socket, isRefused: isRefused}
}

func (c *connection) closeWhenIdle() {
	c.isClosing.Store(true)
	if c.isIdle.CompareAndSwap(true, false) {
		c.socket.Close()
	}
}

func (c *connection) serve() {
	defer c.socket.Close()
	defer c.recoverHandlerPanic()
	// A context for each connection keeps the children of request contexts off one shared mutex.
	ctx, cancel := context.WithCancel(c.server.ctx)
	defer cancel()
	c.emptyRequest = (&http.Request{URL: &c.url, Header: make(http.Header, 16), RemoteAddr: c.socket.RemoteAddr().String()}).WithContext(ctx)
	c.response = response{connection: c, header: make(http.Header, 16)}
	c.stream = stream{conn: tcp.WrapDirect(c.socket), options: c.options}
	tcp.LimitUnsentBytes(c.socket, maxUnsentBytes)
	headTimeout := c.options.HeadTimeout
	if c.isRefused {
		headTimeout = min(headTimeout, refusedHeadTimeout)
	}
	c.stream.limitReadTime(headTimeout)
	if c.options.TLS != nil && !c.startTLS(headTimeout) {
		return
	}
	c.reader = bufio.NewReaderSize(&c.stream, readBufferBytes)
	for isFirst := true; c.waitForRequest(); isFirst = false {
		if !isFirst {
			c.stream.limitReadTime(c.options.HeadTimeout)
		}
		if !c.serveRequest() {
			return
		}
		c.stream.limitReadTime(c.options.IdleTimeout)
	}
}

func (c *connection) recoverHandlerPanic() {
	value := recover()
	if err, _ := value.(error); value != nil && !errors.Is(err, http.ErrAbortHandler) {
		c.options.Logger.Error("HTTP handler panicked", "client", c.socket.RemoteAddr().String(), "panic", value, "stack", string(debug.Stack()))
	}
}

func (c *connection) startTLS(timeout time.Duration) bool {
	c.stream.records = &recordBatcher{Conn: c.stream.conn}
	conn := tls.Server(c.stream.records, c.options.TLS)
	if c.socket.SetDeadline(time.Now().Add(timeout)) != nil {
		return false
	}
	if err := conn.Handshake(); err != nil {
		if header, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext && header.Conn != nil {
			c.stream.records = nil
			c.refuse(newRefusal(http.StatusBadRequest, "This endpoint requires HTTPS."))
		}
		return false
	}
	state := conn.ConnectionState()
	c.stream.conn, c.emptyRequest.TLS = conn, &state
	return true
}

// waitForRequest returns true when the first byte of a request has arrived.
func (c *connection) waitForRequest() bool {
	c.isIdle.Store(true)
	if c.isClosing.Load() {
		return false
	}
	start, err := c.reader.Peek(1)
	if err == nil && start[0] == '\r' {
		err = c.skipEmptyLine()
	}
	return c.isIdle.CompareAndSwap(true, false) && err == nil
}

// skipEmptyLine waits for the byte after the empty line that a client may send after a body (RFC 9112, section 2.2).
func (c *connection) skipEmptyLine() error {
	start, err := c.reader.Peek(len("\r\n") + 1)
	if err == nil && start[1] == '\n' {
		_, err = c.reader.Discard(len("\r\n"))
	}
	return err
}

// serveRequest returns whether the connection can be reused.
func (c *connection) serveRequest() bool {
	err := c.readRequest()
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		err = newRefusal(http.StatusRequestTimeout, "The request headers did not arrive within %s.", c.options.HeadTimeout)
	case err == nil && c.isRefused:
		err = newRefusal(http.StatusServiceUnavailable, "The server has reached its limit of %d connections.", c.options.MaxConnections)
	}
	if err != nil {
		if refusal, isRefusal := errors.AsType[*Refusal](err); isRefusal {
			c.refuse(refusal)
		}
		return false
	}
	c.stream.limitTransferRate()
	// An empty body is never read, and botocore waits for the interim response even then.
	if c.request.ContentLength == 0 && c.body.sendContinue() != nil {
		return false
	}
	c.response.reset()
	c.options.Handler.ServeHTTP(&c.response, &c.request)
	if c.response.finish() != nil {
		return false
	}
	if c.response.closesConnection {
		c.linger()
		return false
	}
	return c.body.discard() == nil
}

func (c *connection) refuse(refusal *Refusal) {
	c.request.Close = true
	c.body.remainingBytes = -1 // The request may have a body whose length was not parsed.
	c.stream.limitTransferRate()
	c.response.reset()
	c.options.WriteRefusal(&c.response, refusal)
	if c.response.finish() == nil {
		c.linger()
	}
}

// linger signals the end of the output, and discards input until the client closes. Some clients read only after they have
// sent the whole body, so lingerTimeout is renewed while the input has the minimum rate and the server can spare the connection.
func (c *connection) linger() {
	halfCloser, canHalfClose := c.stream.conn.(interface{ CloseWrite() error })
	if !canHalfClose || halfCloser.CloseWrite() != nil {
		return
	}
	if c.stream.records != nil { // The input needs no decryption.
		c.stream.conn, c.stream.records = c.stream.records.Conn, nil
	}
	for {
		c.stream.limitReadTime(lingerTimeout)
		var totalBytes, byteCount int
		var err error
		for ; err == nil; totalBytes += byteCount {
			byteCount, err = c.stream.discard(maxDrainBytes)
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
		if c.stream.computeTransferTime(totalBytes) < lingerTimeout || c.server.needsSlot(c) {
			return
		}
	}
}
