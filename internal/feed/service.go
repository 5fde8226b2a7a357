// Package feed provides the change feed of a bucket: every committed change once, in its key's order, or an explicit gap (I24).
//
// A range writes the events of a command to its outbox, atomically with the changes. The archiver, a job on one gateway, moves
// outbox rows into numbered segments in the system bucket, and then trims the outboxes. Consumers read only segments,
// on any gateway, so their cursors know nothing of ranges.
//
// Invariants:
//  1. Segment n+1 is created at most once while it is retained, by an archiver that knows segment n.
//  2. A row enters a segment only after its predecessor, so the events of a range precede those of its children.
//  3. A row is trimmed only after its segment is stored. Until then, every new segment lists its position, so that the
//     next archiver skips it.
//  4. Retention raises the first segment before it deletes one. A paused archiver can create a deleted number again, so
//     archivers and readers trust a segment only if they afterwards find it retained.
//  5. A recovery or a fork ends the feed, and its successor has a new ID.
package feed

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/systembucket"
	"github.com/tristore/tristore/internal/worker"
)

// outboxLimitBytes lasts for 45 minutes without an archiver at 4,000 PUT/s on one range.
const outboxLimitBytes = 1 << 30

// callTimeout bounds one call to the index or the system bucket.
const callTimeout = 10 * time.Second

// Besides these errors and object.ErrNoSuchBucket, every failure is transient.
var (
	ErrNoFeed        = errors.New("bucket has no feed")
	ErrUnsupported   = errors.New("feeds need the cluster version of release 0.5.0")
	ErrRequired      = errors.New("notifications or replication of the bucket need its feed")
	ErrInvalidCursor = errors.New("cursor is malformed or belongs to another bucket")
	// After the next two, changes may be missing. A consumer takes the newest cursor, and then scans the bucket.
	ErrCursorExpired = errors.New("cursor is older than feed_retention")
	ErrReset         = errors.New("feed has started again since the cursor was issued")
)

// Index is the part of index.Client that an archiver uses.
type Index interface {
	WatchOutboxes(ctx context.Context, nodeID uint32, request *indexpb.WatchOutboxesRequest) (*indexpb.PendingOutboxList, error)
	VisitPendingOutboxes(ctx context.Context, bucketID, feedID uint64, visit func(*indexpb.PendingOutbox)) error
	ReadOutbox(ctx context.Context, anchor []byte, query *indexpb.OutboxQuery) (*indexpb.OutboxPage, error)
	TrimOutbox(ctx context.Context, anchor []byte, trim *indexpb.OutboxTrim) error
}

// Buckets is the part of object.Store that configures buckets.
type Buckets interface {
	ConfigureBucket(ctx context.Context, bucketID uint64, modify func(*clusterpb.Bucket)) error
	ApplyConfiguration(ctx context.Context, bucket *clusterpb.Bucket) error
}

// Config holds the dependencies of a Service.
type Config struct {
	Source       cluster.Source
	Index        Index
	Buckets      Buckets
	SystemBucket systembucket.Bucket
	// WaitForTime returns the cluster time, and blocks while that is unknown.
	WaitForTime func(context.Context) (time.Time, error)
}

// Service is a gateway's access to all feeds. It is safe for concurrent use.
type Service struct {
	config  Config
	workers *worker.Group
	hints   hintWatcher
	cache   segmentCache
}

// NewService returns a Service that has no background work until it is used.
func NewService(config Config) *Service {
	s := &Service{config: config, workers: worker.NewGroup()}
	s.hints.config = &s.config
	return s
}

// Close ends the reads in progress.
func (s *Service) Close() { s.workers.Close() }

// IsRequired reports whether the configuration of bucket depends on its feed.
func IsRequired(bucket *clusterpb.Bucket) bool {
	return len(bucket.NotificationRules) > 0 || bucket.Replication != nil
}

// isCurrent reports whether feed exists, and no recovery or fork has ended it.
func isCurrent(feed *clusterpb.Feed, header *clusterpb.Header) bool {
	return feed != nil && feed.RecoveryIncarnation == header.RecoveryIncarnation && feed.ForkVersion == header.ForkVersion
}

// Enable starts the feed of a bucket unless it has one, and returns once every range records its changes.
func (s *Service) Enable(ctx context.Context, bucketID uint64) error {
	_, err := s.confirmFeed(ctx, bucketID, true)
	return err
}

// Disable ends the feed of a bucket, if it has one. It fails with ErrRequired.
func (s *Service) Disable(ctx context.Context, bucketID uint64) error {
	_, bucket, err := s.readBucket(ctx, bucketID)
	if err != nil {
		return err
	}
	if bucket.Feed == nil {
		return s.config.Buckets.ApplyConfiguration(ctx, bucket)
	}
	isRequired := IsRequired(bucket)
	if !isRequired {
		err = s.config.Buckets.ConfigureBucket(ctx, bucketID, func(bucket *clusterpb.Bucket) {
			if isRequired = IsRequired(bucket); !isRequired {
				bucket.Feed = nil
			}
		})
	}
	if err == nil && isRequired {
		return ErrRequired
	}
	return err
}

// readBucket returns a map that has every committed change, and its entry of the bucket.
func (s *Service) readBucket(ctx context.Context, bucketID uint64) (*cluster.Map, *clusterpb.Bucket, error) {
	clusterMap, err := s.refreshMap(ctx)
	if err != nil {
		return nil, nil, err
	}
	bucket := findBucket(clusterMap, bucketID)
	if bucket == nil {
		return nil, nil, object.ErrNoSuchBucket
	}
	return clusterMap, bucket, nil
}

func (s *Service) refreshMap(ctx context.Context) (*cluster.Map, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	clusterMap, err := s.config.Source.RefreshMap(ctx)
	if err != nil {
		return nil, fmt.Errorf("refresh cluster map: %w: %w", flow.ErrControlUnavailable, err)
	}
	return clusterMap, nil
}

// findBucket returns nil for a deleted bucket.
func findBucket(clusterMap *cluster.Map, bucketID uint64) *clusterpb.Bucket {
	if bucket := clusterMap.Buckets[bucketID]; bucket.GetState() != clusterpb.Bucket_DELETED {
		return bucket
	}
	return nil
}

// confirmFeed returns the feed for which every range of the bucket records. It replaces a feed that a recovery has ended.
func (s *Service) confirmFeed(ctx context.Context, bucketID uint64, createsFeed bool) (feedKey, error) {
	for {
		clusterMap, bucket, err := s.readBucket(ctx, bucketID)
		switch {
		case err != nil:
			return feedKey{}, err
		case bucket.Feed == nil && !createsFeed:
			return feedKey{}, ErrNoFeed
		case !clusterMap.Supports(release.Feeds):
			return feedKey{}, ErrUnsupported
		case cluster.GetRecoveryPhase(clusterMap.Header).IsUnfinished():
			return feedKey{}, fmt.Errorf("%w: a metadata recovery is unfinished", flow.ErrRangeUnavailable)
		case isCurrent(bucket.Feed, clusterMap.Header):
			if bucket.AppliedConfigurationVersion < bucket.Feed.Id {
				err = s.config.Buckets.ApplyConfiguration(ctx, bucket)
			}
			return feedKey{bucketID, bucket.Feed.Id}, err
		}
		header := clusterMap.Header
		err = s.config.Buckets.ConfigureBucket(ctx, bucketID, func(current *clusterpb.Bucket) {
			if current.Feed.EqualVT(bucket.Feed) {
				current.Feed = &clusterpb.Feed{RecoveryIncarnation: header.RecoveryIncarnation, ForkVersion: header.ForkVersion, OutboxLimitBytes: outboxLimitBytes}
			}
		})
		if err != nil {
			return feedKey{}, err
		}
	}
}

// checkFeed returns nil if clusterMap has key as a current feed.
func checkFeed(clusterMap *cluster.Map, key feedKey) error {
	switch bucket := findBucket(clusterMap, key.bucketID); {
	case bucket == nil:
		return object.ErrNoSuchBucket
	case bucket.Feed == nil:
		return ErrNoFeed
	case bucket.Feed.Id != key.feedID || !isCurrent(bucket.Feed, clusterMap.Header):
		return ErrReset
	}
	return nil
}
