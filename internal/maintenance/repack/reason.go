package repack

import (
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/format"
)

const (
	// minSavedPercent of an extent's blocks justify a rewrite.
	minSavedPercent = 3
	// So do more than maxReadsPerPhoto drive reads per record of at most maxPhotoSize.
	maxReadsPerPhoto = 1.3
	maxPhotoSize     = 1 << 20
)

// Contents describes all records of an extent, referenced or not.
type Contents struct {
	RecordBytes uint64
	// NamedGarbageBytes belong to unreferenced records that have their key beside them, and may be clear text.
	NamedGarbageBytes uint64
	// IsNameTable reports that the records are those of a name table, which is replaced and never moved.
	IsNameTable bool

	payloadBytes uint64
	planBytes    int

	stripeCount     uint64
	lastStripeBlock uint32

	photoCount, photoReadCount int
}

// AddRecord accounts for the extent's next record, as it is stored. name is its key, also if that is in a name table.
func (c *Contents) AddRecord(entry format.RecordEntry, name string) {
	locator := entry.Locator
	c.RecordBytes += uint64(locator.Length)
	c.payloadBytes += uint64(entry.PayloadShare())
	c.planBytes += estimatePlanBytes(name)
	if c.stripeCount == 0 || locator.StripeBlock != c.lastStripeBlock {
		c.stripeCount++
		c.lastStripeBlock = locator.StripeBlock
	}
	if layout, err := format.ParseLocator(locator); err == nil && locator.Length <= maxPhotoSize {
		c.photoCount++
		c.photoReadCount += len(layout.FindSegments(format.LocateRecord(locator)))
	}
}

// ChooseReason returns why the extent of row, whose garbage was just measured, should be rewritten.
func ChooseReason(clusterMap *cluster.Map, row *clusterpb.Extent, contents Contents, limits Limits) clusterpb.RepackReason {
	settings := clusterMap.Settings()
	switch {
	case contents.IsNameTable:
		return clusterpb.RepackReason_NONE
	case IsSparse(row, settings):
		return clusterpb.RepackReason_COMPACT
	case cluster.NeedsReencoding(row):
		return clusterpb.RepackReason_REENCODE
	case contents.NamedGarbageBytes > 0 && clusterMap.IsErasureDue(row, row.MeasuredMs):
		return clusterpb.RepackReason_ERASE
	case contents.gainsFromPacking(row, erasure.DefaultGeometry(clusterMap.FindRepackWidth()), limits):
		return clusterpb.RepackReason_PACK
	case row.RecordBytes < settings.ExtentMaxBytes/2 && contents.planBytes < limits.planBytes/2:
		return clusterpb.RepackReason_MERGE
	default:
		return clusterpb.RepackReason_NONE
	}
}

func (c Contents) gainsFromPacking(row *clusterpb.Extent, target erasure.Geometry, limits Limits) bool {
	stripeCount, blockCount := format.EstimatePackedSize(target, c.payloadBytes, limits.payloadBytes)
	currentBlocks := uint64(row.BlockCount) * uint64(erasure.Geometry(row.Geometry).Slots().Count())
	// Each stripe after the first can round up to one block more than the estimate.
	packedBlocks := (blockCount + stripeCount - 1) * uint64(target.Width())
	// A repacked stripe is at least half full, unless it is the last.
	savesReads := c.stripeCount > 2*stripeCount && float64(c.photoReadCount) > maxReadsPerPhoto*float64(c.photoCount)
	return packedBlocks*100 <= currentBlocks*(100-minSavedPercent) || savesReads
}

// IsSparse reports whether the garbage of row has reached the compaction threshold.
func IsSparse(row *clusterpb.Extent, settings *clusterpb.Settings) bool {
	return row.GarbageBytes*100 >= row.RecordBytes*uint64(settings.CompactionGarbagePercent)
}
