package harness

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/bench/result"
	"github.com/tristore/tristore/internal/history"
)

// FormatLatencyReport describes the requests of interval. growth is that of all nodes' metrics in the same time.
func FormatLatencyReport(interval *result.Interval, growth map[string]float64) string {
	var offeredPutCount, failureCount int64
	for class, counters := range interval.Classes {
		for outcome, count := range counters.Outcomes {
			if result.Class(class) == result.SmallPut {
				offeredPutCount += count
			}
			if !history.Outcome(outcome).IsSuccess() {
				failureCount += count
			}
		}
	}
	computeQuantileMs := func(class result.Class, fraction float64) int64 {
		return interval.Classes[class].Latency.Quantile(fraction).Milliseconds()
	}
	puts := &interval.Classes[result.SmallPut]
	return fmt.Sprintf("%s\nin time %.2f%% of %d PUTs; PUT p50 %d p99 %d, large PUT p99 %d, GET p99 %d, HEAD p99 %d, send delay p99 %d ms; %d failures; %.0f elections and leadership transfers",
		FormatStages(growth), 100*float64(puts.Outcomes[history.OK]-puts.LateCount)/float64(offeredPutCount), offeredPutCount,
		computeQuantileMs(result.SmallPut, 0.5), computeQuantileMs(result.SmallPut, 0.99), computeQuantileMs(result.LargePut, 0.99),
		computeQuantileMs(result.SmallGet, 0.99), computeQuantileMs(result.Class(history.Head), 0.99), interval.SendDelay.Quantile(0.99).Milliseconds(),
		failureCount, growth[`tristore_replication_leaderships_total{store="index"}`])
}

// FormatStages returns the mean duration of each stage of an upload, and its share of the time of slow uploads.
func FormatStages(growth map[string]float64) string {
	stages := []string{"receive", "batch", "send", "sync", "commit"}
	readMetric := func(family, stage string) float64 { return growth[fmt.Sprintf("tristore_%s{stage=%q}", family, stage)] }
	var slowSeconds float64
	for _, stage := range stages {
		slowSeconds += readMetric("slow_upload_stage_seconds_total", stage)
	}
	var means, shares []string
	for _, stage := range stages {
		means = append(means, fmt.Sprintf("%s %.1f", stage, 1000*readMetric("upload_stage_seconds_sum", stage)/max(1, readMetric("upload_stage_seconds_count", stage))))
		if slowSeconds > 0 {
			shares = append(shares, fmt.Sprintf(", %s %.0f%%", stage, 100*readMetric("slow_upload_stage_seconds_total", stage)/slowSeconds))
		}
	}
	return fmt.Sprintf("mean stages in ms: %s; slow PUTs: %.1f s in total%s", strings.Join(means, ", "), slowSeconds, strings.Join(shares, ""))
}

// Period is a range of seconds of a timeline.
type Period struct {
	Name                   string
	FirstSecond, EndSecond int
}

// ListFaultPeriods returns the start of a fault at faultSecond, the rest of its outageSeconds, and the time from its end
// to secondCount. It omits empty periods.
func ListFaultPeriods(faultSecond, outageSeconds, secondCount int) []Period {
	returnSecond := faultSecond + outageSeconds
	periods := []Period{
		// Requests of the second before the fault are in flight when it begins.
		{"fault", max(0, faultSecond-1), min(faultSecond+2, returnSecond)},
		{"outage", faultSecond + 2, returnSecond},
		{"return", returnSecond, secondCount},
	}
	return slices.DeleteFunc(periods, func(period Period) bool { return period.FirstSecond >= period.EndSecond })
}

// FormatPeriod returns the latencies of period, and the highest p99 of one of its seconds.
func FormatPeriod(timeline []result.Interval, period Period) string {
	measured := result.Result{Timeline: timeline}
	total := measured.SumSeconds(period.FirstSecond, period.EndSecond-period.FirstSecond)
	formatP99 := func(class result.Class) string {
		text := fmt.Sprintf("%3d", total.Classes[class].Latency.Quantile(0.99).Milliseconds())
		if period.EndSecond == period.FirstSecond+1 {
			return text
		}
		var highest time.Duration
		for second := period.FirstSecond; second < period.EndSecond; second++ {
			highest = max(highest, timeline[second].Classes[class].Latency.Quantile(0.99))
		}
		return fmt.Sprintf("%s (worst second %d)", text, highest.Milliseconds())
	}
	puts := &total.Classes[result.SmallPut]
	var offeredCount int64
	for _, count := range puts.Outcomes {
		offeredCount += count
	}
	return fmt.Sprintf("%-9s in time %6.2f%%; p99 PUT %s, GET %s, HEAD %s, large PUT %s ms", period.Name,
		100*float64(puts.Outcomes[history.OK]-puts.LateCount)/float64(offeredCount),
		formatP99(result.SmallPut), formatP99(result.SmallGet), formatP99(result.Class(history.Head)), formatP99(result.LargePut))
}
