package harness

import (
	"context"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/timing"
)

// ChangeSettings sets run-time settings by name, in the syntax of the cluster file.
func (c *Cluster) ChangeSettings(ctx context.Context, values map[string]string) error {
	return c.Control.ChangeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		header := m.Header.CloneVT()
		for name, value := range values {
			if err := config.SetSetting(header.Settings, name, value); err != nil {
				return nil, err
			}
		}
		return &clusterpb.MapUpdate{Header: header}, nil
	})
}

// SetDiskSpeed limits every drive of nodes. The zero speed removes the limit.
func (c *Cluster) SetDiskSpeed(ctx context.Context, nodes []devcluster.NodeDescription, speed drivefs.Speed) error {
	for _, member := range nodes {
		faults := node.Faults{Drives: map[string]node.DriveFault{}}
		for _, path := range member.Drives {
			faults.Drives[path] = node.DriveFault{SeekTimeMs: speed.SeekTime.Milliseconds(), BytesPerSecond: speed.BytesPerSecond}
		}
		if err := c.SetFaults(ctx, member.Name, faults); err != nil {
			return err
		}
	}
	return nil
}

// WaitUntilNoExtent returns when no class of extents matches.
func (c *Cluster) WaitUntilNoExtent(ctx context.Context, matches func(*clusterpb.ExtentClass) bool) error {
	for {
		status, err := c.Control.GetStatus(ctx)
		if err != nil || CountExtents(status.Groups, matches) == 0 {
			return err
		}
		timing.Sleep(ctx, 250*time.Millisecond)
	}
}

// CountExtents returns the extents with objects in the classes that match.
func CountExtents(summaries []*clusterpb.GroupSummary, matches func(*clusterpb.ExtentClass) bool) (extentCount uint64) {
	for _, summary := range summaries {
		for _, class := range summary.Classes {
			if class.BlockCount > 0 && !class.IsRecovery && matches(class) {
				extentCount += class.ExtentCount
			}
		}
	}
	return extentCount
}

// IsUnassessed matches the sealed extents that the collector has not measured.
func IsUnassessed(class *clusterpb.ExtentClass) bool {
	return cluster.IsSealedData(class) && class.RepackReason == clusterpb.RepackReason_UNASSESSED
}

// MayAwaitRepacking matches the sealed extents that are in the repacking backlog, or are not measured.
func MayAwaitRepacking(class *clusterpb.ExtentClass) bool {
	return IsUnassessed(class) || cluster.IsSealedData(class) && class.RepackReason >= clusterpb.RepackReason_PACK
}
