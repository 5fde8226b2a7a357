package extent_test

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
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
	"github.com/tristore/tristore/internal/release"
)

const oneRoundTrip = siteRoundTrip + 5*time.Millisecond

func getGeometry(record storedRecord) erasure.Geometry {
	return erasure.Geometry(record.Locator.Geometry)
}

func TestRecordsOfEverySizeRoundTripAtEveryWidth(t *testing.T) {
	for _, width := range []int{3, 6, 12, 36} {
		t.Run(fmt.Sprint(width), func(t *testing.T) {
			runWithCluster(t, width, 1, func(t *testing.T, f *fixture) {
				records := f.writeSealedRecords(1, 4091, 4096, format.ChunkSize-1, format.ChunkSize, format.ChunkSize+1, 160_000, minBulkRecordSize+1, format.MaxRecordSize)
				f.requireReadable(f.startReader(readerConfig{}), records...)
				for _, row := range f.listRows() {
					extenttest.RequireEqual(t, "state after Close", row.State, clusterpb.Extent_SEALED)
					extenttest.RequireEqual(t, "missing slots", row.MissingSlots(), erasure.SlotSet{})
				}
			})
		})
	}
}

func TestLoneRecordDoesNotWaitForOthers(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		for range 50 {
			f.writeRecordWithin(writer, 1000, oneRoundTrip)
		}
	})
}

func TestConcurrentRecordsShareStripes(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		f.writeRecords(writer, 1000)
		records := f.writeRecords(writer, slices.Repeat([]int{5000}, 200)...)
		stripes := map[uint32]bool{}
		for _, record := range records {
			stripes[record.Locator.StripeBlock] = true
		}
		if len(stripes) > 9 { // In a burst from idle, each stripe is as large as all before it.
			t.Fatalf("200 concurrent records are in %d stripes, expected at most 9", len(stripes))
		}
		f.requireReadable(f.startReader(readerConfig{}), records...)
	})
}

func TestSteadyLoadSharesStripesWithBoundedDelay(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		var uploads sync.WaitGroup
		stripeBlocks := make([]uint32, 1000)
		for index := range stripeBlocks {
			upload, start := writer.NewUpload(), time.Now()
			wait := f.startWrite(upload, 100)
			uploads.Go(func() {
				defer upload.Release()
				record, err := wait()
				if elapsed := time.Since(start); err != nil || elapsed > minStripeInterval+oneRoundTrip {
					t.Errorf("record %d returned %v after %v", index, err, elapsed)
				}
				stripeBlocks[index] = record.Locator.GetStripeBlock()
				time.Sleep(siteRoundTrip) // The index commit.
			})
			time.Sleep(time.Millisecond)
		}
		uploads.Wait()
		if stripeCount := len(slices.Compact(stripeBlocks)); stripeCount > 42 { // One in 28 ms, and the first ones.
			t.Fatalf("1,000 records in one second are in %d stripes, expected at most 42", stripeCount)
		}
		time.Sleep(time.Second)
		for range 3 {
			f.writeRecordWithin(writer, 100, oneRoundTrip)
		}
	})
}

func TestPiecesOfLargeObjectShareStripesUnderLoad(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		for range minBulkSharingUploads {
			f.startWrite(writer.NewUpload(), 1)
		}
		time.Sleep(2 * time.Second) // The uploads remain, and large objects no longer yield the link.
		upload, start := writer.NewUpload(), time.Now()
		var waits []func() (storedRecord, error)
		for _, size := range append(slices.Repeat([]int{minBulkRecordSize}, 6), 1000) {
			waits = append(waits, f.startWrite(upload, size))
		}
		recordCounts := map[uint32]int{}
		for _, wait := range waits {
			record, err := wait()
			extenttest.RequireNoError(t, err)
			recordCounts[record.Locator.StripeBlock]++
		}
		extenttest.RequireEqual(t, "stripe count", len(recordCounts), 2)
		extenttest.RequireEqual(t, "records in the first stripe", recordCounts[0], 4)
		extenttest.RequireEqual(t, "acknowledged in one round trip", time.Since(start) <= oneRoundTrip, true)
	})
}

func TestSmallRecordDoesNotWaitBehindLargeOnes(t *testing.T) {
	runWithCluster(t, 12, 2, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		f.setDriveSpeed(drivefs.Speed{BytesPerSecond: 10e6})
		for range 3 {
			f.startWrite(writer.NewUpload(), format.MaxRecordSize)
		}
		f.writeRecordWithin(writer, 100, oneRoundTrip)
	})
}

func TestAcknowledgmentRespectsDurabilityRuleAndSkipLimit(t *testing.T) {
	for _, test := range []struct {
		width    int
		skipped  []int
		expected bool
	}{
		{12, nil, true}, {12, []int{5}, true}, {12, []int{0, 3}, false}, {12, []int{0, 1}, false},
		{36, []int{0, 3, 1, 4, 2, 5}, true}, {36, []int{0, 3, 6}, false},
		{24, []int{0, 3, 1}, true}, {24, []int{0, 3, 1, 4}, false},
	} {
		geometry := erasure.DefaultGeometry(test.width)
		if actual := geometry.CanAcknowledge(geometry.Slots().Subtract(erasure.SlotSetOf(test.skipped...))); actual != test.expected {
			t.Errorf("geometry %v without slots %v: CanAcknowledge is %t, expected %t", geometry, test.skipped, actual, test.expected)
		}
	}
}

func TestAcknowledgmentWaitsUntilEnoughSlotsAreSynced(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		f.setLatency(map[uint32]time.Duration{2: 300 * time.Millisecond, 3: 600 * time.Millisecond})
		start := time.Now()
		f.writeRecordWithin(writer, 1000, 300*time.Millisecond+oneRoundTrip)
		if elapsed := time.Since(start); elapsed < 300*time.Millisecond {
			t.Fatalf("acknowledged after %v, with 10 of 12 slots", elapsed)
		}
	})
}

func TestAcknowledgedRecordSurvivesPowerLossThenSitePlusDrive(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		f.Network.Isolate(f.Nodes[2].ID)
		records := f.writeRecords(writer, 300_000, 10, 70_000)
		for _, node := range f.Nodes {
			node.PowerCycle()
		}
		f.Network.Isolate(append(f.listSiteNodes(0), f.Nodes[1].ID)...)
		f.requireReadable(f.startReader(readerConfig{Dependencies: f.addClientNode(1001)}), records...)
	})
}

func TestStragglerFinishesInBackground(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		f.setLatency(map[uint32]time.Duration{5: 400 * time.Millisecond})
		record := f.writeRecordWithin(writer, 100_000, oneRoundTrip)
		extenttest.RequireNoError(t, writer.Close(t.Context()))
		extenttest.RequireEqual(t, "missing slots", f.getRow(record.Locator.ExtentId).MissingSlots(), erasure.SlotSet{})
		extenttest.RequireEqual(t, "valid slots", f.findValidSlots(f.Client, record.Locator), erasure.AllSlots(12))
	})
}

func TestStragglerMemoryIsBounded(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		f.Nodes[4].Throttled.SetSpeed(drivefs.Speed{SeekTime: time.Millisecond, BytesPerSecond: 4e6})
		var first storedRecord
		for index := range 20 {
			if record := f.writeRecordWithin(writer, format.MaxRecordSize, oneRoundTrip); index == 0 {
				first = record
			}
			stragglerBytes := writer.MeasureBacklog().StragglerBytes
			if stragglerBytes > maxDriveStragglerBytes+format.MaxRecordSize/2 {
				t.Fatalf("%d bytes wait for the slow drive, expected about %d at most", stragglerBytes, maxDriveStragglerBytes)
			}
		}
		extenttest.RequireNoError(t, writer.Close(t.Context()))
		extenttest.RequireEqual(t, "missing slots", f.getRow(first.Locator.ExtentId).MissingSlots(), erasure.SlotSetOf(4))
	})
}

func TestTransientSkipIsSealedWithinSeconds(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		f.Nodes[7].Stop()
		time.Sleep(time.Second) // The connection has ended, so the next write dials and finds the node down.
		record := f.writeRecordWithin(writer, 1000, oneRoundTrip)
		time.Sleep(10 * time.Second)
		f.writeRecordWithin(writer, 1000, oneRoundTrip)
		extenttest.RequireEqual(t, "state while the drive is down", f.getRow(record.Locator.ExtentId).State, clusterpb.Extent_OPEN)

		f.Nodes[7].Start(f.Nodes[7].Memory)
		time.Sleep(3 * time.Second)
		row := f.getRow(record.Locator.ExtentId)
		extenttest.RequireEqual(t, "state", row.State, clusterpb.Extent_SEALED)
		extenttest.RequireEqual(t, "missing slots", row.MissingSlots(), erasure.SlotSetOf(7))
		later := f.writeRecords(writer, 1000)[0]
		time.Sleep(time.Second)
		extenttest.RequireEqual(t, "valid slots", f.findValidSlots(f.Client, later.Locator), erasure.AllSlots(12))
	})
}

func TestWriterLeavesGroupWithDeadDrive(t *testing.T) {
	runWithCluster(t, 12, 3, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		first := f.writeRecords(writer, 1000)[0]
		f.Nodes[0].Stop()
		f.Nodes[12].Stop()
		var last storedRecord
		for range 50 {
			last = f.writeRecordWithin(writer, 1000, 3*siteRoundTrip)
			time.Sleep(100 * time.Millisecond)
		}
		extenttest.RequireEqual(t, "group", cluster.ExtentGroupID(last.Locator.ExtentId), 3)
		extenttest.RequireEqual(t, "state", f.getRow(first.Locator.ExtentId).State, clusterpb.Extent_SEALED)
	})
}

func TestWriterOfLargeClusterTriesFewGroupsBeforeControlNoticesAnOutage(t *testing.T) {
	runWithCluster(t, 12, 16, func(t *testing.T, f *fixture) {
		update := &clusterpb.MapUpdate{}
		for index := range uint32(800) {
			update.Nodes = append(update.Nodes, &clusterpb.Node{Id: 2000 + index})
		}
		f.Source.Update(update)
		writer := f.startWriter(writerConfig{})
		for _, nodeID := range f.listSiteNodes(2) {
			f.Nodes[nodeID-1].Stop()
		}
		for start := time.Now(); time.Since(start) < 7*time.Second; time.Sleep(100 * time.Millisecond) {
			f.writeRecords(writer, 1000)
		}
		groupIDs := map[uint32]bool{}
		for _, row := range f.listRows() {
			groupIDs[cluster.ExtentGroupID(row.Id)] = true
		}
		if len(groupIDs) > 3*preferredGroupCount {
			t.Errorf("the writer allocated extents in %d groups, expected at most %d", len(groupIDs), 3*preferredGroupCount)
		}
	})
}

func TestFailedStripesAreWrittenAgainInAnotherGroup(t *testing.T) {
	for name, breakDrive := range map[string]func(f *fixture, extentID uint64, slot int){
		"stopped": func(f *fixture, extentID uint64, slot int) { f.FindNode(extentID, slot).Stop() },
		"silent":  func(f *fixture, extentID uint64, slot int) { f.Network.Pause(f.FindNode(extentID, slot).ID) },
		"failed":  func(f *fixture, extentID uint64, slot int) { f.FindNode(extentID, slot).Memory.Fail() },
		"stalled": func(f *fixture, extentID uint64, slot int) {
			f.FindNode(extentID, slot).Throttled.SetSpeed(drivefs.Speed{SeekTime: 20 * time.Second})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 12, 2, func(t *testing.T, f *fixture) {
				writer := f.startWriter(writerConfig{})
				first := f.writeRecords(writer, 1000)[0]
				time.Sleep(time.Second)
				breakDrive(f, first.Locator.ExtentId, 1)
				breakDrive(f, first.Locator.ExtentId, 2)
				start := time.Now()
				records := f.writeRecords(writer, 1000, 2000, 200_000)
				if elapsed := time.Since(start); elapsed > 1500*time.Millisecond {
					t.Fatalf("failover took %v", elapsed)
				}
				for _, record := range records {
					extenttest.RequireEqual(t, "group", cluster.ExtentGroupID(record.Locator.ExtentId), 3-cluster.ExtentGroupID(first.Locator.ExtentId))
					extenttest.RequireEqual(t, "geometry", getGeometry(record), erasure.DefaultGeometry(12))
				}
				f.requireReadable(f.startReader(readerConfig{}), records...)
				time.Sleep(time.Second)
				extenttest.RequireEqual(t, "sealed length", f.getRow(first.Locator.ExtentId).BlockCount, first.Locator.UnitBlockCount)
			})
		})
	}
}

func TestSiteOutageUsesTwoSitesWithoutControlAndEndsWithIt(t *testing.T) {
	for _, width := range []int{12, 36} {
		t.Run(fmt.Sprint(width), func(t *testing.T) {
			runWithCluster(t, width, 1, func(t *testing.T, f *fixture) {
				writer := f.startWriter(writerConfig{})
				f.writeRecords(writer, 1000)
				resumeControl := f.table.Pause()
				f.Network.Isolate(f.listSiteNodes(1)...)
				record := f.writeRecordWithin(writer, 100_000, 1500*time.Millisecond)
				expected, err := erasure.TwoSiteGeometry(width, 1)
				extenttest.RequireNoError(t, err)
				extenttest.RequireEqual(t, "geometry", getGeometry(record), expected)
				for range 20 {
					f.writeRecordWithin(writer, 1000, oneRoundTrip)
					time.Sleep(time.Second)
				}

				resumeControl()
				f.Network.Heal()
				time.Sleep(6 * time.Second)
				extenttest.RequireEqual(t, "geometry after the outage", getGeometry(f.writeRecordWithin(writer, 1000, oneRoundTrip)), erasure.DefaultGeometry(width))
				row := f.getRow(record.Locator.ExtentId)
				extenttest.RequireEqual(t, "sealed geometry", erasure.Geometry(row.Geometry), expected)
				extenttest.RequireEqual(t, "missing slots", row.MissingSlots(), erasure.SlotSet{})

				f.Network.Isolate(append(f.listSiteNodes(0), f.Nodes[2].ID)...)
				f.requireReadable(f.startReader(readerConfig{}), record)
			})
		})
	}
}

func TestWritesAreRefusedBelowDurabilityRule(t *testing.T) {
	for name, isolated := range map[string][]uint32{
		"two sites":           {2, 5, 8, 11, 3, 6, 9, 12},
		"site and two drives": {2, 5, 8, 11, 3, 6},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
				writer := f.startWriter(writerConfig{})
				f.Network.Isolate(isolated...)
				_, err := f.startWrite(writer.NewUpload(), 1000)()
				extenttest.RequireError(t, err, extent.ErrUnavailable)
				f.Network.Heal()
				time.Sleep(5 * time.Second)
				f.writeRecords(writer, 1000)
			})
		})
	}
}

func TestFullDrivesSealExtentAndRefuseWritesUntilSpaceReturns(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		first := f.writeRecords(writer, 1000)[0]
		for _, node := range f.Nodes {
			node.Throttled.SetFull(true)
		}
		start := time.Now()
		_, err := f.startWrite(writer.NewUpload(), minBulkRecordSize-1)()
		extenttest.RequireError(t, err, extent.ErrNoSpace)
		if elapsed := time.Since(start); elapsed > time.Second {
			t.Fatalf("refusal took %v", elapsed)
		}
		extenttest.RequireEqual(t, "state", f.getRow(first.Locator.ExtentId).State, clusterpb.Extent_SEALED)
		for _, node := range f.Nodes {
			node.Throttled.SetFull(false)
		}
		time.Sleep(10 * time.Second)
		f.requireReadable(f.startReader(readerConfig{}), first, f.writeRecords(writer, 1000)[0])
	})
}

func TestStripeThatFullDrivesRefuseLeavesOnlyFilesOfEmptyExtents(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		for _, node := range f.Nodes[1:] {
			node.Throttled.SetFull(true)
		}
		// The unit for the one drive with space arrives after the others were refused.
		slow := f.Nodes[0]
		f.dependencies.Hook = func(point fault.Point) {
			switch point {
			case extent.PointBeforeAppend:
				f.setLatency(map[uint32]time.Duration{slow.ID: 200 * time.Millisecond})
			case extent.PointBeforeSeal:
				f.setLatency(nil)
			}
		}
		_, err := f.startWrite(f.startWriter(writerConfig{}).NewUpload(), 1000)()
		extenttest.RequireError(t, err, extent.ErrNoSpace)
		time.Sleep(5 * time.Second)
		files, err := f.Client.ListShardFiles(t.Context(), slow.Address(), 1)
		extenttest.RequireNoError(t, err)
		extenttest.RequireEqual(t, "files left for the quarantine", len(files) > 0, true)
		for _, file := range files {
			row, err := f.table.GetExtent(t.Context(), file.ExtentID)
			extenttest.RequireNoError(t, err)
			extenttest.RequireEqual(t, "state", row.State, clusterpb.Extent_SEALED)
			extenttest.RequireEqual(t, "sealed length", row.BlockCount, 0)
		}
	})
}

func TestWriteBesideOneFullSiteWaitsForABriefFaultOfAnother(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		for slot := range erasure.AllSlots(12).InSite(0).All() {
			f.updateDrive(f.Nodes[slot].Address().DriveID, func(entity *clusterpb.Drive) { entity.Full = true })
		}
		writer := f.startWriter(writerConfig{})
		f.writeRecords(writer, 1000)
		endTime := time.Now().Add(2 * time.Second)
		for slot := range erasure.AllSlots(12).InSite(1).All() {
			f.Nodes[slot].Memory.InjectErrors(func(operation drivefs.Operation, _ string) error {
				if operation == drivefs.OperationWrite && time.Now().Before(endTime) {
					return syscall.EMFILE
				}
				return nil
			})
		}
		_, err := f.startWrite(writer.NewUpload(), 1000)()
		extenttest.RequireNoError(t, err)
	})
}

func TestSparesDoNotHoldTheCollectorBackInFullCluster(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		f.writeRecords(writer, 1000)
		for _, node := range f.Nodes[:2] {
			f.updateDrive(node.Address().DriveID, func(entity *clusterpb.Drive) { entity.Full = true })
		}
		f.updateHeader(func(header *clusterpb.Header) { header.Epoch = 9 })
		time.Sleep(2 * cluster.Duration(f.Source.Map().Settings().ExtentMaxAgeMs))
		extenttest.RequireEqual(t, "minimum epoch", writer.MinimumEpoch(), 9)
	})
}

func TestExtentIsSealedAtSizeAndAge(t *testing.T) {
	runWithCluster(t, 12, 2, func(t *testing.T, f *fixture) {
		f.Source.UpdateSettings(func(settings *clusterpb.Settings) { settings.ExtentMaxBytes, settings.ExtentMaxAgeMs = 100_000, 60_000 })
		writer := f.startWriter(writerConfig{})
		recordCounts := map[uint64]int{}
		var last storedRecord
		for range 13 {
			last = f.writeRecordWithin(writer, 40_000, oneRoundTrip)
			recordCounts[last.Locator.ExtentId]++
		}
		extenttest.RequireEqual(t, "extent count", len(recordCounts), 5)
		time.Sleep(time.Second)
		for extentID := range recordCounts {
			extenttest.RequireEqual(t, "sealed", f.getRow(extentID).State == clusterpb.Extent_SEALED, extentID != last.Locator.ExtentId)
		}
		time.Sleep(time.Minute)
		extenttest.RequireEqual(t, "state after the maximum age", f.getRow(last.Locator.ExtentId).State, clusterpb.Extent_SEALED)
	})
}

func TestWritesContinueThroughControlElection(t *testing.T) {
	runWithCluster(t, 12, 2, func(t *testing.T, f *fixture) {
		f.Source.UpdateSettings(func(settings *clusterpb.Settings) { settings.ExtentMaxBytes = 100_000 })
		writer := f.startWriter(writerConfig{})
		resume := f.table.Pause()
		var records []storedRecord
		for range 20 {
			records = append(records, f.writeRecordWithin(writer, 40_000, oneRoundTrip))
			time.Sleep(500 * time.Millisecond)
		}
		resume()
		extenttest.RequireNoError(t, writer.Close(t.Context()))
		reader := f.startReader(readerConfig{})
		for _, record := range records {
			entries, err := f.scanExtent(reader, record.Locator.ExtentId)
			extenttest.RequireNoError(t, err)
			extenttest.RequireEqual(t, "record is inside the seal", containsEntry(entries, record.RecordEntry), true)
		}
	})
}

func TestWriterMovesToNewGenerationAfterSlotChange(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		first := f.writeRecords(writer, 1000)[0]
		f.replaceSlot(1, 3)
		second := f.writeRecordWithin(writer, 1000, time.Second)
		extenttest.RequireEqual(t, "generation", f.getRow(second.Locator.ExtentId).GroupGeneration, 2)
		time.Sleep(3 * time.Second)
		extenttest.RequireEqual(t, "missing slots", f.getRow(first.Locator.ExtentId).MissingSlots(), erasure.SlotSetOf(3))
		extenttest.RequireEqual(t, "valid slots", f.findValidSlots(f.Client, second.Locator), erasure.AllSlots(12))
	})
}

func TestLeaseHoldsEpochUntilReleaseAndIdleWriterDoesNot(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		upload := writer.NewUpload()
		_, err := f.startWrite(upload, 1000)()
		extenttest.RequireNoError(t, err)
		f.updateHeader(func(header *clusterpb.Header) { header.Epoch = 9 })
		time.Sleep(time.Hour)
		later, err := f.startWrite(upload, 1000)()
		extenttest.RequireNoError(t, err)
		extenttest.RequireEqual(t, "epoch of a new extent", f.getRow(later.Locator.ExtentId).Epoch, 9)
		extenttest.RequireEqual(t, "minimum epoch during the upload", writer.MinimumEpoch(), 1)
		epoch, err := upload.PrepareCommit(t.Context())
		extenttest.RequireNoError(t, err)
		extenttest.RequireEqual(t, "commit epoch", epoch, 1)
		upload.Release()
		upload.Release()
		extenttest.RequireEqual(t, "minimum epoch after the upload", writer.MinimumEpoch(), 9)

		f.updateHeader(func(header *clusterpb.Header) { header.Epoch = 20 })
		extenttest.RequireEqual(t, "minimum epoch with old spares", writer.MinimumEpoch(), 9)
		time.Sleep(cluster.Duration(f.Source.Map().Settings().ExtentMaxAgeMs))
		extenttest.RequireEqual(t, "minimum epoch when idle", writer.MinimumEpoch(), 20)
	})
}

func TestExtentsAtCollectableEpochAreNotUsed(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		f.writeRecords(writer, 1000)
		f.updateHeader(func(header *clusterpb.Header) { header.Epoch, header.CollectableEpoch = 3, 1 })
		extenttest.RequireEqual(t, "epoch", f.getRow(f.writeRecords(writer, 1000)[0].Locator.ExtentId).Epoch, 3)
	})
}

func TestPrepareCommitEvaluatesDurabilityAgainstCurrentMap(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		upload := f.startWriter(writerConfig{}).NewUpload()
		record, err := f.startWrite(upload, 1000)()
		extenttest.RequireNoError(t, err)
		time.Sleep(time.Second)
		f.updateDrive(f.Nodes[0].Address().DriveID, func(entity *clusterpb.Drive) { entity.State = clusterpb.Drive_FAILED })
		_, err = upload.PrepareCommit(t.Context())
		extenttest.RequireNoError(t, err)

		f.replaceSlot(1, 1)
		time.Sleep(time.Second)
		_, err = upload.PrepareCommit(t.Context())
		extenttest.RequireError(t, err, extent.ErrUnavailable)

		repaired := f.getRow(record.Locator.ExtentId)
		repaired.SetMissingSlots(erasure.SlotSet{})
		_, err = f.table.UpdateExtent(t.Context(), repaired)
		extenttest.RequireNoError(t, err)
		_, err = upload.PrepareCommit(t.Context())
		extenttest.RequireNoError(t, err)
	})
}

func TestPrepareCommitCountsDamageThatControlHasRecorded(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		f.updateHeader(func(header *clusterpb.Header) { header.Settings.ExtentMaxAgeMs = 2000 })
		upload := f.startWriter(writerConfig{}).NewUpload()
		record, err := f.startWrite(upload, 1000)()
		extenttest.RequireNoError(t, err)
		time.Sleep(5 * time.Second)
		prepareWithout := func(slots ...int) error {
			f.setMissingSlots(record.Locator.ExtentId, slots...)
			_, err := upload.PrepareCommit(t.Context())
			return err
		}
		extenttest.RequireNoError(t, prepareWithout(0))
		extenttest.RequireError(t, prepareWithout(0, 1), extent.ErrUnavailable)
		extenttest.RequireNoError(t, prepareWithout())
	})
}

func TestPrepareCommitCountsDamageInAnOpenExtentAndLeavesIt(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		upload := writer.NewUpload()
		record, err := f.startWrite(upload, 1000)()
		extenttest.RequireNoError(t, err)
		time.Sleep(200 * time.Millisecond)
		f.table.ReportDamage(record.Locator.ExtentId, erasure.SlotSetOf(0, 1))
		_, err = upload.PrepareCommit(t.Context())
		extenttest.RequireError(t, err, extent.ErrUnavailable)
		if next := f.writeRecords(writer, 1000)[0]; next.Locator.ExtentId == record.Locator.ExtentId {
			t.Errorf("the next record is in the damaged extent %#x", next.Locator.ExtentId)
		}
	})
}

func TestPrepareCommitAsksTheDrivesWhileControlIsSilent(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		upload := f.startWriter(writerConfig{}).NewUpload()
		record, err := f.startWrite(upload, 1000)()
		extenttest.RequireNoError(t, err)
		time.Sleep(5 * time.Second)
		defer f.table.Pause()()
		for slot, expected := range []error{nil, extent.ErrUnavailable} {
			f.flipBit(record.Locator.ExtentId, slot, record.Locator.StripeBlock)
			_, err = upload.PrepareCommit(t.Context())
			extenttest.RequireError(t, err, expected)
		}
	})
}

func TestPrepareCommitCountsDamageInASlotThatALaterStripeSkipped(t *testing.T) {
	// Before SkippedShards, the row has no acknowledged prefix, so the skipped slot counts as lost.
	for version, expected := range map[release.Version]error{release.Release040: extent.ErrUnavailable, release.SkippedShards: nil} {
		runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
			f.updateHeader(func(header *clusterpb.Header) {
				header.ClusterVersion, header.Settings.ExtentMaxAgeMs = uint32(version), 4000
			})
			writer := f.startWriter(writerConfig{})
			upload := writer.NewUpload()
			record, err := f.startWrite(upload, 1000)()
			extenttest.RequireNoError(t, err)
			extentID := record.Locator.ExtentId
			time.Sleep(time.Second)
			f.Nodes[7].Stop()
			f.writeRecords(writer, 1000)
			time.Sleep(10 * time.Second)
			extenttest.RequireEqual(t, "missing slots", f.getRow(extentID).MissingSlots(), erasure.SlotSetOf(7))
			f.table.ReportDamage(extentID, erasure.SlotSetOf(0))
			_, err = upload.PrepareCommit(t.Context())
			extenttest.RequireError(t, err, expected)
			f.table.ReportDamage(extentID, erasure.SlotSetOf(7))
			_, err = upload.PrepareCommit(t.Context())
			extenttest.RequireError(t, err, extent.ErrUnavailable)
		})
	}
}

func TestPrepareCommitCountsRecordedDamageAfterARepair(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		upload := f.startWriter(writerConfig{}).NewUpload()
		record, err := f.startWrite(upload, 1000)()
		extenttest.RequireNoError(t, err)
		time.Sleep(time.Second)
		f.replaceSlot(1, 0)
		f.replaceSlot(1, 1)
		time.Sleep(5 * time.Second)
		prepareWithout := func(slots ...int) error {
			f.setMissingSlots(record.Locator.ExtentId, slots...)
			_, err := upload.PrepareCommit(t.Context())
			return err
		}
		extenttest.RequireNoError(t, prepareWithout(2))
		extenttest.RequireError(t, prepareWithout(2, 3), extent.ErrUnavailable)
		extenttest.RequireError(t, prepareWithout(1, 2), extent.ErrUnavailable)
		extenttest.RequireNoError(t, prepareWithout())
	})
}

func TestCloseFailsUnacknowledgedRecords(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		wait := f.startWrite(writer.NewUpload(), 1000)
		extenttest.RequireNoError(t, writer.Close(t.Context()))
		_, err := wait()
		extenttest.RequireError(t, err, extent.ErrClosed)
		_, err = f.startWrite(writer.NewUpload(), 1000)()
		extenttest.RequireError(t, err, extent.ErrClosed)
	})
}

// A request that fails releases its memory reservation, so its records must not stay in memory.
func TestRecordsOfReleasedUploadsAreNotWritten(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		const uploadCount, recordSize = 200, minBulkRecordSize / 2
		writer := f.startWriter(writerConfig{})
		for range uploadCount {
			upload := writer.NewUpload()
			f.startWrite(upload, recordSize)
			upload.Release()
		}
		queuedBytes := writer.MeasureBacklog().QueuedBytes
		extenttest.RequireEqual(t, "queued bytes", queuedBytes, 0)

		record := f.writeRecords(writer, 1000)[0]
		f.requireReadable(f.startReader(readerConfig{}), record)
		if precedingBytes := int(record.Locator.StripeBlock) * drive.BlockPayloadSize * 6; precedingBytes > smallWindowBytes+format.MaxStripePayload {
			t.Fatalf("%d bytes of released uploads were written, expected at most one window", precedingBytes)
		}
	})
}

func TestRecordOfReleasedUploadIsNotWrittenAgainAfterFailover(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		// The recovery seal fences the open extent, so its next stripe fails over.
		_, err := seal.New(f.dependencies).Seal(t.Context(), f.writeRecords(writer, 100)[0].Locator.ExtentId)
		extenttest.RequireNoError(t, err)
		upload := writer.NewUpload()
		wait := f.startWrite(upload, 100)
		upload.Release()
		_, err = wait()
		extenttest.RequireError(t, err, extent.ErrClosed)
		extenttest.RequireEqual(t, "failover count", f.getCounter("tristore_extent_failovers_total"), 1)
	})
}
