package format

import (
	"encoding/binary"
	"fmt"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

// A band is the part of all units that stays in the L2 cache from its parity to its trailers. Below
// minBandBlockCount, the calls of the kernels cost more than the cache saves (journal/gateway-cpu.md).
const (
	bandSize          = 896 << 10
	minBandBlockCount = 4
)

// ComputePayloadShare returns the bytes that record adds to a stripe's payload.
func ComputePayloadShare(record Record) int {
	return computeEntrySize(record.Owner) + computeStoredSize(len(record.Data.Bytes))
}

// PlanStripe lays out records in a stripe at block start. The header still lacks its unit checksums.
func PlanStripe(extentID uint64, geometry erasure.Geometry, start uint32, records []Record) (UnitHeader, []RecordEntry) {
	recordTableSize, payloadSize := recordTablePrefixSize, recordTablePrefixSize
	for _, record := range records {
		recordTableSize += computeEntrySize(record.Owner)
		payloadSize += ComputePayloadShare(record)
	}
	header := UnitHeader{
		Geometry:          geometry,
		ExtentID:          extentID,
		StripeBlock:       start,
		BlockCount:        newStripeLayout(geometry, start, payloadSize).Blocks.Count(),
		PayloadLength:     uint32(payloadSize),
		RecordTableLength: uint32(recordTableSize),
	}
	entries := make([]RecordEntry, len(records))
	offset := recordTableSize
	for index, record := range records {
		entries[index] = RecordEntry{Owner: record.Owner, Locator: header.newLocator(offset, len(record.Data.Bytes), record.Checksums.Seed)}
		offset += computeStoredSize(len(record.Data.Bytes))
	}
	return header, entries
}

// EncodeStripe returns the disk bytes of a planned stripe: one buffer for each slot of the geometry.
// It copies each record byte once, and loads each unit byte once more for both parity and checksums.
func EncodeStripe(encoder *erasure.Encoder, header UnitHeader, entries []RecordEntry, records []Record) []*buffer.Buffer {
	width := header.Geometry.Width()
	units, shards, windows := make([]*buffer.Buffer, width), make([][]byte, width), make([]BlockWindow, width)
	for slot := range header.Geometry.Slots().All() {
		units[slot] = buffer.Get(int(header.BlockCount) * drive.BlockSize)
		shards[slot] = units[slot].Bytes
		windows[slot] = BlockWindow{header.StripeBlock, shards[slot]}
	}

	cursor := PayloadCursor{Layout: header.Layout(), Windows: windows}
	cursor.write(encodeRecordTable(entries, int(header.RecordTableLength)))
	var encodedChecksum [checksumSize]byte
	for _, record := range records {
		for index, checksum := range record.Checksums.Chunks {
			cursor.write(getChunk(record.Data.Bytes, index))
			binary.LittleEndian.PutUint32(encodedChecksum[:], checksum)
			cursor.write(encodedChecksum[:])
		}
	}
	cursor.clearRemainder()

	band, bandBlockCount := make([][]byte, width), uint32(max(bandSize/drive.BlockSize/width, minBandBlockCount))
	for start, end := header.StripeBlock, header.Layout().Blocks.End; start < end; start += min(bandBlockCount, end-start) {
		encodeBand(encoder, header, windows, BlockRange{start, start + min(bandBlockCount, end-start)}, band)
	}

	header.UnitChecksums = make([]uint32, width)
	for slot := range header.Geometry.Slots().All() {
		header.UnitChecksums[slot] = ComputeUnitChecksum(header.Geometry, shards[slot])
	}
	encodedHeader := header.Encode()
	for slot := range header.Geometry.Slots().All() {
		copy(shards[slot], encodedHeader)
		drive.WriteTrailers(shards[slot][:drive.BlockSize], header.ExtentID, slot, header.StripeBlock)
	}
	return units
}

// encodeBand computes the parity and the trailers of the same blocks of all units. band is scratch space.
func encodeBand(encoder *erasure.Encoder, header UnitHeader, windows []BlockWindow, blocks BlockRange, band [][]byte) {
	for slot := range header.Geometry.Slots().All() {
		band[slot] = windows[slot].Slice(blocks)
	}
	// Columns are independent, so the undefined header and trailer bytes affect only each other.
	if err := encoder.Encode(band); err != nil {
		panic(fmt.Sprintf("extent: encode stripe at block %d of extent %#x: %v", header.StripeBlock, header.ExtentID, err))
	}
	for slot := range header.Geometry.Slots().All() {
		drive.WriteTrailers(band[slot], header.ExtentID, slot, blocks.Start)
	}
}
