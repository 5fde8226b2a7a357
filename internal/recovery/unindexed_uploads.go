package recovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// unindexedSearchMargin precedes the recovery point, because the logs of the stores end at different times.
	unindexedSearchMargin = time.Minute
	// sealTimeout bounds the wait for the seals of the extents that were open at the recovery.
	sealTimeout = time.Minute
	// concurrentRowReads bounds the object rows that the scan of one extent holds.
	concurrentRowReads = 32
)

// referenceTimeout bounds the index reads for the records of one extent.
const referenceTimeout = 2 * time.Minute

// UnindexedObject is the stored records of one upload to which no index row refers, or an incomplete multipart upload.
type UnindexedObject struct {
	// Bucket is a name, or the ID of a bucket whose creation was lost.
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
	// UploadID is set for an incomplete multipart upload, whose Records are omitted.
	UploadID string `json:"upload_id,omitempty"`
	// Records are in the order of their extents, which need not be that of their bytes. An empty object has none.
	Records []*clusterpb.Locator `json:"records"`
	// Bytes is the length of Records, which includes the tags of encryption, or that of the parts.
	Bytes uint64 `json:"bytes"`
}

// ListUnindexed returns the unreferenced records of the extents that were written around or after point, by
// bucket and key. Besides the uploads that a recovery has lost, they include those that failed, were overwritten or
// were deleted. It also returns the number of extents that it could not scan completely.
func (c *Client) ListUnindexed(ctx context.Context, point time.Time) (objects []*UnindexedObject, skippedExtentCount int, err error) {
	rows, err := c.listRecentExtents(ctx, point.Add(-unindexedSearchMargin))
	if err != nil {
		return nil, 0, err
	}
	extentReader := c.newExtentReader()
	defer extentReader.Close()
	entriesByExtent := make([][]format.RecordEntry, len(rows))
	var skippedCount atomic.Int64
	var scans errgroup.Group
	scans.SetLimit(maxConcurrentExtents)
	for position, row := range rows {
		scans.Go(func() (err error) {
			entriesByExtent[position], err = c.selectUnindexed(ctx, extentReader, row)
			if err != nil {
				skippedCount.Add(1)
			}
			return ctx.Err()
		})
	}
	err = scans.Wait()
	return groupByOwner(c.control.Map(), slices.Concat(entriesByExtent...)), int(skippedCount.Load()), err
}

// listRecentExtents returns the object extents from before the recovery that were sealed after startTime, or are
// open. It waits for at most sealTimeout until each has a final or a provisional seal.
func (c *Client) listRecentExtents(ctx context.Context, startTime time.Time) (rows []*clusterpb.Extent, err error) {
	clusterMap := c.control.Map()
	var extentIDs []uint64
	err = cluster.VisitExtents(ctx, c.control, cluster.ExtentQuery{GroupIDs: clusterMap.ListGroupIDs()}, func(row *clusterpb.Extent) error {
		isRecent := row.State == clusterpb.Extent_OPEN || row.State == clusterpb.Extent_SEALED && row.SealedMs >= startTime.UnixMilli()
		if isRecent && row.Epoch <= clusterMap.Header.CollectableEpoch && !cluster.IsRecoveryExtent(row.Id) {
			extentIDs = append(extentIDs, row.Id)
		}
		return nil
	})
	deadline := time.Now().Add(sealTimeout)
	for err == nil {
		rows, err = c.control.GetExtents(ctx, extentIDs)
		hasOpenExtent := slices.ContainsFunc(rows, func(row *clusterpb.Extent) bool { return row.State == clusterpb.Extent_OPEN && !row.HasProvisionalSeal })
		if !hasOpenExtent || time.Now().After(deadline) {
			break
		}
		timing.Sleep(ctx, pollInterval)
	}
	return rows, err
}

// selectUnindexed returns the unreferenced records of row. If a stripe cannot be decoded, it returns those before it, and an error.
func (c *Client) selectUnindexed(ctx context.Context, extentReader *reader.Reader, row *clusterpb.Extent) (unindexed []format.RecordEntry, err error) {
	entries, scanErr := scanRecords(ctx, extentReader, row)
	ctx, cancel := context.WithTimeout(ctx, referenceTimeout)
	defer cancel()
	if entries, err = c.resolveNames(ctx, extentReader, row, entries); err != nil {
		return nil, err
	}
	// No client uploads the objects of the system bucket, and the jobs replace theirs continually.
	entries = slices.DeleteFunc(entries, func(entry format.RecordEntry) bool { return entry.BucketID == cluster.SystemBucketID })
	var keys []index.Key
	for _, entry := range entries {
		keys = append(keys, index.Key{BucketID: entry.BucketID, Name: entry.Key})
	}
	references, err := c.index.GetReferences(ctx, keys, row.Id)
	for position, current := range references {
		if !slices.ContainsFunc(current.Locators, entries[position].Locator.EqualVT) {
			unindexed = append(unindexed, entries[position])
		}
	}
	if err != nil {
		return nil, err
	}
	return c.removeRepackedCopies(ctx, unindexed), scanErr
}

// scanRecords returns the records of row. If a stripe cannot be decoded, it returns those before it, and an error.
func scanRecords(ctx context.Context, extentReader *reader.Reader, row *clusterpb.Extent) (entries []format.RecordEntry, err error) {
	if row.HasProvisionalSeal { // ScanExtent refuses an open extent, whose scan would be no proof for the collector.
		row = &clusterpb.Extent{Id: row.Id, State: clusterpb.Extent_SEALED, Geometry: row.Geometry, BlockCount: row.BlockCount}
	}
	err = extentReader.ScanExtent(ctx, row, func(entry format.RecordEntry) error {
		entries = append(entries, entry)
		return nil
	})
	return entries, err
}

func (c *Client) newExtentReader() *reader.Reader {
	return reader.New(reader.Config{Dependencies: extent.Dependencies{Source: c.control, Table: c.control, Drives: c.drives}, Background: true})
}

// removeRepackedCopies omits the entries whose bytes the key's current object has in another extent: the emptied
// inputs of the repacker, and its outputs whose relocations are lost. It also omits the markers of the empty
// objects that exist. An entry remains if its row cannot be read.
func (c *Client) removeRepackedCopies(ctx context.Context, entries []format.RecordEntry) (remaining []format.RecordEntry) {
	isCopy := make([]bool, len(entries))
	var reads errgroup.Group
	reads.SetLimit(concurrentRowReads)
	for position, entry := range entries {
		reads.Go(func() error {
			if entry.IsEmptyMarker() {
				isCopy[position] = c.hasVersion(ctx, entry.Owner)
				return nil
			}
			row, err := c.index.Get(ctx, index.Key{BucketID: entry.BucketID, Name: entry.Key})
			// The parts of a multipart object have version IDs of their own. A copy keeps its random checksum seed, unless it was merged.
			isCopy[position] = err == nil && (row.VersionId == entry.VersionID || slices.ContainsFunc(row.Locators, func(locator *clusterpb.Locator) bool {
				return locator.ChecksumSeed == entry.Locator.ChecksumSeed && locator.Length == entry.Locator.Length
			}))
			return nil
		})
	}
	_ = reads.Wait() // No read returns an error.
	for position, entry := range entries {
		if !isCopy[position] {
			remaining = append(remaining, entry)
		}
	}
	return remaining
}

// hasVersion reports whether the index is known to have the version of owner, which need not be current.
func (c *Client) hasVersion(ctx context.Context, owner format.Owner) bool {
	selectors := []*indexpb.VersionSelector{{}, {HasVersionId: true, VersionId: owner.VersionID}}
	return slices.ContainsFunc(selectors, func(selector *indexpb.VersionSelector) bool {
		row, err := c.index.GetVersion(ctx, index.Key{BucketID: owner.BucketID, Name: owner.Key}, selector)
		return err == nil && row.VersionId == owner.VersionID
	})
}

func groupByOwner(clusterMap *cluster.Map, entries []format.RecordEntry) []*UnindexedObject {
	objects := map[format.Owner]*UnindexedObject{}
	// The repacker's copy of a record keeps its random checksum seed.
	type recordIdentity struct {
		owner        format.Owner
		seed, length uint32
	}
	isListed := map[recordIdentity]bool{}
	for _, entry := range entries {
		identity := recordIdentity{entry.Owner, entry.Locator.ChecksumSeed, entry.Locator.Length}
		if isListed[identity] {
			continue
		}
		isListed[identity] = true
		if objects[entry.Owner] == nil {
			objects[entry.Owner] = &UnindexedObject{Bucket: formatBucket(clusterMap, entry.BucketID), Key: entry.Key, Records: []*clusterpb.Locator{}}
		}
		if entry.IsEmptyMarker() {
			continue
		}
		objects[entry.Owner].Records = append(objects[entry.Owner].Records, entry.Locator)
		objects[entry.Owner].Bytes += uint64(entry.Locator.Length)
	}
	return slices.SortedFunc(maps.Values(objects), func(a, b *UnindexedObject) int {
		return cmp.Or(cmp.Compare(a.Bucket, b.Bucket), cmp.Compare(a.Key, b.Key))
	})
}

// formatBucket returns the name of a bucket, or its ID if clusterMap lacks it.
func formatBucket(clusterMap *cluster.Map, bucketID uint64) string {
	return cmp.Or(clusterMap.GetBucketName(bucketID), fmt.Sprint(bucketID))
}
