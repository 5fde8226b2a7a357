// Package inventory writes periodic listings of a bucket as files, in the layout of Amazon S3 Inventory.
//
// Task 0 of a job starts each run, and divides the keys. Every task lists its span into files, and stores their names
// with its position. Task 0 then writes the manifest.
//
// Invariants:
//  1. An inventory is no snapshot, but it has each version that exists throughout the run exactly once.
//  2. A manifest names only files that are in the stored state of a task, so it has none of a replaced attempt.
//  3. The target bucket records the prefix before a file is written there, so the files also expire once the
//     configuration or its bucket is deleted.
package inventory

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/feed"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/jobs"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/release"
)

const (
	// MaxConfigurations limits the inventories of a bucket. It is the size of one page of their listing in S3.
	MaxConfigurations = 100
	// A job has one task for this many gateways, within the limits below.
	gatewaysPerTask = 3
	minTaskCount    = 2
	maxTaskCount    = 16
	controlTimeout  = 10 * time.Second
)

// ErrInvalidConfiguration refuses a configuration that is well-formed.
var ErrInvalidConfiguration = errors.New("the inventory cannot be configured")

// Config holds the dependencies of a Service.
type Config struct {
	Source  cluster.Source
	Buckets cluster.BucketTable
	Store   *object.Store
	Index   *index.Client
	Feeds   *feed.Service
	// WaitForTime returns the cluster time, and blocks while that is unknown.
	WaitForTime func(context.Context) (time.Time, error)
}

// Service is a gateway's part in the inventories of all buckets.
type Service struct{ Config }

// Find returns the position of the bucket's inventory name, or the one at which it belongs.
func Find(bucket *clusterpb.Bucket, name string) (position int, found bool) {
	return slices.BinarySearchFunc(bucket.Inventories, name, func(inventory *clusterpb.Inventory, name string) int { return strings.Compare(inventory.Name, name) })
}

// Configure adds or replaces an inventory of bucket. Unless it equals the present one, a run starts at once.
func (s *Service) Configure(ctx context.Context, bucket *clusterpb.Bucket, inventory *clusterpb.Inventory) error {
	m := s.Source.Map()
	if !m.Supports(release.Inventories) {
		return fmt.Errorf("%w: it needs cluster version %d, and the cluster is at %d", ErrInvalidConfiguration, release.Inventories, m.ClusterVersion())
	}
	if _, err := findTarget(m, bucket, inventory); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidConfiguration, err)
	}
	taskCount := min(max(len(m.ListNodesInService((*clusterpb.Roles).GetGateway))/gatewaysPerTask, minTaskCount), maxTaskCount)
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	isFull := false
	_, err := s.Buckets.ModifyBucket(ctx, bucket.Id, func(current *clusterpb.Bucket) {
		position, found := Find(current, inventory.Name)
		isFull = !found && len(current.Inventories) >= MaxConfigurations
		if isFull {
			return
		}
		if !found {
			current.Inventories = slices.Insert(current.Inventories, position, nil)
		}
		present := current.Inventories[position]
		inventory.Id, inventory.TaskCount = present.GetId(), present.GetTaskCount()
		if !inventory.EqualVT(present) {
			inventory.Id, inventory.TaskCount = rand.Uint64(), uint32(taskCount)
		}
		current.Inventories[position] = inventory.CloneVT()
	})
	if err == nil && isFull {
		return fmt.Errorf("%w: the bucket has the maximum of %d inventories", ErrInvalidConfiguration, MaxConfigurations)
	}
	return err
}

func findTarget(m *cluster.Map, bucket *clusterpb.Bucket, inventory *clusterpb.Inventory) (*clusterpb.Bucket, error) {
	target := m.FindBucket(inventory.TargetBucket)
	if target == nil || target.Owner != bucket.Owner {
		return nil, fmt.Errorf("owner %q has no bucket %q in this cluster", bucket.Owner, inventory.TargetBucket)
	}
	return target, nil
}

// FormatPrefix returns the prefix of all files of an inventory.
func FormatPrefix(bucket *clusterpb.Bucket, inventory *clusterpb.Inventory) string {
	prefix := inventory.TargetPrefix
	if prefix != "" && !strings.HasSuffix(prefix, "/") {
		prefix += "/"
	}
	return prefix + bucket.Name + "/" + inventory.Name + "/"
}

func getPeriod(inventory *clusterpb.Inventory) time.Duration {
	if inventory.IsWeekly {
		return 7 * 24 * time.Hour
	}
	return 24 * time.Hour
}

// ListJobs is a jobs.Provider.
func (s *Service) ListJobs(m *cluster.Map) (listed []jobs.Job) {
	for _, bucket := range m.Buckets {
		for _, inventory := range bucket.Inventories {
			if !inventory.Enabled {
				continue
			}
			j := &job{Service: s, bucket: bucket, inventory: inventory, id: fmt.Sprintf("inventory-%d-%x", bucket.Id, inventory.Id)}
			listed = append(listed, jobs.Job{
				ID: j.id, Kind: "inventory", Bucket: bucket.Name, Name: inventory.Name, TaskCount: int(inventory.TaskCount),
				MaxLag: 2 * getPeriod(inventory), Run: j.runTask,
			})
		}
		if len(bucket.InventoryPrefixes) > 0 {
			listed = append(listed, jobs.Job{
				ID: fmt.Sprint("inventory-expiry-", bucket.Id), Kind: "inventory-expiry", Bucket: bucket.Name, TaskCount: 1,
				Run: func(ctx context.Context, task *jobs.Task) error { return s.runExpiry(ctx, task, bucket.Id) },
			})
		}
	}
	return listed
}
