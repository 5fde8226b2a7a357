package objects

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
)

// The node restarts before control declares it down, and before any node's first round of inventories.
func TestDriveThatIsOpenedAgainStartsAnInventory(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		f.putObject("photo", generateBytes(1, 100_000))
		extentID := f.getFirstLocator("photo").ExtentId
		f.waitForExtent(extentID, func(row *clusterpb.Extent) bool { return row.State == clusterpb.Extent_SEALED })
		f.pauseRepair()
		const nodeIndex = 11
		for slot, driveID := range f.Node(0).Control.Map().Groups[cluster.ExtentGroupID(extentID)].DriveIds {
			if f.Node(0).Control.Map().Drives[driveID].NodeId == f.ListNodeIDs(nodeIndex)[0] {
				requireError(t, f.Disks(nodeIndex).Drives[0].Remove(drive.ShardFilePath(extentID, slot)), nil)
			}
		}
		f.Kill(nodeIndex)
		f.Start(nodeIndex)
		time.Sleep(10 * time.Second)
		row, err := f.Node(0).Control.GetExtent(t.Context(), extentID)
		if err != nil || row.MissingSlots().Count() != 1 {
			t.Errorf("the missing slots are %v with the error %v, expected one", row.MissingSlots(), err)
		}
	}, "collection_interval=1h")
}
