package placement

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/erasure"
)

const terabyte = 1e12

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

func buildTopology(nodesPerSite, drivesPerNode, racksPerSite int) Topology {
	topology := Topology{SiteNames: [SiteCount]string{"a", "b", "c"}}
	for index := range nodesPerSite * SiteCount {
		topology.Nodes = append(topology.Nodes, Node{
			ID: uint32(index + 1), Name: fmt.Sprintf("node-%04d", index), Site: index % SiteCount,
			Rack:    fmt.Sprint(index / SiteCount * racksPerSite / nodesPerSite),
			Gateway: true, Index: true, Control: true, DriveCount: drivesPerNode,
		})
	}
	return topology
}

func buildDrives(topology Topology, getCapacity func(Node) uint64) []Drive {
	var drives []Drive
	for _, node := range topology.Nodes {
		for index := range node.DriveCount {
			drives = append(drives, Drive{
				ID: uint64(node.ID)<<8 | uint64(index), Machine: node.IdentifyMachine(), Site: node.Site, Rack: node.Rack,
				CapacityBytes: getCapacity(node), Eligible: true,
			})
		}
	}
	return drives
}

func getEqualCapacity(Node) uint64 { return terabyte }

func createGroups(t *testing.T, drives []Drive, width int) *Layout {
	t.Helper()
	layout := NewLayout(drives, nil, newRandom())
	if _, err := layout.CreateGroups(1, layout.CountMissingGroups(width), width); err != nil {
		t.Fatal(err)
	}
	return layout
}

// exportGroups fills each group in proportion to its size.
func exportGroups(layout *Layout, meanSlotBytes uint64) []Group {
	groups := make([]Group, len(layout.groups))
	for id, group := range layout.groups {
		groups[id-1] = Group{ID: id, Drives: group.Drives, SlotBytes: meanSlotBytes * uint64(group.SizePercent) / 100, SizePercent: group.SizePercent}
	}
	return groups
}

// checkSpread verifies the site of each slot and the slot limits of machines and racks.
func checkSpread(t *testing.T, layout *Layout, machineLimit, rackLimit int) {
	t.Helper()
	for _, group := range layout.groups {
		slotCounts := map[any]int{}
		for slot, driveID := range group.Drives {
			drive := layout.drives[driveID]
			slotCounts[drive]++
			slotCounts[drive.machine]++
			slotCounts[drive.rack]++
			if drive.Site != slot%SiteCount || slotCounts[drive] > 1 || slotCounts[drive.machine] > machineLimit || slotCounts[drive.rack] > rackLimit {
				t.Fatalf("group %d slot %d: site %d; %d slots on the drive, %d on the machine, %d in the rack",
					group.ID, slot, drive.Site, slotCounts[drive], slotCounts[drive.machine], slotCounts[drive.rack])
			}
		}
	}
}

// checkEvenness verifies that each drive's amount per byte of capacity is within tolerance of the mean.
func checkEvenness(t *testing.T, layout *Layout, tolerance float64, getAmount func(*driveState) float64) {
	t.Helper()
	var totalAmount, totalCapacity float64
	for _, drive := range layout.drives {
		totalAmount, totalCapacity = totalAmount+getAmount(drive), totalCapacity+float64(drive.CapacityBytes)
	}
	for _, drive := range layout.drives {
		if deviation := getAmount(drive)/float64(drive.CapacityBytes)/(totalAmount/totalCapacity) - 1; math.Abs(deviation) > tolerance {
			t.Fatalf("drive %x of %d deviates by %.3f with %d slots, expected at most %.3f", drive.ID, len(layout.drives), deviation, len(drive.groups), tolerance)
		}
	}
}

func TestDefaultGroupWidth(t *testing.T) {
	for _, test := range []struct{ nodesPerSite, drivesPerNode, expected int }{
		{3, 2, 12}, {4, 3, 12}, {47, 1, 12}, {8, 6, 24}, {7, 20, 12}, {119, 1, 24}, {11, 20, 24}, {12, 10, 36}, {333, 9, 36},
	} {
		if actual := buildTopology(test.nodesPerSite, test.drivesPerNode, 1).DefaultGroupWidth(); actual != test.expected {
			t.Errorf("%+v: width is %d", test, actual)
		}
	}
}

func TestValidateNamesTheReason(t *testing.T) {
	for expected, modify := range map[string]func(nodes []Node){
		`site "b" has 3 data drives`:                 func(nodes []Node) { nodes[1].DriveCount, nodes[4].DriveCount = 0, 1 },
		`site "a" has 2 nodes with the index role`:   func(nodes []Node) { nodes[0].Index = false },
		`site "c" has 2 nodes with the control role`: func(nodes []Node) { nodes[2].Control = false },
		`have the same ID`:                           func(nodes []Node) { nodes[1].ID = nodes[0].ID },
		`has site index 3`:                           func(nodes []Node) { nodes[0].Site = 3 },
		`1 sites have a node with the gateway role`: func(nodes []Node) {
			for index := range nodes {
				nodes[index].Gateway = nodes[index].Site == 0
			}
		},
	} {
		topology := buildTopology(3, 2, 1)
		if err := topology.Validate(0); err != nil {
			t.Fatal(err)
		}
		modify(topology.Nodes)
		if err := topology.Validate(0); !errors.Is(err, ErrInvalidTopology) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
	for _, width := range []int{9, WideWidth} {
		if err := buildTopology(3, 2, 1).Validate(width); !errors.Is(err, ErrInvalidTopology) {
			t.Errorf("width %d on 6 drives per site: error is %v", width, err)
		}
	}
}

func TestGroupsAreSpreadAndEven(t *testing.T) {
	for _, test := range []struct{ nodesPerSite, drivesPerNode, racks, machineLimit, rackLimit int }{
		{3, 2, 1, 2, 4}, {4, 3, 2, 1, 2}, {12, 4, 4, 1, 2}, {60, 9, 12, 1, 1},
	} {
		topology := buildTopology(test.nodesPerSite, test.drivesPerNode, test.racks)
		layout := createGroups(t, buildDrives(topology, getEqualCapacity), topology.DefaultGroupWidth())
		checkSpread(t, layout, test.machineLimit, test.rackLimit)
		checkEvenness(t, layout, 0.03, func(drive *driveState) float64 { return drive.totalSize })
		if expected := len(layout.drives) * GroupsPerDrive / topology.DefaultGroupWidth(); len(layout.groups) != expected {
			t.Errorf("%+v: %d groups, expected %d", test, len(layout.groups), expected)
		}
		if moves := layout.PlanMoves(10, func(uint32) bool { return true }); len(moves) > 0 {
			t.Errorf("%+v: a new layout needs moves %v", test, moves)
		}
	}
}

func TestGroupSizesFollowCapacity(t *testing.T) {
	drives := buildDrives(buildTopology(24, 4, 1), func(node Node) uint64 { return terabyte * uint64(1+2*(node.ID%2)) })
	checkEvenness(t, createGroups(t, drives, MediumWidth), 0.03, func(drive *driveState) float64 { return drive.totalSize })
}

func TestReplaceSlotKeepsSpreadAndSkipsIneligibleDrives(t *testing.T) {
	drives := buildDrives(buildTopology(4, 3, 1), getEqualCapacity)
	groups := exportGroups(createGroups(t, drives, NarrowWidth), 1e9)
	drives[0].Eligible = false
	layout := NewLayout(drives, groups, newRandom())
	for _, group := range groups {
		if slot := slices.Index(group.Drives, drives[0].ID); slot >= 0 {
			if _, err := layout.ReplaceSlot(group.ID, slot); err != nil {
				t.Fatal(err)
			}
		}
	}
	checkSpread(t, layout, 1, 4)
	if slotCount := len(layout.drives[drives[0].ID].groups); slotCount != 0 {
		t.Errorf("the ineligible drive has %d slots", slotCount)
	}
}

func TestReplaceSlotFailsWithoutSpareDrive(t *testing.T) {
	layout := createGroups(t, buildDrives(buildTopology(4, 1, 1), getEqualCapacity), NarrowWidth)
	if _, err := layout.ReplaceSlot(1, 0); !errors.Is(err, ErrNoCandidate) {
		t.Errorf("error is %v", err)
	}
}

func TestGrowthRebalancesWithinTenPercent(t *testing.T) {
	const initialNodesPerSite, slotBytes = 24, 0.08 * terabyte
	for nodesPerSite := initialNodesPerSite + 1; nodesPerSite <= 2*initialNodesPerSite; nodesPerSite++ {
		drives := buildDrives(buildTopology(nodesPerSite, 4, 1), getEqualCapacity)
		initial := createGroups(t, drives[:initialNodesPerSite*4*SiteCount], MediumWidth)
		layout := NewLayout(drives, exportGroups(initial, slotBytes), newRandom())
		moveCount := 0
		for moves := []Move{{}}; len(moves) > 0; moveCount += len(moves) {
			moves = layout.PlanMoves(20, func(uint32) bool { return true })
		}
		checkSpread(t, layout, 1, 8)
		checkEvenness(t, layout, 0.1, func(drive *driveState) float64 { return drive.storedBytes })
		meanSlotCount := float64(GroupsPerDrive*initialNodesPerSite) / float64(nodesPerSite)
		if minimum := float64((nodesPerSite-initialNodesPerSite)*4*SiteCount) * meanSlotCount; float64(moveCount) > 2*minimum {
			t.Errorf("%d nodes per site: %d moves, expected at most twice the minimum of %.0f", nodesPerSite, moveCount, minimum)
		}
	}
}

func TestExchangeNeedsSpaceForBothSlots(t *testing.T) {
	for capacityBytes, expectedMoveCount := range map[uint64]int{400: 2, 270: 0} {
		var drives []Drive
		for id := range uint64(2) {
			drives = append(drives, Drive{ID: id + 1, Machine: Node{ID: uint32(id + 1)}.IdentifyMachine(), CapacityBytes: capacityBytes, Eligible: true})
		}
		var groups []Group
		for index, slotBytes := range []uint64{120, 120, 80, 80} {
			groups = append(groups, Group{ID: uint32(index + 1), Drives: []uint64{uint64(1 + index/2), 0, 0}, SlotBytes: slotBytes, SizePercent: 100})
		}
		if moves := NewLayout(drives, groups, newRandom()).PlanMoves(4, func(uint32) bool { return true }); len(moves) != expectedMoveCount {
			t.Errorf("drives of %d bytes: the moves are %v, expected %d", capacityBytes, moves, expectedMoveCount)
		}
	}
}

func TestVotersAreSpreadAndIndependentOfOrder(t *testing.T) {
	nodes := buildTopology(9, 1, 3).Nodes
	voters, err := ChooseVoters(nodes)
	if err != nil {
		t.Fatal(err)
	}
	racks := map[string]bool{}
	for index, voter := range voters {
		racks[fmt.Sprint(voter.Site, voter.Rack)] = true
		if voter.Site != index%SiteCount {
			t.Errorf("voter %d is in site %d", index, voter.Site)
		}
	}
	slices.Reverse(nodes)
	if reversed, _ := ChooseVoters(nodes); len(racks) != VoterCount || !slices.Equal(voters, reversed) {
		t.Errorf("voters %v use %d racks; from reversed candidates: %v", voters, len(racks), reversed)
	}
}

func TestFormCellsKeepsSpares(t *testing.T) {
	for nodesPerSite, expected := range map[int]int{2: 0, 3: 1, 6: 1, 7: 2, 10: 3, 16: 4, 17: 5} {
		cells := FormCells(buildTopology(nodesPerSite, 1, 1).Nodes, 0)
		ids := CollectIDs(slices.Concat(cells...))
		slices.Sort(ids)
		if len(cells) != expected || len(slices.Compact(ids)) != expected*VoterCount {
			t.Errorf("%d nodes per site: cells are %v, expected %d disjoint cells", nodesPerSite, cells, expected)
		}
	}
}

func TestComputeRiskMatchesTheDesignTable(t *testing.T) {
	for _, test := range []struct {
		width    int
		expected float64
	}{{12, 0.99}, {24, 0.09}, {36, 0.0026}, {63, 0.00076}, {96, 0.00029}, {144, 0.0003}} {
		actual := ComputeRisk(erasure.DefaultGeometry(test.width), 9000*GroupsPerDrive/test.width, 6000, 150).AnyUnreadable
		if math.Abs(actual/test.expected-1) > 0.05 {
			t.Errorf("width %d: probability is %g, expected %g", test.width, actual, test.expected)
		}
	}
}

func TestSimulatedRiskAgreesWithTheFormula(t *testing.T) {
	layout := createGroups(t, buildDrives(buildTopology(50, 4, 1), getEqualCapacity), NarrowWidth)
	actual := layout.SimulateRisk(10, 5000, newRandom())
	expected := ComputeRisk(erasure.DefaultGeometry(NarrowWidth), len(layout.groups), 400, 10)
	if math.Abs(actual.UnreadableFraction/expected.UnreadableFraction-1) > 0.15 || math.Abs(actual.AnyUnreadable/expected.AnyUnreadable-1) > 0.15 {
		t.Errorf("simulated risk is %+v, expected %+v", actual, expected)
	}
}

func BenchmarkCreateGroupsOn9000Drives(b *testing.B) {
	drives := buildDrives(buildTopology(300, 10, 12), getEqualCapacity)
	for b.Loop() {
		layout := NewLayout(drives, nil, newRandom())
		if _, err := layout.CreateGroups(1, layout.CountMissingGroups(WideWidth), WideWidth); err != nil {
			b.Fatal(err)
		}
	}
}
