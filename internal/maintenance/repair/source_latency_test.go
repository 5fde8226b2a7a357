package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
)

func TestSlowSourceIsReadAtMostOnce(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, slices.Repeat([]int{3_000_000}, 6)...) // Three windows.
		slow := f.Nodes[3:4]
		slow[0].Throttled.SetSpeed(drivefs.Speed{SeekTime: time.Second})
		readCount := countShardReads(slow)
		f.replaceSlots(1, 0)
		f.requireRestored(stored, erasure.SlotSet{})
		if readCount.Load() > 1 {
			f.Errorf("the slow drive served %d reads, expected at most 1", readCount.Load())
		}
	})
}
