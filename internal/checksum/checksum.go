// Package checksum implements the S3 object checksum algorithms and the
// two ways in which a multipart object's checksum derives from its parts.
//
// The numeric values of Algorithm and Type are stored in index records and
// never change.
package checksum

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"fmt"
	"hash"
	"hash/crc32"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/crc64nvme"
	"github.com/zeebo/xxh3"
)

// Algorithm identifies a checksum function.
type Algorithm uint8

// The checksum algorithms. None means that an object has no S3 checksum.
const (
	None      Algorithm = 0
	CRC32     Algorithm = 1
	CRC32C    Algorithm = 2
	CRC64NVME Algorithm = 3
	SHA1      Algorithm = 4
	SHA256    Algorithm = 5
	SHA512    Algorithm = 6
	MD5       Algorithm = 7
	XXHash64  Algorithm = 8
	XXHash3   Algorithm = 9
	XXHash128 Algorithm = 10
)

type definition struct {
	name    string
	size    int
	newHash func() hash.Hash
}

var definitions = [...]definition{
	None:      {"NONE", 0, func() hash.Hash { return nil }},
	CRC32:     {"CRC32", crc32.Size, func() hash.Hash { return crc32.NewIEEE() }},
	CRC32C:    {"CRC32C", crc32.Size, func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }},
	CRC64NVME: {"CRC64NVME", crc64nvme.Size, func() hash.Hash { return crc64nvme.New() }},
	SHA1:      {"SHA1", sha1.Size, sha1.New},
	SHA256:    {"SHA256", sha256.Size, sha256.New},
	SHA512:    {"SHA512", sha512.Size, sha512.New},
	MD5:       {"MD5", md5.Size, md5.New},
	XXHash64:  {"XXHASH64", 8, func() hash.Hash { return xxhash.New() }},
	XXHash3:   {"XXHASH3", 8, func() hash.Hash { return xxh3.New() }},
	XXHash128: {"XXHASH128", 16, func() hash.Hash { return xxh3.New128() }},
}

func (a Algorithm) getDefinition() definition {
	if int(a) >= len(definitions) {
		return definition{name: fmt.Sprintf("Algorithm(%d)", uint8(a)), newHash: definitions[None].newHash}
	}
	return definitions[a]
}

// Algorithms returns every algorithm except None.
func Algorithms() (algorithms [len(definitions) - 1]Algorithm) {
	for index := range algorithms {
		algorithms[index] = Algorithm(index + 1)
	}
	return algorithms
}

// ParseAlgorithm returns the algorithm with the given S3 name, in any letter case.
func ParseAlgorithm(name string) (Algorithm, bool) {
	for _, algorithm := range Algorithms() {
		if strings.EqualFold(name, algorithm.String()) {
			return algorithm, true
		}
	}
	return None, false
}

// String returns the S3 name of the algorithm.
func (a Algorithm) String() string { return a.getDefinition().name }

// New returns a hash whose Sum is the big-endian digest that S3 encodes in
// base64. It returns nil for None.
func (a Algorithm) New() hash.Hash { return a.getDefinition().newHash() }

// Size returns the digest length in bytes, or 0 for None.
func (a Algorithm) Size() int { return a.getDefinition().size }

// Supports reports whether a multipart object can have a checksum of this
// algorithm and checksumType.
func (a Algorithm) Supports(checksumType Type) bool {
	switch a {
	case CRC32, CRC32C:
		return checksumType == FullObject || checksumType == Composite
	case CRC64NVME:
		return checksumType == FullObject
	case SHA1, SHA256, SHA512, MD5, XXHash64, XXHash3, XXHash128:
		return checksumType == Composite
	}
	return false
}

// DefaultMultipartType returns the type of a multipart upload that names only
// the algorithm.
func (a Algorithm) DefaultMultipartType() Type {
	if a.Supports(Composite) {
		return Composite
	}
	return FullObject
}

// Type says which bytes a digest covers.
type Type uint8

const (
	// FullObject is the digest of the object's bytes.
	FullObject Type = 0
	// Composite is the digest of the concatenated digests of the object's parts.
	Composite Type = 1
)

// ParseType returns the type with the given S3 name, in any letter case.
func ParseType(name string) (Type, bool) {
	for _, checksumType := range [...]Type{FullObject, Composite} {
		if strings.EqualFold(name, checksumType.String()) {
			return checksumType, true
		}
	}
	return FullObject, false
}

// String returns the S3 name of the type.
func (t Type) String() string {
	if t == Composite {
		return "COMPOSITE"
	}
	return "FULL_OBJECT"
}

// Value is the checksum of an object or a part. The zero Value means no checksum.
type Value struct {
	Algorithm Algorithm
	Type      Type
	Digest    []byte
}

// Base64 returns the digest as S3 writes it, without the "-N" part count
// suffix of a composite checksum.
func (v Value) Base64() string {
	return base64.StdEncoding.EncodeToString(v.Digest)
}
