package checksum

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"testing"
)

func computeDigest(algorithm Algorithm, data []byte) []byte {
	digest := algorithm.New()
	digest.Write(data)
	return digest.Sum(nil)
}

func TestDigestsMatchPublishedCheckValues(t *testing.T) {
	for algorithm, expected := range map[Algorithm]string{
		CRC32:     "cbf43926",
		CRC32C:    "e3069283",
		CRC64NVME: "ae8b14860a799888",
		SHA1:      "f7c3bc1d808e04732adf679965ccc34ca7ae3441",
		SHA256:    "15e2b0d3c33891ebb0f1ef609ec419420c20e320ce94c65fbc8c3312448eb225",
		SHA512:    "d9e6762dd1c8eaf6d61b3c6192fc408d4d6d5f1176d0c29169bc24e71c3f274ad27fcd5811b313d681f7e55ec02d73d499c95455b6b5bb503acf574fba8ffe85",
		MD5:       "25f9e794323b453885f5181f1b624d0b",
		XXHash64:  "8cb841db40e6ae83",
		XXHash3:   "72dcb18b67a17dff",
		XXHash128: "33119477ede5dcd5e9716427681d5860",
	} {
		if actual := hex.EncodeToString(computeDigest(algorithm, []byte("123456789"))); actual != expected {
			t.Errorf("%s digest = %s, expected %s", algorithm, actual, expected)
		}
		if parsed, ok := ParseAlgorithm(algorithm.String()); !ok || parsed != algorithm {
			t.Errorf("ParseAlgorithm(%q) = %s, %t", algorithm.String(), parsed, ok)
		}
	}
}

func TestCombine(t *testing.T) {
	data := make([]byte, 300_000)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	boundaries := []int{0, 1, 1, 70_001, 299_000, len(data)}
	for _, algorithm := range Algorithms() {
		var parts []Part
		var partDigests []byte
		for index := 1; index < len(boundaries); index++ {
			part := data[boundaries[index-1]:boundaries[index]]
			parts = append(parts, Part{Digest: computeDigest(algorithm, part), Size: int64(len(part))})
			partDigests = append(partDigests, computeDigest(algorithm, part)...)
		}
		for checksumType, covered := range map[Type][]byte{FullObject: data, Composite: partDigests} {
			actual, err := Combine(algorithm, checksumType, parts)
			if !algorithm.Supports(checksumType) {
				if !errors.Is(err, ErrNotCombinable) {
					t.Errorf("%s %s: error = %v, expected ErrNotCombinable", algorithm, checksumType, err)
				}
				continue
			}
			if expected := computeDigest(algorithm, covered); err != nil || !bytes.Equal(actual.Digest, expected) {
				t.Errorf("%s %s: digest = %x, error = %v, expected %x", algorithm, checksumType, actual.Digest, err, expected)
			}
		}
	}
}

func TestCombineRejectsPartWithoutDigest(t *testing.T) {
	if _, err := Combine(CRC32, Composite, []Part{{Size: 5}}); !errors.Is(err, ErrNotCombinable) {
		t.Fatalf("error = %v, expected ErrNotCombinable", err)
	}
}
