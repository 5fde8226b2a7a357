package aesgcm_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/rpc/aesgcm"
)

func generateBytes(source *rand.ChaCha8, length int) []byte {
	data := make([]byte, length)
	_, _ = source.Read(data) // It never fails.
	return data
}

func newCiphers(t testing.TB, key []byte) (tested, reference cipher.AEAD) {
	tested, err := aesgcm.New(key)
	if err != nil {
		t.Fatal(err)
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		t.Fatal(err)
	}
	reference, err = cipher.NewGCM(block)
	if err != nil {
		t.Fatal(err)
	}
	return tested, reference
}

func TestResultsEqualThoseOfTheStandardLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	// The long messages carry into the second and the third byte of the counter.
	lengths := []int{4063, 4064, 4065, 16383, 16384, 16385, 1<<20 + 77}
	for length := range 1100 {
		lengths = append(lengths, length)
	}
	for _, keySize := range []int{16, 32} {
		for _, length := range lengths {
			tested, reference := newCiphers(t, generateBytes(source, keySize))
			nonce := generateBytes(source, tested.NonceSize())
			plaintext := generateBytes(source, length)
			additionalData := generateBytes(source, length*7%530)
			prefix := generateBytes(source, length%5)
			expected := reference.Seal(prefix, nonce, plaintext, additionalData)
			if !bytes.Equal(tested.Seal(prefix, nonce, plaintext, additionalData), expected) {
				t.Fatalf("Seal of %d bytes with a key of %d bytes differs from crypto/cipher", length, keySize)
			}
			actual, err := tested.Open(prefix, nonce, expected[len(prefix):], additionalData)
			if err != nil || !bytes.Equal(actual, slices.Concat(prefix, plaintext)) {
				t.Fatalf("Open of %d bytes with a key of %d bytes returned other bytes, and error %v", length, keySize, err)
			}
		}
	}
}

func TestInPlaceOperationsKeepTheFollowingBytes(t *testing.T) {
	source := rand.NewChaCha8([32]byte{2})
	tested, reference := newCiphers(t, generateBytes(source, 16))
	for length := range 600 {
		nonce := generateBytes(source, tested.NonceSize())
		original := generateBytes(source, 1000)
		memory := slices.Clone(original)
		sealed := tested.Seal(memory[:0], nonce, memory[:length], nil)
		expected := slices.Concat(reference.Seal(nil, nonce, original[:length], nil), original[length+tested.Overhead():])
		if !bytes.Equal(memory, expected) {
			t.Fatalf("Seal of %d bytes left other bytes in memory than expected", length)
		}
		_, err := tested.Open(memory[:0], nonce, sealed, nil)
		copy(expected, original[:length])
		if err != nil || !bytes.Equal(memory, expected) {
			t.Fatalf("Open of %d bytes left other bytes in memory than expected, and returned error %v", length, err)
		}
	}
}

func TestOpenRejectsEveryFlippedBitAndTruncation(t *testing.T) {
	source := rand.NewChaCha8([32]byte{3})
	tested, _ := newCiphers(t, generateBytes(source, 16))
	nonce := generateBytes(source, tested.NonceSize())
	additionalData := generateBytes(source, 5)
	sealed := tested.Seal(nil, nonce, generateBytes(source, 600), additionalData)
	isRejected := func(message []byte) bool {
		output := make([]byte, len(sealed))
		_, err := tested.Open(output[:0], nonce, message, additionalData)
		return err != nil && bytes.Count(output, []byte{0}) == len(output)
	}
	for name, input := range map[string][]byte{"nonce": nonce, "additional data": additionalData, "message": sealed} {
		for bitIndex := range 8 * len(input) {
			input[bitIndex/8] ^= 1 << (bitIndex % 8)
			if !isRejected(sealed) {
				t.Fatalf("Open succeeded or wrote output with bit %d of the %s flipped", bitIndex, name)
			}
			input[bitIndex/8] ^= 1 << (bitIndex % 8)
		}
	}
	for length := range sealed {
		if !isRejected(sealed[:length]) {
			t.Fatalf("Open succeeded or wrote output with %d of %d bytes", length, len(sealed))
		}
	}
}

func BenchmarkSeal(b *testing.B) {
	tested, reference := newCiphers(b, make([]byte, 16))
	for _, length := range []int{64, 16385} {
		for name, aead := range map[string]cipher.AEAD{"aesgcm": tested, "standard": reference} {
			b.Run(fmt.Sprintf("%s/%d", name, length), func(b *testing.B) {
				nonce := make([]byte, aead.NonceSize())
				memory := make([]byte, length+aead.Overhead())
				b.SetBytes(int64(length))
				for b.Loop() {
					aead.Seal(memory[:0], nonce, memory[:length], nonce[:5])
				}
			})
		}
	}
}
