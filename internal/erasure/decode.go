package erasure

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/reedsolomon"
)

// ErrTooFewShards reports that the available shards do not determine the requested one.
var ErrTooFewShards = errors.New("too few shards to decode")

// decodeChunkBytes keeps the output of a decode in the L1 cache while the sources are added to it.
const decodeChunkBytes = 16 << 10

// Reconstruct overwrites shards[t] for every slot t in targets, computing it from the fewest slots of
// available that are not targets. shards is indexed by slot; the entries that are used must have equal
// lengths and cover the same columns, which may be any range of a unit with even bounds. Nothing is
// verified: check the checksums of the sources before and of the result after.
func (g Geometry) Reconstruct(shards [][]byte, available, targets SlotSet) error {
	for target := range targets.All() {
		sources := g.findSources(target, available.Subtract(targets))
		if err := g.ComputePartialSum(shards[target], target, shards, sources, sources); err != nil {
			return err
		}
	}
	return nil
}

// IsCodeWord reports whether the shards in the available slots agree with each other. Independent ones always do.
func (g Geometry) IsCodeWord(shards [][]byte, available SlotSet) bool {
	var checked SlotSet
	var expected []byte
	for slot := range available.Intersect(g.Slots()).All() {
		if g.CanDecode(slot, checked) {
			sources := g.findSources(slot, checked)
			expected = slices.Grow(expected[:0], len(shards[slot]))[:len(shards[slot])]
			if g.ComputePartialSum(expected, slot, shards, sources, sources) != nil || !bytes.Equal(expected, shards[slot]) {
				return false
			}
		}
		checked = checked.With(slot)
	}
	return true
}

// ComputePartialSum overwrites sum with the contribution of the slots in subset to the shard in slot
// target, when that shard is decoded from sources: its LocalSources, or exactly k independent slots. The XOR
// of the partial sums over a partition of sources is the shard. Only the shards in subset are read.
func (g Geometry) ComputePartialSum(sum []byte, target int, shards [][]byte, sources, subset SlotSet) error {
	if !g.CanDecode(target, sources) {
		return fmt.Errorf("%w: geometry %v has only slots %v", ErrTooFewShards, g, sources)
	}
	isMinimal := sources == g.LocalSources(target) || sources.Count() == g.DataShards() && g.IsDecodable(sources)
	if !isMinimal || !subset.Subtract(sources).IsEmpty() || !g.Slots().Subtract(sources).Contains(target) {
		return fmt.Errorf("geometry %v cannot decode slot %d from subset %v of sources %v", g, target, subset, sources)
	}
	if err := g.checkShardLengths(shards, subset, len(sum)); err != nil {
		return err
	}
	coefficients := g.computeCoefficients(sources, target)
	hasHighBytes := slices.ContainsFunc(coefficients[:], hasHighByte)
	var kernels reedsolomon.LowLevel
	for start := 0; start < len(sum); start += decodeChunkBytes {
		end := min(start+decodeChunkBytes, len(sum))
		clear(sum[start:end])
		if hasHighBytes {
			for source := range subset.All() {
				kernels.GalMulSliceXor(byte(coefficients[source]>>8), shards[source][start:end], sum[start:end])
			}
			multiplyShardByOmega(sum[start:end])
		}
		for source := range subset.All() {
			kernels.GalMulSliceXor(byte(coefficients[source]), shards[source][start:end], sum[start:end])
		}
	}
	return nil
}

func (g Geometry) checkShardLengths(shards [][]byte, slots SlotSet, expected int) error {
	if expected%g.symbolBytes() != 0 {
		return fmt.Errorf("geometry %v needs shards of even length, received %d bytes", g, expected)
	}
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
