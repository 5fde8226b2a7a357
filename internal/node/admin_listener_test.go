package node

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// pipeListener accepts the connections that dial creates.
type pipeListener struct {
	conns  chan net.Conn
	ctx    context.Context
	cancel context.CancelFunc
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error   { l.cancel(); return nil }
func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l *pipeListener) dial() net.Conn {
	client, server := net.Pipe()
	l.conns <- server
	return client
}

// startSlowAdminServer serves requests that take a minute after their bodies have arrived.
func startSlowAdminServer(t *testing.T) *pipeListener {
	return startAdminServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, err := io.ReadAll(r.Body); err == nil {
			time.Sleep(time.Minute)
			fmt.Fprint(w, "context error: ", r.Context().Err())
		}
	}))
}

func startAdminServer(t *testing.T, handler http.Handler) *pipeListener {
	listener := &pipeListener{conns: make(chan net.Conn)}
	listener.ctx, listener.cancel = context.WithCancel(t.Context())
	server := newAdminServer(handler, slog.New(slog.DiscardHandler))
	go func() { _ = server.Serve(limitAdminConnections(listener)) }()
	t.Cleanup(func() { _ = server.Close() })
	return listener
}

func TestAdminListenerLimitsTheTimeForABodyButNotForARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := startSlowAdminServer(t)
		for _, body := range []string{"{", "{}"} {
			conn := listener.dial()
			requireSuccess(t, conn.SetDeadline(time.Now().Add(time.Hour)))
			fmt.Fprint(conn, "POST / HTTP/1.1\r\nHost: node\r\nConnection: close\r\nContent-Length: 2\r\n\r\n", body)
			response, err := io.ReadAll(conn)
			if err != nil || strings.HasSuffix(string(response), "context error: <nil>") != (body == "{}") {
				t.Errorf("the body %q got the response %q and the error %v", body, response, err)
			}
		}
	})
}

func TestAdminListenerLimitsItsConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, start := startSlowAdminServer(t), time.Now()
		for range maxAdminConnections + 1 {
			listener.dial()
		}
		if time.Since(start) < adminReadTimeout {
			t.Errorf("the listener accepted %d connections at once", maxAdminConnections+1)
		}
	})
}

func TestIdleConnectionsDoNotBlockAdminListener(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, start := startAdminServer(t, http.NotFoundHandler()), time.Now()
		for range maxAdminConnections + 1 {
			conn := listener.dial()
			fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: node\r\n\r\n")
			_, err := conn.Read(make([]byte, 1024))
			requireSuccess(t, err)
		}
		if delay := time.Since(start); delay > 0 {
			t.Errorf("the last connection waited for %v, expected no delay", delay)
		}
	})
}
