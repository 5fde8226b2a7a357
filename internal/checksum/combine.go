package checksum

import (
	"errors"
	"fmt"
	"hash/crc32"
)

// ErrNotCombinable reports that part checksums do not determine the requested
// object checksum.
var ErrNotCombinable = errors.New("part checksums cannot be combined")

// crc64NVMEPolynomial is the CRC-64/NVME generator in reflected bit order.
const crc64NVMEPolynomial = 0x9a6c9329ac4bc9b5

// Part is the full-object digest and the length in bytes of one part.
type Part struct {
	Digest []byte
	Size   int64
}

// Combine returns the checksum of the object that is the concatenation of
// parts. For None it returns the zero Value. It returns ErrNotCombinable if
// algorithm does not support checksumType or a digest has the wrong length.
func Combine(algorithm Algorithm, checksumType Type, parts []Part) (Value, error) {
	if algorithm == None {
		return Value{}, nil
	}
	if !algorithm.Supports(checksumType) {
		return Value{}, fmt.Errorf("algorithm %s has no %s form: %w", algorithm, checksumType, ErrNotCombinable)
	}
	for index, part := range parts {
		if len(part.Digest) != algorithm.Size() {
			return Value{}, fmt.Errorf("part at index %d has a digest of %d bytes, expected %d for %s: %w",
				index, len(part.Digest), algorithm.Size(), algorithm, ErrNotCombinable)
		}
	}
	value := Value{Algorithm: algorithm, Type: checksumType}
	if checksumType == FullObject {
		value.Digest = newCRCField(algorithm).concatenate(parts)
		return value, nil
	}
	digest := algorithm.New()
	for _, part := range parts {
		digest.Write(part.Digest)
	}
	value.Digest = digest.Sum(nil)
	return value, nil
}

// crcField is polynomial arithmetic modulo a CRC generator, in reflected bit
// order: bit (8*byteCount - 1) is the coefficient of x^0.
type crcField struct {
	polynomial uint64
	byteCount  int
}

func newCRCField(algorithm Algorithm) crcField {
	field := crcField{polynomial: crc64NVMEPolynomial, byteCount: algorithm.Size()}
	switch algorithm {
	case CRC32:
		field.polynomial = crc32.IEEE
	case CRC32C:
		field.polynomial = crc32.Castagnoli
	}
	return field
}

// concatenate applies crc(A+B) = crc(A) * x^(8*len(B)) xor crc(B), which holds
// because these CRCs use the same initial value and final xor.
func (f crcField) concatenate(parts []Part) []byte {
	var crc uint64
	for _, part := range parts {
		var partCRC uint64
		for _, digestByte := range part.Digest {
			partCRC = partCRC<<8 | uint64(digestByte)
		}
		crc = f.shiftBytes(crc, part.Size) ^ partCRC
	}
	digest := make([]byte, f.byteCount)
	for index := range digest {
		digest[index] = byte(crc >> (8 * (f.byteCount - 1 - index)))
	}
	return digest
}

// shiftBytes returns value * x^(8*byteCount).
func (f crcField) shiftBytes(value uint64, byteCount int64) uint64 {
	for power := f.one() >> 8; byteCount > 0; byteCount >>= 1 {
		if byteCount&1 != 0 {
			value = f.multiply(value, power)
		}
		power = f.multiply(power, power)
	}
	return value
}

func (f crcField) one() uint64 { return 1 << (8*f.byteCount - 1) }

func (f crcField) multiply(left, right uint64) uint64 {
	var product uint64
	for mask := f.one(); mask != 0; mask >>= 1 {
		if left&mask != 0 {
			product ^= right
		}
		right = right>>1 ^ (right&1)*f.polynomial
	}
	return product
}
