package backup

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// LogInterval separates the writes of a store's change log. Each is one stripe for all groups that it leads.
	LogInterval = 2 * time.Second
	// exchangeTimeout bounds the wait for the other voters' coverage.
	exchangeTimeout = time.Second
)

// Config configures a Service.
type Config struct {
	archive.WriterConfig
	Schema    Schema
	Transport *rpc.Transport
	Clock     maintenance.Clock
	// Cipher is set for control, and nil for the index.
	Cipher *SecretCipher
	// MaxBufferedBytes bounds the changes that wait for the log.
	MaxBufferedBytes int
	// RequestCheckpoints is set for control, whose leader also ends the retention of recovery extents.
	RequestCheckpoints func(ctx context.Context) error
}

// Service writes the change log and the checkpoints of the groups that one store leads. It implements
// replication.ChangeObserver, and serves the store's hosts one after another.
type Service struct {
	*tracker
	config Config
	// Each writer belongs to one job of Run.
	logWriter                 *archive.Writer
	rowWriter, manifestWriter *sharedWriter
	startTime                 time.Time
	// encodingBuffers holds values of type *[]byte.
	encodingBuffers sync.Pool

	logBytes, checkpointBytes, checkpoints, failures prometheus.Counter
}

// NewService returns a Service, which works only while a host runs it.
func NewService(config Config) *Service {
	config.Dependencies = config.ApplyDefaults()
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{
			Name: "tristore_backup_" + name, Help: help, ConstLabels: prometheus.Labels{"store": config.Schema.Store},
		})
	}
	return &Service{
		tracker:         newTracker(config.MaxBufferedBytes, config.Clock.Now),
		config:          config,
		logWriter:       archive.NewWriter(config.WriterConfig, config.Schema.LogKind),
		rowWriter:       newSharedWriter(config.WriterConfig, cluster.CheckpointExtent),
		manifestWriter:  newSharedWriter(config.WriterConfig, cluster.CatalogExtent),
		startTime:       time.Now(),
		encodingBuffers: sync.Pool{New: func() any { return new([]byte) }},
		logBytes:        newCounter("log_bytes_total", "Bytes written to the change log, before compression."),
		checkpointBytes: newCounter("checkpoint_bytes_total", "Bytes of rows written to checkpoints, before compression."),
		checkpoints:     newCounter("checkpoints_total", "Checkpoints that were written and read back."),
		failures:        newCounter("failures_total", "Steps of the metadata backup that failed and will be repeated."),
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

// ObserveChanges implements replication.ChangeObserver.
func (s *Service) ObserveChanges(descriptor *replication.Descriptor, index uint64, changes iter.Seq[replication.Change]) {
	encoded := s.encodingBuffers.Get().(*[]byte)
	defer s.encodingBuffers.Put(encoded)
	*encoded = (*encoded)[:0]
	for change := range changes {
		*encoded = s.AppendRow(*encoded, change)
	}
	if len(*encoded) > 0 {
		s.addBatch(descriptor, index, bytes.Clone(*encoded), s.config.Clock.Now().UnixMilli())
	}
}

// Run implements replication.ChangeObserver.
func (s *Service) Run(ctx context.Context, host *replication.Host) {
	s.loadNotes(host)
	method := s.config.Schema.exchangeMethod
	method.Handle(s.config.Transport, func(_ context.Context, request *backuppb.CoverageList) (*backuppb.CoverageList, error) {
		return &backuppb.CoverageList{Groups: s.mergeCoverage(request.Groups...)}, nil
	})
	defer method.Unregister(s.config.Transport)
	var jobs sync.WaitGroup
	jobs.Go(func() { s.repeatStep(ctx, "write the change log", func() error { return s.writeLog(ctx, host) }) })
	jobs.Go(func() { s.repeatStep(ctx, "write checkpoints", func() error { return s.writeCheckpoints(ctx, host) }) })
	if s.config.RequestCheckpoints != nil {
		r := &retention{config: s.config, host: host, manifests: map[uint64][]*backuppb.Manifest{}}
		jobs.Go(func() {
			s.repeatStep(ctx, "end the retention of recovery extents", func() error { return r.runIfDue(ctx) })
		})
	}
	jobs.Wait()
	s.updateReplicas(nil) // A closed store leads nothing, and reports no lag.
}

// loadNotes ignores what it cannot read, which costs a checkpoint at most.
func (s *Service) loadNotes(host *replication.Host) {
	notes, _ := host.ReadNotes()
	for _, note := range notes {
		coverage := &backuppb.Coverage{}
		if coverage.UnmarshalVT(note) == nil {
			s.mergeCoverage(coverage)
		}
	}
}

// repeatStep runs step every LogInterval while the cluster can store recovery extents. It logs the first
// of consecutive failures.
func (s *Service) repeatStep(ctx context.Context, task string, step func() error) {
	var previousErr error
	for timing.Sleep(ctx, LogInterval) {
		clusterMap := s.config.Source.Map()
		if !clusterMap.Supports(release.MetadataRecovery) || len(clusterMap.Groups) == 0 || !s.config.Clock.IsTimeKnown() {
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
	if notes := s.updateReplicas(host.ListReplicas()); len(notes) > 0 {
		if err := host.WriteNotes(notes); err != nil {
			return err
		}
	}
	// Another voter may know that the changes are in the log.
	s.exchangeCoverage(s.selectLedGroups((*group).lacksChanges)).Wait()
	// The seal comes first, so that an extent that has just lost a drive stays complete.
	sealErr := s.logWriter.SealDueExtents(ctx, s.computeMaxExtentAge())
	return errors.Join(sealErr, s.appendChanges(ctx))
}

func (s *Service) appendChanges(ctx context.Context) error {
	set, statements := s.planChangeSet()
	if len(statements) == 0 {
		return nil
	}
	message, err := set.MarshalVT()
	if err != nil {
		return err
	}
	if _, err := s.logWriter.Append(ctx, ChangesLabel, message); err != nil {
		return err
	}
	s.logBytes.Add(float64(len(message)))
	s.publishCoverage(statements...)
	return nil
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
		if nodeID == s.config.Transport.NodeID() {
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
