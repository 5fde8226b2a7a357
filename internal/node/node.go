package node

import (
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"github.com/tristore/tristore/internal/admin"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	controlclient "github.com/tristore/tristore/internal/control/client"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/control/schedule"
	controlserver "github.com/tristore/tristore/internal/control/server"
	"github.com/tristore/tristore/internal/destination"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent/packer"
	"github.com/tristore/tristore/internal/extent/writer"
	"github.com/tristore/tristore/internal/feed"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/identity"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/jobs"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/repair"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/peerhealth"
	"github.com/tristore/tristore/internal/replication/nodewitness"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/s3"
	"github.com/tristore/tristore/internal/systembucket"
	"github.com/tristore/tristore/internal/trace"
	"github.com/tristore/tristore/internal/worker"
)

// Node is a running node. Its exported fields are for tests and are not modified.
type Node struct {
	Transport *rpc.Transport
	Control   *controlclient.Client
	Index     *index.Client
	Drives    *drive.Client
	// These three are nil without the gateway role.
	Store        *object.Store
	SystemBucket systembucket.Bucket
	Destinations *destination.Registry
	Feeds        *feed.Service

	cluster     *config.Cluster
	self        *config.Node
	mapNode     *clusterpb.Node
	environment Environment
	identity    *identity.Resolver
	logger      *slog.Logger
	registry    *prometheus.Registry
	peers       *peerhealth.View
	flowPolicy  *flow.Policy
	writerID    uint64
	tlsConfig   *tls.Config    // of the S3 and admin listeners; nil for HTTP
	faults      *faultInjector // nil outside a development cluster

	// The parts of the roles, each nil without its role.
	driveService *drive.Service
	s3Server     *s3.Server
	jobRunner    *jobs.Runner
	indexStore   *worker.Supervisor[openStore[*indexserver.Server]]
	controlStore *worker.Supervisor[openStore[*controlserver.Server]]
	writer       *writer.Writer
	packer       *packer.Packer
	runner       *maintenance.Runner

	waitingNodeSurveys singleflight.Group
	storeWitness       *drive.StoreWitness
	counters           *nodewitness.CounterTable
	indexBackup        *backup.Service
	controlBackup      *backup.Service
	secretCipher       *backup.SecretCipher
	masterKey          atomic.Pointer[masterKeyState]
	adminService       *admin.Service
	erasureReports     maintenance.ErasureReports
	jobFailures        maintenance.JobFailures
	repairService      *repair.Service
	traceRecorder      trace.Recorder

	storedDrives atomic.Pointer[[]*clusterpb.DriveReport] // as read at the start

	// These read files, for which a heartbeat must not wait.
	indexStoreReport    atomic.Pointer[controlpb.IndexStoreReport]
	certificateValidity atomic.Pointer[controlpb.CertificateValidity]

	prober            *connectivityProber
	hasFailedListener atomic.Bool

	hasStarted atomic.Bool
	isStopping atomic.Bool
	closers    []func() // run in reverse order
	closeOnce  sync.Once
	goroutines sync.WaitGroup
}

// Start runs self, which is a node of cluster.
func Start(cluster *config.Cluster, self *config.Node, environment Environment) (*Node, error) {
	var random [8]byte
	_, _ = rand.Read(random[:]) // never fails
	n := &Node{
		cluster: cluster, self: self, environment: environment, logger: environment.Logger,
		registry: prometheus.NewRegistry(), writerID: binary.LittleEndian.Uint64(random[:]) | 1,
	}
	if cluster.Development != nil {
		n.faults = newFaultInjector(cluster, self, &n.environment)
	}
	n.storeWitness = &drive.StoreWitness{Directories: n.environment.Drives}
	n.counters = n.newCounterTable()
	if err := n.start(); err != nil {
		n.Close()
		return nil, err
	}
	n.hasStarted.Store(true)
	return n, nil
}

func (n *Node) start() (err error) {
	if n.environment.LockDirectories != nil {
		unlock, err := n.environment.LockDirectories(n.isDirectoryInUse)
		if err != nil {
			return fmt.Errorf("start node %s: %w", n.self.Name, err)
		}
		n.addCloser(unlock)
	}
	if n.tlsConfig, err = newServerTLSConfig(n.cluster.S3, n.logger); err != nil {
		return err
	}
	n.followCertificateValidity()
	if err := n.startClients(); err != nil {
		return err
	}
	if err := n.followKeyFiles(); err != nil {
		return err
	}
	n.newBackupServices()
	if n.self.HasRole(config.RoleControl) {
		if err := n.startControl(); err != nil {
			return err
		}
	}
	if n.self.HasRole(config.RoleIndex) {
		n.startIndex()
	}
	if err := n.checkVersion(); err != nil {
		return err
	}
	n.upgradeLabel()
	if n.self.HasRole(config.RoleStorage) {
		n.startStorage()
	}
	if n.self.HasRole(config.RoleGateway) {
		if err := n.startGateway(); err != nil {
			return err
		}
	}
	n.startAdmin()
	recoveryService := n.serveRecovery()
	if n.self.HasRole(config.RoleIndex) {
		n.startPurges(recoveryService.RemoveScratchDirectory)
	}
	if n.self.HasRole(config.RoleControl) {
		n.startControlPurges()
	}
	n.Control.SetReporter(n.buildReport)
	if n.self.AdminAddress == "" {
		return nil
	}
	return n.startAdminListener()
}

// startClients starts what every role shares.
func (n *Node) startClients() (err error) {
	seeds := n.cluster.BuildMapNodes()
	n.mapNode = seeds[slices.IndexFunc(seeds, func(seed *clusterpb.Node) bool { return seed.Id == n.self.ID() })]
	listener, err := n.listen("address", n.self.Address)
	if err != nil {
		return err
	}
	n.identity = identity.NewResolver(identity.Config{
		NodeID: n.self.ID(), Seeds: seeds, InitialVoterIDs: schedule.ListInitialVoters(seeds),
		FS: n.environment.IndexFS, Directory: n.self.IndexDirectory, IsMountPoint: n.environment.IsMountPoint,
		Drives: n.environment.Drives, Logger: n.logger,
		CreationPermit: n.environment.CreationPermit, CreationPermitName: config.CreationPermitName,
	})
	n.peers = peerhealth.NewView(func(nodeID uint32) bool { return n.Transport.IsReachable(nodeID) })
	n.Control, err = controlclient.New(controlclient.Config{
		Node: n.mapNode, Seeds: seeds, SiteNames: n.cluster.SiteNames(), Identity: n.identity,
		WriterID: n.writerID, WallClock: n.environment.Now, BootClock: n.environment.ReadBootClock, Logger: n.logger, Registerer: n.registry,
		IsSiteSilent: n.peers.IsSiteSilent, Counters: n.counters,
	})
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	transportConfig := rpc.Config{
		NodeID: n.self.ID(), Listener: listener, Resolve: n.Control.ResolveAddress, Dial: n.environment.Dial,
		Authorize: n.Control.Authorize, Versions: n.environment.Versions,
		Credentials: n.environment.Credentials, Logger: n.logger, Registerer: n.registry,
	}
	if n.faults != nil {
		transportConfig.Links = n.faults.links
	}
	n.Transport = rpc.New(transportConfig)
	n.addCloser(func() {
		n.Transport.Close()
		if n.driveService != nil { // after the transport, which waits for its reads
			n.driveService.Close()
		}
	})
	n.identity.Start(n.Transport)
	n.addCloser(n.identity.Close)
	n.Control.Start(n.Transport)
	n.addCloser(n.Control.Close)
	n.serveWitness()
	n.prober = newConnectivityProber(n.Transport, n.Control)
	n.Drives = drive.NewClient(n.Transport)
	n.flowPolicy = n.newFlowPolicy()
	n.Index = index.NewClient(index.ClientConfig{
		Flow: n.flowPolicy, Counters: n.counters,
		Transport: n.Transport, Source: n.Control, WriterID: n.writerID, Registerer: n.registry, FaultHook: n.environment.Hook,
		IsSiteSilent: n.peers.IsSiteSilent, FindTimeEpoch: n.Control.FindTimeEpoch, ReadMaxMeasuredMs: n.Control.ReadMaxMeasuredMs,
	})
	n.addCloser(n.Index.Close)
	return nil
}

func (n *Node) addCloser(closer func()) { n.closers = append(n.closers, closer) }

func (n *Node) listen(key, address string) (net.Listener, error) {
	listener, err := n.environment.Listen(address)
	if err != nil {
		return nil, fmt.Errorf("listen on %s of node %s: %w", key, n.self.Name, err)
	}
	return listener, nil
}

// serve runs an HTTP server in the background.
func (n *Node) serve(listener net.Listener, serve func(net.Listener) error) {
	n.goroutines.Go(func() {
		if err := serve(listener); err != nil && !errors.Is(err, http.ErrServerClosed) {
			n.hasFailedListener.Store(true)
			n.logger.Error("listener failed", "address", listener.Addr().String(), "error", err)
		}
	})
}

func (n *Node) buildReport() controlclient.Report {
	report := controlclient.Report{Contradiction: n.findContradiction(), ErasureReports: n.erasureReports.List(), RecoveryLagMs: n.measureRecoveryLag().Milliseconds()}
	if n.driveService != nil {
		report.HasRecoveryFence = n.driveService.HasRecoveryFence()
		if reports := n.driveService.Reports(); len(reports) == len(n.self.Drives) {
			report.Drives = reports
		} else if stored := n.storedDrives.Load(); stored != nil && n.Control.Refusal() != nil {
			report.Drives = *stored
		}
	}
	if n.repairService != nil {
		report.Drives = n.repairService.AddFormerSlots(report.Drives)
		repaired, copied := n.repairService.CountPartialBlocks()
		report.PartialProgress = &controlpb.PartialProgress{RepairedBlocks: repaired, CopiedBlocks: copied}
	}
	if n.writer != nil {
		report.MinimumEpoch = n.writer.MinimumEpoch()
	}
	if n.packer != nil {
		if epoch := n.packer.MinimumEpoch(); n.writer == nil || epoch < report.MinimumEpoch {
			report.MinimumEpoch = epoch
		}
	}
	report.HasWrittenSpare = n.indexBackup.HasWrittenSpare() || n.controlBackup.HasWrittenSpare()
	report.JobFailures = n.jobFailures.List()
	report.SlowSites = n.peers.ListSlowSites()
	report.SlowNodeIDs = n.peers.ListSlowNodes()
	report.Keys = n.masterKey.Load().report
	report.IndexSpace = n.measureIndexSpace()
	report.IndexStore = n.indexStoreReport.Load()
	report.S3Certificate = n.certificateValidity.Load()
	_, report.IndexFailure = n.indexStore.Load()
	_, report.ControlFailure = n.controlStore.Load()
	return report
}
