package object

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"github.com/tristore/tristore/internal/checksum/md5batch"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/encryption/keyring"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/extent/writer"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/index"
)

// Crash and pause points of a PUT or a part upload.
const (
	PointAfterFirstRecord fault.Point = "put.after_first_record"
	PointAfterData        fault.Point = "put.after_data"
	PointBeforeCommit     fault.Point = "put.before_commit"
	PointAfterCommit      fault.Point = "put.after_commit"
)

// FaultPoints lists the points that this package reaches.
var FaultPoints = []fault.Point{PointAfterFirstRecord, PointAfterData, PointBeforeCommit, PointAfterCommit}

// stepTimeout bounds one index operation, or the write or read of one record. It exceeds a
// failover, so that clients see a delay and not an error.
const stepTimeout = 10 * time.Second

// DefaultBufferBytes is the default of Config.BufferBytes.
const DefaultBufferBytes = 256 << 20

// Config holds the dependencies of a Store.
type Config struct {
	Source  cluster.Source
	Extents cluster.ExtentTable
	Buckets cluster.BucketTable
	Index   *index.Client
	Writer  *writer.Writer
	Reader  *reader.Reader
	Keys    *keyring.Cache
	// BufferBytes bounds the object bytes that requests hold while the cluster works. Those that wait for
	// slow clients take up to as much again. Zero selects DefaultBufferBytes.
	BufferBytes int64
	// WaitForTime returns the cluster time, and blocks while that is unknown.
	WaitForTime func(context.Context) (time.Time, error)
	// ReadConfirmedTime returns a cluster time that a second clock has reached too, and the measured time at that instant.
	ReadConfirmedTime func(context.Context) (timeMs, measuredMs int64, err error)
	Hook              fault.Hook
	Registerer        prometheus.Registerer // May be nil.
}

// Store is a gateway's view of all objects. It is safe for concurrent use.
type Store struct {
	config         Config
	uploadMemory   *flow.Memory
	downloadMemory *flow.Memory
	// socketMemory bounds the large buffers of reads from and writes to clients.
	socketMemory *flow.MemoryPool
	md5Queue     *md5batch.Queue
	metrics      *uploadMetrics
	uploadCount  atomic.Int64 // Of the uploads in storeAndCommit.
	// The downloads of fast clients share fastWindowBytes of read-ahead.
	fastDownloadCount atomic.Int64
	fastWindowBytes   int64

	bucketDeletions singleflight.Group // By bucket ID.
}

// NewStore returns a Store, which has no background work.
func NewStore(config Config) *Store {
	if config.BufferBytes == 0 {
		config.BufferBytes = DefaultBufferBytes
	}
	quarter := config.BufferBytes / 4
	largeBytes := max(quarter/4, format.MaxRecordSize)
	return &Store{
		config:       config,
		uploadMemory: flow.NewMemory(flow.MemorySizes{Small: quarter, Large: largeBytes, Lookahead: quarter - largeBytes, Slow: quarter * 3 / 2}),
		// Downloads never wait for a large reservation: they read a shorter record range.
		downloadMemory: flow.NewMemory(flow.MemorySizes{Small: quarter, Lookahead: quarter, Slow: 2 * quarter}),
		socketMemory:   flow.NewMemoryPool(quarter / 4),
		md5Queue:       md5batch.NewQueue(),
		metrics:        newUploadMetrics(config.Registerer),
		// The rest of the lookahead pool remains for prefetches.
		fastWindowBytes: min(quarter*3/4, maxFastReadCount*smallRecordSize),
	}
}

// DeleteBucket deletes an empty bucket in the index and then in control. Incomplete uploads are dropped.
func (s *Store) DeleteBucket(ctx context.Context, bucketID uint64) error {
	return s.DeleteBucketIf(ctx, bucketID, nil)
}

// DeleteBucketIf is DeleteBucket unless checkConfiguration, which may be nil, returns an error. If that function reads
// a refreshed map, no ConfigureBucket succeeds between its last call and the deletion.
func (s *Store) DeleteBucketIf(ctx context.Context, bucketID uint64, checkConfiguration func() error) error {
	ctx, cancel := context.WithTimeout(ctx, 6*stepTimeout)
	defer cancel()
	incarnation, err := s.readReconciledIncarnation(ctx)
	if err != nil {
		return err
	}
	released, err := s.config.Index.DeleteBucketIf(ctx, bucketID, checkConfiguration)
	if err != nil {
		return translateError(err)
	}
	s.reportGarbage(released)
	if current, err := s.readReconciledIncarnation(ctx); err != nil || current != incarnation {
		return cmp.Or(err, errUnreconciledBuckets)
	}
	return s.config.Buckets.MarkBucketDeleted(ctx, bucketID)
}

// errUnreconciledBuckets refuses a deletion that could overlap index.Client.ReconcileBucket, which can reopen the bucket.
var errUnreconciledBuckets = fmt.Errorf("%w: a metadata recovery is reconciling the buckets", flow.ErrRangeUnavailable)

// readReconciledIncarnation returns the incarnation of the last metadata recovery, or errUnreconciledBuckets.
func (s *Store) readReconciledIncarnation(ctx context.Context) (uint64, error) {
	clusterMap, err := s.config.Source.RefreshMap(ctx)
	if err != nil {
		return 0, err
	}
	if cluster.GetRecoveryPhase(clusterMap.Header).IsUnfinished() {
		return 0, errUnreconciledBuckets
	}
	return clusterMap.Header.RecoveryIncarnation, nil
}

// callIndex runs one index operation on a bucket under the step timeout and translates its error.
func (s *Store) callIndex(ctx context.Context, bucketID uint64, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return s.scanIndex(ctx, bucketID, call)
}

// scanIndex is callIndex for a call of any number of steps, each of which has its own timeout.
func (s *Store) scanIndex(ctx context.Context, bucketID uint64, call func(context.Context) error) error {
	err := call(ctx)
	if errors.Is(err, index.ErrBucketDeleted) {
		if finishErr := s.waitForBucketDeletion(ctx, bucketID); finishErr != nil {
			return fmt.Errorf("%w: finish deletion of bucket %d: %w", flow.ErrControlUnavailable, bucketID, finishErr)
		}
	}
	return translateError(err)
}

// mutateIndex is callIndex for a mutation that introduces no locators.
func (s *Store) mutateIndex(ctx context.Context, bucketID uint64, mutate func(ctx context.Context, epoch uint64) (index.Released, error)) error {
	return s.callIndex(ctx, bucketID, func(ctx context.Context) error {
		released, err := mutate(ctx, s.config.Source.Map().Header.Epoch)
		s.reportGarbage(released)
		return err
	})
}

// waitForBucketDeletion shares one call of finishBucketDeletion among concurrent requests. That call outlives them.
func (s *Store) waitForBucketDeletion(ctx context.Context, bucketID uint64) error {
	results := s.bucketDeletions.DoChan(strconv.FormatUint(bucketID, 10), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 6*stepTimeout)
		defer cancel()
		return nil, s.finishBucketDeletion(ctx, bucketID)
	})
	select {
	case result := <-results:
		return result.Err
	case <-time.After(stepTimeout):
		return context.DeadlineExceeded
	case <-ctx.Done():
		return ctx.Err()
	}
}

// finishBucketDeletion frees the name of a bucket whose deletion is final in the index. That takes a pass over all of its
// ranges, so it first waits for the deleter, which is making the same pass unless it has crashed.
func (s *Store) finishBucketDeletion(ctx context.Context, bucketID uint64) error {
	const deleterTimeout, pollInterval = stepTimeout / 2, 100 * time.Millisecond
	for startTime := time.Now(); ; {
		clusterMap, err := s.config.Source.RefreshMap(ctx)
		if err != nil {
			return err
		}
		if bucket := clusterMap.Buckets[bucketID]; bucket == nil || bucket.State == clusterpb.Bucket_DELETED {
			return nil
		}
		if time.Since(startTime) >= deleterTimeout {
			return s.DeleteBucket(ctx, bucketID)
		}
		time.Sleep(pollInterval)
	}
}

func (s *Store) reportGarbage(released index.Released) {
	if len(released) > 0 {
		s.config.Extents.ReportGarbage(released)
	}
}

var errorTranslations = []struct{ cause, result error }{
	{index.ErrNotFound, ErrNoSuchKey},
	{index.ErrConditionFailed, ErrPreconditionFailed},
	{index.ErrNoSuchUpload, ErrNoSuchUpload},
	{index.ErrPartChanged, flow.ErrConcurrentChange},
	{index.ErrBucketDeleted, ErrNoSuchBucket},
	{index.ErrBucketNotEmpty, ErrBucketNotEmpty},
	{index.ErrUnavailable, flow.ErrRangeUnavailable},
	{index.ErrFull, flow.ErrIndexFull},
	{index.ErrOverloaded, flow.ErrRangeOverloaded},
	{index.ErrBelowEpochFloor, flow.ErrLeaseExpired},
	{extent.ErrUnavailable, flow.ErrDrivesUnavailable},
	{extent.ErrNoSpace, flow.ErrDrivesFull},
	{extent.ErrClosed, flow.ErrShuttingDown},
	{context.DeadlineExceeded, flow.ErrTimeout},
}

// translateError adds this package's error to an error of the index or of extents.
func translateError(err error) error {
	if err == nil || errors.Is(err, index.ErrOutcomeUnknown) {
		return err
	}
	for _, translation := range errorTranslations {
		if errors.Is(err, translation.cause) {
			return fmt.Errorf("%w: %w", translation.result, err)
		}
	}
	return err
}
