package operator

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/timing"
)

const (
	sampleInterval = 100 * time.Millisecond
	statusInterval = time.Second
)

// Truth is what a harness knows about its cluster at one instant.
type Truth struct {
	// IndexVoterCount and ControlVoterCount are upper bounds on the running voters that hold the
	// weakest range, and the control group.
	IndexVoterCount, ControlVoterCount int
	// Impairment names a fault that health must report, or is empty.
	Impairment string
}

// HealthOracle requires that no status is better than the best truth of the preceding DetectionTimeout.
type HealthOracle struct {
	NewClient        func() *adminapi.Client
	GetTruth         func() Truth
	DetectionTimeout time.Duration

	mutex   sync.Mutex
	samples []sample
}

type sample struct {
	Truth
	time time.Time
}

// Run polls the status until ctx ends, and returns the first one that contradicts the truth.
func (h *HealthOracle) Run(ctx context.Context) (checkedCount int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	var sampler sync.WaitGroup
	defer sampler.Wait()
	defer cancel()
	h.recordSample()
	sampler.Go(func() {
		for timing.Sleep(ctx, sampleInterval) {
			h.recordSample()
		}
	})
	for timing.Sleep(ctx, statusInterval) {
		start := time.Now()
		status, err := call(h.NewClient(), adminapi.GetStatus, adminapi.Empty{})
		if err != nil {
			continue // An error claims nothing.
		}
		h.recordSample()
		if err := checkStatus(status, h.findBestTruth(start.Add(-h.DetectionTimeout))); err != nil {
			return checkedCount, fmt.Errorf("status requested at %s: %w", start.Format(time.StampMilli), err)
		}
		checkedCount++
	}
	return checkedCount, nil
}

func (h *HealthOracle) recordSample() {
	truth := h.GetTruth()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.samples = append(h.samples, sample{truth, time.Now()})
}

// findBestTruth combines the samples since start. An impairment counts only if all of them have the same one.
func (h *HealthOracle) findBestTruth(start time.Time) Truth {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for h.samples[0].time.Before(start) {
		h.samples = h.samples[1:]
	}
	best := h.samples[0].Truth
	for _, sampled := range h.samples {
		best.IndexVoterCount = max(best.IndexVoterCount, sampled.IndexVoterCount)
		best.ControlVoterCount = max(best.ControlVoterCount, sampled.ControlVoterCount)
		if sampled.Impairment != best.Impairment {
			best.Impairment = ""
		}
	}
	return best
}

func checkStatus(status adminapi.Status, truth Truth) error {
	const fullVoterCount = 9
	isImpaired := truth.Impairment != "" || min(truth.IndexVoterCount, truth.ControlVoterCount) < fullVoterCount
	if status.Index.VotersUp > truth.IndexVoterCount || status.Control.VotersUp > truth.ControlVoterCount || (isImpaired && status.Health == adminapi.SeverityOK) {
		return fmt.Errorf("health is %s with %d index and %d control voters, but the harness knows %+v",
			status.Health, status.Index.VotersUp, status.Control.VotersUp, truth)
	}
	for _, finding := range status.Findings {
		if finding.ID == "DATA_UNRECOVERABLE" {
			return fmt.Errorf("health reports %+v, although every fault is within P1", finding)
		}
	}
	return nil
}
