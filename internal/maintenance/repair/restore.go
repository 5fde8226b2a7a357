package repair

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/rpc"
)

// findFirstNeededBlock returns the block from which the extent may be undecodable, or impossible to seal, without
// the shards that remain on drives whose slots were replaced while they were absent. It returns math.MaxUint32 if there is none.
func findFirstNeededBlock(clusterMap *cluster.Map, row *clusterpb.Extent) uint32 {
	online := clusterMap.FindOnlineSlots(clusterMap.Groups[cluster.ExtentGroupID(row.Id)])
	switch {
	case cluster.IsRebuiltByRepair(row) && (row.Unrecoverable || len(row.SalvagedShards) > 0 || erasure.Geometry(row.Geometry).Margin(online.Subtract(row.MissingSlots())) < 0):
		return 0
	case row.State == clusterpb.Extent_OPEN:
		return row.BlockCount // Repair rebuilds the blocks of a provisional seal.
	default:
		return math.MaxUint32
	}
}

// restoreNeededBlocks restores the blocks of a former drive's file without which the extent of row may be undecodable.
// They may complete a stripe that was lost.
func (s *Service) restoreNeededBlocks(ctx context.Context, clusterMap *cluster.Map, row *clusterpb.Extent, former drive.Shard, blockCount uint32) error {
	current := drive.LocateShard(clusterMap, row.Id, former.Slot)
	if !clusterMap.IsDriveOnline(current.DriveID) {
		return nil
	}
	hasWritten, err := s.restoreShard(ctx, drive.ClassRepairCritical, former, current, findFirstNeededBlock(clusterMap, row), blockCount)
	if hasWritten {
		err = errors.Join(err, cluster.RetrySalvagedSlots(ctx, s.config.Table, row, row.SalvagedSlots()))
	}
	return err
}

// restoreShard copies the valid blocks of a former drive's file, from firstBlock on, that the slot's current drive
// lacks. Readers, the sealer and rebuilds then find them, because they use any valid block.
func (s *Service) restoreShard(ctx context.Context, class drive.Class, former, current drive.Shard, firstBlock, blockCount uint32) (hasWritten bool, err error) {
	for start := firstBlock; start < blockCount; start += windowBlocks {
		hasWrittenWindow, err := s.restoreBlocks(ctx, class, former, current, start, min(blockCount-start, windowBlocks))
		hasWritten = hasWritten || hasWrittenWindow
		if err != nil {
			return hasWritten, fmt.Errorf("restore %v from drive %016x: %w", current, former.DriveID, err)
		}
	}
	return hasWritten, nil
}

func (s *Service) restoreBlocks(ctx context.Context, class drive.Class, former, current drive.Shard, firstBlock, blockCount uint32) (hasWritten bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	present, err := s.drives.Verify(ctx, class, current, firstBlock, blockCount)
	if err != nil || present.AllValid() {
		return hasWritten, err
	}
	blocks, available, err := s.drives.ReadAvailable(ctx, class, former, firstBlock, blockCount)
	if err != nil {
		return hasWritten, err
	}
	defer blocks.Release()
	for start, end := 0, 0; start < len(available); start = end + 1 {
		for end = start; end < len(available) && available[end] == drive.BlockValid && present[end] != drive.BlockValid; {
			end++
		}
		if end > start {
			run := rpc.Payload{Buffer: blocks, Bytes: blocks.Bytes[start*drive.BlockSize : end*drive.BlockSize]}
			if err := s.drives.WriteRepair(ctx, class, current, firstBlock+uint32(start), run); err != nil {
				return hasWritten, err
			}
			hasWritten = true
			s.metrics.writtenBytes.Add(float64(len(run.Bytes)))
		}
	}
	return hasWritten, nil
}
