// Package result holds the measurements of a load run, merges those of many clients, and reports them.
//
// Invariants:
//  1. Every scheduled operation is counted once, in the second in which it was scheduled, even if it was never sent.
//  2. All figures derive from counts and histograms, so a merged result equals that of one large client.
package result

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/history"
)

// FormatVersion is the version of the result file; see docs/formats/benchmark-result.md.
const FormatVersion = 1

// The service level objective: at least ObjectiveShare of the offered PUTs, and of the offered GETs, of at
// most SmallObjectSize bytes succeed within their latency objective.
const (
	SmallObjectSize     = 1 << 20
	ObjectiveShare      = 0.99
	PutLatencyObjective = 250 * time.Millisecond
	GetLatencyObjective = 150 * time.Millisecond
)

// Class is a group of operations that is measured separately. The first classes are the history.Kind
// values, for which PUT and GET cover objects of at most SmallObjectSize bytes.
type Class uint8

// The classes that are not in history.Kind.
const (
	LargePut Class = history.KindCount + iota
	LargeGet
	classCount
)

// The classes that the objective covers.
const (
	SmallPut = Class(history.Put)
	SmallGet = Class(history.Get)
)

// Classify returns the class of an operation on an object of the given size.
func Classify(kind history.Kind, size int64) Class {
	switch {
	case size > SmallObjectSize && kind == history.Put:
		return LargePut
	case size > SmallObjectSize && kind == history.Get:
		return LargeGet
	}
	return Class(kind)
}

func (c Class) String() string {
	switch c {
	case LargePut:
		return "PUT>1MiB"
	case LargeGet:
		return "GET>1MiB"
	}
	return history.Kind(c).String()
}

// Counters describes the operations of one class in some interval.
type Counters struct {
	// Outcomes is indexed by history.Outcome. A wrong answer counts as history.Corrupt.
	Outcomes [history.OutcomeCount]int64 `json:"outcomes"`
	// LateCount is the number of successes that exceeded the latency objective of the class.
	LateCount int64 `json:"late_count,omitempty"`
	// ByteCount is the object bytes of the successes.
	ByteCount int64 `json:"byte_count,omitempty"`
	// Latency covers the successes, from their scheduled time.
	Latency Histogram `json:"latency,omitzero"`
}

func (c *Counters) merge(other *Counters) {
	for outcome, count := range other.Outcomes {
		c.Outcomes[outcome] += count
	}
	c.LateCount += other.LateCount
	c.ByteCount += other.ByteCount
	c.Latency.Merge(other.Latency)
}

func (c *Counters) offeredCount() (total int64) {
	for _, count := range c.Outcomes {
		total += count
	}
	return total
}

func (c *Counters) successCount() int64 { return c.Outcomes[history.OK] + c.Outcomes[history.NotFound] }

func (c *Counters) missCount() int64 { return c.offeredCount() - c.successCount() + c.LateCount }

// Interval describes the operations of some period.
type Interval struct {
	Classes [classCount]Counters `json:"classes"`
	// SendDelay is the time from the schedule to the send, which shows whether the client kept up.
	SendDelay Histogram `json:"send_delay,omitzero"`
}

// Sample is one finished operation.
type Sample struct {
	Class              Class
	Outcome            history.Outcome
	ByteCount          int64
	SendDelay, Latency time.Duration
}

// Add counts an operation.
func (i *Interval) Add(sample Sample) {
	counters := &i.Classes[sample.Class]
	counters.Outcomes[sample.Outcome]++
	i.SendDelay.Add(sample.SendDelay)
	if !sample.Outcome.IsSuccess() {
		return
	}
	counters.ByteCount += sample.ByteCount
	counters.Latency.Add(sample.Latency)
	if (sample.Class == SmallPut && sample.Latency > PutLatencyObjective) || (sample.Class == SmallGet && sample.Latency > GetLatencyObjective) {
		counters.LateCount++
	}
}

func (i *Interval) merge(other *Interval) {
	for class := range i.Classes {
		i.Classes[class].merge(&other.Classes[class])
	}
	i.SendDelay.Merge(other.SendDelay)
}

// combine returns the sum of the given classes, or of all if none is given.
func (i *Interval) combine(classes ...Class) *Counters {
	var sum Counters
	for class := range classCount {
		if len(classes) == 0 || slices.Contains(classes, class) {
			sum.merge(&i.Classes[class])
		}
	}
	return &sum
}

// MeetsObjective reports whether the interval has operations, no wrong answer and at most 1% of misses
// among small PUTs, among small GETs and among all operations.
func (i *Interval) MeetsObjective() bool {
	all := i.combine()
	for _, counters := range []*Counters{&i.Classes[SmallPut], &i.Classes[SmallGet], all} {
		if float64(counters.offeredCount()-counters.missCount()) < ObjectiveShare*float64(counters.offeredCount()) {
			return false
		}
	}
	return all.offeredCount() > 0 && all.Outcomes[history.Corrupt] == 0
}

// Usage is the resources that were used during a step.
type Usage struct {
	ClientCPUSeconds float64 `json:"client_cpu_seconds"`
	// The server figures cover the processes whose pids the client was given.
	ServerCPUSeconds float64 `json:"server_cpu_seconds"`
	// PeakServerRSSBytes is the peak of the sum over those processes, and PeakProcessRSSBytes that of the largest.
	PeakServerRSSBytes  int64 `json:"peak_server_rss_bytes"`
	PeakProcessRSSBytes int64 `json:"peak_process_rss_bytes"`
}

// Step is a period of constant offered load.
type Step struct {
	// The step covers Timeline[FirstSecond : FirstSecond+SecondCount].
	FirstSecond int `json:"first_second"`
	SecondCount int `json:"second_count"`
	// Rate is the offered rate of all clients together, or 0 in a closed loop.
	Rate float64 `json:"rate"`
	// Concurrency is the number of closed-loop requests in flight.
	Concurrency int  `json:"concurrency"`
	WarmUp      bool `json:"warm_up"`
	// ElapsedSeconds is the divisor of throughput. In a closed loop it ends with the last response.
	ElapsedSeconds float64 `json:"elapsed_seconds"`
	Usage
}

// Result is the measurements of one or more clients of one run.
type Result struct {
	FormatVersion int       `json:"format_version"`
	Workload      string    `json:"workload"`
	Seed          uint64    `json:"seed"`
	Start         time.Time `json:"start"`
	// ClientIndexes lists the clients that the result covers, of ClientCount.
	ClientIndexes  []int  `json:"client_indexes"`
	ClientCount    int    `json:"client_count"`
	PreloadedCount int64  `json:"preloaded_count"`
	Steps          []Step `json:"steps"`
	// Timeline has one interval per second from Start.
	Timeline []Interval `json:"timeline"`
	// ErrorCounts maps failure descriptions to their counts.
	ErrorCounts map[string]int64 `json:"error_counts"`
}

// SumSeconds returns the sum of secondCount intervals of the timeline from firstSecond on.
func (r *Result) SumSeconds(firstSecond, secondCount int) *Interval {
	var sum Interval
	for second := max(firstSecond, 0); second < min(firstSecond+secondCount, len(r.Timeline)); second++ {
		sum.merge(&r.Timeline[second])
	}
	return &sum
}

// Merge combines the results of different clients of one run. Server usage adds up, so each server
// process must be measured by one client only.
func Merge(results ...*Result) (*Result, error) {
	if len(results) == 0 {
		return nil, errors.New("no results to merge")
	}
	first := results[0]
	merged := &Result{FormatVersion: FormatVersion, Workload: first.Workload, Seed: first.Seed, Start: first.Start,
		ClientCount: first.ClientCount, ErrorCounts: map[string]int64{}}
	for _, next := range results {
		if next.Seed != first.Seed || !next.Start.Equal(first.Start) {
			return nil, fmt.Errorf("results of different runs: seed %d at %s and seed %d at %s", first.Seed, first.Start, next.Seed, next.Start)
		}
		for _, clientIndex := range next.ClientIndexes {
			if slices.Contains(merged.ClientIndexes, clientIndex) {
				return nil, fmt.Errorf("two results cover client %d", clientIndex)
			}
			merged.ClientIndexes = append(merged.ClientIndexes, clientIndex)
		}
		merged.PreloadedCount += next.PreloadedCount
		if err := merged.mergeSteps(next.Steps); err != nil {
			return nil, fmt.Errorf("clients %v: %w", next.ClientIndexes, err)
		}
		for second := range next.Timeline {
			if second == len(merged.Timeline) {
				merged.Timeline = append(merged.Timeline, Interval{})
			}
			merged.Timeline[second].merge(&next.Timeline[second])
		}
		for description, count := range next.ErrorCounts {
			merged.ErrorCounts[description] += count
		}
	}
	slices.Sort(merged.ClientIndexes)
	return merged, nil
}

func (r *Result) mergeSteps(steps []Step) error {
	for index, step := range steps {
		if index == len(r.Steps) {
			r.Steps = append(r.Steps, step)
			continue
		}
		sum := &r.Steps[index]
		if step.FirstSecond != sum.FirstSecond || step.Rate != sum.Rate {
			return fmt.Errorf("step %d has rate %g at second %d, expected rate %g at second %d", index, step.Rate, step.FirstSecond, sum.Rate, sum.FirstSecond)
		}
		sum.SecondCount = max(sum.SecondCount, step.SecondCount)
		sum.ElapsedSeconds = max(sum.ElapsedSeconds, step.ElapsedSeconds)
		sum.Concurrency += step.Concurrency
		sum.ClientCPUSeconds += step.ClientCPUSeconds
		sum.ServerCPUSeconds += step.ServerCPUSeconds
		sum.PeakServerRSSBytes += step.PeakServerRSSBytes
		sum.PeakProcessRSSBytes = max(sum.PeakProcessRSSBytes, step.PeakProcessRSSBytes)
	}
	return nil
}

// WriteFile stores the result as gzip-compressed JSON.
func (r *Result) WriteFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("write result: %w", err)
	}
	compressor := gzip.NewWriter(file)
	if err := errors.Join(json.NewEncoder(compressor).Encode(r), compressor.Close(), file.Close()); err != nil {
		return fmt.Errorf("write result %s: %w", path, err)
	}
	return nil
}

// ReadFile loads a result that WriteFile stored.
func ReadFile(path string) (*Result, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read result: %w", err)
	}
	defer file.Close()
	var loaded Result
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(decompressor).Decode(&loaded)
	}
	if err != nil {
		return nil, fmt.Errorf("read result %s, which must be a file written with --output: %w", path, err)
	}
	if loaded.FormatVersion != FormatVersion {
		return nil, fmt.Errorf("read result %s: format version %d, expected %d", path, loaded.FormatVersion, FormatVersion)
	}
	return &loaded, nil
}
