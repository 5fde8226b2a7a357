package repack

import (
	"context"
	"errors"
	"log"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/bench"
	"github.com/tristore/tristore/internal/bench/workload"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/test/harness"
)

// lightPutRate keeps every node yielding to clients, and occupies no drive or link.
const lightPutRate = 12

// measureRates packs all objects, and then rewrites the packed extents, as the erasure of clear-text objects does.
func (s *scenario) measureRates(ctx context.Context) error {
	err := errors.Join(s.SetDiskSpeed(ctx, s.nodes, drivefs.HardDiskSpeed()), s.measureRewrite(ctx, "packing", map[string]string{"repack_age": "1s"}),
		s.SetDiskSpeed(ctx, s.nodes, drivefs.Speed{}))
	if err != nil {
		return err
	}
	if err := errors.Join(s.waitUntilSettled(ctx), s.ChangeSettings(ctx, map[string]string{"repack_age": "6h"}), s.replaceObjects()); err != nil {
		return err
	}
	timing.Sleep(ctx, sealTime)
	return errors.Join(s.SetDiskSpeed(ctx, s.nodes, drivefs.HardDiskSpeed()), s.measureRewrite(ctx, "compaction", map[string]string{"compaction_garbage_percent": "1"}),
		s.SetDiskSpeed(ctx, s.nodes, drivefs.Speed{}))
}

// replaceObjects turns about 3% of the bytes into garbage. It writes objects again with the same contents, so the history stays valid.
func (s *scenario) replaceObjects() error {
	client, err := s.NewS3Client(s.nodes)
	if err != nil {
		return err
	}
	defer client.Close()
	var requests errgroup.Group
	requests.SetLimit(32)
	for _, key := range s.readKeys[:len(s.readKeys)/30] {
		requests.Go(func() error {
			response := client.Get(key)
			if response.Outcome == history.OK {
				response = client.Put(key, response.Version.Seed, response.Version.Size)
			}
			return response.Err
		})
	}
	return requests.Wait()
}

// measureRewrite applies settings under a light load, and logs the progress until nine tenths of the objects have moved.
func (s *scenario) measureRewrite(ctx context.Context, name string, settings map[string]string) error {
	var objectBytes float64
	for _, size := range s.objectSizes {
		objectBytes += float64(size)
	}
	loadContext, stopLoad := context.WithCancel(ctx)
	var load errgroup.Group
	defer func() {
		stopLoad()
		_ = load.Wait() // It ends with the cancellation.
	}()
	load.Go(func() error {
		sizes, err := workload.ParseSizes("1KB")
		if err == nil {
			_, err = s.RunLoad(loadContext, harness.Load{Nodes: s.nodes, Workload: "put", Sizes: sizes, SizeScale: 1, Step: bench.Step{Rate: lightPutRate, Duration: time.Hour}})
		}
		return err
	})
	initial, err := s.readRewrittenBytes(ctx)
	if err = errors.Join(err, s.ChangeSettings(ctx, settings)); err != nil {
		return err
	}
	startTime := time.Now()
	for timing.Sleep(ctx, time.Second) {
		nodeBytes, err := s.readRewrittenBytes(ctx)
		if err != nil {
			return err
		}
		var totalBytes, workerCount float64
		for index := range nodeBytes {
			nodeBytes[index] -= initial[index]
			totalBytes += nodeBytes[index]
			if nodeBytes[index] > objectBytes/100 {
				workerCount++
			}
		}
		if seconds := time.Since(startTime).Seconds(); totalBytes >= 0.9*objectBytes {
			meanBytes := totalBytes / float64(len(s.nodes))
			log.Printf("%s: %.0f MB in %.0f s on %.0f of %d nodes; %.2f MB/s per node; the busiest has %.2f MB/s, and %.2f times the mean share", name, totalBytes/1e6,
				seconds, workerCount, len(s.nodes), meanBytes/1e6/seconds, slices.Max(nodeBytes)/1e6/seconds, slices.Max(nodeBytes)/meanBytes)
			return nil
		}
	}
	return ctx.Err()
}

func (s *scenario) readRewrittenBytes(ctx context.Context) (nodeBytes []float64, err error) {
	for index := range s.nodes {
		metrics, err := harness.SumMetrics(ctx, s.nodes[index:index+1])
		if err != nil {
			return nil, err
		}
		nodeBytes = append(nodeBytes, metrics[rewrittenBytesMetric])
	}
	return nodeBytes, nil
}
