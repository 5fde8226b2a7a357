package erasure

import (
	"cmp"
	"fmt"
	"iter"
	"math/bits"
	"slices"
)

const (
	// SiteCount is the number of sites. Slot i of a placement group is in site i mod SiteCount.
	SiteCount = 3
	// MaxWidth is the largest number of slots in a placement group.
	MaxWidth = 144

	wordBits = 64
	// everyThirdBit has bits 0, 3, ... 63 set.
	everyThirdBit uint64 = 0x9249249249249249
)

// SlotSet is a set of slots of one placement group. The zero value is empty, and == compares sets.
// It has fields and no array, so that the compiler keeps it in registers.
type SlotSet struct{ low, middle, high uint64 }

// SlotSite returns the site that holds slot.
func SlotSite(slot int) int { return slot % SiteCount }

// AllSlots returns the slots 0 to width-1.
func AllSlots(width int) SlotSet {
	return SlotSet{1<<width - 1, 1<<max(width-wordBits, 0) - 1, 1<<max(width-2*wordBits, 0) - 1}
}

// SlotSetOf returns the set that contains the given slots.
func SlotSetOf(slots ...int) SlotSet {
	var set SlotSet
	for _, slot := range slots {
		set = set.With(slot)
	}
	return set
}

// makeSingleton relies on shifts by 64 or more being zero, which includes the wrapped differences.
func makeSingleton(slot int) SlotSet {
	return SlotSet{1 << uint(slot), 1 << uint(slot-wordBits), 1 << uint(slot-2*wordBits)}
}

func makeSiteSlots(site int) SlotSet {
	return SlotSet{everyThirdBit << site, everyThirdBit << ((site + 2) % SiteCount), everyThirdBit << ((site + 1) % SiteCount)}
}

// Encode returns the form that protobuf messages hold: bit i of low is slot i, and high continues with
// 64 slots per element and has no trailing zeros. It is nil for a group of up to 64 slots.
func (s SlotSet) Encode() (low uint64, high []uint64) {
	switch {
	case s.high != 0:
		return s.low, []uint64{s.middle, s.high}
	case s.middle != 0:
		return s.low, []uint64{s.middle}
	default:
		return s.low, nil
	}
}

// DecodeSlotSet is the inverse of SlotSet.Encode.
func DecodeSlotSet(low uint64, high []uint64) SlotSet {
	var words [2]uint64
	copy(words[:], high)
	return SlotSet{low, words[0], words[1]}
}

// Union returns the slots that are in s or in other.
func (s SlotSet) Union(other SlotSet) SlotSet {
	return SlotSet{s.low | other.low, s.middle | other.middle, s.high | other.high}
}

// Intersect returns the slots that are in both s and other.
func (s SlotSet) Intersect(other SlotSet) SlotSet {
	return SlotSet{s.low & other.low, s.middle & other.middle, s.high & other.high}
}

// Subtract returns the slots that are in s and not in other.
func (s SlotSet) Subtract(other SlotSet) SlotSet {
	return SlotSet{s.low &^ other.low, s.middle &^ other.middle, s.high &^ other.high}
}

// IsEmpty reports whether the set has no slot.
func (s SlotSet) IsEmpty() bool { return s.low|s.middle|s.high == 0 }

// Compare orders sets like the integers in which bit i is slot i.
func (s SlotSet) Compare(other SlotSet) int {
	return cmp.Or(cmp.Compare(s.high, other.high), cmp.Compare(s.middle, other.middle), cmp.Compare(s.low, other.low))
}

// Contains reports whether slot is in the set.
func (s SlotSet) Contains(slot int) bool { return !s.Intersect(makeSingleton(slot)).IsEmpty() }

// With returns the set with slot added.
func (s SlotSet) With(slot int) SlotSet { return s.Union(makeSingleton(slot)) }

// Without returns the set with slot removed.
func (s SlotSet) Without(slot int) SlotSet { return s.Subtract(makeSingleton(slot)) }

// Count returns the number of slots in the set.
func (s SlotSet) Count() int {
	return bits.OnesCount64(s.low) + bits.OnesCount64(s.middle) + bits.OnesCount64(s.high)
}

// InSite returns the slots of the set that are in site.
func (s SlotSet) InSite(site int) SlotSet { return s.Intersect(makeSiteSlots(site)) }

// OutsideSite returns the slots of the set that are not in site.
func (s SlotSet) OutsideSite(site int) SlotSet { return s.Subtract(makeSiteSlots(site)) }

// shiftDown returns the set in which each slot is lower by distance, which is below 64.
func (s SlotSet) shiftDown(distance uint) SlotSet {
	return SlotSet{s.low>>distance | s.middle<<(wordBits-distance), s.middle>>distance | s.high<<(wordBits-distance), s.high >> distance}
}

// Lowest returns the count lowest slots of the set, or the whole set if it has fewer.
func (s SlotSet) Lowest(count int) SlotSet {
	for slot := range s.All() {
		if count <= 0 {
			return s.Intersect(AllSlots(slot))
		}
		count--
	}
	return s
}

// All iterates over the slots in ascending order.
func (s SlotSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for index, word := range [...]uint64{s.low, s.middle, s.high} {
			for ; word != 0; word &= word - 1 {
				if !yield(index*wordBits + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

// String formats the set as a list of slots.
func (s SlotSet) String() string { return fmt.Sprint(slices.Collect(s.All())) }
