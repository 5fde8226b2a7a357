package drive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/internal/worker"
)

const (
	// CheckInterval is the period with which every drive directory is examined.
	CheckInterval = 2 * time.Second

	defaultMaxOpenFiles    = 8192
	maxDefaultReserveBytes = 2 << 30
)

var errServiceClosed = errors.New("storage service is closed")

// Config configures a Service.
type Config struct {
	Transport *rpc.Transport
	Source    cluster.Source
	// Directories has one filesystem for each configured drive directory.
	Directories []drivefs.FS
	// ReserveBytes is the space on each drive that client writes leave available. Zero selects 5% of
	// the capacity, at most 2 GiB.
	ReserveBytes int64
	// MaxOpenFiles bounds the shard files that stay open between writes. Zero selects 8192.
	MaxOpenFiles int
	// OmitsDeviceIDs is set in a development cluster, whose drives share a device by design.
	OmitsDeviceIDs bool
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// Service serves the drives of one node.
type Service struct {
	environment
	directories []*directory
	lifetime    context.Context
	stop        context.CancelFunc
	// hasCommittedMap is set before the first drive opens.
	hasCommittedMap atomic.Bool

	mutex    sync.RWMutex
	drives   map[uint64]*drive
	isClosed bool
}

// NewService registers the RPC handlers. It opens the drives, and formats the empty ones, once
// config.Source has read the committed map, which names the cluster and holds the fences that were
// acknowledged for closed drives. If Source has a map already and control answers, the drives are open
// when it returns. A bad directory is reported, and is never an error.
func NewService(config Config) *Service {
	config.MaxOpenFiles = cmp.Or(config.MaxOpenFiles, defaultMaxOpenFiles)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	ctx, stop := context.WithCancel(context.Background())
	s := &Service{
		environment: environment{config: config, metrics: newMetrics(config.Registerer)},
		lifetime:    ctx, stop: stop, drives: map[uint64]*drive{},
	}
	s.writerPool = worker.NewPool(ctx, &s.goroutines)
	for _, filesystem := range config.Directories {
		s.directories = append(s.directories, &directory{service: s, filesystem: filesystem})
	}
	s.registerHandlers()
	hasMap, opened := config.Source.Map().Version > 0, make(chan struct{})
	s.goroutines.Go(func() { s.monitorDirectories(ctx, opened) })
	if hasMap {
		waitForChecks(opened)
	}
	return s
}

// waitForChecks waits for one CheckInterval at most, because a drive may hang.
func waitForChecks(finished ...<-chan struct{}) {
	timeout := time.NewTimer(CheckInterval)
	defer timeout.Stop()
	for _, channel := range finished {
		select {
		case <-channel:
		case <-timeout.C:
			return
		}
	}
}

// monitorDirectories closes opened after the first check of the directories.
func (s *Service) monitorDirectories(ctx context.Context, opened chan<- struct{}) {
	if !s.waitForCommittedMap(ctx) {
		return
	}
	s.hasCommittedMap.Store(true)
	ticker := time.NewTicker(CheckInterval)
	defer ticker.Stop()
	waitForChecks(s.startChecks()...)
	close(opened)
	for {
		select {
		case <-ticker.C:
			s.startChecks()
		case <-ctx.Done():
			return
		}
	}
}

// AwaitsCommittedMap reports that no drive has been opened, and none will be until control answers with a quorum.
func (s *Service) AwaitsCommittedMap() bool { return !s.hasCommittedMap.Load() }

// waitForCommittedMap returns false if ctx ends first.
func (s *Service) waitForCommittedMap(ctx context.Context) bool {
	for {
		changed := s.config.Source.MapChanged()
		if m, err := s.config.Source.RefreshMap(ctx); err == nil && m.Version > 0 {
			return true
		}
		if !timing.WaitForWakeup(ctx, CheckInterval, changed) {
			return false
		}
	}
}

func (s *Service) startChecks() (finished []<-chan struct{}) {
	for _, configured := range s.directories {
		finished = append(finished, configured.startCheck())
	}
	return finished
}

// Reports returns the state of the configured directories, without I/O. It omits those that have not
// been examined yet.
func (s *Service) Reports() []*clusterpb.DriveReport {
	reports := make([]*clusterpb.DriveReport, 0, len(s.directories))
	for _, configured := range s.directories {
		if report := configured.buildReport(); report != nil {
			reports = append(reports, report)
		}
	}
	return reports
}

func (s *Service) findDrive(driveID uint64) (*drive, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if found := s.drives[driveID]; found != nil {
		return found, nil
	}
	return nil, fmt.Errorf("%w: node has no drive %016x", ErrUnavailable, driveID)
}

// addDrive makes a drive available to requests, in place of a failed one with the same ID.
func (s *Service) addDrive(opened *drive) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return errServiceClosed
	}
	if other := s.drives[opened.driveID]; other != nil && !other.isQuiescent() {
		return fmt.Errorf("directory %s holds drive %016x, which is in use at %s", opened.filesystem.Path(), opened.driveID, other.filesystem.Path())
	}
	s.drives[opened.driveID] = opened
	return nil
}

// Close fails all further requests with ErrUnavailable, waits for running writes and closes the files.
// Close the transport first, which waits for running reads.
func (s *Service) Close() {
	s.mutex.Lock()
	s.isClosed = true
	s.stop()
	for _, opened := range s.drives {
		_ = opened.fail(errServiceClosed)
	}
	s.mutex.Unlock()
	s.goroutines.Wait()
}
