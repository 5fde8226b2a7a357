package rewrite

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

// buildMap returns a map with one healthy group of each width, with IDs from 1.
func buildMap(t *testing.T, widths ...int) *cluster.Map {
	update := &clusterpb.MapUpdate{Version: 1, Header: &clusterpb.Header{Settings: cluster.DefaultSettings()}}
	for index, width := range widths {
		group := &clusterpb.Group{Id: uint32(index + 1)}
		for range width {
			group.DriveIds = append(group.DriveIds, uint64(len(update.Drives)))
			update.Drives = append(update.Drives, &clusterpb.Drive{Id: uint64(len(update.Drives))})
		}
		update.Groups = append(update.Groups, group)
	}
	clusterMap, err := cluster.NewEmptyMap().Apply(update)
	if err != nil {
		t.Fatal(err)
	}
	return clusterMap
}

func TestPlanAllocation(t *testing.T) {
	const firstWideDrive = 12
	for name, test := range map[string]struct {
		modify   func(*cluster.Map)
		expected [3]int // The widths for packing, re-encoding and compaction; zero is a pause.
	}{
		"healthy":      {func(*cluster.Map) {}, [3]int{63, 63, 63}},
		"move":         {func(m *cluster.Map) { m.Groups[2].Move = &clusterpb.SlotMove{Id: 2} }, [3]int{0, 12, 12}},
		"rebuild":      {func(m *cluster.Map) { m.Groups[2].SetRebuildingSlots(erasure.SlotSetOf(1)) }, [3]int{0, 12, 12}},
		"failed drive": {func(m *cluster.Map) { m.Drives[firstWideDrive].State = clusterpb.Drive_FAILED }, [3]int{0, 12, 12}},
		"setting":      {func(m *cluster.Map) { m.Settings().RepackGroupWidth = 12 }, [3]int{12, 12, 12}},
		"full drives": {func(m *cluster.Map) {
			m.Drives[0].Full = true
			m.Drives[firstWideDrive].Full = true
		}, [3]int{0, 0, 63}},
	} {
		clusterMap := buildMap(t, 12, 63)
		test.modify(clusterMap)
		var actual [3]int
		for index, reason := range []clusterpb.RepackReason{pack, reencode, compact} {
			if request, ok := PlanAllocation(clusterMap, reason, 0); ok {
				actual[index] = request.RepackWidth
			}
		}
		if actual != test.expected {
			t.Errorf("%s: the widths are %v, expected %v", name, actual, test.expected)
		}
	}
}
