// Package replicator copies the versions of a bucket to a versioned bucket at any S3 endpoint, and restores them from there.
//
// Three jobs do the work. Followers read partitions of the bucket's feed, and copy the keys that its events name. A scan
// merges the version listings of both buckets; it copies the existing objects, and is also the verification. Deleters read
// the feed again after a delay. All of them call the same synchronization of one key, which takes its facts from the
// two buckets and none from an event, so any work can be repeated.
//
// Invariants:
//  1. Every version that was acknowledged before the recovery point, matches a rule and still exists is at the target or
//     in a failure list. The recovery point is the last watermark that all followers have passed, once a scan that began
//     after their cursors is complete.
//  2. The versions of a key are copied oldest first. Each copy has a header with its origin, which orders a restoration
//     and states whether an older version was skipped.
//  3. Only a deleter removes a version from the target, and only if the source still lacks it after the delay.
//
// A request that timed out can take effect after a later one. Its condition refuses it, unless the target ignores conditions
// or the later version has the same ETag. The target then has a wrong current version until the key changes or a scan runs.
package replicator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/destination"
	"github.com/tristore/tristore/internal/feed"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/jobs"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/release"
)

const (
	// A replication has one task per gateway that existed when it was configured, within these limits.
	minTaskCount = 4
	maxTaskCount = 64
	// controlTimeout bounds a change of the bucket in control, and the check of a new target.
	controlTimeout = 10 * time.Second
)

// Errors of a configuration.
var (
	ErrInvalidTarget = errors.New("the replication target cannot be used")
	ErrNoReplication = errors.New("bucket has no replication configuration")
)

// Config holds the dependencies of a Service.
type Config struct {
	Source       cluster.Source
	Buckets      cluster.BucketTable
	Store        *object.Store
	Index        *index.Client
	Feeds        *feed.Service
	Destinations *destination.Registry
	HTTP         *http.Client
	// Now returns the cluster time.
	Now func() time.Time
}

// Service is a gateway's part in the replication of all buckets.
type Service struct{ Config }

// Configure checks the target of replication, and stores it. Unless it equals the bucket's present one, a scan follows.
func (s *Service) Configure(ctx context.Context, bucket *clusterpb.Bucket, replication *clusterpb.Replication) error {
	m := s.Source.Map()
	if !m.Supports(release.BucketReplication) {
		return fmt.Errorf("%w: replication needs cluster version %d, and the cluster is at %d", ErrInvalidTarget, release.BucketReplication, m.ClusterVersion())
	}
	candidate := &clusterpb.Bucket{Id: bucket.Id, Owner: bucket.Owner, Replication: replication}
	if err := s.checkTarget(ctx, m, candidate); err != nil {
		return fmt.Errorf("%w: %s", ErrInvalidTarget, err.Error()) // The cause must not select the response.
	}
	if err := s.Feeds.Enable(ctx, bucket.Id); err != nil {
		return err
	}
	replication.Id = rand.Uint64()
	replication.TaskCount = uint32(min(max(len(m.ListNodesInService((*clusterpb.Roles).GetGateway)), minTaskCount), maxTaskCount))
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	_, err := s.Buckets.ModifyBucket(ctx, bucket.Id, func(current *clusterpb.Bucket) {
		present := current.Replication
		if present.GetRole() != replication.Role || !slices.EqualFunc(present.GetRules(), replication.Rules, (*clusterpb.ReplicationRule).EqualVT) {
			current.Replication = replication
		}
	})
	return err
}

func (s *Service) checkTarget(ctx context.Context, m *cluster.Map, bucket *clusterpb.Bucket) error {
	target, _, err := s.openTarget(bucket)
	if err != nil {
		return err
	}
	for _, other := range m.Buckets {
		if other.Id != bucket.Id && other.Replication != nil && formatTargetURL(m, other) == formatTargetURL(m, bucket) {
			return fmt.Errorf("another bucket replicates to %q at that endpoint, and a target has one source", bucket.Replication.TargetBucket)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	return target.checkVersioning(ctx)
}

// findDestination returns nil if the bucket's destination was removed.
func findDestination(m *cluster.Map, bucket *clusterpb.Bucket) *clusterpb.Destination {
	found, _ := destination.Find(m, destination.ParseARN(bucket.Replication.Role), bucket.Owner)
	return found
}

func formatTargetURL(m *cluster.Map, bucket *clusterpb.Bucket) string {
	return strings.ToLower(strings.TrimRight(findDestination(m, bucket).GetS3Url(), "/")) + "/" + bucket.Replication.TargetBucket
}

func (s *Service) openTarget(bucket *clusterpb.Bucket) (*RemoteBucket, destination.Destination, error) {
	opened, err := s.Destinations.Open(destination.ParseARN(bucket.Replication.Role), bucket.Owner)
	if err != nil {
		return nil, opened, err
	}
	if kind := destination.GetKind(opened.Destination); kind != destination.KindS3 {
		return nil, opened, fmt.Errorf("destination %q has the kind %s, expected %s", opened.Name, kind, destination.KindS3)
	}
	return NewRemoteBucket(s.HTTP, Endpoint{
		URL: opened.S3Url, Region: opened.S3Region, AccessKey: opened.S3AccessKey, SecretKey: opened.Secret, Bucket: bucket.Replication.TargetBucket,
	}), opened, nil
}

// requestScan starts a scan of a bucket in place of the present one, and returns its ID.
func requestScan(ctx context.Context, buckets cluster.BucketTable, bucketID uint64) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	bucket, err := buckets.ModifyBucket(ctx, bucketID, func(bucket *clusterpb.Bucket) {
		if bucket.Replication != nil {
			bucket.Replication.ScanId++
		}
	})
	if err == nil && bucket.Replication == nil {
		err = ErrNoReplication
	}
	return bucket.GetReplication().GetScanId(), err
}

// replication is one configuration of a bucket, with one URL of its destination.
type replication struct {
	*Service
	bucket *clusterpb.Bucket
	// jobID is that of the followers, and the prefix of the others.
	jobID       string
	incarnation uint64
}

// ListJobs is a jobs.Provider.
func (s *Service) ListJobs(m *cluster.Map) (listed []jobs.Job) {
	for _, bucket := range m.Buckets {
		configuration := bucket.Replication
		if !slices.ContainsFunc(configuration.GetRules(), func(rule *clusterpb.ReplicationRule) bool { return rule.Filter.Enabled }) {
			continue
		}
		r := &replication{Service: s, bucket: bucket, incarnation: m.Header.RecoveryIncarnation}
		r.jobID = fmt.Sprintf("replication-%d-%x-%x", bucket.Id, configuration.Id, xxhash.Sum64String(formatTargetURL(m, bucket)))
		job := jobs.Job{Bucket: bucket.Name, Name: destination.ParseARN(configuration.Role), TaskCount: int(configuration.TaskCount)}
		addJob := func(id, kind string, maxLag time.Duration, run func(context.Context, *jobs.Task) error) {
			job.ID, job.Kind, job.MaxLag, job.Run = id, kind, maxLag, run
			listed = append(listed, job)
		}
		addJob(r.jobID, "replication", feed.MaxLag, r.followFeed)
		if configuration.ScanId > 0 {
			addJob(r.formatScanJobID(configuration.ScanId), "verification", 0, r.scanSpan)
		}
		// A deleter that gains the right to delete versions starts again at the oldest event.
		if deletesVersions := findDestination(m, bucket).GetReplicatesVersionDeletions(); deletesVersions || r.hasMarkerRule() {
			addJob(fmt.Sprint(r.jobID, "-deletions-", deletesVersions), "deletions", 0, r.followDeletions)
		}
	}
	return listed
}

func (r *replication) formatScanJobID(scanID uint64) string {
	return fmt.Sprint(r.jobID, "-scan-", scanID)
}

func (r *replication) getCurrentScanID() uint64 {
	return r.Source.Map().Buckets[r.bucket.Id].GetReplication().GetScanId()
}
