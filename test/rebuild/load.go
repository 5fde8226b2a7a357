package main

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
	var putCount int64
	for _, class := range measured.SummarizeStep(measured.NewWindow(0, int(capacityWindow/time.Second))).Classes {
		if class.Class == result.SmallPut.String() || class.Class == result.LargePut.String() {
			putCount += class.SuccessCount
		}
	}
	return float64(putCount) / capacityWindow.Seconds(), nil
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
	var timeline []int64
	for _, latencies := range measured.preloadLatencies {
		timeline = append(timeline, computePercentileMs(latencies, 99))
	}
	log.Printf("GET of the preload, p99 of each second in ms: %v", timeline)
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

func (r *loadResult) logLatencies(period string, first, end time.Duration) {
	harness.LogLatencies(period, r.Result, first, end)
	endSecond := min(int((end+time.Second-1)/time.Second), len(r.preloadLatencies))
	latencies := slices.Concat(r.preloadLatencies[min(int(first/time.Second), endSecond):endSecond]...)
	if len(latencies) > 0 {
		log.Printf("%s: GET of the preload: %d succeeded, p50 %d ms, p99 %d ms", period, len(latencies), computePercentileMs(latencies, 50), computePercentileMs(latencies, 99))
	}
}

func computePercentileMs(latencies []time.Duration, percent int) int64 {
	return slices.Sorted(slices.Values(latencies))[len(latencies)*percent/100].Milliseconds()
}
