package server

import (
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control/schedule"
)

const (
	progressSampleInterval = 500 * time.Millisecond
	progressSampleCount    = 240
)

type progressSample struct {
	takenAt time.Time
	// The first two include running tasks, so they decrease if one fails.
	repaired, copied, scrubbed int64
	missingBlocks              uint64
}

// progressWindow derives rates from the cumulative block counts of the group summaries and from the running tasks.
type progressWindow struct {
	mutex   sync.Mutex
	samples []progressSample
}

func takeProgressSample(o *schedule.Observation) progressSample {
	sample := progressSample{takenAt: time.Now()}
	for _, summary := range o.Summaries {
		sample.repaired += int64(summary.RepairedBlocks)
		sample.copied += int64(summary.CopiedBlocks)
		sample.scrubbed += int64(summary.ScrubbedBlocks)
		sample.missingBlocks += cluster.CountMissingBlocks(summary)
	}
	for nodeID, node := range o.Nodes {
		if !o.Map.Nodes[nodeID].GetDown() {
			sample.repaired += node.Heartbeat.GetRunningRebuildBlocks()
			sample.copied += node.Heartbeat.GetRunningCopyBlocks()
		}
	}
	return sample
}

func (w *progressWindow) addSample(o *schedule.Observation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.samples) > 0 && time.Since(w.samples[len(w.samples)-1].takenAt) < progressSampleInterval {
		return
	}
	w.samples = append(w.samples, takeProgressSample(o))
	if len(w.samples) > progressSampleCount {
		w.samples = slices.Delete(w.samples, 0, 1)
	}
}

// computeRates returns blocks per second. Each rate covers the second half of the samples since that kind of work began,
// so that neither an idle period nor the start lowers it. Nor do the small repairs before the backlog at least doubled.
func (w *progressWindow) computeRates() (repair, copy, scrub float64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	repairStart := len(w.samples)
	for repairStart > 0 && 2*w.samples[repairStart-1].missingBlocks >= w.samples[len(w.samples)-1].missingBlocks {
		repairStart--
	}
	return computeRate(w.samples[max(repairStart-1, 0):], func(sample progressSample) int64 { return sample.repaired }),
		computeRate(w.samples, func(sample progressSample) int64 { return sample.copied }),
		computeRate(w.samples, func(sample progressSample) int64 { return sample.scrubbed })
}

func computeRate(samples []progressSample, getCount func(progressSample) int64) float64 {
	firstChange := slices.IndexFunc(samples, func(sample progressSample) bool { return getCount(sample) != getCount(samples[0]) })
	if firstChange < 0 {
		return 0
	}
	first, last := samples[(firstChange+len(samples))/2-1], samples[len(samples)-1]
	return float64(max(getCount(last)-getCount(first), 0)) / last.takenAt.Sub(first.takenAt).Seconds()
}
