package inventory

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/jobs"
	"github.com/tristore/tristore/internal/lifecycle"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// Retention is the age at which a file is deleted, unless a lifecycle rule of its bucket expires it. It keeps two weekly inventories.
	Retention      = 14 * 24 * time.Hour
	expiryInterval = time.Hour
)

// fileNamePattern matches what follows the prefix in the keys that an inventory writes. No other key expires.
var fileNamePattern = regexp.MustCompile(`^(data/[0-9T-]{16}Z-[0-9a-f]{16}\.(csv\.gz|parquet)|[0-9T-]{16}Z/manifest\.(json|checksum)|hive/dt=[0-9-]{16}/symlink\.txt)$`)

func (s *Service) recordPrefix(ctx context.Context, bucketID uint64, prefix string, isPresent bool) error {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	_, err := s.Buckets.ModifyBucket(ctx, bucketID, func(bucket *clusterpb.Bucket) {
		bucket.InventoryPrefixes = slices.DeleteFunc(bucket.InventoryPrefixes, func(other string) bool { return other == prefix })
		if isPresent || isPrefixInUse(s.Source.Map(), bucket, prefix) {
			bucket.InventoryPrefixes = append(bucket.InventoryPrefixes, prefix)
		}
	})
	return err
}

func isPrefixInUse(m *cluster.Map, target *clusterpb.Bucket, prefix string) bool {
	for _, bucket := range m.Buckets {
		for _, inventory := range bucket.Inventories {
			if inventory.TargetBucket == target.Name && FormatPrefix(bucket, inventory) == prefix {
				return true
			}
		}
	}
	return false
}

// runExpiry deletes the old inventory files of a bucket, and then the prefixes that have none and get none.
func (s *Service) runExpiry(ctx context.Context, task *jobs.Task, bucketID uint64) error {
	var lastTime time.Time
	if _, err := task.LoadState(&lastTime); err != nil {
		return err
	}
	for {
		now, err := s.WaitForTime(ctx)
		if err != nil {
			return err
		}
		if now.Sub(lastTime).Abs() >= expiryInterval {
			bucket := s.Source.Map().Buckets[bucketID]
			for _, prefix := range bucket.GetInventoryPrefixes() {
				hasFiles, err := s.expireFiles(ctx, task, bucket, prefix, now)
				if err == nil && !hasFiles && !isPrefixInUse(s.Source.Map(), bucket, prefix) {
					err = s.recordPrefix(ctx, bucketID, prefix, false)
				}
				if err != nil {
					return err
				}
			}
			lastTime = now
			task.SetState(lastTime)
		}
		if !timing.Sleep(ctx, expiryInterval-now.Sub(lastTime).Abs()) {
			return ctx.Err()
		}
	}
}

func (s *Service) expireFiles(ctx context.Context, task *jobs.Task, bucket *clusterpb.Bucket, prefix string, now time.Time) (hasFiles bool, _ error) {
	query := object.ListQuery{BucketID: bucket.Id, Prefix: prefix, Limit: pageSize}
	for {
		page, err := s.Store.ListVersions(ctx, query)
		if err != nil {
			return false, err
		}
		for i, entry := range page.Entries {
			query.StartAfter, query.VersionMarker = entry.Key, entry.FormatVersionMarker()
			if !fileNamePattern.MatchString(entry.Key[len(prefix):]) {
				continue
			}
			// A marker outlasts the older versions of its key, which would otherwise become current again.
			mayHideVersion := entry.IsDeleteMarker && (i+1 < len(page.Entries) && page.Entries[i+1].Key == entry.Key || i+1 == len(page.Entries) && page.IsTruncated)
			if mayHideVersion || !s.Source.Map().Header.ClockHistory.HasElapsed(entry.Modified, now, Retention) {
				hasFiles = true
				continue
			}
			address := object.Address{BucketID: bucket.Id, Key: entry.Key, VersionID: entry.VersionID}
			var isKept bool
			var err error
			if !entry.IsDeleteMarker {
				isKept, err = s.isLeftToRule(ctx, address, entry.IsNoncurrent)
			}
			if err == nil && !isKept {
				err = s.Store.Delete(ctx, address, object.Conditions{})
			}
			switch {
			case isKept, errors.Is(err, object.ErrLocked), errors.Is(err, object.ErrRetentionUndecided), errors.Is(err, object.ErrNoSuchKey):
				hasFiles = true
			case err != nil:
				return false, err
			default:
				task.AddCount("deleted_files", 1)
			}
		}
		if !page.IsTruncated {
			return hasFiles, nil
		}
	}
}

// isLeftToRule reports whether a lifecycle rule, and not Retention, decides when a version is deleted. It reads the present
// rules, because a deletion by version ID is permanent.
func (s *Service) isLeftToRule(ctx context.Context, address object.Address, isNoncurrent bool) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	version, err := s.Store.Get(ctx, address)
	if err != nil {
		return false, err
	}
	clusterMap, err := s.Source.RefreshMap(ctx)
	if err != nil {
		return false, err
	}
	subject := lifecycle.Subject{Key: address.Key, HasContent: true, Size: uint64(version.Size), Tags: version.Metadata.Tags}
	return lifecycle.Rules(clusterMap.Buckets[address.BucketID].GetLifecycleRules()).ExpiresVersion(subject, isNoncurrent), nil
}
