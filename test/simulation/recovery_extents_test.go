package simulation

import (
	"context"
	"errors"
	"fmt"
	"path"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/internal/timing"
)

// recoveryExtentTracker learns from the drives' bytes which stripes of recovery extents were durable. No index row
// refers to those stripes, so a search of the index cannot show their loss.
type recoveryExtentTracker struct {
	mutex              sync.Mutex
	durableBlockCounts map[uint64]uint32 // by extent ID
}

func (s *simulation) trackRecoveryExtents(ctx context.Context) {
	for timing.Sleep(ctx, 2*time.Second) {
		s.recoveryExtents.recordDurableStripes(s.listRecoveryFiles())
	}
}

// listRecoveryFiles returns the shard files on all drives, by extent ID.
func (s *simulation) listRecoveryFiles() map[uint64][]shardFile {
	files := map[uint64][]shardFile{}
	for _, nodeIndex := range s.cluster.ListNodes() {
		for _, filesystem := range s.cluster.Disks(nodeIndex).Drives {
			for _, entry := range listShardFiles(filesystem) {
				file := shardFile{filesystem: filesystem, nodeIndex: nodeIndex}
				_, err := fmt.Sscanf(path.Base(entry.Name), "%x.%d", &file.extentID, &file.slot)
				if err == nil && cluster.IsRecoveryExtent(file.extentID) {
					files[file.extentID] = append(files[file.extentID], file)
				}
			}
		}
	}
	return files
}

func (r *recoveryExtentTracker) recordDurableStripes(filesByExtent map[uint64][]shardFile) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for extentID, files := range filesByExtent {
		for {
			blockCount := measureDurableStripe(files, r.durableBlockCounts[extentID])
			if blockCount == 0 {
				break
			}
			r.durableBlockCounts[extentID] += blockCount
		}
	}
}

// measureDurableStripe returns the block count of the stripe at block, or zero unless files suffice to acknowledge it.
func measureDurableStripe(files []shardFile, block uint32) uint32 {
	var holders erasure.SlotSet
	for _, file := range files {
		header, err := format.ParseUnitHeader(file.readValidBlocks(block, 1), file.extentID, block)
		if err != nil || file.readValidBlocks(block, header.BlockCount) == nil {
			continue
		}
		holders = holders.With(file.slot)
		if header.Geometry.CanAcknowledge(holders) {
			return header.BlockCount
		}
	}
	return 0
}

func (r *recoveryExtentTracker) checkStripeNeverDurable(extentID uint64, block uint32) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if blockCount := r.durableBlockCounts[extentID]; block < blockCount {
		return fmt.Errorf("%w: it is at block %d of recovery extent %d, of which %d blocks were durable", errAcknowledgedStripe, block, extentID, blockCount)
	}
	return nil
}

func TestLostStripeCheckFindsLostRecoveryExtent(t *testing.T) {
	t.Parallel()
	runWithWatchdog(t, func(t *testing.T) {
		s := newSimulation(t, testcluster.Options{Seed: 1, DrivesPerNode: 1})
		time.Sleep(cluster.MaxRecoveryPointAge)
		filesByExtent := s.listRecoveryFiles()
		s.recoveryExtents.recordDurableStripes(filesByExtent)
		if len(s.recoveryExtents.durableBlockCounts) == 0 {
			t.Fatal("no recovery extent has a durable stripe")
		}
		for extentID, blockCount := range s.recoveryExtents.durableBlockCounts {
			for _, file := range filesByExtent[extentID] {
				requireNoError(t, file.filesystem.Remove(drive.ShardFilePath(extentID, file.slot)))
			}
			s.recoveryExtents.recordDurableStripes(filesByExtent)
			for block, expected := range map[uint32]error{0: errAcknowledgedStripe, blockCount: nil} {
				if actual := s.checkStripeUnreferenced(extentID, block); !errors.Is(actual, expected) {
					t.Errorf("the check of block %d of extent %d gave %v, expected %v", block, extentID, actual, expected)
				}
			}
		}
	})
}
