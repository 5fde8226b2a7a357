package rebuild

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/bench"
	"github.com/tristore/tristore/internal/bench/result"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/test/harness"
)

const (
	shardReadBytesMetric = `tristore_extent_shard_read_bytes_total{class="client",origin="client"}`
	processorMetric      = "process_cpu_seconds_total"
	sentBytesMetric      = "tristore_s3_sent_bytes_total"

	// getsPerPut is the ratio of the main workload.
	getsPerPut = 27.0 / 65
	// saturatingConcurrency is the number of clients that measure the capacity.
	saturatingConcurrency = 1024
	capacityWindow        = 15 * time.Second
)

// loadResult describes one window of client load.
type loadResult struct {
	*result.Result
	// preloadLatencies has, by second, those of the GETs of objects from before the faults.
	preloadLatencies [][]time.Duration
}

// runClients sends a workload to the gateways of the two live sites.
func (s *scenario) runClients(ctx context.Context, name string, step bench.Step, maxBytes int64) (*result.Result, error) {
	nodes := s.listNodes(false)
	if name == preloadWorkload {
		nodes = nodes[:min(len(nodes), s.preloadGatewayCount)]
	}
	return s.RunLoad(ctx, harness.Load{Nodes: nodes, Workload: name, SizeScale: s.sizeScale, Step: step, MaxBytes: maxBytes})
}

// measureCapacity returns the PUT/s that a closed loop of the main workload reaches.
func (s *scenario) measureCapacity(ctx context.Context) (float64, error) {
	var measured *result.Result
	growth, duration, err := harness.MeasureMetrics(ctx, s.Describe().Nodes, func() (err error) {
		measured, err = s.runClients(ctx, "main", bench.Step{Concurrency: saturatingConcurrency, Duration: capacityWindow}, 0)
		return err
	})
	if err != nil {
		return 0, err
	}
	log.Printf("closed loop: %.1f cores busy", growth[processorMetric]/duration.Seconds())
	harness.LogLatencies("closed loop", measured, 0, capacityWindow)
	return harness.CountPuts(measured) / capacityWindow.Seconds(), nil
}

// runLoad runs the main workload for one window. That reads only its own objects, so as many GETs
// go to the preload. It returns nil without client load.
func (s *scenario) runLoad(ctx context.Context) (*loadResult, error) {
	if s.putRate == 0 {
		return nil, nil
	}
	var measured loadResult
	growth, duration, err := harness.MeasureMetrics(ctx, s.listNodes(false), func() (err error) {
		var reads errgroup.Group
		reads.Go(func() (err error) {
			measured.preloadLatencies, err = s.readPreload()
			return err
		})
		measured.Result, err = s.runClients(ctx, "main", bench.Step{Rate: s.putRate, Duration: s.window}, 0)
		return errors.Join(err, reads.Wait())
	})
	log.Printf("during the load: %.2f bytes read per byte returned, %.0f MB rebuilt, %.1f cores busy",
		growth[shardReadBytesMetric]/growth[sentBytesMetric], growth[writtenBytesMetric]/1e6, growth[processorMetric]/duration.Seconds())
	return &measured, err
}

// readPreload sends GETs in an open loop for one window, and returns their latencies by second.
func (s *scenario) readPreload() ([][]time.Duration, error) {
	client, err := s.NewS3Client(s.listNodes(false))
	if err != nil {
		return nil, err
	}
	defer client.Close()
	getsPerSecond := max(int(s.putRate*getsPerPut), 1)
	latencies := make([]time.Duration, getsPerSecond*int(s.window/time.Second))
	startTime := time.Now()
	var reads errgroup.Group
	for index := range latencies {
		key := s.preloadKeys[s.preloadReadCount%len(s.preloadKeys)]
		s.preloadReadCount++
		sendTime := startTime.Add(time.Duration(index) * time.Second / time.Duration(getsPerSecond))
		time.Sleep(time.Until(sendTime))
		reads.Go(func() error {
			if response := client.Get(key); response.Outcome != history.OK {
				return errors.Join(fmt.Errorf("GET %s has the outcome %v", key, response.Outcome), response.Err)
			}
			latencies[index] = time.Since(sendTime)
			return nil
		})
	}
	err = reads.Wait()
	return slices.Collect(slices.Chunk(latencies, getsPerSecond)), err
}

// logClients reports the small requests of the seconds from firstTime to endTime. Late ones miss the objective's limit.
func logClients(windows []*loadResult, firstTime, endTime time.Time) {
	totals := map[string]result.ClassSummary{}
	var preloadLatencies []time.Duration
	for _, window := range windows {
		firstSecond := max(int(firstTime.Sub(window.Start)/time.Second), 0)
		endSecond := min(int(endTime.Sub(window.Start)/time.Second)+1, len(window.Timeline), len(window.preloadLatencies))
		if firstSecond >= endSecond {
			continue
		}
		preloadLatencies = append(preloadLatencies, slices.Concat(window.preloadLatencies[firstSecond:endSecond]...)...)
		for _, class := range window.SummarizeStep(window.NewWindow(firstSecond, endSecond-firstSecond)).Classes {
			total := totals[class.Class]
			total.OfferedCount += class.OfferedCount
			total.SuccessCount += class.SuccessCount
			total.LateCount += class.LateCount
			total.P99Milliseconds = max(total.P99Milliseconds, class.P99Milliseconds)
			totals[class.Class] = total
		}
	}
	if len(preloadLatencies) == 0 {
		return
	}
	for _, class := range []string{result.SmallPut.String(), result.SmallGet.String()} {
		total := totals[class]
		log.Printf("%s: %d of %d succeeded, %d late; highest p99 of a window %.0f ms", class, total.SuccessCount, total.OfferedCount, total.LateCount, total.P99Milliseconds)
	}
	slices.Sort(preloadLatencies)
	log.Printf("GET of the preload: %d succeeded, p99 %d ms", len(preloadLatencies), preloadLatencies[len(preloadLatencies)*99/100].Milliseconds())
}
