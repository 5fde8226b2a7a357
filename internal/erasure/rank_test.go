package erasure

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

// readGeneratorColumns encodes each unit vector, and returns the resulting elements by slot. It ties the
// proofs to the bytes that the encoder writes, and not to the construction of the code.
func readGeneratorColumns(t *testing.T, geometry Geometry) [][]element {
	shards, columns := make([][]byte, geometry.Width()), make([][]element, geometry.Width())
	for slot := range shards {
		shards[slot] = make([]byte, 2*geometry.DataShards())
	}
	for index := range geometry.DataShards() {
		shards[geometry.DataSlot(index)][2*index] = 1
	}
	for slot, shard := range encodeShards(t, geometry, shards) {
		for pair := range slices.Chunk(shard, 2) {
			columns[slot] = append(columns[slot], element(pair[0])|element(pair[1])<<8)
		}
	}
	return columns
}

// normalizeVector scales vector so that its first nonzero entry is 1, and returns that index, or -1.
func normalizeVector(vector []element) int {
	pivot := slices.IndexFunc(vector, func(entry element) bool { return entry != 0 })
	if pivot >= 0 && vector[pivot] != 1 {
		factor := invert(vector[pivot])
		for index, entry := range vector {
			vector[index] = multiply(entry, factor)
		}
	}
	return pivot
}

func eliminatePivot(vector, normalized []element, pivot int) {
	factor := vector[pivot]
	for index := pivot; index < len(vector); index++ {
		vector[index] ^= multiply(factor, normalized[index])
	}
}

// findDependencies returns, by Gaussian elimination, a basis of the linear relations among the columns of
// slots. Each relation is indexed by slot.
func findDependencies(columns [][]element, slots SlotSet) (relations [][]element) {
	dataShards := len(columns[0])
	var vectors [][]element
	for slot := range slots.All() {
		vector := slices.Concat(columns[slot], make([]element, len(columns)))
		vector[dataShards+slot] = 1
		vectors = append(vectors, vector)
	}
	for index, vector := range vectors {
		pivot := normalizeVector(vector)
		if pivot >= dataShards {
			relations = append(relations, vector[dataShards:])
			continue
		}
		for _, later := range vectors[index+1:] {
			eliminatePivot(later, vector, pivot)
		}
	}
	return relations
}

// checkColumn is a column of a parity check matrix. No code has more rows after the loss of a site.
type checkColumn [12]element

// areAllSubsetsIndependent enumerates the subsets of up to size columns, where size is at least 2.
func areAllSubsetsIndependent(columns []checkColumn, size int) bool {
	seen := make(map[checkColumn]bool, len(columns))
	for index := range columns {
		if normalizeVector(columns[index][:]) < 0 || seen[columns[index]] {
			return false
		}
		seen[columns[index]] = true
	}
	for index := 0; size > 2 && index < len(columns); index++ {
		pivot, reduced := normalizeVector(columns[index][:]), slices.Clone(columns[index+1:])
		for later := range reduced {
			eliminatePivot(reduced[later][:], columns[index][:], pivot)
		}
		if !areAllSubsetsIndependent(reduced, size-1) {
			return false
		}
	}
	return true
}

// Erasures are decodable exactly if their columns of the parity check matrix are independent. The test covers
// every site with every choice of skipped slots and one more drive, and up to width 36 the whole OutageMargin.
func TestEveryAcknowledgedStripeSurvivesAnySiteAndAnyDrive(t *testing.T) {
	geometries := slices.Concat(GroupGeometries(12), GroupGeometries(24), GroupGeometries(36))
	for _, width := range WideWidths() {
		geometries = append(geometries, GroupGeometries(width)[:1+SiteCount]...)
	}
	for _, geometry := range geometries {
		generator, erasureCount := readGeneratorColumns(t, geometry), geometry.OutageMargin()
		if geometry.Width() > 36 {
			erasureCount = min(erasureCount, 2*maxSkippedSlotsPerSite+1)
		}
		for site := range SiteCount {
			survivors := geometry.Slots().OutsideSite(site)
			if survivors == geometry.Slots() {
				continue // The loss of a used site leaves a subset of these.
			}
			relations := findDependencies(generator, survivors)
			var columns []checkColumn
			for slot := range survivors.All() {
				var column checkColumn
				for row, relation := range relations {
					column[row] = relation[slot]
				}
				columns = append(columns, column)
			}
			if len(relations) != geometry.OutageMargin() || !areAllSubsetsIndependent(columns, erasureCount) {
				t.Errorf("geometry %v does not survive site %d and any %d more slots", geometry, site, erasureCount)
			}
		}
	}
}

func TestSurplusMatchesRankAndDecoder(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, width := range append([]int{6, 9, 12, 24, 36, 45, 48}, WideWidths()...) {
		for _, geometry := range GroupGeometries(width)[:2] {
			generator := readGeneratorColumns(t, geometry)
			expected := encodeShards(t, geometry, makeRandomShards(width, 78))
			for range 6000 / width {
				// Remove random slots until the set is barely decodable or barely not.
				available, target := geometry.Slots(), 0
				for surplus := -random.IntN(2); geometry.Surplus(available) > surplus; {
					target = random.IntN(width)
					available = available.Without(target)
				}
				rank := available.Count() - len(findDependencies(generator, available))
				if actual := geometry.DataShards() + geometry.Surplus(available); actual != rank {
					t.Fatalf("geometry %v: slots %v have rank %d by Surplus, expected %d", geometry, available, actual, rank)
				}
				shards := slices.Clone(expected)
				shards[target] = make([]byte, len(expected[target]))
				err := geometry.Reconstruct(shards, available, SlotSetOf(target))
				if canDecode := geometry.CanDecode(target, available); canDecode == errors.Is(err, ErrTooFewShards) || canDecode != bytes.Equal(shards[target], expected[target]) {
					t.Fatalf("geometry %v: slot %d from %v has error %v, and CanDecode is %t", geometry, target, available, err, canDecode)
				}
			}
		}
	}
}

func TestMarginAndDurabilityMatchExhaustiveSearch(t *testing.T) {
	for _, geometry := range GroupGeometries(12) {
		generator, margins := readGeneratorColumns(t, geometry), map[SlotSet]int{}
		for mask := range uint64(1 << 12) { // Every subset precedes its supersets.
			available := DecodeSlotSet(mask, nil).Intersect(geometry.Slots())
			expected := available.Count() - len(findDependencies(generator, available)) - geometry.DataShards()
			if expected == 0 {
				expected = MaxWidth
				for slot := range available.All() {
					expected = min(expected, margins[available.Without(slot)]+1)
				}
			}
			margins[available] = expected
			if actual := geometry.Margin(available); actual != expected {
				t.Fatalf("geometry %v: slots %v have margin %d, expected %d", geometry, available, actual, expected)
			}
			isDurable := min(margins[available.OutsideSite(0)], margins[available.OutsideSite(1)], margins[available.OutsideSite(2)]) >= 1
			if geometry.IsDurable(available) != isDurable {
				t.Fatalf("geometry %v: IsDurable(%v) is %t, expected %t", geometry, available, !isDurable, isDurable)
			}
		}
	}
}

func TestEverySlotDecodesFromItsTriple(t *testing.T) {
	for _, width := range append([]int{12, 24, 36}, WideWidths()...) {
		for _, geometry := range GroupGeometries(width) {
			if !geometry.HasLocalParity() {
				continue
			}
			shards := encodeShards(t, geometry, makeRandomShards(width, 4092))
			for slot := range geometry.Slots().All() {
				expected, sources := bytes.Clone(shards[slot]), geometry.LocalSources(slot)
				shards[slot][0]++
				if geometry.IsCodeWord(shards, sources.With(slot)) {
					t.Fatalf("geometry %v: a wrong shard in slot %d agrees with slots %v", geometry, slot, sources)
				}
				err := geometry.Reconstruct(shards, sources, SlotSetOf(slot))
				if err != nil || sources.Count() > 2 || !bytes.Equal(shards[slot], expected) {
					t.Fatalf("geometry %v: slot %d is not decoded from slots %v: %v", geometry, slot, sources, err)
				}
			}
			if !geometry.IsCodeWord(shards, geometry.Slots()) {
				t.Errorf("geometry %v: the encoded shards are no code word", geometry)
			}
		}
	}
}

func TestSlotSetsSpanAllWords(t *testing.T) {
	for slot := range MaxWidth {
		set := SlotSetOf(slot)
		if DecodeSlotSet(set.Encode()) != set || set.InSite(SlotSite(slot)) != set || set.OutsideSite((slot+1)%SiteCount).OutsideSite((slot+2)%SiteCount) != set ||
			AllSlots(MaxWidth).Lowest(slot+1).Subtract(AllSlots(slot)) != set || !slices.Equal(slices.Collect(set.All()), []int{slot}) {
			t.Errorf("the operations disagree on the set of slot %d", slot)
		}
	}
}

func BenchmarkCanAcknowledge(b *testing.B) {
	geometry, synced := DefaultGeometry(36), AllSlots(34)
	for b.Loop() {
		geometry.CanAcknowledge(synced)
	}
}
