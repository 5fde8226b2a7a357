package s3

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/encryption/keyring"
	"github.com/tristore/tristore/internal/feed"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/http1"
	"github.com/tristore/tristore/internal/inventory"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/replicator"
	"github.com/tristore/tristore/internal/trace"
)

// Options configures a Server. Store, Keys, Source and Buckets are required.
type Options struct {
	Store   *object.Store
	Keys    *keyring.Cache
	Source  cluster.Source
	Buckets cluster.BucketTable
	Feeds   *feed.Service
	// IsStopping is required with Feeds. It ends the requests that wait for events.
	IsStopping func() bool
	// These two store the configurations of their jobs.
	Replicator  *replicator.Service
	Inventories *inventory.Service
	// CheckAuthority, if set, precedes each request. An error means that the node may not serve the cluster.
	CheckAuthority func() error
	// ConfirmRights, if set, returns nil once the cached map is recent enough to authorize a request.
	ConfirmRights func(context.Context) error
	// CheckControl, if set, returns an error while control is unreachable.
	CheckControl func() error
	// ConfirmArchive returns nil once a metadata recovery would keep every committed change of control. Policy changes require it.
	ConfirmArchive func(context.Context) error
	// IdentityClient fetches the keys of identity providers. AssumeRoleWithWebIdentity requires it.
	IdentityClient *http.Client
	// Region is reported to clients. The default is us-east-1.
	Region string
	// Domains enable virtual-hosted addressing: the host BUCKET.DOMAIN names a bucket.
	Domains []string
	// TLS enables HTTPS.
	TLS *tls.Config
	// MaxConnections is the number of open client connections above which new ones are refused.
	// The default follows MemoryLimit.
	MaxConnections int
	// DescriptorLimit is that of the process, or zero. Connections get at most a third of it, whatever MaxConnections is.
	DescriptorLimit int
	// MemoryLimit is the memory of the node, in bytes. The default is 1 GiB.
	MemoryLimit int64
	// Recorder, if set, receives the completed requests while it is active.
	Recorder *trace.Recorder
	// IsTimeKnown, if set, is false while Now returns the local clock.
	IsTimeKnown func() bool
	// IsTimeConfirmed, if set, is false while Now must not be stored.
	IsTimeConfirmed func() bool
	// ListSiteTimes is required with IsTimeKnown. It returns the clocks of the sites, in ascending order, while they disagree or the cluster time may have lost an outage.
	ListSiteTimes func() []time.Time
	// Now is the cluster time, for signature expiry and the Date header. The default is time.Now.
	Now func() time.Time
	// ReadMaxMeasuredMs, if set, returns a value that the measured time has not passed, or zero.
	ReadMaxMeasuredMs func() int64
	Logger            *slog.Logger
	Registerer        prometheus.Registerer
	// Flow may be nil, for the default.
	Flow *flow.Policy
}

// descriptorDivisor leaves file descriptors for the stores, the drives and the connections between nodes.
const descriptorDivisor = 3

// Server is the S3 endpoint of one gateway.
type Server = http1.Server

func computeMaxConnections(options Options, logger *slog.Logger) int {
	defaultMaxConnections := max(int(cmp.Or(options.MemoryLimit, defaultMemoryLimit)/memoryPerConnection), minDefaultConnections)
	maxConnections := cmp.Or(options.MaxConnections, defaultMaxConnections)
	if share := options.DescriptorLimit / descriptorDivisor; share > 0 && share < maxConnections {
		logger.Warn("the limit of file descriptors lowers s3.max_connections", "descriptor_limit", options.DescriptorLimit, "max_connections", share)
		return share
	}
	return maxConnections
}

// NewServer returns a server that does nothing until Serve is called.
func NewServer(options Options) *Server {
	h := newHandler(options)
	server := http1.NewServer(http1.Options{
		Handler:           h,
		WriteRefusal:      h.writeRefusal,
		TLS:               options.TLS,
		Logger:            h.logger,
		Now:               h.now,
		MaxConnections:    computeMaxConnections(options, h.logger),
		MaxHeadBytes:      maxRequestHeadBytes,
		HeadTimeout:       requestHeadTimeout,
		IdleTimeout:       idleConnectionTimeout,
		StallTimeout:      transferStallTimeout,
		MinBytesPerSecond: minTransferBytesPerSecond,
	})
	promauto.With(options.Registerer).NewGaugeFunc(
		prometheus.GaugeOpts{Name: "tristore_s3_connections", Help: "Open S3 client connections."},
		func() float64 { return float64(server.ConnectionCount()) })
	return server
}
