package rpc

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/timing"
)

const (
	testRoundTrip     = 20 * time.Millisecond
	testTransferBytes = 128 << 10
)

// scheduledLink is a FIFO link with a Scheduler, whose senders run until ctx ends.
type scheduledLink struct {
	ctx       context.Context
	scheduler *Scheduler
	uplink    Uplink
	senders   sync.WaitGroup

	completedBytes [priorityCount]atomic.Int64
	// maxSmallDelay is the longest queue delay of a small transfer.
	maxSmallDelay atomic.Int64
}

func runWithLink(t *testing.T, bytesPerSecond int64, test func(t *testing.T, link *scheduledLink)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		link := &scheduledLink{ctx: ctx, scheduler: newScheduler(newMetrics(nil).linkWaitSeconds), uplink: Uplink{BytesPerSecond: bytesPerSecond}}
		defer link.senders.Wait()
		defer cancel()
		test(t, link)
	})
}

// startTransfers keeps a transfer of priority waiting, with a deadline of timeout from its start. Every
// stallInterval-th one goes to a stalled machine, unless that is zero.
func (l *scheduledLink) startTransfers(priority Priority, timeout time.Duration, stallInterval int) {
	l.senders.Go(func() {
		for count := 1; l.ctx.Err() == nil; count++ {
			grant, err := l.scheduler.Acquire(l.ctx, Transfer{Priority: priority, ByteCount: testTransferBytes, Deadline: time.Now().Add(timeout)})
			if err != nil {
				return
			}
			delay := time.Until(l.uplink.reserve(testTransferBytes)) + testRoundTrip
			isStalled := stallInterval > 0 && count%stallInterval == 0
			l.senders.Go(func() {
				time.Sleep(delay)
				l.completedBytes[priority].Add(testTransferBytes)
				if isStalled {
					timing.Sleep(l.ctx, time.Hour)
				}
				grant.Release(0, nil)
			})
		}
	})
}

// startSmallTransfers sends that share of the link's bandwidth without waiting.
func (l *scheduledLink) startSmallTransfers(share float64) {
	const interval = 5 * time.Millisecond
	byteCount := int(share * float64(l.uplink.BytesPerSecond) * interval.Seconds())
	l.senders.Go(func() {
		for timing.Sleep(l.ctx, interval) {
			l.scheduler.clientTime.setToNow()
			l.scheduler.RecordSmallTransfer(Send, byteCount)
			l.maxSmallDelay.Store(max(l.maxSmallDelay.Load(), int64(time.Until(l.uplink.reserve(byteCount)))))
		}
	})
}

// measureShares returns the fraction of the bandwidth that each priority gets during duration, after a warm-up.
func (l *scheduledLink) measureShares(duration time.Duration) (shares [priorityCount]float64, maxSmallDelay time.Duration) {
	time.Sleep(2 * time.Second)
	l.maxSmallDelay.Store(0)
	for priority := range shares {
		l.completedBytes[priority].Store(0)
	}
	time.Sleep(duration)
	for priority := range shares {
		shares[priority] = float64(l.completedBytes[priority].Load()) / duration.Seconds() / float64(l.uplink.BytesPerSecond)
	}
	return shares, time.Duration(l.maxSmallDelay.Load())
}

func TestTransfersUseWhatSmallObjectsLeave(t *testing.T) {
	for priority := range priorityCount {
		for _, bytesPerSecond := range []int64{100e6, 1000e6} {
			for _, smallShare := range []float64{0, 0.1, 0.5} {
				runWithLink(t, bytesPerSecond, func(t *testing.T, link *scheduledLink) {
					if smallShare > 0 {
						link.startSmallTransfers(smallShare)
					}
					link.startTransfers(priority, time.Hour, 0)
					shares, delay := link.measureShares(3 * time.Second)
					if maxDelay := 2 * sharedLimits[priority].targetDelay; shares[priority] < 0.95*(1-smallShare) || delay > maxDelay {
						t.Errorf("priority %d gets %.2f of %d bytes/s beside %.1f, and delays small objects by %v; expected the remainder and at most %v",
							priority, shares[priority], bytesPerSecond, smallShare, delay, maxDelay)
					}
				})
			}
		}
	}
}

func TestQueueDelayDoesNotGrowDuringALongTransfer(t *testing.T) {
	runWithLink(t, 200e6, func(t *testing.T, link *scheduledLink) {
		link.startSmallTransfers(0.1)
		link.startTransfers(PriorityLarge, time.Hour, 0)
		if _, actual := link.measureShares(30 * time.Second); actual > 2*sharedLimits[PriorityLarge].targetDelay {
			t.Errorf("small objects wait for %v, expected at most twice the target delay", actual)
		}
	})
}

func TestBackgroundYieldsToLargeObjectsWithoutStarving(t *testing.T) {
	runWithLink(t, 100e6, func(t *testing.T, link *scheduledLink) {
		link.startSmallTransfers(0.1)
		link.startTransfers(PriorityBackground, 0, 0)
		time.Sleep(time.Second)
		link.startTransfers(PriorityLarge, time.Hour, 0)
		if shares, _ := link.measureShares(3 * time.Second); shares[PriorityLarge] < 0.75 || shares[PriorityBackground] < 0.03 {
			t.Errorf("the shares of large objects and background work are %.2f, expected at least 0.75 and 0.03", shares)
		}
	})
}

func TestStalledMachineDoesNotCloseTheWindow(t *testing.T) {
	runWithLink(t, 100e6, func(t *testing.T, link *scheduledLink) {
		link.startSmallTransfers(0.1)
		link.startTransfers(PriorityLarge, time.Hour, 10)
		if shares, _ := link.measureShares(3 * time.Second); shares[PriorityLarge] < 0.85 {
			t.Errorf("large objects get %.2f of the link, expected at least 0.85", shares[PriorityLarge])
		}
	})
}

// fillWindow returns a Scheduler whose window of priority is full, and the grant that fills it.
func fillWindow(t *testing.T, priority Priority) (*Scheduler, *Grant) {
	scheduler := newScheduler(newMetrics(nil).linkWaitSeconds)
	grant, err := scheduler.Acquire(t.Context(), Transfer{Priority: priority, ByteCount: exclusiveLimits.initialBytes})
	if err != nil {
		t.Fatal(err)
	}
	return scheduler, grant
}

func TestUnansweredTransferLeavesTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, _ := fillWindow(t, PriorityLarge)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		startTime := time.Now()
		_, err := scheduler.Acquire(ctx, Transfer{ByteCount: testTransferBytes})
		if actual := time.Since(startTime); err != nil || actual < exclusiveLimits.targetDelay {
			t.Errorf("Acquire returns %v after %v, expected a grant after at least %v", err, actual, exclusiveLimits.targetDelay)
		}
	})
}

func TestLateLargeTransfersCarryAsManyBytesAsSmallObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, _ := fillWindow(t, PriorityLarge)
		var startedCount atomic.Int64
		for range 5 {
			go func() {
				transfer := Transfer{ByteCount: testTransferBytes, Deadline: time.Now().Add(10 * time.Millisecond)}
				if _, err := scheduler.Acquire(t.Context(), transfer); err == nil {
					startedCount.Add(1)
				}
			}()
		}
		for _, expected := range []int64{0, 2, 4} {
			synctest.Wait()
			scheduler.RecordSmallTransfer(Send, 2*testTransferBytes)
			synctest.Wait()
			if actual := startedCount.Load(); actual != expected {
				t.Errorf("%d transfers have started, expected %d", actual, expected)
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
}

func TestWaitingTransfersStartByDeadlineUnlessCanceled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, first := fillWindow(t, PriorityBackground)
		ctx, cancel := context.WithCancel(t.Context())
		started := make(chan int, 4)
		for _, seconds := range []int{3, 0, 1, 2} {
			go func() {
				waitContext := t.Context()
				if seconds == 0 {
					waitContext = ctx
				}
				deadline := time.Now().Add(time.Duration(seconds) * time.Second)
				grant, err := scheduler.Acquire(waitContext, Transfer{Priority: PriorityBackground, ByteCount: exclusiveLimits.initialBytes, Deadline: deadline})
				if !errors.Is(err, context.Canceled) {
					started <- seconds
				}
				grant.Discard()
			}()
			synctest.Wait()
		}
		cancel()
		synctest.Wait()
		first.Discard()
		if actual := []int{<-started, <-started, <-started}; !slices.Equal(actual, []int{1, 2, 3}) {
			t.Errorf("the transfers start in the order %v, expected that of their deadlines", actual)
		}
	})
}

func TestOnlyQueuesInTheNetworkLowerTheMinWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queueDelay, fullCount = 300 * time.Millisecond, (2 << 20) / testTransferBytes
		scheduler := newScheduler(newMetrics(nil).linkWaitSeconds)
		// runRound starts as many transfers as the window admits, and returns their number.
		runRound := func(networkTime, driveTime time.Duration) int {
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			scheduler.RecordSmallTransfer(Send, 0)
			var grants []*Grant
			for {
				grant, err := scheduler.Acquire(ctx, Transfer{ByteCount: testTransferBytes, Deadline: time.Now().Add(time.Hour)})
				if err != nil {
					break
				}
				grants = append(grants, grant)
			}
			time.Sleep(networkTime + driveTime)
			for _, grant := range grants {
				grant.Release(driveTime, nil)
			}
			return len(grants)
		}
		runRound(testRoundTrip, time.Millisecond)
		for _, phase := range []struct {
			name                   string
			networkTime, driveTime time.Duration
			expectedCount          int
		}{
			{"a queue at the drive", testRoundTrip, queueDelay, fullCount},
			{"an unknown time at the drive", testRoundTrip + queueDelay, 0, fullCount},
			{"a queue in the network", testRoundTrip + queueDelay, time.Millisecond, 1},
			{"a queue at the drive afterwards", testRoundTrip, queueDelay, fullCount},
		} {
			for range 10 {
				runRound(phase.networkTime, phase.driveTime)
			}
			if actual := runRound(phase.networkTime, phase.driveTime); actual != phase.expectedCount {
				t.Errorf("%s: %d transfers are in flight, expected %d", phase.name, actual, phase.expectedCount)
			}
		}
	})
}
