package scrub

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func TestFilesOfProvisionalSealAreComparedButNotTrimmed(t *testing.T) {
	runWithExtent(t, func(t *testing.T, f *fixture) {
		row := f.getRow()
		expected := row.BlockCount
		row.State = clusterpb.Extent_OPEN
		row.HasProvisionalSeal = true
		row.ErasedBeforeMs = row.SealedMs
		row.SealedMs = 0
		row.BlockCount = f.locators[1].StripeBlock
		_, err := f.table.UpdateExtent(t.Context(), row)
		f.requireNoError(err)
		f.requireNoError(f.Client.Delete(t.Context(), f.locateShard(3)))
		f.startScrubber()
		time.Sleep(scrubPeriod / 2)
		f.requireState(false, 3)
		if actual, err := f.Client.Sync(t.Context(), f.locateShard(4)); err != nil || actual != expected {
			t.Errorf("slot 4 has %d blocks and error %v, expected %d", actual, err, expected)
		}
	})
}

// The preallocated space of the old file makes it at least as long as the provisional seal.
func TestRollbackInProvisionalSealIsFoundByTheInventory(t *testing.T) {
	for _, omittedBlockCount := range []uint32{0, 1} {
		runWithExtent(t, func(t *testing.T, f *fixture) {
			row := f.getRow()
			row.State, row.HasProvisionalSeal = clusterpb.Extent_OPEN, true
			row.ErasedBeforeMs, row.SealedMs = row.SealedMs, 0
			row.BlockCount -= omittedBlockCount
			_, err := f.table.UpdateExtent(t.Context(), row)
			f.requireNoError(err)
			f.startScrubber()
			time.Sleep(70 * time.Second)
			f.requireState(false)
			f.Nodes[5].Stop()
			f.Nodes[5].Start(f.oldDisk)
			time.Sleep(time.Minute)
			f.requireState(false, 5)
		})
	}
}
