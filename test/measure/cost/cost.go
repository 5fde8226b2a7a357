// Package cost measures the CPU time that each role spends per PUT of the main job, with one process per
// role and machine, on one Linux machine. It exits with status 1 if the history violates a promise.
package cost

import (
	"context"
	"flag"
	"log"
	"time"

	"github.com/tristore/tristore/internal/bench"
	"github.com/tristore/tristore/internal/bench/result"
	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/test/harness"
)

type options struct {
	harness.RoleOptions
	putRatePerGateway, sizeScale float64
	workload, rangeWriteLimit    string
	pausesNode, pausesSite       bool
	starvesNode, killsNode       bool
	isVersioned                  bool
	idleWindow, warmUp, window   time.Duration
}

// Main parses the flags and runs the measurement.
func Main() {
	var o options
	o.AddFlags(1, 4, 14, 9)
	flag.Float64Var(&o.putRatePerGateway, "rate", 300, "PUT/s per gateway")
	flag.Float64Var(&o.sizeScale, "size-scale", 1, "factor of the object sizes")
	flag.StringVar(&o.rangeWriteLimit, "range-write-limit", "4000", "the setting range_write_limit")
	flag.StringVar(&o.workload, "workload", "main", "workload of tristore bench: main or put")
	flag.DurationVar(&o.idleWindow, "idle-window", 0, "duration of a measurement without load, which precedes the warm-up")
	flag.DurationVar(&o.warmUp, "warm-up", 4*time.Second, "duration of the load before the measurement")
	flag.DurationVar(&o.window, "window", 10*time.Second, "duration of the measured load")
	flag.BoolVar(&o.pausesNode, "pause-node", false, "repeat the load while the busiest index leader is paused for half of -window")
	flag.BoolVar(&o.pausesSite, "pause-site", false, "like -pause-node, for all index and storage processes of that leader's site")
	flag.BoolVar(&o.starvesNode, "starve-node", false, "like -pause-node, in pauses of 50 to 250 ms throughout -window")
	flag.BoolVar(&o.killsNode, "kill-node", false, "like -pause-node, but that leader is killed and started again")
	flag.BoolVar(&o.isVersioned, "versioning", false, "enable versioning on the bucket")
	harness.RunMain(&o.Options, func(ctx context.Context) error {
		o.Settings = map[string]string{"range_write_limit": o.rangeWriteLimit}
		return o.RunCluster(ctx, func(c *harness.Cluster) error { return o.measureCost(ctx, c) })
	})
}

func (o *options) measureCost(ctx context.Context, c *harness.Cluster) error {
	if o.isVersioned {
		if err := c.EnableVersioning(ctx); err != nil {
			return err
		}
	}
	if o.idleWindow > 0 {
		timing.Sleep(ctx, o.warmUp)
		usage, err := c.MeasureUsage(ctx, c.Describe().Nodes, func() error {
			timing.Sleep(ctx, o.idleWindow)
			return ctx.Err()
		})
		if err != nil {
			return err
		}
		usage.Log("idle second", o.idleWindow.Seconds())
	}
	load := harness.Load{Nodes: c.Describe().Nodes, Workload: o.workload, SizeScale: o.sizeScale, HasZipfReads: true}
	load.Step = bench.Step{Rate: o.putRatePerGateway * float64(o.GatewaysPerSite*placement.SiteCount), Duration: o.warmUp}
	if _, err := c.RunLoad(ctx, load); err != nil {
		return err
	}
	load.Step.Duration = o.window
	log.Printf("measuring %.0f PUT/s for %v", load.Step.Rate, o.window)
	var measured *result.Result
	usage, err := c.MeasureUsage(ctx, load.Nodes, func() (err error) {
		measured, err = c.RunLoad(ctx, load)
		return err
	})
	if err != nil {
		return err
	}
	usage.LogLoad(measured)
	if o.pausesNode || o.pausesSite || o.starvesNode || o.killsNode {
		if err := measurePause(ctx, c, load, func() error { return o.injectPause(ctx, c) }); err != nil {
			return err
		}
	}
	return c.CheckReadBack(ctx, load.Nodes)
}

func (o *options) injectPause(ctx context.Context, c *harness.Cluster) error {
	if o.starvesNode {
		return starveBusiestLeader(ctx, c, o.window)
	}
	if o.killsNode {
		return restartBusiestLeader(ctx, c, o.window)
	}
	return pauseBusiestLeader(ctx, c, o.pausesSite, o.window)
}
