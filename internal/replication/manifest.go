package replication

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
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

// checkManifest returns ErrCorrupt if the database in directory has a damaged MANIFEST. Pebble takes
// every invalid chunk for an interrupted append: it drops the tables that the remaining edits added, and
// replays the WAL on the older ones. The store would lack rows below its applied indexes, which Raft
// cannot detect. See journal/store-recovery.md.
func checkManifest(fs vfs.FS, directory string) error {
	description, err := pebble.Peek(directory, fs)
	if err != nil || !description.Exists {
		return nil // pebble.Open creates the database, or reports the same error.
	}
	lock, err := pebble.LockDirectory(directory, fs)
	if err != nil {
		return err
	}
	defer lock.Close()
	file, err := fs.Open(description.ManifestFilename)
	if err != nil {
		return err
	}
	manifest, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if offset, found := findDamagedChunk(manifest); found {
		return fmt.Errorf("%w: %s has a wrong checksum at offset %d", ErrCorrupt, description.ManifestFilename, offset)
	}
	return nil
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
