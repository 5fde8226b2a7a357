package result

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tristore/tristore/internal/history"
)

// Summary is the figures of a result, without histograms.
type Summary struct {
	Workload       string    `json:"workload"`
	Seed           uint64    `json:"seed"`
	Start          time.Time `json:"start"`
	PreloadedCount int64     `json:"preloaded_count"`
	// MissingClients lists the clients of the run whose results are not included.
	MissingClients []int `json:"missing_clients,omitempty"`
	// Steps omits warm-up steps.
	Steps []StepSummary `json:"steps"`
	// HighestRateWithinObjective is the highest offered rate of a step that met the objective, or 0. It is
	// 0 if clients are missing, because the result then covers only part of the offered load.
	HighestRateWithinObjective float64 `json:"highest_rate_within_objective"`
	// WrongAnswerCount and ErrorCounts include warm-up steps.
	WrongAnswerCount int64            `json:"wrong_answer_count"`
	ErrorCounts      map[string]int64 `json:"error_counts"`
}

// StepSummary is the figures of one step.
type StepSummary struct {
	Step
	MeetsObjective bool    `json:"meets_objective"`
	PutsPerSecond  float64 `json:"puts_per_second"`
	// Total covers all classes.
	Total   ClassSummary   `json:"total"`
	Classes []ClassSummary `json:"classes"`
	// The CPU figures divide by successful operations.
	ServerCPUMicrosecondsPerOperation float64 `json:"server_cpu_us_per_operation"`
	ClientCPUMicrosecondsPerOperation float64 `json:"client_cpu_us_per_operation"`
	SendDelayP99Milliseconds          float64 `json:"send_delay_p99_ms"`
}

// ClassSummary is the figures of one class in one step. Rates and latencies cover successes.
type ClassSummary struct {
	Class               string  `json:"class"`
	OfferedCount        int64   `json:"offered_count"`
	SuccessCount        int64   `json:"success_count"`
	RefusedCount        int64   `json:"refused_count"`
	ErrorCount          int64   `json:"error_count"`
	LateCount           int64   `json:"late_count"`
	ByteCount           int64   `json:"byte_count"`
	OperationsPerSecond float64 `json:"operations_per_second"`
	BytesPerSecond      float64 `json:"bytes_per_second"`
	P50Milliseconds     float64 `json:"p50_ms"`
	P99Milliseconds     float64 `json:"p99_ms"`
	P999Milliseconds    float64 `json:"p999_ms"`
	MaximumMilliseconds float64 `json:"max_ms"`
}

func divide(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}

func (h *Histogram) quantileMilliseconds(fraction float64) float64 {
	return float64(h.Quantile(fraction).Microseconds()) / 1e3
}

func (c *Counters) summarize(name string, seconds float64) ClassSummary {
	return ClassSummary{
		Class:               name,
		OfferedCount:        c.offeredCount(),
		SuccessCount:        c.successCount(),
		RefusedCount:        c.Outcomes[history.Refused],
		ErrorCount:          c.offeredCount() - c.successCount() - c.Outcomes[history.Refused],
		LateCount:           c.LateCount,
		ByteCount:           c.ByteCount,
		OperationsPerSecond: divide(float64(c.successCount()), seconds),
		BytesPerSecond:      divide(float64(c.ByteCount), seconds),
		P50Milliseconds:     c.Latency.quantileMilliseconds(0.5),
		P99Milliseconds:     c.Latency.quantileMilliseconds(0.99),
		P999Milliseconds:    c.Latency.quantileMilliseconds(0.999),
		MaximumMilliseconds: c.Latency.quantileMilliseconds(1),
	}
}

// Summarize computes the figures of every step.
func (r *Result) Summarize() *Summary {
	summary := &Summary{Workload: r.Workload, Seed: r.Seed, Start: r.Start, PreloadedCount: r.PreloadedCount, ErrorCounts: r.ErrorCounts,
		WrongAnswerCount: r.SumSeconds(0, len(r.Timeline)).combine().Outcomes[history.Corrupt]}
	for clientIndex := range r.ClientCount {
		if !slices.Contains(r.ClientIndexes, clientIndex) {
			summary.MissingClients = append(summary.MissingClients, clientIndex)
		}
	}
	for _, step := range r.Steps {
		if step.WarmUp {
			continue
		}
		figures := r.SummarizeStep(step)
		summary.Steps = append(summary.Steps, figures)
		if figures.MeetsObjective && len(summary.MissingClients) == 0 {
			summary.HighestRateWithinObjective = max(summary.HighestRateWithinObjective, step.Rate)
		}
	}
	return summary
}

// SummarizeStep computes the figures of the seconds that step covers.
func (r *Result) SummarizeStep(step Step) StepSummary {
	interval := r.SumSeconds(step.FirstSecond, step.SecondCount)
	total := interval.combine().summarize("all", step.ElapsedSeconds)
	figures := StepSummary{
		Step:                              step,
		MeetsObjective:                    interval.MeetsObjective(),
		PutsPerSecond:                     divide(float64(interval.combine(SmallPut, LargePut).successCount()), step.ElapsedSeconds),
		Total:                             total,
		ServerCPUMicrosecondsPerOperation: divide(step.ServerCPUSeconds*1e6, float64(total.SuccessCount)),
		ClientCPUMicrosecondsPerOperation: divide(step.ClientCPUSeconds*1e6, float64(total.SuccessCount)),
		SendDelayP99Milliseconds:          interval.SendDelay.quantileMilliseconds(0.99),
	}
	for class := range classCount {
		if counters := &interval.Classes[class]; counters.offeredCount() > 0 {
			figures.Classes = append(figures.Classes, counters.summarize(class.String(), step.ElapsedSeconds))
		}
	}
	return figures
}

// WriteText prints one table per step.
func (s *Summary) WriteText(output io.Writer) {
	for _, step := range s.Steps {
		step.writeText(output, s.Workload)
	}
	descriptions := slices.SortedFunc(maps.Keys(s.ErrorCounts), func(a, b string) int {
		return cmp.Or(cmp.Compare(s.ErrorCounts[b], s.ErrorCounts[a]), strings.Compare(a, b))
	})
	for _, description := range descriptions {
		fmt.Fprintf(output, "%d times: %q\n", s.ErrorCounts[description], description)
	}
	if len(s.MissingClients) > 0 {
		fmt.Fprintf(output, "Partial result: %d clients of the run are not included.\n", len(s.MissingClients))
	}
	if len(s.Steps) > 1 && s.HighestRateWithinObjective > 0 {
		fmt.Fprintf(output, "Highest rate within the objective: %.0f/s\n", s.HighestRateWithinObjective)
	}
}

func (s *StepSummary) writeText(output io.Writer, workload string) {
	load := fmt.Sprintf("closed loop, concurrency %d", s.Concurrency)
	if s.Rate > 0 {
		load = fmt.Sprintf("rate %.0f/s, objective missed", s.Rate)
		if s.MeetsObjective {
			load = fmt.Sprintf("rate %.0f/s, objective met", s.Rate)
		}
	}
	fmt.Fprintf(output, "%s, %.1f s from second %d, %s\n", workload, s.ElapsedSeconds, s.FirstSecond, load)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "class\toffered\tok/s\tMB/s\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\tlate\t503\terrors\t")
	rows := s.Classes
	if len(rows) > 1 {
		rows = append(slices.Clip(rows), s.Total)
	}
	for _, row := range rows {
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%.1f\t%.2f\t%.2f\t%.2f\t%.2f\t%d\t%d\t%d\t\n", row.Class, row.OfferedCount, row.OperationsPerSecond,
			row.BytesPerSecond/1e6, row.P50Milliseconds, row.P99Milliseconds, row.P999Milliseconds, row.MaximumMilliseconds, row.LateCount, row.RefusedCount, row.ErrorCount)
	}
	table.Flush()
	if s.ServerCPUSeconds > 0 {
		fmt.Fprintf(output, "server: %.0f µs CPU per operation, %.1f cores, peak RSS %d MiB (largest process %d MiB)\n", s.ServerCPUMicrosecondsPerOperation,
			divide(s.ServerCPUSeconds, s.ElapsedSeconds), s.PeakServerRSSBytes>>20, s.PeakProcessRSSBytes>>20)
	}
	fmt.Fprintf(output, "client: p99 send delay %.1f ms", s.SendDelayP99Milliseconds)
	if s.ClientCPUSeconds > 0 {
		fmt.Fprintf(output, ", %.0f µs CPU per operation, %.1f cores", s.ClientCPUMicrosecondsPerOperation, divide(s.ClientCPUSeconds, s.ElapsedSeconds))
	}
	fmt.Fprint(output, "\n\n")
}

// FormatLine describes an interval of the given length on one line.
func (i *Interval) FormatLine(length time.Duration) string {
	var line strings.Builder
	total := i.combine().summarize("", length.Seconds())
	fmt.Fprintf(&line, "%7.0f op/s %7.1f MB/s", total.OperationsPerSecond, total.BytesPerSecond/1e6)
	for _, classes := range [][]Class{{SmallPut, LargePut}, {SmallGet, LargeGet}} {
		if counters := i.combine(classes...); counters.offeredCount() > 0 {
			row := counters.summarize("", length.Seconds())
			fmt.Fprintf(&line, " | %s %6.0f/s p50 %5.1f p99 %6.1f ms", classes[0], row.OperationsPerSecond, row.P50Milliseconds, row.P99Milliseconds)
		}
	}
	fmt.Fprintf(&line, " | late %d, 503 %d, errors %d", total.LateCount, total.RefusedCount, total.ErrorCount)
	return line.String()
}

// WriteTimeline prints one line per second.
func (r *Result) WriteTimeline(output io.Writer) {
	for second := range r.Timeline {
		fmt.Fprintf(output, "%4ds %s\n", second, r.Timeline[second].FormatLine(time.Second))
	}
}

// NewWindow returns a step that covers the given seconds. It has the load of the step in which it starts, and no usage.
func (r *Result) NewWindow(firstSecond, secondCount int) Step {
	window := Step{FirstSecond: firstSecond, SecondCount: secondCount, ElapsedSeconds: float64(secondCount)}
	for _, step := range r.Steps {
		if step.FirstSecond <= firstSecond {
			window.Rate, window.Concurrency = step.Rate, step.Concurrency
		}
	}
	return window
}
