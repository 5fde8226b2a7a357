// Package writer packs records into stripes, and writes them to the drives of open extents.
package writer

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/peerhealth"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// activeCheckInterval is how often a Writer with unfinished or degraded work looks for stalls.
	activeCheckInterval = 100 * time.Millisecond
	// queueTimeout is how long a record waits while its stream acknowledges nothing.
	queueTimeout = 8 * time.Second
)

// Config configures a Writer.
type Config struct {
	extent.Dependencies
	WriterID uint64
}

func (c *Config) assessGroup(clusterMap *cluster.Map, driveIDs []uint64) peerhealth.Assessment {
	return c.Peers.AssessGroup(peerhealth.ClientAppend, clusterMap, driveIDs)
}

func (c *Config) selectGeometry(clusterMap *cluster.Map, driveIDs []uint64) (erasure.Geometry, int) {
	return extent.SelectGeometry(clusterMap, len(driveIDs), c.assessGroup(clusterMap, driveIDs))
}

// Writer packs the records of concurrent uploads into stripes.
//
// A record waits in the queue of a stream until the batching policy closes a stripe. The stripe gets
// its position in the stream's open extent under the mutex, and is encoded and sent by a goroutine of
// its own. The drives' answers acknowledge stripes in order. If a stripe can no longer be acknowledged,
// its records and those of all later stripes return to the queue, and the extent is sealed before it.
type Writer struct {
	config  Config
	pool    *extentPool
	metrics writerMetrics

	sealContext context.Context // Of seals, which continue during Close.
	cancelSeals context.CancelFunc
	cancelLoops context.CancelFunc
	loops       sync.WaitGroup
	tasks       sync.WaitGroup
	wakeup      chan struct{}

	mutex        sync.Mutex // Acquired before the pool's.
	isClosed     bool
	isActive     bool // The maintenance loop runs every activeCheckInterval.
	small, bulk  stream
	resumeTime   time.Time // When a record last found both streams idle.
	uploads      *flow.UploadCounter
	extents      map[*openExtent]struct{} // Those that may still acknowledge a record.
	leaseHolders map[*Upload]struct{}     // The uploads that have an acknowledged stripe.
	encoders     map[erasure.Geometry]*erasure.Encoder
	// silenceEndTime is zero unless the last read of extents' rows has failed.
	silenceEndTime time.Time
	// readBudgetTime is when a whole burst of such reads is available again.
	readBudgetTime time.Time
}

// New starts a Writer. It does not wait for control.
func New(config Config) *Writer {
	config.Dependencies = config.ApplyDefaults()
	w := &Writer{
		config:       config,
		wakeup:       make(chan struct{}, 1),
		extents:      map[*openExtent]struct{}{},
		leaseHolders: map[*Upload]struct{}{},
		encoders:     map[erasure.Geometry]*erasure.Encoder{},
	}
	w.metrics = newWriterMetrics(config.Registerer)
	w.pool = &extentPool{
		config:    config,
		onChange:  func() { timing.Notify(w.wakeup) },
		onDiscard: w.sealUnusedExtent,
		wakeup:    make(chan struct{}, 1),
	}
	policy := config.Flow
	w.small = stream{writer: w, batcher: policy.NewStripeBatcher(false), linkWindow: policy.NewLinkWindow(), limiter: policy.NewLimiter(policy.SmallWrites)}
	w.bulk = stream{writer: w, isBulk: true, batcher: policy.NewStripeBatcher(true), linkWindow: policy.NewLinkWindow(), limiter: policy.NewLimiter(policy.BulkWrites)}
	w.uploads = policy.NewUploadCounter()
	w.sealContext, w.cancelSeals = context.WithCancel(context.Background())
	loopContext, cancelLoops := context.WithCancel(w.sealContext)
	w.cancelLoops = cancelLoops
	w.loops.Go(func() { w.pool.run(loopContext) })
	w.loops.Go(func() { w.runMaintenance(loopContext) })
	w.loops.Go(func() { w.runRenewals(loopContext) })
	return w
}

// MinimumEpoch returns the lowest epoch that an upload of this Writer may still commit. It lags the
// current epoch by about renewalAge or the maximum age of an extent, whichever is longer.
func (w *Writer) MinimumEpoch() uint64 {
	epoch := w.config.Source.Map().Header.Epoch
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for upload := range w.leaseHolders {
		epoch = min(epoch, upload.epoch)
	}
	for extent := range w.extents {
		epoch = min(epoch, extent.row.Epoch)
	}
	return w.pool.limitEpoch(epoch)
}

// Backlog is the bytes that a Writer holds outside its windows.
type Backlog struct {
	QueuedBytes    int // Of records that are in no stripe yet.
	StragglerBytes int // Of unanswered units whose stripes are finished.
}

// MeasureBacklog returns the current Backlog.
func (w *Writer) MeasureBacklog() Backlog {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return Backlog{w.small.queuedBytes + w.bulk.queuedBytes, w.config.Peers.StragglerBytes()}
}

// Close fails unacknowledged records and seals the Writer's extents. If ctx ends first, the remaining
// extents are left to a recovery seal.
func (w *Writer) Close(ctx context.Context) error {
	defer context.AfterFunc(ctx, w.cancelSeals)()
	if ctx.Err() != nil {
		w.cancelSeals()
	}
	w.cancelLoops()
	w.loops.Wait()

	w.mutex.Lock()
	w.isClosed = true
	for extent := range w.extents {
		extent.abortLocked()
	}
	for _, stream := range w.listStreams() {
		stream.failQueuedLocked(func(*PendingRecord) bool { return true }, extent.ErrClosed)
		stream.stopTimerLocked()
	}
	w.pool.discard(func(allocation) bool { return true })
	w.mutex.Unlock()

	w.tasks.Wait()
	w.cancelSeals()
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("seal the extents of writer %#x: %w", w.config.WriterID, err)
	}
	return nil
}

func (w *Writer) listStreams() [2]*stream { return [2]*stream{&w.small, &w.bulk} }

// activateLocked makes the maintenance loop watch for stalls.
func (w *Writer) activateLocked() {
	if !w.isActive {
		w.isActive = true
		timing.Notify(w.wakeup)
	}
}

func (w *Writer) runMaintenance(ctx context.Context) {
	for ctx.Err() == nil {
		mapChanged := w.config.Source.MapChanged()
		timer := time.NewTimer(w.checkExtentsAndQueues(w.config.Source.Map()))
		select {
		case <-timer.C:
		case <-mapChanged:
		case <-w.wakeup:
		case <-ctx.Done():
		}
		timer.Stop()
	}
}

// checkExtentsAndQueues takes the decisions that no answer from a drive triggers, and returns when to run again.
func (w *Writer) checkExtentsAndQueues(clusterMap *cluster.Map) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delay := time.Hour
	for extent := range w.extents {
		delay = min(delay, extent.checkStateLocked(clusterMap))
	}
	for _, stream := range w.listStreams() {
		stream.recordStallLocked(time.Now())
		stream.shedBacklogLocked(time.Now())
		stream.dispatchLocked()
		stream.expireQueuedLocked()
		if !stream.isIdle() {
			delay = activeCheckInterval
		}
	}
	w.isActive = delay <= activeCheckInterval
	return w.config.Peers.LimitToSiteTimeout(max(delay, activeCheckInterval))
}

func (w *Writer) findEncoderLocked(geometry erasure.Geometry) *erasure.Encoder {
	if w.encoders[geometry] == nil {
		encoder, err := erasure.NewEncoder(geometry)
		if err != nil {
			panic(fmt.Sprintf("extent: selected geometry %v: %v", geometry, err))
		}
		w.encoders[geometry] = encoder
	}
	return w.encoders[geometry]
}
