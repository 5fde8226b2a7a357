// Package client is a node's connection to the control group: it finds the leader, sends heartbeats, and
// caches the cluster map and the cluster time. Package control states the invariants.
package client

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/identity"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication/nodewitness"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

// ErrClosed reports a call on a closed Client.
var ErrClosed = errors.New("control client is closed")

// Config configures a Client.
type Config struct {
	// Node holds the configured fields of the local node: ID, name, site, rack, addresses and roles.
	Node *clusterpb.Node
	// Seeds are the nodes of the configuration file. Those with the control role are asked for the leader.
	Seeds []*clusterpb.Node
	// SiteNames are the sites of the configuration file, which Node.Site indexes.
	SiteNames []string
	// Identity decides which cluster's maps the node accepts.
	Identity *identity.Resolver
	// WriterID identifies this process as the writer of extents.
	WriterID uint64
	// WallClock is the local wall clock, one input of the cluster time. The default is time.Now.
	WallClock func() time.Time
	// BootClock reveals the steps of WallClock. The default is the monotonic clock, which omits suspensions.
	BootClock func() time.Duration
	// IsSiteSilent, if set, reports that other traffic shows the loss of a site. It must not block.
	IsSiteSilent func(site int) bool
	// Counters, if set, keeps the sync counters of the leader's responses.
	Counters *nodewitness.CounterTable

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Report is the state of the local roles that a heartbeat carries.
type Report struct {
	// Drives lists every configured drive, or none while that is unknown. Control fails a drive
	// that a non-empty list omits.
	Drives []*clusterpb.DriveReport
	// MinimumEpoch is the lowest epoch of the writer's open or uncommitted extents, or zero.
	MinimumEpoch uint64
	// RecoveryLagMs is that of controlpb.HeartbeatRequest.
	RecoveryLagMs int64
	// SlowSites and SlowNodeIDs are those of controlpb.HeartbeatRequest.
	SlowSites, SlowNodeIDs []uint32
	// JobFailures is that of controlpb.HeartbeatRequest.
	JobFailures []string
	// HasRecoveryFence and HasWrittenSpare are those of controlpb.HeartbeatRequest.
	HasRecoveryFence, HasWrittenSpare bool
	// IndexFailure and ControlFailure are set while the local store cannot be used.
	IndexFailure, ControlFailure error
	IndexSpace                   *controlpb.IndexSpace
	IndexStore                   *controlpb.IndexStoreReport
	S3Certificate                *controlpb.CertificateValidity
	Contradiction                controlpb.Contradiction
	Keys                         *controlpb.KeyReport
	PartialProgress              *controlpb.PartialProgress
	ErasureReports               []*clusterpb.ErasureReport
}

// Client is a node's connection to the control group. It implements cluster.Source,
// cluster.ExtentTable and cluster.BucketTable, and is safe for concurrent use.
type Client struct {
	config    Config
	logger    *slog.Logger
	transport *rpc.Transport
	clock     *control.Clock
	jumps     jumpDetector
	// siteTimes count while the cluster time is unknown, and laterSiteTime afterwards.
	siteTimes, laterSiteTime atomic.Pointer[siteTimes]
	// laterSiteTimeAbsenceCount is the number of heartbeats since the last one that brought laterSiteTime.
	laterSiteTimeAbsenceCount int
	measured                  control.MeasuredTimeCarrier
	// maxMeasuredClock carries an upper bound of the measured time. It uses the monotonic clock, so that it jumps together with clock.
	maxMeasuredClock *control.Clock
	// needsMapSource is set from the timeout of a call to the leader, until a response shows that the map is current.
	needsMapSource atomic.Bool
	// bootTimeNs is the wall clock minus the boot clock, as of the last agreement with the cluster time.
	bootTimeNs atomic.Int64
	seeds      map[uint32]*clusterpb.Node
	// storedWithdrawals is what the node had stored before its start.
	storedWithdrawals *cluster.Map

	lifetime   context.Context
	stop       context.CancelFunc
	goroutines sync.WaitGroup

	currentMap         atomic.Pointer[cluster.Map]
	report             atomic.Pointer[func() Report]
	isRollbackExcluded atomic.Bool
	isRepairIdle       atomic.Bool
	partitions         partitionDetector // Used only by runHeartbeats.
	refusal            atomic.Pointer[error]
	readReplicaMap     atomic.Pointer[func() *cluster.Map] // nil without a local control replica
	updates            control.UpdateCache
	rightsCheck        atomic.Pointer[rightsCheck]

	requestOrigin   uint64
	requestSequence atomic.Uint64

	heartbeatWake  chan struct{}
	hintFlushToken chan struct{} // Held during FlushHints.
	refreshWake    chan struct{}
	keyPollWake    chan struct{}
	mapSources     chan uint32
	// discoveryToken is held by the one goroutine that searches for the leader.
	discoveryToken chan struct{}
	// searchPacer is guarded by discoveryToken.
	searchPacer searchPacer

	mutex          sync.Mutex
	mapChanged     chan struct{}
	peerRights     *cluster.Map // nil unless it is newer than currentMap
	pendingRefresh *mapRefresh
	leader         *leaderHandle
	hintAddresses  map[uint32]string
	heartbeatError error
	garbageBytes   map[uint64]uint64
	damagedSlots   map[uint64]erasure.SlotSet
}

var (
	_ cluster.Source      = (*Client)(nil)
	_ cluster.ExtentTable = (*Client)(nil)
	_ cluster.BucketTable = (*Client)(nil)
)

// New returns a client with an empty map. Pass ResolveAddress to the transport, then call Start.
func New(config Config) (*Client, error) {
	if config.WallClock == nil {
		config.WallClock = time.Now
	}
	if startTime := time.Now(); config.BootClock == nil {
		config.BootClock = func() time.Duration { return time.Since(startTime) }
	}
	client := &Client{
		clock:            control.NewClock(config.WallClock),
		maxMeasuredClock: control.NewClock(nil),
		config:           config,
		logger:           cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		seeds:            make(map[uint32]*clusterpb.Node, len(config.Seeds)),
		requestOrigin:    rand.Uint64(),
		heartbeatWake:    make(chan struct{}, 1),
		hintFlushToken:   make(chan struct{}, 1),
		refreshWake:      make(chan struct{}, 1),
		keyPollWake:      make(chan struct{}, 1),
		mapSources:       make(chan uint32, 1),
		discoveryToken:   make(chan struct{}, 1),
		mapChanged:       make(chan struct{}),
		hintAddresses:    map[uint32]string{},
		heartbeatError:   errNoHeartbeat,
		garbageBytes:     map[uint64]uint64{},
		damagedSlots:     map[uint64]erasure.SlotSet{},
	}
	for _, seed := range config.Seeds {
		client.seeds[seed.Id] = seed
	}
	client.currentMap.Store(cluster.NewEmptyMap())
	client.rightsCheck.Store(&rightsCheck{superseded: make(chan struct{})})
	config.Identity.SetMapSource(client.getNewestMap)
	client.storedWithdrawals = config.Identity.BuildStoredWithdrawals()
	promauto.With(config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tristore_control_connected", Help: "1 if the node's last heartbeat reached the control leader.",
	}, func() float64 {
		if client.HeartbeatError() != nil {
			return 0
		}
		return 1
	})
	client.registerTimeMetrics()
	client.lifetime, client.stop = context.WithCancel(context.Background())
	return client, nil
}

// Start begins the heartbeats. It precedes every call that contacts control.
func (c *Client) Start(transport *rpc.Transport) {
	c.transport = transport
	local := transport.LocalIdentity()
	c.config.Node = c.config.Node.CloneVT()
	c.config.Node.CertificateId = local.Certificate.ID
	c.config.Node.Binary = &clusterpb.Binary{
		Release: release.Name, OldestVersion: uint32(local.Versions.Oldest), NewestVersion: uint32(local.Versions.Newest),
	}
	c.registerVersionMetrics()
	control.GetCachedMapMethod.Handle(transport, c.serveCachedMap)
	c.goroutines.Go(c.runHeartbeats)
	c.goroutines.Go(c.runMapRefreshes)
	c.goroutines.Go(c.runPeerMapFetches)
	c.goroutines.Go(c.runKeyPolls)
	c.goroutines.Go(c.runHintFlushes)
	c.goroutines.Go(c.runJumpDetection)
}

// Config returns the configuration, which must not be modified. Start completes its Node.
func (c *Client) Config() *Config { return &c.config }

// Transport returns the transport that was passed to Start.
func (c *Client) Transport() *rpc.Transport { return c.transport }

// Clock returns the node's copy of the cluster time.
func (c *Client) Clock() *control.Clock { return c.clock }

// SetReporter sets the function that each later heartbeat calls. It must not block.
func (c *Client) SetReporter(report func() Report) {
	c.report.Store(&report)
	timing.Notify(c.heartbeatWake)
}

// Close stops the client and fails its pending calls with ErrClosed.
func (c *Client) Close() {
	c.stop()
	if c.transport != nil {
		control.GetCachedMapMethod.Unregister(c.transport)
	}
	c.goroutines.Wait()
}

// ResolveAddress returns the address of a node, for rpc.Config.Resolve. The configuration file
// takes precedence for a node that is down, so that voters with new addresses can form a quorum.
func (c *Client) ResolveAddress(nodeID uint32) (address string, found bool) {
	node, seed := c.Map().Nodes[nodeID], c.seeds[nodeID]
	if node != nil && (seed == nil || !node.Down) {
		return node.Address, true
	}
	if seed != nil {
		return seed.Address, true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	address, found = c.hintAddresses[nodeID]
	return address, found
}

// rememberAddress records the address of a node that the local map may not know yet.
func (c *Client) rememberAddress(node *controlpb.NodeAddress) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hintAddresses[node.Id] = node.Address
}

// GetStatus returns what the leader knows beyond the map. Map is then at least as new as the status.
func (c *Client) GetStatus(ctx context.Context) (*controlpb.Status, error) {
	status, err := callLeader(ctx, c, control.GetStatusMethod, &controlpb.StatusRequest{ClusterId: c.config.Identity.ClusterID()})
	if err != nil {
		return nil, err
	}
	return status, c.RequireMapVersion(ctx, status.MapVersion)
}

// ConfirmArchive returns nil once a metadata recovery would keep every committed change of control, or
// control.ErrNotArchived after a few seconds.
func (c *Client) ConfirmArchive(ctx context.Context) (err error) {
	const maxAttemptCount = 4 // That many waits of the leader outlast the move of its log to another placement group.
	for range maxAttemptCount {
		_, err = callLeader(ctx, c, control.ConfirmArchiveMethod, &controlpb.StatusRequest{ClusterId: c.config.Identity.ClusterID()})
		if !errors.Is(err, control.ErrNotArchived) {
			break
		}
	}
	return err
}
