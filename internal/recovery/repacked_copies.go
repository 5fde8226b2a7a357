package recovery

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/maintenance/audit"
)

// relocateToRepackedCopies repeats the relocations that a recovery has lost, for the dangling entries whose records the
// repacker has copied. Nothing refers to those copies, so the collector would delete them after the release.
// isDeleted is a result of findExtentsWithoutFiles.
func (c *Client) relocateToRepackedCopies(ctx context.Context, entries []audit.DanglingEntry, isDeleted map[uint64]bool) error {
	danglingExtentIDs := map[index.Key][]uint64{}
	var firstSequence uint64 = math.MaxUint64
	for _, entry := range entries {
		key := index.Key{BucketID: entry.BucketID, Name: entry.Key}
		danglingExtentIDs[key] = append(danglingExtentIDs[key], entry.ExtentID)
		firstSequence = min(firstSequence, cluster.GetExtentSequence(entry.ExtentID))
	}
	rows, err := c.listRecentExtents(ctx, time.Time{})
	if err != nil {
		return err
	}
	extentReader := c.newExtentReader()
	defer extentReader.Close()
	scans, ctx := errgroup.WithContext(ctx)
	scans.SetLimit(maxConcurrentExtents)
	for _, row := range rows {
		if isDeleted[row.Id] || cluster.GetExtentSequence(row.Id) <= firstSequence { // An output is allocated after its inputs.
			continue
		}
		scans.Go(func() error {
			records, _ := scanRecords(ctx, extentReader, row) // The keys of the other records remain dangling, and are reported.
			for _, record := range records {
				key := index.Key{BucketID: record.BucketID, Name: record.Key}
				if extentIDs := danglingExtentIDs[key]; len(extentIDs) > 0 && !slices.Contains(extentIDs, row.Id) {
					if err := c.relocateToRecord(ctx, key, extentIDs, record); err != nil {
						return fmt.Errorf("key %q in bucket %d: %w", key.Name, key.BucketID, err)
					}
				}
			}
			return ctx.Err()
		})
	}
	return scans.Wait()
}

// relocateToRecord replaces the locators of key in extentIDs of which record is a copy, if there are any.
func (c *Client) relocateToRecord(ctx context.Context, key index.Key, extentIDs []uint64, record format.RecordEntry) error {
	sources, err := c.findSources(ctx, key, extentIDs, record)
	if len(sources) == 0 || err != nil {
		return err
	}
	err = c.index.Relocate(ctx, key, c.control.Map().Header.Epoch, &indexpb.Relocation{OldLocators: sources, NewLocator: record.Locator})
	if errors.Is(err, index.ErrConditionFailed) { // A client, or another copy, has replaced them.
		return nil
	}
	return err
}

// findSources returns the locators whose bytes record is proved to hold. A copy keeps the random checksum seed of its source.
// A merged one has a new seed, and its offset in the object is unknown unless it is the whole object.
func (c *Client) findSources(ctx context.Context, key index.Key, extentIDs []uint64, record format.RecordEntry) ([]*clusterpb.Locator, error) {
	references, err := c.index.GetReferences(ctx, []index.Key{key}, slices.Compact(slices.Sorted(slices.Values(extentIDs)))...)
	if err != nil {
		return nil, err
	}
	dangling := references[0].Locators
	for _, locator := range dangling {
		if locator.ChecksumSeed == record.Locator.ChecksumSeed && locator.Length == record.Locator.Length {
			return []*clusterpb.Locator{locator}, nil
		}
	}
	row, err := c.index.Get(ctx, key)
	if errors.Is(err, index.ErrNotFound) || errors.Is(err, index.ErrBucketDeleted) {
		return nil, nil
	}
	isDangling := func(locator *clusterpb.Locator) bool { return slices.ContainsFunc(dangling, locator.EqualVT) }
	if err != nil || row.VersionId != record.VersionID || row.Size != uint64(record.Locator.Length) || !slices.ContainsFunc(row.Locators, isDangling) {
		return nil, err
	}
	return row.Locators, nil
}
