package erasure

import (
	"errors"
	"fmt"
	"hash/crc32"
)

// The CRC32 of the parity that SelfTest computes. They pin the disk format.
const (
	reedSolomonChecksum = 0x76d42df1
	localParityChecksum = 0x018c8408
)

// SelfTest encodes and decodes fixed data with the default geometries on this processor's kernels. A
// node must not start if it fails, because it would write parity that other nodes cannot decode.
func SelfTest() error {
	var reedSolomon []Geometry
	localParity := []Geometry{DefaultGeometry(63)}
	for _, width := range []int{12, 24, 36} {
		reedSolomon = append(reedSolomon, ReedSolomonGeometries(width)[:2]...)
		localParity = append(localParity, GroupGeometries(width)[:2]...)
	}
	if err := errors.Join(checkGeometries(reedSolomon, reedSolomonChecksum), checkGeometries(localParity, localParityChecksum)); err != nil {
		return fmt.Errorf("erasure self-test: %w", err)
	}
	return nil
}

func checkGeometries(geometries []Geometry, expectedChecksum uint32) error {
	var checksum uint32
	for _, geometry := range geometries {
		shards, err := encodeTestPattern(geometry)
		if err != nil {
			return err
		}
		for slot := range geometry.ParitySlots().All() {
			checksum = crc32.Update(checksum, crc32.IEEETable, shards[slot])
		}
		if !geometry.IsCodeWord(shards, geometry.Slots()) {
			return fmt.Errorf("the decoder of geometry %v disagrees with the encoder", geometry)
		}
	}
	if checksum != expectedChecksum {
		return fmt.Errorf("parity checksum %08x, expected %08x", checksum, expectedChecksum)
	}
	return nil
}

func encodeTestPattern(geometry Geometry) ([][]byte, error) {
	shardBytes := 1024 + 7*geometry.symbolBytes() // The remainder exercises the scalar kernels.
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
