// Package s3 serves the S3 API on top of package object.
//
// Invariants:
//  1. Every request except a CORS preflight is authenticated with SigV4, and reaches only
//     buckets of the access key's owner, within the key's scopes.
//  2. A body is committed only after its length, signatures and checksums were verified.
//  3. A sub-resource or header that asks for an unsupported feature is refused, and never
//     runs as a plain object operation.
//  4. A refusal that depends on the cached cluster map is confirmed against a refreshed map.
//  5. A response that fails after its headers were sent aborts the connection.
package s3

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/object"
)

// Options configures a Server. Store, Source and Buckets are required.
type Options struct {
	Store   *object.Store
	Source  cluster.Source
	Buckets cluster.BucketTable
	// Region is reported to clients. The default is us-east-1.
	Region string
	// Domains enable virtual-hosted addressing: the host BUCKET.DOMAIN names a bucket.
	Domains []string
	// TLS enables HTTPS.
	TLS *tls.Config
	// MaxConnections is the number of open client connections above which new ones are refused.
	// The default is 16,384.
	MaxConnections int
	// Now is the wall clock for signature expiry. The default is time.Now.
	Now        func() time.Time
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Server is the S3 endpoint of one gateway.
type Server struct {
	httpServer *http.Server
	tlsConfig  *tls.Config
}

// NewServer returns a server that does nothing until Serve is called.
func NewServer(options Options) *Server {
	return &Server{tlsConfig: options.TLS, httpServer: &http.Server{
		Handler:           newHandler(options),
		MaxHeaderBytes:    maxRequestHeadBytes,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
	}}
}

// Serve serves connections of listener, and closes it. It returns nil after Shutdown or Close.
func (s *Server) Serve(listener net.Listener) error {
	if s.tlsConfig != nil {
		listener = tls.NewListener(listener, s.tlsConfig)
	}
	if err := s.httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Shutdown stops accepting requests, and waits for those in progress or for the end of ctx.
func (s *Server) Shutdown(ctx context.Context) error { return s.httpServer.Shutdown(ctx) }

// Close closes every connection and cancels the requests in progress.
func (s *Server) Close() error { return s.httpServer.Close() }
