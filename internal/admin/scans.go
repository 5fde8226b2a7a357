package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/maintenance/audit"
)

const (
	scanPageSize      = 1000
	maxDamagedObjects = 10_000
)

func (s *Service) auditIndex(ctx context.Context, _ adminapi.Empty) (adminapi.AuditReport, error) {
	report, _, err := s.runAudit(ctx)
	if err != nil {
		return report, err
	}
	var lost adminapi.DamageReport
	if err := s.addObjectsOfLostKeys(ctx, &lost); err != nil {
		return report, fmt.Errorf("list the objects of lost master keys: %w", err)
	}
	report.Undecryptable, report.IsUndecryptableTruncated = lost.Objects, lost.Truncated
	suspects, err := callWithTimeout(ctx, s.findDamagedExtents)
	report.SuspectExtentCount = suspects.damagedCount
	return report, err
}

func (s *Service) runAudit(ctx context.Context) (report adminapi.AuditReport, isTruncated bool, err error) {
	result, err := audit.Coordinator{Transport: s.Transport, Index: s.Index, Control: s.Control}.RunAll(ctx, s.Now())
	if err != nil {
		return report, false, err
	}
	report = adminapi.AuditReport{KeyCount: result.KeyCount, ReferencedBytes: result.ReferencedBytes, DanglingCount: result.DanglingCount, Dangling: []adminapi.ObjectFault{}}
	var keys []index.Key
	reasonsByKey := map[index.Key]map[uint64]string{}
	for _, entry := range result.Dangling {
		key := index.Key{BucketID: entry.BucketID, Name: entry.Key}
		if reasonsByKey[key] == nil {
			keys = append(keys, key)
			reasonsByKey[key] = map[uint64]string{}
		}
		reasonsByKey[key][entry.ExtentID] = entry.Reason
	}
	for _, key := range keys {
		faults, err := s.listObjectFaults(ctx, key, func(locator *clusterpb.Locator) string { return reasonsByKey[key][locator.ExtentId] })
		if err != nil {
			return report, false, err
		}
		report.Dangling = append(report.Dangling, faults...)
	}
	return report, result.DanglingCount > uint64(len(result.Dangling)), nil
}

// startScrub makes every sealed or quarantined extent due for scrubbing.
func (s *Service) startScrub(ctx context.Context, _ adminapi.Empty) (adminapi.Empty, error) {
	return adminapi.Empty{}, s.changeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		header := m.Header.CloneVT()
		header.ScrubRequestedMs = s.Now().UnixMilli()
		return &clusterpb.MapUpdate{Header: header}, nil
	})
}

// listDamagedObjects scans the index for the objects in extents that cannot be decoded. The record
// directories of those extents cannot be read, so the index is the only source of the keys.
func (s *Service) listDamagedObjects(ctx context.Context, _ adminapi.Empty) (adminapi.DamageReport, error) {
	report := adminapi.DamageReport{Objects: []adminapi.ObjectFault{}}
	if err := s.checkRangesReadable(ctx); err != nil {
		return report, err
	}
	suspects, err := callWithTimeout(ctx, s.findDamagedExtents)
	if err != nil {
		return report, err
	}
	if s.Control.Map().CountDanglingEntries() > 0 {
		audited, isTruncated, err := s.runAudit(ctx)
		if err != nil {
			return report, fmt.Errorf("list the dangling entries: %w", err)
		}
		report.Objects = audited.Dangling
		report.Truncated = isTruncated
	}
	if err := s.addObjectsOfLostKeys(ctx, &report); err != nil {
		return report, fmt.Errorf("list the objects of lost master keys: %w", err)
	}
	report.ExtentCount = suspects.damagedCount
	if len(suspects.isSuspect) == 0 {
		return report, nil
	}
	extentIDs := slices.Sorted(maps.Keys(suspects.isSuspect))
	for cursor := []byte(nil); ; {
		keys, err := callWithTimeout(ctx, func(ctx context.Context) (keys []*indexpb.KeyReferences, err error) {
			keys, cursor, err = s.Index.ScanReferences(ctx, cursor, scanPageSize, extentIDs...)
			return keys, err
		})
		if err != nil {
			return report, fmt.Errorf("scan the index: %w", err)
		}
		for _, key := range keys {
			faults, err := s.checkKey(ctx, key, suspects.isSuspect)
			if err != nil {
				return report, err
			}
			report.Objects = append(report.Objects, faults...)
		}
		if cursor == nil || len(report.Objects) >= maxDamagedObjects {
			report.Truncated = report.Truncated || cursor != nil
			return report, nil
		}
	}
}

// checkRangesReadable returns an error if a range serves no reads.
func (s *Service) checkRangesReadable(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	survey := s.surveyIndexStores(ctx)
	if len(survey.FindUnservedSpans()) > 0 {
		return fmt.Errorf("%w: some key spans answer no read, so their objects cannot be listed; 'tristore admin ranges' shows the spans", index.ErrUnavailable)
	}
	return nil
}

// checkKey returns an error if a read fails for a reason that proves no damage, such as its own timeout.
func (s *Service) checkKey(ctx context.Context, key *indexpb.KeyReferences, isSuspect map[uint64]bool) ([]adminapi.ObjectFault, error) {
	reasons := map[recordID]string{}
	for _, locator := range key.Locators {
		if !isSuspect[locator.ExtentId] {
			continue
		}
		switch err := s.readRecords(ctx, []*clusterpb.Locator{locator}); {
		case err == nil || errors.Is(err, extent.ErrExtentDeleted): // The key no longer refers to a deleted extent.
		case errors.Is(err, format.ErrCorrupt) || errors.Is(err, extent.ErrDrivesOffline):
			reasons[getRecordID(locator)] = err.Error()
		default:
			return nil, fmt.Errorf("cannot tell whether key %q is readable; restore any failed link, and raise repair_bytes_per_second if it is low: %w", key.Key, err)
		}
	}
	if len(reasons) == 0 {
		return nil, nil
	}
	return s.listObjectFaults(ctx, index.Key{BucketID: key.BucketId, Name: key.Key}, func(locator *clusterpb.Locator) string { return reasons[getRecordID(locator)] })
}

// suspectExtents are those whose records must be read.
type suspectExtents struct {
	// isSuspect has every open extent of a group with a damaged one, because its row need not show the same damage.
	isSuspect map[uint64]bool
	// damagedCount counts those whose own rows show that they may be undecodable.
	damagedCount int
}

// findDamagedExtents returns the extents that may have unreadable records. Only a read can tell, because a
// record of an undecodable stripe may lie on drives that remain.
func (s *Service) findDamagedExtents(ctx context.Context) (suspectExtents, error) {
	current, err := s.takeControlSnapshot(ctx)
	if err != nil {
		return suspectExtents{}, err
	}
	var query cluster.ExtentQuery
	for group, class := range current.IterateClasses() {
		geometry, stored := cluster.DescribeStoredSlots(group, class)
		hasData := cluster.IsSealedData(class) || cluster.IsOpenForData(class)
		isLost := class.State == clusterpb.Extent_SEALED && class.Unrecoverable
		if isLost || hasData && (class.Unrecoverable || geometry.Margin(stored.Intersect(current.FindOnlineSlots(group))) < 0) {
			query.GroupIDs = append(query.GroupIDs, group.Id)
		}
	}
	suspects := suspectExtents{isSuspect: map[uint64]bool{}}
	err = cluster.VisitExtents(ctx, s.Control, query, func(row *clusterpb.Extent) error {
		group, geometry := current.Groups[cluster.ExtentGroupID(row.Id)], erasure.Geometry(row.Geometry)
		switch {
		case row.State == clusterpb.Extent_OPEN:
			suspects.isSuspect[row.Id] = true
			if row.BlockCount == 0 {
				geometry = erasure.DefaultGeometry(len(group.DriveIds))
			}
		case row.State == clusterpb.Extent_QUARANTINED || row.BlockCount == 0 && !row.Unrecoverable:
			return nil
		}
		if row.Unrecoverable || geometry.Margin(current.FindOnlineSlots(group).Subtract(row.MissingSlots())) < 0 {
			suspects.isSuspect[row.Id] = true
			suspects.damagedCount++
		}
		return nil
	})
	return suspects, err
}
