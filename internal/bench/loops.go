package bench

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/bench/result"
	"github.com/tristore/tristore/internal/history"
)

// scheduleQueueLength bounds the operations that wait for a worker when Config.MaximumConcurrency is reached.
const scheduleQueueLength = 1 << 16

// phoneArrivalInterval separates the first requests of the phones of a closed loop.
const phoneArrivalInterval = 2 * time.Millisecond

// recordStep stores a finished step with the resources used since the previous call of usage.collect.
func (r *runner) recordStep(step Step, firstSecond int, elapsed time.Duration) {
	elapsed = max(elapsed, 0)
	r.collector.addStep(result.Step{FirstSecond: firstSecond, SecondCount: int(min(step.Duration, elapsed+time.Second-1) / time.Second), Rate: step.Rate,
		Concurrency: step.Concurrency, WarmUp: step.WarmUp, ElapsedSeconds: elapsed.Seconds(), Usage: r.usage.collect()})
}

// runClosedLoop runs the steps in sequence. Each starts at a whole second, after the last response of the previous one.
func (r *runner) runClosedLoop(ctx context.Context, start time.Time) {
	firstSecond := 0
	for _, step := range r.config.Steps {
		if sleepUntil(ctx, addSeconds(start, firstSecond)); ctx.Err() != nil {
			return
		}
		r.runClosedStep(ctx, start, firstSecond, step)
		firstSecond = int(time.Since(start)/time.Second) + 1
	}
}

func (r *runner) runClosedStep(ctx context.Context, start time.Time, firstSecond int, step Step) {
	stepStart := addSeconds(start, firstSecond)
	end := stepStart.Add(step.Duration)
	ctx, r.stop = context.WithCancel(ctx)
	defer r.stop()
	r.sentByteCount.Store(0)
	r.usage.collect()
	var workers sync.WaitGroup
	r.client.SetDisconnectTime(end)
	for index := range step.Concurrency {
		workers.Go(func() {
			if r.config.Phone != nil {
				sleepUntil(ctx, stepStart.Add(min(time.Duration(index)*phoneArrivalInterval, step.Duration)))
			}
			random := r.newRandom()
			for now := time.Now(); now.Before(end) && ctx.Err() == nil; now = time.Now() {
				if request, found := r.generator.Next(random); found {
					r.measure(request, start, now)
				} else if r.config.Workload.Mix[history.Put] == 0 {
					r.stop() // Every object was deleted.
				}
			}
		})
	}
	workers.Wait()
	r.recordStep(step, firstSecond, time.Since(stepStart))
}

// runOpenLoop schedules Poisson arrivals. It starts a worker whenever none is idle, up to Config.MaximumConcurrency.
func (r *runner) runOpenLoop(ctx context.Context, start time.Time, firstSecond int, steps []Step) {
	schedule := make(chan time.Time, scheduleQueueLength)
	var workers sync.WaitGroup
	// unfinishedCount is the number of operations in schedule or in flight.
	var unfinishedCount atomic.Int64
	workerCount := 0
	runWorker := func() {
		random := r.newRandom()
		for scheduled := range schedule {
			if request, found := r.generator.Next(random); found {
				r.measure(request, start, scheduled)
			}
			unfinishedCount.Add(-1)
		}
	}
	random := r.newRandom()
	generateLoad := func(step Step, stepStart time.Time) {
		meanGap := float64(time.Second) * float64(r.config.ClientCount) / r.config.Workload.Mix.OperationRate(step.Rate)
		for offset := random.ExpFloat64() * meanGap; offset < float64(step.Duration); offset += random.ExpFloat64() * meanGap {
			scheduled := stepStart.Add(time.Duration(offset))
			if sleepUntil(ctx, scheduled); ctx.Err() != nil {
				return
			}
			if unfinishedCount.Add(1) > int64(workerCount) && workerCount < r.config.MaximumConcurrency {
				workerCount++
				workers.Go(runWorker)
			}
			select {
			case schedule <- scheduled:
			default:
				unfinishedCount.Add(-1)
				if request, found := r.generator.Next(random); found {
					r.countUnsent(request, start, scheduled)
				}
			}
		}
		sleepUntil(ctx, stepStart.Add(step.Duration))
	}
	r.usage.collect()
	for index, step := range steps {
		stepStart := addSeconds(start, firstSecond)
		generateLoad(step, stepStart)
		elapsed := min(time.Since(stepStart), step.Duration)
		// Only the last step waits for its responses, so that the load has no gap.
		isLast := index == len(steps)-1 || ctx.Err() != nil
		if isLast {
			close(schedule)
			workers.Wait()
		}
		if r.recordStep(step, firstSecond, elapsed); isLast {
			return
		}
		firstSecond += int(step.Duration / time.Second)
	}
}
