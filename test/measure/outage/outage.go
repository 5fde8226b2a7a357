// Package outage runs a compressed month without a site on a development cluster of real processes.
//
// Under load, it adds a peak day, destroys drives and a voter, adds machines, patches every machine and erases
// objects. The site then returns or is replaced. At last it destroys another site and a drive, and reads every key.
// It prints each target with PASS or FAIL, and exits with status 1 if one fails. The defaults need 32 cores.
//
//	go run ./test/measure outage -executable /tmp/tristore -data-dir /dev/shm/outage -output-dir /tmp/outage -ending replace
package outage

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/test/harness"
)

const (
	absentSite      = "site3"
	absentSiteIndex = 2
	erasurePeriod   = 2 * time.Minute

	endingReturn  = "return"
	endingReplace = "replace"
)

type options struct {
	devcluster.Options
	ending, outputDirectory                        string
	dayLength, stepTimeout                         time.Duration
	dayCount, failedDriveCount, addedNodesPerSite  int
	repackGroupWidth, rangeWriteLimit              int
	putRate, peakRate, sizeScale, minRebuildMBPerS float64
	preloadSize                                    config.Size
}

// Main parses the flags and runs the measurement.
func Main() {
	var o options
	harness.AddFlags(&o.Options, 14, 9)
	*o.NodeBandwidth = 125e6
	flag.StringVar(&o.ending, "ending", endingReturn, "what happens to the site: return or replace")
	flag.StringVar(&o.outputDirectory, "output-dir", "", "directory to create for the nodes' logs and the clients' history")
	flag.DurationVar(&o.stepTimeout, "step-timeout", 10*time.Minute, "time after which a wait fails and the next step starts")
	flag.DurationVar(&o.dayLength, "day", 30*time.Second, "length of a day, in whole seconds")
	flag.IntVar(&o.dayCount, "days", 30, "days of the outage; it lasts longer if the operator's work does")
	flag.TextVar(&o.preloadSize, "preload", config.Size(10e9), "object bytes to write before the outage")
	flag.Float64Var(&o.putRate, "rate", 200, "PUT/s of the main workload")
	flag.Float64Var(&o.peakRate, "peak-rate", 4000, "PUT/s of the peak day")
	flag.Float64Var(&o.sizeScale, "size-scale", 0.1, "factor of the photos' sizes after the preload")
	flag.IntVar(&o.rangeWriteLimit, "range-write-limit", 400, "the setting range_write_limit")
	flag.IntVar(&o.repackGroupWidth, "repack-group-width", 144, "the setting repack_group_width")
	flag.IntVar(&o.failedDriveCount, "failed-drives", 5, "data drives to destroy")
	flag.IntVar(&o.addedNodesPerSite, "added-nodes-per-site", 2, "machines to add to each live site")
	flag.Float64Var(&o.minRebuildMBPerS, "min-rebuild-rate", 14, "MB/s that each live machine must read for a replaced site")
	flag.TextVar(&o.MemoryLimit, "memory-limit", config.Size(512<<20), "memory limit of each process")
	harness.RunMain(&o.Options, func(ctx context.Context) error { return run(ctx, o) })
}

func run(ctx context.Context, o options) error {
	if o.ending != endingReturn && o.ending != endingReplace {
		return fmt.Errorf("-ending is %q, expected %s or %s", o.ending, endingReturn, endingReplace)
	}
	o.Settings = map[string]string{
		"extent_max_age": "15s", "epoch_interval": "2s", "collection_interval": "3s", "quarantine_period": "10s", "repack_age": "30s",
		"erasure_period": erasurePeriod.String(), "checkpoint_period": "60s", "range_write_limit": strconv.Itoa(o.rangeWriteLimit),
		"repack_group_width": strconv.Itoa(o.repackGroupWidth),
	}
	// One file assigns the ports of all nodes that the run may add.
	layout := o.Layout
	layout.NodesPerSite += max(o.NodesPerSite, o.addedNodesPerSite)
	file, err := layout.BuildConfig()
	if err != nil {
		return err
	}
	s := &scenario{options: o}
	initialCount := o.NodesPerSite * placement.SiteCount
	for index, member := range file.Nodes[initialCount:] {
		if member.Site == absentSite && index/placement.SiteCount < o.NodesPerSite {
			s.replacementNodes = append(s.replacementNodes, member)
		} else if member.Site != absentSite && index/placement.SiteCount < o.addedNodesPerSite {
			s.addedNodes = append(s.addedNodes, member)
		}
	}
	file.Nodes = slices.Clip(file.Nodes[:initialCount])
	s.file = file
	if err := harness.WriteConfig(o.DataDirectory, file); err != nil {
		return err
	}
	o.BasePort = 0
	return harness.RunCluster(ctx, o.Options, func(c *harness.Cluster) error {
		s.Cluster = c
		return errors.Join(s.run(ctx), s.saveOutput())
	})
}
