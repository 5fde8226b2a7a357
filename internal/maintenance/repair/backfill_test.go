package repair

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/drive/drivetest"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/extent/writer"
)

// writeSkippedExtent returns a sealed extent of 4 MB per slot whose last stripe has skipped slot 3. The node of that slot is still isolated.
func (f *fixture) writeSkippedExtent() (*storedExtent, *drivetest.Node) {
	node, records := f.Nodes[3], f.makeRecords(append(slices.Repeat([]int{3_000_000}, 8), 100_000))
	extentWriter := writer.New(writer.Config{WriterID: 1, Dependencies: extent.Dependencies{Source: f.Source, Table: singleGroupTable{f.table, 1}, Drives: f.Client}})
	upload, stored := extentWriter.NewUpload(), &storedExtent{}
	upload.MarkLarge()
	for index, record := range records {
		if index == len(records)-1 {
			time.Sleep(100 * time.Millisecond)
			f.Network.Isolate(node.ID)
		}
		locator, err := upload.Append(record).Wait(f.Context())
		f.requireNoError(err)
		stored.stripes = append(stored.stripes, locator)
	}
	upload.Release()
	f.requireNoError(extentWriter.Close(f.Context()))
	last := stored.stripes[len(records)-1]
	stored.Extent = &clusterpb.Extent{Id: last.ExtentId}
	stored.Extent = f.getRow(stored)
	if actual := stored.CountAcknowledgedBlocks(3); stored.MissingSlots() != erasure.SlotSetOf(3) || actual != last.StripeBlock || actual < 3*windowBlocks {
		f.Fatalf("the row is %v, expected slot 3 to be skipped from block %d", stored.Extent, last.StripeBlock)
	}
	return stored, node
}

func (f *fixture) requireValidShard(stored *storedExtent, slot int) {
	f.Helper()
	f.waitUntil("no slot is missing", func() bool { return f.getRow(stored).MissingSlots().IsEmpty() })
	states, err := f.Client.Verify(f.Context(), drive.ClassScrub, drive.LocateShard(f.Source.Map(), stored.Id, slot), 0, stored.BlockCount)
	if row := f.getRow(stored); err != nil || !states.AllValid() || len(row.SkippedShards) > 0 {
		f.Fatalf("the row is %v and the error %v, expected a valid file and no skipped shard", row, err)
	}
}

func TestBackfillDoesNotReadTheAcknowledgedPrefix(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored, _ := f.writeSkippedExtent()
		readCount := countShardReads(f.Nodes)
		f.Network.Heal()
		f.waitUntil("no slot is missing", func() bool { return f.getRow(stored).MissingSlots().IsEmpty() })
		if readCount.Load() > 4 {
			f.Errorf("%d reads, expected at most the triple and two of the last acknowledged block", readCount.Load())
		}
		f.requireValidShard(stored, 3)
	})
}

func TestBackfillRestoresPrefixThatWasLostOrDamaged(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture, *storedExtent, *drivetest.Node){
		"reported": func(f *fixture, stored *storedExtent, _ *drivetest.Node) {
			f.corruptBlock(stored, 3, 1)
			f.table.ReportDamage(stored.Id, erasure.SlotSetOf(3))
		},
		"deleted": func(f *fixture, stored *storedExtent, node *drivetest.Node) {
			f.requireNoError(node.Memory.Remove(drive.ShardFilePath(stored.Id, 3)))
		},
		"replaced": func(f *fixture, _ *storedExtent, _ *drivetest.Node) { f.replaceSlots(1, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 12, 1, func(f *fixture) {
				stored, node := f.writeSkippedExtent()
				injectFault(f, stored, node)
				f.Network.Heal()
				f.requireValidShard(stored, 3)
			})
		})
	}
}

// truncateShard rolls the file of slot back to blockCount blocks.
func (f *fixture) truncateShard(stored *storedExtent, slot int, blockCount uint32) {
	file, err := f.FindNode(stored.Id, slot).Memory.Open(drive.ShardFilePath(stored.Id, slot), drivefs.ModeWrite)
	f.requireNoError(err)
	f.requireNoError(errors.Join(file.Truncate(int64(blockCount)*drive.BlockSize), file.Close()))
}

// A restarted or new maintainer knows nothing of earlier attempts, and the success of another slot also discards them.
func TestBackfillOfRolledBackFileSurvivesRestartOfMaintainer(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored, _ := f.writeSkippedExtent()
		time.Sleep(5 * time.Minute) // The drive closes the file.
		f.truncateShard(stored, 3, windowBlocks)
		f.Network.Heal()
		f.restartMaintainer()
		resume := f.pauseAt(PointBeforeRecord)
		time.AfterFunc(time.Millisecond, resume)
		f.restartMaintainer()
		f.requireValidShard(stored, 3)
	})
}

func (f *fixture) restartMaintainer() {
	clusterMap := f.Source.Map()
	maintainerID := clusterMap.GroupMaintainer(clusterMap.Groups[1])
	f.services[maintainerID].Close()
	f.startRepair(f.Nodes[slices.IndexFunc(f.Nodes, func(node *drivetest.Node) bool { return node.ID == maintainerID })])
}

// Another maintainer has found the rollback, and has written the last acknowledged block but not an earlier one.
func TestBackfillIsNotRecordedAfterItsPrefixWasInvalidated(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored, _ := f.writeSkippedExtent()
		f.Network.Heal()
		resume := f.pauseAt(PointBeforeRecord)
		f.corruptBlock(stored, 3, 1)
		_, err := cluster.ModifyExtent(f.Context(), f.table, f.getRow(stored), func(row *clusterpb.Extent) bool {
			row.InvalidateSlots(erasure.SlotSetOf(3))
			return true
		})
		f.requireNoError(err)
		resume()
		f.requireValidShard(stored, 3)
	})
}

func TestShortBackfillPrecedesRebuildOfWholeShards(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored, _ := f.writeSkippedExtent()
		f.replaceSlots(1, 7, 11)
		for row := f.getRow(stored); row.Id < stored.Id+3; row.Id++ {
			if planned := planTask(f.Source.Map(), row, 0); planned.slot != 3 {
				f.Errorf("extent %#x starts with slot %d, expected the skipped slot 3", row.Id, planned.slot)
			}
		}
	})
}

func TestOnlyAReadOfTheAcknowledgedPrefixReportsAnAbsentBlock(t *testing.T) {
	runWithCluster(t, 12, 1, func(f *fixture) {
		stored, node := f.writeSkippedExtent()
		f.Network.Heal()
		resume := f.pauseAt(PointBeforeRecord)
		f.truncateShard(stored, 3, stored.CountAcknowledgedBlocks(3))
		records := reader.New(reader.Config{Dependencies: extent.Dependencies{Source: f.Source, Table: f.table, Drives: f.Client}})
		defer records.Close()
		countPrefixAfterRead := func(locator *clusterpb.Locator) uint32 {
			record, err := records.ReadRecord(f.Context(), format.RecordEntry{Locator: locator})
			f.requireNoError(err)
			record.Data.Release()
			time.Sleep(15 * time.Second)
			return f.getRow(stored).CountAcknowledgedBlocks(3)
		}
		last := stored.stripes[len(stored.stripes)-1]
		if prefixCount := countPrefixAfterRead(last); prefixCount != last.StripeBlock {
			f.Fatalf("the prefix after a read of the skipped unit has %d blocks, expected %d", prefixCount, last.StripeBlock)
		}
		file, err := node.Memory.Open(drive.ShardFilePath(stored.Id, 3), drivefs.ModeWrite)
		f.requireNoError(err)
		f.requireNoError(errors.Join(file.WriteAt([][]byte{make([]byte, drive.BlockSize)}, drive.BlockSize), file.Close()))
		if prefixCount := countPrefixAfterRead(stored.stripes[0]); prefixCount != 0 {
			f.Fatalf("the prefix after a read of a hole has %d blocks, expected 0", prefixCount)
		}
		resume()
		f.requireValidShard(stored, 3)
	})
}
