// Package overload offers a development cluster twice the capacity of one resource, and checks that
// flow control keeps it useful. journal/flow-control.md states the conditions.
package overload

import (
	"context"
	"flag"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/test/harness"
)

// fullNodeCount nodes have every role, and the others are only gateways.
const fullNodeCount = devcluster.DefaultNodesPerSite * cluster.SiteCount

type options struct {
	devcluster.Options
	resource      string
	duration      time.Duration
	recovery      time.Duration
	loadFactor    float64
	peakGoodput   float64
	peakRate      float64
	processor     int
	writeLimit    int
	printTimeline bool
}

// Main parses the flags and runs the measurement.
func Main() {
	var o options
	harness.AddFlags(&o.Options, devcluster.DefaultNodesPerSite+1, 1)
	flag.StringVar(&o.resource, "resource", "", "resource to limit: cpu, link, drives, reads or range")
	flag.DurationVar(&o.duration, "duration", time.Minute, "length of the overload, in whole seconds")
	flag.DurationVar(&o.recovery, "recovery", 0, "length of a load of a third of the peak after the overload, which must meet the latency objective from 10s on")
	flag.Float64Var(&o.loadFactor, "load-factor", 2, "offered rate as a multiple of the peak")
	flag.Float64Var(&o.peakRate, "peak-rate", 0, "peak rate in place of a measured one, to offer two versions the same load; goodput is then not checked")
	flag.IntVar(&o.processor, "processor", 0, "the gateway's only processor, for -resource cpu")
	flag.IntVar(&o.writeLimit, "range-write-limit", 1000, "range_write_limit, for -resource range")
	flag.BoolVar(&o.printTimeline, "timeline", false, "print one line for each second of the overload")
	harness.RunMain(&o.Options, func(ctx context.Context) error { return run(ctx, o) })
}

func run(ctx context.Context, o options) error {
	if o.recovery != 0 && o.recovery <= maxRecoveryTime {
		return fmt.Errorf("-recovery is %v, expected 0 or more than %v", o.recovery, maxRecoveryTime)
	}
	o.MemoryLimit = memoryLimitBytes
	switch o.resource {
	case "cpu", "drives", "reads":
	case "link":
		o.NodeBandwidth = new(config.Size(linkBytesPerSecond))
	case "range":
		o.Settings = map[string]string{"range_write_limit": fmt.Sprint(o.writeLimit)}
		o.peakRate = float64(o.writeLimit)
		o.peakGoodput = o.peakRate
	default:
		return fmt.Errorf("-resource is %q, expected cpu, link, drives, reads or range", o.resource)
	}
	file, err := o.BuildConfig()
	if err != nil {
		return err
	}
	for index := fullNodeCount; index < len(file.Nodes); index++ {
		file.Nodes[index].Roles = []config.Role{config.RoleGateway}
		file.Nodes[index].Drives = nil
		file.Nodes[index].IndexDirectory = ""
	}
	if err := harness.WriteConfig(o.DataDirectory, file); err != nil {
		return err
	}
	o.NodesPerSite = 0 // The file defines the nodes.
	return harness.RunCluster(ctx, o.Options, func(c *harness.Cluster) error { return (&scenario{options: o, Cluster: c}).run(ctx) })
}
