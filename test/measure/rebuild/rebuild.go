// Package rebuild measures a site outage during a rebuild, on a development cluster of real processes.
//
// It stores data in every placement group, starts a client load, deletes random drives of two sites,
// stops the processes of the third, follows the repair, and reads every object back with that site still
// stopped. It exits with status 1 if an object is unreadable or the history violates a promise.
package rebuild

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/test/harness"
)

// The orders of the two faults.
const (
	// timingAllSites only deletes the drives.
	timingAllSites = "all-sites"
	// timingAtOnce stops the site and deletes the drives in the same instant.
	timingAtOnce = "at-once"
	// timingMidRebuild stops the site once the first shards have been rebuilt.
	timingMidRebuild = "mid-rebuild"
	// timingDeferred is timingAtOnce with repair suspended for one window, which measures the clients
	// in the same outage without repair. Unless the drives are slowed, it also reads every object before any repair.
	timingDeferred = "deferred"
)

type options struct {
	devcluster.Options
	timing              string
	width, repackWidth  int
	failedDriveCount    int
	preloadBytes        int64
	extentBytes         int64
	putRate             float64
	loadShare           float64
	sizeScale           float64
	window              time.Duration
	diskSlowdown        int64
	preloadGatewayCount int
	seed                uint64
}

// Main parses the flags and runs the measurement.
func Main() {
	var o options
	harness.AddFlags(&o.Options, 12, 250)
	flag.StringVar(&o.timing, "timing", timingAtOnce, "all-sites, at-once, mid-rebuild or deferred")
	flag.IntVar(&o.width, "width", 36, "slots per placement group: 36 is 18+18, 12 is 6+6")
	flag.IntVar(&o.repackWidth, "repack-width", 0, "repack the preload into groups of 63, 96 or 144 slots before the faults; 0 does not repack")
	flag.IntVar(&o.failedDriveCount, "failed-drives", 150, "drives to delete")
	flag.Int64Var(&o.preloadBytes, "preload-bytes", 0, "object bytes to store before the faults; 0 stores until every group has data")
	flag.Int64Var(&o.extentBytes, "extent-bytes", smallExtentBytes, "extent size during the preload; small extents reach every group with few bytes")
	flag.Float64Var(&o.putRate, "rate", 1000, "PUT/s of the main workload during the faults; 0 is no client load")
	flag.Float64Var(&o.loadShare, "load-share", 0, "if positive, replace -rate by this share of the PUT/s that a closed loop reaches before the faults")
	flag.Float64Var(&o.sizeScale, "size-scale", 0.1, "factor applied to the sizes of the photo mix")
	flag.DurationVar(&o.window, "window", 10*time.Second, "duration of each period of client load; they repeat until the repair ends")
	flag.Int64Var(&o.diskSlowdown, "disk-slowdown", 0, "after the preload, make every drive this many times slower than a hard disk; 0 is no limit")
	flag.IntVar(&o.preloadGatewayCount, "preload-gateways", 24, "gateways that receive the preload; fewer write larger stripes")
	flag.Uint64Var(&o.seed, "seed", 1, "seed of the choice of drives")
	harness.RunMain(&o.Options, func(ctx context.Context) error { return run(ctx, o) })
}

func run(ctx context.Context, o options) error {
	if timings := []string{timingAllSites, timingAtOnce, timingMidRebuild, timingDeferred}; !slices.Contains(timings, o.timing) {
		return fmt.Errorf("-timing is %q, expected one of %q", o.timing, timings)
	}
	o.Settings = map[string]string{"group_width": strconv.Itoa(o.width), "extent_max_bytes": strconv.FormatInt(o.extentBytes, 10)}
	if o.repackWidth > 0 {
		maps.Copy(o.Settings, map[string]string{
			"repack_group_width": strconv.Itoa(o.repackWidth), "extent_max_age": "5s", "epoch_interval": "1s", "collection_interval": "2s", "quarantine_period": "2s",
		})
	}
	return harness.RunCluster(ctx, o.Options, func(c *harness.Cluster) error { return (&scenario{options: o, Cluster: c}).run(ctx) })
}
