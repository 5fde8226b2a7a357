package backup

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	// LogInterval separates the writes of a store's change log. Each is one stripe for all groups that it leads.
	LogInterval = 2 * time.Second
	// exchangeTimeout bounds the wait for the other voters' coverage.
	exchangeTimeout = time.Second
	// confirmationTimeout bounds the time for which a group without a quorum delays the log of the others.
	confirmationTimeout = 500 * time.Millisecond
	// finalSealTimeout bounds the time for which sealAllExtents delays the reopening of a failed store.
	finalSealTimeout = 2 * time.Second
)

// Config configures a Service.
type Config struct {
	archive.WriterConfig
	Schema    Schema
	Transport *rpc.Transport
	Clock     maintenance.Clock
	// Nodes are those of the cluster file. Like GetClusterID, they are known without control.
	Nodes        []*clusterpb.Node
	GetClusterID func() uint64
	// Cipher is set for control, and nil for the index.
	Cipher *SecretCipher
	// MaxBufferedBytes bounds the changes that wait for the log, in memory and in the store.
	MaxBufferedBytes int
	// RequestCheckpoints is set for control, whose leader also ends the retention of recovery extents.
	RequestCheckpoints func(ctx context.Context) error
	// RecordFork is set together with RequestCheckpoints.
	RecordFork func(ctx context.Context) error
}

// Service writes the change log and the checkpoints of the groups that one store leads. It implements
// replication.ChangeObserver, and serves the store's hosts one after another.
type Service struct {
	*tracker
	config Config
	// Each writer belongs to one job of Run.
	logWriter                 *archive.Writer
	rowWriter, manifestWriter *sharedWriter
	// encodingBuffers holds values of type *[]byte.
	encodingBuffers sync.Pool
	// storeSemaphore orders the calls of storeBuffer. Unlike a mutex, a channel lets a simulated clock advance.
	storeSemaphore chan struct{}
	agreements     agreementTable
	// runningHost is the argument of the current call of Run, or nil.
	runningHost atomic.Pointer[replication.Host]
	// flushRequests starts the next write of the log before its interval ends.
	flushRequests chan struct{}
	// checkpointWakeups does the same for the checkpoints, whose job also serves keyRingRequests.
	checkpointWakeups chan struct{}
	keyRingRequests   chan keyRingRequest

	logBytes, checkpointBytes, checkpoints, failures prometheus.Counter
}

// NewService returns a Service, which works only while a host runs it.
func NewService(config Config) *Service {
	config.Dependencies = config.ApplyDefaults()
	config.IsErasureDue = func(row *clusterpb.Extent) bool {
		return config.Source.Map().IsErasureDue(row, config.Clock.Now().UnixMilli())
	}
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{
			Name: "tristore_backup_" + name, Help: help, ConstLabels: prometheus.Labels{"store": config.Schema.Store},
		})
	}
	logWriter := archive.NewWriter(config.WriterConfig, config.Schema.LogKind)
	logWriter.MayUseReserve = true // Quarantines wait for the log, so a full cluster frees no space without it.
	return &Service{
		tracker:           newTracker(config.MaxBufferedBytes, config.Clock.Now),
		config:            config,
		logWriter:         logWriter,
		rowWriter:         newSharedWriter(config.WriterConfig, cluster.CheckpointExtent),
		manifestWriter:    newSharedWriter(config.WriterConfig, cluster.CatalogExtent),
		storeSemaphore:    make(chan struct{}, 1),
		flushRequests:     make(chan struct{}, 1),
		checkpointWakeups: make(chan struct{}, 1),
		keyRingRequests:   make(chan keyRingRequest, 1),
		encodingBuffers:   sync.Pool{New: func() any { return new([]byte) }},
		logBytes:          newCounter("log_bytes_total", "Bytes written to the change log, before compression."),
		checkpointBytes:   newCounter("checkpoint_bytes_total", "Bytes of rows written to checkpoints, before compression."),
		checkpoints:       newCounter("checkpoints_total", "Checkpoints that were written and read back."),
		failures:          newCounter("failures_total", "Steps of the metadata backup that failed and will be repeated."),
	}
}

// Schema returns that of the store.
func (s *Service) Schema() Schema { return s.config.Schema }

// AppendRow appends the stored form of change, unless the schema omits its row.
func (s *Service) AppendRow(encoded []byte, change replication.Change) []byte {
	if s.config.Schema.isOmitted(change.Key) {
		return encoded
	}
	if change.Kind == replication.ChangeSet {
		change.Value = s.config.Cipher.EncryptRow(change.Key, change.Value)
	}
	return AppendChange(encoded, change)
}

// Run implements replication.ChangeObserver.
func (s *Service) Run(ctx context.Context, host *replication.Host) {
	s.runningHost.Store(host)
	defer s.runningHost.Store(nil)
	s.config.Schema.digestMethod.Handle(s.config.Transport, s.handleDigestReport)
	defer s.config.Schema.digestMethod.Unregister(s.config.Transport)
	s.config.Schema.changeDigestMethod.Handle(s.config.Transport, func(ctx context.Context, request *backuppb.AppliedDigestList) (*backuppb.AppliedDigestList, error) {
		return readChangeDigests(ctx, host, request), nil
	})
	defer s.config.Schema.changeDigestMethod.Unregister(s.config.Transport)
	method := s.config.Schema.exchangeMethod
	method.Handle(s.config.Transport, func(_ context.Context, request *backuppb.CoverageList) (*backuppb.CoverageList, error) {
		return &backuppb.CoverageList{Groups: s.removeUnverifiedCoverage(s.mergeCoverage(request.Groups...))}, nil
	})
	defer method.Unregister(s.config.Transport)
	var jobs sync.WaitGroup
	jobs.Go(func() {
		s.repeatStep(ctx, "write the change log", s.flushRequests, func() error { return s.writeLog(ctx, host) })
	})
	jobs.Go(func() {
		s.repeatStep(ctx, "write checkpoints", s.checkpointWakeups, func() error { return s.writeCheckpoints(ctx, host) })
	})
	jobs.Go(func() { s.recordLateLogs(ctx) })
	if s.config.Schema.Store == IndexStore { // Control has no changes while it is unavailable.
		jobs.Go(func() {
			s.repeatStep(ctx, "allocate spare log extents", nil, func() error { return s.logWriter.RefillSpares(ctx, s.config.Clock.Now()) })
		})
	}
	if s.config.RequestCheckpoints != nil {
		r := &retention{config: s.config, host: host, manifests: map[uint64][]*backuppb.Manifest{}}
		jobs.Go(func() {
			s.repeatStep(ctx, "end the retention of recovery extents", nil, func() error { return r.runIfDue(ctx) })
		})
	}
	jobs.Wait()
	s.updateReplicas(nil) // A closed store leads nothing.
	if host.Err() != nil {
		s.sealAllExtents(context.WithoutCancel(ctx))
	}
}

// sealAllExtents makes one attempt to seal the extents of a failed store, whose process keeps its writer lease. After an
// error, the next call of Run seals them, or repair does once their epoch is collectable.
func (s *Service) sealAllExtents(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, finalSealTimeout)
	defer cancel()
	err := errors.Join(s.logWriter.SealDueExtents(ctx, 0), s.rowWriter.SealDueExtents(ctx, 0), s.manifestWriter.SealDueExtents(ctx, 0), s.logWriter.SealSpares(ctx))
	if err != nil {
		s.config.Logger.Warn("the recovery extents of a failed store were not sealed", "store", s.config.Schema.Store, "error", err)
	}
}

// repeatStep runs step every LogInterval and for each of requests, which may be nil, while the cluster can store
// recovery extents. It logs the first of consecutive failures.
func (s *Service) repeatStep(ctx context.Context, task string, requests <-chan struct{}, step func() error) {
	var previousErr error
	for {
		select {
		case <-time.After(LogInterval):
		case <-requests:
		case <-ctx.Done():
			return
		}
		clusterMap := s.config.Source.Map()
		if len(clusterMap.Groups) == 0 || !s.config.Clock.IsTimeKnown() {
			continue
		}
		err := step()
		if err != nil && ctx.Err() == nil {
			s.failures.Inc()
			if previousErr == nil {
				s.config.Logger.Warn("a step of the metadata backup failed and will be repeated", "store", s.config.Schema.Store, "task", task, "error", err)
			}
		}
		previousErr = err
	}
}

func (s *Service) writeLog(ctx context.Context, host *replication.Host) error {
	s.updateReplicas(host.ListReplicas())
	if err := s.storeBuffer(host); err != nil {
		return err
	}
	s.exchangeCoverage(s.selectGroups((*group).isFollowerOutdated))
	s.exchangeCoverage(s.selectLedGroups((*group).isLeaderOutdated)).Wait()
	// The seal comes first, so that an extent that has just lost a drive stays complete.
	sealErr := s.logWriter.SealDueExtents(ctx, s.computeMaxExtentAge())
	return errors.Join(sealErr, s.appendChanges(ctx, host))
}

// confirmGroups returns the current cluster time for each of groupIDs whose local replica has applied all earlier commits.
func (s *Service) confirmGroups(ctx context.Context, host *replication.Host, groupIDs []uint64) (completeTimes map[uint64]int64) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	nowMs := s.config.Clock.Now().UnixMilli()
	type outcome struct {
		groupID uint64
		err     error
	}
	outcomes := make(chan outcome, len(groupIDs))
	for _, groupID := range groupIDs {
		host.ReadIndexAsync(groupID, func(err error) { outcomes <- outcome{groupID, err} })
	}
	completeTimes = map[uint64]int64{}
	for range groupIDs {
		select {
		case result := <-outcomes:
			if result.err == nil {
				completeTimes[result.groupID] = nowMs
			}
		case <-ctx.Done():
			return completeTimes
		}
	}
	return completeTimes
}

func (s *Service) appendChanges(ctx context.Context, host *replication.Host) error {
	s.agreeOnChanges(ctx, host, s.confirmGroups(ctx, host, s.selectGroups(s.needsLink)))
	write := s.planLogWrite()
	if len(write.set.Links) == 0 {
		return nil
	}
	for groupID, link := range write.leaderLinks {
		link.Leadership = s.describeLeadership(host, groupID)
	}
	oldestMs := s.config.Clock.Now().UnixMilli()
	for _, batch := range write.set.Batches {
		oldestMs = min(oldestMs, batch.TimeMs)
	}
	s.setOldestDataTime(oldestMs, s.logWriter)
	clusterMap := s.config.Source.Map()
	write.set.MapVersion = clusterMap.Version
	write.set.ForkVersion = clusterMap.Header.ForkVersion
	write.set.TimeEpoch, write.set.WrittenMs = s.readWriteTime(clusterMap)
	message := encodeMessage(write.set)
	if _, err := s.logWriter.Append(ctx, ChangesLabel, message); err != nil {
		return err
	}
	s.logBytes.Add(float64(len(message)))
	s.finishLogWrite(write)
	s.publishCoverage(write.statements...)
	return nil
}

// setOldestDataTime makes an erasure that began after timeMs cover the next messages of writers.
func (s *Service) setOldestDataTime(timeMs int64, writers ...*archive.Writer) {
	for _, writer := range writers {
		writer.SetOldestDataTime(timeMs)
	}
}

// publishCoverage records statements, and sends them to the other voters without waiting.
func (s *Service) publishCoverage(statements ...*backuppb.Coverage) {
	var groupIDs []uint64
	for _, coverage := range s.mergeCoverage(statements...) {
		groupIDs = append(groupIDs, coverage.GroupId)
	}
	s.exchangeCoverage(groupIDs)
}

// exchangeCoverage starts one call to each other store of the groups, and merges the responses.
func (s *Service) exchangeCoverage(groupIDs []uint64) (calls *sync.WaitGroup) {
	calls = &sync.WaitGroup{}
	for nodeID, groups := range s.listCoverageByVoter(groupIDs) {
		if groups = s.removeUnverifiedCoverage(groups); len(groups) == 0 || nodeID == s.config.Transport.NodeID() {
			continue
		}
		calls.Add(1)
		s.config.Schema.exchangeMethod.CallAsync(s.config.Transport, nodeID, rpc.LaneRaft, &backuppb.CoverageList{Groups: groups}, rpc.Payload{}, exchangeTimeout,
			func(response *backuppb.CoverageList, _ rpc.Payload, _ error) {
				s.mergeCoverage(response.GetGroups()...)
				calls.Done()
			})
	}
	return calls
}
