package growth

import (
	"context"
	"fmt"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/timing"
)

// driveUsage describes the filesystems of the drives that are not draining.
type driveUsage struct {
	driveCount          int
	capacityBytes, fill float64
	// lowest and highest are the extreme relative deviations of a drive from fill.
	lowest, highest float64
	// excessBytes is the most that a drive holds beyond the sealed extents of its slots: open extents, and
	// the files of slots that are moving or have moved.
	excessBytes, copiedBytes float64
}

func (s *scenario) measureDrives(ctx context.Context) (usage driveUsage, err error) {
	status, err := s.Control.GetStatus(ctx)
	if err != nil {
		return usage, err
	}
	m := s.Control.Map()
	sealedBytes := map[uint64]float64{}
	for _, summary := range status.Groups {
		usage.copiedBytes += float64(summary.CopiedBlocks * drive.BlockSize)
		for _, driveID := range m.Groups[summary.GroupId].DriveIds {
			sealedBytes[driveID] += float64(cluster.CountSlotBlocks(summary) * drive.BlockSize)
		}
	}
	var fills []float64
	var totalBytes float64
	for _, entity := range m.Drives {
		volume, err := drivefs.OS(entity.Path).Stat(".")
		if err != nil {
			return usage, err
		}
		usedBytes := float64(volume.CapacityBytes - volume.AvailableBytes)
		if usage.excessBytes = max(usage.excessBytes, usedBytes-sealedBytes[entity.Id]); !schedule.IsDriveDraining(m, entity.Id) {
			totalBytes, usage.capacityBytes = totalBytes+usedBytes, usage.capacityBytes+float64(volume.CapacityBytes)
			fills = append(fills, usedBytes/float64(volume.CapacityBytes))
		}
	}
	usage.driveCount, usage.fill = len(fills), totalBytes/usage.capacityBytes
	for _, fill := range fills {
		usage.lowest, usage.highest = min(usage.lowest, fill/usage.fill-1), max(usage.highest, fill/usage.fill-1)
	}
	return usage, nil
}

// waitForCleanDrives waits until the extents are sealed, and the files of moved slots are deleted.
func (s *scenario) waitForCleanDrives(ctx context.Context) (driveUsage, error) {
	const metadataBytesPerDrive = 32 << 10
	ctx, cancel := context.WithTimeout(ctx, moveTimeout)
	defer cancel()
	for {
		usage, err := s.measureDrives(ctx)
		if err != nil || usage.excessBytes <= metadataBytesPerDrive {
			return usage, err
		}
		if !timing.Sleep(ctx, pollInterval) {
			return usage, fmt.Errorf("a drive still holds %.0f bytes beyond its sealed extents: %w", usage.excessBytes, ctx.Err())
		}
	}
}
