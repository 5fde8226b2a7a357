package indexserver

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

const recentKeyCount = 64

// recentKeys is a ring of keys that are sampled over at least the last second. It copies no key.
type recentKeys struct {
	keys       [recentKeyCount][]byte
	addedCount int
}

func (r *recentKeys) sampleKey(key []byte, keysPerSecond float64) {
	if rand.Float64()*keysPerSecond < recentKeyCount {
		r.keys[r.addedCount%recentKeyCount] = key
		r.addedCount++
	}
}

// sampledKey is a key and the load that it represents.
type sampledKey struct {
	key                             []byte
	writesPerSecond, readsPerSecond float64
}

// divideLoad divides the rates evenly between the keys.
func (r *recentKeys) divideLoad(writesPerSecond, readsPerSecond float64) (samples []sampledKey) {
	if writesPerSecond+readsPerSecond == 0 {
		return nil
	}
	keys := r.keys[:min(r.addedCount, recentKeyCount)]
	for _, key := range keys {
		samples = append(samples, sampledKey{key, writesPerSecond / float64(len(keys)), readsPerSecond / float64(len(keys))})
	}
	return samples
}

func (r *activeRange) listSampledKeys() []sampledKey {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return append(r.writtenKeys.divideLoad(r.rates.offered, 0), r.readKeys.divideLoad(0, r.rates.reads)...)
}

// findHotPrefixes returns, for each bucket, the longest prefix that most of its samples share, and
// the common prefix of its other samples.
func findHotPrefixes(samples []sampledKey) (prefixes []*indexpb.HotPrefix) {
	slices.SortFunc(samples, func(a, b sampledKey) int { return bytes.Compare(a.key, b.key) })
	samplesByBucket := map[uint64][]sampledKey{}
	for _, sample := range samples {
		if len(sample.key) >= indexkey.BucketIDSize {
			bucketID := indexkey.BucketID(sample.key)
			samplesByBucket[bucketID] = append(samplesByBucket[bucketID], sample)
		}
	}
	for _, bucketID := range slices.Sorted(maps.Keys(samplesByBucket)) {
		majorityPrefix := findMajorityPrefix(samplesByBucket[bucketID])
		var majority, others []sampledKey
		for _, sample := range samplesByBucket[bucketID] {
			if bytes.HasPrefix(sample.key, majorityPrefix) {
				majority = append(majority, sample)
			} else {
				others = append(others, sample)
			}
		}
		prefixes = append(prefixes, sumSamples(majority))
		if len(others) > 0 {
			prefixes = append(prefixes, sumSamples(others))
		}
	}
	return prefixes
}

// findMajorityPrefix returns the longest prefix of more than half of the sorted samples.
func findMajorityPrefix(samples []sampledKey) (longest []byte) {
	for index, last := range samples[len(samples)/2:] {
		if prefix := findSharedPrefix(samples[index].key, last.key); len(prefix) > len(longest) {
			longest = prefix
		}
	}
	return longest
}

func sumSamples(sorted []sampledKey) *indexpb.HotPrefix {
	sum := &indexpb.HotPrefix{Prefix: findSharedPrefix(sorted[0].key, sorted[len(sorted)-1].key)}
	for _, sample := range sorted {
		sum.WritesPerSecond += sample.writesPerSecond
		sum.ReadsPerSecond += sample.readsPerSecond
	}
	return sum
}

func findSharedPrefix(a, b []byte) []byte {
	length := 0
	for length < min(len(a), len(b)) && a[length] == b[length] {
		length++
	}
	return a[:length]
}
