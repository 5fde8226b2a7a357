package scrub

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/drive/drivetest"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/extenttest"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/extent/writer"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	scrubPeriod = 20 * time.Minute
	recordSize  = 1000 << 10
)

// fixture is one group with one sealed extent of two stripes, each with one record.
type fixture struct {
	*drivetest.Cluster
	t        *testing.T
	table    *extenttest.Table
	reader   *reader.Reader
	extentID uint64
	locators []*clusterpb.Locator
	// oldDisk is the drive of slot 5 after the first stripe.
	oldDisk *drivefs.Memory

	logMutex sync.Mutex
	log      bytes.Buffer
}

func runWithExtent(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Cluster: drivetest.NewCluster(t, 1, 12, 1), t: t}
		f.table = extenttest.NewTable(f.Source)
		f.Source.UpdateSettings(func(settings *clusterpb.Settings) { settings.ScrubPeriodMs = scrubPeriod.Milliseconds() })
		dependencies := extent.Dependencies{Source: f.Source, Table: f.table, Drives: f.Client}
		f.reader = reader.New(reader.Config{Dependencies: dependencies, Background: true})
		t.Cleanup(f.reader.Close)
		f.writeExtent()
		test(t, f)
	})
}

func (f *fixture) writeExtent() {
	writer, random := writer.New(writer.Config{Dependencies: extent.Dependencies{Source: f.Source, Table: f.table, Drives: f.Client}}), rand.NewChaCha8([32]byte{})
	for index := range 2 {
		time.Sleep(time.Second)
		f.oldDisk = f.Nodes[5].Memory.Clone()
		data := buffer.Get(recordSize)
		_, _ = random.Read(data.Bytes)
		record := format.Record{Owner: format.Owner{BucketID: 1, Key: fmt.Sprint("photo", index)}, Data: data, Checksums: format.ComputeChecksums(data.Bytes)}
		locator, err := writer.NewUpload().Append(record).Wait(f.t.Context())
		f.requireNoError(err)
		f.extentID, f.locators = locator.ExtentId, append(f.locators, locator)
	}
	f.requireNoError(writer.Close(f.t.Context()))
}

func (f *fixture) Write(line []byte) (int, error) {
	f.logMutex.Lock()
	defer f.logMutex.Unlock()
	return f.log.Write(line)
}

func (f *fixture) requireLogCount(text string, expected int) {
	f.t.Helper()
	f.logMutex.Lock()
	defer f.logMutex.Unlock()
	if actual := strings.Count(f.log.String(), text); actual != expected {
		f.t.Fatalf("the log has %q %d times, expected %d:\n%s", text, actual, expected, &f.log)
	}
}

func (f *fixture) startScrubber() *Scrubber {
	clusterMap := f.Source.Map()
	scrubber := Start(Config{
		NodeID: clusterMap.GroupMaintainer(clusterMap.Groups[1]), Source: f.Source, Table: f.table, Drives: f.Client, Reader: f.reader,
		Now: time.Now, Logger: slog.New(slog.NewTextHandler(f, nil)),
	})
	f.t.Cleanup(scrubber.Close)
	return scrubber
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) getRow() *clusterpb.Extent {
	row, err := f.table.GetExtent(f.t.Context(), f.extentID)
	f.requireNoError(err)
	return row
}

func (f *fixture) locateShard(slot int) drive.Shard {
	return drive.LocateShard(f.Source.Map(), f.extentID, slot)
}

func (f *fixture) requireState(isScrubbed bool, missingSlots ...int) {
	f.t.Helper()
	row := f.getRow()
	if actual, expected := row.MissingSlots(), erasure.SlotSetOf(missingSlots...); actual != expected || (row.ScrubbedMs != 0) != isScrubbed {
		f.t.Fatalf("missing slots are %v and scrubbed_ms is %d, expected %v and scrubbed %t", actual, row.ScrubbedMs, expected, isScrubbed)
	}
}

func (f *fixture) flipBit(slot int, block uint32) {
	f.requireNoError(f.Nodes[slot].Memory.FlipBit(drive.ShardFilePath(f.extentID, slot), int64(block)*drive.BlockSize+2000))
}

// rewriteBlocks applies modify to blocks of a slot, and stores them with valid trailers.
func (f *fixture) rewriteBlocks(slot int, start, count uint32, modify func([]byte)) {
	blocks, err := f.Client.Read(f.t.Context(), drive.ClassClient, f.locateShard(slot), start, count)
	f.requireNoError(err)
	modify(blocks.Bytes)
	drive.WriteTrailers(blocks.Bytes, f.extentID, slot, start)
	f.requireNoError(f.Client.WriteRepair(f.t.Context(), drive.ClassRepair, f.locateShard(slot), start, rpc.Payload{Buffer: blocks, Bytes: blocks.Bytes}))
}

func (f *fixture) setNodeDown(slot int, isDown bool) {
	node := f.Source.Map().Nodes[f.Nodes[slot].ID].CloneVT()
	node.Down = isDown
	f.Source.Update(&clusterpb.MapUpdate{Nodes: []*clusterpb.Node{node}})
}

func TestIntactExtentIsVerifiedOncePerPeriodAcrossRestarts(t *testing.T) {
	runWithExtent(t, func(t *testing.T, f *fixture) {
		scrubber := f.startScrubber()
		time.Sleep(scrubPeriod*7/8 - time.Minute)
		f.requireState(false)
		time.Sleep(2 * time.Minute)
		f.requireState(true)
		first := f.getRow().ScrubbedMs

		scrubber.Close()
		f.startScrubber()
		time.Sleep(scrubPeriod / 2)
		if actual := f.getRow().ScrubbedMs; actual != first {
			t.Fatalf("scrubbed_ms is %d within the period, expected %d", actual, first)
		}
		time.Sleep(scrubPeriod / 2)
		if f.getRow().ScrubbedMs == first {
			t.Fatal("the extent was not verified in the next period")
		}
		f.requireLogCount("level=", 0)
	})
}

func TestOperatorRequestStartsVerificationAtOnce(t *testing.T) {
	runWithExtent(t, func(t *testing.T, f *fixture) {
		f.startScrubber()
		f.flipBit(3, 1)
		time.Sleep(time.Second)
		header := f.Source.Map().Header.CloneVT()
		header.ScrubRequestedMs = time.Now().UnixMilli()
		f.Source.Update(&clusterpb.MapUpdate{Header: header})
		time.Sleep(time.Second)
		f.requireState(true, 3)
	})
}

func TestVerificationFindsSilentDamage(t *testing.T) {
	for name, damage := range map[string]func(f *fixture, slot int){
		"bit rot": func(f *fixture, slot int) { f.flipBit(slot, f.getRow().BlockCount-2) },
		"misdirected write": func(f *fixture, slot int) {
			block, err := f.Client.Read(f.t.Context(), drive.ClassClient, f.locateShard(slot), 3, 1)
			f.requireNoError(err)
			file, err := f.Nodes[slot].Memory.Open(drive.ShardFilePath(f.extentID, slot), drivefs.ModeWrite)
			f.requireNoError(err)
			f.requireNoError(file.WriteAt([][]byte{block.Bytes}, 4*drive.BlockSize))
		},
		"wrong bytes under a valid trailer": func(f *fixture, slot int) {
			f.rewriteBlocks(slot, 50, 1, func(block []byte) { block[7] ^= 1 })
		},
	} {
		for _, slot := range []int{0, 10} {
			t.Run(fmt.Sprint(name, " in slot ", slot), func(t *testing.T) {
				runWithExtent(t, func(t *testing.T, f *fixture) {
					damage(f, slot)
					time.Sleep(scrubPeriod)
					f.startScrubber()
					time.Sleep(2 * time.Minute)
					f.requireState(true, slot)
					f.requireLogCount("level=ERROR", 0)
				})
			})
		}
	}
}

func TestInventoryFindsAbsentTruncatedAndRolledBackFilesWithinMinutes(t *testing.T) {
	runWithExtent(t, func(t *testing.T, f *fixture) {
		f.requireNoError(f.Client.Delete(t.Context(), f.locateShard(2)))
		f.requireNoError(f.Client.Trim(t.Context(), f.locateShard(9), f.getRow().BlockCount-1))
		f.Nodes[5].Stop()
		f.Nodes[5].Start(f.oldDisk)
		f.startScrubber()
		time.Sleep(90 * time.Second)
		f.requireState(false, 2, 5, 9)
	})
}

func TestReturningDriveIsListedAtOnce(t *testing.T) {
	runWithExtent(t, func(t *testing.T, f *fixture) {
		f.startScrubber()
		time.Sleep(70 * time.Second)
		f.Nodes[5].Stop()
		f.setNodeDown(5, true)
		time.Sleep(time.Second)
		f.Nodes[5].Start(f.oldDisk)
		f.setNodeDown(5, false)
		time.Sleep(5 * time.Second)
		f.requireState(false, 5)
	})
}

func TestDestinationOfAMoveIsListedAtOnce(t *testing.T) {
	runWithExtent(t, func(t *testing.T, f *fixture) {
		destinationID := f.AddNode(t).Address().DriveID // It has lost its copy.
		group := f.Source.Map().Groups[1].CloneVT()
		group.Move = &clusterpb.SlotMove{Id: 1, Slot: 5, DestinationDriveId: destinationID}
		f.Source.Update(&clusterpb.MapUpdate{Groups: []*clusterpb.Group{group}})
		f.startScrubber()
		time.Sleep(70 * time.Second)
		group = group.CloneVT()
		group.DriveIds[5], group.Move = destinationID, nil
		f.Source.Update(&clusterpb.MapUpdate{Groups: []*clusterpb.Group{group}})
		time.Sleep(5 * time.Second)
		f.requireState(false, 5)
	})
}

// conflictingTable changes a row before its first update, as a report of garbage can.
type conflictingTable struct {
	*extenttest.Table
	once sync.Once
}

func (c *conflictingTable) UpdateExtent(ctx context.Context, row *clusterpb.Extent) (*clusterpb.Extent, error) {
	c.once.Do(func() { c.ReportGarbage([]*clusterpb.ExtentBytes{{ExtentId: row.Id, Bytes: 1}}) })
	return c.Table.UpdateExtent(ctx, row)
}

func TestInventoryRepeatsItsProbesAfterAConflict(t *testing.T) {
	runWithExtent(t, func(t *testing.T, f *fixture) {
		f.flipBit(4, f.getRow().BlockCount-1)
		clusterMap := f.Source.Map()
		t.Cleanup(Start(Config{
			NodeID: clusterMap.GroupMaintainer(clusterMap.Groups[1]), Source: f.Source, Table: &conflictingTable{Table: f.table}, Drives: f.Client,
			Reader: f.reader, Now: time.Now, Logger: slog.New(slog.DiscardHandler),
		}).Close)
		time.Sleep(150 * time.Second)
		f.requireState(false, 4)
	})
}

func TestUntrimmedFileIsTrimmedAndNotRepaired(t *testing.T) {
	for _, sealClockOffset := range []time.Duration{0, 400 * 24 * time.Hour} {
		t.Run(fmt.Sprint("offset of the clock at the seal: ", sealClockOffset), func(t *testing.T) {
			runWithExtent(t, func(t *testing.T, f *fixture) {
				row := f.getRow().CloneVT()
				row.SealedMs += sealClockOffset.Milliseconds()
				_, err := f.table.UpdateExtent(t.Context(), row)
				f.requireNoError(err)
				blockCount, block := f.getRow().BlockCount, buffer.Get(drive.BlockSize)
				drive.WriteTrailers(block.Bytes, f.extentID, 3, blockCount+5)
				f.requireNoError(f.Client.WriteRepair(t.Context(), drive.ClassRepair, f.locateShard(3), blockCount+5, rpc.Payload{Buffer: block, Bytes: block.Bytes}))
				f.startScrubber()
				time.Sleep(90 * time.Second)
				f.requireState(sealClockOffset != 0) // A time in the future makes the scrub due.
				files, err := f.Client.ListShardFiles(t.Context(), f.Nodes[3].Address(), 1)
				if err != nil || len(files) != 1 || files[0].BlockCount != blockCount {
					t.Fatalf("listing is %v, %v, expected one file of %d blocks", files, err, blockCount)
				}
			})
		})
	}
}

func TestFileIsNotTrimmedWhileDeletionsAreSuspended(t *testing.T) {
	runWithExtent(t, func(t *testing.T, f *fixture) {
		header := f.Source.Map().Header.CloneVT()
		header.DeletionsSuspendedReason = "a replica is contradicted"
		f.Source.Update(&clusterpb.MapUpdate{Header: header})
		extraBlock, block := f.getRow().BlockCount, buffer.Get(drive.BlockSize)
		drive.WriteTrailers(block.Bytes, f.extentID, 3, extraBlock)
		f.requireNoError(f.Client.WriteRepair(t.Context(), drive.ClassRepair, f.locateShard(3), extraBlock, rpc.Payload{Buffer: block, Bytes: block.Bytes}))
		f.startScrubber()
		time.Sleep(90 * time.Second)
		states, err := f.Client.Verify(t.Context(), drive.ClassRepair, f.locateShard(3), extraBlock, 1)
		f.requireNoError(err)
		f.requireNoError(states.Err(extraBlock))
	})
}

func TestOfflineDriveIsNotDamagedAndDelaysVerificationByHalfPeriod(t *testing.T) {
	runWithExtent(t, func(t *testing.T, f *fixture) {
		f.Nodes[7].Stop()
		f.setNodeDown(7, true)
		f.startScrubber()
		time.Sleep(scrubPeriod*3/2 - time.Minute)
		f.requireState(false)
		f.flipBit(4, 0)
		time.Sleep(3 * time.Minute)
		f.requireState(true, 4)
	})
}

func TestUnresponsiveOnlineDriveIsNotDamagedAndLeavesVerificationUnfinished(t *testing.T) {
	runWithExtent(t, func(t *testing.T, f *fixture) {
		disk := f.Nodes[7].Memory.Clone()
		f.Nodes[7].Stop()
		f.startScrubber()
		time.Sleep(scrubPeriod*3/2 - time.Minute)
		f.requireState(false)
		f.flipBit(4, 0)
		time.Sleep(3 * time.Minute)
		f.requireState(false, 4)
		f.Nodes[7].Start(disk)
		time.Sleep(3 * time.Minute)
		f.requireState(true, 4)
	})
}

func TestUnrecoverableRecordsAreReportedByKeyOnce(t *testing.T) {
	runWithExtent(t, func(t *testing.T, f *fixture) {
		for slot := range 12 {
			f.flipBit(slot, f.locators[0].StripeBlock) // The first stripe loses its header and record table.
		}
		for slot := range 7 {
			f.flipBit(slot, f.locators[1].StripeBlock+10)
		}
		_, err := cluster.ModifyExtent(t.Context(), f.table, f.getRow(), func(row *clusterpb.Extent) bool {
			row.Unrecoverable = true // As repair does.
			return true
		})
		f.requireNoError(err)
		f.startScrubber()
		time.Sleep(5 * time.Minute)
		f.requireLogCount("key=photo1", 1)
		f.requireLogCount("key=photo0", 0)
		f.requireLogCount(fmt.Sprint("block_count=", f.locators[0].UnitBlockCount), 1)
	})
}

func TestReplacementOfLostDriveStartsNoInventory(t *testing.T) {
	runWithExtent(t, func(t *testing.T, f *fixture) {
		f.setNodeDown(6, true)
		f.startScrubber()
		time.Sleep(maxRoundInterval + time.Second)
		f.requireNoError(f.Client.Delete(t.Context(), f.locateShard(3))) // The next inventory finds this.
		f.table.ReplaceSlot(1, 6, f.AddNode(t).Address().DriveID)
		time.Sleep(maxRoundInterval / 2)
		f.requireState(false, 6)
		time.Sleep(maxRoundInterval / 2)
		f.requireState(false, 3, 6)
	})
}

func TestRollbackBeforeTheSealIsFoundAfterIt(t *testing.T) {
	runWithExtent(t, func(t *testing.T, f *fixture) {
		f.startScrubber()
		time.Sleep(70 * time.Second)
		f.writeExtent()
		f.Nodes[5].Stop()
		f.Nodes[5].Start(f.oldDisk)
		time.Sleep(time.Minute)
		f.requireState(false, 5)
	})
}

func TestDamageInSlotUnderRebuildIsReported(t *testing.T) {
	runWithExtent(t, func(t *testing.T, f *fixture) {
		row := f.getRow()
		row.SetMissingSlots(erasure.SlotSetOf(3, 4))
		_, err := f.table.UpdateExtent(t.Context(), row)
		f.requireNoError(err)
		f.flipBit(3, 1)
		f.startScrubber()
		time.Sleep(scrubPeriod + 2*time.Minute)
		f.requireState(true, 3, 4)
		if reports := f.getRow().DamageReports; len(reports) != 1 || reports[0].Slot != 3 {
			t.Errorf("the damage reports are %v, expected one for slot 3", reports)
		}
	})
}

func (f *fixture) markGroupRebuilding() {
	group := f.Source.Map().Groups[1].CloneVT()
	group.SetRebuildingSlots(erasure.SlotSetOf(7))
	f.Source.Update(&clusterpb.MapUpdate{Groups: []*clusterpb.Group{group}})
}

func TestRebuildWithoutOutageDoesNotDelayVerification(t *testing.T) {
	runWithExtent(t, func(t *testing.T, f *fixture) {
		f.markGroupRebuilding()
		f.startScrubber()
		time.Sleep(scrubPeriod*15/16 - time.Second)
		f.requireState(true)
	})
}

func TestRebuildDuringOutageDelaysVerificationWithinThePeriod(t *testing.T) {
	runWithExtent(t, func(t *testing.T, f *fixture) {
		var offlineSlots []int
		for slot := range f.Nodes {
			if erasure.SlotSite(slot) == 0 {
				offlineSlots = append(offlineSlots, slot)
				f.table.ReportDamage(f.extentID, erasure.SlotSetOf(slot)) // The scrub does not wait for a missing slot.
				f.setNodeDown(slot, true)
			}
		}
		f.markGroupRebuilding()
		f.startScrubber()
		time.Sleep(scrubPeriod*15/16 - time.Second)
		f.requireState(false, offlineSlots...)
		time.Sleep(scrubPeriod / 16)
		f.requireState(true, offlineSlots...)
	})
}

func TestOnlineSlotsAreVerifiedWithinThePeriodAndAnOfflineOneAtItsReturn(t *testing.T) {
	runWithExtent(t, func(t *testing.T, f *fixture) {
		f.setNodeDown(7, true)
		f.flipBit(4, 0)
		f.flipBit(7, 0)
		f.startScrubber()
		time.Sleep(scrubPeriod - time.Second)
		f.requireState(false, 4)
		f.flipBit(3, 0)
		time.Sleep(scrubPeriod / 4)
		f.requireState(false, 4) // The online slots were not read again.
		f.setNodeDown(7, false)
		time.Sleep(time.Minute)
		f.requireState(true, 3, 4, 7)
	})
}

func TestReturnedSlotIsVerifiedWhileAnotherIsOffline(t *testing.T) {
	runWithExtent(t, func(t *testing.T, f *fixture) {
		f.setNodeDown(7, true)
		f.setNodeDown(8, true)
		f.flipBit(7, 0)
		f.startScrubber()
		time.Sleep(scrubPeriod)
		f.requireState(false)
		f.setNodeDown(7, false)
		time.Sleep(time.Minute)
		f.requireState(false, 7)
	})
}
