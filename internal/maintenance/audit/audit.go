// Package audit compares the index with the extent table.
package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/rangejob"
)

const (
	auditPageSize              = 4096
	maxConcurrentConfirmations = 256
	// partPageSize is the number of parts read at once from an upload that is too large for a page of keys.
	partPageSize = 100
	// maxCachedExtents bounds the extent rows that one audit remembers.
	maxCachedExtents = 100_000
	// maxReportedEntries bounds Report.Dangling.
	maxReportedEntries = 1000
	// maxRecordedSpans bounds Header.DanglingEntries. Beyond it, their sum is a lower bound.
	maxRecordedSpans = 64
	// maxLocalAudits bounds the ranges that a Coordinator audits itself at a time.
	maxLocalAudits = 8
)

// DanglingEntry is a locator that addresses no record of a live extent.
type DanglingEntry struct {
	BucketID uint64 `json:"bucket_id"`
	Key      string `json:"key"`
	ExtentID uint64 `json:"extent_id"`
	Reason   string `json:"reason"`
}

// Report is the result of comparing index rows with the extent table.
type Report struct {
	KeyCount        uint64          `json:"key_count"`
	ReferencedBytes uint64          `json:"referenced_bytes"`
	DanglingCount   uint64          `json:"dangling_count"`
	Dangling        []DanglingEntry `json:"dangling"`

	span indexkey.Span
	// listsAll lifts the limit of maxReportedEntries.
	listsAll bool
	// quarantinedExtents holds, by ID, the extents of dangling entries that can still be restored.
	quarantinedExtents map[uint64]*clusterpb.Extent
}

// Run compares the index keys in [startKey, endKey) with the extent table; empty keys select the
// whole index. It changes nothing.
func Run(ctx context.Context, indexClient *index.Client, table cluster.ExtentTable, startKey, endKey []byte) (Report, error) {
	return auditSpan(ctx, indexClient, table, indexkey.Span{Start: startKey, End: endKey}, false)
}

func auditSpan(ctx context.Context, indexClient *index.Client, table cluster.ExtentTable, span indexkey.Span, listsAll bool) (Report, error) {
	audit := auditPass{index: indexClient, table: table, extents: map[uint64]*clusterpb.Extent{}}
	audit.report = Report{span: span, listsAll: listsAll, quarantinedExtents: map[uint64]*clusterpb.Extent{}}
	for cursor := span.Start; ; {
		var err error
		if cursor, err = audit.checkPage(ctx, cursor); err != nil {
			return audit.report, err
		}
		if cursor == nil || (len(span.End) > 0 && bytes.Compare(cursor, span.End) >= 0) {
			return audit.report, nil
		}
	}
}

// addReport adds the counts and the entries of other. Unless all are listed, it keeps those with the lowest keys.
func (r *Report) addReport(other Report) {
	r.KeyCount += other.KeyCount
	r.ReferencedBytes += other.ReferencedBytes
	r.DanglingCount += other.DanglingCount
	r.Dangling = append(r.Dangling, other.Dangling...)
	if r.listsAll = r.listsAll || other.listsAll; !r.listsAll && len(r.Dangling) > maxReportedEntries {
		r.sortEntries()
		r.Dangling = r.Dangling[:maxReportedEntries]
	}
}

func (r *Report) sortEntries() {
	slices.SortStableFunc(r.Dangling, func(a, b DanglingEntry) int {
		return cmp.Or(cmp.Compare(a.BucketID, b.BucketID), cmp.Compare(a.Key, b.Key))
	})
}

type auditPass struct {
	index   *index.Client
	table   cluster.ExtentTable
	extents map[uint64]*clusterpb.Extent // A nil row is an extent that does not exist.
	report  Report
}

func (a *auditPass) checkPage(ctx context.Context, cursor []byte) (nextCursor []byte, err error) {
	startTime := time.Now()
	keys, err := maintenance.CallWithTimeout(ctx, func(ctx context.Context) (keys []*indexpb.KeyReferences, err error) {
		if keys, nextCursor, err = a.index.ScanReferences(ctx, cursor, auditPageSize); err != nil {
			return nil, fmt.Errorf("scan the index from key %x: %w", cursor, err)
		}
		return keys, a.checkKeys(ctx, keys...)
	})
	if err != nil {
		return nil, err
	}
	a.report.KeyCount += uint64(len(keys))
	for _, key := range keys {
		if key.HistoryOmitted {
			if err := a.checkHistory(ctx, key); err != nil {
				return nil, err
			}
		}
		for i := 0; key.PartsOmitted && i < len(key.Uploads); i++ {
			if err := a.checkUpload(ctx, key, key.Uploads[i].UploadId); err != nil {
				return nil, err
			}
		}
	}
	rangejob.Pace(ctx, startTime, len(keys))
	return nextCursor, nil
}

// checkHistory checks the noncurrent versions of a key page by page.
func (a *auditPass) checkHistory(ctx context.Context, key *indexpb.KeyReferences) (err error) {
	scan := index.VersionScan{Prefix: indexkey.Encode(key.BucketId, key.Key), Limit: auditPageSize, NeedsHistory: true, IncludesLocators: true}
	cursor := index.VersionCursor{Key: scan.Prefix}
	for err == nil && bytes.Equal(cursor.Key, scan.Prefix) {
		cursor, err = maintenance.CallWithTimeout(ctx, func(ctx context.Context) (index.VersionCursor, error) {
			versions, next, err := a.index.ScanVersions(ctx, scan, cursor)
			if err != nil {
				return next, fmt.Errorf("read the versions of key %q: %w", key.Key, err)
			}
			page := &indexpb.KeyReferences{BucketId: key.BucketId, Key: key.Key}
			for _, version := range versions {
				if version.Key == key.Key && !version.IsLatest {
					page.Locators = append(page.Locators, version.Object.Locators...)
				}
			}
			return next, a.checkKeys(ctx, page)
		})
	}
	if errors.Is(err, index.ErrBucketDeleted) {
		return nil
	}
	return err
}

// checkUpload checks the parts of an upload page by page. The upload may end meanwhile.
func (a *auditPass) checkUpload(ctx context.Context, key *indexpb.KeyReferences, uploadID []byte) error {
	for afterPartNumber := uint32(0); ; {
		parts, err := maintenance.CallWithTimeout(ctx, func(ctx context.Context) ([]*indexpb.Part, error) {
			_, parts, err := a.index.GetUpload(ctx, index.Key{BucketID: key.BucketId, Name: key.Key}, uploadID, afterPartNumber, partPageSize)
			if err != nil {
				return nil, fmt.Errorf("read the parts of key %q after number %d: %w", key.Key, afterPartNumber, err)
			}
			page := &indexpb.KeyReferences{BucketId: key.BucketId, Key: key.Key}
			for _, part := range parts {
				page.Locators = append(page.Locators, part.Locators...)
			}
			return parts, a.checkKeys(ctx, page)
		})
		if errors.Is(err, index.ErrNoSuchUpload) || errors.Is(err, index.ErrBucketDeleted) {
			return nil
		}
		if err != nil || len(parts) < partPageSize {
			return err
		}
		afterPartNumber = parts[len(parts)-1].Number
	}
}

func (a *auditPass) checkKeys(ctx context.Context, keys ...*indexpb.KeyReferences) error {
	if err := a.loadExtents(ctx, keys); err != nil {
		return err
	}
	confirmed, err := a.confirmDefectiveLocators(ctx, keys)
	if err != nil {
		return err
	}
	for keyIndex, key := range keys {
		for _, locator := range key.Locators {
			a.report.ReferencedBytes += uint64(locator.Length)
			row := a.extents[locator.ExtentId]
			if reason := describeDefect(row, locator); reason != "" && confirmed[keyExtent{keyIndex, locator.ExtentId}][encodeLocator(locator)] {
				a.report.addDangling(row, DanglingEntry{BucketID: key.BucketId, Key: key.Key, ExtentID: locator.ExtentId, Reason: reason})
			}
		}
	}
	return nil
}

// loadExtents reads, with one call, the rows that keys refer to and that are not cached. Neighboring
// keys are rarely in one extent.
func (a *auditPass) loadExtents(ctx context.Context, keys []*indexpb.KeyReferences) error {
	if len(a.extents) >= maxCachedExtents {
		clear(a.extents)
	}
	var extentIDs []uint64
	for _, key := range keys {
		for _, locator := range key.Locators {
			if _, isCached := a.extents[locator.ExtentId]; !isCached {
				a.extents[locator.ExtentId], extentIDs = nil, append(extentIDs, locator.ExtentId)
			}
		}
	}
	rows, err := a.table.GetExtents(ctx, extentIDs)
	if err != nil {
		return fmt.Errorf("read %d extents: %w", len(extentIDs), err)
	}
	for _, row := range rows {
		a.extents[row.Id] = row
	}
	return nil
}

// keyExtent is the position of a key in its page, and an extent that it refers to.
type keyExtent struct {
	keyIndex int
	extentID uint64
}

// confirmDefectiveLocators returns the encoded locators that keys still have in the extents that were found defective.
// This order excludes a concurrent rewrite. The reads are concurrent, because each takes two round trips between sites.
func (a *auditPass) confirmDefectiveLocators(ctx context.Context, keys []*indexpb.KeyReferences) (map[keyExtent]map[string]bool, error) {
	confirmed := map[keyExtent]map[string]bool{}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentConfirmations)
	for keyIndex, key := range keys {
		for _, locator := range key.Locators {
			pair := keyExtent{keyIndex, locator.ExtentId}
			if confirmed[pair] != nil || describeDefect(a.extents[locator.ExtentId], locator) == "" {
				continue
			}
			current := map[string]bool{}
			confirmed[pair] = current
			reads.Go(func() error {
				references, err := a.index.GetReferences(ctx, []index.Key{{BucketID: key.BucketId, Name: key.Key}}, pair.extentID)
				if err != nil {
					return err
				}
				for _, found := range references[0].Locators {
					current[encodeLocator(found)] = true
				}
				return nil
			})
		}
	}
	return confirmed, reads.Wait()
}

func encodeLocator(locator *clusterpb.Locator) string {
	encoded, _ := locator.MarshalVT() // It cannot fail for this message.
	return string(encoded)
}

// addDangling records entry, whose extent has row, which may be nil.
func (r *Report) addDangling(row *clusterpb.Extent, entry DanglingEntry) {
	if row.GetState() == clusterpb.Extent_QUARANTINED {
		r.quarantinedExtents[row.Id] = row
	}
	r.DanglingCount++
	if r.listsAll || r.DanglingCount <= maxReportedEntries {
		r.Dangling = append(r.Dangling, entry)
	}
}

// describeDefect returns why row does not hold locator's record, or "" if it may.
func describeDefect(row *clusterpb.Extent, locator *clusterpb.Locator) string {
	switch {
	case row == nil:
		return "the extent does not exist"
	case row.State == clusterpb.Extent_OPEN:
		return ""
	case row.State == clusterpb.Extent_QUARANTINED:
		return "the extent is quarantined"
	case locator.StripeBlock+locator.UnitBlockCount > row.BlockCount:
		return fmt.Sprintf("the stripe ends at block %d, after the sealed length %d", locator.StripeBlock+locator.UnitBlockCount, row.BlockCount)
	case locator.Geometry != row.Geometry:
		return fmt.Sprintf("the locator has geometry %#x, the extent %#x", locator.Geometry, row.Geometry)
	}
	return ""
}
