package crc32c

import (
	"hash/crc32"

	"golang.org/x/sys/cpu"
)

const (
	registerSize = 64
	batchSize    = 4 * registerSize
)

var batchMultipliers, registerMultipliers = computeMultipliers(batchSize), computeMultipliers(registerSize)

// multipliers holds one factor for each half of a 128-bit lane. The sum of the two products has the same
// effect on the checksum as the lane, from a fixed distance later in the input.
type multipliers [2]uint64

func computeMultipliers(distanceBytes int) multipliers {
	// With reflected bits, a product with a 32-bit factor is implicitly multiplied by x^33.
	exponent := 8*distanceBytes - 33
	return multipliers{computePower(exponent + 64), computePower(exponent)}
}

// computePower returns x^exponent modulo the polynomial, with reflected bits.
func computePower(exponent int) uint64 {
	power := uint64(1) << 31
	for range exponent {
		power = power>>1 ^ (power&1)*crc32.Castagnoli
	}
	return power
}

// foldBatches updates the CRC register, which is the complement of the checksum. len(data) is a multiple of
// registerSize, and at least batchSize.
//
//go:noescape
func foldBatches(data []byte, byBatch, byRegister *multipliers, state uint32) uint32

func updateWithBatches(checksum uint32, data []byte) (_ uint32, remainder []byte) {
	length := len(data) - len(data)%registerSize
	if length < batchSize || !cpu.X86.HasAVX512VPCLMULQDQ {
		return checksum, data
	}
	return ^foldBatches(data[:length], &batchMultipliers, &registerMultipliers, ^checksum), data[length:]
}
