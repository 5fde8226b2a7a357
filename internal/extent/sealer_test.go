package extent_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/extenttest"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/seal"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/rpc"
)

// abandonExtent leaves an open extent with one stripe in each of the slot sets, and returns its ID
// and the length of each stripe.
func (f *fixture) abandonExtent(geometry erasure.Geometry, stripeSlots ...erasure.SlotSet) (uint64, uint32) {
	f.t.Helper()
	rows, err := f.table.AllocateExtents(f.t.Context(), cluster.AllocationRequest{Count: 1})
	extenttest.RequireNoError(f.t, err)
	encoder, err := erasure.NewEncoder(geometry)
	extenttest.RequireNoError(f.t, err)
	var header format.UnitHeader
	for _, slots := range stripeSlots {
		records := []format.Record{f.makeRecord(60_000)}
		var entries []format.RecordEntry
		header, entries = format.PlanStripe(rows[0].Id, geometry, header.StripeBlock+header.BlockCount, records)
		units := format.EncodeStripe(encoder, header, entries, records)
		for slot := range slots.All() {
			payload := rpc.Payload{Buffer: units[slot], Bytes: units[slot].Bytes}
			extenttest.RequireNoError(f.t, f.Client.WriteRepair(f.t.Context(), drive.ClassRepair, f.locateShard(rows[0].Id, slot), header.StripeBlock, payload))
		}
	}
	return rows[0].Id, header.BlockCount
}

func TestRecoverySealDecisions(t *testing.T) {
	threeSites, all, set := erasure.DefaultGeometry(12), erasure.AllSlots(12), erasure.SlotSetOf
	twoSites, _ := erasure.TwoSiteGeometry(12, 0)
	reedSolomon, independent := threeSites.WithoutLocalParity(), set(0, 1, 3, 4, 6, 7)
	const undecided = -1
	for name, test := range map[string]struct {
		geometry           erasure.Geometry
		stripes            []erasure.SlotSet
		stopped, replaced  erasure.SlotSet
		expectedStripes    int
		expectedMissingSet erasure.SlotSet
	}{
		"no stripe":                                  {threeSites, nil, erasure.SlotSet{}, erasure.SlotSet{}, 0, erasure.SlotSet{}},
		"no stripe, one site down":                   {threeSites, nil, all.InSite(1), erasure.SlotSet{}, undecided, erasure.SlotSet{}},
		"no stripe, one site replaced":               {threeSites, nil, set(), all.InSite(1), 0, all.InSite(1)},
		"complete stripes":                           {threeSites, []erasure.SlotSet{all, all}, erasure.SlotSet{}, erasure.SlotSet{}, 2, erasure.SlotSet{}},
		"decodable tail is kept":                     {threeSites, []erasure.SlotSet{all, independent}, set(), set(), 2, set()},
		"tail after a gap in one of its slots":       {threeSites, []erasure.SlotSet{all.Without(2), independent}, set(), set(), 2, set(2)},
		"tail without an unreachable slot":           {threeSites, []erasure.SlotSet{all, independent}, set(11), set(), 2, set(11)},
		"tail in dependent slots is dropped":         {threeSites, []erasure.SlotSet{all, erasure.AllSlots(7)}, set(), set(), 1, set()},
		"Reed-Solomon tail is kept":                  {reedSolomon, []erasure.SlotSet{all, erasure.AllSlots(6)}, erasure.SlotSet{}, erasure.SlotSet{}, 2, set()},
		"undecodable tail is dropped":                {threeSites, []erasure.SlotSet{all, erasure.AllSlots(5)}, erasure.SlotSet{}, erasure.SlotSet{}, 1, erasure.SlotSet{}},
		"stripe after a dropped one":                 {threeSites, []erasure.SlotSet{all, set(1), all}, erasure.SlotSet{}, erasure.SlotSet{}, 1, erasure.SlotSet{}},
		"gaps in different slots":                    {threeSites, []erasure.SlotSet{all.Without(0), all.Without(1), all}, erasure.SlotSet{}, erasure.SlotSet{}, 3, set(0, 1)},
		"site and drive down":                        {threeSites, []erasure.SlotSet{all.Without(2), all}, all.InSite(0).With(1), erasure.SlotSet{}, 2, all.InSite(0).Union(set(1, 2))},
		"tail that may be on unavailable site":       {threeSites, []erasure.SlotSet{all, set(0, 3, 6, 1, 2, 4)}, all.InSite(0), erasure.SlotSet{}, undecided, erasure.SlotSet{}},
		"too few slots to fence":                     {threeSites, []erasure.SlotSet{all}, all.InSite(0).Union(set(1, 4)), erasure.SlotSet{}, undecided, erasure.SlotSet{}},
		"replaced slots do not block":                {threeSites, []erasure.SlotSet{all, erasure.AllSlots(5)}, erasure.SlotSet{}, set(10, 11), 1, set(10, 11)},
		"lost stripe keeps its successors":           {threeSites, []erasure.SlotSet{all.Without(0), all}, erasure.SlotSet{}, all.Subtract(erasure.AllSlots(6)), 2, all.Subtract(erasure.AllSlots(6)).Union(set(0))},
		"no stripe, half of the slots replaced":      {threeSites, nil, erasure.SlotSet{}, all.InSite(2).Union(set(7, 10)), 0, all.InSite(2).Union(set(7, 10))},
		"two sites":                                  {twoSites, []erasure.SlotSet{twoSites.Slots(), set(1, 5), set(4, 5)}, all.InSite(0), erasure.SlotSet{}, 2, set()},
		"two sites, one of them down":                {twoSites, []erasure.SlotSet{twoSites.Slots().Without(2)}, all.InSite(1).With(5), erasure.SlotSet{}, undecided, erasure.SlotSet{}},
		"two sites, one of them replaced":            {twoSites, []erasure.SlotSet{twoSites.Slots().Without(2)}, set(5), all.InSite(1), 1, all.InSite(1).Union(set(2, 5))},
		"two sites, header only on unavailable site": {twoSites, []erasure.SlotSet{twoSites.Slots()}, all.InSite(1), all.InSite(2), undecided, erasure.SlotSet{}},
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
				row, err := seal.New(f.dependencies).Seal(t.Context(), extentID)
				if test.expectedStripes == undecided {
					extenttest.RequireError(t, err, extent.ErrSealUndecided)
					extenttest.RequireEqual(t, "state", f.getRow(extentID).State, clusterpb.Extent_OPEN)
					return
				}
				extenttest.RequireNoError(t, err)
				extenttest.RequireEqual(t, "block count", row.BlockCount, uint32(test.expectedStripes)*unitBlocks)
				extenttest.RequireEqual(t, "missing slots", row.MissingSlots(), test.expectedMissingSet)
				if test.expectedStripes > 0 {
					extenttest.RequireEqual(t, "geometry", erasure.Geometry(row.Geometry), test.geometry)
					for slot := range test.geometry.Slots().Subtract(row.MissingSlots()).All() {
						states, err := f.Client.Verify(t.Context(), drive.ClassRepair, f.locateShard(extentID, slot), 0, row.BlockCount)
						extenttest.RequireNoError(t, err)
						extenttest.RequireEqual(t, fmt.Sprintf("validity of slot %d, which is not missing", slot), states.AllValid(), true)
					}
				}
			})
		})
	}
}

// Site 2 has been restored from a copy that lacks the last stripe, so only the unreachable site 1 holds it.
func TestRecoverySealKeepsTwoSiteStripeThatOnlyUnreachableSiteHolds(t *testing.T) {
	twoSites, _ := erasure.TwoSiteGeometry(12, 0)
	holders := twoSites.Slots().InSite(1)
	for name, stripes := range map[string][]erasure.SlotSet{"first stripe": {holders}, "later stripe": {twoSites.Slots(), holders}} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
				extentID, unitBlocks := f.abandonExtent(twoSites, stripes...)
				f.Network.Isolate(f.listSiteNodes(1)...)
				sealer := seal.New(f.dependencies)
				_, err := sealer.Seal(t.Context(), extentID)
				extenttest.RequireError(t, err, extent.ErrSealUndecided)

				f.Network.Heal()
				time.Sleep(5 * time.Second)
				row, err := sealer.Seal(t.Context(), extentID)
				extenttest.RequireNoError(t, err)
				extenttest.RequireEqual(t, "block count", row.BlockCount, uint32(len(stripes))*unitBlocks)
			})
		})
	}
}

func TestRecoverySealKeepsStripeWithRotInMostUnits(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		all := erasure.AllSlots(12)
		extentID, unitBlocks := f.abandonExtent(erasure.DefaultGeometry(12), all, all)
		for slot := range 9 {
			f.flipBit(extentID, slot, uint32(slot)%unitBlocks)
		}
		row, err := seal.New(f.dependencies).Seal(t.Context(), extentID)
		extenttest.RequireNoError(t, err)
		extenttest.RequireEqual(t, "block count", row.BlockCount, 2*unitBlocks)
		extenttest.RequireEqual(t, "missing slots", row.MissingSlots(), erasure.AllSlots(9))
	})
}

func TestRecoverySealKeepsStripesAfterLostHeader(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		all := erasure.AllSlots(12)
		extentID, unitBlocks := f.abandonExtent(erasure.DefaultGeometry(12), all, all, all)
		for slot := range 12 {
			f.flipBit(extentID, slot, unitBlocks)
		}
		row, err := seal.New(f.dependencies).Seal(t.Context(), extentID)
		extenttest.RequireNoError(t, err)
		extenttest.RequireEqual(t, "block count", row.BlockCount, 3*unitBlocks)
		extenttest.RequireEqual(t, "missing slots", row.MissingSlots(), all)
	})
}

// A drive is also failed while its filesystem is not mounted, and then returns with its shards.
func TestRecoverySealWaitsForFailedDrivesThatHoldTheOnlyHeaders(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		twoSites, _ := erasure.TwoSiteGeometry(12, 0)
		extentID, unitBlocks := f.abandonExtent(twoSites, twoSites.Slots())
		f.replaceSlot(1, 0) // The generation is fenced, so the seal needs no fence of its own.
		setState := func(state clusterpb.Drive_State) {
			for slot := range twoSites.Slots().All() {
				f.updateDrive(f.locateShard(extentID, slot).DriveID, func(entity *clusterpb.Drive) { entity.State = state })
			}
		}
		setState(clusterpb.Drive_FAILED)
		f.Network.Isolate(append(f.listSiteNodes(1), f.listSiteNodes(2)...)...)
		sealer := seal.New(f.dependencies)
		if row, err := sealer.Seal(t.Context(), extentID); !errors.Is(err, extent.ErrSealUndecided) {
			t.Fatalf("the seal has %d blocks and error %v, expected %v", row.GetBlockCount(), err, extent.ErrSealUndecided)
		}

		setState(clusterpb.Drive_ACTIVE)
		f.Network.Heal()
		time.Sleep(5 * time.Second)
		row, err := sealer.Seal(t.Context(), extentID)
		extenttest.RequireNoError(t, err)
		extenttest.RequireEqual(t, "block count", row.BlockCount, unitBlocks)
	})
}

func TestUnacknowledgedTailIsCompletedBeforeItEntersSeal(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		extentID, _ := f.abandonExtent(erasure.DefaultGeometry(12), erasure.AllSlots(12), erasure.DefaultGeometry(12).DataSlots())
		_, err := seal.New(f.dependencies).Seal(t.Context(), extentID)
		extenttest.RequireNoError(t, err)
		f.Network.Isolate(append(f.listSiteNodes(1), f.Nodes[0].ID)...)
		entries, err := f.scanExtent(f.startReader(readerConfig{}), extentID)
		extenttest.RequireNoError(t, err)
		extenttest.RequireEqual(t, "entry count", len(entries), 2)
	})
}

func TestSlotThatRefusesTheUnitOfAnUnacknowledgedTailStaysMissing(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		geometry := erasure.DefaultGeometry(12)
		extentID, _ := f.abandonExtent(geometry, erasure.AllSlots(12), geometry.DataSlots())
		slot := slices.Collect(geometry.ParitySlots().All())[0]
		f.Nodes[slot].Memory.InjectErrors(func(operation drivefs.Operation, name string) error {
			if operation == drivefs.OperationWrite && name == drive.ShardFilePath(extentID, slot) {
				return syscall.ENOSPC
			}
			return nil
		})
		row, err := seal.New(f.dependencies).Seal(t.Context(), extentID)
		extenttest.RequireNoError(t, err)
		extenttest.RequireEqual(t, "missing slots", row.MissingSlots(), erasure.SlotSetOf(slot))
	})
}

// The only units of an unacknowledged stripe are on drives that leave the group during the survey.
func TestRecoverySealIsRepeatedIfSlotsAreReplacedMeanwhile(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		twoSites, _ := erasure.TwoSiteGeometry(12, 0)
		extentID, _ := f.abandonExtent(twoSites, erasure.SlotSetOf(5, 10, 11))
		dependencies := f.dependencies
		dependencies.Hook = func(reached fault.Point) {
			if reached == extent.PointRecoveryAfterFence {
				for _, slot := range []int{5, 11} { // The former drives still answer the survey.
					f.table.ReplaceSlot(1, slot, f.AddNode(t).Address().DriveID)
				}
			}
		}
		row, err := seal.New(dependencies).Seal(t.Context(), extentID)
		if errors.Is(err, extent.ErrSealUndecided) {
			row, err = seal.New(f.dependencies).Seal(t.Context(), extentID)
		}
		extenttest.RequireNoError(t, err)
		f.requireNoLostStripe(row)
	})
}

func TestPausedWriterCannotAcknowledgeInSealedExtent(t *testing.T) {
	for _, point := range []fault.Point{extent.PointBeforeAppend, extent.PointDuringAppend} {
		t.Run(string(point), func(t *testing.T) {
			runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
				resume, dependencies := make(chan struct{}), f.dependencies
				dependencies.Hook = func(reached fault.Point) {
					if reached == point {
						<-resume
					}
				}
				writer := f.startWriter(writerConfig{Dependencies: dependencies})
				wait := f.startWrite(writer.NewUpload(), 1000)
				time.Sleep(100 * time.Millisecond)
				// The fence must also cover the extents that have no file yet.
				sealed := map[uint64]bool{}
				var seals sync.WaitGroup
				for _, row := range f.listRows() {
					sealed[row.Id] = true
					seals.Go(func() {
						if _, err := seal.New(f.dependencies).Seal(t.Context(), row.Id); err != nil {
							t.Error(err)
						}
					})
				}
				seals.Wait()
				close(resume)
				record, err := wait()
				extenttest.RequireNoError(t, err)
				extenttest.RequireEqual(t, "record is in a sealed extent", sealed[record.Locator.ExtentId], false)
			})
		})
	}
}

// Writers, concurrent recovery seals, slot changes, partitions and power losses run together. Every
// acknowledged record must end up inside a seal whose complete slots are as the row says.
func TestAcknowledgedRecordsSurviveRandomFaultsAndSeals(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { runRandomFaults(t, seed) })
		})
	}
}

func runRandomFaults(t *testing.T, seed uint64) {
	f, random := newFixture(t, seed, 12, 2), rand.New(rand.NewPCG(seed, 0))
	f.Source.UpdateSettings(func(settings *clusterpb.Settings) { settings.ExtentMaxBytes = 500_000 })
	f.Network.SetLatency(func(_, _ uint32) time.Duration { return time.Millisecond }, 30*time.Millisecond)
	writer, sealer := f.startWriter(writerConfig{}), seal.New(f.addClientNode(1001))
	var waits []func() (storedRecord, error)
	var seals sync.WaitGroup
	for step := range 300 {
		waits = append(waits, f.startWrite(writer.NewUpload(), 1+random.IntN(30_000)))
		time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond)
		node := f.FindNode(cluster.ExtentID(uint32(1+random.IntN(2)), 0), random.IntN(12))
		switch action := random.IntN(60); {
		case step == 150:
			f.Network.Heal()
			time.Sleep(5 * time.Second)
			f.replaceSlot(1, random.IntN(12))
		case action < 2:
			node.PowerCycle()
		case action == 2:
			f.Network.Isolate(node.ID)
		case action == 3:
			f.Network.Partition([]uint32{1000}, f.listSiteNodes(random.IntN(3)))
		case action < 7:
			f.Network.Heal()
		case action < 9:
			for _, row := range f.listRows() {
				seals.Go(func() {
					if _, err := sealer.Seal(t.Context(), row.Id); err != nil && !errors.Is(err, extent.ErrSealUndecided) {
						t.Error(err)
					}
				})
			}
		}
	}
	crashWriter(writer)
	f.Network.Heal()
	seals.Wait()
	time.Sleep(20 * time.Second)

	reader := f.startReader(readerConfig{})
	var entries []format.RecordEntry
	for _, row := range f.listRows() {
		_, err := sealer.Seal(t.Context(), row.Id)
		extenttest.RequireNoError(t, err)
	}
	acknowledgedCount, scanned := 0, map[uint64]bool{}
	for _, wait := range waits {
		record, err := wait()
		if err != nil {
			continue
		}
		acknowledgedCount++
		row := f.getRow(record.Locator.ExtentId)
		complete := getGeometry(record).Slots().Subtract(row.MissingSlots())
		extenttest.RequireEqual(t, "complete slots that lack the stripe", complete.Subtract(f.findValidSlots(f.Client, record.Locator)), erasure.SlotSet{})
		if !scanned[row.Id] {
			extentEntries, err := f.scanExtent(reader, row.Id)
			extenttest.RequireNoError(t, err)
			entries, scanned[row.Id] = append(entries, extentEntries...), true
		}
		extenttest.RequireEqual(t, "record is inside the seal", containsEntry(entries, record.RecordEntry), true)
		f.requireReadable(reader, record)
	}
	if acknowledgedCount < len(waits)/2 {
		t.Fatalf("%d of %d records were acknowledged, expected at least half", acknowledgedCount, len(waits))
	}
}

func TestRecoverySealWaitsForALowRepairRate(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		crashed := f.startWriter(writerConfig{})
		var locator *clusterpb.Locator
		for range 14 { // Each shard needs two requests.
			locator = f.writeRecords(crashed, format.MaxRecordSize)[0].Locator
		}
		time.Sleep(time.Second)
		crashWriter(crashed)
		f.Source.UpdateSettings(func(settings *clusterpb.Settings) { settings.RepairBytesPerSecond = 64 << 10 })
		row, err := seal.New(f.dependencies).Seal(t.Context(), locator.ExtentId)
		extenttest.RequireNoError(t, err)
		extenttest.RequireEqual(t, "block count", row.BlockCount, locator.StripeBlock+locator.UnitBlockCount)
	})
}
