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
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// searchPageSize is the number of keys that an index store examines for one request.
	searchPageSize = 16384
	// maxSearchedExtents bounds the extent IDs that each of those requests carries.
	maxSearchedExtents = 16384
	// searchPauseFactor times the duration of a search separates it from the next one.
	searchPauseFactor = 4
	// concurrentEvacuations bounds the records that are in memory.
	concurrentEvacuations = 8
)

// collectUnrecoverable collects the extents with a stripe that cannot be decoded, whose directory therefore
// cannot name its keys. Faults within P1 produce one: recovery keeps a stripe that was never
// acknowledged because it is decodable, and a site is lost before repair completes it. The proof then
// needs a scan of the whole index, so one node makes one scan for all such extents of the cluster.
func (c *collector) collectUnrecoverable(ctx context.Context) error {
	if !slices.Contains(c.ListOwnShares(), 0) {
		return nil
	}
	rows, err := c.listDueUnrecoverable(ctx)
	if err != nil || len(rows) == 0 {
		return err
	}
	start := time.Now()
	err = c.reclaimUnrecoverable(ctx, rows)
	timing.Sleep(ctx, searchPauseFactor*time.Since(start))
	return err
}

// listDueUnrecoverable returns, by ID, the unrecoverable extents that have new garbage, were not
// measured within the audit period, or have reached the end of their quarantine.
func (c *collector) listDueUnrecoverable(ctx context.Context) (map[uint64]*clusterpb.Extent, error) {
	ctx, cancel := context.WithTimeout(ctx, maintenance.TaskTimeout)
	defer cancel()
	clusterMap := c.Source.Map()
	rows := map[uint64]*clusterpb.Extent{}
	query := cluster.ExtentQuery{GroupIDs: clusterMap.ListGroupIDs(), Filter: cluster.UnrecoverableExtents}
	return rows, cluster.VisitExtents(ctx, c.Table, query, func(listed *clusterpb.Extent) error {
		if len(rows) == maxSearchedExtents || !isSearchDue(listed, c.Clock.Now(), clusterMap.Settings()) {
			return nil
		}
		row, next, err := c.readPlan(ctx, listed.Id)
		if next == actionReclaim || next == actionEndQuarantine {
			rows[row.Id] = row
		}
		return err
	})
}

func isSearchDue(row *clusterpb.Extent, now time.Time, settings *clusterpb.Settings) bool {
	if row.State == clusterpb.Extent_QUARANTINED {
		return planAction(row, now, cluster.Duration(settings.QuarantinePeriodMs)) == actionEndQuarantine
	}
	ageMs := now.UnixMilli() - row.JudgedMs
	return row.GarbageBytes > 0 || ageMs < 0 || ageMs >= settings.AuditPeriodMs
}

// reclaimUnrecoverable moves the readable records out of the extents, and quarantines or deletes those that no
// other record refers to. Once the floors are raised, no key can gain a reference to them: locators
// never cross keys.
func (c *collector) reclaimUnrecoverable(ctx context.Context, rows map[uint64]*clusterpb.Extent) error {
	var floor uint64
	for _, row := range rows {
		floor = max(floor, row.Epoch+1)
	}
	floorContext, cancel := context.WithTimeout(ctx, maintenance.TaskTimeout)
	defer cancel()
	if err := c.Index.RaiseEpochFloorEverywhere(floorContext, floor); err != nil {
		return fmt.Errorf("raise every epoch floor to %d: %w", floor, err)
	}
	c.config.Hook.Reach(PointAfterFloor)
	c.config.Hook.Reach(PointBeforeSearch)
	remainingBytes, failures := map[uint64]uint64{}, map[uint64]error{}
	var mutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(concurrentEvacuations)
	err := c.searchIndex(ctx, slices.Sorted(maps.Keys(rows)), func(entry format.DirectoryEntry) {
		workers.Go(func() error {
			row := rows[entry.Locator.ExtentId]
			byteCount, err := c.evacuateRecord(ctx, entry, row)
			mutex.Lock()
			defer mutex.Unlock()
			remainingBytes[row.Id] += byteCount
			failures[row.Id] = cmp.Or(failures[row.Id], err)
			return nil
		})
	})
	if err := errors.Join(err, workers.Wait()); err != nil {
		return err
	}
	for extentID, row := range rows {
		if failures[extentID] == nil {
			failures[extentID] = c.applySearchResult(ctx, row, remainingBytes[extentID])
		}
	}
	return errors.Join(slices.Collect(maps.Values(failures))...)
}

func (c *collector) applySearchResult(ctx context.Context, row *clusterpb.Extent, referencedBytes uint64) error {
	ctx, cancel := context.WithTimeout(ctx, maintenance.CallTimeout)
	defer cancel()
	measured := usage{recordBytes: referencedBytes, referencedBytes: referencedBytes}
	if row.State == clusterpb.Extent_QUARANTINED {
		return c.deleteOrRestore(ctx, row, measured)
	}
	return c.recordUsage(ctx, row, measured)
}

// evacuateRecord rewrites a record if it is readable, and returns its bytes if it is still referenced.
// A record in a quarantined extent stays, so that the extent is restored.
func (c *collector) evacuateRecord(ctx context.Context, entry format.DirectoryEntry, row *clusterpb.Extent) (uint64, error) {
	if row.State == clusterpb.Extent_QUARANTINED {
		return uint64(entry.Locator.Length), nil
	}
	if err := c.rewriteRecord(ctx, entry); err != nil && !errors.Is(err, format.ErrCorrupt) {
		return 0, fmt.Errorf("rewrite a record of key %q in bucket %d: %w", entry.Key, entry.BucketID, err)
	}
	if referenced, err := c.selectReferenced(ctx, []format.DirectoryEntry{entry}, row.Epoch); err != nil || len(referenced) == 0 {
		return 0, err
	}
	return uint64(entry.Locator.Length), nil
}

// searchIndex visits every record of the sorted extentIDs that the index refers to, or returns an error.
// Only a page has a timeout, because the whole scan can take hours.
func (c *collector) searchIndex(ctx context.Context, extentIDs []uint64, visit func(format.DirectoryEntry)) error {
	for cursor := []byte(nil); ; {
		pageContext, cancel := context.WithTimeout(ctx, maintenance.TaskTimeout)
		keys, nextCursor, err := c.Index.ScanReferences(pageContext, cursor, searchPageSize, extentIDs...)
		cancel()
		if err != nil {
			return fmt.Errorf("search the index from key %x: %w", cursor, err)
		}
		for _, key := range keys {
			for _, locator := range key.Locators {
				visit(format.DirectoryEntry{Owner: format.Owner{BucketID: key.BucketId, Key: key.Key}, Locator: locator})
			}
		}
		if cursor = nextCursor; cursor == nil {
			return nil
		}
	}
}
