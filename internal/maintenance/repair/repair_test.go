package repair

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/maintenance/repair/repairpb"
	"github.com/tristore/tristore/internal/rpc"
)

func TestReplacedSlotsAreRebuiltFromTheirTriples(t *testing.T) {
	for _, width := range []int{6, 12, 36, 144} {
		t.Run(fmt.Sprint(erasure.DefaultGeometry(width)), func(t *testing.T) {
			runWithCluster(t, width, 1, func(f *fixture) {
				stored := f.writeExtent(1, true, 1_100_000, 3_000_000, 4_000_000, 2_000_000, 2_500_000)
				f.replaceSlots(1, 0, width-1)
				readCount := countShardReads(f.Nodes)
				f.waitUntil("no slot is missing", func() bool { return f.getRow(stored).MissingSlots().IsEmpty() })
				windowCount := int64(stored.BlockCount+windowBlocks-1) / windowBlocks
				if expected := 2 * 2 * windowCount; readCount.Load() != expected {
					f.Errorf("%d source reads, expected %d", readCount.Load(), expected)
				}
				f.requireRestored(stored, erasure.SlotSet{})
				written, interSite := f.sumBytes()
				if expected := 2 * len(stored.shards[0]); written != expected || interSite != 2*expected {
					f.Errorf("%d bytes written and %d between sites, expected %d and twice that", written, interSite, expected)
				}
			})
		})
	}
}

func TestBrokenTripleNeedsOneInterSiteTransfer(t *testing.T) {
	geometry := erasure.DefaultGeometry(36)
	if sources := selectSources(geometry, 0, geometry.Slots().Without(0).Without(1), func([]int) {}); sources.InSite(1).IsEmpty() == sources.InSite(2).IsEmpty() {
		t.Errorf("sources are %v, expected exactly one other site", sources)
	}
}

func TestSlotWithWholeTripleIsRebuiltFirst(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		row := f.getRow(f.writeExtent(1, true, 1000)).CloneVT()
		row.SetMissingSlots(erasure.SlotSetOf(0, 1, 6))
		for range 3 {
			row.Id++
			if planned := planTask(f.Source.Map(), row, 0); planned.slot != 6 || !planned.secondarySlots.IsEmpty() {
				f.Errorf("the task has slot %d and secondary slots %v, expected slot 6 alone", planned.slot, planned.secondarySlots)
			}
		}
	})
}

func TestTwoSiteShardIsCopiedFromItsMirror(t *testing.T) {
	geometry, err := erasure.TwoSiteGeometry(36, 2)
	if sources := selectSources(geometry, 0, geometry.Slots().Without(0), func([]int) {}); err != nil || sources != erasure.SlotSetOf(1) {
		t.Errorf("sources are %v and the error is %v, expected slot 1 alone", sources, err)
	}
}

func TestWholeTriplesAreRebuilt(t *testing.T) {
	runWithCluster(t, 36, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 500_000, 4000)
		f.replaceSlots(1, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 13, 17)
		f.requireRestored(stored, erasure.SlotSet{})
	})
}

func TestEndOfTimeSliceCostsNoFurtherRead(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, slices.Repeat([]int{290_000}, 100)...)
		readCount := countShardReads(f.Nodes[1:])
		for _, node := range f.Nodes[1:] {
			node.Throttled.SetSpeed(drivefs.Speed{SeekTime: timeSlice}) // Each slice reads one window.
		}
		f.replaceSlots(1, 0)
		f.requireRestored(stored, erasure.SlotSet{})
		// Each window repeats less than a unit of the previous one.
		windowCount := stored.BlockCount/(windowBlocks-stored.stripes[0].UnitBlockCount) + 1
		if limit := 2 * int64(windowCount); readCount.Load() > limit {
			f.Errorf("the rebuild of %d blocks made %d reads, expected at most %d", stored.BlockCount, readCount.Load(), limit)
		}
	})
}

func TestRebuildProceedsDuringSiteOutageAtZeroMargin(t *testing.T) {
	runWithCluster(t, 36, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 500_000, 4000)
		f.replaceSlots(1, 0, 1, 3, 4, 6, 9, 2)
		f.cutOffSite(2)
		firstSite := erasure.SlotSite(planTask(f.Source.Map(), f.getRow(stored), 0).slot)
		f.requireRestored(stored, erasure.SlotSetOf(2))
		// Each of the six shards takes one sum, and those outside the site of the first are sent back.
		shardBytes, transferCount := len(stored.shards[0]), 6+erasure.SlotSetOf(0, 1, 3, 4, 6, 9).OutsideSite(firstSite).Count()
		if written, interSite := f.sumBytes(); written != 6*shardBytes || interSite != transferCount*shardBytes {
			f.Errorf("%d bytes written and %d between sites, expected 6 and %d shards of %d", written, interSite, transferCount, shardBytes)
		}
	})
}

func TestRebuildSurvivesSiteCutOffBeforeControlNotices(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 4_000_000, 4_000_000, 4_000_000, 4_000_000)
		f.replaceSlots(1, 0)
		resume := f.pauseAt(PointAfterWrite)
		f.Network.Isolate(3, 6, 9, 12, 5)
		resume()
		f.requireRestored(stored, erasure.SlotSet{})
	})
}

func TestLostSiteIsRebuiltWithinInterSiteBudget(t *testing.T) {
	runWithCluster(t, 36, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 300_000)
		f.replaceSlots(1, slices.Collect(erasure.AllSlots(36).InSite(2).All())...)
		f.requireRestored(stored, erasure.SlotSet{})
		if written, interSite := f.sumBytes(); interSite != 2*written {
			f.Errorf("%d bytes between sites for %d written, expected twice as many", interSite, written)
		}
	})
}

func TestTwoSiteExtentIsRebuilt(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		f.cutOffSite(1)
		stored := f.writeExtent(1, true, 1_100_000, 3_000_000)
		f.replaceSlots(1, 0, 5)
		f.requireRestored(stored, erasure.SlotSet{})
	})
}

func TestBackfillWritesOnlyDamagedUnitsWithinSeconds(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 2_000_000, 1_100_000, 2_000_000, 1_200_000, 2_000_000)
		f.corruptBlock(stored, 4, stored.stripes[1].StripeBlock+1)
		f.falsifyBlock(stored, 4, stored.stripes[3].StripeBlock)
		f.table.ReportDamage(stored.Id, erasure.SlotSetOf(4))
		start := time.Now()
		f.requireRestored(stored, erasure.SlotSet{})
		expected := int(stored.stripes[1].UnitBlockCount+stored.stripes[3].UnitBlockCount) * drive.BlockSize
		if written, interSite := f.sumBytes(); written != expected || interSite != 2*expected || time.Since(start) > 3*time.Second {
			f.Errorf("%d bytes written and %d between sites in %v, expected %d and twice that within 3s", written, interSite, time.Since(start), expected)
		}
	})
}

func TestRebuildResumesAfterPowerLossOfDestination(t *testing.T) {
	runWithCluster(t, 6, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 4_000_000, 4_000_000, 4_000_000)
		f.replaceSlots(1, 0)
		resume := f.pauseAt(PointAfterWrite)
		destination := f.FindNode(stored.Id, 0)
		crashed := destination.Memory.CrashClone()
		f.Network.Isolate(destination.ID)
		resume()
		f.services[destination.ID].Close()
		f.Network.ResetConnections(destination.ID) // Heal must not deliver a response from after the power loss.
		destination.Stop()
		f.Network.Heal()
		destination.Start(crashed)
		f.startRepair(destination)
		f.requireRestored(stored, erasure.SlotSet{})
		if written, _ := f.sumBytes(); written != len(stored.shards[0])*2/3 {
			f.Errorf("%d bytes were written after the restart, expected two thirds of %d", written, len(stored.shards[0]))
		}
	})
}

func TestWrongSourceWithValidTrailersIsNotPropagated(t *testing.T) {
	// Without the third site, every choice of six sources includes slot 3 or 6.
	for _, wrongSlots := range [][]int{{1}, {3, 6}} {
		runWithCluster(t, 12, 1, func(f *fixture) {
			stored := f.writeExtent(1, true, 100_000, 100_000, 100_000)
			for index, slot := range wrongSlots {
				f.falsifyBlock(stored, slot, stored.stripes[1].StripeBlock+2-uint32(index))
			}
			f.replaceSlots(1, 0)
			if len(wrongSlots) > 1 {
				f.cutOffSite(2)
			}
			f.requireRestored(stored, erasure.SlotSet{})
		})
	}
}

func TestDamageInEverySlotAtDifferentBlocksIsRepaired(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 400_000, 400_000)
		for slot := range 12 {
			f.corruptBlock(stored, slot, uint32(slot))
		}
		f.replaceSlots(1, 7)
		f.requireRestored(stored, erasure.SlotSet{})
	})
}

func TestUnrepairableStripeDoesNotBlockOtherStripesOrExtents(t *testing.T) {
	for name, corruptSlotCount := range map[string]int{"header survives": 10, "header is lost": 12} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 12, 1, func(f *fixture) {
				damaged, intact := f.writeExtent(1, true, 50_000, 1_000_000, 50_000), f.writeExtent(1, true, 50_000)
				for slot := range corruptSlotCount {
					f.corruptBlock(damaged, slot, damaged.stripes[1].StripeBlock)
				}
				f.replaceSlots(1, 11)
				f.requireRestored(intact, erasure.SlotSet{})
				f.waitUntil("the extent is marked unrecoverable", func() bool { return f.getRow(damaged).Unrecoverable })
				expected := bytes.Clone(damaged.shards[11])
				clear(expected[damaged.stripes[1].StripeBlock*drive.BlockSize : damaged.stripes[2].StripeBlock*drive.BlockSize])
				if !bytes.Equal(f.readShard(f.FindNode(damaged.Id, 11), damaged, 11), expected) || !f.getRow(damaged).MissingSlots().Contains(11) {
					f.Errorf("row %v: expected slot 11 to stay missing and to hold exactly the other stripes", f.getRow(damaged))
				}
			})
		})
	}
}

func TestLowestMarginIsRepairedFirst(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		var extents []*storedExtent
		for range 20 {
			extents = append(extents, f.writeExtent(1, true, 20_000))
		}
		f.Source.UpdateSettings(func(settings *clusterpb.Settings) { settings.RepairBytesPerSecond = 16 << 10 })
		weakest := extents[len(extents)-1]
		f.table.ReportDamage(weakest.Id, erasure.SlotSetOf(11))
		f.replaceSlots(1, 0)
		f.waitUntil("the weakest extent gains a shard", func() bool { return f.getRow(weakest).MissingSlots().Count() < 2 })
		if waiting := slices.DeleteFunc(extents, func(other *storedExtent) bool { return f.getRow(other).MissingSlots().IsEmpty() }); len(waiting) < 15 {
			f.Errorf("%d extents were still degraded when the weakest was repaired, expected at least 15", len(waiting))
		}
	})
}

func TestRunningRebuildGainsPriorityDuringSiteOutage(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, slices.Repeat([]int{3_000_000}, 20)...)
		f.replaceSlots(1, 0)
		for _, node := range f.Nodes {
			node.Throttled.SetSpeed(drivefs.Speed{BytesPerSecond: 1 << 19})
		}
		f.pauseAt(PointAfterWrite)()
		f.cutOffSite(2)
		var latestClass atomic.Uint32
		destination := f.FindNode(stored.Id, 0)
		rebuildMethod.Handle(destination.Transport, func(ctx context.Context, request *repairpb.RebuildRequest) (*repairpb.RebuildResponse, error) {
			if request.FirstBlock > 0 {
				latestClass.Store(request.Target.Class)
			}
			return f.services[destination.ID].handleRebuild(ctx, request)
		})
		f.requireRestored(stored, erasure.SlotSet{})
		if written, _ := f.sumBytes(); drive.Class(latestClass.Load()) != drive.ClassRepairCritical || written != len(stored.shards[0]) {
			f.Errorf("continued in class %v and wrote %d bytes, expected critical repair and %d", drive.Class(latestClass.Load()), written, len(stored.shards[0]))
		}
	})
}

func TestPartialSumsHaveMarginOfOutageBeforeControlNotices(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 50_000)
		var highestPriority atomic.Int32
		for _, node := range f.Nodes {
			if f.Source.Map().Nodes[node.ID].Site == 2 {
				f.Network.Isolate(node.ID)
			}
			partialSumMethod.HandleWithPayload(node.Transport, func(ctx context.Context, request *repairpb.PartialSumRequest, payload rpc.Payload) (*repairpb.PartialSumResponse, rpc.Payload, error) {
				highestPriority.Store(max(highestPriority.Load(), request.Target.Priority))
				return f.services[node.ID].handlePartialSum(ctx, request, payload)
			})
		}
		f.replaceSlots(1, 0)
		f.requireRestored(stored, erasure.SlotSet{})
		expected := erasure.Geometry(stored.Geometry).Margin(erasure.AllSlots(12).OutsideSite(2).Without(0))
		if actual := int(highestPriority.Load()); actual != expected {
			f.Errorf("a partial sum has priority %d, expected %d", actual, expected)
		}
	})
}

func TestNewMaintainerStartsRebuildBeforeItsNextPoll(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		startTime := time.Now()
		stored := f.writeExtent(1, true, 50_000)
		clusterMap := f.Source.Map()
		maintainer := clusterMap.Nodes[clusterMap.GroupMaintainer(clusterMap.Groups[1])]
		f.services[maintainer.Id].Close()
		f.replaceSlots(1, 0)
		f.modifyGroup(1, func(group *clusterpb.Group) { group.SetRebuildingSlots(erasure.SlotSetOf(0)) })
		time.Sleep(time.Until(startTime.Add(2*pollInterval + time.Millisecond)))
		f.cutOffSite(maintainer.Site)
		time.Sleep(pollInterval / 2)
		if missing := f.getRow(stored).MissingSlots(); !missing.IsEmpty() {
			f.Errorf("slots %v are missing %v after the change of the maintainer, expected none", missing, pollInterval/2)
		}
	})
}

func TestOnlyRebuildOfNodeDecodesSeveralWindowsAtOnce(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, slices.Repeat([]int{3_000_000}, 32)...)
		time.Sleep(time.Minute) // The drives and links no longer expect clients.
		f.replaceSlots(1, 0)
		f.Network.SetLatency(func(from, to uint32) time.Duration {
			if from == to {
				return 0
			}
			return roundTrip / 2
		}, 0)
		f.pauseAt(PointAfterWrite)()
		startTime := time.Now()
		resume := f.pauseAt(PointBeforeRecord)
		duration := time.Since(startTime)
		resume()
		f.requireRestored(stored, erasure.SlotSet{})
		if limit := time.Duration(stored.BlockCount/windowBlocks) * roundTrip; duration > limit {
			f.Errorf("the rebuild took %v of virtual time, expected at most %v, a third of the round trips of each relayed window", duration, limit)
		}
	})
}

func TestRebuildOntoReplacedDriveIsNotRecorded(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 100_000)
		f.replaceSlots(1, 0)
		resume := f.pauseAt(PointBeforeRecord)
		f.replaceSlots(1, 0)
		resume()
		f.requireRestored(stored, erasure.SlotSet{})
	})
}

func TestExtentOfDeadWriterIsSealedAndBackfilled(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, false, 100_000, 100_000)
		f.requireNoError(f.Client.Trim(f.Context(), drive.LocateShard(f.Source.Map(), stored.Id, 2), stored.stripes[1].StripeBlock))
		f.table.MarkWriterDead(1)
		f.requireRestored(stored, erasure.SlotSet{})
		if actual := f.getRow(stored).BlockCount; actual != stored.BlockCount {
			f.Errorf("sealed at %d blocks, expected %d", actual, stored.BlockCount)
		}
	})
}

func TestMoveCopiesWithinSiteAndThenDeletesOldFile(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 3_000_000, 1_100_000, 3_000_000)
		f.corruptBlock(stored, 3, stored.stripes[1].StripeBlock)
		old, destination := f.FindNode(stored.Id, 3), f.addNode(3)
		f.modifyGroup(1, func(group *clusterpb.Group) {
			group.Generation++
			group.Move = &clusterpb.SlotMove{Id: group.Generation, Slot: 3, DestinationDriveId: destination.Address().DriveID}
		})
		f.waitUntil("the copy is recorded", func() bool { return f.getRow(stored).CopiedMoveId == 2 })
		time.Sleep(3 * sweepInterval)
		if !bytes.Equal(f.readShard(destination, stored, 3), stored.shards[3]) || f.readShard(old, stored, 3) == nil {
			f.Fatal("expected both drives to hold the shard until the slot changes")
		}
		if _, interSite := f.sumBytes(); interSite != 2*int(stored.stripes[1].UnitBlockCount)*drive.BlockSize {
			f.Errorf("%d bytes between sites, expected only the triple of the corrupt unit", interSite)
		}
		f.modifyGroup(1, func(group *clusterpb.Group) {
			group.Generation++
			group.DriveIds[3], group.Move = destination.Address().DriveID, nil
		})
		f.waitUntil("the old file is deleted", func() bool { return f.readShard(old, stored, 3) == nil })
		f.requireRestored(stored, erasure.SlotSet{})
	})
}

func TestReplacedDriveKeepsItsFileUntilSlotIsRebuilt(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 100_000)
		old := f.FindNode(stored.Id, 0)
		f.replaceSlots(1, 0)
		f.FindNode(stored.Id, 0).Throttled.SetFull(true)
		time.Sleep(3 * sweepInterval)
		if f.readShard(old, stored, 0) == nil {
			f.Fatal("the only copy of the shard was deleted")
		}
		f.FindNode(stored.Id, 0).Throttled.SetFull(false)
		f.requireRestored(stored, erasure.SlotSet{})
		f.waitUntil("the old file is deleted", func() bool { return f.readShard(old, stored, 0) == nil })
	})
}

func TestPausedSweepCannotDeleteFileOfDriveThatRejoined(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 100_000)
		old := f.FindNode(stored.Id, 0)
		f.replaceSlots(1, 0)
		resume := f.pauseAt(PointBeforeStaleDelete)
		f.table.ReplaceSlot(1, 0, old.Address().DriveID)
		f.requireRestored(stored, erasure.SlotSet{})
		resume()
		time.Sleep(time.Second)
		f.requireRestored(stored, erasure.SlotSet{})
	})
}

func TestGroupFenceNeedsEnoughDrivesAndDoesNotWaitForUnavailableSite(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		group := f.modifyGroup(1, func(group *clusterpb.Group) { group.Generation++ })
		fencer := NewGroupFencer(f.Client, f.Source)
		f.Network.Isolate(3, 6, 9, 12, 1)
		start := time.Now()
		if err := fencer.FenceGroup(f.Context(), group); err != nil || time.Since(start) > fenceGracePeriod {
			f.Errorf("fence without a site and a drive: error %v after %v", err, time.Since(start))
		}
		f.Network.Isolate(4, 7, 10)
		if fencer.FenceGroup(f.Context(), group) == nil {
			f.Error("fence succeeded although a two-site writer can avoid every fenced drive")
		}
	})
}

func TestSixDrivesFenceAGroupOnlyThroughTheMapsOfTheirNodes(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		fencer := NewGroupFencer(f.Client, f.Source)
		stopNode := func(nodeID uint32) {
			node := f.Source.Map().Nodes[nodeID].CloneVT()
			node.Down = true
			f.Source.Update(&clusterpb.MapUpdate{Nodes: []*clusterpb.Node{node}})
			f.Network.Isolate(nodeID)
		}
		for _, nodeID := range []uint32{3, 6, 9, 12, 1, 4} {
			stopNode(nodeID)
		}
		uncommitted := f.Source.Map().Groups[1].CloneVT()
		uncommitted.Generation++
		if fencer.FenceGroup(f.Context(), uncommitted) == nil {
			f.Error("fence succeeded although the rollback of one drive would void it")
		}
		group := f.modifyGroup(1, func(group *clusterpb.Group) { group.Generation++ })
		if err := fencer.FenceGroup(f.Context(), group); err != nil {
			f.Errorf("fence without a site and two drives: %v", err)
		}
		stopNode(7)
		if fencer.FenceGroup(f.Context(), group) == nil {
			f.Error("fence succeeded although a two-site writer can avoid every fenced drive")
		}
		for _, entity := range f.Source.Map().Drives {
			if !f.Source.Map().IsDriveOnline(entity.Id) {
				removed := entity.CloneVT()
				removed.State = clusterpb.Drive_REMOVED
				f.Source.Update(&clusterpb.MapUpdate{Drives: []*clusterpb.Drive{removed}})
			}
		}
		if err := fencer.FenceGroup(f.Context(), group); err != nil {
			f.Errorf("fence of all drives that were not removed: %v", err)
		}
	})
}

func TestShardsOfFormerDrivesAreRestoredWhenTooFewOthersRemain(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 3_000_000, 3_000_000, 3_000_000)
		f.replaceSlots(1, 0, 1, 2, 3, 4, 5, 6)
		f.requireRestored(stored, erasure.SlotSet{})
	})
}

func TestShardOfFormerDriveIsRestoredWhileItsSlotMovesBackThere(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 100_000)
		former := f.FindNode(stored.Id, 0)
		lostSlots := []int{1, 2, 3, 4, 6, 9}
		for _, slot := range lostSlots {
			f.requireNoError(f.Client.Delete(f.Context(), drive.LocateShard(f.Source.Map(), stored.Id, slot)))
		}
		f.replaceSlots(1, append(lostSlots, 0)...)
		f.modifyGroup(1, func(group *clusterpb.Group) {
			group.Generation++
			group.Move = &clusterpb.SlotMove{Id: group.Generation, Slot: 0, DestinationDriveId: former.Address().DriveID}
		})
		f.requireRestored(stored, erasure.SlotSet{})
	})
}

func TestLostStripeDoesNotDelayRebuildsOfFurtherSlots(t *testing.T) {
	runWithCluster(t, 24, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 50_000, 50_000)
		lostBlock := stored.stripes[1].StripeBlock
		for slot := range 24 {
			f.corruptBlock(stored, slot, lostBlock)
		}
		slots := slices.Collect(erasure.AllSlots(24).InSite(2).All())
		f.replaceSlots(1, slots...)
		time.Sleep(5 * pollInterval)
		for _, slot := range slots {
			if !bytes.Equal(f.readShard(f.FindNode(stored.Id, slot), stored, slot), stored.shards[slot][:lostBlock*drive.BlockSize]) {
				f.Errorf("slot %d lacks the decodable stripe", slot)
			}
		}
		time.Sleep(2 * maxRetryDelay) // The reads have marked further slots.
		f.waitUntilSalvaged(stored, erasure.SlotSetOf(slots...))
		var retryCount atomic.Int32
		hook := fault.Hook(func(fault.Point) { retryCount.Add(1) })
		f.hook.Store(&hook)
		f.table.ReportDamage(stored.Id, erasure.SlotSetOf(slots...)) // As a read of the lost stripe does.
		time.Sleep(5 * maxRetryDelay)
		if actual := retryCount.Load(); actual > 0 {
			f.Errorf("the lost stripe was retried %d times, expected that its rebuild has ended", actual)
		}
	})
}
