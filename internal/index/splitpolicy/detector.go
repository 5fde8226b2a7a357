// Package splitpolicy decides when and where an index range splits. It does no I/O.
// journal/range-splits.md explains its constants.
package splitpolicy

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// DefaultCapacity is the writes per second that one range is planned for without a write limit.
	DefaultCapacity = 40_000
	// TargetUtilization is the planned share of a child's capacity. The rest drains the backlog.
	TargetUtilization = 0.5
	// MaxRangeCount bounds the ranges that result from one split.
	MaxRangeCount = 64

	hotUtilization = 0.8 // A range above this share of its capacity needs a split.

	windowDuration = 100 * time.Millisecond
	maxWindowGap   = time.Second
	minSampleSize  = 32
	maxSampleSize  = 1024

	// A split waits for minKeysPerChild sampled keys. So few leave a child's load uncertain by 25%, so
	// it adds up to half as many children again, until even the largest is likely to stay below
	// maxUtilization and to drain its backlog.
	minKeysPerChild = 16
	maxUtilization  = 0.65

	// Ranges never merge, so a range splits only after its load was hot for this long, or for
	// severeWindowCount windows if it is more than twice the capacity. The backlog after a stall
	// arrives in fewer.
	severeWindowCount = 3
	sustainedDuration = 500 * time.Millisecond
	// After this many hot windows, a key distribution that drifts is evaluated by the first window.
	driftWindowCount  = 10
	driftRangeCount   = 4
	maxDriftShare     = 0.85
	maxStableDistance = 0.25
	indivisibleShare  = 0.9
	// blockedReasonRetention keeps a splitBlockedReason through the short lulls of a bursty load.
	blockedReasonRetention = 3 * time.Second
)

// Reasons for which a hot range does not split.
const (
	BlockedByMonotonicKeys = "keys are strictly increasing or decreasing, so one child would take all of the load"
	BlockedBySingleKey     = "one key takes nearly all of the load"
)

// Plan is a split by load.
type Plan struct {
	Keys        [][]byte // Ascending and distinct.
	OfferedRate float64
	sample      sample
}

// Subdivide raises the number of resulting ranges to rangeCount, as far as the sample allows.
func (p *Plan) Subdivide(rangeCount int) {
	if rangeCount = min(rangeCount, MaxRangeCount, len(p.sample)); rangeCount > len(p.Keys)+1 {
		p.Keys = p.sample.chooseQuantiles(rangeCount)
	}
}

// Detector watches the writes, or the reads, offered to one range. It has no timer: a window ends with the first
// operation after its duration. The zero value is ready, and is not safe for concurrent use.
type Detector struct {
	windowStart time.Time
	keyCount    int
	reservoir   [][]byte

	hotWindowCount     int
	lastHotTime        time.Time
	lastCount          int // The operations and the duration of the last hot window.
	lastDuration       time.Duration
	pool               sample // Of the latest hot windows that have the same distribution.
	reference          sample // Of the first window in the pool.
	poolDuration       time.Duration
	baseline           sample // Of the first hot window since the last drift result.
	splitBlockedReason string

	unstableWindowCount int // Consecutive hot windows that did not join the pool.
	// isLikelyMonotonic anticipates the drift result, so that gateways refuse the excess before a
	// backlog forms. It does not prevent a split.
	isLikelyMonotonic bool
}

// SplitBlockedReason returns the reason why the range stays hot, or an empty string.
func (d *Detector) SplitBlockedReason() string {
	if d.splitBlockedReason == "" && d.isLikelyMonotonic {
		return BlockedByMonotonicKeys
	}
	return d.splitBlockedReason
}

// RecordKey counts an operation that is offered for the first time. It copies key.
func (d *Detector) RecordKey(key []byte) {
	d.keyCount++
	if count := len(d.reservoir); count < maxSampleSize {
		// Reuse the memory of earlier windows.
		d.reservoir = slices.Grow(d.reservoir, 1)[:count+1]
		d.reservoir[count] = append(d.reservoir[count][:0], key...)
	} else if i := rand.IntN(d.keyCount); i < maxSampleSize {
		d.reservoir[i] = append(d.reservoir[i][:0], key...)
	}
}

// Evaluate ends the current window if it is due, and returns a plan if the range should split.
// capacity is in operations per second.
func (d *Detector) Evaluate(now time.Time, capacity float64) *Plan {
	elapsed := now.Sub(d.windowStart)
	if elapsed < windowDuration || (d.keyCount < minSampleSize && elapsed < maxWindowGap) {
		return nil
	}
	rate := float64(d.keyCount) / elapsed.Seconds()
	if rate <= hotUtilization*capacity {
		if now.Sub(d.lastHotTime) > blockedReasonRetention {
			d.splitBlockedReason = ""
		}
		*d = Detector{windowStart: now, reservoir: d.reservoir[:0], splitBlockedReason: d.splitBlockedReason, lastHotTime: d.lastHotTime}
		return nil
	}
	// One window can hold a burst too few or too many, so a plan uses the last two.
	rate = float64(d.keyCount+d.lastCount) / (elapsed + d.lastDuration).Seconds()
	d.lastCount, d.lastDuration = d.keyCount, elapsed
	current := sample(d.reservoir)
	slices.SortFunc(current, bytes.Compare)
	d.windowStart, d.lastHotTime, d.keyCount, d.reservoir = now, now, 0, nil
	d.hotWindowCount++

	rangeCount := min(int(math.Ceil(rate/(TargetUtilization*capacity))), MaxRangeCount)
	isStable := d.addHotWindow(current, elapsed)
	d.predictDrift(current, isStable)
	// The first window of a step may still have the keys of the earlier load, such as another date.
	hasEnoughWindows := d.hotWindowCount == severeWindowCount || d.poolDuration >= severeWindowCount*windowDuration
	isSustained := (rate > 2*capacity && hasEnoughWindows) || d.poolDuration >= sustainedDuration
	if isReady := isStable && isSustained && len(d.pool) >= minKeysPerChild*rangeCount; !isReady && !d.checkDrift(current) {
		return nil
	}
	maxRangeCount := min(rangeCount*3/2, MaxRangeCount, len(d.pool))
	for rangeCount < maxRangeCount && d.pool.estimateMaxShare(rangeCount)*rate > maxUtilization*capacity {
		rangeCount++
	}
	plan := &Plan{Keys: d.pool.chooseQuantiles(rangeCount), OfferedRate: rate, sample: d.pool}
	*d = Detector{windowStart: now}
	return plan
}

// addHotWindow reports whether current is divisible and distributed like the first window of the pool, so
// that its quantiles will also divide future operations.
func (d *Detector) addHotWindow(current sample, duration time.Duration) (isStable bool) {
	reference, pool, poolDuration := d.reference, d.pool, d.poolDuration
	d.reference = current
	d.pool = current
	d.poolDuration = duration
	if reference == nil {
		d.baseline = current
		return false
	}
	if current.measureMedianShare() >= indivisibleShare {
		d.splitBlockedReason = BlockedBySingleKey
		return false
	}
	// Two samples of one distribution are closer than this with probability 0.99.
	samplingError := 1.63 * math.Sqrt(1/float64(len(current))+1/float64(len(reference)))
	// Delays reorder increasing keys, so that adjacent windows can look alike by chance. Once keys
	// are known to increase, only checkDrift can allow a split.
	if d.splitBlockedReason == BlockedByMonotonicKeys || current.measureDistance(reference) > max(maxStableDistance, min(samplingError, 0.5)) {
		return false
	}
	d.reference = reference
	d.poolDuration += poolDuration
	d.pool = slices.Concat(pool, current)
	slices.SortFunc(d.pool, bytes.Compare)
	return true
}

// predictDrift sets isLikelyMonotonic if every window has differed from the previous one for
// sustainedDuration, and the keys have left the baseline. A date change affects fewer windows.
func (d *Detector) predictDrift(current sample, isStable bool) {
	d.unstableWindowCount++
	if isStable {
		d.unstableWindowCount = 0
	}
	d.isLikelyMonotonic = d.unstableWindowCount >= int(sustainedDuration/windowDuration) && d.hasLeftBaseline(current)
}

func (d *Detector) hasLeftBaseline(current sample) bool {
	return current.measureLargestShare(d.baseline.chooseQuantiles(driftRangeCount)) >= maxDriftShare
}

// checkDrift reports, every driftWindowCount windows, whether a split at the keys of the first of
// them would still divide the operations. A few delayed or unrelated keys do not change that.
func (d *Detector) checkDrift(current sample) bool {
	if d.hotWindowCount%driftWindowCount != 0 || current.measureMedianShare() >= indivisibleShare {
		return false
	}
	hasLeftBaseline := d.hasLeftBaseline(current)
	d.baseline = current
	if hasLeftBaseline {
		d.splitBlockedReason = BlockedByMonotonicKeys
		return false
	}
	return true
}
