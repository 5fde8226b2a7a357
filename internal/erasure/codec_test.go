package erasure

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/reedsolomon"
)

func makeRandomShards(width, shardBytes int) [][]byte {
	random := rand.NewChaCha8([32]byte{byte(width)})
	shards := reedsolomon.AllocAligned(width, shardBytes)
	for _, shard := range shards {
		_, _ = random.Read(shard)
	}
	return shards
}

func encodeShards(t testing.TB, geometry Geometry, shards [][]byte) [][]byte {
	t.Helper()
	encoder, err := NewEncoder(geometry)
	if err == nil {
		err = encoder.Encode(shards)
	}
	if err != nil {
		t.Fatal(err)
	}
	return shards
}

func TestSelfTest(t *testing.T) {
	if err := SelfTest(); err != nil {
		t.Fatal(err)
	}
}

func TestParityEqualsLibraryVandermondeCode(t *testing.T) {
	for width := 3; width <= MaxWidth; width += 3 {
		shards := encodeShards(t, DefaultGeometry(width).WithoutLocalParity(), makeRandomShards(width, 32<<10+13))
		dataShards := DefaultGeometry(width).DataShards()
		reference, err := reedsolomon.New(dataShards, width-dataShards)
		if err != nil {
			t.Fatal(err)
		}
		if equal, err := reference.Verify(shards); !equal {
			t.Errorf("width %d: parity differs from the library's: %v", width, err)
		}
	}
}

func TestAnySourcesReconstructEverySlotAndReplicatedColumns(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, width := range []int{3, 6, 9, 12, 24, 36, 63} {
		for _, geometry := range GroupGeometries(width) {
			expected := encodeShards(t, geometry, makeRandomShards(width, decodeChunkBytes+78))
			for _, shard := range expected {
				copy(shard, "replicated headers")
			}
			for range 3 {
				sources := geometry.Slots()
				for sources.Count() > geometry.DataShards() {
					if remaining := sources.Without(random.IntN(width)); geometry.IsDecodable(remaining) {
						sources = remaining
					}
				}
				actual := makeRandomShards(width, len(expected[0]))
				for slot := range sources.All() {
					actual[slot] = expected[slot]
				}
				if err := geometry.Reconstruct(actual, sources, geometry.Slots().Subtract(sources)); err != nil {
					t.Fatal(err)
				}
				for slot := range geometry.Slots().All() {
					if !bytes.Equal(actual[slot], expected[slot]) {
						t.Fatalf("geometry %v: slot %d from sources %v differs", geometry, slot, sources)
					}
				}
			}
		}
	}
}

func TestSitePartialSumsAddUpToShard(t *testing.T) {
	geometry := DefaultGeometry(36)
	shards := encodeShards(t, geometry, makeRandomShards(36, 4096))
	for target := range 36 {
		sources := geometry.SelectSources(SlotSet{}, geometry.Slots().Without(target).All(), 0)
		total, sum := make([]byte, 4096), make([]byte, 4096)
		for site := range SiteCount {
			if err := geometry.ComputePartialSum(sum, target, shards, sources, sources.InSite(site)); err != nil {
				t.Fatal(err)
			}
			subtle.XORBytes(total, total, sum)
		}
		if !bytes.Equal(total, shards[target]) {
			t.Errorf("partial sums for slot %d do not add up to the shard", target)
		}
	}
}

func TestReconstructRejectsTooFewShards(t *testing.T) {
	err := DefaultGeometry(12).Reconstruct(makeRandomShards(12, 64), AllSlots(7).Without(1), SlotSetOf(0))
	if !errors.Is(err, ErrTooFewShards) {
		t.Fatalf("error %v, expected ErrTooFewShards", err)
	}
}

func BenchmarkEncode(b *testing.B) {
	for _, width := range []int{12, 24, 36, 63, 96, 144} {
		for _, shardBytes := range []int{4 << 10, 64 << 10, 228 << 10} {
			geometry, shards := DefaultGeometry(width), makeRandomShards(width, shardBytes)
			local, _ := NewEncoder(geometry)
			reedSolomon, _ := NewEncoder(geometry.WithoutLocalParity())
			for name, encode := range map[string]func([][]byte) error{"local": local.Encode, "reedsolomon": reedSolomon.Encode} {
				b.Run(fmt.Sprintf("%v/%dKiB/%s", geometry, shardBytes>>10, name), func(b *testing.B) {
					b.SetBytes(int64(shardBytes * geometry.DataShards()))
					for b.Loop() {
						if err := encode(shards); err != nil {
							b.Fatal(err)
						}
					}
				})
			}
		}
	}
}

func BenchmarkReconstructOneShard(b *testing.B) {
	for _, shardBytes := range []int{4 << 10, 256 << 10} {
		geometry, shards := DefaultGeometry(36), makeRandomShards(36, shardBytes)
		library, _ := reedsolomon.New(18, 18, reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
		for name, reconstruct := range map[string]func() error{
			"global":  func() error { return geometry.Reconstruct(shards, geometry.Slots().Without(1), SlotSetOf(0)) },
			"local":   func() error { return geometry.Reconstruct(shards, geometry.Slots(), SlotSetOf(0)) },
			"library": func() error { shards[0] = shards[0][:0]; return library.ReconstructData(shards) },
		} {
			b.Run(fmt.Sprintf("%dKiB/%s", shardBytes>>10, name), func(b *testing.B) {
				b.SetBytes(int64(shardBytes))
				for b.Loop() {
					if err := reconstruct(); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
