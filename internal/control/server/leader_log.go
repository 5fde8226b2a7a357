package server

import (
	"fmt"
	"log/slog"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// logChange records the decisions in a committed change of the map previous.
func logChange(logger *slog.Logger, previous *cluster.Map, change *clusterpb.MapUpdate) {
	listNames := func(nodeIDs []uint32) []string {
		names := make([]string, len(nodeIDs))
		for index, nodeID := range nodeIDs {
			names[index] = previous.Nodes[nodeID].GetName()
		}
		return names
	}
	if change.Header != nil && !slices.Equal(change.Header.ControlNodes, previous.Header.ControlNodes) {
		logger.Info("control voters changed", "nodes", listNames(change.Header.ControlNodes))
	}
	for _, cell := range change.Cells {
		logger.Info("index cell changed", "cell", cell.Id, "nodes", listNames(cell.NodeIds))
	}
	for _, node := range change.Nodes {
		logger.Info("node changed", "name", node.Name, "down", node.Down, "partitioned", node.Partitioned, "address", node.Address)
	}
	for _, drive := range change.Drives {
		logger.Info("drive changed", "drive", formatDriveID(drive.Id), "name", previous.Nodes[drive.NodeId].GetName(),
			"path", drive.Path, "state", drive.State.String(), "full", drive.Full)
	}
	createdCount := 0
	for _, group := range change.Groups {
		old := previous.Groups[group.Id]
		if old == nil {
			createdCount++
			continue
		}
		for slot, driveID := range group.DriveIds {
			if driveID != old.DriveIds[slot] {
				logger.Info("slot replaced", "group", group.Id, "slot", slot, "old_drive", formatDriveID(old.DriveIds[slot]), "new_drive", formatDriveID(driveID))
			}
		}
	}
	if createdCount > 0 {
		logger.Info("placement groups created", "count", createdCount, "width", len(change.Groups[0].DriveIds))
	}
}

func formatDriveID(driveID uint64) string { return fmt.Sprintf("%016x", driveID) }
