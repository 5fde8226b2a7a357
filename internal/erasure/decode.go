package erasure

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/reedsolomon"
)

// ErrTooFewShards reports that fewer than k shards are available.
var ErrTooFewShards = errors.New("too few shards to decode")

// decodeChunkBytes keeps the output of a decode in the L1 cache while the sources are added to it.
const decodeChunkBytes = 16 << 10

// Reconstruct overwrites shards[t] for every slot t in targets, computing it from the k lowest slots of
// available that are not targets. shards is indexed by slot; the entries that are used must have equal
// lengths and cover the same columns, which may be any byte range of a unit. Nothing is verified: check
// the checksums of the sources before and of the result after.
func (g Geometry) Reconstruct(shards [][]byte, available, targets SlotSet) error {
	sources := available.Intersect(g.Slots()).Subtract(targets).Lowest(g.DataShards())
	for target := range targets.All() {
		if err := g.ComputePartialSum(shards[target], target, shards, sources, sources); err != nil {
			return err
		}
	}
	return nil
}

// IsCodeWord reports whether the shards in the available slots agree with each other. Up to k always do.
func (g Geometry) IsCodeWord(shards [][]byte, available SlotSet) bool {
	sources := available.Intersect(g.Slots()).Lowest(g.DataShards())
	var expected []byte
	for slot := range available.Intersect(g.Slots()).Subtract(sources).All() {
		expected = slices.Grow(expected[:0], len(shards[slot]))[:len(shards[slot])]
		if g.ComputePartialSum(expected, slot, shards, sources, sources) != nil || !bytes.Equal(expected, shards[slot]) {
			return false
		}
	}
	return true
}

// ComputePartialSum overwrites sum with the contribution of the slots in subset to the shard in slot
// target, when that shard is decoded from sources, a set of exactly k slots. The XOR of the partial sums
// over a partition of sources is the shard. Only the entries of shards that are in subset are read.
func (g Geometry) ComputePartialSum(sum []byte, target int, shards [][]byte, sources, subset SlotSet) error {
	if sources.Count() < g.DataShards() {
		return fmt.Errorf("%w: geometry %v has only slots %v", ErrTooFewShards, g, sources)
	}
	if sources.Count() > g.DataShards() || !sources.Subtract(g.Slots()).IsEmpty() || !subset.Subtract(sources).IsEmpty() ||
		target < 0 || !g.Slots().Contains(target) || sources.Contains(target) {
		return fmt.Errorf("geometry %v cannot decode slot %d from subset %v of sources %v", g, target, subset, sources)
	}
	if err := checkShardLengths(shards, subset, len(sum)); err != nil {
		return err
	}
	var coefficients [MaxWidth]byte
	for source := range subset.All() {
		coefficients[source] = computeCoefficient(sources, source, target)
	}
	var kernels reedsolomon.LowLevel
	for start := 0; start < len(sum); start += decodeChunkBytes {
		end := min(start+decodeChunkBytes, len(sum))
		clear(sum[start:end])
		for source := range subset.All() {
			kernels.GalMulSliceXor(coefficients[source], shards[source][start:end], sum[start:end])
		}
	}
	return nil
}

func checkShardLengths(shards [][]byte, slots SlotSet, expected int) error {
	for slot := range slots.All() {
		if slot >= len(shards) {
			return fmt.Errorf("slot %d is outside the %d shards", slot, len(shards))
		}
		if len(shards[slot]) != expected {
			return fmt.Errorf("shard in slot %d has %d bytes, expected %d", slot, len(shards[slot]), expected)
		}
	}
	return nil
}
