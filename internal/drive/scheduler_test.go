package drive_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/rpc"
)

// measureReads runs readers of each class for ten virtual seconds on a drive that serves 100 reads per
// second, and returns the reads per second of each class.
func measureReads(t *testing.T, readerCounts map[drive.Class]int) (rates [drive.ClassMove + 1]float64) {
	return measurePausingReads(t, readerCounts, 0)
}

// measurePausingReads is measureReads with a pause after each read of a client.
func measurePausingReads(t *testing.T, readerCounts map[drive.Class]int, clientPause time.Duration) (rates [drive.ClassMove + 1]float64) {
	runWithFixture(t, 1, func(f *fixture) {
		f.requireError(f.appendBlocks(0, 1), nil)
		f.node.Throttled.SetSpeed(drivefs.Speed{SeekTime: 10 * time.Millisecond})
		ctx, cancel := context.WithTimeout(f.Context(), 10*time.Second)
		defer cancel()
		var counts [len(rates)]atomic.Int32
		var readers sync.WaitGroup
		for class, readerCount := range readerCounts {
			for range readerCount {
				readers.Go(func() {
					for ctx.Err() == nil {
						if _, err := f.Client.Verify(ctx, class, f.shard, 0, 1); err == nil {
							counts[class].Add(1)
						}
						if class == drive.ClassClient {
							time.Sleep(clientPause)
						}
					}
				})
			}
		}
		readers.Wait()
		for class := range rates {
			rates[class] = float64(counts[class].Load()) / 10
		}
	})
	return rates
}

func TestRepairShareGrowsWithUrgencyAndClientsKeepMost(t *testing.T) {
	for _, clientCount := range []int{1, 40} {
		previous := 0.0
		for _, class := range []drive.Class{drive.ClassScrub, drive.ClassRepair, drive.ClassRepairUrgent, drive.ClassRepairCritical} {
			rates := measureReads(t, map[drive.Class]int{drive.ClassClient: clientCount, class: 30})
			t.Logf("%d clients: %.1f reads/s; %v: %.1f reads/s", clientCount, rates[drive.ClassClient], class, rates[class])
			if rates[class] <= previous || rates[drive.ClassClient] <= 50 {
				t.Errorf("expected more than %.1f reads/s for %v and more than 50 for the clients", previous, class)
			}
			previous = rates[class]
		}
	}
}

func TestRepairUsesWholeIdleDriveAndCriticalRepairGoesFirst(t *testing.T) {
	if rates := measureReads(t, map[drive.Class]int{drive.ClassRepair: 8}); rates[drive.ClassRepair] < 95 {
		t.Errorf("repair alone gets %.1f reads/s, expected at least 95", rates[drive.ClassRepair])
	}
	if rates := measureReads(t, map[drive.Class]int{drive.ClassRepair: 8, drive.ClassRepairCritical: 8}); rates[drive.ClassRepairCritical] < 85 {
		t.Errorf("critical repair gets %.1f reads/s beside other repair, expected at least 85", rates[drive.ClassRepairCritical])
	}
}

func TestRepairUsesTimeThatClientsLeave(t *testing.T) {
	rates := measurePausingReads(t, map[drive.Class]int{drive.ClassClient: 1, drive.ClassRepair: 8}, 40*time.Millisecond)
	if rates[drive.ClassRepair] < 45 || rates[drive.ClassClient] < 16 {
		t.Errorf("the reads per second by class are %v, expected at least 45 for repair and 16 of the client's 20", rates)
	}
}

func TestOtherBackgroundWorkGetsLessThanTenthAndDoesNotStarve(t *testing.T) {
	rates := measureReads(t, map[drive.Class]int{drive.ClassClient: 4, drive.ClassRepair: 8, drive.ClassScrub: 2, drive.ClassRepack: 2, drive.ClassMove: 2})
	others := rates[drive.ClassScrub:]
	if otherRate := others[0] + others[1] + others[2]; slices.Contains(others, 0) || otherRate > (otherRate+rates[drive.ClassRepair])/10 {
		t.Errorf("the reads per second by class are %v, expected nine tenths of the background reads for repair, and some for each other class", rates)
	}
}

func TestLowerMarginIsServedFirstWithinClass(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.requireError(f.appendBlocks(0, 1), nil)
		f.node.Throttled.SetSpeed(drivefs.Speed{SeekTime: 10 * time.Millisecond})
		margins := make(chan int, 20)
		for index := range cap(margins) {
			margin := 5 - index/10
			go func() {
				_, _, _ = f.Client.WithMargin(margin).ReadAvailable(f.Context(), drive.ClassRepair, f.shard, 0, 1) // Only the order matters.
				margins <- margin
			}()
			time.Sleep(100 * time.Microsecond)
		}
		for index := range cap(margins) {
			if margin := <-margins; index > 10 && margin != 5 {
				t.Errorf("read %d has margin %d, expected all of margin 4 directly after the first", index, margin)
			}
		}
	})
}

func TestOccasionalClientWaitsBehindAtMostOneRepairOperation(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		const seekTime = 10 * time.Millisecond
		f.requireError(f.appendBlocks(0, 10), nil)
		f.node.Throttled.SetSpeed(drivefs.Speed{SeekTime: seekTime})
		ctx, cancel := context.WithCancel(f.Context())
		defer cancel()
		for index := range 9 {
			class := []drive.Class{drive.ClassRepair, drive.ClassRepairUrgent, drive.ClassRepairCritical}[index%3]
			go func() {
				for ctx.Err() == nil {
					_, _ = f.Client.Verify(ctx, class, f.shard, 0, 1) // Only the load matters.
				}
			}()
		}
		for block := range uint32(10) {
			time.Sleep(503 * time.Millisecond)
			start := time.Now()
			f.requireError(f.readBlocks(f.shard, block, 1), nil)
			if elapsed := time.Since(start); elapsed > 5*seekTime/2 {
				f.Fatalf("read took %v of virtual time, expected at most two operations of %v", elapsed, seekTime)
			}
		}
	})
}

func TestRecoveryAppendIsNoSignOfClients(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		shard := f.shard
		shard.ExtentID = cluster.CatalogExtent.MakeExtentID(1, 1)
		appended := make(chan error, 1)
		f.Client.Append(drive.ClassClient, shard, 1, 0, 0, rpc.Payload{Bytes: makeBlocks(shard, 0, 1)}, time.Second, func(err error) { appended <- err })
		f.requireError(<-appended, nil)
		if f.node.Transport.Scheduler().HasClients() {
			f.Error("the node has a recent client after a recovery append")
		}
		f.requireError(f.appendBlocks(0, 1), nil)
		if !f.node.Transport.Scheduler().HasClients() {
			f.Error("the node has no recent client after an append of objects")
		}
	})
}

// The repair write takes the one grant that the repair classes share, and queues behind the append.
func TestRepairWriteDoesNotDeadlockWithWaitingBackgroundAppend(t *testing.T) {
	runWithFixture(t, 1, func(f *fixture) {
		f.requireError(f.appendBlocks(0, 1), nil)
		f.node.Throttled.SetSpeed(drivefs.Speed{SeekTime: 100 * time.Millisecond})
		ctx, cancel := context.WithTimeout(f.Context(), 5*time.Second)
		defer cancel()
		go func() { _, _ = f.Client.Verify(ctx, drive.ClassRepairUrgent, f.shard, 0, 1) }() // It only holds the grant.
		time.Sleep(10 * time.Millisecond)
		appended := make(chan error, 1)
		f.Client.Append(drive.ClassRepair, f.shard, 1, 1, 0, rpc.Payload{Bytes: makeBlocks(f.shard, 1, 1)}, 5*time.Second, func(err error) { appended <- err })
		time.Sleep(10 * time.Millisecond)
		f.requireError(f.Client.WriteRepair(ctx, drive.ClassRepairUrgent, f.shard, 1, rpc.Payload{Bytes: makeBlocks(f.shard, 1, 1)}), nil)
		f.requireError(<-appended, nil)
	})
}
