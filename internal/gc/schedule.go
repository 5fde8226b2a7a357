package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
)

const (
	// maxAuditorCount is the number of nodes that share the ranges of the index.
	maxAuditorCount = 9
	// expiriesPerUploadAge is how often a bucket's uploads are listed within the abandoned upload age.
	expiriesPerUploadAge = 8
)

// runAudits audits each range once per audit period and expires each bucket's uploads. The schedule
// needs no stored state: a range or bucket is due at a fixed phase of its period, derived from its ID.
func (c *Collector) runAudits(ctx context.Context) {
	previous := c.config.Now()
	for c.waitForInterval(ctx) {
		turn := auditTurn{from: previous, to: c.config.Now(), nodeID: c.config.NodeID, auditors: listAuditors(c.config.Source.Map())}
		var err error
		if slices.Contains(turn.auditors, turn.nodeID) {
			err = errors.Join(c.auditDueRanges(ctx, turn), c.expireDueUploads(ctx, turn))
		}
		c.logFailure(ctx, "audit the index", err)
		if err == nil {
			previous = turn.to
		}
	}
}

// auditTurn selects the work that became due for one node in the interval (from, to].
type auditTurn struct {
	from, to time.Time
	nodeID   uint32
	auditors []uint32
}

func (t auditTurn) isDue(id uint64, periodMs int64) bool {
	periodMs = max(periodMs, 1)
	hash := id * 0x9e3779b97f4a7c15 >> 1 // Spreads consecutive IDs over the period.
	phaseMs := int64(hash % uint64(periodMs))
	return t.auditors[hash>>32%uint64(len(t.auditors))] == t.nodeID &&
		(t.from.UnixMilli()+phaseMs)/periodMs != (t.to.UnixMilli()+phaseMs)/periodMs
}

// listAuditors returns the maintainers of the first groups, without duplicates.
func listAuditors(clusterMap *cluster.Map) []uint32 {
	var auditors []uint32
	for _, groupID := range slices.Sorted(maps.Keys(clusterMap.Groups)) {
		nodeID := clusterMap.GroupMaintainer(clusterMap.Groups[groupID])
		if nodeID != 0 && !slices.Contains(auditors, nodeID) {
			if auditors = append(auditors, nodeID); len(auditors) == maxAuditorCount {
				break
			}
		}
	}
	return auditors
}

func (c *Collector) auditDueRanges(ctx context.Context, turn auditTurn) error {
	ranges, err := callWithTimeout(ctx, c.config.Index.ListRanges)
	if err != nil {
		return fmt.Errorf("list ranges: %w", err)
	}
	var failures []error
	for _, status := range ranges {
		if turn.isDue(status.Route.RangeId, c.config.Source.Map().Settings().AuditPeriodMs) {
			failures = append(failures, c.auditRange(ctx, status.Route))
		}
	}
	return errors.Join(failures...)
}

// auditRange reports dangling entries by key, and recovers those whose extent is still quarantined.
func (c *Collector) auditRange(ctx context.Context, route *indexpb.Route) error {
	report, err := Audit(ctx, c.config.Index, c.config.Table, route.StartKey, route.EndKey)
	c.metrics.auditedKeys.Add(float64(report.KeyCount))
	c.metrics.danglingEntries.Add(float64(report.DanglingCount))
	var recoverable []extent.DirectoryEntry
	for _, entry := range report.Dangling {
		c.config.Logger.Error("dangling index entry", "bucket_id", entry.BucketID, "key", entry.Key, "extent_id", entry.ExtentID, "reason", entry.Reason)
		if entry.locator != nil {
			recoverable = append(recoverable, extent.DirectoryEntry{Owner: extent.Owner{BucketID: entry.BucketID, Key: entry.Key}, Locator: entry.locator})
		}
	}
	return errors.Join(err, c.rewriteRecords(ctx, recoverable))
}

func (c *Collector) expireDueUploads(ctx context.Context, turn auditTurn) error {
	clusterMap := c.config.Source.Map()
	maxAgeMs := clusterMap.Settings().AbandonedUploadAgeMs
	maps.DeleteFunc(c.futureUploads, func(bucketID uint64, _ map[string]time.Time) bool { return clusterMap.Buckets[bucketID] == nil })
	var failures []error
	for _, bucket := range clusterMap.Buckets {
		if bucket.State != clusterpb.Bucket_DELETED && turn.isDue(bucket.Id, maxAgeMs/expiriesPerUploadAge) {
			if err := c.expireUploads(ctx, bucket.Id, turn.to, cluster.Duration(maxAgeMs)); !errors.Is(err, index.ErrBucketDeleted) {
				failures = append(failures, err)
			}
		}
	}
	return errors.Join(failures...)
}

// expireUploads aborts the bucket's uploads that are older than maxAge. The age of an upload that was
// initiated after now counts from when this node first saw it: either clock may be the wrong one.
func (c *Collector) expireUploads(ctx context.Context, bucketID uint64, now time.Time, maxAge time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, extentTimeout)
	defer cancel()
	query := index.ListQuery{BucketID: bucketID, Limit: auditPageSize}
	var afterUploadID []byte
	firstSeenTimes := map[string]time.Time{}
	for {
		uploads, isTruncated, err := c.config.Index.ListUploads(ctx, query, afterUploadID)
		if err != nil {
			return fmt.Errorf("list uploads of bucket %d: %w", bucketID, err)
		}
		for _, listed := range uploads {
			query.After, afterUploadID = listed.Key, listed.Upload.UploadId
			age := now.Sub(time.UnixMilli(listed.Upload.InitiatedMs))
			if uploadID := string(listed.Upload.UploadId); age < 0 {
				firstSeenTimes[uploadID] = cmp.Or(c.futureUploads[bucketID][uploadID], time.Now())
				age = time.Since(firstSeenTimes[uploadID])
			}
			if age <= maxAge {
				continue
			}
			key := index.Key{BucketID: bucketID, Name: listed.Key}
			released, err := c.config.Index.AbortUpload(ctx, key, c.config.Source.Map().Header.Epoch, listed.Upload.UploadId)
			if err != nil && !errors.Is(err, index.ErrNoSuchUpload) {
				return fmt.Errorf("abort an upload of key %q: %w", listed.Key, err)
			}
			c.config.Table.ReportGarbage(released)
			c.metrics.abandonedUploads.Inc()
		}
		if !isTruncated {
			c.futureUploads[bucketID] = firstSeenTimes
			return nil
		}
	}
}
