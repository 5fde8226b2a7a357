package extent

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/flow"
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

// DriveHealth decides which drives to avoid, from the cluster map, the transport and the outcomes of
// its owner's requests. Every local verdict expires, after which the next request is the probe.
type DriveHealth struct {
	client  *drive.Client
	monitor *SiteMonitor

	mutex          sync.Mutex // Acquired before the monitor's.
	drives         map[uint64]*driveActivity
	averageLatency time.Duration
	stragglerBytes int
}

type driveActivity struct {
	// site and nodeID are known once the drive has been assessed as online.
	site           int
	nodeID         uint32
	requestCount   int       // Outstanding.
	progressTime   time.Time // Of the last answer, or of the request that ended an idle period.
	retryTime      time.Time // The drive is avoided until then, after an error.
	backoff        time.Duration
	isFull         bool // The error was lack of space.
	stragglerBytes int
}

func NewDriveHealth(dependencies Dependencies) *DriveHealth {
	return &DriveHealth{client: dependencies.Drives, monitor: cmp.Or(dependencies.SiteMonitor, new(SiteMonitor)), drives: map[uint64]*driveActivity{}}
}

// StartRequest returns the start time to pass to finishRequest.
func (h *DriveHealth) StartRequest(driveID uint64) time.Time {
	now := time.Now()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	activity := h.findActivityLocked(driveID)
	if activity.requestCount == 0 {
		activity.progressTime = now
	}
	activity.requestCount++
	if activity.nodeID != 0 {
		h.monitor.recordRequest(activity.site, activity.nodeID)
	}
	return now
}

func (h *DriveHealth) FinishRequest(driveID uint64, startTime time.Time, err error) {
	now := time.Now()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	activity := h.drives[driveID]
	activity.requestCount--
	if activity.nodeID != 0 {
		h.monitor.recordResult(activity.site, now, now.Sub(startTime))
	}
	switch {
	case err == nil:
		activity.progressTime, activity.backoff = now, 0
		// One slow drive must not raise the timeout that applies to it.
		h.averageLatency = flow.UpdateAverage(h.averageLatency, min(now.Sub(startTime), 2*h.averageLatency+time.Millisecond))
	case errors.Is(err, drive.ErrAbsent), errors.Is(err, drive.ErrCorrupt), errors.Is(err, drive.ErrFenced), errors.Is(err, drive.ErrCancelled):
		activity.progressTime = now
	case errors.Is(err, context.Canceled):
	case !startTime.Before(activity.retryTime): // Requests that fail together extend the backoff once.
		activity.backoff = min(max(2*activity.backoff, minErrorBackoff), maxErrorBackoff)
		activity.retryTime, activity.isFull = now.Add(activity.backoff), errors.Is(err, drive.ErrNoSpace)
	}
}

// AddStragglerBytes accounts for a unit that outlives its stripe's acknowledgment; delta may be negative.
func (h *DriveHealth) AddStragglerBytes(driveID uint64, delta int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.findActivityLocked(driveID).stragglerBytes += delta
	h.stragglerBytes += delta
}

// StragglerBytes returns the size of all units that have outlived their stripes' acknowledgments.
func (h *DriveHealth) StragglerBytes() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.stragglerBytes
}

func (h *DriveHealth) findActivityLocked(driveID uint64) *driveActivity {
	activity := h.drives[driveID]
	if activity == nil {
		activity = &driveActivity{}
		h.drives[driveID] = activity
	}
	return activity
}

// AssessSlots returns which of the given slots to avoid, and which of those refused a write for lack of space.
func (h *DriveHealth) AssessSlots(clusterMap *cluster.Map, driveIDs []uint64, slots erasure.SlotSet) (unavailable, full erasure.SlotSet) {
	for slot := range slots.All() {
		if driveID := driveIDs[slot]; !clusterMap.IsDriveOnline(driveID) || !h.client.IsReachable(clusterMap.Drives[driveID].NodeId) {
			unavailable = unavailable.With(slot)
		}
	}
	now := time.Now()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	stallTimeout := minStallTimeout + stallLatencyFactor*h.averageLatency
	for slot := range slots.Subtract(unavailable).All() {
		activity := h.findActivityLocked(driveIDs[slot])
		activity.site = erasure.SlotSite(slot)
		activity.nodeID = clusterMap.Drives[driveIDs[slot]].NodeId
		hasFailed := now.Before(activity.retryTime)
		isStalled := activity.requestCount > 0 && now.Sub(activity.progressTime) > stallTimeout
		isLagging := activity.stragglerBytes > maxDriveStragglerBytes || activity.stragglerBytes > 0 && h.stragglerBytes > maxTotalStragglerBytes
		if hasFailed || isStalled || isLagging || h.monitor.checkSilence(activity.site, now, h.averageLatency) {
			unavailable = unavailable.With(slot)
		}
		if hasFailed && activity.isFull {
			full = full.With(slot)
		}
	}
	return unavailable, full
}
