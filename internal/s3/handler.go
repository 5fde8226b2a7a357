package s3

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/encryption/keyring"
	"github.com/tristore/tristore/internal/feed"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/http1"
	"github.com/tristore/tristore/internal/inventory"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/replicator"
	"github.com/tristore/tristore/internal/s3/sigv4"
	"github.com/tristore/tristore/internal/session"
	"github.com/tristore/tristore/internal/trace"
)

// handler holds what all requests of a server share.
type handler struct {
	store             *object.Store
	keys              *keyring.Cache
	source            cluster.Source
	buckets           cluster.BucketTable
	replicator        *replicator.Service
	inventories       *inventory.Service
	feeds             *feed.Service
	isStopping        func() bool
	region            string
	domains           []string
	now               func() time.Time
	logger            *slog.Logger
	metrics           *metrics
	readCPU, writeCPU *flow.CPULimiter
	recorder          *trace.Recorder

	checkAuthority    func() error
	confirmRights     func(context.Context) error
	checkControl      func() error
	isTimeConfirmed   func() bool
	isTimeKnown       func() bool
	listSiteTimes     func() []time.Time
	readMaxMeasuredMs func() int64
	verifier          sigv4.Verifier
	corsCache         corsCache
	keyPolicies       policyCache[clusterpb.AccessKey]
	bucketPolicies    policyCache[clusterpb.BucketAccess]
	sessionPolicies   sessionPolicyCache
	identities        session.IdentityVerifier
	confirmArchive    func(context.Context) error
	memory            documentMemory
	lastRequestID     atomic.Uint64

	lastConfigurationFailure atomic.Pointer[time.Time] // See findConfiguredBucket.
}

func newHandler(options Options) *handler {
	policy := options.Flow.OrDefault()
	h := &handler{
		store:    options.Store,
		keys:     options.Keys,
		source:   options.Source,
		buckets:  options.Buckets,
		region:   cmp.Or(options.Region, defaultRegion),
		domains:  options.Domains,
		now:      options.Now,
		logger:   cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		metrics:  newMetrics(options.Registerer),
		readCPU:  policy.NewCPULimiter(policy.ReadCPU),
		writeCPU: policy.NewCPULimiter(policy.WriteCPU),
		recorder: options.Recorder,
		memory:   newDocumentMemory(cmp.Or(options.MemoryLimit, defaultMemoryLimit)),
	}
	h.isTimeConfirmed = options.IsTimeConfirmed
	h.checkAuthority, h.isTimeKnown, h.listSiteTimes = options.CheckAuthority, options.IsTimeKnown, options.ListSiteTimes
	h.confirmArchive, h.identities.Client = options.ConfirmArchive, options.IdentityClient
	h.identities.OnFetchError = func(providerURL string, err error) {
		h.logger.Warn("fetch the keys of an identity provider", "oidc_issuer", providerURL, "error", err)
	}
	h.confirmRights, h.checkControl = options.ConfirmRights, options.CheckControl
	h.feeds, h.isStopping = options.Feeds, options.IsStopping
	h.replicator, h.inventories = options.Replicator, options.Inventories
	if h.now == nil {
		h.now = time.Now
	}
	if h.readMaxMeasuredMs = options.ReadMaxMeasuredMs; h.readMaxMeasuredMs == nil {
		h.readMaxMeasuredMs = func() int64 { return 0 }
	}
	h.lastRequestID.Store(rand.Uint64())
	return h
}

// ServeHTTP implements http.Handler.
func (h *handler) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	r := newRequest(h, writer, httpRequest)
	h.metrics.activeRequests.Inc()
	defer h.metrics.activeRequests.Dec()
	defer func() { r.responseMemory.Release() }()
	err := r.execute()
	isAborted := err != nil && r.status != 0 && (!r.hasSentKeepalive() || errors.Is(err, errClientWrite))
	if err != nil && !isAborted {
		r.writeError(err)
	}
	r.record(err, isAborted, time.Since(r.startTime))
	if isAborted {
		panic(http.ErrAbortHandler)
	}
}

// writeRefusal answers a request that the HTTP server refused.
func (h *handler) writeRefusal(writer http.ResponseWriter, refusal *http1.Refusal) {
	r := newRequest(h, writer, &http.Request{})
	r.writeError(translateRefusal(refusal))
	r.record(refusal, false, 0)
}

func (r *request) execute() error {
	if r.checkAuthority != nil && r.checkAuthority() != nil {
		return errSlowDown.withMessage("This gateway is no longer a member of the cluster. Send the request to another one.")
	}
	if err := r.route(); err != nil {
		return err
	}
	if err := r.admit(); err != nil {
		return err
	}
	cpu := r.selectCPULimiter()
	if err := cpu.StartRequest(r.startTime, r.identifyClient(), r.http.ContentLength); err != nil {
		return err
	}
	defer cpu.FinishRequest(r.http.ContentLength)
	staleBucketID := r.bucket.GetId()
	err := r.operation.handle(r)
	if !errors.Is(err, object.ErrNoSuchBucket) || r.status != 0 {
		return err
	}
	// The index rejected a bucket ID of the cached map; the name may have a new ID.
	if err := r.refreshMap(); err != nil {
		return err
	}
	switch {
	case !r.isBodyOpened:
		if err := r.confirmInitialObjectLock(); err != nil {
			return err
		}
		return r.operation.handle(r)
	case r.bucket.GetId() != staleBucketID:
		return flow.ErrConcurrentChange
	}
	return err
}
