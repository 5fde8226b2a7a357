package recovery

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// recoverAfterRepair interrupts start once control serves, and repeats the recovery when repair has given up on every slot of
// the deleted extent. One slot is marked as missing, as after the replacement of its drive.
func recoverAfterRepair(f *fixture.Fixture, extentID uint64, start func(*recovery.Client, context.Context) (recovery.Report, error)) recovery.Report {
	client, table := f.NewRecoveryClient(), f.Node(0).Control
	defer client.Close()
	ctx, cancel := context.WithTimeout(f.T.Context(), time.Minute)
	defer cancel()
	go func() {
		for ctx.Err() == nil && table.Map().Header.GetRecoveryHold() == "" {
			time.Sleep(time.Millisecond)
		}
		cancel()
	}()
	if _, err := start(client, ctx); err == nil {
		f.T.Fatal("the recovery has finished, expected its interruption")
	}
	f.WaitUntil(func() error {
		row, err := table.GetExtent(f.T.Context(), extentID)
		if err != nil || row.SalvagedSlots() == erasure.AllSlots(12) {
			return err
		}
		_, err = cluster.ModifyExtent(f.T.Context(), table, row, func(row *clusterpb.Extent) bool {
			isChanged := row.MissingSlots().IsEmpty()
			row.SetMissingSlots(row.MissingSlots().With(0))
			return isChanged
		})
		return fmt.Errorf("the extent is {%v}, and its update gave the error %w", row, err)
	})
	report, err := f.RecoverMetadata()
	fixture.RequireNoError(f.T, err)
	return report
}

func TestAcceptedLossFindsTheCopiesOfADeletedExtentThatRepairHasMarked(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, makeFastCollectionOptions())
		kept, deleted := f.PutObjects(0, "kept", 2), f.PutObjects(0, "deleted", 4)
		extentID := f.GetExtentID(kept[0])
		time.Sleep(2 * fixture.MaxLostWrites)
		copies := f.CopyNodeDisks(f.ListNodes()...)
		for nodeIndex, disks := range copies {
			copies[nodeIndex] = testcluster.Disks{Index: disks.Index}
		}
		f.DeleteKeys(deleted)
		_, err := fixture.CallAdmin(f, 0, adminapi.StartErasure, adminapi.Empty{})
		fixture.RequireNoError(t, err)
		f.WaitUntil(func() error { return f.CheckFilesDeleted(extentID) })
		f.CrashAndRestore(copies)
		f.Start(f.ListNodes()...)
		time.Sleep(fixture.MaxLostWrites)
		report := recoverAfterRepair(f, extentID, func(client *recovery.Client, ctx context.Context) (recovery.Report, error) {
			return client.AcceptDataLoss(ctx, f.ListNodeNames(f.ListNodes()...))
		})
		f.RequireIntactObjects(0, kept)
		f.RequireReportedKeys(report, nil, deleted)
	})
}

func TestRecoveryRemovesTheKeysOfAFreedExtentThatRepairHasMarked(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, kept, deleted, extentID := fixture.DeleteWithFailedLog(t)
		f.FreeExtentsOfFullCluster(extentID)
		f.Crash(f.ListNodes()...)
		f.FailReads()
		f.WipeIndexDisks(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		report := recoverAfterRepair(f, extentID, func(client *recovery.Client, ctx context.Context) (recovery.Report, error) {
			return client.Recover(ctx)
		})
		f.RequireReportedKeys(report, deleted, nil)
		f.RequireKeys(0, kept, deleted)
	})
}
