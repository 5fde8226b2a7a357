package deletion

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// fillDrives leaves each drive the space that writes of class must leave available, and spareBytes more.
func fillDrives(f *fixture.Fixture, class drive.Class, spareBytes int64) {
	const capacityBytes = 1 << 30
	for _, filesystem := range f.ListDrives() {
		filesystem.SetCapacity(capacityBytes)
		volume, err := filesystem.Stat(".")
		fixture.RequireNoError(f.T, err)
		filler, err := filesystem.Open("filler", drivefs.ModeCreate)
		fixture.RequireNoError(f.T, err)
		byteCount := volume.AvailableBytes - drive.ComputeDefaultReserve(capacityBytes, class) - spareBytes
		fixture.RequireNoError(f.T, errors.Join(filler.Allocate(0, byteCount), filler.Sync(), filler.Close(), filesystem.SyncDirectory(".")))
	}
}

// The drives have less space than a compaction may leave. The second deletion follows a recovery, whose groups need checkpoints.
func TestFullClusterArchivesDeletionsAndFreesTheirSpace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Settings: map[string]string{
			"extent_max_age": "4s", "epoch_interval": "2s", "collection_interval": "2s", "quarantine_period": "15s",
		}})
		first, second := f.PutObjects(0, "first", 1), f.PutObjects(1, "second", 1)
		firstExtentID, secondExtentID := f.GetExtentID(first[0]), f.GetExtentID(second[0])
		time.Sleep(fixture.MaxLostWrites)
		fillDrives(f, drive.ClassRepack, -1<<20)
		time.Sleep(2 * fixture.MaxLostWrites)
		if status := f.SendRequest(0, http.MethodPut, "refused", "content").Status; status != http.StatusServiceUnavailable {
			t.Fatalf("a PUT to the full cluster gave status %d, expected 503", status)
		}
		f.DeleteKeys(first)
		f.WaitUntil(func() error { return f.CheckFilesDeleted(firstExtentID) })

		f.Crash(f.ListNodes()...)
		if report := f.LoseAndRecoverMetadata(f.ListNodes()...); report.IsLogIncomplete() {
			t.Fatalf("the report of the recovery is %+v, expected a complete log", report)
		}
		f.RequireKeys(0, second, first)
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err := client.ReleaseHold(t.Context())
		fixture.RequireNoError(t, err)
		f.DeleteKeys(second)
		f.WaitUntil(func() error { return f.CheckFilesDeleted(secondExtentID) })
	})
}

func TestFullClusterWhoseLogHasExhaustedTheReserveFreesSpace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _, _, extentID := fixture.DeleteWithFailedLog(t)
		fillDrives(f, drive.ClassRepack, -1<<20)
		f.WaitUntil(func() error { return f.CheckFilesDeleted(extentID) })
	})
}

// A reclamation leaves no tombstone, so it waits for the log even if the deletion of an extent cannot.
func TestFullClusterReportsItsLateLogToReclamations(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _, _, extentID := fixture.DeleteWithFailedLog(t)
		fillDrives(f, drive.ClassRepack, -1<<20)
		const outageDuration = 40 * time.Second
		time.Sleep(outageDuration)
		state, err := f.Node(0).Control.ReadDeletionState(t.Context(), cluster.ExtentGroupID(extentID), nil)
		if err != nil || state.RecoveryPointAge < outageDuration {
			t.Errorf("RecoveryPointAge is %v with error %v, expected at least %v", state.RecoveryPointAge, err, outageDuration)
		}
	})
}

func TestFullClusterWithAReserveWaitsForItsLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _, _, extentID := fixture.DeleteWithFailedLog(t)
		fillDrives(f, drive.ClassRepack, 1<<20)
		time.Sleep(time.Minute)
		if f.CheckFilesDeleted(extentID) == nil {
			t.Error("the full cluster deleted an extent of its recovery point")
		}
	})
}

// One drive is exhausted, but the log is late because no group has enough online drives.
func TestOutageWithAnExhaustedDriveWaitsForItsLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _, _, extentID := fixture.DeleteWithFailedLog(t)
		fixture.RequireNoError(t, f.Node(0).SetFaults(node.Faults{Drives: map[string]node.DriveFault{f.Config.Nodes[0].Drives[0]: {IsFull: true}}}))
		for _, nodeIndex := range slices.Concat(f.ListSite(1), f.ListSite(2)) {
			for _, filesystem := range f.Disks(nodeIndex).Drives {
				filesystem.Fail()
			}
		}
		const outageDuration = 40 * time.Second
		time.Sleep(outageDuration)
		state, err := f.Node(0).Control.ReadDeletionState(t.Context(), cluster.ExtentGroupID(extentID), nil)
		if err != nil || state.QuarantinePeriod < outageDuration {
			t.Errorf("the quarantine period is %v with error %v, expected at least %v", state.QuarantinePeriod, err, outageDuration)
		}
	})
}
