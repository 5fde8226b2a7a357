package format

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

const (
	recordTablePrefixSize = checksumSize
	fixedEntrySize        = 30
	MaxKeySize            = 4096
)

// RecordEntry describes one stored record.
type RecordEntry struct {
	Owner
	Locator *clusterpb.Locator
	// IsEncrypted is not stored. The collector sets it from the rows that refer to the record.
	IsEncrypted bool
}

func computeEntrySize(owner Owner) int { return fixedEntrySize + len(owner.Key) }

// encodeRecordTable returns the record table that starts a payload. size is a capacity hint.
func encodeRecordTable(entries []RecordEntry, size int) []byte {
	recordTable := make([]byte, recordTablePrefixSize, max(size, recordTablePrefixSize))
	for _, entry := range entries {
		recordTable = binary.LittleEndian.AppendUint64(recordTable, entry.BucketID)
		recordTable = binary.LittleEndian.AppendUint64(recordTable, entry.VersionID)
		recordTable = binary.LittleEndian.AppendUint32(recordTable, entry.Locator.Offset)
		recordTable = binary.LittleEndian.AppendUint32(recordTable, entry.Locator.Length)
		recordTable = binary.LittleEndian.AppendUint32(recordTable, entry.Locator.ChecksumSeed)
		recordTable = binary.LittleEndian.AppendUint16(recordTable, uint16(len(entry.Key)))
		recordTable = append(recordTable, entry.Key...)
	}
	binary.LittleEndian.PutUint32(recordTable, crc32.Checksum(recordTable[recordTablePrefixSize:], castagnoli))
	return recordTable
}

// ParseRecordTable decodes the record table of the stripe with header. It accepts the record table
// only if its records cover the rest of the payload exactly, so that no record can go unnoticed.
func ParseRecordTable(recordTable []byte, header UnitHeader) ([]RecordEntry, error) {
	newError := func(format string, arguments ...any) error {
		return fmt.Errorf("%w: record table at block %d of extent %#x: %s", ErrCorrupt, header.StripeBlock, header.ExtentID, fmt.Sprintf(format, arguments...))
	}
	if len(recordTable) < recordTablePrefixSize {
		return nil, newError("%d bytes, expected at least %d", len(recordTable), recordTablePrefixSize)
	}
	remaining := recordTable[recordTablePrefixSize:]
	if actual, expected := crc32.Checksum(remaining, castagnoli), binary.LittleEndian.Uint32(recordTable); actual != expected {
		return nil, newError("checksum %08x, expected %08x", actual, expected)
	}
	var entries []RecordEntry
	nextOffset := len(recordTable)
	for len(remaining) > 0 {
		size := fixedEntrySize
		if len(remaining) >= size {
			size += int(binary.LittleEndian.Uint16(remaining[28:]))
		}
		if len(remaining) < size {
			return nil, newError("entry %d has %d bytes, expected %d", len(entries), len(remaining), size)
		}
		offset, length := int(binary.LittleEndian.Uint32(remaining[16:])), int(binary.LittleEndian.Uint32(remaining[20:]))
		if offset != nextOffset || length == 0 || length > MaxRecordSize {
			return nil, newError("entry %d has length %d at offset %d, expected 1 to %d bytes at offset %d", len(entries), length, offset, MaxRecordSize, nextOffset)
		}
		entries = append(entries, RecordEntry{
			Owner: Owner{
				BucketID:  binary.LittleEndian.Uint64(remaining),
				VersionID: binary.LittleEndian.Uint64(remaining[8:]),
				Key:       string(remaining[fixedEntrySize:size]),
			},
			Locator: header.newLocator(offset, length, binary.LittleEndian.Uint32(remaining[24:])),
		})
		nextOffset += computeStoredSize(length)
		remaining = remaining[size:]
	}
	if nextOffset != int(header.PayloadLength) {
		return nil, newError("records end at offset %d, expected payload length %d", nextOffset, header.PayloadLength)
	}
	return entries, nil
}

func (h UnitHeader) newLocator(offset, length int, checksumSeed uint32) *clusterpb.Locator {
	return &clusterpb.Locator{
		ExtentId:       h.ExtentID,
		Geometry:       uint32(h.Geometry),
		StripeBlock:    h.StripeBlock,
		UnitBlockCount: h.BlockCount,
		Offset:         uint32(offset),
		Length:         uint32(length),
		ChecksumSeed:   checksumSeed,
	}
}

// ReadRecordTable parses the record table of the stripe with header. windows holds its blocks, by slot.
func ReadRecordTable(header UnitHeader, windows []BlockWindow) ([]RecordEntry, error) {
	recordTable := make([]byte, header.RecordTableLength)
	cursor := PayloadCursor{Layout: header.Layout(), Windows: windows}
	cursor.Read(recordTable)
	return ParseRecordTable(recordTable, header)
}
