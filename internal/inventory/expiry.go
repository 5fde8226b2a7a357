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
		for _, entry := range page.Entries {
			query.StartAfter, query.VersionMarker = entry.Key, entry.FormatVersionMarker()
			if !fileNamePattern.MatchString(entry.Key[len(prefix):]) {
				continue
			}
			subject := lifecycle.Subject{Key: entry.Key, HasContent: !entry.IsDeleteMarker, Size: uint64(entry.Size)}
			rule, _ := lifecycle.Rules(bucket.LifecycleRules).FindExpiration(subject, entry.Modified)
			if rule != nil && !entry.IsNoncurrent || !s.Source.Map().Header.ClockHistory.HasElapsed(entry.Modified, now, Retention) {
				hasFiles = true
				continue
			}
			err := s.Store.Delete(ctx, object.Address{BucketID: bucket.Id, Key: entry.Key, VersionID: entry.VersionID}, object.Conditions{})
			switch {
			case errors.Is(err, object.ErrLocked), errors.Is(err, object.ErrRetentionUndecided):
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
