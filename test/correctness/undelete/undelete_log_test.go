package undelete

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestUndeleteRestoresDeletionsBeforeTheFirstCheckpoint(t *testing.T) {
	t.Parallel()
	for name, hasCheckpoint := range map[string]bool{"with a later checkpoint": true, "without any checkpoint": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				since := time.Now()
				f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
				f.FailReads(cluster.CheckpointExtent) // No checkpoint can be read back.
				keys := f.DeleteKeys(f.PutObjects(0, "photo", 3))
				if hasCheckpoint {
					f.FailReads()
				}
				time.Sleep(fixture.MaxLostWrites)
				f.RequireCompleteUndelete(since, keys)
			})
		})
	}
}

// Only the surviving replicas have the first deletion, because the drives are full.
func TestUndeleteContinuesAcrossARecovery(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 3})
		keys := f.PutObjects(0, "photo", 3)
		time.Sleep(3 * fixture.MaxLostWrites) // The drives release their preallocated space.
		since := time.Now().Add(-time.Second)
		voters := f.ListReplicaHolders(node.IndexStoreDirectory)
		f.SetDrivesFull(true)
		f.DeleteKeys(keys[:1])
		time.Sleep(time.Second)
		f.WipeIndexDisks(voters[:5]...)
		time.Sleep(fixture.MaxLostWrites)
		f.Start(voters[:5]...)
		f.SetDrivesFull(false)
		report, err := f.RecoverMetadataFromMinority()
		if err != nil || report.Index.SurvivorCount == 0 {
			t.Fatalf("recovered %+v with error %v, expected a survivor", report.Index, err)
		}
		f.WaitUntilReady()
		f.DeleteKeys(keys[1:2])
		time.Sleep(fixture.MaxLostWrites)
		f.LoseAndRecoverMetadata(f.ListNodes()...)
		f.DeleteKeys(keys[2:])
		f.RequireCompleteUndelete(since, keys)
	})
}

// The write of the object is in a gap of the log, and its deletion follows the gap.
func TestUndeleteRestoresAnObjectThatWasWrittenInAGap(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		time.Sleep(fixture.MaxLostWrites)
		f.WaitForLogWrite()
		keys := f.PutObjects(0, "photo", 2)
		f.KillWithoutChangeBuffers(node.IndexStoreDirectory, f.ListNodes()...)
		f.Start(f.ListNodes()...)
		f.FailReads(cluster.CheckpointExtent)
		f.WaitUntilReady()
		time.Sleep(fixture.MaxLostWrites)
		since := time.Now().Add(-time.Second)
		f.DeleteKeys(keys)
		f.FailReads()
		f.RequireCompleteUndelete(since, keys)
	})
}

// The drives stay full until the recovery has replaced the surviving replicas, which alone have the deletion.
func TestUndeleteReportsTheChangesThatARecoveryCouldNotArchive(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 3})
		keys := f.PutObjects(0, "photo", 2)
		time.Sleep(3 * fixture.MaxLostWrites) // The drives release their preallocated space.
		since := time.Now().Add(-time.Second)
		voters := f.ListReplicaHolders(node.IndexStoreDirectory)
		f.SetDrivesFull(true)
		deletionTime := time.Now()
		f.DeleteKeys(keys[:1])
		time.Sleep(time.Second)
		f.WipeIndexDisks(voters[:5]...)
		f.Start(voters[:5]...)
		f.SetDrivesFull(true)
		report, err := f.RecoverMetadata()
		if errors.Is(err, recovery.ErrSingleSurvivor) && report.Control == nil { // Control was committing that the drives are full.
			client := f.NewRecoveryClient()
			defer client.Close()
			client.TrustsSingleSurvivor = true
			ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
			defer cancel()
			report, err = client.Recover(ctx)
		}
		if report.Index == nil || report.Index.SurvivorCount == 0 {
			t.Fatalf("recovered %+v with error %v, expected a survivor", report.Index, err)
		}
		f.SetDrivesFull(false)
		_, err = f.RecoverMetadata()
		fixture.RequireNoError(t, err)
		f.WaitUntilReady()
		time.Sleep(fixture.MaxLostWrites)
		outcomes, gaps, err := f.UndeleteSince(since)
		if len(outcomes) > 0 || err != nil {
			t.Fatalf("undelete gave the outcomes %+v and error %v, expected neither", outcomes, err)
		}
		requireGapAround(f, gaps, deletionTime)

		since = time.Now().Add(-time.Second)
		f.RequireCompleteUndelete(since, f.DeleteKeys(keys[1:]))
	})
}
