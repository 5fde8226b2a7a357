package health

import (
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func TestFullMarginsHaveTheOrderOfTheCodes(t *testing.T) {
	m := newModel()
	m.Groups[2] = &clusterpb.Group{Id: 2, DriveIds: slices.Repeat(m.group.DriveIds, 2)}
	redundancy := m.takeSnapshot().describeRedundancy()
	if !slices.Equal(redundancy.Codes, []string{"12+12", "6+6"}) || !slices.Equal(redundancy.FullMargins, []int{7, 4}) {
		t.Fatalf("the codes %v have the margins %v, expected 7 for 12+12 and 4 for 6+6", redundancy.Codes, redundancy.FullMargins)
	}
}
