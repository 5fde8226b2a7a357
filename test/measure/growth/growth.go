// Package growth measures rebalancing and draining under load, on a development cluster of real processes.
//
// Every drive is a tmpfs of its own, so the command runs in a mount namespace. It fills the cluster, adds
// nodes, and then drains one per site. It exits with status 1 if a drive's fill ends more than 10% from the mean, if
// a move lowers the margin of an extent, or if the history violates a promise.
//
//	go build -o /tmp/tristore ./cmd/tristore && go build -o /tmp/measure ./test/measure
//	unshare --map-root-user --mount /tmp/measure growth -executable /tmp/tristore -data-dir /dev/shm/growth
package growth

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/test/harness"
)

// servingNodesPerSite have every role. The others only store.
const servingNodesPerSite = 3

type options struct {
	devcluster.Options
	addedNodesPerSite           int
	driveBytes, addedDriveBytes int64
	fill, putRate               float64
}

// Main parses the flags and runs the measurement.
func Main() {
	var o options
	harness.AddFlags(&o.Options, 16, 3)
	flag.IntVar(&o.addedNodesPerSite, "added-nodes-per-site", 15, "processes to add in each site")
	flag.Int64Var(&o.driveBytes, "drive-bytes", 64<<20, "capacity of each drive")
	flag.Int64Var(&o.addedDriveBytes, "added-drive-bytes", 64<<20, "capacity of each added drive")
	flag.Float64Var(&o.fill, "fill", 0.6, "share of the capacity to fill before the growth")
	flag.Float64Var(&o.putRate, "rate", 30, "PUT/s of the main workload, at a tenth of its sizes, during the moves")
	harness.RunMain(&o.Options, func(ctx context.Context) error { return run(ctx, o) })
}

func run(ctx context.Context, o options) (err error) {
	// Small extents give each group about 60. A move leaves quarantined extents on the former drive.
	o.Settings = map[string]string{
		"extent_max_bytes": strconv.FormatInt(o.driveBytes/64, 10), "extent_max_age": "10s", "quarantine_period": "5s", "collection_interval": "10s",
	}
	layout := o.Layout
	layout.NodesPerSite += o.addedNodesPerSite
	grown, err := layout.BuildConfig()
	if err != nil {
		return err
	}
	initial := *grown
	initial.Nodes = grown.Nodes[:o.NodesPerSite*placement.SiteCount]
	var mounted []string
	defer func() { err = errors.Join(err, harness.RunCommand("umount", mounted...)) }()
	for index := range grown.Nodes {
		member, driveBytes := &grown.Nodes[index], o.driveBytes
		if index >= servingNodesPerSite*placement.SiteCount {
			member.Roles, member.IndexDirectory, member.S3Address = []config.Role{config.RoleStorage}, "", ""
		}
		if index >= len(initial.Nodes) {
			driveBytes = o.addedDriveBytes
		}
		for _, drive := range member.Drives {
			path := filepath.Join(o.DataDirectory, drive)
			if err := errors.Join(os.MkdirAll(path, 0o700), harness.RunCommand("mount", "-t", "tmpfs", "-o", fmt.Sprint("size=", driveBytes), "drive", path)); err != nil {
				return err
			}
			mounted = append(mounted, path)
		}
	}
	if err := harness.WriteConfig(o.DataDirectory, &initial); err != nil {
		return err
	}
	o.BasePort = 0 // The file's ports leave room for the added nodes.
	return harness.RunCluster(ctx, o.Options, func(c *harness.Cluster) error { return (&scenario{options: o, Cluster: c}).run(ctx, grown) })
}
