package repack

import (
	"slices"
	"testing"
)

func TestRelocationBatchesHoldEveryRecordOnceAndSpanTheKeys(t *testing.T) {
	for _, recordCount := range []int{0, 1, 128, 129, 1000, 10_000} {
		keys := make([]int, recordCount)
		for index := range keys {
			keys[index] = index
		}
		batches := divideIntoBatches(keys)
		for _, batch := range batches {
			if span := slices.Max(batch) - slices.Min(batch); len(batch) > relocationBatchSize || span < recordCount/2 {
				t.Errorf("of %d records, a batch has %d and spans %d, expected at most %d that span half", recordCount, len(batch), span, relocationBatchSize)
			}
		}
		if actual := slices.Sorted(slices.Values(slices.Concat(batches...))); !slices.Equal(actual, keys) {
			t.Errorf("the batches of %d records omit or repeat one", recordCount)
		}
	}
}
