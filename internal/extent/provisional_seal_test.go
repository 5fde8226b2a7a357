package extent_test

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/extenttest"
	"github.com/tristore/tristore/internal/extent/seal"
)

// requireWaitingSeal returns the row that an undecided seal leaves.
func (f *fixture) requireWaitingSeal(extentID uint64) *clusterpb.Extent {
	f.t.Helper()
	_, err := seal.New(f.dependencies).Seal(f.t.Context(), extentID)
	extenttest.RequireError(f.t, err, extent.ErrSealUndecided)
	row := f.getRow(extentID)
	extenttest.RequireEqual(f.t, "state", row.State, clusterpb.Extent_OPEN)
	return row
}

func TestProvisionalSealIsReplacedWhenDrivesReturn(t *testing.T) {
	threeSites, all, set := erasure.DefaultGeometry(12), erasure.AllSlots(12), erasure.SlotSetOf
	twoSites, _ := erasure.TwoSiteGeometry(12, 0)
	site := all.InSite(1)
	const none = -1
	for name, test := range map[string]struct {
		geometry                           erasure.Geometry
		stripes                            []erasure.SlotSet
		stopped, replaced                  erasure.SlotSet
		expectedProvisional, expectedFinal int // In stripes.
	}{
		"no stripe":                          {threeSites, nil, site, set(), 0, 0},
		"two sites":                          {twoSites, []erasure.SlotSet{twoSites.Slots(), twoSites.Slots()}, site, set(2, 5), 2, 2},
		"tail only in the stopped site":      {twoSites, []erasure.SlotSet{twoSites.Slots(), site}, site, set(), 1, 2},
		"tail that needs slots of all sites": {threeSites, []erasure.SlotSet{all, set(0, 1, 3, 4, 6, 8)}, site, set(), 1, 2},
		"undecodable stripe before another":  {threeSites, []erasure.SlotSet{all.Without(0), all}, site, set(2, 3), 2, 2},
		"too few slots to fence":             {threeSites, []erasure.SlotSet{all}, site.Union(set(0, 3)), set(), none, 1},
		"durable stripe without a header":    {twoSites, []erasure.SlotSet{twoSites.Slots()}, site, all.InSite(2), none, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
				extentID, unitBlocks := f.abandonExtent(test.geometry, test.stripes...)
				for slot := range test.replaced.All() {
					f.replaceSlot(1, slot)
				}
				for slot := range test.stopped.All() {
					f.Network.Isolate(f.Nodes[slot].ID)
				}
				row := f.requireWaitingSeal(extentID)
				extenttest.RequireEqual(t, "has a provisional seal", row.HasProvisionalSeal, test.expectedProvisional != none)
				extenttest.RequireEqual(t, "provisional block count", row.BlockCount, uint32(max(test.expectedProvisional, 0))*unitBlocks)
				extenttest.RequireEqual(t, "untrusted slots", row.UntrustedSlots(), test.replaced)

				f.Network.Heal()
				time.Sleep(5 * time.Second)
				row, err := seal.New(f.dependencies).Seal(t.Context(), extentID)
				extenttest.RequireNoError(t, err)
				extenttest.RequireEqual(t, "final block count", row.BlockCount, uint32(test.expectedFinal)*unitBlocks)
			})
		})
	}
}

// Site 2 was restored from a copy without the second stripe. The drives of site 1 are replaced while they are down.
func TestProvisionalSealStillWaitsForFormerDrivesOfRebuiltSlots(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		twoSites, _ := erasure.TwoSiteGeometry(12, 0)
		holders := twoSites.Slots().InSite(1)
		extentID, _ := f.abandonExtent(twoSites, twoSites.Slots(), holders)
		f.Network.Isolate(f.listSiteNodes(1)...)
		f.requireWaitingSeal(extentID)
		f.isolateDrives(f.replaceLiveDrives(holders))
		rebuilt := f.getRow(extentID)
		rebuilt.SetMissingSlots(erasure.SlotSet{})
		_, err := f.table.UpdateExtent(t.Context(), rebuilt)
		extenttest.RequireNoError(t, err)
		f.requireWaitingSeal(extentID)
	})
}

func TestProvisionalSealIsRetriedWithoutReads(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		twoSites, _ := erasure.TwoSiteGeometry(12, 0)
		extentID, _ := f.abandonExtent(twoSites, twoSites.Slots())
		f.Network.Isolate(f.listSiteNodes(1)...)
		f.requireWaitingSeal(extentID)
		const blockReadTime = 20 * time.Second
		f.setDriveSpeed(drivefs.Speed{BytesPerSecond: 200})
		start := time.Now()
		f.requireWaitingSeal(extentID)
		if elapsed := time.Since(start); elapsed >= blockReadTime {
			t.Errorf("the second attempt took %v of virtual time, expected less than the %v of one block", elapsed, blockReadTime)
		}
	})
}

// Slot 2 lacks the second stripe and holds the third. The retry surveys only the blocks after the first.
func TestProvisionalSealBecomesFinalBeforeGapInShard(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		twoSites, _ := erasure.TwoSiteGeometry(12, 0)
		extentID, unitBlocks := f.abandonExtent(twoSites, twoSites.Slots(), erasure.SlotSet{}, erasure.SlotSetOf(2))
		f.Network.Isolate(f.listSiteNodes(1)...)
		extenttest.RequireEqual(t, "provisional block count", f.requireWaitingSeal(extentID).BlockCount, unitBlocks)

		f.Network.Heal()
		time.Sleep(5 * time.Second)
		row, err := seal.New(f.dependencies).Seal(t.Context(), extentID)
		extenttest.RequireNoError(t, err)
		extenttest.RequireEqual(t, "final block count", row.BlockCount, unitBlocks)
	})
}
