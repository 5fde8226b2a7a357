package schedule

import (
	"maps"
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/control/controlpb"
)

// Each writer has four extents and 85% of its bytes in one group, and two extents in another.
func TestAllocatorBalancesTheWritersOverTheNodes(t *testing.T) {
	for _, test := range []struct {
		writerCount, nodesPerSite, drivesPerNode int
		maxLoad                                  float64
	}{{27, 16, 18, 1.13}, {60, 24, 12, 1.15}} {
		m := newModel(t, test.nodesPerSite, test.drivesPerNode)
		const trialCount = 10
		var meanPeak float64
		for range trialCount {
			allocator := NewAllocator(m.Observation, m.random)
			nodeLoads := map[uint32]float64{}
			for range test.writerCount {
				for _, stream := range []struct {
					extentCount int
					share       float64
				}{{4, 0.85}, {2, 0.15}} {
					var groupIDs []uint32
					for range stream.extentCount {
						groupIDs = allocator.ChooseGroups(&controlpb.Allocation{Count: 1, PreferredGroupIds: groupIDs})
					}
					driveIDs := m.Map.Groups[groupIDs[0]].DriveIds
					for _, driveID := range driveIDs {
						nodeLoads[m.Map.Drives[driveID].NodeId] += stream.share * float64(len(m.Nodes)) / float64(len(driveIDs)*test.writerCount)
					}
				}
			}
			meanPeak += slices.Max(slices.Collect(maps.Values(nodeLoads))) / trialCount
		}
		if meanPeak > test.maxLoad {
			t.Errorf("%+v: the busiest node has %.2f times the mean load", test, meanPeak)
		}
	}
}
