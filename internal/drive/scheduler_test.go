package drive_test

import (
	"context"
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
func measureReads(t *testing.T, readerCounts map[drive.Class]int) (rates [drive.ClassRewrite + 1]float64) {
	return measurePausingReads(t, readerCounts, 0)
}

// measurePausingReads is measureReads with a pause after each read of a client.
func measurePausingReads(t *testing.T, readerCounts map[drive.Class]int, clientPause time.Duration) (rates [drive.ClassRewrite + 1]float64) {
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
	optional := []drive.Class{drive.ClassScrub, drive.ClassRepack, drive.ClassMove}
	for first, others := range map[drive.Class][]drive.Class{drive.ClassRepair: append(optional, drive.ClassRewrite), drive.ClassRewrite: optional} {
		readerCounts := map[drive.Class]int{first: 8}
		for _, class := range others {
			readerCounts[class] = 2
		}
		if first == drive.ClassRepair {
			readerCounts[drive.ClassClient] = 4
		}
		rates := measureReads(t, readerCounts)
		otherRate := 0.0
		for _, class := range others {
			otherRate += rates[class]
			if rates[class] == 0 {
				t.Errorf("class %v starves behind %v", class, first)
			}
		}
		if otherRate > (otherRate+rates[first])/10 {
			t.Errorf("the reads per second by class are %v, expected nine tenths of the background reads for %v", rates, first)
		}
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
				_, _ = f.Client.WithMargin(margin).Verify(f.Context(), drive.ClassRepair, f.shard, 0, 1) // Only the order matters.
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

// With recent clients, a drive runs one repair read at a time, and otherwise four.
func TestRecoveryAppendIsNoSignOfClients(t *testing.T) {
	for _, isRecovery := range []bool{true, false} {
		runWithFixture(t, 1, func(f *fixture) {
			const seekTime = 10 * time.Millisecond
			shard := f.shard
			if isRecovery {
				shard.ExtentID = cluster.CatalogExtent.MakeExtentID(1, 1)
			}
			appended := make(chan error, 1)
			f.Client.Append(drive.ClassClient, shard, 1, 0, rpc.Payload{Bytes: makeBlocks(shard, 0, 1)}, time.Second, func(err error) { appended <- err })
			f.requireError(<-appended, nil)
			f.node.Throttled.SetSpeed(drivefs.Speed{SeekTime: seekTime})
			var readers sync.WaitGroup
			defer readers.Wait()
			for range 4 {
				readers.Go(func() { _, _ = f.Client.Verify(f.Context(), drive.ClassRepair, shard, 0, 1) }) // Only the load matters.
			}
			time.Sleep(seekTime / 2)
			startTime := time.Now()
			_, err := f.Client.Verify(f.Context(), drive.ClassClient, shard, 0, 1)
			f.requireError(err, nil)
			if elapsed := time.Since(startTime); (elapsed > 3*seekTime) != isRecovery {
				f.Errorf("isRecovery is %v and the client's read took %v, expected more than %v only after a recovery append", isRecovery, elapsed, 3*seekTime)
			}
		})
	}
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
		f.Client.Append(drive.ClassRepair, f.shard, 1, 1, rpc.Payload{Bytes: makeBlocks(f.shard, 1, 1)}, 5*time.Second, func(err error) { appended <- err })
		time.Sleep(10 * time.Millisecond)
		f.requireError(f.Client.WriteRepair(ctx, drive.ClassRepairUrgent, f.shard, 1, rpc.Payload{Bytes: makeBlocks(f.shard, 1, 1)}), nil)
		f.requireError(<-appended, nil)
	})
}
