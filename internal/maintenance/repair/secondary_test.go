package repair

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/drive/drivetest"
	"github.com/tristore/tristore/internal/erasure"
)

// countShardReads counts the later reads of shard files on nodes.
func countShardReads(nodes []*drivetest.Node) *atomic.Int64 {
	readCount := new(atomic.Int64)
	for _, node := range nodes {
		node.Memory.InjectErrors(func(operation drivefs.Operation, name string) error {
			if operation == drivefs.OperationRead && strings.HasPrefix(name, "shards/") {
				readCount.Add(1)
			}
			return nil
		})
	}
	return readCount
}

func TestShardsOfOneSiteShareSourceReads(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 4_000_000, 4_000_000, 1_100_000, 4_000_000)
		f.replaceSlots(1, 0, 9)
		f.cutOffSite(2)
		readCount := countShardReads(f.Nodes)
		f.waitUntil("no slot is missing", func() bool { return f.getRow(stored).MissingSlots().IsEmpty() })
		const sourceCount, windowCount = 6, 3
		if expected := int64(sourceCount * windowCount); readCount.Load() != expected {
			f.Errorf("%d source reads, expected %d", readCount.Load(), expected)
		}
		f.requireRestored(stored, erasure.SlotSet{})
		if written, interSite := f.sumBytes(); written != 2*len(stored.shards[0]) || interSite != written {
			f.Errorf("%d bytes written and %d between sites, expected %d", written, interSite, 2*len(stored.shards[0]))
		}
	})
}

func TestShardsOfBothLiveSitesShareSourceReads(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 4_000_000, 4_000_000, 1_100_000, 4_000_000)
		f.replaceSlots(1, 0, 4)
		f.cutOffSite(2)
		readCount := countShardReads(f.Nodes)
		f.waitUntil("no slot is missing", func() bool { return f.getRow(stored).MissingSlots().IsEmpty() })
		const sourceCount, windowCount = 6, 3
		if expected := int64(sourceCount * windowCount); readCount.Load() != expected {
			f.Errorf("%d source reads, expected %d", readCount.Load(), expected)
		}
		f.requireRestored(stored, erasure.SlotSet{})
		if written, interSite := f.sumBytes(); written != 2*len(stored.shards[0]) || interSite != 3*len(stored.shards[0]) {
			f.Errorf("%d bytes written and %d between sites, expected two and three shards of %d", written, interSite, len(stored.shards[0]))
		}
	})
}

func TestMoreMissingShardsThanOneRebuildTakes(t *testing.T) {
	runWithCluster(t, 96, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 500_000, 4000)
		f.replaceSlots(1, slices.Collect(erasure.AllSlots(96).InSite(1).Lowest(maxSecondarySlots+3).All())...)
		f.cutOffSite(2)
		f.requireRestored(stored, erasure.SlotSet{})
	})
}

func TestFaultOfSecondaryDestinationIsNotRecordedAsCompletion(t *testing.T) {
	faults := map[string]func(f *fixture, stored *storedExtent, slot int){
		"replaced": func(f *fixture, _ *storedExtent, slot int) { f.replaceSlots(1, slot) },
		"full": func(f *fixture, stored *storedExtent, slot int) {
			destination := f.FindNode(stored.Id, slot).Throttled
			destination.SetFull(true)
			time.AfterFunc(time.Minute, func() { destination.SetFull(false) })
		},
		"unreachable": func(f *fixture, stored *storedExtent, slot int) {
			f.Network.Isolate(f.FindNode(stored.Id, slot).ID)
			time.AfterFunc(time.Minute, f.Network.Heal)
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			for _, slots := range [][2]int{{3, 9}, {9, 3}, {3, 10}, {10, 3}} { // One of the two is the secondary slot.
				runWithCluster(t, 12, 1, func(f *fixture) {
					stored := f.writeExtent(1, true, slices.Repeat([]int{1_200_000}, 12)...)
					for _, node := range f.Nodes {
						node.Throttled.SetSpeed(drivefs.Speed{SeekTime: timeSlice})
					}
					f.replaceSlots(1, slots[:]...)
					f.cutOffSite(2)
					resume := f.pauseAt(PointAfterWrite)
					injectFault(f, stored, slots[0])
					resume()
					f.requireRestored(stored, erasure.SlotSet{})
				})
			}
		})
	}
}

func TestWrongSourceIsNotPropagatedToSecondaryShard(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored := f.writeExtent(1, true, 100_000, 100_000, 100_000)
		f.falsifyBlock(stored, 3, stored.stripes[1].StripeBlock+2) // Every choice of six sources in two sites includes slot 3.
		f.replaceSlots(1, 0, 9)
		f.cutOffSite(2)
		f.requireRestored(stored, erasure.SlotSet{})
	})
}

// The node of slot computes a partial sum, is a source, or holds one of the missing shards.
func TestSharedDecodeOfBothSitesSurvivesAWrongSourceAndAnUnreachableNode(t *testing.T) {
	for slot := range erasure.AllSlots(24).OutsideSite(2).All() {
		runWithCluster(t, 24, 1, func(f *fixture) {
			stored := f.writeExtent(1, true, slices.Repeat([]int{4_000_000}, 5)...)
			f.falsifyBlock(stored, 3, stored.stripes[4].StripeBlock+2)
			f.replaceSlots(1, 0, 4)
			f.cutOffSite(2)
			resume := f.pauseAt(PointAfterWrite)
			f.Network.Isolate(f.FindNode(stored.Id, slot).ID)
			time.AfterFunc(time.Minute, f.Network.Heal)
			resume()
			f.waitUntil("no slot is missing", func() bool { return f.getRow(stored).MissingSlots().IsEmpty() })
			for _, rebuilt := range []int{0, 4} {
				if !bytes.Equal(f.readShard(f.FindNode(stored.Id, rebuilt), stored, rebuilt), stored.shards[rebuilt]) {
					f.Errorf("without the node of slot %d, slot %d differs from what the writer wrote", slot, rebuilt)
				}
			}
		})
	}
}

func TestExistingFileIsNotRewrittenAsSecondaryShard(t *testing.T) {
	for _, slots := range [][2]int{{3, 9}, {9, 3}} {
		runWithCluster(t, 12, 1, func(f *fixture) {
			stored := f.writeExtent(1, true, 100_000, 100_000, 100_000)
			f.corruptBlock(stored, slots[0], stored.stripes[1].StripeBlock+1)
			f.table.ReportDamage(stored.Id, erasure.SlotSetOf(slots[0]))
			f.replaceSlots(1, slots[1])
			f.cutOffSite(2)
			f.requireRestored(stored, erasure.SlotSet{})
			expected := len(stored.shards[0]) + int(stored.stripes[1].UnitBlockCount)*drive.BlockSize
			if written, interSite := f.sumBytes(); written != expected || interSite != expected {
				f.Errorf("%d bytes written and %d between sites, expected %d", written, interSite, expected)
			}
		})
	}
}
