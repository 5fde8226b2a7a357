package rewrite

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

const (
	merge    = clusterpb.RepackReason_MERGE
	pack     = clusterpb.RepackReason_PACK
	reencode = clusterpb.RepackReason_REENCODE
	compact  = clusterpb.RepackReason_COMPACT
)

func TestSelectBatch(t *testing.T) {
	type sizes = map[clusterpb.RepackReason][]uint64
	for name, test := range map[string]struct {
		due       sizes
		isOverdue bool
		expected  []uint64
	}{
		"a partial output waits":              {sizes{pack: {10, 20}}, false, nil},
		"until an input is overdue":           {sizes{pack: {10, 20}}, true, []uint64{10, 20}},
		"a full output does not wait":         {sizes{pack: {40, 41, 42}}, false, []uint64{40, 41}},
		"re-encoding does not wait":           {sizes{reencode: {2}}, false, []uint64{2}},
		"one small extent stays":              {sizes{merge: {5}}, true, nil},
		"a much larger extent is not merged":  {sizes{merge: {40, 3}, pack: {2}}, true, []uint64{2, 3}},
		"extents of similar size are merged":  {sizes{merge: {40, 1, 30}}, true, []uint64{1, 30, 40}},
		"extents of distant sizes stay apart": {sizes{merge: {40, 1, 10}}, true, nil},
	} {
		var rows []*clusterpb.Extent
		for reason, byteCounts := range test.due {
			for index, byteCount := range byteCounts {
				rows = append(rows, &clusterpb.Extent{RepackReason: reason, RecordBytes: byteCount, SealedMs: int64(index)})
			}
		}
		var actual []uint64
		for _, row := range selectBatch(getBatchReason(rows[0].RepackReason), rows, 100, func(*clusterpb.Extent) bool { return test.isOverdue }).inputs {
			actual = append(actual, row.RecordBytes)
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the inputs have %v bytes, expected %v", name, actual, test.expected)
		}
	}
}

// One node's share of a year: a daily cycle around 160 PUT/s, and three days around 10,000 PUT/s. The node
// repacks at most 10 MB/s. docs/scaling.md uses the logged figures.
func TestYearOfDailyLoad(t *testing.T) {
	const step, day, objectBytes, repackBytesPerSecond = 10 * time.Minute, 24 * time.Hour, 160_000, 10e6
	settings := cluster.DefaultSettings()
	for _, test := range []struct{ share, maxCopyCount float64 }{{1.0 / 400, 1.1}, {1.0 / 4000, 3}, {1.0 / 40_000, 6}} {
		var rows []*clusterpb.Extent
		var storedBytes, copiedBytes, budgetBytes, settledCount float64
		var maxAge time.Duration
		for now := time.Duration(0); now < 365*day; now += step {
			putRate := 160.0
			if slices.Contains([]time.Duration{120, 357, 358}, now/day) {
				putRate = 10_000
			}
			byteCount := uint64(test.share * putRate * (1 + 0.8*math.Sin(2*math.Pi*now.Hours()/24)) * objectBytes * step.Seconds())
			storedBytes += float64(byteCount)
			for ; byteCount > 0; byteCount -= min(byteCount, settings.ExtentMaxBytes) {
				rows = append(rows, &clusterpb.Extent{RepackReason: pack, RecordBytes: min(byteCount, settings.ExtentMaxBytes), SealedMs: now.Milliseconds()})
			}
			getAgeMs := func(row *clusterpb.Extent) int64 { return now.Milliseconds() - row.SealedMs }
			for budgetBytes = min(budgetBytes, 0) + repackBytesPerSecond*step.Seconds(); budgetBytes > 0; {
				due := slices.DeleteFunc(slices.Clone(rows), func(row *clusterpb.Extent) bool { return getAgeMs(row) < settings.RepackAgeMs })
				batch := selectBatch(pack, due, settings.ExtentMaxBytes, func(row *clusterpb.Extent) bool { return getAgeMs(row) >= 2*settings.RepackAgeMs })
				if len(batch.inputs) == 0 {
					break
				}
				if oldest := batch.inputs[0]; oldest.RepackReason == pack {
					maxAge = max(maxAge, cluster.Duration(getAgeMs(oldest)))
				}
				rows = slices.DeleteFunc(rows, func(row *clusterpb.Extent) bool { return slices.Contains(batch.inputs, row) })
				copiedBytes += float64(batch.liveBytes)
				budgetBytes -= float64(batch.liveBytes)
				if batch.liveBytes < settings.ExtentMaxBytes/2 {
					rows = append(rows, &clusterpb.Extent{RepackReason: merge, RecordBytes: batch.liveBytes, SealedMs: now.Milliseconds()})
				} else {
					settledCount++
				}
			}
		}
		rowsPerGiB, copyCount := settledCount/storedBytes*(1<<30), copiedBytes/storedBytes
		t.Logf("%.0f GB: %.2f copies per byte, %.2f rows per GiB and %d more, repacked within %v", storedBytes/1e9, copyCount, rowsPerGiB, len(rows), maxAge)
		if rowsPerGiB > 2 || len(rows) > 100 || copyCount > test.maxCopyCount || maxAge > day {
			t.Errorf("a share of %g exceeds 2 rows per GiB and 100 more, %g copies per byte, or an age of one day", test.share, test.maxCopyCount)
		}
	}
}
