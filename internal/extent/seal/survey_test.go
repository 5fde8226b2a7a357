package seal

import (
	"testing"

	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
)

// The enumeration covers every state of every slot of a block that was acknowledged.
func TestAcknowledgedBlockIsNeverDroppedDespiteOneRollback(t *testing.T) {
	for _, geometry := range append(erasure.GroupGeometries(9), erasure.GroupGeometries(12)...) {
		all := geometry.Slots()
		for synced := all; synced != 0; synced = (synced - 1) & all {
			if !extent.CanAcknowledge(geometry, synced) {
				continue
			}
			for rolledBack := range synced.All() {
				// The survey knows least when every slot that did not sync the block says so.
				possible := synced.Without(rolledBack)
				for valid := possible; ; valid = (valid - 1) & possible {
					unknown := possible &^ valid
					for unreachableCount := range unknown.Count() + 1 {
						unreachable := unknown.Lowest(unreachableCount)
						if evidence := (blockEvidence{valid, unreachable, unknown &^ unreachable}); evidence.decideVerdict(geometry) == verdictDrop {
							t.Fatalf("geometry %v: block synced in %v is dropped on evidence %v", geometry, synced, evidence)
						}
					}
					if valid == 0 {
						break
					}
				}
			}
		}
	}
}
