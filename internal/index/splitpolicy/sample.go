package splitpolicy

import (
	"bytes"
	"math"
	"slices"

	"github.com/tristore/tristore/internal/index/indexkey"
)

const (
	// ShiftDivisor lets a boundary move by one part in this many of a child, so that it lies between two
	// directories, such as accounts, and does not contain the name of one.
	ShiftDivisor = 8
	// A boundary moves only to save more than maxExcessBoundaryBytes, so random keys are still divided evenly.
	maxExcessBoundaryBytes = 2
)

// sample is keys in ascending order, with repetitions.
type sample [][]byte

// chooseQuantiles returns up to rangeCount-1 distinct boundaries that divide s evenly. A key that
// is several quantiles wide gets a range of its own.
func (s sample) chooseQuantiles(rangeCount int) [][]byte {
	var boundaries [][]byte
	for i := 1; i < rangeCount; i++ {
		key := s[i*len(s)/rangeCount]
		if i > 1 && bytes.Equal(key, s[(i-1)*len(s)/rangeCount]) {
			key = indexkey.Successor(key)
		}
		boundaries = append(boundaries, bytes.Clone(s.shortenBoundary(key, len(s)/rangeCount/ShiftDivisor)))
	}
	slices.SortFunc(boundaries, bytes.Compare)
	return slices.CompactFunc(boundaries, bytes.Equal)
}

// shortenBoundary returns a short prefix of a key that divides s as boundary does, within maxShift keys. A boundary outlives
// the erasure of the object from which it was taken, so it should reveal little of its key.
func (s sample) shortenBoundary(boundary []byte, maxShift int) []byte {
	index, _ := slices.BinarySearchFunc(s, boundary, bytes.Compare)
	switch index {
	case 0: // It divides nothing, so it moves behind the first key.
		index, _ = slices.BinarySearchFunc(s, indexkey.Successor(s[0]), bytes.Compare)
	case len(s):
		index, _ = slices.BinarySearchFunc(s, s[len(s)-1], bytes.Compare)
	}
	if index == 0 || index == len(s) {
		return boundary // All keys are equal.
	}
	separators := [][]byte{s.findSeparator(index)} // The nearest is first.
	for shift := 1; shift <= maxShift; shift++ {
		for _, other := range []int{index - shift, index + shift} {
			if other > 0 && other < len(s) && !bytes.Equal(s[other-1], s[other]) {
				separators = append(separators, s.findSeparator(other))
			}
		}
	}
	maxLength := len(slices.MinFunc(separators, func(a, b []byte) int { return len(a) - len(b) })) + maxExcessBoundaryBytes
	return separators[slices.IndexFunc(separators, func(separator []byte) bool { return len(separator) <= maxLength })]
}

// findSeparator returns the shortest prefix of s[index] that is above the previous key, which is different.
func (s sample) findSeparator(index int) []byte {
	length := min(indexkey.BucketIDSize, len(s[index]))
	for bytes.Compare(s[index][:length], s[index-1]) <= 0 {
		length++
	}
	return s[index][:length]
}

// estimateMaxShare returns the share of future keys that one of rangeCount quantile intervals exceeds
// with a probability of about 0.001. The share has a gamma distribution, whose shape is the interval's key count.
func (s sample) estimateMaxShare(rangeCount int) float64 {
	const deviationCount = 3
	keyCount := float64(len(s)) / float64(rangeCount)
	return (keyCount + deviationCount*math.Sqrt(keyCount) + (deviationCount*deviationCount-1)/3.0) / float64(len(s))
}

// measureDistance returns the Kolmogorov-Smirnov statistic of two samples.
func (s sample) measureDistance(other sample) float64 {
	distance := 0.0
	for i, j := 0, 0; i < len(s) && j < len(other); {
		key := s[i]
		if bytes.Compare(other[j], key) < 0 {
			key = other[j]
		}
		for i < len(s) && bytes.Equal(s[i], key) {
			i++
		}
		for j < len(other) && bytes.Equal(other[j], key) {
			j++
		}
		distance = max(distance, math.Abs(float64(i)/float64(len(s))-float64(j)/float64(len(other))))
	}
	return distance
}

// measureLargestShare returns the largest share of s that lies between two adjacent boundaries, or beyond them.
func (s sample) measureLargestShare(boundaries [][]byte) float64 {
	start, largestCount := 0, 0
	for _, boundary := range boundaries {
		end, _ := slices.BinarySearchFunc(s, boundary, bytes.Compare)
		largestCount = max(largestCount, end-start)
		start = end
	}
	return float64(max(largestCount, len(s)-start)) / float64(len(s))
}

// measureMedianShare returns the share of s that equals its median.
func (s sample) measureMedianShare() float64 {
	median := s[len(s)/2]
	first, _ := slices.BinarySearchFunc(s, median, bytes.Compare)
	end, _ := slices.BinarySearchFunc(s, indexkey.Successor(median), bytes.Compare)
	return float64(end-first) / float64(len(s))
}
