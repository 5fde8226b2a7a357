package node

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
)

// tlsHandshakeRecordType is the first byte of every TLS connection (RFC 8446, section 5.1), and of
// no HTTP request.
const tlsHandshakeRecordType = 22

// optionalTLSListener accepts TLS and clear text on one port, so that scrapers and load balancers,
// which send no credentials, need no certificate authority.
type optionalTLSListener struct {
	net.Listener
	config *tls.Config
}

func (l optionalTLSListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	// The first byte is awaited by the connection's goroutine, under the server's read deadline.
	return &optionalTLSConn{Conn: conn, getStream: sync.OnceValue(func() net.Conn {
		buffered := bufferedConn{conn, bufio.NewReader(conn)}
		if first, err := buffered.reader.Peek(1); err == nil && first[0] == tlsHandshakeRecordType {
			return tls.Server(buffered, l.config)
		}
		return buffered
	})}, nil
}

type optionalTLSConn struct {
	net.Conn
	getStream func() net.Conn
}

func (c *optionalTLSConn) Read(data []byte) (int, error) { return c.getStream().Read(data) }

func (c *optionalTLSConn) Write(data []byte) (int, error) { return c.getStream().Write(data) }

type bufferedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c bufferedConn) Read(data []byte) (int, error) { return c.reader.Read(data) }

type connContextKey struct{}

// addConnToContext is the ConnContext of a server whose handlers call findTLSConn.
func addConnToContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connContextKey{}, conn)
}

// findTLSConn returns the connection of r if it arrived over TLS on an optionalTLSListener, and otherwise nil.
func findTLSConn(r *http.Request) *tls.Conn {
	conn, isOptional := r.Context().Value(connContextKey{}).(*optionalTLSConn)
	if !isOptional {
		return nil
	}
	tlsConn, _ := conn.getStream().(*tls.Conn)
	return tlsConn
}
