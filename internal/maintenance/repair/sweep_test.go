package repair

import (
	"bytes"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

func TestStaleFileIsQuarantinedAndFillsGapsOfTheCurrentDrive(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		const quarantinePeriod = 6 * sweepInterval
		f.Source.UpdateSettings(func(settings *clusterpb.Settings) { settings.QuarantinePeriodMs = quarantinePeriod.Milliseconds() })
		stored := f.writeExtent(1, true, 100_000)
		old := f.FindNode(stored.Id, 0)
		f.replaceSlots(1, 0)
		f.requireRestored(stored, erasure.SlotSet{})
		f.corruptBlock(stored, 0, 0)
		time.Sleep(quarantinePeriod - sweepInterval)
		if f.readShard(old, stored, 0) == nil {
			f.Fatal("the stale file was deleted before the end of its quarantine")
		}
		f.waitUntil("the old file is deleted", func() bool { return f.readShard(old, stored, 0) == nil })
		if !bytes.Equal(f.readShard(f.FindNode(stored.Id, 0), stored, 0), stored.shards[0]) {
			f.Fatal("the only valid copy of a block was deleted")
		}
	})
}
