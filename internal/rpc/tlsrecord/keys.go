// Package tlsrecord is the record layer of TLS 1.3 (RFC 8446, section 5), for a connection whose handshake
// crypto/tls has completed.
//
// The bytes on the wire are those that crypto/tls would send. Unlike it, this package encrypts in the buffer
// of the socket write, decrypts into the caller's memory, holds no buffer while idle, and uses package
// aesgcm. It supports only application data: an alert or a key update is an error.
// journal/node-encryption.md has the measurements.
package tlsrecord

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/tristore/tristore/internal/rpc/aesgcm"
)

const (
	headerSize     = 5
	maxContentSize = 1 << 14
	tagSize        = 16
	nonceSize      = 12
	// trailerSize covers the content type and the tag.
	trailerSize = 1 + tagSize
	// MaxRecordSize is the length of the largest record on the wire.
	MaxRecordSize = headerSize + maxContentSize + trailerSize

	contentTypeAlert           = 21
	contentTypeApplicationData = 23
	// headerPrefix precedes the length of every protected record: its outer content type and legacy version.
	headerPrefix = "\x17\x03\x03"
)

var cipherSuites = map[uint16]struct {
	keySize int
	newHash func() hash.Hash
	newAEAD func(key []byte) (cipher.AEAD, error)
}{
	tls.TLS_AES_128_GCM_SHA256:       {16, sha256.New, aesgcm.New},
	tls.TLS_AES_256_GCM_SHA384:       {32, sha512.New384, aesgcm.New},
	tls.TLS_CHACHA20_POLY1305_SHA256: {32, sha256.New, chacha20poly1305.New},
}

// Key protects the records of one direction of a connection. It is not safe for concurrent use.
type Key struct {
	aead           cipher.AEAD
	initialVector  []byte
	sequenceNumber uint64
	nonce          [nonceSize]byte
}

// deriveKey follows RFC 8446, section 7.3.
func deriveKey(suiteID uint16, trafficSecret []byte) (*Key, error) {
	suite, isSupported := cipherSuites[suiteID]
	if !isSupported {
		return nil, fmt.Errorf("cipher suite is %s, expected one of TLS 1.3", tls.CipherSuiteName(suiteID))
	}
	if expectedSize := suite.newHash().Size(); len(trafficSecret) != expectedSize {
		return nil, fmt.Errorf("traffic secret has %d bytes, expected %d", len(trafficSecret), expectedSize)
	}
	expandLabel := func(label string, length int) ([]byte, error) {
		info := append([]byte{0, byte(length), byte(len(label))}, label...)
		const contextLength = 0
		return hkdf.Expand(suite.newHash, trafficSecret, string(append(info, contextLength)), length)
	}
	key, keyErr := expandLabel("tls13 key", suite.keySize)
	initialVector, vectorErr := expandLabel("tls13 iv", nonceSize)
	if err := errors.Join(keyErr, vectorErr); err != nil {
		return nil, err
	}
	aead, err := suite.newAEAD(key)
	return &Key{aead: aead, initialVector: initialVector}, err
}

// takeNonce returns the nonce of the next record, which is valid until the next call.
func (k *Key) takeNonce() []byte {
	const sequenceOffset = nonceSize - 8
	copy(k.nonce[:], k.initialVector)
	binary.BigEndian.PutUint64(k.nonce[sequenceOffset:], binary.BigEndian.Uint64(k.initialVector[sequenceOffset:])^k.sequenceNumber)
	k.sequenceNumber++
	return k.nonce[:]
}

// decodeRecordSize returns the length of the record that starts with header, including that header.
func decodeRecordSize(header []byte) int {
	return headerSize + int(binary.BigEndian.Uint16(header[len(headerPrefix):]))
}
