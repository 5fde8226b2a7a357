package recovery

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestRecoveryDoesNotRestoreDeletedRecoveryExtentAsSealed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, Settings: map[string]string{
			"extent_max_age": "12s", "epoch_interval": "1s", "collection_interval": "200ms", "checkpoint_period": "20s", "quarantine_period": "0s",
			"scrub_period": "15s",
		}})
		f.PutObjects(0, "photo", 3)
		lastSealedTimes := map[uint64]time.Time{}
		var deletedID uint64
		for deletedID == 0 {
			isPresent := map[uint64]bool{}
			for _, row := range f.ListExtents(func(row *clusterpb.Extent) bool { return cluster.IsRecoveryExtent(row.Id) && row.BlockCount > 0 }) {
				isPresent[row.Id] = true
				if row.State == clusterpb.Extent_SEALED {
					lastSealedTimes[row.Id] = time.Now()
				}
			}
			for extentID := range lastSealedTimes {
				if !isPresent[extentID] {
					deletedID = extentID
				}
			}
		}
		time.Sleep(100 * time.Millisecond) // The collector deletes the shard files.
		t.Logf("extent %#x is deleted, and was sealed %v ago", deletedID, time.Since(lastSealedTimes[deletedID]))
		f.WipeIndexDisks(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		_, err := f.RecoverMetadata()
		fixture.RequireNoError(t, err)
		time.Sleep(15 * time.Second)
		if row, _ := f.Node(0).Control.GetExtent(t.Context(), deletedID); row.GetState() == clusterpb.Extent_SEALED {
			t.Errorf("the deleted extent has the row {%v}, expected none or a quarantined one", row)
		}
		for _, finding := range f.GetClusterStatus().Findings {
			if finding.ID == "DATA_UNRECOVERABLE" || finding.ID == "STRIPES_UNDECODABLE" || finding.ID == "DATA_UNREADABLE" {
				t.Errorf("health has the finding %s", finding.ID)
			}
		}
	})
}
