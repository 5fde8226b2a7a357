// Package scale measures a cluster of many real processes on one Linux machine: its formation, its cost
// when idle and under the main job, and a site that is killed and restarted. It exits with status 1 if
// the history violates a promise, or if the outage marks a live node down or changes a placement group.
package scale

import (
	"context"
	"flag"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/test/harness"
)

type options struct {
	devcluster.Options
	indexNodesPerSite       int
	putRate                 float64
	sizeScale               float64
	window, restartInterval time.Duration
}

// Main parses the flags and runs the measurement.
func Main() {
	var o options
	harness.AddFlags(&o.Options, 50, 9)
	flag.IntVar(&o.indexNodesPerSite, "index-nodes-per-site", 13, "processes per site that also have the index and control roles")
	flag.Float64Var(&o.putRate, "rate", 100, "PUT/s of the main workload")
	flag.Float64Var(&o.sizeScale, "size-scale", 0.1, "factor applied to the sizes of the photo mix")
	flag.DurationVar(&o.window, "window", 15*time.Second, "duration of each measured period")
	flag.DurationVar(&o.restartInterval, "restart-interval", 30*time.Millisecond, "time between the starts of a site's processes, which share the processors with the other sites")
	harness.RunMain(&o.Options, func(ctx context.Context) error { return run(ctx, o) })
}

func run(ctx context.Context, o options) error {
	file, err := o.BuildConfig()
	if err != nil {
		return err
	}
	for index := o.indexNodesPerSite * placement.SiteCount; index < len(file.Nodes); index++ {
		member := &file.Nodes[index]
		member.Roles, member.IndexDirectory, member.MemoryLimit = []config.Role{config.RoleGateway, config.RoleStorage}, "", config.MinMemoryLimit
	}
	if err := harness.WriteConfig(o.DataDirectory, file); err != nil {
		return err
	}
	return harness.RunCluster(ctx, o.Options, func(c *harness.Cluster) error { return (&scenario{options: o, Cluster: c}).run(ctx) })
}
