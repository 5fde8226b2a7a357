package clusterpb

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestStepsEndNoPeriodEarlyAndDelayNoneForever(t *testing.T) {
	const period, interval, stepRoundCount = 10 * time.Hour, time.Hour, 200
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		now := time.UnixMilli(1_800_000_000_000)
		history := &ClockHistory{ElapsedMs: now.UnixMilli()}
		var storedTimes []time.Time
		for round := range stepRoundCount + int(period/interval) + 1 {
			now = now.Add(interval)
			history.ElapsedMs += interval.Milliseconds()
			if round < stepRoundCount && random.IntN(3) == 0 {
				now = now.Add(time.Duration(random.IntN(81)-40) * interval)
				history.AddStep(now.UnixMilli())
			}
			storedTimes = append(storedTimes, now)
			for _, observed := range []time.Time{now, now.AddDate(1, 0, 0)} { // The second has a step that history lacks.
				for i := max(0, len(storedTimes)-int(period/interval)); i < len(storedTimes); i++ {
					if history.DiscountSteps(observed, period).Sub(storedTimes[i]) >= period {
						t.Fatalf("seed %d: the period that began in round %d has ended in round %d", seed, i, round)
					}
				}
			}
		}
		if actual := history.DiscountSteps(now, period); !actual.Equal(now) || len(history.Steps) > maxClockStepCount {
			t.Errorf("seed %d: a period after the last of %d stored steps, the time is %v, expected %v", seed, len(history.Steps), actual, now)
		}
	}
}

// The history was recorded ageMs ago, after a step of stepMs. The offset was zero before the step.
func TestOffsetBoundHoldsForATimeThatPrecedesTheRecordedStep(t *testing.T) {
	const recordedMs = 1_000_000
	marginMs := RetentionMargin.Milliseconds()
	for _, stepMs := range []int64{300, 1000, 2000, 4000, 50_000} {
		for _, ageMs := range []int64{0, 600, 2000, 30_000} {
			history, measuredMs := &ClockHistory{MeasuredMs: recordedMs, MeasuredOffsetMs: stepMs}, recordedMs+ageMs
			if offsetMs := history.BoundOffsetMs(measuredMs, measuredMs) + marginMs; offsetMs > 0 || offsetMs < -stepMs {
				t.Errorf("step %d ms, age %d ms: the bound before the step is %d ms, expected from %d to 0 ms", stepMs, ageMs, offsetMs, -stepMs)
			}
			if offsetMs := history.BoundOffsetMs(measuredMs, 0); offsetMs > 0 && ageMs <= max(marginMs, stepMs/2) {
				t.Errorf("step %d ms, age %d ms: the bound without a measured time is %d ms, expected at most 0 ms", stepMs, ageMs, offsetMs)
			}
			if offsetMs := history.BoundOffsetMs(measuredMs+stepMs, measuredMs) + marginMs; offsetMs != stepMs {
				t.Errorf("step %d ms, age %d ms: the bound after the step is %d ms, expected the step", stepMs, ageMs, offsetMs)
			}
		}
	}
}
