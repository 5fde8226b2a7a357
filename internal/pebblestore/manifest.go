package pebblestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// A MANIFEST consists of blocks of chunks (package record of Pebble). A chunk has a 4-byte checksum of
// its type and payload, a 2-byte payload length, a 1-byte type and the payload.
const (
	manifestBlockSize = 32 << 10
	chunkLengthOffset = 4
	chunkTypeOffset   = 6
	chunkHeaderSize   = 7

	// sectorSize is the smallest unit that a power loss can leave unwritten.
	sectorSize = 512
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// manifestSummary describes the current MANIFEST. The zero value stands for none.
type manifestSummary struct {
	fileName string
	// validSize is the offset of the first invalid chunk, at which Pebble stops reading.
	validSize       int64
	minUnflushedWAL wal.NumWAL
}

func (m manifestSummary) needsWAL(number wal.NumWAL) bool {
	return m.fileName != "" && number >= m.minUnflushedWAL
}

// readManifest returns ErrCorrupt if the MANIFEST at path is damaged. Pebble takes every invalid chunk
// for an interrupted append: it drops the tables that the remaining edits added, and replays the WAL on
// the older ones.
func readManifest(fs vfs.FS, path string) (manifestSummary, error) {
	file, err := fs.Open(path)
	if err != nil {
		return manifestSummary{}, err
	}
	manifest, err := io.ReadAll(file)
	// A killed process can leave its last edit unsynced, and Pebble deletes the WALs that the edit flushed.
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return manifestSummary{}, err
	}
	offset, found := findDamagedChunk(manifest)
	if found {
		return manifestSummary{}, fmt.Errorf("%w: %s has a wrong checksum at offset %d", ErrCorrupt, path, offset)
	}
	return manifestSummary{fileName: fs.PathBase(path), validSize: int64(offset), minUnflushedWAL: findMinUnflushedWAL(manifest)}, nil
}

// findMinUnflushedWAL returns the number from which Pebble replays WALs. An edit that sets it has it as
// its first field, or after the comparer's name (VersionEdit.Encode, which Pebble does not export).
func findMinUnflushedWAL(manifest []byte) (number wal.NumWAL) {
	const tagComparer, tagMinUnflushedWAL = 1, 2
	for edits := record.NewReader(bytes.NewReader(manifest), 0); ; {
		var edit []byte
		reader, err := edits.Next()
		if err == nil {
			edit, err = io.ReadAll(reader)
		}
		if err != nil { // The end of the file, or an interrupted append.
			return number
		}
		if fields, found := bytes.CutPrefix(edit, []byte{tagComparer}); found {
			nameLength, prefixLength := binary.Uvarint(fields)
			fields = fields[max(prefixLength, 0):] // Pebble rejects a malformed edit.
			edit = fields[min(nameLength, uint64(len(fields))):]
		}
		if fields, found := bytes.CutPrefix(edit, []byte{tagMinUnflushedWAL}); found {
			value, _ := binary.Uvarint(fields)
			number = wal.NumWAL(value)
		}
	}
}

// findDamagedChunk returns the first invalid chunk, unless an interrupted append explains it.
func findDamagedChunk(manifest []byte) (offset int, found bool) {
	for offset+chunkHeaderSize <= len(manifest) {
		if paddingSize := manifestBlockSize - offset%manifestBlockSize; paddingSize < chunkHeaderSize {
			offset += paddingSize
			continue
		}
		expected := binary.LittleEndian.Uint32(manifest[offset:])
		end := offset + chunkHeaderSize + int(binary.LittleEndian.Uint16(manifest[offset+chunkLengthOffset:]))
		if end > len(manifest) {
			// The chunk is truncated, unless the damage is in its length.
			return offset, hasPrefixWithChecksum(manifest[offset+chunkTypeOffset:], expected)
		}
		if maskChecksum(crc32.Checksum(manifest[offset+chunkTypeOffset:end], castagnoliTable)) != expected {
			return offset, !hasZeroSector(manifest, offset, end)
		}
		offset = end
	}
	return offset, false
}

// maskChecksum returns the form in which Pebble stores a CRC32C.
func maskChecksum(checksum uint32) uint32 { return bits.RotateLeft32(checksum, 17) + 0xa282ead8 }

func hasPrefixWithChecksum(data []byte, expected uint32) bool {
	var checksum uint32
	for index := range data {
		if checksum = crc32.Update(checksum, castagnoliTable, data[index:index+1]); maskChecksum(checksum) == expected {
			return true
		}
	}
	return false
}

// hasZeroSector reports whether the bytes of file from start to before end are all zero in some sector.
func hasZeroSector(file []byte, start, end int) bool {
	for ; start < end; start += sectorSize - start%sectorSize {
		if slices.Max(file[start:min(end, start+sectorSize-start%sectorSize)]) == 0 {
			return true
		}
	}
	return false
}
