// Package replicator copies the versions of a bucket to a versioned bucket at any S3 endpoint, and restores them from there.
//
// Three jobs do the work. Followers read partitions of the bucket's feed, and copy the keys that its events name. A scan
// merges the version listings of both buckets; it copies the existing objects, and is also the verification. Deleters keep
// the feed's deletions until their delay has passed. All of them call the same synchronization of one key, which takes
// the versions from the two buckets, so any work can be repeated.
//
// Invariants:
//  1. Every version that was acknowledged before the recovery point, matches a rule and still exists is at the target or
//     in a failure list. The recovery point is the last watermark that all followers have passed, once a scan that began
//     after their cursors is complete.
//  2. Identity is explicit. The origin of a copy names its key, its version and its headers, and orders it among the versions
//     and among the copies of its own. A key that the target cannot keep apart from others has an alias. A restored version
//     names the copy that it came from, and is never sent back to that target.
//  3. backupHistory is the only interpretation of a target, so a verification checks what a restoration would write.
//  4. A deletion reaches the target only if the feed, or the date of a delete marker that is still current, proves that this
//     very deletion has stood for the whole delay. Only a deleter removes a version, and only one that the source lacks.
//     It repeats a deletion for as long as a copy can arrive late.
//  5. A verification that finishes has compared every version that it counts. An error is no pass, and a retry has the same
//     sample. One corrupt copy in the sample makes it compare all bytes.
//  6. A key delays no other key. Whatever its error, it is in a failure list after two minutes in which the target answers.
//  7. A restoration appends to a key only while the destination has nothing but its own earlier steps, and lacks none of them. It withdraws
//     a version that has superseded another write.
//  8. A request with an unknown outcome can take effect after a later one, and then changes no restoration. A late copy loses
//     against an equal or a later one. A late change of tags, or a late deletion, meets a copy that a new revision has
//     superseded. A late delete marker lacks its record. A recheck corrects the target's own current version, and the tags
//     that a task was changing when it crashed.
package replicator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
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
	"github.com/tristore/tristore/internal/policy"
	"github.com/tristore/tristore/internal/release"
)

const (
	// A replication has one task per gateway that existed when it was configured, within these limits.
	minTaskCount = 4
	maxTaskCount = 64
	// controlTimeout bounds a change of the bucket in control, and the check of a new target.
	controlTimeout = 10 * time.Second
	scanInfix      = "-scan-"
)

// Errors of a configuration.
var (
	ErrInvalidTarget = errors.New("the replication target cannot be used")
	ErrNoReplication = errors.New("bucket has no replication configuration")
)

// Config holds the dependencies of a Service.
type Config struct {
	Source  cluster.Source
	Buckets cluster.BucketTable
	Store   *object.Store
	// BackgroundStore reads the bytes of a backlog.
	BackgroundStore *object.Store
	Index           *index.Client
	Feeds           *feed.Service
	Destinations    *destination.Registry
	HTTP            *http.Client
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
	if err := s.checkConfiguration(ctx, m, candidate); err != nil {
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

func (s *Service) checkConfiguration(ctx context.Context, m *cluster.Map, bucket *clusterpb.Bucket) error {
	opened, err := s.Destinations.Open(destination.ParseARN(bucket.Replication.Role), bucket.Owner)
	if err != nil {
		return err
	}
	target, err := s.newTarget(opened, bucket)
	if err != nil {
		return err
	}
	for _, other := range m.Buckets {
		if other.Id != bucket.Id && other.Replication != nil && formatTargetURL(findDestination(m, other), other) == formatTargetURL(opened.Destination, bucket) {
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

// formatTargetURL is the same for all spellings of a URL.
func formatTargetURL(found *clusterpb.Destination, bucket *clusterpb.Bucket) string {
	return strings.ToLower(strings.TrimRight(found.GetS3Url(), "/")) + "/" + bucket.Replication.TargetBucket
}

func (s *Service) newTarget(opened destination.Destination, bucket *clusterpb.Bucket) (*RemoteBucket, error) {
	if kind := destination.GetKind(opened.Destination); kind != destination.KindS3 {
		return nil, fmt.Errorf("destination %q has the kind %s, expected %s", opened.Name, kind, destination.KindS3)
	}
	return NewRemoteBucket(s.HTTP, Endpoint{
		URL: opened.S3Url, Region: opened.S3Region, AccessKey: opened.S3AccessKey, SecretKey: opened.Secret, Bucket: bucket.Replication.TargetBucket,
	}), nil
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
	jobID         string
	targetURL     string
	incarnation   uint64
	policyChecker policy.JobChecker
}

// ListJobs is a jobs.Provider.
func (s *Service) ListJobs(m *cluster.Map) (listed []jobs.Job) {
	for _, bucket := range m.Buckets {
		configuration := bucket.Replication
		if !slices.ContainsFunc(configuration.GetRules(), func(rule *clusterpb.ReplicationRule) bool { return rule.Filter.Enabled }) {
			continue
		}
		r := &replication{Service: s, bucket: bucket, incarnation: m.Header.RecoveryIncarnation, targetURL: formatTargetURL(findDestination(m, bucket), bucket)}
		r.jobID = fmt.Sprintf("%s%x", formatJobIDPrefix(bucket), xxhash.Sum64String(r.targetURL))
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

// IsFormerScan reports whether jobID is that of a scan of bucket that precedes its present one.
func IsFormerScan(jobID string, bucket *clusterpb.Bucket) bool {
	followerID, number, _ := strings.Cut(jobID, scanInfix)
	scanID, err := strconv.ParseUint(number, 10, 64)
	return err == nil && strings.HasPrefix(followerID, formatJobIDPrefix(bucket)) && scanID < bucket.Replication.ScanId
}

func formatJobIDPrefix(bucket *clusterpb.Bucket) string {
	return fmt.Sprintf("replication-%d-%x-", bucket.Id, bucket.Replication.Id)
}

func (r *replication) formatScanJobID(scanID uint64) string {
	return fmt.Sprint(r.jobID, scanInfix, scanID)
}

func (r *replication) getCurrentScanID() uint64 {
	return r.Source.Map().Buckets[r.bucket.Id].GetReplication().GetScanId()
}
