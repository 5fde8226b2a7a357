// Package sigv4 signs and verifies S3 requests with AWS Signature Version 4:
// Authorization headers, presigned URLs, POST policies and aws-chunked bodies.
//
// Invariants:
//  1. Paths are never normalized: a signature covers exactly one object key.
//  2. A verified request has no unsigned x-amz-* header that can change its meaning.
//  3. A ChunkedReader returns io.EOF only after every chunk and trailer was verified.
package sigv4

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"strings"
	"sync"
)

// Algorithm is the only supported signing algorithm.
const Algorithm = "AWS4-HMAC-SHA256"

// Values of the x-amz-content-sha256 header other than a hexadecimal digest.
const (
	UnsignedPayload          = "UNSIGNED-PAYLOAD"
	StreamingPayload         = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	StreamingPayloadTrailer  = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
	StreamingUnsignedTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
)

// EmptyPayloadHash is the hexadecimal SHA-256 of no bytes.
const EmptyPayloadHash = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"

// TimeFormat is the layout of X-Amz-Date.
const TimeFormat = "20060102T150405Z"

const (
	scopeDateLength = len("20060102")
	s3ScopeSuffix   = "/s3/aws4_request"
	stsScopeSuffix  = "/sts/aws4_request"
	maxCachedKeys   = 16384
)

// signature is an HMAC-SHA256 value.
type signature [sha256.Size]byte

func parseSignature(text string) (parsed signature, ok bool) {
	if len(text) != hex.EncodedLen(len(parsed)) {
		return parsed, false
	}
	_, err := hex.Decode(parsed[:], []byte(text))
	return parsed, err == nil
}

func (s signature) equal(other signature) bool { return hmac.Equal(s[:], other[:]) }

// signingKey is the key of one secret and credential scope, held as the two
// padded HMAC blocks so that signing allocates nothing.
type signingKey struct {
	scope              string
	innerPad, outerPad [sha256.BlockSize]byte
}

// deriveSigningKey derives the key for scope, "date/region/s3/aws4_request".
func deriveSigningKey(secretKey, scope string) *signingKey {
	material := []byte("AWS4" + secretKey)
	for component := range strings.SplitSeq(scope, "/") {
		mac := hmac.New(sha256.New, material)
		mac.Write([]byte(component))
		material = mac.Sum(nil)
	}
	key := &signingKey{scope: strings.Clone(scope)}
	copy(key.innerPad[:], material)
	copy(key.outerPad[:], material)
	for index := range key.innerPad {
		key.innerPad[index] ^= 0x36
		key.outerPad[index] ^= 0x5c
	}
	return key
}

// finishHMAC returns the HMAC of a message that follows innerPad in padded.
func (k *signingKey) finishHMAC(padded []byte) signature {
	inner := sha256.Sum256(padded)
	var outer [sha256.BlockSize + sha256.Size]byte
	copy(outer[:], k.outerPad[:])
	copy(outer[sha256.BlockSize:], inner[:])
	return sha256.Sum256(outer[:])
}

func (k *signingKey) signPolicy(encodedPolicy string) signature {
	padded := make([]byte, 0, len(k.innerPad)+len(encodedPolicy))
	return k.finishHMAC(append(append(padded, k.innerPad[:]...), encodedPolicy...))
}

// signDigests signs the string to sign that consists of the algorithm, the
// timestamp, the scope and one line for each digest.
func (k *signingKey) signDigests(algorithm, timestamp string, digests ...[sha256.Size]byte) signature {
	var storage [448]byte
	text := append(storage[:0], k.innerPad[:]...)
	text = append(append(text, algorithm...), '\n')
	text = append(append(text, timestamp...), '\n')
	text = append(text, k.scope...)
	for index := range digests {
		text = hex.AppendEncode(append(text, '\n'), digests[index][:])
	}
	return k.finishHMAC(text)
}

func (k *signingKey) signRequest(timestamp string, canonicalRequest []byte) signature {
	return k.signDigests(Algorithm, timestamp, sha256.Sum256(canonicalRequest))
}

type keyCacheIndex struct{ secretKey, scope string }

// keyCache holds at most maxCachedKeys signing keys. It is indexed by the
// secret, so a rotated secret never finds its predecessor's key.
type keyCache struct {
	mutex sync.RWMutex
	keys  map[keyCacheIndex]*signingKey
}

// getOrDerive does not store a derived key: callers store it once a signature
// has matched, so that unauthenticated requests cannot evict entries.
func (c *keyCache) getOrDerive(secretKey, scope string) (key *signingKey, cached bool) {
	c.mutex.RLock()
	key, cached = c.keys[keyCacheIndex{secretKey, scope}]
	c.mutex.RUnlock()
	if !cached {
		key = deriveSigningKey(secretKey, scope)
	}
	return key, cached
}

func (c *keyCache) store(secretKey string, key *signingKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.keys == nil || len(c.keys) >= maxCachedKeys {
		c.keys = make(map[keyCacheIndex]*signingKey)
	}
	c.keys[keyCacheIndex{secretKey, key.scope}] = key
}
