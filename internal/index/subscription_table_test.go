package index

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestOneMessageRenewsTheSubscriptionsOfWrittenRanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := subscriptionTable{byNodeID: map[uint32]*followerSubscriptions{}}
		const renewalDelay = subscriptionRenewalInterval + time.Millisecond
		for i, step := range []struct {
			delay                   time.Duration
			writtenIDs, expectedIDs []uint64
		}{
			{0, []uint64{1, 2}, []uint64{1, 2}},
			{0, []uint64{2, 3}, []uint64{3}},
			{renewalDelay, []uint64{1}, []uint64{1, 2, 3}},
			{0, []uint64{2}, nil},
			{renewalDelay, []uint64{4}, []uint64{1, 2, 4}},
			{3 * renewalDelay, []uint64{1}, []uint64{1}},
		} {
			time.Sleep(step.delay)
			dueIDs := table.recordWrites(1, step.writtenIDs)
			if slices.Sort(dueIDs); !slices.Equal(dueIDs, step.expectedIDs) {
				t.Errorf("step %d subscribes to ranges %v, expected %v", i, dueIDs, step.expectedIDs)
			}
		}
	})
}
