package aged

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/test/harness"
)

// targetExtentCount holds 100 billion objects.
const targetExtentCount = 16e6

// measureControl fills the extent table with rows that have no files, and times the snapshot that replaces a lost store of control.
func measureControl(ctx context.Context, c *harness.Cluster, extentCount int) error {
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	// No job may look for the files.
	if err := c.ChangeSettings(ctx, map[string]string{"collection_interval": "1h", "scrub_period": "8760h"}); err != nil {
		return err
	}
	status, err := c.Control.GetStatus(ctx)
	if err != nil {
		return err
	}
	startTime := time.Now()
	// Control seals the extents of a writer without heartbeats.
	if err := sealExtents(ctx, c, status.Nodes[0].LastHeartbeat.GetWriterId(), extentCount); err != nil {
		return err
	}
	log.Printf("sealed %d extents in %.0f s", extentCount, time.Since(startTime).Seconds())
	memberIndex := slices.IndexFunc(c.Config.Nodes, func(member config.Node) bool {
		return member.HasRole(config.RoleControl) && member.ID() != status.LeaderNodeId
	})
	member := c.Config.Nodes[memberIndex]
	directory := filepath.Join(member.IndexDirectory, node.ControlStoreDirectory)
	if err := errors.Join(c.StopNode(member.Name, syscall.SIGKILL), os.RemoveAll(directory), c.StartNode(member.Name)); err != nil {
		return err
	}
	c.Nodes = c.Describe().Nodes
	startTime = time.Now()
	if err := waitForControlReplica(ctx, c.Nodes[memberIndex]); err != nil {
		return err
	}
	seconds := time.Since(startTime).Seconds()
	log.Printf("an empty store of control has its rows after %.1f s, in %.0f MB of tables; at most %.0f s for 16 million extents",
		seconds, float64(sumTableBytes(directory))/1e6, seconds*max(1, targetExtentCount/float64(extentCount)))
	return measureSteps(ctx, c, []step{{"admin status", listingTarget, func(ctx context.Context) error {
		_, err := adminapi.GetStatus.Call(ctx, c.NewAdminClient(), adminapi.Empty{})
		return err
	}}}, 0)
}

func sealExtents(ctx context.Context, c *harness.Cluster, writerID uint64, extentCount int) error {
	const writerCount, allocationCount, blockCount = 1024, 16, 14_000
	writers, ctx := errgroup.WithContext(ctx)
	for range writerCount {
		writers.Go(func() error {
			for remainingCount := extentCount / writerCount; remainingCount > 0; {
				rows, err := c.Control.AllocateExtents(ctx, cluster.AllocationRequest{WriterID: writerID, Count: min(allocationCount, remainingCount)})
				remainingCount -= len(rows)
				for _, row := range rows {
					geometry := erasure.DefaultGeometry(len(c.Control.Map().Groups[cluster.ExtentGroupID(row.Id)].DriveIds))
					_, sealErr := c.Control.SealExtent(ctx, cluster.Seal{ExtentID: row.Id, Geometry: uint32(geometry), BlockCount: blockCount})
					err = errors.Join(err, sealErr)
				}
				if err != nil {
					return fmt.Errorf("add rows to the extent table: %w", err)
				}
			}
			return nil
		})
	}
	return writers.Wait()
}

func waitForControlReplica(ctx context.Context, member devcluster.NodeDescription) error {
	for timing.Sleep(ctx, 100*time.Millisecond) {
		totals, _ := harness.SumMetrics(ctx, []devcluster.NodeDescription{member}) // The node may not listen yet.
		if totals[`tristore_replication_replicas{store="control"}`] == 1 && totals[`tristore_replication_unverified_replicas{store="control"}`] == 0 {
			return nil
		}
	}
	return fmt.Errorf("node %s has no replica of control: %w", member.Name, ctx.Err())
}

func sumTableBytes(directory string) (byteCount int64) {
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, _ error) error { // A compaction can remove any file.
		if filepath.Ext(path) == ".sst" {
			if info, err := entry.Info(); err == nil {
				byteCount += info.Size()
			}
		}
		return nil
	})
	return byteCount
}
