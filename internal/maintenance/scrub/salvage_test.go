package scrub

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

func TestSalvagedSlotReturnsToRepair(t *testing.T) {
	for cause, trigger := range map[string]func(*fixture){
		"scrub":        func(*fixture) { time.Sleep(scrubPeriod) },
		"shorter file": func(f *fixture) { f.requireNoError(f.Client.Trim(f.t.Context(), f.locateShard(2), 1)) },
		"return of another drive": func(f *fixture) {
			f.setNodeDown(5, true)
			time.Sleep(time.Second)
			f.setNodeDown(5, false)
		},
	} {
		t.Run(cause, func(t *testing.T) {
			runWithExtent(t, func(t *testing.T, f *fixture) {
				f.startScrubber()
				time.Sleep(2 * maxRoundInterval)
				row, slots := f.getRow(), erasure.SlotSetOf(2)
				row.SetMissingSlots(slots)
				row.SalvagedShards = []*clusterpb.SalvagedShard{{Slot: 2, BlockCount: row.BlockCount}}
				_, err := f.table.UpdateExtent(t.Context(), row)
				f.requireNoError(err)
				time.Sleep(2 * maxRoundInterval)
				if row := f.getRow(); row.SalvagedSlots() != slots {
					t.Fatalf("without a cause, the row is {%v}, expected the salvaged slots %v", row, slots)
				}
				trigger(f)
				time.Sleep(2 * maxRoundInterval)
				if row := f.getRow(); row.UnrepairedSlots() != slots {
					t.Errorf("the row is {%v}, expected the unrepaired slots %v", row, slots)
				}
			})
		})
	}
}
