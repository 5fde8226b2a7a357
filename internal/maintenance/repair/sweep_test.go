package repair

import (
	"bytes"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/extent/extenttest"
	"github.com/tristore/tristore/internal/metadatarecovery/backup"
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

func TestStaleFileOfAnUnknownCatalogExtentIsKeptIfControlLacksItsKey(t *testing.T) {
	for name, keys := range map[string][]*clusterpb.ClusterKey{"unknown key": {{Id: 7}}, "no key": nil} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 12, 1, func(f *fixture) {
				// Only the table of the writer has the row, as if control had been restored from older copies.
				dependencies := extent.Dependencies{Source: f.Source, Table: extenttest.NewTable(f.Source), Drives: f.Client}
				message, err := (&clusterpb.KeyRing{Keys: keys, ModifiedVersion: 1}).MarshalVT()
				f.requireNoError(err)
				writer := archive.NewWriter(archive.WriterConfig{Dependencies: dependencies, WriterID: 1}, cluster.CatalogExtent)
				location, err := writer.Append(f.Context(), backup.KeyRingLabel, message)
				f.requireNoError(err)
				old := f.FindNode(location.ExtentID, 0)
				f.replaceSlots(1, 0)
				for _, node := range f.Nodes {
					drive.ServeRecoveryAccess(node.Transport, []drivefs.FS{node.Memory})
				}
				time.Sleep(6 * sweepInterval)
				_, err = old.Memory.CrashClone().Open(drive.ShardFilePath(location.ExtentID, 0), drivefs.ModeRead)
				if isKept, expected := err == nil, len(keys) > 0; isKept != expected {
					f.Errorf("the stale file is kept: %t, expected %t", isKept, expected)
				}
			})
		})
	}
}
