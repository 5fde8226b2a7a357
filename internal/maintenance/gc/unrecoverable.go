package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/repack"
)

const (
	// searchPageSize is the number of keys that an index store examines for one request.
	searchPageSize = 16384
	// maxSearchedExtents bounds the extent IDs that each of those requests carries.
	maxSearchedExtents = 16384
	// searchPauseFactor times the duration of a search separates it from the next one, unless hasUnsearchedExtent.
	searchPauseFactor = 4
	// maxPageDuration is the most that one page adds to that duration. A page takes about 50 ms; a search that took much
	// longer has waited for a fault to end, which put no load on the index.
	maxPageDuration = time.Second
	// maxFoundRecords bounds the results of a search that are in memory.
	maxFoundRecords = 16384
	// concurrentRowReads rows are read from control at once. Each read takes two or three round trips between sites.
	concurrentRowReads = 32
)

// indexSearcher limits the share of the time in which the index is scanned again for the same extents.
type indexSearcher struct {
	*collector
	lastRows     map[uint64]*clusterpb.Extent
	pauseEndTime time.Time
	pageCount    int // The pages that the running search has read.
}

// collectUnrecoverable collects the extents with a stripe that cannot be decoded, whose record table therefore
// cannot name its keys. Faults within P1 produce one: recovery keeps a stripe that was never
// acknowledged because it is decodable, and a site is lost before repair completes it. The proof then
// needs a scan of the whole index, so one node makes one scan for all such extents of the cluster.
func (s *indexSearcher) collectUnrecoverable(ctx context.Context) error {
	if !s.IsFirstMaintainer() {
		return nil
	}
	if time.Now().Before(s.pauseEndTime) {
		if found, err := s.hasUnsearchedExtent(ctx); !found {
			return err
		}
	}
	rows, err := s.listDueUnrecoverable(ctx)
	if err != nil || len(rows) == 0 {
		return err
	}
	start := time.Now()
	s.pageCount = 0
	err = s.reclaimUnrecoverable(ctx, rows)
	duration := min(time.Since(start), time.Duration(s.pageCount+1)*maxPageDuration)
	s.lastRows, s.pauseEndTime = rows, time.Now().Add(searchPauseFactor*duration)
	return err
}

// hasUnsearchedExtent reports an extent that was marked or restored, or whose quarantine has ended, since the last search began.
// Each happens once for an extent, so neither waits for a pause. Until the first search, its readable records lack
// redundancy and health is critical. Until the second, its files stay, and each scrub repeats their rebuilds.
func (s *indexSearcher) hasUnsearchedExtent(ctx context.Context) (found bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, maintenance.TaskTimeout)
	defer cancel()
	clusterMap := s.Source.Map()
	query := cluster.ExtentQuery{GroupIDs: clusterMap.ListGroupIDs(), Filter: cluster.UnrecoverableExtents}
	err = cluster.VisitExtents(ctx, s.Table, query, func(row *clusterpb.Extent) error {
		searched := s.lastRows[row.Id]
		isNew := row.State == clusterpb.Extent_SEALED && row.MeasuredMs == 0 && searched.GetState() != row.State
		hasQuarantineEnded := row.State == clusterpb.Extent_QUARANTINED && searched.GetState() != row.State && isSearchDue(row, s.Clock.Now(), clusterMap)
		found = found || (isNew || hasQuarantineEnded) && row.Unrecoverable && !cluster.IsRecoveryExtent(row.Id)
		return nil
	})
	return found, err
}

// listDueUnrecoverable returns, by ID, the unrecoverable extents that have new garbage, were not
// measured within the audit period or since the erasure cutoff, or have reached the end of their quarantine.
//
// After a recovery, more can be due than one search takes. The undecodable ones come first, because their records lack
// redundancy, and then the quarantined ones, whose space the rewrites of the others may need.
func (c *collector) listDueUnrecoverable(ctx context.Context) (map[uint64]*clusterpb.Extent, error) {
	ctx, cancel := context.WithTimeout(ctx, maintenance.TaskTimeout)
	defer cancel()
	clusterMap := c.Source.Map()
	var undecodableIDs, quarantinedIDs, otherIDs []uint64
	query := cluster.ExtentQuery{GroupIDs: clusterMap.ListGroupIDs(), Filter: cluster.UnrecoverableExtents}
	err := cluster.VisitExtents(ctx, c.Table, query, func(listed *clusterpb.Extent) error {
		extentIDs := &otherIDs
		if listed.Unrecoverable {
			extentIDs = &undecodableIDs
		} else if listed.State == clusterpb.Extent_QUARANTINED {
			extentIDs = &quarantinedIDs
		}
		if len(*extentIDs) < maxSearchedExtents && isSearchDue(listed, c.Clock.Now(), clusterMap) {
			*extentIDs = append(*extentIDs, listed.Id)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	extentIDs := slices.Concat(undecodableIDs, quarantinedIDs, otherIDs)
	return c.readDueRows(ctx, extentIDs[:min(len(extentIDs), maxSearchedExtents)])
}

// readDueRows returns, by ID, the rows on which two sites agree of those of extentIDs whose next step needs a proof.
func (c *collector) readDueRows(ctx context.Context, extentIDs []uint64) (map[uint64]*clusterpb.Extent, error) {
	rows := map[uint64]*clusterpb.Extent{}
	var mutex sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(concurrentRowReads)
	for _, extentID := range extentIDs {
		reads.Go(func() error {
			row, next, err := c.readPlan(ctx, extentID)
			if next == actionReclaim || next == actionEndQuarantine {
				mutex.Lock()
				defer mutex.Unlock()
				rows[row.Id] = row
			}
			return err
		})
	}
	return rows, reads.Wait()
}

func isSearchDue(row *clusterpb.Extent, now time.Time, clusterMap *cluster.Map) bool {
	settings := clusterMap.Settings()
	if row.State == clusterpb.Extent_QUARANTINED {
		period := extendQuarantinePeriod(cluster.Duration(settings.QuarantinePeriodMs))
		return planAction(row, clusterMap.Header.CollectableEpoch, now, period, clusterMap.Header.ClockHistory) == actionEndQuarantine
	}
	ageMs := now.UnixMilli() - row.MeasuredMs
	return row.GarbageBytes > 0 || ageMs < 0 || ageMs >= settings.AuditPeriodMs || row.MeasuredMs < clusterMap.ComputeErasureCutoff(now.UnixMilli())
}

// reclaimUnrecoverable moves the readable records out of the extents, and quarantines or deletes those that no
// other record refers to. Once the floors are raised, no key can gain a reference to them: locators
// never cross keys.
func (s *indexSearcher) reclaimUnrecoverable(ctx context.Context, rows map[uint64]*clusterpb.Extent) error {
	var floor uint64
	for _, row := range rows {
		floor = max(floor, row.Epoch+1)
	}
	floorContext, cancel := context.WithTimeout(ctx, maintenance.TaskTimeout)
	defer cancel()
	if err := s.Index.RaiseEpochFloorEverywhere(floorContext, floor); err != nil {
		return fmt.Errorf("raise every epoch floor to %d: %w", floor, err)
	}
	s.config.Hook.Reach(PointAfterFloor)
	s.config.Hook.Reach(PointBeforeSearch)
	startedMs := s.Clock.Now().UnixMilli()
	remainingBytes, failures := map[uint64]uint64{}, map[uint64]error{}
	found, foundCount := map[uint64][]format.RecordEntry{}, 0
	evacuateFound := func() {
		for extentID, entries := range found {
			byteCount, err := s.evacuateRecords(ctx, entries, rows[extentID], startedMs)
			remainingBytes[extentID] += byteCount
			failures[extentID] = cmp.Or(failures[extentID], err)
		}
		clear(found)
	}
	err := s.searchIndex(ctx, slices.Sorted(maps.Keys(rows)), func(entry format.RecordEntry) {
		found[entry.Locator.ExtentId] = append(found[entry.Locator.ExtentId], entry)
		foundCount++
		if foundCount%maxFoundRecords == 0 {
			evacuateFound()
		}
	})
	if err != nil {
		return err
	}
	evacuateFound()
	for extentID, row := range rows {
		if failures[extentID] == nil {
			failures[extentID] = s.applySearchResult(ctx, row, remainingBytes[extentID])
		}
	}
	return errors.Join(slices.Collect(maps.Values(failures))...)
}

func (c *collector) applySearchResult(ctx context.Context, row *clusterpb.Extent, referencedBytes uint64) error {
	ctx, cancel := context.WithTimeout(ctx, maintenance.CallTimeout)
	defer cancel()
	measured := usage{Contents: repack.Contents{RecordBytes: referencedBytes}, referencedBytes: referencedBytes}
	if row.State == clusterpb.Extent_QUARANTINED {
		return c.deleteOrRestore(ctx, row, measured)
	}
	if referencedBytes > 0 {
		c.Logger.Error("objects are unrecoverable; `tristore admin damaged` lists them", "extent_id", row.Id, "referenced_bytes", referencedBytes)
	}
	return c.recordUsage(ctx, row, measured)
}

// evacuateRecords rewrites those records of row that are readable, and returns the bytes that are still
// referenced. The records of a quarantined extent stay, so that it is restored.
func (c *collector) evacuateRecords(ctx context.Context, entries []format.RecordEntry, row *clusterpb.Extent, startedMs int64) (byteCount uint64, err error) {
	if row.State != clusterpb.Extent_QUARANTINED {
		plan := repack.Plan{StartedMs: startedMs}
		for _, entry := range entries {
			plan.AddRecord(entry)
		}
		readErr, err := c.config.Rewriter.Execute(ctx, &plan, &controlpb.RewriteLease{Reason: clusterpb.RepackReason_COMPACT})
		if err != nil || readErr != nil && !errors.Is(readErr, format.ErrCorrupt) {
			return 0, errors.Join(readErr, err)
		}
		if entries, err = c.selectReferenced(ctx, entries, row.Epoch, keySnapshots{}); err != nil {
			return 0, err
		}
	}
	for _, entry := range entries {
		byteCount += uint64(entry.Locator.Length)
	}
	return byteCount, nil
}

// searchIndex visits every record of the sorted extentIDs that the index refers to, or returns an error.
// Only a page has a timeout, because the whole scan can take hours.
func (s *indexSearcher) searchIndex(ctx context.Context, extentIDs []uint64, visit func(format.RecordEntry)) error {
	for cursor := []byte(nil); ; {
		pageContext, cancel := context.WithTimeout(ctx, maintenance.TaskTimeout)
		keys, nextCursor, err := s.Index.ScanReferences(pageContext, cursor, searchPageSize, extentIDs...)
		cancel()
		if err != nil {
			return fmt.Errorf("search the index from key %x: %w", cursor, err)
		}
		s.pageCount++
		for _, key := range keys {
			for _, locator := range key.Locators {
				visit(format.RecordEntry{Owner: format.Owner{BucketID: key.BucketId, Key: key.Key}, Locator: locator})
			}
		}
		if cursor = nextCursor; cursor == nil {
			return nil
		}
	}
}
