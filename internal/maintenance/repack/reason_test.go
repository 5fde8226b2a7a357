package repack

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/bench/workload"
	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/format"
)

const (
	merge = clusterpb.RepackReason_MERGE
	pack  = clusterpb.RepackReason_PACK
)

// buildMap returns a map with one healthy group of each width, with IDs from 1.
func buildMap(t *testing.T, widths ...int) *cluster.Map {
	update := &clusterpb.MapUpdate{Version: 1, Header: &clusterpb.Header{Settings: cluster.DefaultSettings()}}
	for index, width := range widths {
		group := &clusterpb.Group{Id: uint32(index + 1)}
		for range width {
			group.DriveIds = append(group.DriveIds, uint64(len(update.Drives)))
			update.Drives = append(update.Drives, &clusterpb.Drive{Id: uint64(len(update.Drives))})
		}
		update.Groups = append(update.Groups, group)
	}
	clusterMap, err := cluster.NewEmptyMap().Apply(update)
	if err != nil {
		t.Fatal(err)
	}
	return clusterMap
}

var memoryLimits = []int64{int64(config.DefaultMemoryLimit), 300 << 20, int64(config.MinMemoryLimit)}

// The buffers of a stripe are counted by their capacity. They are all in use while it is encoded.
func TestStripeAndPlanFitTheirSharesOfMemory(t *testing.T) {
	measureBuffer := func(size int) int64 {
		allocated := buffer.Get(size)
		defer allocated.Release()
		return int64(cap(allocated.Bytes))
	}
	for _, memoryLimit := range memoryLimits {
		limits := ComputeLimits(memoryLimit)
		for _, recordSize := range []int{1<<10 + 1, 128<<10 + 1, 2<<20 + 1, format.MaxRecordSize} {
			var plan Plan
			for !plan.IsFull(64<<20, limits) {
				plan.AddRecord(format.RecordEntry{Locator: &clusterpb.Locator{Length: uint32(recordSize)}})
			}
			if int64(plan.planBytes) > memoryLimit/16+planBytesPerRecord {
				t.Errorf("a plan takes %d bytes, expected at most 1/16 of %d", plan.planBytes, memoryLimit)
			}
			for _, width := range []int{12, 36, 63, 96, 144} {
				geometry := erasure.DefaultGeometry(width)
				stripe := plan.records[:chooseStripeLength(plan.records, geometry, limits)]
				row, _ := describeOutput(&Plan{records: stripe}, geometry, limits)
				stripeBytes := int64(len(stripe))*measureBuffer(recordSize) + int64(width)*measureBuffer(int(row.BlockCount)*drive.BlockSize)
				if stripeBytes > memoryLimit/4 {
					t.Errorf("a stripe of width %d with records of %d bytes takes %d bytes, expected at most 1/4 of %d", width, recordSize, stripeBytes, memoryLimit)
				}
			}
		}
	}
}

func TestOutputIsNeverPackedAgain(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, width := range []int{12, 24, 36, 63, 96, 144} {
		clusterMap, geometry := buildMap(t, width), erasure.DefaultGeometry(width)
		for range 300 {
			var plan Plan
			maxSize := format.MaxRecordSize >> random.IntN(12)
			minSize := 1 + random.IntN(maxSize)
			for index := range 1 + random.IntN(1<<random.IntN(11)) {
				plan.AddRecord(format.RecordEntry{Owner: format.Owner{Key: fmt.Sprint(index)}, Locator: &clusterpb.Locator{Length: uint32(minSize + random.IntN(maxSize-minSize+1))}})
			}
			for _, writerMemory := range memoryLimits {
				row, contents := describeOutput(&plan, geometry, ComputeLimits(writerMemory))
				for _, memoryLimit := range memoryLimits {
					if reason := ChooseReason(clusterMap, row, contents, ComputeLimits(memoryLimit)); reason > merge && memoryLimit <= writerMemory {
						t.Fatalf("the output {%v} with geometry %v and memory_limit %d has the reason %v at memory_limit %d", row, geometry, writerMemory, reason, memoryLimit)
					}
				}
			}
		}
	}
}

func TestFullOutputOfPhotosHasLittlePadding(t *testing.T) {
	random, geometry := rand.New(rand.NewPCG(1, 2)), erasure.DefaultGeometry(96)
	var plan Plan
	for plan.recordBytes < 8<<30 {
		for _, sizes := range workload.PhotoSizes() {
			if random.Float64() < sizes.Share {
				for size := sizes.Minimum + random.Int64N(sizes.Maximum-sizes.Minimum); size > 0; size -= format.MaxRecordSize {
					plan.AddRecord(format.RecordEntry{Owner: format.Owner{Key: strings.Repeat("k", 64)}, Locator: &clusterpb.Locator{Length: uint32(min(size, format.MaxRecordSize))}})
				}
			}
		}
	}
	for memoryLimit, maxRatio := range map[config.Size]float64{config.DefaultMemoryLimit: 1.787, config.MinMemoryLimit: 1.81} {
		row, contents := describeOutput(&Plan{records: slices.Clone(plan.records)}, geometry, ComputeLimits(int64(memoryLimit)))
		ratio := float64(row.BlockCount) * drive.BlockSize * float64(geometry.Width()) / float64(plan.recordBytes)
		t.Logf("memory_limit %v: %.4f bytes per byte, %.2f reads per photo", memoryLimit, ratio, float64(contents.photoReadCount)/float64(contents.photoCount))
		if ratio > maxRatio {
			t.Errorf("with memory_limit %v, the output has %.4f bytes per byte, expected at most %v", memoryLimit, ratio, maxRatio)
		}
	}
}

var recordData [format.MaxRecordSize]byte

// describeOutput lays out the stripes of plan, without encoding them.
func describeOutput(plan *Plan, geometry erasure.Geometry, limits Limits) (*clusterpb.Extent, Contents) {
	row := &clusterpb.Extent{Geometry: uint32(geometry), RecordBytes: plan.recordBytes}
	var contents Contents
	for _, stripe := range plan.divideIntoStripes(geometry, limits) {
		var records []format.Record
		for _, record := range stripe {
			records = append(records, format.Record{Owner: record.Owner, Data: &buffer.Buffer{Bytes: recordData[:record.countBytes()]}})
		}
		header, entries := format.PlanStripe(1, geometry, row.BlockCount, records)
		row.BlockCount += header.BlockCount
		for _, entry := range entries {
			contents.AddRecord(entry, entry.Key)
		}
	}
	return row, contents
}
