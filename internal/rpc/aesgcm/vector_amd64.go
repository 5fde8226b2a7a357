//go:build !purego

package aesgcm

import (
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/cpu"
)

const (
	keySize   = 16
	blockSize = 16
	nonceSize = 12
	tagSize   = 16
	// The assembly functions process whole batches, each in four 512-bit registers.
	blocksPerBatch = 16
	batchSize      = blocksPerBatch * blockSize
	// The block with tagCounter masks the tag, and those from firstDataCounter on encrypt the message.
	tagCounter       = 1
	firstDataCounter = 2
	maxMessageSize   = (1<<32 - firstDataCounter) * blockSize
)

var errAuthentication = errors.New("aesgcm: message authentication failed")

type (
	block     = [blockSize]byte
	roundKeys [11]block
	// hashPowers holds the powers 16 to 1 of the hash key, in the representation of POLYVAL (RFC 8452).
	hashPowers [blocksPerBatch]block
)

//go:noescape
func expandKey(keys *roundKeys, key *block)

// xorBatches encrypts source in counter mode. len(source) is a multiple of batchSize, and at most len(destination).
//
//go:noescape
func xorBatches(keys *roundKeys, firstCounter *block, destination, source []byte)

// hashBatches adds data to a GHASH state. len(data) is a multiple of batchSize.
//
//go:noescape
func hashBatches(powers *hashPowers, state *block, data []byte)

type vectorAEAD struct {
	keys   roundKeys
	powers hashPowers
}

// newVectorAEAD returns nil if the processor lacks the instructions, or if key does not have keySize bytes.
func newVectorAEAD(key []byte) cipher.AEAD {
	if len(key) != keySize || !cpu.X86.HasAES || !cpu.X86.HasAVX512BW || !cpu.X86.HasAVX512VAES || !cpu.X86.HasAVX512VPCLMULQDQ {
		return nil
	}
	a := new(vectorAEAD)
	expandKey(&a.keys, (*block)(key))
	var hashKey block
	a.xorKeyStream(hashKey[:], hashKey[:], make([]byte, nonceSize), 0)
	a.computePowers(hashKey)
	return a
}

// computePowers follows RFC 8452, appendix A: GHASH is POLYVAL on reversed blocks, with the reversed key times x.
func (a *vectorAEAD) computePowers(hashKey block) {
	const polynomialHigh, polynomialLow = 0xc2 << 56, 1
	high := binary.BigEndian.Uint64(hashKey[:8])
	low := binary.BigEndian.Uint64(hashKey[8:])
	carryMask := -(high >> 63)
	firstPower := &a.powers[blocksPerBatch-1]
	binary.LittleEndian.PutUint64(firstPower[:8], (low<<1)^(carryMask&polynomialLow))
	binary.LittleEndian.PutUint64(firstPower[8:], (high<<1|low>>63)^(carryMask&polynomialHigh))
	// The hash of a single block is its product with the first power.
	for index := blocksPerBatch - 2; index >= 0; index-- {
		previous := a.powers[index+1]
		slices.Reverse(previous[:])
		a.updateHash(&a.powers[index], previous[:])
		slices.Reverse(a.powers[index][:])
	}
}

// NonceSize implements cipher.AEAD.
func (*vectorAEAD) NonceSize() int { return nonceSize }

// Overhead implements cipher.AEAD.
func (*vectorAEAD) Overhead() int { return tagSize }

// Seal implements cipher.AEAD.
func (a *vectorAEAD) Seal(destination, nonce, plaintext, additionalData []byte) []byte {
	if len(plaintext) > maxMessageSize {
		panic(fmt.Sprintf("aesgcm: plaintext has %d bytes, expected at most %d", len(plaintext), maxMessageSize))
	}
	result := slices.Grow(destination, len(plaintext)+tagSize)[:len(destination)+len(plaintext)]
	ciphertext := result[len(destination):]
	a.xorKeyStream(ciphertext, plaintext, nonce, firstDataCounter)
	tag := a.computeTag(nonce, ciphertext, additionalData)
	return append(result, tag[:]...)
}

// Open implements cipher.AEAD. It decrypts nothing unless the tag is correct.
func (a *vectorAEAD) Open(destination, nonce, sealed, additionalData []byte) ([]byte, error) {
	length := len(sealed) - tagSize
	if length < 0 || length > maxMessageSize {
		return nil, errAuthentication
	}
	expectedTag := a.computeTag(nonce, sealed[:length], additionalData)
	if subtle.ConstantTimeCompare(expectedTag[:], sealed[length:]) != 1 {
		return nil, errAuthentication
	}
	result := slices.Grow(destination, length)[:len(destination)+length]
	a.xorKeyStream(result[len(destination):], sealed[:length], nonce, firstDataCounter)
	return result, nil
}

func (a *vectorAEAD) xorKeyStream(destination, source, nonce []byte, firstCounter uint32) {
	if len(nonce) != nonceSize {
		panic(fmt.Sprintf("aesgcm: nonce has %d bytes, expected %d", len(nonce), nonceSize))
	}
	var counter block
	copy(counter[:], nonce)
	wholeLength := len(source) - len(source)%batchSize
	if wholeLength > 0 {
		binary.BigEndian.PutUint32(counter[nonceSize:], firstCounter)
		xorBatches(&a.keys, &counter, destination[:wholeLength], source[:wholeLength])
	}
	if wholeLength < len(source) {
		var batch [batchSize]byte
		copy(batch[:], source[wholeLength:])
		binary.BigEndian.PutUint32(counter[nonceSize:], firstCounter+uint32(wholeLength/blockSize))
		xorBatches(&a.keys, &counter, batch[:], batch[:])
		copy(destination[wholeLength:len(source)], batch[:])
	}
}

func (a *vectorAEAD) computeTag(nonce, ciphertext, additionalData []byte) (tag block) {
	var bitLengths block
	binary.BigEndian.PutUint64(bitLengths[:8], 8*uint64(len(additionalData)))
	binary.BigEndian.PutUint64(bitLengths[8:], 8*uint64(len(ciphertext)))
	a.updateHash(&tag, additionalData)
	a.updateHash(&tag, ciphertext)
	a.updateHash(&tag, bitLengths[:])
	a.xorKeyStream(tag[:], tag[:], nonce, tagCounter)
	return tag
}

// updateHash adds data, padded with zeros to whole blocks, to a GHASH state.
func (a *vectorAEAD) updateHash(state *block, data []byte) {
	wholeLength := len(data) - len(data)%batchSize
	if wholeLength > 0 {
		hashBatches(&a.powers, state, data[:wholeLength])
	}
	remainder := data[wholeLength:]
	if len(remainder) == 0 {
		return
	}
	// Leading zero blocks leave a zero state unchanged. So the remainder ends a batch, and the state is
	// added to its first block.
	var batch [batchSize]byte
	padded := batch[(batchSize-len(remainder))/blockSize*blockSize:]
	copy(padded, remainder)
	subtle.XORBytes(padded, padded, state[:])
	*state = block{}
	hashBatches(&a.powers, state, batch[:])
}
