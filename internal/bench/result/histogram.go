package result

import (
	"math"
	"math/bits"
	"slices"
	"time"
)

// subBucketBits gives 32 buckets per power of two, so a bucket's midpoint is within 1.6% of its values.
const subBucketBits = 5

// Histogram counts durations in logarithmic buckets of microseconds. Merging histograms loses nothing.
type Histogram struct {
	// FirstBucket is the bucket of Counts[0].
	FirstBucket int     `json:"first_bucket"`
	Counts      []int64 `json:"counts"`
}

func computeBucket(duration time.Duration) int {
	microseconds := uint64(max(duration.Microseconds(), 0))
	shift := max(bits.Len64(microseconds)-subBucketBits-1, 0)
	return shift<<subBucketBits + int(microseconds>>shift)
}

func computeMidpoint(bucket int) time.Duration {
	shift := max(bucket>>subBucketBits-1, 0)
	return time.Duration(bucket-shift<<subBucketBits)<<shift*time.Microsecond + time.Microsecond<<shift/2
}

// Add counts one duration.
func (h *Histogram) Add(duration time.Duration) { h.addToBucket(computeBucket(duration), 1) }

func (h *Histogram) addToBucket(bucket int, count int64) {
	if len(h.Counts) == 0 {
		h.FirstBucket = bucket
	}
	if bucket < h.FirstBucket {
		h.Counts, h.FirstBucket = slices.Insert(h.Counts, 0, make([]int64, h.FirstBucket-bucket)...), bucket
	}
	if missing := bucket - h.FirstBucket + 1 - len(h.Counts); missing > 0 {
		h.Counts = append(h.Counts, make([]int64, missing)...)
	}
	h.Counts[bucket-h.FirstBucket] += count
}

// Merge adds the counts of other.
func (h *Histogram) Merge(other Histogram) {
	for index, count := range other.Counts {
		h.addToBucket(other.FirstBucket+index, count)
	}
}

// Quantile returns the least duration that is not exceeded by the given fraction of the values, or 0 if there are none.
func (h *Histogram) Quantile(fraction float64) time.Duration {
	var total int64
	for _, count := range h.Counts {
		total += count
	}
	remaining := max(int64(math.Ceil(fraction*float64(total))), 1)
	for index, count := range h.Counts {
		if remaining -= count; remaining <= 0 {
			return computeMidpoint(h.FirstBucket + index)
		}
	}
	return 0
}
