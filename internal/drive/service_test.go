package drive_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/drive/drivetest"
	"github.com/tristore/tristore/internal/rpc"
)

// fixture is one storage node and a client.
type fixture struct {
	*testing.T
	*drivetest.Cluster
	node  *drivetest.Node
	shard drive.Shard
}

func runWithFixture(t *testing.T, seed uint64, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		c := drivetest.NewCluster(t, seed, 1, 1)
		c.Source.Update(&clusterpb.MapUpdate{Groups: []*clusterpb.Group{{Id: 2, Generation: 1}}})
		test(&fixture{t, c, c.Nodes[0], drive.LocateShard(c.Source.Map(), cluster.ExtentID(1, 1), 0)})
	})
}

// makeBlocks returns blocks whose contents depend only on their position.
func makeBlocks(shard drive.Shard, firstBlock, blockCount uint32) []byte {
	blocks := make([]byte, blockCount*drive.BlockSize)
	for index := range blockCount {
		block := firstBlock + index
		_, _ = rand.NewChaCha8([32]byte{byte(shard.ExtentID), byte(block), byte(block >> 8)}).Read(blocks[index*drive.BlockSize:][:drive.BlockSize])
	}
	drive.WriteTrailers(blocks, shard.ExtentID, shard.Slot, firstBlock)
	return blocks
}

func (f *fixture) selectExtent(groupID uint32, sequence uint64) drive.Shard {
	return drive.Shard{Address: f.shard.Address, ExtentID: cluster.ExtentID(groupID, sequence)}
}

func (f *fixture) startAppend(shard drive.Shard, generation uint64, firstBlock, blockCount uint32) <-chan error {
	result := make(chan error, 1)
	f.Client.Append(drive.ClassClient, shard, generation, firstBlock, 0, rpc.Payload{Bytes: makeBlocks(shard, firstBlock, blockCount)}, time.Minute, func(err error) { result <- err })
	return result
}

func (f *fixture) appendBlocks(firstBlock, blockCount uint32) error {
	return <-f.startAppend(f.shard, 1, firstBlock, blockCount)
}

func (f *fixture) repairBlocks(firstBlock, blockCount uint32) error {
	return f.Client.WriteRepair(f.Context(), drive.ClassRepair, f.shard, firstBlock, rpc.Payload{Bytes: makeBlocks(f.shard, firstBlock, blockCount)})
}

func (f *fixture) readBlocks(shard drive.Shard, firstBlock, blockCount uint32) error {
	blocks, err := f.Client.Read(f.Context(), drive.ClassClient, shard, firstBlock, blockCount)
	defer blocks.Release()
	if err == nil && !bytes.Equal(blocks.Bytes, makeBlocks(shard, firstBlock, blockCount)) {
		f.Fatalf("read of %d blocks at %d returned other bytes", blockCount, firstBlock)
	}
	return err
}

func (f *fixture) requireError(actual, expected error) {
	f.Helper()
	if !errors.Is(actual, expected) {
		f.Fatalf("error %v, expected %v", actual, expected)
	}
}

func (f *fixture) requireFiles(expected ...drive.ShardFile) {
	f.Helper()
	actual, err := f.Client.ListShardFiles(f.Context(), f.shard.Address, 1)
	if err != nil || !slices.Equal(actual, expected) {
		f.Fatalf("files %v and error %v, expected %v", actual, err, expected)
	}
}

func (f *fixture) requireFailure(expectedText string) {
	f.Helper()
	actual := f.node.Service.Reports()[0].Failure
	if !strings.Contains(actual, expectedText) || (actual == "") != (expectedText == "") {
		f.Fatalf("reported failure %q, expected %q", actual, expectedText)
	}
}

// countSyncs counts the syncs of the fixture's shard file, and makes them return result.
func (f *fixture) countSyncs(result error) *atomic.Int32 {
	var count atomic.Int32
	f.node.Memory.InjectErrors(func(operation drivefs.Operation, name string) error {
		if operation != drivefs.OperationSync || name != drive.ShardFilePath(f.shard.ExtentID, 0) {
			return nil
		}
		count.Add(1)
		return result
	})
	return &count
}

func TestAcknowledgedAppendsSurvivePowerLoss(t *testing.T) {
	for seed := range uint64(40) {
		runWithFixture(t, seed, func(f *fixture) {
			f.node.Throttled.SetSpeed(drivefs.HardDiskSpeed())
			var results []<-chan error
			selectShard := func(index int) drive.Shard { return f.selectExtent(uint32(1+index%2), uint64(1+index%4)) }
			for index := range int(seed) + 5 {
				results = append(results, f.startAppend(selectShard(index), 1, uint32(index/4*3), 3))
				time.Sleep(3 * time.Millisecond)
			}
			f.node.PowerCycle()
			time.Sleep(10 * time.Second)
			for index, result := range results {
				if appendErr, readErr := <-result, f.readBlocks(selectShard(index), uint32(index/4*3), 3); appendErr == nil && readErr != nil {
					f.Fatalf("seed %d: acknowledged append %d was lost: %v", seed, index, readErr)
				}
			}
		})
	}
}

func TestQueuedAppendsShareOneSync(t *testing.T) { checkAppendsShareOneSync(t, 1) }

func TestAppendsQueuedOutOfOrderShareOneSync(t *testing.T) { checkAppendsShareOneSync(t, 7) }

// checkAppendsShareOneSync appends 20 blocks, in the order of the multiples of stride.
func checkAppendsShareOneSync(t *testing.T, stride uint32) {
	runWithFixture(t, 1, func(f *fixture) {
		f.node.Throttled.SetSpeed(drivefs.HardDiskSpeed())
		syncCount := f.countSyncs(nil)
		var results []<-chan error
		for index := range uint32(20) {
			results = append(results, f.startAppend(f.shard, 1, index*stride%20, 1))
			if index == 0 {
				time.Sleep(time.Millisecond) // The other appends arrive during the sync of this one.
			}
		}
		for _, result := range results {
			f.requireError(<-result, nil)
		}
		if syncCount.Load() > 2 {
			f.Errorf("%d syncs for 20 appends, expected at most 2", syncCount.Load())
		}
		f.requireError(f.readBlocks(f.shard, 0, 20), nil)
	})
}

func TestReadDistinguishesAbsentFromCorruptBlocks(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.requireError(f.readBlocks(f.shard, 0, 1), drive.ErrAbsent)
		f.requireError(errors.Join(f.appendBlocks(0, 3), f.appendBlocks(4, 1)), nil)
		name := drive.ShardFilePath(f.shard.ExtentID, 0)
		f.requireError(f.node.Memory.FlipBit(name, drive.BlockSize+7), nil)
		file, err := f.node.Memory.Open(name, drivefs.ModeWrite)
		f.requireError(err, nil)
		f.requireError(file.WriteAt([][]byte{makeBlocks(f.shard, 0, 1)}, 2*drive.BlockSize), nil) // A misdirected write.

		states, err := f.Client.Verify(f.Context(), drive.ClassScrub, f.shard, 0, 6)
		expected := drive.BlockStates{drive.BlockValid, drive.BlockCorrupt, drive.BlockCorrupt, drive.BlockAbsent, drive.BlockValid, drive.BlockAbsent}
		if err != nil || !slices.Equal(states, expected) {
			f.Fatalf("states %v and error %v, expected %v", states, err, expected)
		}
		f.requireError(f.readBlocks(f.shard, 0, 2), drive.ErrCorrupt)
		f.requireError(f.readBlocks(f.shard, 3, 2), drive.ErrAbsent)
		f.requireError(f.readBlocks(f.shard, 1000, 2), drive.ErrAbsent)
		f.requireError(f.repairBlocks(1, 3), nil)
		f.requireError(f.readBlocks(f.shard, 0, 5), nil)
	})
}

func TestTrailerIsBoundToPosition(t *testing.T) {
	block := make([]byte, drive.BlockSize)
	drive.WriteTrailers(block, 7, 2, 5)
	if !drive.VerifyBlocks(block, 7, 2, 5).AllValid() {
		t.Error("block is invalid at its own position")
	}
	for _, states := range []drive.BlockStates{drive.VerifyBlocks(block, 8, 2, 5), drive.VerifyBlocks(block, 7, 3, 5), drive.VerifyBlocks(block, 7, 2, 6)} {
		if states[0] != drive.BlockCorrupt {
			t.Errorf("state %d at another position, expected BlockCorrupt", states[0])
		}
	}
}

func TestUnreadableSectorIsCorruptAndKeepsDrive(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.requireError(f.appendBlocks(0, 4), nil)
		f.node.Memory.InjectErrors(func(operation drivefs.Operation, name string) error {
			if operation == drivefs.OperationRead && strings.HasPrefix(name, "shards") {
				return syscall.EIO
			}
			return nil
		})
		f.requireError(f.readBlocks(f.shard, 0, 4), drive.ErrCorrupt)
		f.requireFailure("")
	})
}

func TestInvalidRequestsAreRejected(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		for _, blocks := range [][]byte{makeBlocks(f.shard, 1, 1), makeBlocks(f.shard, 0, 2)[:5000], nil} {
			f.requireError(f.Client.WriteRepair(f.Context(), drive.ClassRepair, f.shard, 0, rpc.Payload{Bytes: blocks}), drive.ErrInvalidRequest)
		}
		f.requireError(f.readBlocks(f.shard, 0, drive.MaxRequestBlocks+1), drive.ErrInvalidRequest)
		f.requireError(f.readBlocks(f.shard, 1<<32-1, 2), drive.ErrInvalidRequest)
		f.requireFiles()
	})
}

func TestFencesCoverExtentsWithoutFileAndSurvivePowerLossAndDeletion(t *testing.T) {
	for seed := range uint64(10) {
		runWithFixture(t, seed, func(f *fixture) {
			_, err := f.Client.FenceExtent(f.Context(), f.shard, 1)
			f.requireError(errors.Join(err, f.Client.FenceGroup(f.Context(), f.shard.Address, 2, 5)), nil)
			f.requireError(f.repairBlocks(0, 1), nil)
			f.requireError(f.Client.Delete(f.Context(), f.shard), nil)
			f.requireError(f.node.Memory.FlipBit([]string{"superblock.0", "superblock.1"}[seed%2], 45), nil)
			f.node.PowerCycle()
			time.Sleep(10 * time.Second)

			f.requireError(f.appendBlocks(0, 1), drive.ErrFenced)
			f.requireFiles()
			f.requireError(<-f.startAppend(f.selectExtent(1, 2), 1, 0, 1), nil)
			f.requireError(f.Client.FenceGroup(f.Context(), f.shard.Address, 2, 3), nil) // A fence never moves back.
			f.requireError(<-f.startAppend(f.selectExtent(2, 3), 4, 0, 1), drive.ErrFenced)
			f.requireError(<-f.startAppend(f.selectExtent(2, 4), 5, 0, 1), nil)
		})
	}
}

// delayedSource has an old map until control answers.
type delayedSource struct {
	cluster.Source
	old       *cluster.Map
	responded chan struct{}
}

func (s delayedSource) Map() *cluster.Map {
	select {
	case <-s.responded:
		return s.Source.Map()
	default:
		return s.old
	}
}

func (s delayedSource) RefreshMap(ctx context.Context) (*cluster.Map, error) {
	select {
	case <-s.responded:
		return s.Source.Map(), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestGroupFenceOfFailedDriveHoldsWhenTheDriveReturns(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.countSyncs(syscall.EIO)
		f.requireError(f.appendBlocks(0, 1), drive.ErrUnavailable)
		time.Sleep(10 * time.Second)
		f.requireError(f.Client.FenceGroup(f.Context(), f.shard.Address, 1, 2), drive.ErrUnavailable) // The map has generation 1.
		source := delayedSource{f.Source, f.Source.Map(), make(chan struct{})}
		f.Source.Update(&clusterpb.MapUpdate{Groups: []*clusterpb.Group{{Id: 1, Generation: 2}}})
		f.requireError(f.Client.FenceGroup(f.Context(), f.shard.Address, 1, 2), nil)

		f.node.Stop()
		f.node.Memory.InjectErrors(nil)
		f.node.Transport = f.Network.NewTransport(f.T, f.node.ID)
		f.node.Service = drive.NewService(drive.Config{Transport: f.node.Transport, Source: source, Directories: []drivefs.FS{f.node.Memory}})
		time.Sleep(10 * time.Second)
		f.requireError(f.appendBlocks(0, 1), drive.ErrUnavailable)
		close(source.responded)
		time.Sleep(10 * time.Second)
		f.requireError(f.appendBlocks(0, 1), drive.ErrFenced)
		f.requireError(f.Client.DeleteStale(f.Context(), f.shard, 1), drive.ErrFenced)
		f.requireError(<-f.startAppend(f.selectExtent(1, 2), 2, 0, 1), nil)
	})
}

func TestFenceWaitsForAppendsInProgress(t *testing.T) {
	for name, fence := range map[string]func(*fixture) error{
		"extent": func(f *fixture) error { _, err := f.Client.FenceExtent(f.Context(), f.shard, 1); return err },
		"group":  func(f *fixture) error { return f.Client.FenceGroup(f.Context(), f.shard.Address, 1, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 1, func(f *fixture) {
				f.node.Throttled.SetSpeed(drivefs.Speed{SeekTime: 100 * time.Millisecond})
				var results []<-chan error
				for index := range uint32(10) { // Alternating classes keep the appends in separate batches.
					result := make(chan error, 1)
					f.Client.Append(drive.Class(index%2), f.shard, 1, index, 0, rpc.Payload{Bytes: makeBlocks(f.shard, index, 1)}, 0, func(err error) { result <- err })
					results = append(results, result)
					time.Sleep(5 * time.Millisecond)
				}
				f.requireError(fence(f), nil)
				f.node.PowerCycle()
				time.Sleep(10 * time.Second)
				f.requireError(f.readBlocks(f.shard, 0, uint32(len(results))), nil)
				f.requireError(f.appendBlocks(10, 1), drive.ErrFenced)
			})
		})
	}
}

func TestExtentFenceSyncsBlocksOfCrashedProcess(t *testing.T) {
	for seed := range uint64(8) {
		runWithFixture(t, seed, func(f *fixture) {
			f.countSyncs(syscall.EIO)
			f.requireError(f.appendBlocks(0, 2), drive.ErrUnavailable)
			f.node.Stop()
			f.node.Memory.InjectErrors(nil)
			f.node.Start(f.node.Memory)
			time.Sleep(10 * time.Second)
			if blockCount, err := f.Client.FenceExtent(f.Context(), f.shard, 1); blockCount < 2 || err != nil {
				f.Fatalf("fence returned %d blocks and error %v, expected at least 2", blockCount, err)
			}
			f.node.PowerCycle()
			time.Sleep(10 * time.Second)
			f.requireError(f.readBlocks(f.shard, 0, 2), nil)
		})
	}
}

func TestFailedSyncIsNeverRetried(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		syncCount := f.countSyncs(syscall.EIO)
		f.requireError(f.appendBlocks(0, 1), drive.ErrUnavailable)
		time.Sleep(time.Minute)
		f.requireError(f.appendBlocks(1, 1), drive.ErrUnavailable)
		f.requireError(f.readBlocks(f.shard, 0, 1), drive.ErrUnavailable)
		f.requireFailure("input/output error")
		if syncCount.Load() != 1 {
			f.Errorf("%d syncs, expected 1", syncCount.Load())
		}
	})
}

func TestClientsStopAtReserveAndFullDriveStillFencesAndDeletes(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.node.Memory.SetCapacity(1000 * drive.BlockSize)
		var length uint32
		fill := func(write func(firstBlock, blockCount uint32) error) {
			err := write(length, 10)
			for ; err == nil; err = write(length, 10) {
				length += 10
			}
			f.requireError(err, drive.ErrNoSpace)
		}
		if fill(f.appendBlocks); length != 940 || !f.node.Service.Reports()[0].Full {
			f.Fatalf("clients wrote %d blocks and the report is %v, expected 940 and a full drive", length, f.node.Service.Reports())
		}
		if fill(f.repairBlocks); length != 990 {
			f.Fatalf("repair stopped at %d blocks, expected 990", length)
		}
		f.node.Throttled.SetFull(true)
		_, err := f.Client.FenceExtent(f.Context(), f.shard, 1)
		f.requireError(errors.Join(err, f.readBlocks(f.shard, 0, length), f.Client.Delete(f.Context(), f.shard)), nil)
		f.node.Throttled.SetFull(false)
		f.requireError(<-f.startAppend(f.selectExtent(1, 2), 1, 0, 10), nil)
		f.requireFailure("")
	})
}

func TestDriveWithoutInodesIsFullAndKeepsReserve(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.node.Memory.SetInodeCount(128)
		f.requireError(f.appendBlocks(0, 1), nil)
		first := f.shard
		var created []drive.Shard
		createFiles := func(write func(firstBlock, blockCount uint32) error, expectedFileCount int) {
			for {
				f.shard.ExtentID++
				if err := write(0, 1); err != nil {
					f.requireError(err, drive.ErrNoSpace)
					break
				}
				created = append(created, f.shard)
			}
			report := f.node.Service.Reports()[0]
			if actual := len(f.node.Memory.ListFiles()); actual != expectedFileCount || !report.Full || report.AvailableBytes != 0 {
				f.Fatalf("the drive has %d files and reports %v, expected %d and a full drive", actual, report, expectedFileCount)
			}
		}
		createFiles(f.appendBlocks, 112)
		createFiles(f.repairBlocks, 126)
		f.requireError(<-f.startAppend(first, 1, 1, 1), nil)
		for _, shard := range created {
			f.requireError(f.Client.Delete(f.Context(), shard), nil)
		}
		f.requireError(f.appendBlocks(0, 1), nil)
		if report := f.node.Service.Reports()[0]; report.Full || report.Failure != "" {
			f.Errorf("the report after the deletions is %v, expected a working drive with space", report)
		}
	})
}

func TestENOSPCDoesNotFailDrive(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.countSyncs(syscall.ENOSPC)
		f.requireError(f.appendBlocks(0, 1), drive.ErrNoSpace)
		f.requireError(<-f.startAppend(f.selectExtent(1, 2), 1, 0, 1), nil)
		f.requireFailure("")
	})
}

func TestPreallocationIsReleasedByTrimAndWhenIdle(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		other := f.selectExtent(1, 2)
		f.requireError(errors.Join(f.appendBlocks(0, 10), <-f.startAppend(other, 1, 0, 7)), nil)
		f.requireError(errors.Join(f.Client.Trim(f.Context(), f.shard, 8), f.Client.Trim(f.Context(), f.shard, 9)), nil)
		f.requireFiles(drive.ShardFile{ExtentID: f.shard.ExtentID, BlockCount: 8}, drive.ShardFile{ExtentID: other.ExtentID, BlockCount: 14})
		time.Sleep(time.Minute)
		for range 2 {
			if actual := f.node.Service.Reports()[0].ShardBytes; actual != 15*drive.BlockSize {
				f.Fatalf("report has %d shard bytes, expected 15 blocks", actual)
			}
			f.node.Stop()
			f.node.Start(f.node.Memory)
			time.Sleep(10 * time.Second)
		}
		f.requireError(errors.Join(f.readBlocks(f.shard, 0, 8), f.readBlocks(other, 0, 7)), nil)
	})
}

func TestTrimmedBlocksDoNotReturnAfterAPowerLoss(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.requireError(f.appendBlocks(0, 10), nil)
		f.requireError(f.Client.Trim(f.Context(), f.shard, 8), nil)
		f.restartOn(f.node.Memory.CrashClone())
		f.requireFiles(drive.ShardFile{ExtentID: f.shard.ExtentID, BlockCount: 8})
	})
}

func TestThrottledRepairDoesNotDelayAppendsToSameFile(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.Source.UpdateSettings(func(settings *clusterpb.Settings) { settings.RepairBytesPerSecond = drive.BlockSize })
		f.requireError(f.repairBlocks(0, 100), nil)
		ctx, cancel := context.WithTimeout(f.Context(), 30*time.Second)
		defer cancel()
		repaired := make(chan error)
		go func() {
			repaired <- f.Client.WriteRepair(ctx, drive.ClassRepair, f.shard, 100, rpc.Payload{Bytes: makeBlocks(f.shard, 100, 1)})
		}()
		time.Sleep(time.Second)
		f.requireError(f.appendBlocks(101, 1), nil)
		f.requireError(ctx.Err(), nil)
		if <-repaired == nil {
			f.Fatal("repair exceeded its byte rate")
		}
	})
}

func TestDeletingOpenFileThatHasVanishedDoesNotFailDrive(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.requireError(f.appendBlocks(0, 1), nil)
		f.requireError(f.node.Memory.Remove(drive.ShardFilePath(f.shard.ExtentID, f.shard.Slot)), nil)
		f.requireError(f.Client.Delete(f.Context(), f.shard), nil)
		f.requireError(<-f.startAppend(f.selectExtent(1, 2), 1, 0, 1), nil)
	})
}

func TestRaisedRepairRateAppliesAtOnce(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.Source.UpdateSettings(func(settings *clusterpb.Settings) { settings.RepairBytesPerSecond = 1000 })
		f.requireError(f.repairBlocks(0, 100), nil)
		f.Source.UpdateSettings(func(settings *clusterpb.Settings) { settings.RepairBytesPerSecond = 100 * drive.BlockSize })
		start := time.Now()
		f.requireError(f.repairBlocks(100, 1), nil)
		if elapsed := time.Since(start); elapsed > 2*time.Second {
			f.Errorf("the write took %v of virtual time, expected 1s", elapsed)
		}
	})
}
