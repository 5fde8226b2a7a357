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

func TestAllocatorPrefersGroupsWithFewNodesThatGatewaysFindSlow(t *testing.T) {
	const writerCount, gatewayCount, slowNodeCount = 12, 16, 21
	m := newModel(t, 36, 12)
	countSlowSlots := func(reportCount uint32) (slotCount int) {
		for nodeID := uint32(1); nodeID <= gatewayCount; nodeID++ {
			m.Map.Nodes[nodeID].Roles.Gateway = true
			heartbeat := m.Nodes[nodeID].Heartbeat
			heartbeat.SlowNodeIds = nil
			for slowID := uint32(1); nodeID <= reportCount && slowID <= slowNodeCount; slowID++ {
				heartbeat.SlowNodeIds = append(heartbeat.SlowNodeIds, slowID)
			}
		}
		for _, groupID := range NewAllocator(m.Observation, m.random).ChooseGroups(&controlpb.Allocation{Count: writerCount}) {
			for _, driveID := range m.Map.Groups[groupID].DriveIds {
				if m.Map.Drives[driveID].NodeId <= slowNodeCount {
					slotCount++
				}
			}
		}
		return slotCount
	}
	const fairShare = writerCount * slowNodeCount / 3
	if actual := countSlowSlots(1); actual < fairShare*9/10 {
		t.Errorf("after one report, the slow nodes have %d slots, expected about %d", actual, fairShare)
	}
	if actual := countSlowSlots(2); actual > fairShare*3/4 {
		t.Errorf("after two reports, the slow nodes have %d slots, expected at most three quarters of %d", actual, fairShare)
	}
}
