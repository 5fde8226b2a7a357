package extent_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/release"
)

// countDriveReads counts the read operations of each node from now on.
func (f *fixture) countDriveReads() []atomic.Int64 {
	counts := make([]atomic.Int64, len(f.Nodes))
	for index, node := range f.Nodes {
		node.Memory.InjectErrors(func(operation drivefs.Operation, _ string) error {
			if operation == drivefs.OperationRead {
				counts[index].Add(1)
			}
			return nil
		})
	}
	return counts
}

func findReadSlots(counts []atomic.Int64) (slots erasure.SlotSet) {
	for slot := range counts {
		if counts[slot].Swap(0) > 0 {
			slots = slots.With(slot)
		}
	}
	return slots
}

func (f *fixture) requireReadableWithin(reader *reader.Reader, record storedRecord, limit time.Duration) {
	f.t.Helper()
	start := time.Now()
	f.requireReadable(reader, record)
	if elapsed := time.Since(start); elapsed > limit {
		f.t.Fatalf("read took %v, expected at most %v", elapsed, limit)
	}
}

func TestRangesAreExactWithAndWithoutDataSlots(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		records := f.writeSealedRecords(5, 3*format.ChunkSize, 500_000, 77)
		reader, random := f.startReader(readerConfig{}), rand.New(rand.NewPCG(1, 2))
		for _, stoppedSlot := range []int{11, 0, 2, 3, 8, 1} {
			f.Nodes[stoppedSlot].Stop()
			for range 40 {
				record := records[random.IntN(len(records))]
				offset := random.IntN(len(record.data))
				length := random.IntN(len(record.data) - offset + 1)
				data, err := reader.Read(t.Context(), record.Locator, offset, length)
				extenttest.RequireNoError(t, err)
				extenttest.RequireEqual(t, "range has the written bytes", bytes.Equal(data.Bytes, record.data[offset:offset+length]), true)
				data.Release()
			}
		}
		f.Nodes[4].Stop()
		_, err := reader.Read(t.Context(), records[2].Locator, 0, 500_000)
		extenttest.RequireError(t, err, extent.ErrUnavailable)
	})
}

func (f *fixture) markSlotsRebuilding(slots erasure.SlotSet) {
	group := f.Source.Map().Groups[1].CloneVT()
	group.SetRebuildingSlots(slots)
	f.Source.Update(&clusterpb.MapUpdate{Groups: []*clusterpb.Group{group}})
}

func TestRebuildingSlotsAreAskedOnlyIfTheOthersAreTooFew(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(1000)[0]
		reader := f.startReader(readerConfig{})
		f.requireReadable(reader, record)
		rebuilding := erasure.SlotSetOf(0, 1, 4, 5)
		f.markSlotsRebuilding(rebuilding)
		counts := f.countDriveReads()
		for range 10 {
			f.requireReadable(reader, record)
		}
		extenttest.RequireEqual(t, "rebuilding slots that were read", findReadSlots(counts).Intersect(rebuilding), erasure.SlotSet{})
		for _, slot := range []int{2, 3, 6, 7, 8} {
			f.Nodes[slot].Stop()
		}
		f.requireReadable(reader, record)
	})
}

func TestReadUsesOnlyNeededSlotsAndPrefersOwnSite(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(minBulkRecordSize - 1)[0]
		reader, counts := f.startReader(readerConfig{}), f.countDriveReads()
		f.requireReadable(reader, record)
		extenttest.RequireEqual(t, "slots of the whole record", findReadSlots(counts), getGeometry(record).DataSlots())
		readSlotOne := func() erasure.SlotSet {
			data, err := reader.Read(t.Context(), record.Locator, 3*format.ChunkSize+5, 10)
			extenttest.RequireNoError(t, err)
			data.Release()
			return findReadSlots(counts)
		}
		extenttest.RequireEqual(t, "slots of one chunk", readSlotOne(), erasure.SlotSetOf(1))
		f.Nodes[1].Stop()
		extenttest.RequireEqual(t, "local sources", readSlotOne(), erasure.SlotSetOf(0, 2))
		f.Nodes[2].Stop()
		sources := readSlotOne()
		extenttest.RequireEqual(t, "source count", sources.Count(), 6)
		extenttest.RequireEqual(t, "sources in the reader's site", sources.InSite(0).Count(), 4)
	})
}

func TestCorruptBlockIsDecodedAndReported(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(300_000)[0]
		f.flipBit(record.Locator.ExtentId, 5, 1)
		f.requireReadable(f.startReader(readerConfig{}), record)
		extenttest.RequireEqual(t, "missing slots", f.getRow(record.Locator.ExtentId).MissingSlots(), erasure.SlotSetOf(5))
	})
}

func TestMissingShardFileIsDecodedAndReported(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(300_000)[0]
		extenttest.RequireNoError(t, f.Client.Delete(t.Context(), f.locateShard(record.Locator.ExtentId, 7)))
		f.requireReadable(f.startReader(readerConfig{}), record)
		time.Sleep(absenceConfirmationDelay + time.Second)
		extenttest.RequireEqual(t, "missing slots", f.getRow(record.Locator.ExtentId).MissingSlots(), erasure.SlotSetOf(7))
	})
}

func TestMissingShardFileOfAnOpenExtentIsReported(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.writeRecords(f.startWriter(writerConfig{}), 300_000)[0]
		extentID := record.Locator.ExtentId
		time.Sleep(time.Second) // Every slot has its unit.
		extenttest.RequireNoError(t, f.FindNode(extentID, 7).Memory.Remove(drive.ShardFilePath(extentID, 7)))
		f.requireReadable(f.startReader(readerConfig{}), record)
		time.Sleep(absenceConfirmationDelay + maxSealWait + time.Second)
		extenttest.RequireEqual(t, "missing slots", f.getRow(extentID).MissingSlots(), erasure.SlotSetOf(7))
	})
}

func TestStragglerIsNotReportedAsDamage(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer, reader := f.startWriter(writerConfig{}), f.startReader(readerConfig{Dependencies: f.addClientNode(1001)})
		f.Network.PartitionOneWay([]uint32{1000}, []uint32{1})
		record := f.writeRecords(writer, 100)[0]
		f.requireReadable(reader, record)
		f.Network.Heal()
		time.Sleep(2*absenceConfirmationDelay + maxSealWait)
		extenttest.RequireEqual(t, "missing slots", f.getRow(record.Locator.ExtentId).MissingSlots(), erasure.SlotSet{})
	})
}

func TestWrongBytesUnderValidTrailersAreDecodedAndReported(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(300_000)[0]
		f.forgeBlock(record.Locator.ExtentId, 0, 0, 12) // In the header.
		f.forgeBlock(record.Locator.ExtentId, 1, 3, 500)
		f.forgeBlock(record.Locator.ExtentId, 6, 3, 500)
		reader := f.startReader(readerConfig{})
		f.requireReadable(reader, record)
		extenttest.RequireEqual(t, "missing slots", f.getRow(record.Locator.ExtentId).MissingSlots(), erasure.SlotSetOf(0, 1, 6))
		entries, err := f.scanExtent(reader, record.Locator.ExtentId)
		extenttest.RequireNoError(t, err)
		extenttest.RequireEqual(t, "scan finds the record", containsEntry(entries, record.RecordEntry), true)
	})
}

func TestDamageInEverySlotIsDecodedIfBlocksDiffer(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(400_000)[0]
		for slot := range 12 {
			f.flipBit(record.Locator.ExtentId, slot, uint32(slot))
		}
		f.requireReadable(f.startReader(readerConfig{}), record)
	})
}

func TestUndecodableBytesAreAnErrorAndOtherRangesStayReadable(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(minBulkRecordSize - 1)[0]
		for slot := range 7 {
			f.flipBit(record.Locator.ExtentId, slot, 30)
		}
		reader := f.startReader(readerConfig{})
		_, err := reader.Read(t.Context(), record.Locator, 0, len(record.data))
		extenttest.RequireError(t, err, format.ErrCorrupt)
		data, err := reader.Read(t.Context(), record.Locator, 0, 100)
		extenttest.RequireNoError(t, err)
		extenttest.RequireEqual(t, "first bytes are intact", bytes.Equal(data.Bytes, record.data[:100]), true)
	})
}

func TestLocatorOfAnotherRecordFailsVerification(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		records := f.writeSealedRecords(1000, 1000)
		records[0].Locator.ChecksumSeed = records[1].Locator.ChecksumSeed
		_, err := f.startReader(readerConfig{}).Read(t.Context(), records[0].Locator, 0, 1000)
		extenttest.RequireError(t, err, format.ErrCorrupt)
	})
}

func TestBytesChangedAfterChecksumAreNeverReturned(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.makeRecord(1000)
		record.Data.Bytes[5] ^= 1
		locator, err := f.startWriter(writerConfig{}).NewUpload().Append(record).Wait(t.Context())
		extenttest.RequireNoError(t, err)
		_, err = f.startReader(readerConfig{}).Read(t.Context(), locator, 900, 1)
		extenttest.RequireError(t, err, format.ErrCorrupt)
	})
}

func TestSlowDriveIsHedged(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(100)[0]
		reader := f.startReader(readerConfig{})
		f.Nodes[0].Throttled.SetSpeed(drivefs.Speed{SeekTime: 500 * time.Millisecond})
		for range 3 * maxWastedHedges {
			f.requireReadableWithin(reader, record, 100*time.Millisecond)
		}
	})
}

func TestHedgeDoesNotWaitForASecondSlowDrive(t *testing.T) {
	runWithCluster(t, 36, 1, func(t *testing.T, f *fixture) {
		f.setClusterVersion(release.Baseline)
		for slot := range erasure.AllSlots(36).InSite(1).With(30).With(33).All() {
			f.markDrivesFailed([]drive.Address{f.Nodes[slot].Address()})
		}
		record := f.writeSealedRecords(100)[0]
		extenttest.RequireEqual(t, "geometry", getGeometry(record).String(), "9+15 Reed-Solomon without site 1")
		reader := f.startReader(readerConfig{})
		for _, node := range []int{0, 3} { // Both are in the reader's site, whose slots a hedge asks first.
			f.Nodes[node].Throttled.SetSpeed(drivefs.Speed{SeekTime: 500 * time.Millisecond})
		}
		for range maxWastedHedges {
			f.requireReadableWithin(reader, record, 60*time.Millisecond)
		}
	})
}

func TestOnlyOutliersAreHedgedWhileAllDrivesAreSlow(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		var records []storedRecord
		writer := f.startWriter(writerConfig{})
		for range 400 { // Each has a stripe of its own, and so starts in slot 0.
			records = append(records, f.writeRecords(writer, 30_000)...)
		}
		extenttest.RequireNoError(t, writer.Close(t.Context()))
		reader := f.startReader(readerConfig{})
		f.setDriveSpeed(drivefs.Speed{SeekTime: 200 * time.Millisecond})
		f.requireReadable(reader, records[:100]...)
		initialHedgeCount := f.getCounter("tristore_extent_hedged_reads_total")
		var reads sync.WaitGroup
		latencies := make([]time.Duration, 20)
		for index, record := range records[380:] { // They queue on one drive, for up to 2 s.
			reads.Go(func() {
				startTime := time.Now()
				f.requireReadable(reader, record)
				latencies[index] = time.Since(startTime)
			})
			time.Sleep(100 * time.Millisecond)
			if index == 15 { // No read has waited for a second yet.
				extenttest.RequireEqual(t, "hedge count", f.getCounter("tristore_extent_hedged_reads_total"), initialHedgeCount)
			}
		}
		reads.Wait()
		outliers := slices.DeleteFunc(latencies, func(latency time.Duration) bool { return latency < flow.DefaultConfig().Hedging.MaxDelay })
		hedgeCount := int(f.getCounter("tristore_extent_hedged_reads_total") - initialHedgeCount)
		if hedgeCount == 0 || hedgeCount > len(outliers) {
			t.Fatalf("%d hedges, expected some, and at most one for each of the %d outliers", hedgeCount, len(outliers))
		}
	})
}

func TestFastestRemoteReadShowsTheDistanceBetweenSites(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record, reader := f.writeSealedRecords(300_000)[0], f.startReader(readerConfig{})
		f.requireReadable(reader, record)
		extenttest.RequireEqual(t, "drives of the own site do not count", reader.FastestRemoteRead() >= siteRoundTrip, true)
		for _, latency := range []time.Duration{time.Millisecond, siteRoundTrip} {
			f.Network.SetLatency(func(_, _ uint32) time.Duration { return latency }, 0)
			f.requireReadable(reader, record)
			extenttest.RequireEqual(t, "fastest remote read", reader.FastestRemoteRead(), 2*time.Millisecond)
		}
	})
}

func TestReadsAvoidSilentSiteAfterOneSecond(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(300_000)[0]
		reader := f.startReader(readerConfig{})
		f.requireReadable(reader, record)
		f.Network.Isolate(f.listSiteNodes(1)...)
		f.requireReadableWithin(reader, record, 500*time.Millisecond)
		time.Sleep(1500 * time.Millisecond)
		for range 20 {
			f.requireReadable(reader, record)
		}
		time.Sleep(1500 * time.Millisecond)
		f.requireReadableWithin(reader, record, oneRoundTrip)
	})
}

func TestReadOfDeletedExtentFails(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(100)[0]
		row, reader := f.getRow(record.Locator.ExtentId), f.startReader(readerConfig{})
		for slot := range 12 {
			extenttest.RequireNoError(t, f.Client.Delete(t.Context(), f.locateShard(row.Id, slot)))
		}
		_, err := reader.Read(t.Context(), record.Locator, 0, 100)
		extenttest.RequireError(t, err, format.ErrCorrupt)
		extenttest.RequireNoError(t, f.table.DeleteExtent(t.Context(), row))
		_, err = reader.Read(t.Context(), record.Locator, 0, 100)
		extenttest.RequireError(t, err, extent.ErrExtentDeleted)
		extenttest.RequireError(t, reader.ScanExtent(t.Context(), row, func(format.RecordEntry) error { return nil }), extent.ErrExtentDeleted)
	})
}

// staleSource serves an empty map until it is refreshed.
type staleSource struct {
	cluster.Source
	isRefreshed atomic.Bool
}

func (s *staleSource) Map() *cluster.Map {
	if s.isRefreshed.Load() {
		return s.Source.Map()
	}
	return cluster.NewEmptyMap()
}

func (s *staleSource) RefreshMap(context.Context) (*cluster.Map, error) {
	s.isRefreshed.Store(true)
	return s.Map(), nil
}

func TestStaleMapIsRefreshed(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record, dependencies := f.writeSealedRecords(100_000)[0], f.dependencies
		dependencies.Source = &staleSource{Source: f.Source}
		f.requireReadable(f.startReader(readerConfig{Dependencies: dependencies}), record)
	})
}

func TestCacheKeepsRecentRecordsWithinItsCapacity(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		records := f.writeSealedRecords(format.ChunkSize, format.ChunkSize, format.ChunkSize)
		reader := f.startReader(readerConfig{CacheBytes: 2*format.ChunkSize + 1000})
		held, err := reader.Read(t.Context(), records[1].Locator, 0, format.ChunkSize)
		extenttest.RequireNoError(t, err)
		f.requireReadable(reader, records[0], records[1], records[0], records[2])
		counts := f.countDriveReads()
		f.requireReadable(reader, records[0], records[2])
		extenttest.RequireEqual(t, "slots read for cached records", findReadSlots(counts), erasure.SlotSet{})
		f.requireReadable(reader, records[1])
		extenttest.RequireEqual(t, "the evicted record is read again", !findReadSlots(counts).IsEmpty(), true)
		extenttest.RequireEqual(t, "held bytes survive eviction", bytes.Equal(held.Bytes, records[1].data), true)
	})
}

func TestScanListsEveryRecordOrFails(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		var expected []format.RecordEntry
		for _, sizes := range [][]int{{1}, slices.Repeat([]int{3}, 500), slices.Repeat([]int{minBulkRecordSize - 1}, 4), {9000}, {50_000, 50_000}} {
			for _, record := range f.writeRecords(writer, sizes...) {
				expected = append(expected, record.RecordEntry)
			}
		}
		extentID, reader := expected[0].Locator.ExtentId, f.startReader(readerConfig{Background: true})
		if _, err := f.scanExtent(reader, extentID); err == nil || !strings.Contains(err.Error(), "not sealed") {
			t.Fatalf("scan of an open extent returned %v", err)
		}
		extenttest.RequireNoError(t, writer.Close(t.Context()))
		requireCompleteScan := func() {
			t.Helper()
			entries, err := f.scanExtent(reader, extentID)
			extenttest.RequireNoError(t, err)
			extenttest.RequireEqual(t, "entries equal the written records", slices.EqualFunc(entries, expected, func(a, b format.RecordEntry) bool { return containsEntry([]format.RecordEntry{a}, b) }), true)
		}
		requireCompleteScan()
		f.Network.Isolate(append(f.listSiteNodes(0), f.Nodes[1].ID)...)
		requireCompleteScan()
		f.Network.Heal()
		time.Sleep(5 * time.Second)

		for slot := range 7 {
			f.flipBit(extentID, slot, expected[len(expected)-1].Locator.StripeBlock)
		}
		_, err := f.scanExtent(reader, extentID)
		extenttest.RequireError(t, err, format.ErrCorrupt)
	})
}

func TestScanOfLargeStripesReadsLittle(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		extentID := f.writeSealedRecords(format.MaxRecordSize, format.MaxRecordSize, format.MaxRecordSize)[0].Locator.ExtentId
		for slot := range 12 { // Any read beyond the first blocks of a unit would now fail.
			for stripeBlock := uint32(0); stripeBlock < f.getRow(extentID).BlockCount; stripeBlock += f.getRow(extentID).BlockCount / 3 {
				f.flipBit(extentID, slot, stripeBlock+headerReadAheadBlocks)
			}
		}
		counts := f.countDriveReads()
		entries, err := f.scanExtent(f.startReader(readerConfig{Background: true}), extentID)
		extenttest.RequireNoError(t, err)
		extenttest.RequireEqual(t, "entry count", len(entries), 3)
		extenttest.RequireEqual(t, "slots read", findReadSlots(counts), erasure.SlotSetOf(0))
	})
}

func TestScanFailsIfStripesDoNotEndAtSealedLength(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		row, reader := f.getRow(f.writeSealedRecords(100_000)[0].Locator.ExtentId), f.startReader(readerConfig{})
		for _, blockCount := range []uint32{row.BlockCount - 1, row.BlockCount + 1} {
			changed := &clusterpb.Extent{Id: row.Id, State: row.State, Geometry: row.Geometry, BlockCount: blockCount}
			extenttest.RequireError(t, reader.ScanExtent(t.Context(), changed, func(format.RecordEntry) error { return nil }), format.ErrCorrupt)
		}
	})
}

func TestMisdirectedBlockIsNotReturned(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(300_000)[0]
		file, err := f.Nodes[3].Memory.Open(drive.ShardFilePath(record.Locator.ExtentId, 3), drivefs.ModeWrite)
		extenttest.RequireNoError(t, err)
		block := make([]byte, drive.BlockSize)
		_, err = file.ReadAt(block, drive.BlockSize)
		extenttest.RequireNoError(t, err)
		extenttest.RequireNoError(t, file.WriteAt([][]byte{block}, 2*drive.BlockSize))
		f.requireReadable(f.startReader(readerConfig{}), record)
		extenttest.RequireEqual(t, "missing slots", f.getRow(record.Locator.ExtentId).MissingSlots(), erasure.SlotSetOf(3))
	})
}
