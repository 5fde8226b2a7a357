package format

import (
	"encoding/binary"
	"fmt"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

func ParseLocator(locator *clusterpb.Locator) (StripeLayout, error) {
	layout := StripeLayout{erasure.Geometry(locator.Geometry), BlockRange{locator.StripeBlock, locator.StripeBlock + locator.UnitBlockCount}}
	err := layout.validate()
	if length := int(locator.Length); err == nil && (length == 0 || length > MaxRecordSize || int(locator.Offset)+computeStoredSize(length) > layout.capacity()) {
		err = fmt.Errorf("%d bytes at offset %d do not fit capacity %d", length, locator.Offset, layout.capacity())
	}
	if err != nil {
		return layout, fmt.Errorf("%w: locator in extent %#x: %w", ErrCorrupt, locator.ExtentId, err)
	}
	return layout, nil
}

// LocateChunks returns the part of the stripe's payload that holds those chunks with their checksums.
func LocateChunks(locator *clusterpb.Locator, firstChunk, endChunk int) (payloadOffset, payloadLength int) {
	return int(locator.Offset) + firstChunk*storedChunkSize, computeStoredSize(MeasureChunks(locator, firstChunk, endChunk))
}

// MeasureChunks returns the number of object bytes in the chunks from firstChunk to before endChunk.
func MeasureChunks(locator *clusterpb.Locator, firstChunk, endChunk int) int {
	return min(endChunk*ChunkSize, int(locator.Length)) - firstChunk*ChunkSize
}

// CopyChunks fills output with the verified chunks from firstChunk on, at which cursor is. If checksums
// is not nil, it receives their checksums by chunk index.
func CopyChunks(output []byte, cursor *PayloadCursor, locator *clusterpb.Locator, firstChunk int, checksums []uint32) error {
	var stored [checksumSize]byte
	for index := firstChunk; index < firstChunk+CountChunks(len(output)); index++ {
		chunk := getChunk(output, index-firstChunk)
		cursor.Read(chunk)
		cursor.Read(stored[:])
		actual, expected := computeChunkChecksum(locator.ChecksumSeed, index, chunk), binary.LittleEndian.Uint32(stored[:])
		if actual != expected {
			return fmt.Errorf("%w: chunk %d of the record at offset %d has checksum %08x, expected %08x", ErrCorrupt, index, locator.Offset, actual, expected)
		}
		if checksums != nil {
			checksums[index] = expected
		}
	}
	return nil
}
