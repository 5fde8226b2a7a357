// Package aesgcm provides AES-GCM (NIST SP 800-38D) for the connections between nodes.
//
// On processors with VAES and VPCLMULQDQ, keys of 128 bits use 512-bit instructions, which crypto/cipher
// does not. Like that package, the code has no branch and no memory address that depends on a key or on
// data. journal/node-encryption.md has the measurements.
package aesgcm

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/fips140"
)

// New returns AES-GCM with nonces of 12 bytes and tags of 16. In FIPS 140 mode, and with the build tag
// purego, it always returns the implementation of crypto/cipher.
func New(key []byte) (cipher.AEAD, error) {
	if vectorized := newVectorAEAD(key); vectorized != nil && !fips140.Enabled() {
		return vectorized, nil
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}
