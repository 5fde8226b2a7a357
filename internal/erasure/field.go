package erasure

import "encoding/binary"

// element belongs to GF(2^16). It is low + high·ω, where both bytes belong to GF(2^8) modulo 0x11d, the
// field of the reedsolomon kernels, and ω² = 4ω + 2. An element without a high byte is in that subfield.
type element uint16

const (
	fieldOrder = 1<<16 - 1
	// subfieldStep is the exponent of the subfield's generator: ω^257 = 2.
	subfieldStep = 257
)

// The logarithms to the base ω and the powers of ω. They are constant after initialization.
var (
	fieldLog [fieldOrder + 1]uint16
	fieldExp [fieldOrder]element
)

func init() {
	power := uint64(1)
	for exponent := range fieldOrder {
		fieldExp[exponent] = element(power)
		fieldLog[power] = uint16(exponent)
		power = multiplyWordByOmega(power)
	}
}

func multiply(a, b element) element {
	if a == 0 || b == 0 {
		return 0
	}
	return fieldExp[(uint32(fieldLog[a])+uint32(fieldLog[b]))%fieldOrder]
}

// exponentiate returns base to a positive exponent below fieldOrder.
func exponentiate(base element, exponent uint32) element {
	if base == 0 {
		return 0
	}
	return fieldExp[uint32(fieldLog[base])*exponent%fieldOrder]
}

func invert(a element) element { return exponentiate(a, fieldOrder-1) }

// multiplyWordByOmega multiplies each of the four elements of word by ω.
func multiplyWordByOmega(word uint64) uint64 {
	const lowBytes, lowBits = 0x00ff00ff00ff00ff, 0x0001000100010001
	high := word >> 8 & lowBytes
	doubled := high<<1 ^ (high>>7&lowBits)*0x11d
	quadrupled := doubled<<1 ^ (doubled>>7&lowBits)*0x11d
	return doubled | (word&lowBytes^quadrupled)<<8
}

// multiplyShardByOmega multiplies each little-endian element of shard, which has an even length, by ω.
func multiplyShardByOmega(shard []byte) {
	for ; len(shard) >= 8; shard = shard[8:] {
		binary.LittleEndian.PutUint64(shard, multiplyWordByOmega(binary.LittleEndian.Uint64(shard)))
	}
	for ; len(shard) > 0; shard = shard[2:] {
		binary.LittleEndian.PutUint16(shard, uint16(multiplyWordByOmega(uint64(binary.LittleEndian.Uint16(shard)))))
	}
}
