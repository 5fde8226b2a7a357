// Package repack measures the space and the reads of objects before and after repacking, and the cost
// of repacking, on a development cluster of real processes. It exits with status 1 if an object is
// unreadable or the history violates a promise.
package repack

import (
	"context"
	"errors"
	"flag"
	"log"
	"strconv"
	"syscall"
	"time"

	"github.com/tristore/tristore/internal/bench"
	"github.com/tristore/tristore/internal/bench/workload"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/test/harness"
)

// sealTime exceeds extent_max_age below, and the time in which control notices an outage.
const sealTime = 12 * time.Second

type scenario struct {
	*harness.Cluster
	options                       devcluster.Options
	sizes                         string
	putRatePerGateway, clientRate float64
	writeDuration, window         time.Duration
	hasMultipartUploads           bool
	measuresRates                 bool

	nodes       []devcluster.NodeDescription
	objectSizes map[string]int64
	readKeys    []string // The objects of at most 1 MiB that were not read yet.
}

// Main parses the flags and runs the measurement.
func Main() {
	var s scenario
	harness.AddFlags(&s.options, 4, 3)
	flag.StringVar(&s.sizes, "size", "photo", "object sizes, as for tristore bench")
	flag.Float64Var(&s.putRatePerGateway, "rate", 3, "PUT/s per gateway")
	flag.DurationVar(&s.writeDuration, "duration", 2*time.Minute, "duration of the PUTs")
	flag.Float64Var(&s.clientRate, "client-rate", 0, "if positive, measure only the latency of the main workload at this many PUT/s, without and with repacking, at hard-disk speed")
	flag.DurationVar(&s.window, "window", 20*time.Second, "duration of each period of that workload")
	flag.BoolVar(&s.hasMultipartUploads, "multipart", true, "include that workload's objects of 15 to 50 MB; their random count in a period determines its GET p99")
	flag.BoolVar(&s.measuresRates, "rates", false, "measure only the rate and the share of each node in packing and in compaction, at hard-disk speed under a light load")
	extentSize := flag.String("extent-size", "1GiB", "the setting extent_max_bytes")
	repackWidth := flag.Int("repack-width", 0, "the setting repack_group_width")
	s.options.Settings = map[string]string{"extent_max_age": "10s", "epoch_interval": "1s", "collection_interval": "2s", "quarantine_period": "2s"}
	harness.RunMain(&s.options, func(ctx context.Context) error {
		s.options.Settings["repack_group_width"] = strconv.Itoa(*repackWidth)
		s.options.Settings["extent_max_bytes"] = *extentSize
		return harness.RunCluster(ctx, s.options, func(c *harness.Cluster) error {
			s.Cluster = c
			s.nodes = c.Describe().Nodes
			return s.runSteps(ctx)
		})
	})
}

func (s *scenario) runSteps(ctx context.Context) error {
	steps := []func(context.Context) error{s.writeObjects, s.logSpace, s.measureReads, s.measureRepacking, s.logSpace, s.measureReads, s.stopSite, s.measureReads}
	if s.clientRate > 0 {
		steps = []func(context.Context) error{s.writeObjects, s.measureClients}
	} else if s.measuresRates {
		steps = []func(context.Context) error{s.writeObjects, s.measureRates}
	}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return s.CheckReadBack(ctx, s.nodes)
}

func (s *scenario) writeObjects(ctx context.Context) error {
	sizes, err := workload.ParseSizes(s.sizes)
	if err != nil {
		return err
	}
	step := bench.Step{Rate: s.putRatePerGateway * float64(len(s.nodes)), Duration: s.writeDuration}
	if _, err := s.RunLoad(ctx, harness.Load{Nodes: s.nodes, Workload: "put", Sizes: sizes, SizeScale: 1, Step: step}); err != nil {
		return err
	}
	if s.objectSizes, err = s.ListWrittenSizes(); err != nil {
		return err
	}
	s.readKeys = harness.ListSmallKeys(s.objectSizes)
	timing.Sleep(ctx, sealTime)
	return s.WaitUntilNoExtent(ctx, harness.IsUnassessed)
}

func (s *scenario) startRepacking(ctx context.Context) error {
	return s.ChangeSettings(ctx, map[string]string{"repack_age": "1s"})
}

// measureRepacking includes the merges of outputs, and the collection of the inputs.
func (s *scenario) measureRepacking(ctx context.Context) error {
	const idleWindow = 5 * time.Second
	idle, _, err := harness.MeasureMetrics(ctx, s.nodes, func() error {
		timing.Sleep(ctx, idleWindow)
		return nil
	})
	if err != nil {
		return err
	}
	used, duration, err := harness.MeasureMetrics(ctx, s.nodes, func() error {
		return errors.Join(s.startRepacking(ctx), s.waitUntilSettled(ctx))
	})
	movedBytes := used[rewrittenBytesMetric]
	processorSeconds := used[processorMetric] - idle[processorMetric]*duration.Seconds()/idleWindow.Seconds()
	log.Printf("moved %.0f MB in %.0f s; %.1f CPU seconds per GB above idle; per byte, %.2f bytes read, %.2f written and %.2f sent between nodes",
		movedBytes/1e6, duration.Seconds(), processorSeconds/movedBytes*1e9, used[`tristore_drive_bytes_total{class="repack",direction="read"}`]/movedBytes,
		used[writtenBytesMetric]/movedBytes, used[`tristore_rpc_received_bytes_total{lane="scrub"}`]/movedBytes)
	return err
}

// waitUntilSettled returns once the inputs are deleted, and no merge of outputs has begun for three collection intervals.
func (s *scenario) waitUntilSettled(ctx context.Context) error {
	for {
		used, _, err := harness.MeasureMetrics(ctx, s.nodes, func() error {
			err := s.WaitUntilNoExtent(ctx, func(class *clusterpb.ExtentClass) bool {
				return harness.MayAwaitRepacking(class) || class.State == clusterpb.Extent_QUARANTINED
			})
			timing.Sleep(ctx, 6*time.Second)
			return err
		})
		if err != nil || used[writtenBytesMetric] == 0 {
			return err
		}
	}
}

func (s *scenario) measureClients(ctx context.Context) error {
	sizes := workload.PhotoSizes()
	if !s.hasMultipartUploads {
		lastIndex := len(sizes) - 1
		sizes[0].Share += sizes[lastIndex].Share
		sizes = sizes[:lastIndex]
	}
	runWindow := func(name string) error {
		used, duration, err := harness.MeasureMetrics(ctx, s.nodes, func() error {
			measured, err := s.RunLoad(ctx, harness.Load{Nodes: s.nodes, Workload: "main", Sizes: sizes, SizeScale: 1, Step: bench.Step{Rate: s.clientRate, Duration: s.window}})
			if err == nil {
				harness.LogLatencies(name, measured, 0, s.window)
			}
			return err
		})
		log.Printf("%s: the repacker wrote %.0f MB/s to the drives", name, used[writtenBytesMetric]/1e6/duration.Seconds())
		return err
	}
	return errors.Join(s.SetDiskSpeed(ctx, s.nodes, drivefs.HardDiskSpeed()), runWindow("without repacking"),
		s.startRepacking(ctx), runWindow("with repacking"), s.SetDiskSpeed(ctx, s.nodes, drivefs.Speed{}))
}

func (s *scenario) stopSite(ctx context.Context) error {
	sites := s.Config.SiteNames()
	s.nodes = s.ListSiteNodes(sites[:2]...)
	err := s.SignalNodes(s.ListSiteNodes(sites[2]), syscall.SIGKILL)
	log.Print("killed the third site")
	timing.Sleep(ctx, sealTime)
	return err
}
