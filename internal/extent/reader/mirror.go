package reader

import "github.com/tristore/tristore/internal/erasure"

// substituteMirrors moves unresolved segments to their mirrors, and returns the slots that they left. In a two-site
// geometry with local parity, each slot has a mirror with the same shard in the other site. Either costs one request,
// so the read takes the one whose node is not slow, and otherwise the one in its own site.
func (s *segmentRead) substituteMirrors() (replaced erasure.SlotSet) {
	if _, hasTwoSites := s.geometry.ExcludedSite(); !hasTwoSites || !s.geometry.HasLocalParity() || s.reader.config.Background {
		return replaced
	}
	var slots, mirrors erasure.SlotSet
	for _, needed := range s.unresolved {
		slots = slots.With(needed.Slot)
		mirrors = mirrors.Union(s.geometry.LocalSources(needed.Slot))
	}
	health := s.assessSlots(slots.Union(mirrors))
	computeCost := func(slot int) (cost int) {
		for weight, penalized := range []erasure.SlotSet{s.geometry.Slots().OutsideSite(s.reader.config.Site), health.Slow, s.rebuilding, health.Unavailable} {
			if penalized.Contains(slot) {
				cost += 1 << weight
			}
		}
		return cost
	}
	for index, needed := range s.unresolved {
		for mirror := range s.geometry.LocalSources(needed.Slot).Subtract(slots).All() {
			if computeCost(mirror) < computeCost(needed.Slot) {
				replaced = replaced.With(needed.Slot)
				s.unresolved[index].Slot = mirror
			}
		}
	}
	return replaced
}

// shareMirrorWindows gives each of the replaced slots the window of its mirror.
func (s *segmentRead) shareMirrorWindows(replaced erasure.SlotSet) {
	for slot := range replaced.All() {
		for mirror := range s.geometry.LocalSources(slot).All() {
			s.windows[slot] = s.windows[mirror]
		}
	}
}
