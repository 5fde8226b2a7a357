package extent

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive/drivefs"
)

func drawPhotoSize(random *rand.Rand) int {
	low, high := 15_000_000, 50_000_000
	switch share := random.Float64(); {
	case share < 0.5:
		low, high = 4000, 28_000
	case share < 0.85:
		low, high = 40_000, 160_000
	case share < 0.98:
		low, high = 200_000, 600_000
	case share < 0.9995:
		low, high = 1_000_000, 4_000_000
	}
	return low + random.IntN(high-low)
}

// TestSimulateBatching prints one row of journal/stripe-batching.md, in virtual time. SCENARIO is
// "width groups writers rtt_ms seek_us MB/s PUT/s clients seconds"; clients is zero for an open loop.
func TestSimulateBatching(t *testing.T) {
	var width, groupCount, writerCount, roundTripMs, seekUs, megabytesPerSecond, rate, clientCount, seconds int
	if _, err := fmt.Sscan(os.Getenv("SCENARIO"), &width, &groupCount, &writerCount, &roundTripMs, &seekUs, &megabytesPerSecond, &rate, &clientCount, &seconds); err != nil {
		t.Skip("SCENARIO is not set")
	}
	runWithCluster(t, width, groupCount, func(t *testing.T, f *fixture) {
		roundTrip := time.Duration(roundTripMs) * time.Millisecond
		f.Network.SetLatency(func(from, to uint32) time.Duration {
			if from%3 == to%3 {
				return 100 * time.Microsecond
			}
			return roundTrip/2 + 100*time.Microsecond
		}, 0)
		registry := prometheus.NewRegistry()
		var writers []*Writer
		for index := range writerCount {
			dependencies := f.addClientNode(uint32(2000 + index))
			dependencies.Registerer = registry
			writers = append(writers, f.startWriter(WriterConfig{Dependencies: dependencies}))
			f.writeRecords(writers[index], 1, 1<<20+1)
			// Shift the table's rotation, so that the writers' open extents are spread over the groups.
			for len(f.listRows())%groupCount != (index+1)%groupCount {
				_, _ = f.table.AllocateExtents(t.Context(), cluster.AllocationRequest{})
			}
		}
		var mutex sync.Mutex
		syncCount := 0
		for _, node := range f.Nodes {
			node.Throttled.SetSpeed(drivefs.Speed{SeekTime: time.Duration(seekUs) * time.Microsecond, BytesPerSecond: int64(megabytesPerSecond) * 1e6})
			node.Memory.InjectErrors(func(operation drivefs.Operation, _ string) error {
				if operation == drivefs.OperationSync {
					mutex.Lock()
					syncCount++
					mutex.Unlock()
				}
				return nil
			})
		}
		var latencies []time.Duration
		putCount := 0
		put := func(writer *Writer, size int) {
			start, upload := time.Now(), writer.NewUpload()
			defer upload.Release()
			var pending []*PendingRecord
			for remaining := size; remaining > 0; remaining -= MaxRecordSize {
				data := buffer.Get(min(remaining, MaxRecordSize))
				pending = append(pending, upload.Append(Record{Owner{1, "key", 1}, data, Checksums{Chunks: make([]uint32, countChunks(len(data.Bytes)))}}))
				data.Release()
			}
			for _, record := range pending {
				if _, err := record.Wait(t.Context()); err != nil {
					t.Error(err)
				}
			}
			time.Sleep(roundTrip + time.Millisecond) // The index commit.
			mutex.Lock()
			defer mutex.Unlock()
			if putCount++; size <= 1<<20 {
				latencies = append(latencies, time.Since(start))
			}
		}
		var clients sync.WaitGroup
		end := time.Now().Add(time.Duration(seconds) * time.Second)
		for index := range clientCount {
			clients.Go(func() {
				for random := rand.New(rand.NewPCG(1, uint64(index))); time.Now().Before(end); {
					put(writers[random.IntN(writerCount)], drawPhotoSize(random))
				}
			})
		}
		for random := rand.New(rand.NewPCG(1, 2)); clientCount == 0 && time.Now().Before(end); {
			time.Sleep(time.Duration(random.ExpFloat64() * 1e9 / float64(rate)))
			writer, size := writers[random.IntN(writerCount)], drawPhotoSize(random)
			clients.Go(func() { put(writer, size) })
		}
		clients.Wait()
		slices.Sort(latencies)
		totals := map[string]float64{}
		families, _ := registry.Gather()
		for _, family := range families {
			totals[family.GetName()] = family.Metric[0].GetCounter().GetValue() + float64(family.Metric[0].GetHistogram().GetSampleCount())
		}
		fmt.Printf("RESULT put/s=%d p50=%.1f p99=%.1f N=%.1f syncs=%.2f x=%.3f\n", putCount/seconds, latencies[len(latencies)/2].Seconds()*1e3, latencies[len(latencies)*99/100].Seconds()*1e3,
			float64(putCount)/totals["tristore_extent_stripe_records"], float64(syncCount)/float64(putCount), totals["tristore_extent_unit_bytes_total"]/totals["tristore_extent_payload_bytes_total"])
	})
}
