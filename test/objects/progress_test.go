package objects

import (
	"fmt"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
)

func TestCompletedErasureStaysCompleteAfterARestart(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		f.putErasedAndKeptObjects()
		f.deleteObject(erasedKey)
		f.startErasure()
		f.waitForErasure()
		f.Kill(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		f.WaitUntilReady()
		if remaining := f.listRemainingLocations(); len(remaining) > 0 {
			t.Errorf("the completed erasure is incomplete again in %v", remaining)
		}
	}, "audit_period=720h")
}

func TestActivationOfARemovedNodeReopensACompletedErasure(t *testing.T) {
	runWithDrives(t, 2, func(t *testing.T, f *fixture) {
		f.putErasedAndKeptObjects()
		nodeIndex := len(f.Config.Nodes) - 1
		targets := []string{f.Config.Nodes[nodeIndex].Name}
		f.Kill(nodeIndex)
		f.WaitUntil(func() error {
			time.Sleep(5 * time.Second)
			_, err := adminapi.Remove.Call(t.Context(), f.NewAdminClient(0), adminapi.RemoveRequest{Targets: targets})
			return err
		})
		f.deleteObject(erasedKey)
		f.startErasure()
		f.waitForErasure()
		_, err := adminapi.Activate.Call(t.Context(), f.NewAdminClient(0), adminapi.ActivateRequest{Targets: targets})
		requireError(t, err, nil)
		f.requireRemainingKinds("index_store")
	}, "audit_period=720h")
}

func TestRepairProgressAdvancesWithinAnExtent(t *testing.T) {
	runWithDrives(t, 2, func(t *testing.T, f *fixture) {
		const objectBytes, minShardBytes, maxStallDuration = 48 << 20, 4 << 20, 15 * time.Second
		f.putObject("key", generateBytes(1, objectBytes))
		time.Sleep(25 * time.Second) // The extent is sealed.
		extentID, clusterMap := f.getFirstLocator("key").ExtentId, f.Node(0).Control.Map()
		driveID := clusterMap.Groups[cluster.ExtentGroupID(extentID)].DriveIds[0]
		f.findFilesystem(drive.Shard{Address: drive.LocateDrive(clusterMap, driveID), ExtentID: extentID}).Empty()
		var previous adminapi.Progress
		changeTime := time.Now()
		f.WaitUntil(func() error {
			time.Sleep(time.Second)
			status, err := adminapi.GetStatus.Call(t.Context(), f.NewAdminClient(0), adminapi.Empty{})
			requireError(t, err, nil)
			if previous.BacklogBytes == 0 || status.Repair.CompletedBytes != previous.CompletedBytes {
				if duration := time.Since(changeTime); duration > maxStallDuration {
					t.Errorf("the completed bytes of the repair stood still for %v, and then rose by %d", duration, status.Repair.CompletedBytes-previous.CompletedBytes)
				}
				changeTime = time.Now()
			}
			if previous = status.Repair; previous.CompletedBytes < minShardBytes {
				return fmt.Errorf("the progress is %+v, expected %d completed bytes", previous, minShardBytes)
			}
			return nil
		})
	}, "repair_bytes_per_second=262144")
}
