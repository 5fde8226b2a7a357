// Package http1 is an HTTP/1.1 server for an http.Handler. Compared with net/http it runs one
// goroutine per connection, reuses request state, sends a small response in one system call,
// limits slow clients by rate, and treats Expect as S3 clients require. journal/http-server.md
// has the measurements.
//
// A handler must set Content-Length, or Transfer-Encoding: chunked, before it writes a body. It must not use the
// request, its header or its body after it returns; strings taken from them stay valid. A request's context
// ends when the server closes, not when the client disconnects.
//
// Invariants:
//  1. A connection is reused only if the end of the previous request body is unambiguous and was reached.
//  2. A response that is shorter than its Content-Length closes the connection.
//  3. Memory is bounded by MaxConnections, and every wait for a client has a deadline.
package http1

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	// maxRefusingConnections bounds the connections above MaxConnections that receive a 503.
	// Further ones wait in the listener's backlog.
	maxRefusingConnections = 256
	acceptRetryDelay       = 50 * time.Millisecond
)

// Options configures a Server. Every field except TLS and Now is required.
type Options struct {
	Handler http.Handler
	// WriteRefusal sends the response to a request that does not reach Handler.
	WriteRefusal func(writer http.ResponseWriter, refusal *Refusal)
	TLS          *tls.Config
	Logger       *slog.Logger
	// Now is the clock of the Date header. The default is time.Now.
	Now func() time.Time

	MaxConnections int
	// MaxHeadBytes bounds the request line and the headers together.
	MaxHeadBytes int
	// HeadTimeout bounds the TLS handshake and the first request head together, and any later
	// head from its first byte.
	HeadTimeout time.Duration
	// IdleTimeout bounds the time between requests.
	IdleTimeout time.Duration
	// A body transfer fails when it is StallTimeout behind a rate of MinBytesPerSecond.
	// Only time spent waiting for the client counts.
	StallTimeout      time.Duration
	MinBytesPerSecond int
}

// Refusal is the reason why a request does not reach the handler.
type Refusal struct {
	// Status is 400, 408, 431, 501, 503 or 505.
	Status  int
	Message string
}

func (r *Refusal) Error() string { return r.Message }

func newRefusal(status int, format string, arguments ...any) *Refusal {
	return &Refusal{Status: status, Message: fmt.Sprintf(format, arguments...)}
}

// Server serves HTTP/1.1 on any number of listeners.
type Server struct {
	options Options
	ctx     context.Context
	cancel  context.CancelFunc
	// drained is closed when the server is stopping and has no connections.
	drained chan struct{}

	mutex         sync.Mutex
	isStopping    bool
	listeners     []net.Listener
	connections   map[*connection]struct{}
	refusingCount int
	// connectionRemoved wakes the listeners that wait in startConnection.
	connectionRemoved sync.Cond
}

// NewServer returns a server that does nothing until Serve is called.
func NewServer(options Options) *Server {
	if options.Now == nil {
		options.Now = time.Now
	}
	if options.TLS != nil {
		options.TLS = options.TLS.Clone()
		options.TLS.NextProtos = []string{"http/1.1"}
	}
	s := &Server{options: options, drained: make(chan struct{}), connections: make(map[*connection]struct{})}
	s.connectionRemoved.L = &s.mutex
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// Serve serves the connections of listener, and closes it. It returns nil after Shutdown or Close.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	s.mutex.Lock()
	s.listeners = append(s.listeners, listener)
	s.mutex.Unlock()
	for !s.hasStopped() {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			s.startConnection(socket)
		case s.hasStopped():
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept on %s: %w", listener.Addr(), err)
		default:
			// For example, the process has no free file descriptor.
			s.options.Logger.Warn("accept failed", "address", listener.Addr().String(), "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
	return nil
}

func (s *Server) hasStopped() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isStopping
}

// ConnectionCount returns the number of open connections.
func (s *Server) ConnectionCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.connections)
}

func (s *Server) startConnection(socket net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.refusingCount >= maxRefusingConnections && len(s.connections)-s.refusingCount >= s.options.MaxConnections {
		s.connectionRemoved.Wait()
	}
	isRefused := len(s.connections)-s.refusingCount >= s.options.MaxConnections
	if s.isStopping {
		socket.Close()
		return
	}
	if isRefused {
		s.refusingCount++
	}
	c := newConnection(s, socket, isRefused)
	s.connections[c] = struct{}{}
	go func() {
		defer s.removeConnection(c)
		c.serve()
	}()
}

// needsSlot reports whether keeping c open could refuse or delay another client, or delay a shutdown.
func (s *Server) needsSlot(c *connection) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isStopping || s.refusingCount > maxRefusingConnections/2 || !c.isRefused && len(s.connections) >= s.options.MaxConnections
}

func (s *Server) removeConnection(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c)
	s.connectionRemoved.Broadcast()
	if c.isRefused {
		s.refusingCount--
	}
	if s.isStopping && len(s.connections) == 0 {
		close(s.drained)
	}
}

// stop closes the listeners, and calls stopConnection for each connection.
func (s *Server) stop(stopConnection func(*connection)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStopping && len(s.connections) == 0 {
		close(s.drained)
	}
	s.isStopping = true
	for _, listener := range s.listeners {
		listener.Close()
	}
	for c := range s.connections {
		stopConnection(c)
	}
}

// Shutdown closes the listeners and the idle connections, and waits until the requests in
// progress have finished or ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	s.stop((*connection).closeWhenIdle)
	select {
	case <-s.drained:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("wait for %d HTTP connections: %w", s.ConnectionCount(), ctx.Err())
	}
}

// Close closes every connection, cancels the requests in progress and waits for their handlers.
func (s *Server) Close() error {
	s.stop(func(c *connection) { c.socket.Close() })
	s.cancel()
	<-s.drained
	return nil
}
