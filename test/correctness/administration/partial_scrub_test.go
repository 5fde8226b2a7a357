package administration

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// The maintainer of the group cannot reach the nodes with the damaged shards for 40 s. All drives stay online.
func TestRequestedScrubIsPendingUntilEveryOnlineDriveIsVerified(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const gateway = 11
		f := fixture.New(t, testcluster.Options{Seed: 1})
		key := f.PutObjects(gateway, "photo", 3)[0] // The inventory probes only the last block.
		object, err := f.Node(0).Index.Get(t.Context(), index.Key{BucketID: f.BucketID, Name: key})
		fixture.RequireNoError(t, err)
		locator := object.Locators[0]
		f.Shutdown(gateway) // It seals the extent.
		f.Start(gateway)
		f.WaitUntilReady()
		time.Sleep(10 * time.Second)

		clusterMap := f.Node(0).Control.Map()
		maintainerID := clusterMap.GroupMaintainer(clusterMap.Groups[cluster.ExtentGroupID(locator.ExtentId)])
		leaderIndex, _ := f.FindLeader(node.ControlStoreDirectory)
		damagedSite := 0
		for damagedSite == leaderIndex%cluster.SiteCount || damagedSite == int(clusterMap.Nodes[maintainerID].Site) {
			damagedSite++
		}
		damagedSlots := erasure.Geometry(locator.Geometry).Slots().InSite(damagedSite)
		for slot := range damagedSlots.All() {
			fixture.RequireNoError(t, f.FindSlotFilesystem(locator.ExtentId, slot).FlipBit(drive.ShardFilePath(locator.ExtentId, slot), 500))
		}
		f.Network.Partition([]uint32{maintainerID}, f.ListNodeIDs(f.ListSite(damagedSite)...))
		_, err = fixture.CallAdmin(f, leaderIndex, adminapi.StartScrub, adminapi.Empty{})
		fixture.RequireNoError(t, err)
		time.Sleep(40 * time.Second)
		f.Network.Heal()
		time.Sleep(70 * time.Second) // The scrubber has another round.

		var corruptSlots erasure.SlotSet
		for slot := range damagedSlots.All() {
			if checkUnit(f, locator, slot) != nil {
				corruptSlots = corruptSlots.With(slot)
			}
		}
		if status := f.GetClusterStatus(); !corruptSlots.IsEmpty() && !status.Scrub.RequestPending {
			t.Errorf("the scrub is complete and slots %v are corrupt; health is %q, and minimum_margin is %d", corruptSlots, status.Health, status.Redundancy.MinimumMargin)
		}
	})
}
