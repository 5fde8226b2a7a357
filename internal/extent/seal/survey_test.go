package seal

import (
	"testing"

	"github.com/tristore/tristore/internal/erasure"
)

// findPreviousSubset returns the subset of all, which has no slot above 63, that precedes subset.
func findPreviousSubset(subset, all erasure.SlotSet) erasure.SlotSet {
	mask, _ := subset.Encode()
	return erasure.DecodeSlotSet(mask-1, nil).Intersect(all)
}

// The enumeration covers every state of every slot of a block that was acknowledged.
func TestAcknowledgedBlockIsNeverDroppedDespiteOneRollback(t *testing.T) {
	for _, geometry := range append(erasure.GroupGeometries(9), erasure.GroupGeometries(12)...) {
		all := geometry.Slots()
		for synced := all; !synced.IsEmpty(); synced = findPreviousSubset(synced, all) {
			if !geometry.CanAcknowledge(synced) {
				continue
			}
			for rolledBack := range synced.All() {
				// The survey knows least when every slot that did not sync the block says so.
				possible := synced.Without(rolledBack)
				for valid := possible; ; valid = findPreviousSubset(valid, possible) {
					unknown := possible.Subtract(valid)
					for unreachableCount := range unknown.Count() + 1 {
						unreachable := unknown.Lowest(unreachableCount)
						if evidence := (blockEvidence{valid, unreachable, unknown.Subtract(unreachable)}); evidence.decideVerdict(geometry) == verdictDrop {
							t.Fatalf("geometry %v: block synced in %v is dropped on evidence %v", geometry, synced, evidence)
						}
					}
					if valid.IsEmpty() {
						break
					}
				}
			}
		}
	}
}
