// Package checksum implements the five S3 object checksum algorithms and the
// two ways in which a multipart object's checksum derives from its parts.
//
// The numeric values of Algorithm and Type are stored in index records and
// never change.
package checksum

import (
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"hash"
	"hash/crc32"
	"strings"

	"github.com/minio/crc64nvme"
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
)

// Algorithms returns every algorithm except None.
func Algorithms() [5]Algorithm {
	return [5]Algorithm{CRC32, CRC32C, CRC64NVME, SHA1, SHA256}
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
func (a Algorithm) String() string {
	switch a {
	case None:
		return "NONE"
	case CRC32:
		return "CRC32"
	case CRC32C:
		return "CRC32C"
	case CRC64NVME:
		return "CRC64NVME"
	case SHA1:
		return "SHA1"
	case SHA256:
		return "SHA256"
	}
	return fmt.Sprintf("Algorithm(%d)", uint8(a))
}

// New returns a hash whose Sum is the big-endian digest that S3 encodes in
// base64. It returns nil for None.
func (a Algorithm) New() hash.Hash {
	switch a {
	case CRC32:
		return crc32.NewIEEE()
	case CRC32C:
		return crc32.New(crc32.MakeTable(crc32.Castagnoli))
	case CRC64NVME:
		return crc64nvme.New()
	case SHA1:
		return sha1.New()
	case SHA256:
		return sha256.New()
	}
	return nil
}

// Size returns the digest length in bytes, or 0 for None.
func (a Algorithm) Size() int {
	switch a {
	case CRC32, CRC32C:
		return crc32.Size
	case CRC64NVME:
		return crc64nvme.Size
	case SHA1:
		return sha1.Size
	case SHA256:
		return sha256.Size
	}
	return 0
}

// Supports reports whether a multipart object can have a checksum of this
// algorithm and checksumType.
func (a Algorithm) Supports(checksumType Type) bool {
	switch a {
	case CRC32, CRC32C:
		return checksumType == FullObject || checksumType == Composite
	case CRC64NVME:
		return checksumType == FullObject
	case SHA1, SHA256:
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
