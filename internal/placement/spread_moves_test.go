package placement

import (
	"fmt"
	"slices"
	"testing"
)

// rebalanceGroups returns the model after all moves. The files of moved slots are deleted between two plans.
func rebalanceGroups(t *testing.T, drives []Drive, groups []Group) *Layout {
	t.Helper()
	random := newRandom()
	for range 1000 {
		layout := NewLayout(drives, groups, random)
		if len(layout.PlanMoves(8, func(uint32) bool { return true })) == 0 {
			return layout
		}
		for index := range groups {
			groups[index] = *layout.groups[groups[index].ID]
		}
	}
	t.Fatal("rebalancing does not end")
	return nil
}

func TestSpreadIsRestoredAfterARackReturns(t *testing.T) {
	for _, nodesPerSite := range []int{4, 8} {
		t.Run(fmt.Sprint(nodesPerSite, " nodes per site"), func(t *testing.T) {
			drives := buildDrives(buildTopology(nodesPerSite, 3, 4), getEqualCapacity)
			groups := exportGroups(createGroups(t, drives, NarrowWidth), terabyte/32)
			remaining := slices.Clone(drives)
			for index := range remaining {
				remaining[index].Eligible = remaining[index].Rack != drives[0].Rack
			}
			layout := NewLayout(remaining, groups, newRandom())
			for index, group := range groups {
				for slot, driveID := range group.Drives {
					if layout.drives[driveID].Eligible {
						continue
					}
					if _, err := layout.ReplaceSlot(group.ID, slot); err != nil {
						t.Fatal(err)
					}
				}
				groups[index] = *layout.groups[group.ID]
			}
			checkSpread(t, rebalanceGroups(t, drives, groups), 1, 1)
		})
	}
}

func TestSpreadMovesDoNotOverfillASmallMachine(t *testing.T) {
	drives := buildDrives(buildTopology(4, 12, 1), getEqualCapacity)
	added := drives[0]
	drives = slices.DeleteFunc(drives, func(drive Drive) bool { return drive.Machine == added.Machine })
	groups := exportGroups(createGroups(t, drives, NarrowWidth), terabyte/64)
	layout := rebalanceGroups(t, append(drives, added), groups)
	if deviation := newSiteBalancer(nil, &layout.sites[added.Site]).computeDeviation(layout.drives[added.ID]); deviation > 0.2 {
		t.Fatalf("the only drive of the added machine is %.0f%% above the mean load", 100*deviation)
	}
}

func TestAbsentMachineCausesNoSpreadMoves(t *testing.T) {
	drives := buildDrives(buildTopology(9, 2, 3), getEqualCapacity)
	groups := exportGroups(createGroups(t, drives, NarrowWidth), terabyte/32)
	for index := range drives {
		drives[index].Eligible = drives[index].Machine != drives[0].Machine
	}
	layout := NewLayout(drives, groups, newRandom())
	if slots := layout.listExcessSlots(drives[0].Site); len(slots) > 0 {
		t.Fatalf("%d slots exceed a limit that lasts only until the machine returns", len(slots))
	}
}

func TestMachineWithHalfSizeDrivesEndsNearMeanLoad(t *testing.T) {
	drives := buildDrives(buildTopology(4, 4, 1), getEqualCapacity)
	isAdded := func(drive Drive) bool { return drive.Machine == drives[0].Machine }
	groups := exportGroups(createGroups(t, slices.DeleteFunc(slices.Clone(drives), isAdded), NarrowWidth), terabyte/64)
	for index := range drives {
		if isAdded(drives[index]) {
			drives[index].CapacityBytes /= 2
		}
	}
	layout := rebalanceGroups(t, drives, groups)
	balancer := newSiteBalancer(nil, &layout.sites[drives[0].Site])
	for _, drive := range drives {
		if deviation := balancer.computeDeviation(layout.drives[drive.ID]); isAdded(drive) && deviation > 0.1 {
			t.Errorf("drive %d is %.0f%% above the mean load, expected at most 10%%", drive.ID, 100*deviation)
		}
	}
}
