// Package payload generates and verifies object bodies that identify themselves.
//
// The first MinimumSize bytes of a body are its seed, big endian. The byte at every later offset is the
// AES-CTR keystream of a fixed key whose counter starts at (seed, 0). So bodies with different seeds
// are unique and incompressible, any part of one can be regenerated without the preceding parts, and a
// reader needs no record of what was written to verify every byte.
package payload

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
)

// MinimumSize is the size in bytes of the smallest body: the seed alone.
const MinimumSize = 8

// blockCipher and zeros are never modified.
var (
	blockCipher, _ = aes.NewCipher([]byte("tristore payload"))
	zeros          [32 << 10]byte
)

// Generate returns the body with the given seed and size.
func Generate(seed uint64, size int) []byte {
	body := make([]byte, size)
	Fill(body, seed, 0)
	return body
}

// Fill writes to destination the bytes of the body with the given seed, from offset on.
func Fill(destination []byte, seed uint64, offset int64) {
	stream := newKeystream(seed, offset)
	for remaining := destination; len(remaining) > 0; {
		length := min(len(remaining), len(zeros))
		stream.XORKeyStream(remaining[:length], zeros[:length])
		remaining = remaining[length:]
	}
	if offset < MinimumSize {
		var header [MinimumSize]byte
		binary.BigEndian.PutUint64(header[:], seed)
		copy(destination, header[offset:])
	}
}

func newKeystream(seed uint64, offset int64) cipher.Stream {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], seed)
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(blockCipher, counter[:])
	skipped := counter[:offset%aes.BlockSize]
	stream.XORKeyStream(skipped, skipped)
	return stream
}

// Identify returns the seed of a complete body, and whether all of its bytes belong to that seed.
func Identify(body []byte) (seed uint64, valid bool) {
	var verifier Verifier
	verifier.Update(body, make([]byte, min(len(body), len(zeros))))
	return verifier.Result()
}

// Verifier checks a body that arrives in pieces. The zero value expects offset 0.
type Verifier struct {
	seed     uint64
	size     int64
	stream   cipher.Stream
	mismatch bool
}

// Update checks the next bytes of the body. It overwrites scratch, which must not be empty unless data is.
func (v *Verifier) Update(data, scratch []byte) {
	for ; v.size < MinimumSize && len(data) > 0; data = data[1:] {
		v.seed = v.seed<<8 | uint64(data[0])
		v.size++
	}
	if len(data) > 0 && v.stream == nil {
		v.stream = newKeystream(v.seed, MinimumSize)
	}
	v.size += int64(len(data))
	for len(data) > 0 && !v.mismatch {
		length := min(len(data), len(scratch), len(zeros))
		v.stream.XORKeyStream(scratch[:length], zeros[:length])
		v.mismatch = !bytes.Equal(scratch[:length], data[:length])
		data = data[length:]
	}
}

// Size returns the number of bytes passed to Update.
func (v *Verifier) Size() int64 { return v.size }

// Result returns the seed of the body, and whether every byte so far belongs to that seed.
func (v *Verifier) Result() (seed uint64, valid bool) {
	return v.seed, v.size >= MinimumSize && !v.mismatch
}
