package extent_test

import (
	"bytes"
	"math"
	"math/rand/v2"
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
	"github.com/tristore/tristore/internal/extent/packer"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/release"
)

func (f *fixture) setClusterVersion(version release.Version) {
	f.updateHeader(func(header *clusterpb.Header) { header.ClusterVersion = uint32(version) })
}

// writeThreeSiteReedSolomonStripe stores records in the geometry of release 0.2.0, which no writer selects any more.
func (f *fixture) writeThreeSiteReedSolomonStripe(width int, sizes ...int) (stored []storedRecord) {
	ctx := f.t.Context()
	rows, err := f.table.AllocateExtents(ctx, cluster.AllocationRequest{WriterID: 1, Count: 1})
	extenttest.RequireNoError(f.t, err)
	row := rows[0]
	geometry := erasure.DefaultGeometry(width).WithoutLocalParity()
	encoder, err := erasure.NewEncoder(geometry)
	extenttest.RequireNoError(f.t, err)
	var records []format.Record
	for _, size := range sizes {
		records = append(records, f.makeRecord(size))
	}
	header, entries := format.PlanStripe(row.Id, geometry, 0, records)
	units := format.EncodeStripe(encoder, header, entries, records)
	for index, record := range records {
		stored = append(stored, storedRecord{entries[index], bytes.Clone(record.Data.Bytes)})
		record.Data.Release()
	}
	appender := extent.Appender{
		Drives: f.Client, Class: drive.ClassClient, Timeout: time.Minute, StragglerTimeout: time.Minute,
		Geometry: geometry, Shards: extent.LocateShards(f.Source.Map(), row.Id), GroupGeneration: row.GroupGeneration,
	}
	_, err = appender.AppendStripe(ctx, 0, units, geometry.Slots())
	extenttest.RequireNoError(f.t, err)
	_, err = f.table.SealExtent(ctx, cluster.Seal{ExtentID: row.Id, Geometry: uint32(geometry), BlockCount: header.BlockCount})
	extenttest.RequireNoError(f.t, err)
	return stored
}

func TestThreeSiteReedSolomonIsReadableWithoutASiteAndADrive(t *testing.T) {
	for width, expectedGeometry := range map[int]string{12: "6+6 Reed-Solomon", 36: "18+18 Reed-Solomon"} {
		for site := range cluster.SiteCount {
			runWithCluster(t, width, 1, func(t *testing.T, f *fixture) {
				records := f.writeThreeSiteReedSolomonStripe(width, 100, 300_000, 20_000)
				extenttest.RequireEqual(t, "geometry", getGeometry(records[0]).String(), expectedGeometry)
				// Reed-Solomon tolerates a second drive too.
				f.Network.Isolate(append(f.listSiteNodes(site), f.Nodes[(site+1)%cluster.SiteCount].ID, f.Nodes[(site+2)%cluster.SiteCount].ID)...)
				f.requireReadable(f.startReader(readerConfig{}), records...)
			})
		}
	}
}

func TestOutageCodeHasFewerDataShardsIfTwoSlotsOfASiteAreSkipped(t *testing.T) {
	runWithCluster(t, 36, 1, func(t *testing.T, f *fixture) {
		for slot := range erasure.AllSlots(36).InSite(1).All() {
			f.markDrivesFailed([]drive.Address{f.Nodes[slot].Address()})
		}
		for index, expected := range []string{"10+14 without site 1", "9+15 without site 1"} {
			f.markDrivesFailed([]drive.Address{f.Nodes[3*index].Address()})
			extenttest.RequireEqual(t, "geometry", getGeometry(f.writeSealedRecords(1000)[0]).String(), expected)
		}
		f.setClusterVersion(release.ExtraMirroredParity - 1)
		extenttest.RequireEqual(t, "geometry before the upgrade", getGeometry(f.writeSealedRecords(1000)[0]).String(), "9+15 Reed-Solomon without site 1")
	})
}

func TestHedgeReadsTwoUnitsAndThenOtherSlots(t *testing.T) {
	runWithCluster(t, 36, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(100)[0]
		reader, counts := f.startReader(readerConfig{}), f.countDriveReads()
		f.Nodes[0].Throttled.SetSpeed(drivefs.Speed{SeekTime: 500 * time.Millisecond})
		f.requireReadableWithin(reader, record, 60*time.Millisecond)
		extenttest.RequireEqual(t, "sources of the hedge", findReadSlots(counts).Without(0), erasure.SlotSetOf(1, 2))
		f.Nodes[1].Throttled.SetSpeed(drivefs.Speed{SeekTime: 500 * time.Millisecond})
		f.requireReadableWithin(reader, record, 120*time.Millisecond)
	})
}

// packRecords stores records of the given sizes, in that order, as the only stripe of a sealed extent.
func (f *fixture) packRecords(width int, sizes ...int) (records []storedRecord) {
	ctx := f.t.Context()
	var inputs []format.Record
	var contents [][]byte
	for _, size := range sizes {
		input := f.makeRecord(size)
		inputs = append(inputs, input)
		contents = append(contents, bytes.Clone(input.Data.Bytes))
	}
	output, err := packer.New(f.dependencies, 1).Open(ctx, cluster.AllocationRequest{RepackWidth: width})
	extenttest.RequireNoError(f.t, err)
	defer output.Close(ctx)
	extenttest.RequireNoError(f.t, output.AppendStripe(ctx, inputs))
	extenttest.RequireNoError(f.t, output.Seal(ctx))
	extenttest.RequireNoError(f.t, output.Verify(ctx, func(entry format.RecordEntry, _ []byte) error {
		records = append(records, storedRecord{entry, contents[len(records)]})
		return nil
	}))
	return records
}

func TestWideHedgeWithoutTripleWaitsForSecondTimeout(t *testing.T) {
	runWithCluster(t, 63, 1, func(t *testing.T, f *fixture) {
		record := f.packRecords(63, 100)[0]
		reader, counts := f.startReader(readerConfig{}), f.countDriveReads()
		f.markDrivesFailed([]drive.Address{f.Nodes[1].Address()})
		f.Nodes[0].Throttled.SetSpeed(drivefs.Speed{SeekTime: 40 * time.Millisecond})
		f.requireReadable(reader, record)
		extenttest.RequireEqual(t, "slots read", findReadSlots(counts), erasure.SlotSetOf(0))
		f.Nodes[0].Throttled.SetSpeed(drivefs.Speed{SeekTime: 900 * time.Millisecond})
		f.requireReadableWithin(reader, record, 400*time.Millisecond)
	})
}

func TestHedgesWithoutTripleAreLimitedEvenIfTheyWin(t *testing.T) {
	runWithCluster(t, 36, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(100)[0]
		reader := f.startReader(readerConfig{})
		f.markDrivesFailed([]drive.Address{f.Nodes[1].Address()})
		f.Nodes[0].Throttled.SetSpeed(drivefs.Speed{SeekTime: 500 * time.Millisecond})
		for range maxWastedHedges {
			f.requireReadable(reader, record)
			time.Sleep(time.Second)
		}
		// Each hedge asks 21 slots, which costs as much as four wasted hedges.
		if count := f.getCounter("tristore_extent_hedged_reads_total"); count == 0 || count > maxWastedHedges/4 {
			t.Errorf("%v hedges, expected 1 to %d", count, maxWastedHedges/4)
		}
	})
}

func TestDegradedScanReadsTwoSlots(t *testing.T) {
	runWithCluster(t, 36, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(300_000)[0]
		f.Nodes[0].Stop()
		counts := f.countDriveReads()
		entries, err := f.scanExtent(f.startReader(readerConfig{Background: true}), record.Locator.ExtentId)
		extenttest.RequireNoError(t, err)
		extenttest.RequireEqual(t, "scan finds the record", containsEntry(entries, record.RecordEntry), true)
		extenttest.RequireEqual(t, "slots read", findReadSlots(counts), erasure.SlotSetOf(1, 2))
	})
}

// Data units 0 and 1 share a triple. The second record has the end of one and the start of the other.
func TestDegradedReadRequestsOnlyTheColumnsOfItsRecordOnce(t *testing.T) {
	for name, test := range map[string]struct {
		sizes       []int
		failedSlots erasure.SlotSet
		maxBytes    float64
	}{
		"overlapping columns from the triple": {[]int{10_000, 80_000, 810_000}, erasure.SlotSetOf(1), 2 * 52_000},
		"disjoint columns from k slots":       {[]int{51_000, 4000, 845_000}, erasure.SlotSetOf(0, 1), 18 * 3 * drive.BlockSize},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 36, 1, func(t *testing.T, f *fixture) {
				record := f.packRecords(36, test.sizes...)[1]
				for slot := range test.failedSlots.All() {
					f.markDrivesFailed([]drive.Address{f.Nodes[slot].Address()})
				}
				_, amplification := f.measureReads(f.startReader(readerConfig{}), []storedRecord{record})
				if byteCount := math.Round(amplification * float64(len(record.data))); byteCount > test.maxBytes {
					t.Errorf("%v bytes were requested, expected at most %v", byteCount, test.maxBytes)
				}
			})
		})
	}
}

// choosePhotoSize draws from the photo mix, without its objects above 1 MB.
func choosePhotoSize(random *rand.Rand) int {
	switch percentile := random.IntN(98); {
	case percentile < 50:
		return 4000 + random.IntN(24_000)
	case percentile < 85:
		return 40_000 + random.IntN(120_000)
	default:
		return 200_000 + random.IntN(400_000)
	}
}

// measureReads returns the drive requests per record, and the bytes requested per byte returned.
func (f *fixture) measureReads(reader *reader.Reader, records []storedRecord) (requestCount, amplification float64) {
	const requests, requestedBytes = "tristore_extent_shard_reads_total", "tristore_extent_shard_read_bytes_total"
	initialCount, initialBytes := f.getCounter(requests), f.getCounter(requestedBytes)
	byteCount := 0
	for _, record := range records {
		f.requireReadable(reader, record)
		byteCount += len(record.data)
	}
	return (f.getCounter(requests) - initialCount) / float64(len(records)), (f.getCounter(requestedBytes) - initialBytes) / float64(byteCount)
}

func TestReadAmplificationWithoutASite(t *testing.T) {
	const width = 36
	for _, recordsPerStripe := range []int{1, 20} {
		runWithCluster(t, width, 1, func(t *testing.T, f *fixture) {
			writer, random := f.startWriter(writerConfig{}), rand.New(rand.NewPCG(1, 2))
			var records []storedRecord
			for len(records) < 300 {
				sizes := make([]int, recordsPerStripe)
				for index := range sizes {
					sizes[index] = choosePhotoSize(random)
				}
				records = append(records, f.writeRecords(writer, sizes...)...)
			}
			extenttest.RequireNoError(t, writer.Close(t.Context()))
			reader := f.startReader(readerConfig{})
			healthyCount, healthyAmplification := f.measureReads(reader, records)
			for slot := range erasure.AllSlots(width).InSite(1).All() {
				f.markDrivesFailed([]drive.Address{f.Nodes[slot].Address()})
				f.Nodes[slot].Stop()
			}
			requestCount, amplification := f.measureReads(reader, records)
			t.Logf("%v, %d records at once: %.2f requests and %.2f bytes per byte; without a site %.2f and %.2f",
				getGeometry(records[0]), recordsPerStripe, healthyCount, healthyAmplification, requestCount, amplification)
			if amplification > 1.5 {
				t.Errorf("%.2f bytes read per byte, expected at most 1.5", amplification)
			}
			f.markSlotsRebuilding(erasure.SlotSetOf(3))
			_, rebuiltAmplification := f.measureReads(reader, records)
			t.Logf("%.2f with a slot whose rebuild has passed this extent", rebuiltAmplification)
			if rebuiltAmplification != amplification {
				t.Errorf("expected %.2f", amplification)
			}
			extenttest.RequireNoError(t, f.Client.Delete(t.Context(), drive.LocateShard(f.Source.Map(), records[0].Locator.ExtentId, 3)))
			_, absentAmplification := f.measureReads(reader, records)
			t.Logf("%.2f before that", absentAmplification)
			time.Sleep(time.Minute)
			extenttest.RequireEqual(t, "reported shards", f.getCounter("tristore_extent_damaged_shards_total"), 0)
		})
	}
}
