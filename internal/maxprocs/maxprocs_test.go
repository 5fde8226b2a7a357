package maxprocs

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestCountRisesAtOnceAndFallsAfterAWindow(t *testing.T) {
	selector := newCountSelector(8)
	for index, step := range []struct {
		sample
		repeatCount, expected int
	}{
		{sample{runningCount: 0.1}, minWindowLength - 1, 8},
		{sample{runningCount: 0.1}, 1, 1},
		{sample{runningCount: 0.5}, 1, 2},
		{sample{runningCount: 0.1}, minWindowLength - 1, 2},
		{sample{runningCount: 0.5}, 1, 2},
		{sample{runningCount: 1.7}, 1, 8},
		{sample{}, minWindowLength, 1},
		{sample{runningCount: 0.1, waitingCount: 10}, 1, 1},
		{sample{runningCount: 0.1, waitingCount: 10}, 1, 8},
	} {
		for range step.repeatCount {
			selector.addSample(step.sample)
		}
		if selector.count != step.expected {
			t.Fatalf("step %d selected %d processors, expected %d", index, selector.count, step.expected)
		}
	}
}

// A process that waits in system calls uses little processor time at any count.
func TestCountThatSaturatesIsSeldomRetried(t *testing.T) {
	const sampleCount = 6000
	selector, saturatedCount := newCountSelector(8), 0
	for range sampleCount {
		latest := sample{runningCount: 0.2}
		if selector.count == 1 {
			latest.waitingCount = 20
			saturatedCount++
		}
		selector.addSample(latest)
	}
	if saturatedCount > sampleCount/150 {
		t.Errorf("%d of %d samples were saturated, expected at most one in 150", saturatedCount, sampleCount)
	}
	for range 2 * maxWindowLength {
		selector.addSample(sample{})
	}
	if selector.count != 1 || selector.windowLength != minWindowLength {
		t.Errorf("an idle process has %d processors and a window of %d, expected 1 and %d", selector.count, selector.windowLength, minWindowLength)
	}
}

func waitForProcessorCount(t *testing.T, expected int) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); runtime.GOMAXPROCS(0) != expected; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("GOMAXPROCS is %d, expected %d", runtime.GOMAXPROCS(0), expected)
		}
	}
}

func TestIdleProcessGetsOneProcessorAndBlockingCallsGetAll(t *testing.T) {
	const maxCount = 8
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(maxCount))
	ctx, cancel := context.WithCancel(t.Context())
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	goroutines.Go(func() { Adjust(ctx) })
	waitForProcessorCount(t, 1)
	for range 32 {
		goroutines.Go(func() {
			for ctx.Err() == nil {
				duration := unix.NsecToTimespec(int64(100 * time.Microsecond))
				_ = unix.Nanosleep(&duration, nil)
				runtime.Gosched()
			}
		})
	}
	waitForProcessorCount(t, maxCount)
}
