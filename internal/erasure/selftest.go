package erasure

import (
	"bytes"
	"fmt"
	"hash/crc32"
)

// selfTestChecksum is the CRC32 of the parity that SelfTest computes. It pins the disk format.
const selfTestChecksum = 0x76d42df1

// SelfTest encodes and decodes fixed data with the default geometries on this processor's kernels. A
// node must not start if it fails, because it would write parity that other nodes cannot decode.
func SelfTest() error {
	var checksum uint32
	for _, width := range []int{12, 24, 36} {
		for _, geometry := range GroupGeometries(width)[:2] {
			shards, err := encodeTestPattern(geometry)
			if err != nil {
				return fmt.Errorf("erasure self-test: %w", err)
			}
			for slot := range geometry.ParitySlots().All() {
				checksum = crc32.Update(checksum, crc32.IEEETable, shards[slot])
			}
			target := geometry.DataSlot(0)
			expected := bytes.Clone(shards[target])
			if err := geometry.Reconstruct(shards, geometry.ParitySlots(), SlotSetOf(target)); err != nil {
				return fmt.Errorf("erasure self-test: %w", err)
			}
			if !bytes.Equal(shards[target], expected) {
				return fmt.Errorf("erasure self-test: geometry %v decoded slot %d incorrectly", geometry, target)
			}
		}
	}
	if checksum != selfTestChecksum {
		return fmt.Errorf("erasure self-test: parity checksum %08x, expected %08x", checksum, uint32(selfTestChecksum))
	}
	return nil
}

func encodeTestPattern(geometry Geometry) ([][]byte, error) {
	const shardBytes = 1024 + 7 // The remainder exercises the scalar kernels.
	encoder, err := NewEncoder(geometry)
	if err != nil {
		return nil, err
	}
	shards := make([][]byte, geometry.Width())
	state := uint32(geometry)
	for slot := range shards {
		shards[slot] = make([]byte, shardBytes)
		for index := range shards[slot] {
			state = state*1664525 + 1013904223
			shards[slot][index] = byte(state >> 24)
		}
	}
	return shards, encoder.Encode(shards)
}
