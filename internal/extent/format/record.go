package format

import (
	"hash/crc32"
	"math/rand/v2"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/checksum/crc32c"
)

const (
	// MaxRecordSize is the largest number of object bytes in one record.
	MaxRecordSize = 4 << 20
	// MaxStripePayload adds room for record table entries and checksums.
	MaxStripePayload = MaxRecordSize + 16<<10
	// ChunkSize is the number of object bytes that one checksum covers.
	ChunkSize = 64 << 10

	checksumSize    = 4
	storedChunkSize = ChunkSize + checksumSize
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Owner identifies the object version that a record belongs to.
type Owner struct {
	BucketID  uint64
	Key       string
	VersionID uint64
}

// Checksums are the chunk checksums of a record. The seed is stored in the record's locator, so the
// intact bytes of another record, or of another chunk, fail verification.
type Checksums struct {
	Seed   uint32
	Chunks []uint32
}

// Record is a contiguous piece of one object: 1 to MaxRecordSize bytes.
type Record struct {
	Owner
	Data      *buffer.Buffer
	Checksums Checksums
}

// ComputeChecksums returns the chunk checksums of data under a new random seed.
func ComputeChecksums(data []byte) Checksums { return ComputeChecksumsWithSeed(data, rand.Uint32()) }

// ComputeChecksumsWithSeed returns the chunk checksums of data under seed, which must be as unique as a random one.
func ComputeChecksumsWithSeed(data []byte, seed uint32) Checksums {
	checksums := Checksums{Seed: seed, Chunks: make([]uint32, CountChunks(len(data)))}
	for index := range checksums.Chunks {
		checksums.Chunks[index] = computeChunkChecksum(checksums.Seed, index, getChunk(data, index))
	}
	return checksums
}

func computeChunkChecksum(seed uint32, index int, chunk []byte) uint32 {
	return crc32c.Update(seed+uint32(index), chunk)
}

func getChunk(data []byte, index int) []byte {
	return data[index*ChunkSize : min((index+1)*ChunkSize, len(data))]
}

func CountChunks(length int) int { return (length + ChunkSize - 1) / ChunkSize }

// computeStoredSize returns the payload bytes that length object bytes occupy with their checksums.
func computeStoredSize(length int) int { return length + CountChunks(length)*checksumSize }
