// Package s3client is a minimal S3 client for load generation: HTTP/1.1 with keep-alive, path-style
// addressing, and bodies that package payload generates and verifies as they stream.
//
// Invariants:
//  1. A request is sent at most once. Nothing is retried.
//  2. A mutation has outcome history.Failed only if it cannot have taken effect.
//  3. Memory per request is constant, whatever the object size.
package s3client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/s3/sigv4"
	"github.com/tristore/tristore/internal/tcp"
)

// Config describes the service and how to send requests to it.
type Config struct {
	// Endpoints holds base URLs, such as http://10.0.0.1:9000.
	Endpoints            []string
	Region, Bucket       string
	AccessKey, SecretKey string
	// SessionToken is empty for a permanent key.
	SessionToken string
	// TLS configures https endpoints. Nil means the defaults.
	TLS *tls.Config
	// Timeout bounds a connection attempt, the transfer of each 256 KiB and the wait for a response.
	Timeout time.Duration
	// SignedPayload sends the SHA-256 of each body in place of UNSIGNED-PAYLOAD.
	SignedPayload bool
	// PartSize is the size of multipart parts. Larger objects use multipart upload; 0 disables it.
	PartSize int64
	// PartConcurrency is the number of parts that one upload has in flight; 0 means 1.
	PartConcurrency int
	// Phone, if not nil, makes every request that of a phone.
	Phone *PhoneConfig
	// Dial opens connections. Nil means TCP.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Client sends requests to the endpoints of one bucket. It is safe for concurrent use.
type Client struct {
	config         Config
	signer         *sigv4.Signer
	endpoints      []*endpoint
	disconnectTime atomic.Pointer[time.Time]

	// ctx ends when the client is closed, which stops the probes of ejected endpoints.
	ctx    context.Context
	cancel context.CancelFunc
	probes sync.WaitGroup
}

// Response is the result of one S3 operation.
type Response struct {
	Outcome history.Outcome
	// Status is the HTTP status, or 0 if none arrived.
	Status uint16
	// Endpoint is an index into Config.Endpoints.
	Endpoint uint16
	// Version describes the object that was written or returned.
	Version history.Version
	// Err describes any outcome other than OK and NotFound.
	Err error
}

// New returns a client. It opens no connection.
func New(config Config) (*Client, error) {
	if len(config.Endpoints) == 0 || config.Timeout <= 0 {
		return nil, fmt.Errorf("%d endpoints and timeout %s: both must be positive", len(config.Endpoints), config.Timeout)
	}
	if config.Dial == nil {
		config.Dial = func(ctx context.Context, _, address string) (net.Conn, error) { return tcp.Dial(ctx, address) }
	}
	if config.Phone != nil {
		if err := config.Phone.validate(); err != nil {
			return nil, err
		}
		if config.Phone.ResumeSessions {
			config.TLS = cmp.Or(config.TLS, &tls.Config{}).Clone()
			config.TLS.ClientSessionCache = tls.NewLRUClientSessionCache(0)
		}
	}
	client := &Client{
		config: config,
		signer: sigv4.NewSessionSigner(config.AccessKey, config.SecretKey, config.SessionToken, config.Region),
	}
	for index, rawURL := range config.Endpoints {
		endpoint, err := newEndpoint(uint16(index), rawURL, config.TLS)
		if err != nil {
			return nil, err
		}
		client.endpoints = append(client.endpoints, endpoint)
	}
	client.ctx, client.cancel = context.WithCancel(context.Background())
	return client, nil
}

// Close releases the connections, after all requests have returned.
func (c *Client) Close() {
	c.cancel()
	c.probes.Wait()
	for _, endpoint := range c.endpoints {
		endpoint.closeIdleConnections()
	}
}

// EnsureBucket checks that some endpoint accepts the credentials, and creates the bucket if it is missing.
func (c *Client) EnsureBucket() error {
	var failures []error
	for _, endpoint := range c.endpoints {
		reply := c.send(endpoint, &request{method: http.MethodGet, query: "list-type=2&max-keys=1"})
		if reply.errorCode == "NoSuchBucket" {
			reply = c.send(endpoint, &request{method: http.MethodPut})
		}
		if reply.Outcome == history.OK || reply.errorCode == "BucketAlreadyOwnedByYou" {
			return nil
		}
		failures = append(failures, fmt.Errorf("%s: %w", c.config.Endpoints[endpoint.index], reply.Err))
		if reply.Status/100 == 4 {
			break
		}
	}
	return fmt.Errorf("access bucket %q: %w", c.config.Bucket, errors.Join(failures...))
}
