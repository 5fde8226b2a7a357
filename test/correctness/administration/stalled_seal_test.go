package administration

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// The extent of these tests is written to crashedSite and runningSite, by the gateway with the index crashedSite.
const (
	crashedSite = 1
	runningSite = 2
)

func checkUnit(f *fixture.Fixture, locator *clusterpb.Locator, slot int) error {
	shard := drive.LocateShard(f.Node(0).Control.Map(), locator.ExtentId, slot)
	states, err := f.Node(0).Drives.Verify(f.T.Context(), drive.ClassClient, shard, locator.StripeBlock, locator.UnitBlockCount)
	if err != nil {
		return err
	}
	return states.Err(locator.StripeBlock)
}

// createProvisionalSeal writes a two-site extent, crashes crashedSite with its writer, and waits for the provisional seal.
func createProvisionalSeal(f *fixture.Fixture) (keys []string, locator *clusterpb.Locator) {
	f.Network.Partition(f.ListNodeIDs(crashedSite), f.ListNodeIDs(f.ListSite(0)[1:]...))
	time.Sleep(3 * time.Second)
	keys = f.PutObjects(crashedSite, "photo", 1)
	object, err := f.Node(0).Index.Get(f.T.Context(), index.Key{BucketID: f.BucketID, Name: keys[0]})
	fixture.RequireNoError(f.T, err)
	locator = object.Locators[0]
	if site, isExcluded := erasure.Geometry(locator.Geometry).ExcludedSite(); !isExcluded || site != 0 {
		f.T.Fatalf("the object has geometry %v, expected one without site 0", erasure.Geometry(locator.Geometry))
	}
	time.Sleep(100 * time.Millisecond)
	f.Crash(f.ListSite(crashedSite)...)
	f.Network.Heal()
	f.WaitUntil(func() error {
		if row := f.GetExtentRow(locator.ExtentId); !row.HasProvisionalSeal {
			return fmt.Errorf("the row is {%v}, expected a provisional seal", row)
		}
		return nil
	})
	return keys, locator
}

// removeFilesAndWaitForRebuild removes the shard files of slots at once.
func removeFilesAndWaitForRebuild(f *fixture.Fixture, locator *clusterpb.Locator, slots erasure.SlotSet) {
	waitForUnits := func() {
		for slot := range slots.All() {
			f.WaitUntil(func() error { return checkUnit(f, locator, slot) })
		}
		time.Sleep(time.Second) // Control records the rebuilds.
	}
	waitForUnits()
	for slot := range slots.All() {
		fixture.RequireNoError(f.T, f.FindSlotFilesystem(locator.ExtentId, slot).Remove(drive.ShardFilePath(locator.ExtentId, slot)))
	}
	waitForUnits()
}

// flipBitsBetweenScrubs damages three drives of runningSite, one at a time, and requests a scrub after each.
func flipBitsBetweenScrubs(f *fixture.Fixture, locator *clusterpb.Locator) {
	for slot := range erasure.Geometry(locator.Geometry).Slots().InSite(runningSite).Lowest(3).All() {
		offset := int64(locator.StripeBlock)*drive.BlockSize + 500
		fixture.RequireNoError(f.T, f.FindSlotFilesystem(locator.ExtentId, slot).FlipBit(drive.ShardFilePath(locator.ExtentId, slot), offset))
		_, err := fixture.CallAdmin(f, 0, adminapi.StartScrub, adminapi.Empty{})
		fixture.RequireNoError(f.T, err)
		time.Sleep(10 * time.Second)
		if err := checkUnit(f, locator, slot); err != nil {
			status := f.GetClusterStatus()
			f.T.Errorf("slot %d is not repaired (%v); request_pending is %v, minimum_margin is %d, and health is %q with %d findings",
				slot, err, status.Scrub.RequestPending, status.Redundancy.MinimumMargin, status.Health, len(status.Findings))
		}
	}
}

func TestRequestedScrubRepairsExtentWithProvisionalSeal(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		keys, locator := createProvisionalSeal(f)
		flipBitsBetweenScrubs(f, locator)
		if result := f.ReadObjects(0, keys); result.IntactCount != len(keys) {
			t.Errorf("the read gave %+v, expected an intact object", result)
		}
	})
}

// At most one site and one more drive are faulty at any time, and every lost file is rebuilt before the next fault.
func TestSealEndsAfterRebuiltDamageInFiveSlots(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		keys, locator := createProvisionalSeal(f)
		slots := erasure.Geometry(locator.Geometry).Slots()
		for slot := range slots.InSite(runningSite).Lowest(3).All() {
			removeFilesAndWaitForRebuild(f, locator, erasure.SlotSetOf(slot))
		}
		returnedSlots := slots.InSite(crashedSite).Lowest(2)
		for slot := range returnedSlots.All() {
			f.Start(f.FindNodeIndex(drive.LocateShard(f.Node(0).Control.Map(), locator.ExtentId, slot).NodeID))
		}
		time.Sleep(10 * time.Second)
		removeFilesAndWaitForRebuild(f, locator, returnedSlots)
		f.Start(f.ListSite(crashedSite)...)
		f.WaitUntilReady()
		time.Sleep(130 * time.Second) // Two seal retries at the longest delay.
		row, status := f.GetExtentRow(locator.ExtentId), f.GetClusterStatus()
		if row.State != clusterpb.Extent_OPEN {
			return
		}
		t.Errorf("all drives are online and the extent is open, with untrusted slots %v and missing slots %v; health is %q with findings %v",
			row.UntrustedSlots(), row.MissingSlots(), status.Health, status.Findings)
		flipBitsBetweenScrubs(f, locator)
		f.Crash(f.ListSite(crashedSite)...)
		time.Sleep(10 * time.Second)
		if result := f.ReadObjects(0, keys); result.IntactCount != len(keys) {
			t.Errorf("the read without site %d gave %+v, expected an intact object", crashedSite, result)
		}
	})
}
