package backup

import (
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func TestSealTimesThatContradictThePresentOrAnAllocationAreWrong(t *testing.T) {
	const hourMs, nowMs = 3_600_000, 100 * 3_600_000
	rows := map[uint64]*clusterpb.Extent{}
	for index, hours := range [][2]int64{{50, 51}, {60, 900}, {900, 70}, {70, 5}, {5, 6}, {6, 80}, {0, 90}} {
		extentID := uint64(index + 1)
		rows[extentID] = &clusterpb.Extent{Id: extentID, State: clusterpb.Extent_SEALED, ErasedBeforeMs: hours[0] * hourMs, SealedMs: hours[1] * hourMs}
	}
	if actual, expected := findWrongSealTimes(rows, nowMs), []*clusterpb.Extent{rows[2], rows[4], rows[5]}; !slices.Equal(actual, expected) {
		t.Errorf("the extents with wrong times are %v, expected %v", actual, expected)
	}
}
