package correctness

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
)

func TestUndeleteRestoresDeletionsBeforeTheFirstCheckpoint(t *testing.T) {
	t.Parallel()
	for name, hasCheckpoint := range map[string]bool{"with a later checkpoint": true, "without any checkpoint": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				since := time.Now()
				f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
				f.failReads(cluster.CheckpointExtent) // No checkpoint can be read back.
				keys := f.deleteKeys(f.putObjects(0, "photo", 3))
				if hasCheckpoint {
					f.failReads()
				}
				time.Sleep(maxLostWrites)
				f.requireCompleteUndelete(since, keys)
			})
		})
	}
}

// Only the surviving replicas have the first deletion, because the drives are full.
func TestUndeleteContinuesAcrossARecovery(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 3})
		keys := f.putObjects(0, "photo", 3)
		time.Sleep(3 * maxLostWrites) // The drives release their preallocated space.
		since := time.Now().Add(-time.Second)
		voters := f.listReplicaHolders(node.IndexStoreDirectory)
		f.setDrivesFull(true)
		f.deleteKeys(keys[:1])
		time.Sleep(time.Second)
		f.WipeIndexDisks(voters[:5]...)
		time.Sleep(maxLostWrites)
		f.Start(voters[:5]...)
		f.setDrivesFull(false)
		report, err := f.recoverMetadataFromMinority()
		if err != nil || report.Index.SurvivorCount == 0 {
			t.Fatalf("recovered %+v with error %v, expected a survivor", report.Index, err)
		}
		f.WaitUntilReady()
		f.deleteKeys(keys[1:2])
		time.Sleep(maxLostWrites)
		f.loseAndRecoverMetadata(f.ListNodes()...)
		f.deleteKeys(keys[2:])
		f.requireCompleteUndelete(since, keys)
	})
}

// The write of the object is in a gap of the log, and its deletion follows the gap.
func TestUndeleteRestoresAnObjectThatWasWrittenInAGap(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		time.Sleep(maxLostWrites)
		f.waitForLogWrite()
		keys := f.putObjects(0, "photo", 2)
		f.killWithoutChangeBuffers(node.IndexStoreDirectory, f.ListNodes()...)
		f.Start(f.ListNodes()...)
		f.failReads(cluster.CheckpointExtent)
		f.WaitUntilReady()
		time.Sleep(maxLostWrites)
		since := time.Now().Add(-time.Second)
		f.deleteKeys(keys)
		f.failReads()
		f.requireCompleteUndelete(since, keys)
	})
}

// The drives stay full until the recovery has replaced the surviving replicas, which alone have the deletion.
func TestUndeleteReportsTheChangesThatARecoveryCouldNotArchive(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 3})
		keys := f.putObjects(0, "photo", 2)
		time.Sleep(3 * maxLostWrites) // The drives release their preallocated space.
		since := time.Now().Add(-time.Second)
		voters := f.listReplicaHolders(node.IndexStoreDirectory)
		f.setDrivesFull(true)
		deletionTime := time.Now()
		f.deleteKeys(keys[:1])
		time.Sleep(time.Second)
		f.WipeIndexDisks(voters[:5]...)
		f.Start(voters[:5]...)
		f.setDrivesFull(true)
		report, err := f.recoverMetadata()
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
		f.setDrivesFull(false)
		_, err = f.recoverMetadata()
		requireNoError(t, err)
		f.WaitUntilReady()
		time.Sleep(maxLostWrites)
		outcomes, gaps, err := f.undeleteSince(since)
		if len(outcomes) > 0 || err != nil {
			t.Fatalf("undelete gave the outcomes %+v and error %v, expected neither", outcomes, err)
		}
		f.requireGapAround(gaps, deletionTime)

		since = time.Now().Add(-time.Second)
		f.requireCompleteUndelete(since, f.deleteKeys(keys[1:]))
	})
}
