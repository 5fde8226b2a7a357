package crc32c

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"testing"
)

func updateWithStandardLibrary(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, table, data)
}

func TestUpdateEqualsTheStandardLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	memory := make([]byte, 128<<10)
	_, _ = source.Read(memory) // It never fails.
	lengths := []int{64<<10 - 1, 64 << 10, 64<<10 + 1}
	for length := range 4200 {
		lengths = append(lengths, length)
	}
	for _, length := range lengths {
		data := memory[source.Uint64()%1000:][:length]
		for _, initial := range []uint32{0, uint32(source.Uint64())} {
			if actual, expected := Update(initial, data), updateWithStandardLibrary(initial, data); actual != expected {
				t.Fatalf("Update(%08x) of %d bytes returned %08x, expected %08x", initial, length, actual, expected)
			}
		}
	}
}

func BenchmarkUpdate(b *testing.B) {
	for _, length := range []int{4092, 64 << 10} {
		for name, update := range map[string]func(uint32, []byte) uint32{"crc32c": Update, "standard": updateWithStandardLibrary} {
			b.Run(fmt.Sprintf("%s/%d", name, length), func(b *testing.B) {
				data := make([]byte, length)
				b.SetBytes(int64(length))
				for b.Loop() {
					update(0, data)
				}
			})
		}
	}
}
