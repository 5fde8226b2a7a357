package drive

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/tristore/tristore/internal/checksum/crc32c"
)

const (
	// BlockSize is the unit of shard files, offsets and lengths.
	BlockSize = 4096
	// TrailerSize is the length of the checksum at the end of each block.
	TrailerSize = 4
	// BlockPayloadSize is the number of bytes that precede the trailer.
	BlockPayloadSize = BlockSize - TrailerSize
	// MaxRequestBlocks limits the blocks that one request reads or writes.
	MaxRequestBlocks = 2048
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// BlockState is the result of verifying one block.
type BlockState = byte

const (
	// BlockValid has the expected trailer.
	BlockValid BlockState = iota
	// BlockAbsent is in a missing file, beyond the end of its file, or all zeros (never written).
	BlockAbsent
	// BlockCorrupt is anything else: torn, corrupted, misdirected or unreadable.
	BlockCorrupt
)

// BlockStates holds the states of consecutive blocks.
type BlockStates []BlockState

// Err returns nil if all blocks are valid, ErrCorrupt if any is corrupt, and otherwise ErrAbsent.
// firstBlock is the index of the first block, for the message.
func (s BlockStates) Err(firstBlock uint32) error {
	if index := slices.Index(s, BlockCorrupt); index >= 0 {
		return fmt.Errorf("block %d: %w", firstBlock+uint32(index), ErrCorrupt)
	}
	if index := slices.Index(s, BlockAbsent); index >= 0 {
		return fmt.Errorf("block %d: %w", firstBlock+uint32(index), ErrAbsent)
	}
	return nil
}

// AllValid reports whether every block is valid.
func (s BlockStates) AllValid() bool { return bytes.Count(s, []byte{BlockValid}) == len(s) }

// WriteTrailers computes the trailer of every block in blocks, whose first block has index firstBlock
// in the shard file. len(blocks) is a multiple of BlockSize.
func WriteTrailers(blocks []byte, extentID uint64, slot int, firstBlock uint32) {
	for index := firstBlock; len(blocks) > 0; index, blocks = index+1, blocks[BlockSize:] {
		binary.LittleEndian.PutUint32(blocks[BlockPayloadSize:], computeTrailer(blocks, extentID, slot, index))
	}
}

// VerifyBlocks returns the state of every block in blocks. len(blocks) is a multiple of BlockSize.
func VerifyBlocks(blocks []byte, extentID uint64, slot int, firstBlock uint32) BlockStates {
	states := make(BlockStates, len(blocks)/BlockSize)
	for index := range states {
		block := blocks[index*BlockSize:][:BlockSize]
		switch {
		case binary.LittleEndian.Uint32(block[BlockPayloadSize:]) == computeTrailer(block, extentID, slot, firstBlock+uint32(index)):
			states[index] = BlockValid
		case bytes.Count(block, []byte{0}) == BlockSize:
			states[index] = BlockAbsent
		default:
			states[index] = BlockCorrupt
		}
	}
	return states
}

// FoldBlocks returns the XOR of the payloads of blocks.
func FoldBlocks(blocks []byte) []byte {
	fold := make([]byte, BlockPayloadSize)
	for block := range slices.Chunk(blocks, BlockSize) {
		subtle.XORBytes(fold, fold, block)
	}
	return fold
}

// computeTrailer returns the payload's CRC32C, combined with a hash of the block's position. It is
// never zero, so an unwritten block is never valid.
func computeTrailer(block []byte, extentID uint64, slot int, blockIndex uint32) uint32 {
	position := mixBits(mixBits(extentID) ^ (uint64(slot)<<32 | uint64(blockIndex)))
	return max(crc32c.Update(0, block[:BlockPayloadSize])^uint32(position), 1)
}

// mixBits is the SplitMix64 finalizer.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
