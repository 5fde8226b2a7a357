// Package forensics recovers what it can from the files of every drive and the master key, without a running node.
// It uses no row of control or of the index as such, so it also finds what the cluster has forgotten.
package forensics

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/format"
)

// See docs/formats/master-key.md.
const (
	envelopeVersion = 1
	masterKeyIDTag  = 0x11 // Of field 2 of clusterpb.ClusterKey.
	wrappedKeyTag   = 0x1a
	tagLength       = encryption.StoredChunkSize - encryption.ChunkSize
)

const maxExpandedBytes = 1 << 20

// Drives holds the files that AddFile has received. The zero value is empty.
type Drives struct {
	contents    [][]byte
	shardFiles  map[uint64]map[int][]byte // By extent ID and slot.
	firstChunks [][]byte                  // Of each record.
}

// AddFile keeps contents.
func (d *Drives) AddFile(filePath string, contents []byte) {
	d.contents = append(d.contents, contents)
	var extentID uint64
	var slot int
	if _, err := fmt.Sscanf(path.Base(filePath), "%16x.%d", &extentID, &slot); err != nil || len(contents) == 0 {
		return
	}
	if d.shardFiles == nil {
		d.shardFiles = map[uint64]map[int][]byte{}
	}
	if d.shardFiles[extentID] == nil {
		d.shardFiles[extentID] = map[int][]byte{}
	}
	if len(contents) > len(d.shardFiles[extentID][slot]) {
		d.shardFiles[extentID][slot] = contents
	}
}

// assembleExtents adds the record tables and the records of each extent, which the shard files divide at units and blocks.
func (d *Drives) assembleExtents() {
	for extentID, files := range d.shardFiles {
		longest := slices.MaxFunc(slices.Collect(maps.Values(files)), func(a, b []byte) int { return len(a) - len(b) })
		windows := make([]format.BlockWindow, erasure.MaxWidth)
		for slot := range windows {
			if windows[slot].Bytes = files[slot]; len(files[slot]) < len(longest) {
				windows[slot].Bytes = slices.Concat(files[slot], longest[len(files[slot]):]) // The other data units stay usable.
			}
		}
		var assembled []byte
		for block := range uint32(len(longest) / drive.BlockSize) {
			header, err := format.ParseUnitHeader(longest[block*drive.BlockSize:], extentID, block)
			if err != nil || !windows[0].Blocks().Contains(header.Layout().Blocks) {
				continue
			}
			entries, _ := format.ReadRecordTable(header, windows)
			for _, entry := range entries {
				d.contents = append(d.contents, []byte(entry.Key))
				if record, err := format.CopyRecord(header.Layout(), windows, entry); err == nil {
					assembled = append(assembled, record.Data.Bytes...)
					d.firstChunks = append(d.firstChunks, bytes.Clone(record.Data.Bytes[:min(len(record.Data.Bytes), encryption.StoredChunkSize)]))
					record.Data.Release()
				}
			}
		}
		d.contents = append(d.contents, assembled)
	}
	d.shardFiles = nil
}

// Contains reports whether any file, or any extent, has text.
func (d *Drives) Contains(text string) bool {
	d.assembleExtents()
	return slices.ContainsFunc(d.contents, func(contents []byte) bool { return bytes.Contains(contents, []byte(text)) })
}

// Decrypt opens every envelope, and tries its data key on every record. It returns the concatenation of the first chunk
// of each object or part that it has recovered, and of what those expand to if they are feed segments or gzip files.
func (d *Drives) Decrypt(masterKey *encryption.MasterKey) (plaintext []byte) {
	d.assembleExtents()
	dataKeys := map[string]*encryption.DataKey{}
	for keyID, clusterKey := range d.findClusterKeys(masterKey) {
		d.visitOccurrences(binary.BigEndian.AppendUint64([]byte{envelopeVersion}, uint64(keyID)), func(before, rest []byte) {
			// The length of the envelope precedes it, as a varint of one or two bytes.
			for _, prefixLength := range []int{1, 2} {
				length, _ := binary.Uvarint(before[max(len(before)-prefixLength, 0):])
				if envelope := rest[:min(length, uint64(len(rest)))]; dataKeys[string(envelope)] == nil {
					if dataKey, _, err := clusterKey.OpenEnvelope(envelope); err == nil {
						dataKeys[string(envelope)] = dataKey
					}
				}
			}
		})
	}
	for _, dataKey := range dataKeys {
		for _, chunk := range d.firstChunks {
			size := int64(max(len(chunk)-tagLength, 0))
			if decrypted, err := dataKey.NewDecryptor(size, 0, size).Decrypt(nil, chunk[:encryption.ComputeStoredSize(size)]); err == nil && len(decrypted) > 0 {
				plaintext = append(append(plaintext, decrypted...), decompress(decrypted)...)
				break
			}
		}
	}
	return plaintext
}

// decompress returns the readable start of a gzip file, the events of a feed segment, or nil.
func decompress(content []byte) (expanded []byte) {
	if reader, err := gzip.NewReader(bytes.NewReader(content)); err == nil {
		expanded, _ = io.ReadAll(reader) // content may be only the first chunk.
	} else if length, err := s2.DecodedLen(content[1:]); err == nil && length <= maxExpandedBytes {
		expanded, _ = s2.Decode(nil, content[1:]) // Most contents are no segments.
	}
	return expanded
}

// findClusterKeys unwraps the keys in every copy of the key ring.
func (d *Drives) findClusterKeys(masterKey *encryption.MasterKey) map[encryption.KeyID]*encryption.ClusterKey {
	// A stored clusterpb.ClusterKey has its ID, that of a master key and the wrapped key, each after a tag of one byte.
	const idSize, lengthOffset = 8, 1 + 8 + 1
	clusterKeys := map[encryption.KeyID]*encryption.ClusterKey{}
	d.visitOccurrences([]byte{masterKeyIDTag}, func(before, rest []byte) {
		if len(before) < idSize || len(rest) <= lengthOffset || rest[lengthOffset-1] != wrappedKeyTag {
			return
		}
		keyID, wrapped := encryption.KeyID(binary.LittleEndian.Uint64(before[len(before)-idSize:])), rest[lengthOffset+1:]
		if clusterKey, err := masterKey.UnwrapClusterKey(keyID, wrapped[:min(int(rest[lengthOffset]), len(wrapped))]); err == nil {
			clusterKeys[keyID] = clusterKey
		}
	})
	return clusterKeys
}

// visitOccurrences calls visit with the bytes before each occurrence of pattern, and those from it on.
func (d *Drives) visitOccurrences(pattern []byte, visit func(before, rest []byte)) {
	for _, contents := range d.contents {
		for start := 0; ; start++ {
			distance := bytes.Index(contents[start:], pattern)
			if distance < 0 {
				break
			}
			start += distance
			visit(contents[:start], contents[start:])
		}
	}
}
