package bench

import (
	"fmt"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/bench/result"
)

const (
	// errorDescriptionLimit bounds the distinct failure descriptions of a result.
	errorDescriptionLimit       = 40
	errorDescriptionLengthLimit = 200
)

// collector accumulates the result of a run. It is safe for concurrent use.
type collector struct {
	mutex  sync.Mutex
	result result.Result
	// recent holds the operations that ended since the progress line at recentStart.
	recent      result.Interval
	recentStart time.Duration
}

func newCollector(initial result.Result) *collector {
	initial.ErrorCounts = map[string]int64{}
	return &collector{result: initial}
}

// add counts an operation that was scheduled at the given offset from the start.
func (c *collector) add(offset time.Duration, sample result.Sample, failure error) {
	var description string
	if failure != nil {
		description = fmt.Sprintf("%s: %.*s", sample.Class, errorDescriptionLengthLimit, failure.Error())
	}
	second := int(offset / time.Second)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.result.Timeline) <= second {
		c.result.Timeline = append(c.result.Timeline, result.Interval{})
	}
	c.result.Timeline[second].Add(sample)
	c.recent.Add(sample)
	if failure != nil {
		if c.result.ErrorCounts[description] == 0 && len(c.result.ErrorCounts) >= errorDescriptionLimit {
			description = sample.Class.String() + ": other " + sample.Outcome.String()
		}
		c.result.ErrorCounts[description]++
	}
}

func (c *collector) addStep(step result.Step) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.result.Steps = append(c.result.Steps, step)
}

func (c *collector) lastStepMeetsObjective() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	step := c.result.Steps[len(c.result.Steps)-1]
	return c.result.SumSeconds(step.FirstSecond, step.SecondCount).MeetsObjective()
}

// formatProgress describes the operations that ended since the previous call.
func (c *collector) formatProgress(elapsed time.Duration) string {
	c.mutex.Lock()
	recent, length := c.recent, elapsed-c.recentStart
	c.recent, c.recentStart = result.Interval{}, elapsed
	c.mutex.Unlock()
	return fmt.Sprintf("%4.0fs %s", elapsed.Seconds(), recent.FormatLine(length))
}
