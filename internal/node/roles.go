package node

import (
	"cmp"
	"context"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/admin"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	controlserver "github.com/tristore/tristore/internal/control/server"
	"github.com/tristore/tristore/internal/destination"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/encryption/keyring"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/packer"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/extent/seal"
	"github.com/tristore/tristore/internal/extent/writer"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/audit"
	"github.com/tristore/tristore/internal/maintenance/expiry"
	"github.com/tristore/tristore/internal/maintenance/gc"
	"github.com/tristore/tristore/internal/maintenance/rangejob"
	"github.com/tristore/tristore/internal/maintenance/repack"
	"github.com/tristore/tristore/internal/maintenance/repair"
	"github.com/tristore/tristore/internal/maintenance/scrub"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/s3"
	"github.com/tristore/tristore/internal/systembucket"
)

// The subdirectories of a node's index directory.
const (
	IndexStoreDirectory   = "index"
	ControlStoreDirectory = "control"
)

// RootOwner is the owner of the root key.
const RootOwner = cluster.RootOwner

// Each consumer's share of the node's memory limit is one part in this many.
const (
	objectBufferDivisor = 4
	recordCacheDivisor  = 16
	blockCacheDivisor   = 8
	fillQueueDivisor    = 8 * objectBufferDivisor // Of the object buffers, less than large uploads may use.
	memTableDivisor     = 32
	maxMemTableBytes    = 256 << 20
)

func (n *Node) divideMemory(divisor int64) int64 { return int64(n.self.MemoryLimit) / divisor }

// buildInitialKeys returns the access keys of a new cluster.
func (n *Node) buildInitialKeys() []*clusterpb.AccessKey {
	root, createdMs := n.environment.RootKey, n.environment.Now().UnixMilli()
	keys := []*clusterpb.AccessKey{{Id: root.AccessKey, Secret: root.SecretKey, Owner: RootOwner, Admin: true, AdminOnly: root.S3Key != nil, CreatedMs: createdMs}}
	if root.S3Key != nil {
		keys = append(keys, &clusterpb.AccessKey{Id: root.S3Key.AccessKey, Secret: root.S3Key.SecretKey, Owner: RootOwner, CreatedMs: createdMs})
	}
	return keys
}

func (n *Node) startControl() error {
	settings, err := n.cluster.BuildSettings()
	if err != nil {
		return err
	}
	n.controlStore = superviseStore(n, ControlStoreDirectory, func(registerer prometheus.Registerer) (*controlserver.Server, error) {
		return controlserver.Open(controlserver.Config{
			Client: n.Control, FS: n.environment.IndexFS, Directory: filepath.Join(n.self.IndexDirectory, ControlStoreDirectory),
			SiteNames: [cluster.SiteCount]string(n.cluster.SiteNames()), Settings: settings, AccessKeys: n.buildInitialKeys(),
			MemTableBytes: n.environment.MemTableBytes, MaxLogBytes: n.environment.MaxLogBytes, DriveWitness: n.storeWitness,
			Observer: n.controlBackup, ListWitnessNodes: n.listWitnessNodes, KeepsWitnesses: n.keepsWitnesses, AsyncWitnesses: witnessDirectory{n.Control},
			Drives:        n.Drives,
			GetMasterKey:  n.getMasterKey,
			KeyArchive:    n.controlBackup,
			FlushGroupLog: n.controlBackup.FlushGroupLog,
			FenceGroup:    repair.NewGroupFencer(n.Drives, n.Control).FenceGroup,
			Logger:        n.logger, Registerer: registerer, FaultHook: n.environment.Hook,
		})
	})
	n.addCloser(n.controlStore.Close)
	return nil
}

// ControlServer returns the control store, or nil if the node lacks the role or the store did not open.
func (n *Node) ControlServer() *controlserver.Server {
	store, _ := n.controlStore.Load()
	return store.server
}

func (n *Node) startIndex() {
	n.indexStore = superviseStore(n, IndexStoreDirectory, func(registerer prometheus.Registerer) (*indexserver.Server, error) {
		owner, err := n.identity.AdmitStore()
		if err != nil {
			return nil, err
		}
		server, err := indexserver.Open(indexserver.Config{
			Transport: n.Transport, Source: n.Control, MarkBootstrapped: n.Control.MarkIndexBootstrapped,
			FS: n.environment.IndexFS, Directory: filepath.Join(n.self.IndexDirectory, IndexStoreDirectory), Owner: owner,
			CacheBytes: n.divideMemory(blockCacheDivisor), MaxLogBytes: n.environment.MaxLogBytes, DriveWitness: n.storeWitness,
			Observer: n.indexBackup, ListWitnessNodes: n.listWitnessNodes, KeepsWitnesses: n.keepsWitnesses, AsyncWitnesses: witnessDirectory{n.Control},
			IsTimeKnown:   n.Control.IsTimeConfirmed,
			FindTimeEpoch: n.Control.FindTimeEpoch,
			MemTableBytes: cmp.Or(n.environment.MemTableBytes, uint64(min(n.divideMemory(memTableDivisor), maxMemTableBytes))),
			Now:           n.Control.Now, Logger: n.logger, Registerer: registerer, FaultHook: n.environment.Hook,
		})
		if err == nil {
			n.indexStoreReport.Store(describeIndexStore(server.Host()))
		}
		return server, err
	})
	n.addCloser(n.indexStore.Close)
	n.startRangeJobs()
}

// IndexServer returns the index store, or nil if the node lacks the role or the store has failed.
func (n *Node) IndexServer() *indexserver.Server {
	store, _ := n.indexStore.Load()
	return store.server
}

// upgradeLabel ends the adoption of an earlier release's stores, if all stores of the node are open.
func (n *Node) upgradeLabel() {
	isControlClosed := n.controlStore != nil && n.ControlServer() == nil
	isIndexClosed := n.indexStore != nil && n.IndexServer() == nil
	if n.self.IndexDirectory == "" || isControlClosed || isIndexClosed {
		return
	}
	if err := n.identity.UpgradeLabel(); err != nil {
		n.logger.Warn("upgrade the label of the index directory; the next start tries again", "error", err)
	}
}

// startRunner returns the runner that the roles share. It is closed with the role that calls it last.
func (n *Node) startRunner() *maintenance.Runner {
	if n.runner == nil {
		n.runner = maintenance.NewRunner(maintenance.Dependencies{
			NodeID: n.self.ID(), Source: n.Control, Table: n.Control, Index: n.Index, Clock: n.Control, Logger: n.logger, Registerer: n.registry,
			JobFailures: &n.jobFailures,
		})
	}
	n.addCloser(n.runner.Close)
	return n.runner
}

func (n *Node) startRangeJobs() {
	store := rangejob.Store{Runner: n.startRunner(), GetHost: func() *replication.Host {
		if server := n.IndexServer(); server != nil {
			return server.Host()
		}
		return nil
	}}
	audit.Start(store, n.Transport, n.Control)
	expiry.Start(store)
}

func (n *Node) startStorage() {
	n.goroutines.Go(func() { n.storedDrives.Store(new(drive.ReadStoredIDs(n.environment.Drives))) })
	n.driveService = drive.NewService(drive.Config{
		OmitsDeviceIDs: n.cluster.Development != nil,
		Transport:      n.Transport, Source: n.Control, Directories: n.environment.Drives, Logger: n.logger, Registerer: n.registry,
	})
	n.storeWitness.SetService(n.driveService)
	drive.ServeRecoveryAccess(n.Transport, n.environment.Drives)
	dependencies := n.buildExtentDependencies("background")
	repackReader := n.startReader(reader.Config{Dependencies: dependencies, Background: true, Class: drive.ClassRepack})
	reader := n.startReader(reader.Config{Dependencies: dependencies, Background: true})
	n.packer = packer.New(dependencies, n.writerID)
	runner := n.startRunner()
	rewriter := repack.NewRewriter(runner, repackReader, n.packer, repack.ComputeLimits(int64(n.self.MemoryLimit)), n.environment.Hook)
	logProgress := maintenance.NewLogProgress(admin.NewLogSurveyor(n.Control, n.Transport))
	gc.Start(runner, gc.Config{
		Drives: n.Drives, Reader: reader, Rewriter: rewriter, LeaseRewrite: n.Control.LeaseRewrite, Hook: n.environment.Hook,
		QuarantineFile: n.driveService.NewQuarantineFile("stray"), ErasureReports: &n.erasureReports, LogProgress: logProgress,
	})
	scrubber := scrub.Start(scrub.Config{
		NodeID: n.self.ID(), Source: n.Control, Table: n.Control, Drives: n.Drives, Reader: reader,
		Now: n.Control.Now, Logger: n.logger, Registerer: n.registry,
	})
	n.addCloser(scrubber.Close)
	n.repairService = repair.Start(repair.Config{
		Transport: n.Transport, Source: n.Control, Table: n.Control, Reader: reader, Sealer: seal.New(dependencies),
		QuarantineFile: n.driveService.NewQuarantineFile("moved"), ErasureReports: &n.erasureReports, LogProgress: logProgress,
		Clock: n.Control, Logger: n.logger, Registerer: n.registry, Hook: n.environment.Hook,
	})
	n.addCloser(n.repairService.Close)
}

func (n *Node) startGateway() error {
	listener, err := n.listen("s3_address", n.self.S3Address)
	if err != nil {
		return err
	}
	dependencies := n.buildExtentDependencies("client")
	dependencies.Flow = n.flowPolicy
	buckets := budgetedBuckets{n.Control, n.Control.Map, computeBucketBudget(int64(n.self.MemoryLimit))}
	keys := &keyring.Cache{Source: n.Control, GetMasterKey: n.getMasterKey}
	n.Store = object.NewStore(object.Config{
		Source: n.Control, Extents: n.Control, Buckets: buckets, Keys: keys, Index: n.Index, Registerer: n.registry,
		Writer:      n.startWriter(writer.Config{Dependencies: dependencies, WriterID: n.writerID}),
		Reader:      n.startReader(reader.Config{Dependencies: dependencies, CacheBytes: n.divideMemory(recordCacheDivisor)}),
		BufferBytes: n.divideMemory(objectBufferDivisor), WaitForTime: n.Control.WaitForTime, Hook: n.environment.Hook,
		ReadConfirmedTime: n.Control.ReadConfirmedTime,
	})
	n.SystemBucket = systembucket.New(n.Store)
	n.Destinations = &destination.Registry{Source: n.Control, Keys: keys}
	n.startConfigurationRetries()
	n.startFeeds()
	replicator, inventories := n.newReplicator(buckets), n.newInventories(buckets)
	n.startJobs(n.Feeds.ListJobs, n.newDeliverer().ListJobs, replicator.ListJobs, inventories.ListJobs)
	n.startFeedCleaner()
	options := s3.Options{
		Feeds: n.Feeds, IsStopping: n.isStopping.Load, Replicator: replicator, Inventories: inventories,
		Store: n.Store, Keys: keys, Source: n.Control, Buckets: buckets, Region: n.cluster.Region, TLS: n.tlsConfig, Recorder: &n.traceRecorder,
		CheckAuthority: n.Control.Refusal, IsTimeKnown: n.Control.IsTimeKnown, IsTimeConfirmed: n.Control.IsTimeConfirmed, ListSiteTimes: n.Control.ListSiteTimes,
		MaxConnections: int(n.cluster.S3.MaxConnections), DescriptorLimit: readDescriptorLimit(), MemoryLimit: int64(n.self.MemoryLimit), Flow: n.flowPolicy,
		Now: n.Control.Now, ReadMaxMeasuredMs: n.Control.ReadMaxMeasuredMs, Logger: n.logger, Registerer: n.registry,
		ConfirmRights: n.Control.ConfirmRights, CheckControl: n.Control.HeartbeatError,
		ConfirmArchive: n.Control.ConfirmArchive, IdentityClient: destination.NewHTTPClient(n.environment.DialExternal),
	}
	if n.cluster.S3.Domain != "" {
		options.Domains = []string{n.cluster.S3.Domain}
	}
	n.s3Server = s3.NewServer(options)
	n.serve(listener, n.s3Server.Serve)
	n.addCloser(func() { _ = n.s3Server.Close() }) // fails only for a listener that is already closed
	return nil
}

func (n *Node) newFlowPolicy() *flow.Policy {
	flowConfig := flow.DefaultConfig()
	flowConfig.Stripes.MaxFillQueueBytes = int(n.divideMemory(fillQueueDivisor))
	return flow.NewPolicy(flowConfig, n.registry)
}

// buildExtentDependencies labels the metrics with origin, because a node has two readers and writers.
func (n *Node) buildExtentDependencies(origin string) extent.Dependencies {
	return extent.Dependencies{
		Source: n.Control, Table: n.Control, Drives: n.Drives, Peers: n.peers, Site: int(n.mapNode.Site), Logger: n.logger, Hook: n.environment.Hook,
		Registerer: prometheus.WrapRegistererWith(prometheus.Labels{"origin": origin}, n.registry),
	}
}

func (n *Node) startReader(config reader.Config) *reader.Reader {
	reader := reader.New(config)
	n.addCloser(reader.Close)
	return reader
}

func (n *Node) startWriter(config writer.Config) *writer.Writer {
	writer := writer.New(config)
	n.writer = writer
	n.addCloser(func() {
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		_ = writer.Close(ctx) // recovery seals the extents that stay open
	})
	return writer
}
