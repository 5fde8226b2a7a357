package format

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

const (
	directoryPrefixSize = checksumSize
	fixedEntrySize      = 30
	MaxKeySize          = 4096
)

// DirectoryEntry describes one stored record.
type DirectoryEntry struct {
	Owner
	Locator *clusterpb.Locator
}

func computeEntrySize(owner Owner) int { return fixedEntrySize + len(owner.Key) }

// encodeDirectory returns the record directory that starts a payload. size is a capacity hint.
func encodeDirectory(entries []DirectoryEntry, size int) []byte {
	directory := make([]byte, directoryPrefixSize, max(size, directoryPrefixSize))
	for _, entry := range entries {
		directory = binary.LittleEndian.AppendUint64(directory, entry.BucketID)
		directory = binary.LittleEndian.AppendUint64(directory, entry.VersionID)
		directory = binary.LittleEndian.AppendUint32(directory, entry.Locator.Offset)
		directory = binary.LittleEndian.AppendUint32(directory, entry.Locator.Length)
		directory = binary.LittleEndian.AppendUint32(directory, entry.Locator.ChecksumSeed)
		directory = binary.LittleEndian.AppendUint16(directory, uint16(len(entry.Key)))
		directory = append(directory, entry.Key...)
	}
	binary.LittleEndian.PutUint32(directory, crc32.Checksum(directory[directoryPrefixSize:], castagnoli))
	return directory
}

// ParseDirectory decodes the record directory of the stripe with header. It accepts the directory
// only if its records cover the rest of the payload exactly, so that no record can go unnoticed.
func ParseDirectory(directory []byte, header UnitHeader) ([]DirectoryEntry, error) {
	newError := func(format string, arguments ...any) error {
		return fmt.Errorf("%w: record directory at block %d of extent %#x: %s", ErrCorrupt, header.StripeBlock, header.ExtentID, fmt.Sprintf(format, arguments...))
	}
	if len(directory) < directoryPrefixSize {
		return nil, newError("%d bytes, expected at least %d", len(directory), directoryPrefixSize)
	}
	remaining := directory[directoryPrefixSize:]
	if actual, expected := crc32.Checksum(remaining, castagnoli), binary.LittleEndian.Uint32(directory); actual != expected {
		return nil, newError("checksum %08x, expected %08x", actual, expected)
	}
	var entries []DirectoryEntry
	nextOffset := len(directory)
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
		entries = append(entries, DirectoryEntry{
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

// ReadDirectory parses the directory of the stripe with header. windows holds its blocks, by slot.
func ReadDirectory(header UnitHeader, windows []BlockWindow) ([]DirectoryEntry, error) {
	directory := make([]byte, header.DirectoryLength)
	cursor := PayloadCursor{Layout: header.Layout(), Windows: windows}
	cursor.Read(directory)
	return ParseDirectory(directory, header)
}
