package objects

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

func (f *fixture) waitForFindings(expectedIDs ...string) {
	f.t.Helper()
	f.WaitUntil(func() error {
		status, err := adminapi.GetStatus.Call(f.t.Context(), f.NewAdminClient(0), adminapi.Empty{})
		if err == nil && !slices.EqualFunc(status.Findings, expectedIDs, func(finding adminapi.Finding, id string) bool { return finding.ID == id }) {
			return fmt.Errorf("the findings are %v, expected %v", status.Findings, expectedIDs)
		}
		return err
	})
}

func TestRebuildAndDrainEndWhileALostStripeStaysReported(t *testing.T) {
	runWithDrives(t, 2, func(t *testing.T, f *fixture) {
		f.putObject("lost", generateBytes(1, 1000))
		lost, client := f.getFirstLocator("lost"), f.Node(0).Control
		f.waitForExtent(lost.ExtentId, func(row *clusterpb.Extent) bool { return row.MeasuredMs != 0 })
		for slot := range 12 {
			shard := drive.LocateShard(client.Map(), lost.ExtentId, slot)
			requireError(t, f.findFilesystem(shard).FlipBit(drive.ShardFilePath(lost.ExtentId, slot), 100), nil)
		}
		isSalvaged := func(row *clusterpb.Extent) bool { return row.SalvagedSlots() == erasure.AllSlots(12) }
		f.scrubAndWait()
		f.waitForExtent(lost.ExtentId, isSalvaged)
		f.waitForFindings("DATA_UNRECOVERABLE")

		driveID := client.Map().Groups[cluster.ExtentGroupID(lost.ExtentId)].DriveIds[0]
		request := adminapi.DrainRequest{Targets: []string{fmt.Sprintf("%016x", driveID)}}
		_, err := adminapi.Drain.Call(t.Context(), f.NewAdminClient(0), request)
		requireError(t, err, nil)
		f.WaitUntil(func() error {
			if client.Map().Drives[driveID].State != clusterpb.Drive_REMOVED {
				return errors.New("the drain has not ended")
			}
			return nil
		})
		f.waitForExtent(lost.ExtentId, isSalvaged)
		report, err := adminapi.ListDamaged.Call(t.Context(), f.NewAdminClient(0), adminapi.Empty{})
		if err != nil || len(report.Objects) != 1 || report.Objects[0].Key != "lost" {
			t.Errorf("the damage report is %+v with error %v, expected only the key \"lost\"", report, err)
		}
	})
}

func TestLastStripeWithCorruptHeadersOnAllDrivesIsReported(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const gatewayIndex = 11
		kept := generateBytes(1, 1000)
		requireError(t, f.putThrough(f.Node(gatewayIndex).Store, "kept", kept), nil)
		requireError(t, f.putThrough(f.Node(gatewayIndex).Store, "lost", generateBytes(2, 1000)), nil)
		f.corruptStripe(f.getFirstLocator("lost"))
		f.Kill(gatewayIndex)
		f.Start(gatewayIndex)
		f.waitForFindings("DATA_UNRECOVERABLE")
		report, err := adminapi.ListDamaged.Call(t.Context(), f.NewAdminClient(0), adminapi.Empty{})
		if err != nil || len(report.Objects) != 1 || report.Objects[0].Key != "lost" {
			t.Errorf("the damage report is %+v with error %v, expected only the key \"lost\"", report, err)
		}
		f.requireContent(0, "kept", kept)
	}, "audit_period=24h")
}
