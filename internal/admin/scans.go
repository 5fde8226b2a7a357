package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/health"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/maintenance/audit"
)

const (
	scanPageSize      = 1000
	maxDamagedObjects = 10_000
)

func (s *Service) auditIndex(ctx context.Context, _ adminapi.Empty) (adminapi.AuditReport, error) {
	result, err := audit.RunAll(ctx, s.Index, s.Control)
	if err == nil {
		err = audit.Record(ctx, s.Control, result)
	}
	report := adminapi.AuditReport{KeyCount: result.KeyCount, ReferencedBytes: result.ReferencedBytes, DanglingCount: result.DanglingCount, Dangling: []adminapi.ObjectFault{}}
	for _, entry := range result.Dangling {
		report.Dangling = append(report.Dangling, s.describeFault(entry.BucketID, entry.Key, entry.ExtentID, entry.Reason))
	}
	return report, err
}

// startScrub makes every sealed extent due for scrubbing.
func (s *Service) startScrub(ctx context.Context, _ adminapi.Empty) (adminapi.Empty, error) {
	return adminapi.Empty{}, s.changeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		header := m.Header.CloneVT()
		header.ScrubRequestedMs = s.Now().UnixMilli()
		return &clusterpb.MapUpdate{Header: header}, nil
	})
}

func (s *Service) describeFault(bucketID uint64, key string, extentID uint64, reason string) adminapi.ObjectFault {
	return adminapi.ObjectFault{Bucket: s.Control.Map().Buckets[bucketID].GetName(), Key: key, Extent: adminapi.FormatID(extentID), Reason: reason}
}

// listDamagedObjects scans the index for the objects in extents that cannot be decoded. The record
// directories of those extents cannot be read, so the index is the only source of the keys.
func (s *Service) listDamagedObjects(ctx context.Context, _ adminapi.Empty) (adminapi.DamageReport, error) {
	report := adminapi.DamageReport{Objects: []adminapi.ObjectFault{}}
	hasTooFewShards, err := callWithTimeout(ctx, s.findDamagedExtents)
	if err != nil {
		return report, err
	}
	if s.Control.Map().CountDanglingEntries() > 0 {
		audited, err := s.auditIndex(ctx, adminapi.Empty{})
		if err != nil {
			return report, fmt.Errorf("list the dangling entries: %w", err)
		}
		report.Objects = audited.Dangling
		report.Truncated = audited.DanglingCount > uint64(len(audited.Dangling))
	}
	report.ExtentCount = len(hasTooFewShards)
	if report.ExtentCount == 0 {
		return report, nil
	}
	extentIDs := slices.Sorted(maps.Keys(hasTooFewShards))
	for cursor := []byte(nil); ; {
		keys, err := callWithTimeout(ctx, func(ctx context.Context) (keys []*indexpb.KeyReferences, err error) {
			keys, cursor, err = s.Index.ScanReferences(ctx, cursor, scanPageSize, extentIDs...)
			return keys, err
		})
		if err != nil {
			return report, fmt.Errorf("scan the index: %w", err)
		}
		for _, key := range keys {
			if fault, isDamaged := s.checkKey(ctx, key, hasTooFewShards); isDamaged {
				report.Objects = append(report.Objects, fault)
			}
		}
		if cursor == nil || len(report.Objects) >= maxDamagedObjects {
			report.Truncated = report.Truncated || cursor != nil
			return report, nil
		}
	}
}

func (s *Service) checkKey(ctx context.Context, key *indexpb.KeyReferences, hasTooFewShards map[uint64]bool) (adminapi.ObjectFault, bool) {
	for _, locator := range key.Locators {
		isUnreadable, isSuspect := hasTooFewShards[locator.ExtentId]
		if isUnreadable {
			return s.describeFault(key.BucketId, key.Key, locator.ExtentId, "too few shards are online"), true
		}
		if !isSuspect {
			continue
		}
		if err := s.readRecords(ctx, []*clusterpb.Locator{locator}); err != nil {
			return s.describeFault(key.BucketId, key.Key, locator.ExtentId, err.Error()), true
		}
	}
	return adminapi.ObjectFault{}, false
}

// findDamagedExtents returns the extents that may have unreadable records. The value is true if too
// few of an extent's drives are online for any stripe, and false if only a read can tell.
func (s *Service) findDamagedExtents(ctx context.Context) (map[uint64]bool, error) {
	current, err := s.takeControlSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	if unserved := current.IndexSurvey.FindUnservedSpans(); len(unserved) > 0 {
		return nil, fmt.Errorf("%w: the objects of %d key spans are unreadable and cannot be listed; 'tristore admin ranges' shows the spans", index.ErrUnavailable, len(unserved))
	}
	var query cluster.ExtentQuery
	for group, class := range current.IterateClasses() {
		geometry, stored := cluster.DescribeStoredSlots(group, class)
		if !stored.IsEmpty() && (class.Unrecoverable || geometry.Margin(stored.Intersect(current.FindOnlineSlots(group))) < 0) {
			query.GroupIDs = append(query.GroupIDs, group.Id)
		}
	}
	damaged := map[uint64]bool{}
	return damaged, cluster.VisitExtents(ctx, s.Control, query, func(row *clusterpb.Extent) error {
		group := current.Groups[cluster.ExtentGroupID(row.Id)]
		online := current.FindOnlineSlots(group)
		switch geometry := erasure.Geometry(row.Geometry); {
		case row.State == clusterpb.Extent_OPEN:
			damaged[row.Id] = false
		case row.State == clusterpb.Extent_QUARANTINED || row.BlockCount == 0:
		case row.Unrecoverable || geometry.Margin(online.Subtract(row.MissingSlots())) < 0:
			damaged[row.Id] = geometry.Margin(online.Union(health.NewGroupLayout(current.Map, group).FormerOnline)) < 0
		}
		return nil
	})
}
