package peerhealth

import (
	"context"
	"errors"
	"time"

	"github.com/tristore/tristore/internal/drive"
)

const (
	// A drive is stalled when it has answered none of its requests for minStallTimeout plus
	// stallLatencyFactor times the average latency of all drives, so overload alone stalls no drive.
	minStallTimeout    = time.Second
	stallLatencyFactor = 4

	minErrorBackoff = 250 * time.Millisecond
	maxErrorBackoff = 8 * time.Second

	// Limits on the units that are still being written after their stripe was acknowledged.
	maxDriveStragglerBytes = 8 << 20
	maxTotalStragglerBytes = 64 << 20
)

type driveState struct {
	activities     [operationCount]driveActivity
	stragglerBytes int
}

func (d *driveState) isLagging(totalStragglerBytes int) bool {
	return d.stragglerBytes > maxDriveStragglerBytes || d.stragglerBytes > 0 && totalStragglerBytes > maxTotalStragglerBytes
}

// driveActivity describes the requests of one Operation to one drive.
type driveActivity struct {
	requestCount int       // Outstanding.
	progressTime time.Time // Of the last answer, or of the request that ended an idle period.
	retryTime    time.Time // The drive is avoided until then, after an error.
	backoff      time.Duration
	isFull       bool // The error was lack of space.
}

func (a *driveActivity) recordRequest(now time.Time) {
	if a.requestCount == 0 {
		a.progressTime = now
	}
	a.requestCount++
}

func (a *driveActivity) recordResult(now, requestTime time.Time, err error) {
	a.requestCount--
	switch {
	case err == nil:
		a.backoff = 0
		a.progressTime = now
	case errors.Is(err, drive.ErrAbsent), errors.Is(err, drive.ErrCorrupt), errors.Is(err, drive.ErrFenced), errors.Is(err, drive.ErrCancelled):
		a.progressTime = now
	case errors.Is(err, context.Canceled), requestTime.Before(a.retryTime): // Requests that fail together extend the backoff once.
	default:
		a.backoff = min(max(2*a.backoff, minErrorBackoff), maxErrorBackoff)
		a.retryTime = now.Add(a.backoff)
		a.isFull = errors.Is(err, drive.ErrNoSpace)
	}
}

func (a *driveActivity) hasFailed(now time.Time) bool { return now.Before(a.retryTime) }

func (a *driveActivity) isStalled(now time.Time, averageLatency time.Duration) bool {
	return a.requestCount > 0 && now.Sub(a.progressTime) > minStallTimeout+stallLatencyFactor*averageLatency
}

func (v *View) findDrive(driveID uint64) *driveState {
	state := v.drives[driveID]
	if state == nil {
		state = &driveState{}
		v.drives[driveID] = state
	}
	return state
}

// AddStragglerBytes accounts for a unit that outlives its stripe's acknowledgment; delta may be negative.
func (v *View) AddStragglerBytes(driveID uint64, delta int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.findDrive(driveID).stragglerBytes += delta
	v.stragglerBytes += delta
}

// StragglerBytes returns the size of all units that have outlived their stripes' acknowledgments.
func (v *View) StragglerBytes() int {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.stragglerBytes
}
