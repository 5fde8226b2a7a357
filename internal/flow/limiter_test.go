package flow

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"
)

const (
	modelCapacity = 100e6
	photoBytes    = 100_000
)

// queueModel is a FIFO resource behind a Limiter, simulated in steps of a millisecond.
type queueModel struct {
	limiter  *Limiter
	random   *rand.Rand
	now      time.Time
	capacity float64 // In bytes per second.
	// maxBodyTime bounds the random time from the admission of a request to its arrival in the queue.
	maxBodyTime time.Duration

	arrivalCounts map[time.Time]int
	queue         []time.Time
	servedBytes   float64 // Of the first request in the queue.
}

type modelResult struct {
	goodputShare  float64
	maxDelay      time.Duration
	refusedCounts [2]int // By client.
}

func newQueueModel() *queueModel {
	policy := newTestPolicy()
	return &queueModel{
		limiter: policy.NewLimiter(policy.SmallWrites), random: rand.New(rand.NewPCG(1, 2)),
		now: time.Unix(1, 0), capacity: modelCapacity, arrivalCounts: map[time.Time]int{},
	}
}

// run offers each client's load, as a multiple of modelCapacity.
func (m *queueModel) run(duration time.Duration, loads ...float64) (result modelResult) {
	const trialsPerStep = 16
	for range duration / time.Millisecond {
		m.now = m.now.Add(time.Millisecond)
		for trial := range trialsPerStep * len(loads) {
			client := trial % len(loads)
			switch {
			case m.random.Float64()*trialsPerStep >= loads[client]*modelCapacity/photoBytes/1000:
			case errors.Is(m.limiter.Admit(m.now, Client(client), photoBytes), ErrStorageOverloaded):
				result.refusedCounts[client]++
			default:
				bodyTime := time.Duration(m.random.Int64N(int64(m.maxBodyTime) + 1))
				m.arrivalCounts[m.now.Add(bodyTime.Truncate(time.Millisecond))]++
			}
		}
		for range m.arrivalCounts[m.now] {
			m.queue = append(m.queue, m.now)
		}
		m.servedBytes = min(m.servedBytes+m.capacity/1000, float64(len(m.queue)*photoBytes))
		for ; m.servedBytes >= photoBytes; m.servedBytes -= photoBytes {
			delay := m.now.Sub(m.queue[0])
			m.queue = m.queue[1:]
			m.limiter.RecordCompletion(photoBytes)
			m.limiter.RecordLatency(delay)
			m.limiter.RecordDelay(m.now, m.limiter.EstimateDelay(len(m.queue)*photoBytes, delay))
			result.maxDelay = max(result.maxDelay, delay)
			result.goodputShare += photoBytes / (m.capacity * duration.Seconds())
		}
	}
	return result
}

func TestOverloadKeepsGoodputWithABoundedDelay(t *testing.T) {
	for _, load := range []float64{1.2, 1.8, 2, 8} {
		for _, maxBodyTime := range []time.Duration{0, 4 * time.Second} {
			model := newQueueModel()
			model.maxBodyTime = maxBodyTime
			model.run(time.Minute, load)
			result := model.run(30*time.Second, load)
			t.Logf("load %v with bodies of up to %v: %+v", load, maxBodyTime, result)
			if result.goodputShare < 0.9 || result.maxDelay > 1500*time.Millisecond {
				t.Error("expected a goodput share of at least 0.9 and a delay of at most 1.5s")
			}
		}
	}
}

func TestOnlyAStandingQueueIsRefused(t *testing.T) {
	model := newQueueModel()
	for _, phase := range []struct {
		name           string
		duration       time.Duration
		load, capacity float64
	}{
		{"nearly full load", 10 * time.Second, 0.97, modelCapacity},
		{"a burst", 200 * time.Millisecond, 5, modelCapacity},
		{"the backlog of the burst", 4 * time.Second, 0.5, modelCapacity},
		{"a stall", 2 * time.Second, 0.5, 0},
		{"the backlog of the stall", 4 * time.Second, 0.5, modelCapacity},
		{"a stall at a high load", 2 * time.Second, 0.75, 0},
		{"its backlog", 10 * time.Second, 0.75, modelCapacity},
	} {
		model.capacity = phase.capacity
		if refusedCount := model.run(phase.duration, phase.load).refusedCounts[0]; refusedCount > 0 {
			t.Errorf("%s: %d requests refused, expected none", phase.name, refusedCount)
		}
	}
}

func TestClientBelowItsShareIsNotRefused(t *testing.T) {
	model := newQueueModel()
	model.run(10*time.Second, 3, 0.2)
	if result := model.run(20*time.Second, 3, 0.2); result.refusedCounts[1] > 0 || result.goodputShare < 0.99 || result.maxDelay > time.Second {
		t.Fatalf("%+v, expected no refusal of client 1, full goodput and a delay of at most 1s", result)
	}
}

func TestRefusalsEndSoonAfterTheCapacityReturns(t *testing.T) {
	model := newQueueModel()
	model.capacity = modelCapacity / 10
	model.run(time.Minute, 0.8)
	model.capacity = modelCapacity
	model.run(4*time.Second, 0.8)
	if refusedCount := model.run(3*time.Second, 0.8).refusedCounts[0]; refusedCount > 0 || model.limiter.IsOverloaded(model.now) {
		t.Fatalf("%d requests refused after 4s, expected none and the end of the overload", refusedCount)
	}
}

func TestSteadyQueueOfAClosedLoopIsNotRefused(t *testing.T) {
	model := newQueueModel()
	model.run(750*time.Millisecond, 2)
	result := model.run(5*time.Second, 1)
	if result.refusedCounts[0] > 0 || result.maxDelay <= model.limiter.resource.TargetDelay {
		t.Fatalf("%+v, expected no refusal at a delay above the target", result)
	}
}

func TestTwiceTheCapacityIsRefusedAfterAboutASecond(t *testing.T) {
	model := newQueueModel()
	model.run(3*time.Second, 0.9)
	if result := model.run(1500*time.Millisecond, 2); result.refusedCounts[0] == 0 {
		t.Fatalf("%+v, expected refusals within 1.5s", result)
	}
}

func TestDelaysBeforeAStallDoNotPostponeItsDetection(t *testing.T) {
	policy := newTestPolicy()
	limiter, startTime := policy.NewLimiter(policy.SmallWrites), time.Unix(1, 0)
	for range 10 {
		limiter.RecordDelay(startTime, 0)
	}
	stallEnd := startTime.Add(3 * time.Second)
	periodEnd := stallEnd.Add(policy.Admission.Period)
	limiter.RecordDelay(stallEnd, 3*time.Second)
	limiter.RecordDelay(periodEnd, 3*time.Second)
	if !limiter.IsOverloaded(periodEnd) {
		t.Fatalf("no overload after a delay of 3s for %v", policy.Admission.Period)
	}
}

func TestIdleTimeDoesNotLowerTheThroughputAndEndsAnOverload(t *testing.T) {
	const idleDuration = 900 * time.Millisecond
	model := newQueueModel()
	model.run(3*time.Second, 2)
	if !model.limiter.IsOverloaded(model.now.Add(idleDuration)) {
		t.Fatal("twice the capacity is no overload")
	}
	model.queue = nil
	model.now = model.now.Add(idleDuration)
	model.limiter.RecordIdleTime(idleDuration)
	result := model.run(200*time.Millisecond, 3)
	if throughput := model.limiter.Throughput(); result.refusedCounts[0] > 0 || throughput < 0.95*modelCapacity {
		t.Errorf("%+v at a throughput of %.0f, expected no refusal and about %.0f", result, throughput, modelCapacity)
	}
}

func TestBacklogOnALowThroughputIsNoOverloadWhileLatencyIsNearTheTarget(t *testing.T) {
	policy := newTestPolicy()
	limiter, now := policy.NewLimiter(policy.SmallWrites), time.Unix(1, 0)
	latency := policy.SmallWrites.TargetDelay * 6 / 5
	for range 20 {
		now = now.Add(policy.Admission.Interval)
		limiter.RecordCompletion(photoBytes)
		limiter.RecordLatency(latency)
		limiter.RecordDelay(now, limiter.EstimateDelay(50e6, latency))
		if limiter.IsOverloaded(now) {
			t.Fatalf("overload at a latency of %v", latency)
		}
	}
}

func TestInheritedOverloadNeedsAHighDelayAndEndsWithItsSource(t *testing.T) {
	policy := newTestPolicy()
	limiter := policy.NewLimiter(policy.BulkWrites)
	highDelay := policy.BulkWrites.TargetDelay + time.Millisecond
	now := time.Unix(1, 0)
	for _, phase := range []struct {
		name                                string
		duration, delay                     time.Duration
		isSourceOverloaded, expectsOverload bool
	}{
		{"a low delay", time.Second, 0, true, false},
		{"a high delay alone", time.Second, highDelay, false, false},
		{"a high delay beside an overload", policy.Admission.Interval, highDelay, true, true},
		{"a low delay without refusals", 10 * time.Second, 0, true, true},
		{"the end of the source's overload", time.Second, 0, false, false},
	} {
		for range phase.duration / policy.Admission.Interval {
			now = now.Add(policy.Admission.Interval)
			var endTime time.Time
			if phase.isSourceOverloaded {
				endTime = now.Add(time.Second)
			}
			limiter.RecordDelay(now, phase.delay)
			limiter.InheritOverload(now, endTime)
		}
		if isOverloaded := limiter.IsOverloaded(now); isOverloaded != phase.expectsOverload {
			t.Errorf("%s: IsOverloaded is %v, expected %v", phase.name, isOverloaded, phase.expectsOverload)
		}
	}
}

// A client with bursts cannot use what another one leaves, so the throughput stays below any admitted rate.
func TestOverloadEndsForAClientWithBursts(t *testing.T) {
	policy := newTestPolicy()
	limiter, now := policy.NewLimiter(policy.IndexRange), time.Unix(1, 0)
	run := func(duration, delay time.Duration) (refusedCount int) {
		for step := range duration / (250 * time.Millisecond) {
			now = now.Add(250 * time.Millisecond)
			for client, requestCount := range []int{1, 50 * int(step%2)} {
				for range requestCount {
					if limiter.Admit(now, Client(client), 1) != nil {
						refusedCount++
						continue
					}
					limiter.RecordCompletion(1)
					limiter.RecordDelay(now, delay)
				}
			}
		}
		return refusedCount
	}
	run(10*time.Second, 0)
	if run(5*time.Second, 500*time.Millisecond) == 0 {
		t.Fatal("slow commits caused no refusal")
	}
	run(12*time.Second, 0)
	if refusedCount := run(10*time.Second, 0); refusedCount > 0 {
		t.Errorf("%d requests were refused after 12 s without a queue, expected none", refusedCount)
	}
}

func TestResourceBelowTheMinRateHasABoundedDelayAndRecovers(t *testing.T) {
	const load = 0.009 // Nine tenths of MinRate.
	model := newQueueModel()
	model.capacity = load * modelCapacity / 2
	model.run(time.Minute, load)
	if result := model.run(30*time.Second, load); result.maxDelay > 3*time.Second || result.goodputShare < 0.8 {
		t.Errorf("the result is %+v, expected a delay of at most 3s and a goodput share of at least 0.8", result)
	}
	model.capacity = modelCapacity
	model.run(10*time.Second, load)
	if actual := model.run(10*time.Second, load).refusedCounts[0]; actual > 0 {
		t.Errorf("%d requests refused after the capacity has returned, expected none", actual)
	}
}

func TestMinRateReturnsWhenNoWorkCompletes(t *testing.T) {
	model := newQueueModel()
	limiter, now := model.limiter, model.now
	for range 20 {
		now = now.Add(limiter.config.Interval)
		limiter.RecordDelay(now, time.Minute)
	}
	admittedCount := 0
	for range 500 {
		if now = now.Add(10 * time.Millisecond); limiter.Admit(now, 0, photoBytes) == nil {
			admittedCount++
		}
	}
	if admittedCount < 30 || admittedCount > 50 {
		t.Errorf("%d requests admitted in 5 s, expected about 40", admittedCount)
	}
}
