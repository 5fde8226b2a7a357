package format

import (
	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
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
// memoryPayloadBytes is the payload for which the repacker has memory.
func ComputePackedPayloadLimit(geometry erasure.Geometry, memoryPayloadBytes int) int {
	return max(min(geometry.DataShards()*packedUnitSize, memoryPayloadBytes, maxPackedPayload), minPackedPayload)
}

// EstimatePackedSize returns the stripes, and the blocks per slot, that repacking makes of payloadBytes, which is positive.
func EstimatePackedSize(geometry erasure.Geometry, payloadBytes uint64, memoryPayloadBytes int) (stripeCount, blockCount uint64) {
	limit := uint64(ComputePackedPayloadLimit(geometry, memoryPayloadBytes))
	stripeCount = (payloadBytes + limit - 1) / limit
	layout := newStripeLayout(geometry, 0, recordTablePrefixSize+int(payloadBytes/stripeCount))
	return stripeCount, stripeCount * uint64(layout.Blocks.Count())
}

// ComputePadding returns the unused payload bytes of a stripe whose records have shareBytes of payload shares.
func ComputePadding(geometry erasure.Geometry, shareBytes int) int {
	payloadBytes := recordTablePrefixSize + shareBytes
	return newStripeLayout(geometry, 0, payloadBytes).capacity() - payloadBytes
}

// PayloadShare is ComputePayloadShare of the entry's record.
func (e RecordEntry) PayloadShare() int {
	return computeEntrySize(e.Owner) + computeStoredSize(int(e.Locator.Length))
}

// LocateRecord is LocateChunks for all chunks.
func LocateRecord(locator *clusterpb.Locator) (payloadOffset, payloadLength int) {
	return LocateChunks(locator, 0, CountChunks(int(locator.Length)))
}

// CopyRecord returns the verified record of entry, whose blocks are in windows. The caller releases Record.Data.
func CopyRecord(layout StripeLayout, windows []BlockWindow, entry RecordEntry) (Record, error) {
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

// EstimateExpansion returns the bytes on drives per object byte, for objects with that mean size and keys
// of 64 bytes: once they are repacked, and while each is alone in its stripes.
func EstimateExpansion(geometry erasure.Geometry, objectSize uint64) (packed, alone float64) {
	const keySize, extentBytes = 64, 1 << 30
	recordSize := int(min(objectSize, MaxRecordSize))
	share := fixedEntrySize + keySize + computeStoredSize(recordSize)
	bytesPerBlock := float64(drive.BlockSize*geometry.Width()) / float64(recordSize)
	_, extentBlocks := EstimatePackedSize(geometry, extentBytes, maxPackedPayload)
	// Sizes vary, so the last block of a unit is half empty on average.
	unitBlocks := max(1, float64(computeHeaderSize(geometry)+share/geometry.DataShards())/drive.BlockPayloadSize+0.5)
	return bytesPerBlock * float64(extentBlocks) * float64(share) / extentBytes, bytesPerBlock * unitBlocks
}
