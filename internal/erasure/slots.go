package erasure

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"
)

const (
	// SiteCount is the number of sites. Slot i of a placement group is in site i mod SiteCount.
	SiteCount = 3
	// MaxWidth is the largest number of slots in a placement group.
	MaxWidth = 63

	// firstSiteSlots has every third bit set: the slots of site 0.
	firstSiteSlots SlotSet = 0x1249249249249249
)

// SlotSet is a set of slots of one placement group; bit i is slot i. Combine sets with |, & and &^.
type SlotSet uint64

// SlotSite returns the site that holds slot.
func SlotSite(slot int) int { return slot % SiteCount }

// AllSlots returns the slots 0 to width-1.
func AllSlots(width int) SlotSet { return 1<<width - 1 }

// SlotSetOf returns the set that contains the given slots.
func SlotSetOf(slots ...int) SlotSet {
	var set SlotSet
	for _, slot := range slots {
		set = set.With(slot)
	}
	return set
}

// Contains reports whether slot is in the set.
func (s SlotSet) Contains(slot int) bool { return s>>slot&1 != 0 }

// With returns the set with slot added.
func (s SlotSet) With(slot int) SlotSet { return s | 1<<slot }

// Without returns the set with slot removed.
func (s SlotSet) Without(slot int) SlotSet { return s &^ (1 << slot) }

// Count returns the number of slots in the set.
func (s SlotSet) Count() int { return bits.OnesCount64(uint64(s)) }

// InSite returns the slots of the set that are in site.
func (s SlotSet) InSite(site int) SlotSet { return s & (firstSiteSlots << site) }

// OutsideSite returns the slots of the set that are not in site.
func (s SlotSet) OutsideSite(site int) SlotSet { return s &^ (firstSiteSlots << site) }

// Lowest returns the count lowest slots of the set, or the whole set if it has fewer.
func (s SlotSet) Lowest(count int) SlotSet {
	remaining := s
	for ; count > 0 && remaining != 0; count-- {
		remaining &= remaining - 1
	}
	return s &^ remaining
}

// All iterates over the slots in ascending order.
func (s SlotSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for remaining := uint64(s); remaining != 0; remaining &= remaining - 1 {
			if !yield(bits.TrailingZeros64(remaining)) {
				return
			}
		}
	}
}

// String formats the set as a list of slots.
func (s SlotSet) String() string { return fmt.Sprint(slices.Collect(s.All())) }
