package bench

import (
	"context"
	"math"
	"time"
)

const (
	// searchPrecision is the relative gap between the passing and the failing rate at which a search ends.
	searchPrecision = 0.05
	// searchMinimumRate ends a search in which no rate passes.
	searchMinimumRate = 10
)

// rateSearch doubles the rate until it misses the objective, then bisects.
type rateSearch struct {
	passingRate, failingRate float64
}

func newRateSearch() *rateSearch { return &rateSearch{failingRate: math.Inf(1)} }

// chooseNextRate takes the result of a trial. It returns false when the search has ended.
func (s *rateSearch) chooseNextRate(rate float64, passed bool) (float64, bool) {
	if passed {
		s.passingRate = rate
	} else {
		s.failingRate = rate
	}
	if s.failingRate <= max(s.passingRate*(1+searchPrecision), s.passingRate+1, searchMinimumRate) {
		return 0, false
	}
	return math.Ceil(min(2*rate, (s.passingRate+s.failingRate)/2)), true
}

// searchRate runs the steps, then repeats the last one at the rates of a rateSearch.
func (r *runner) searchRate(ctx context.Context, start time.Time) {
	steps := r.config.Steps
	trial := steps[len(steps)-1]
	search := newRateSearch()
	for firstSecond := 0; ; steps = []Step{trial} {
		if r.runOpenLoop(ctx, start, firstSecond, steps); ctx.Err() != nil {
			return
		}
		var found bool
		if trial.Rate, found = search.chooseNextRate(trial.Rate, r.collector.lastStepMeetsObjective()); !found {
			return
		}
		// The pause lets the service finish the backlog of the previous trial.
		firstSecond = int(time.Since(start)/time.Second) + 2
		sleepUntil(ctx, addSeconds(start, firstSecond))
	}
}
