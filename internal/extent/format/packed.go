package format

import (
	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

// A repacked stripe has units of packedUnitSize, so that few photos cross from one drive to the next. Its payload
// is limited by the repacker's memory, and holds two records of any size. See journal/repacking.md.
const (
	packedUnitSize   = 508 << 10
	minPackedPayload = 2 * MaxStripePayload
	maxPackedPayload = 32 << 20
)

// ComputePackedPayloadLimit returns the payload bytes that a repacked stripe holds at most.
func ComputePackedPayloadLimit(geometry erasure.Geometry) int {
	return min(max(geometry.DataShards()*packedUnitSize, minPackedPayload), maxPackedPayload)
}

// EstimatePackedSize returns the stripes, and the blocks per slot, that repacking makes of payloadBytes, which is positive.
func EstimatePackedSize(geometry erasure.Geometry, payloadBytes uint64) (stripeCount, blockCount uint64) {
	limit := uint64(ComputePackedPayloadLimit(geometry))
	stripeCount = (payloadBytes + limit - 1) / limit
	layout := newStripeLayout(geometry, 0, directoryPrefixSize+int(payloadBytes/stripeCount))
	return stripeCount, stripeCount * uint64(layout.Blocks.Count())
}

// PayloadShare is ComputePayloadShare of the entry's record.
func (e DirectoryEntry) PayloadShare() int {
	return computeEntrySize(e.Owner) + computeStoredSize(int(e.Locator.Length))
}

// LocateRecord is LocateChunks for all chunks.
func LocateRecord(locator *clusterpb.Locator) (payloadOffset, payloadLength int) {
	return LocateChunks(locator, 0, CountChunks(int(locator.Length)))
}

// CopyRecord returns the verified record of entry, whose blocks are in windows. The caller releases Record.Data.
func CopyRecord(layout StripeLayout, windows []BlockWindow, entry DirectoryEntry) (Record, error) {
	locator := entry.Locator
	data, chunks := buffer.Get(int(locator.Length)), make([]uint32, CountChunks(int(locator.Length)))
	cursor := &PayloadCursor{Layout: layout, Windows: windows, Offset: int(locator.Offset)}
	if err := CopyChunks(data.Bytes, cursor, locator, 0, chunks); err != nil {
		data.Release()
		return Record{}, err
	}
	return Record{Owner: entry.Owner, Data: data, Checksums: Checksums{Seed: locator.ChecksumSeed, Chunks: chunks}}, nil
}

// Matches reports whether c holds the checksums of data.
func (c Checksums) Matches(data []byte) bool {
	if len(c.Chunks) != CountChunks(len(data)) {
		return false
	}
	for index, expected := range c.Chunks {
		if computeChunkChecksum(c.Seed, index, getChunk(data, index)) != expected {
			return false
		}
	}
	return true
}
