package schedule

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

const testDriveBytes = 1e12

// model applies plans to its own Observation. Node i is in site (i-1) mod 3.
type model struct {
	*Observation
	t      *testing.T
	random *rand.Rand
}

func newModel(t *testing.T, nodesPerSite, drivesPerNode int) *model {
	m := &model{t: t, random: rand.New(rand.NewPCG(3, 4)), Observation: &Observation{
		Map: cluster.NewEmptyMap(), Summaries: map[uint32]*clusterpb.GroupSummary{}, Nodes: map[uint32]NodeObservation{},
		NowMs: 1e12, Churn: &ChurnDetector{}, SinceOutage: [3]time.Duration{time.Hour, time.Hour, time.Hour},
	}}
	m.addNodes(nodesPerSite, drivesPerNode, testDriveBytes)
	m.apply(&clusterpb.MapUpdate{Groups: PlanGrowth(m.Observation, m.random)})
	return m
}

func (m *model) apply(change *clusterpb.MapUpdate) {
	change.Version = m.Map.Version + 1
	var err error
	if m.Map, err = m.Map.Apply(change); err != nil {
		m.t.Fatal(err)
	}
}

func (m *model) updateMembership() {
	m.apply(&clusterpb.MapUpdate{Nodes: PlanNodes(m.Observation)})
	m.apply(&clusterpb.MapUpdate{Drives: PlanDrives(m.Observation)})
}

func (m *model) addNodes(countPerSite, drivesPerNode int, driveBytes uint64) {
	for range countPerSite * cluster.SiteCount {
		id := uint32(len(m.Nodes) + 1)
		heartbeat := &controlpb.HeartbeatRequest{Node: &clusterpb.Node{
			Id: id, Name: fmt.Sprintf("node-%04d", id), Site: (id - 1) % 3, Roles: &clusterpb.Roles{Storage: true, Index: true},
		}}
		for index := range uint64(drivesPerNode) {
			heartbeat.Drives = append(heartbeat.Drives, &clusterpb.DriveReport{
				Id: uint64(id)<<8 | index, Path: fmt.Sprint("/", index), CapacityBytes: driveBytes, AvailableBytes: driveBytes, MountPoint: true,
			})
		}
		m.Nodes[id] = NodeObservation{Heartbeat: heartbeat}
	}
	m.updateMembership()
}

func (m *model) setSilence(silence time.Duration, nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		m.Nodes[nodeID] = NodeObservation{Heartbeat: m.Nodes[nodeID].Heartbeat, HeartbeatAge: silence, Silence: silence}
	}
	m.updateMembership()
}

func (m *model) findReport(driveID uint64) *clusterpb.DriveReport {
	return m.Nodes[uint32(driveID>>8)].Heartbeat.Drives[driveID&0xff]
}

func (m *model) failDrives(driveIDs ...uint64) {
	for _, driveID := range driveIDs {
		m.findReport(driveID).Failure = "sync failed"
	}
	m.updateMembership()
}

// addExtent adds a sealed extent to the one class of a group, and to the reports of its drives.
func (m *model) addExtent(groupID uint32, dataBytes uint64) {
	group := m.Map.Groups[groupID]
	if m.Summaries[groupID] == nil {
		m.Summaries[groupID] = &clusterpb.GroupSummary{Classes: []*clusterpb.ExtentClass{
			{State: clusterpb.Extent_SEALED, Geometry: uint32(erasure.DefaultGeometry(len(group.DriveIds)))},
		}}
	}
	blockCount := dataBytes / uint64(len(group.DriveIds)/2) / drive.BlockSize
	m.Summaries[groupID].Classes[0].BlockCount += blockCount
	for _, driveID := range group.DriveIds {
		m.findReport(driveID).AvailableBytes -= blockCount * drive.BlockSize
	}
}

func (m *model) planSlotChanges() []*clusterpb.Group {
	return PlanSlotChanges(m.Observation, func(*clusterpb.Group) bool { return true }, m.random)
}

// completeGrowth runs the schedulers until they are idle, and returns the shard bytes moved.
func (m *model) completeGrowth() (movedBytes uint64) {
	for range 1000 {
		changed := PlanGrowth(m.Observation, m.random)
		if len(changed) == 0 {
			return movedBytes
		}
		m.apply(&clusterpb.MapUpdate{Groups: changed})
		for _, group := range changed {
			if summary := m.Summaries[group.Id]; group.Move != nil && summary != nil {
				slotBytes := cluster.CountSlotBlocks(summary) * drive.BlockSize
				summary.Classes[0].CopiedMoveId, movedBytes = group.Move.Id, movedBytes+slotBytes
				m.findReport(group.DriveIds[group.Move.Slot]).AvailableBytes += slotBytes
				m.findReport(group.Move.DestinationDriveId).AvailableBytes -= slotBytes
			}
		}
		m.apply(&clusterpb.MapUpdate{Groups: m.planSlotChanges()})
	}
	m.t.Fatal("rebalancing does not end")
	return 0
}

// measureFill returns the mean fill of the drives, and the largest relative deviation from it.
func (m *model) measureFill() (meanFill, deviation float64) {
	var usedBytes, capacityBytes float64
	for driveID, entity := range m.Map.Drives {
		usedBytes += float64(entity.CapacityBytes - m.findReport(driveID).AvailableBytes)
		capacityBytes += float64(entity.CapacityBytes)
	}
	meanFill = usedBytes / capacityBytes
	for driveID, entity := range m.Map.Drives {
		deviation = max(deviation, math.Abs((1-float64(m.findReport(driveID).AvailableBytes)/float64(entity.CapacityBytes))/meanFill-1))
	}
	return meanFill, deviation
}

// writeUntilFill lets writers that prefer their last group allocate extents up to a mean fill.
func (m *model) writeUntilFill(fill float64) {
	const writerCount, extentBytes = 20, 16 << 30
	m.Map.Header.Settings.ExtentMaxBytes = extentBytes
	lastGroups := make([][]uint32, writerCount)
	for meanFill := 0.0; meanFill < fill; meanFill, _ = m.measureFill() {
		allocator := NewAllocator(m.Observation, m.random)
		for writer := range lastGroups {
			lastGroups[writer] = allocator.ChooseGroups(&controlpb.Allocation{Count: 1, PreferredGroupIds: lastGroups[writer]})
			m.addExtent(lastGroups[writer][0], extentBytes)
		}
	}
}

func TestGrowthEvensOutBytes(t *testing.T) {
	const target, initialNodesPerSite, drivesPerNode = 0.1, 16, 3
	type growth struct {
		initialFill  float64
		nodesPerSite int
		driveBytes   uint64
	}
	cases := []growth{{0.7, 8, 2 * testDriveBytes}, {0.7, 8, testDriveBytes / 2}, {0.3, 8, testDriveBytes}, {0.3, 15, testDriveBytes}}
	for nodesPerSite := 1; nodesPerSite <= initialNodesPerSite; nodesPerSite++ {
		cases = append(cases, growth{0.7, nodesPerSite, testDriveBytes})
	}
	for _, added := range cases {
		t.Run(fmt.Sprintf("%+v", added), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, initialNodesPerSite, drivesPerNode)
			m.Map.Settings().RepackGroupWidth = 36 // The writes of this test fill no wide group.
			m.writeUntilFill(added.initialFill)
			movedBytes := m.completeGrowth()
			fillBefore, deviationBefore := m.measureFill()
			m.addNodes(added.nodesPerSite, drivesPerNode, added.driveBytes)
			firstMovedBytes := m.completeGrowth()
			fill, deviation := m.measureFill()
			minimumBytes := (fillBefore - fill) * initialNodesPerSite * drivesPerNode * cluster.SiteCount * testDriveBytes
			// The rebalancer runs beside the writes, as it does in a cluster.
			var deviationLater float64
			for ; fill < 0.7; fill, _ = m.measureFill() {
				m.writeUntilFill(min(0.7, fill*1.03))
				movedBytes += m.completeGrowth()
				_, current := m.measureFill()
				deviationLater = max(deviationLater, current)
			}
			t.Logf("deviation %.1f%% before, %.1f%% after moving %.2f times the minimum, at most %.1f%% up to 70%% fill after moving %.2f times more; %d groups",
				100*deviationBefore, 100*deviation, float64(firstMovedBytes)/minimumBytes, 100*deviationLater, float64(movedBytes)/minimumBytes, len(m.Map.Groups))
			if max(deviationBefore, deviation, deviationLater) > target || len(m.Map.Groups) > len(m.Map.Drives)*8/24 {
				t.Error("a deviation exceeds 10%, or there are more than 8 groups per drive")
			}
		})
	}
}

func TestSlotsAreReplacedLowestMarginFirst(t *testing.T) {
	m := newModel(t, 12, 3)
	weakest := m.Map.Groups[17]
	m.failDrives(weakest.DriveIds[:4]...)
	planned := m.planSlotChanges()
	if planned[0].Id != weakest.Id || len(planned) < 8 {
		t.Fatalf("the first of %d planned groups is %d, expected %d", len(planned), planned[0].Id, weakest.Id)
	}
	for _, group := range planned {
		if online := cluster.SelectSlots(group, m.Map.IsDriveOnline); online.Count() != len(group.DriveIds) {
			t.Errorf("group %d has online slots %v", group.Id, online)
		}
	}
}

func TestReplacedSlotIsMarkedUntilItIsRebuilt(t *testing.T) {
	m := newModel(t, 12, 3)
	m.addExtent(1, 1e9)
	m.failDrives(m.Map.Groups[1].DriveIds[2])
	m.apply(&clusterpb.MapUpdate{Groups: m.planSlotChanges()})
	for _, missingSlots := range []erasure.SlotSet{erasure.SlotSetOf(0, 2), erasure.SlotSetOf(0)} {
		m.Summaries[1].Classes[0].SetMissingSlots(missingSlots)
		m.apply(&clusterpb.MapUpdate{Groups: PlanGrowth(m.Observation, m.random)})
		if actual, expected := m.Map.Groups[1].RebuildingSlots(), missingSlots.Intersect(erasure.SlotSetOf(2)); actual != expected {
			t.Errorf("with missing slots %v, the rebuilding slots are %v, expected %v", missingSlots, actual, expected)
		}
	}
}

func TestFormerDriveIsRecordedWhileAnExtentLacksItsSlot(t *testing.T) {
	m := newModel(t, 12, 3)
	m.addExtent(1, 1e9)
	former := &clusterpb.FormerDrive{Slot: 2, DriveId: m.Map.Groups[1].DriveIds[2]}
	m.failDrives(former.DriveId)
	m.apply(&clusterpb.MapUpdate{Groups: m.planSlotChanges()})
	class := m.Summaries[1].Classes[0]
	class.Unrecoverable = true
	for _, missingSlots := range []erasure.SlotSet{erasure.SlotSetOf(0, 2), erasure.SlotSetOf(0)} {
		class.SetMissingSlots(missingSlots)
		m.apply(&clusterpb.MapUpdate{Groups: PlanGrowth(m.Observation, m.random)})
		actual := m.Map.Groups[1].FormerDrives
		if isExpected := !class.MissingSlots().Intersect(erasure.SlotSetOf(2)).IsEmpty(); slices.ContainsFunc(actual, former.EqualVT) != isExpected {
			t.Errorf("with missing slots %v, the former drives are %v; expected %v among them: %t", class.MissingSlots(), actual, former, isExpected)
		}
	}
}

func TestDrainingFormerDriveIsKeptUntilItsSlotIsRebuilt(t *testing.T) {
	m := newModel(t, 4, 3)
	m.addNodes(1, 1, testDriveBytes)
	drive := m.Map.Drives[m.Nodes[13].Heartbeat.Drives[0].Id]
	drive.State = clusterpb.Drive_DRAINING
	m.Map.Groups[1].FormerDrives = []*clusterpb.FormerDrive{{DriveId: drive.Id}}
	if changed := PlanDrives(m.Observation); len(changed) != 0 {
		t.Errorf("before the rebuild, the plan is %v", changed)
	}
	m.Map.Groups[1].FormerDrives = nil
	if changed := PlanDrives(m.Observation); len(changed) != 1 || changed[0].State != clusterpb.Drive_REMOVED {
		t.Errorf("after the rebuild, the plan is %v", changed)
	}
}

func TestFailedDriveIsRemovedAfterItsSuccessorWasRemoved(t *testing.T) {
	m := newModel(t, 4, 3)
	m.addNodes(1, 1, testDriveBytes)
	successor := m.Map.Drives[m.Nodes[13].Heartbeat.Drives[0].Id]
	failed := &clusterpb.Drive{Id: 1 << 40, NodeId: successor.NodeId, Path: successor.Path, State: clusterpb.Drive_FAILED}
	m.Map.Drives[failed.Id] = failed
	successor.State = clusterpb.Drive_REMOVED
	if changed := PlanDrives(m.Observation); len(changed) != 1 || changed[0].Id != failed.Id || changed[0].State != clusterpb.Drive_REMOVED {
		t.Errorf("the plan is %v, expected the removal of drive %d", changed, failed.Id)
	}
}

// Drives that fail to mount after a restart still hold their shards.
func TestSlotIsKeptWhileItsDriveCouldRestoreUnreadableData(t *testing.T) {
	m := newModel(t, 12, 3)
	group := m.Map.Groups[1]
	m.addExtent(group.Id, 1e9)
	m.Summaries[group.Id].Classes[0].SetMissingSlots(erasure.SlotSetOf(2, 5, 8, 10, 11))
	m.failDrives(group.DriveIds[:2]...)
	isPlanned := func() bool {
		return slices.ContainsFunc(m.planSlotChanges(), func(planned *clusterpb.Group) bool { return planned.Id == group.Id })
	}
	if isPlanned() {
		t.Fatal("the group loses the only shards that could restore its extent")
	}
	m.findReport(group.DriveIds[0]).Failure = ""
	if m.updateMembership(); !isPlanned() {
		t.Error("the second drive keeps its slot although the first one has returned")
	}
}

func TestMaintenanceDefersReplacementUntilItExpires(t *testing.T) {
	m := newModel(t, 4, 3)
	m.apply(&clusterpb.MapUpdate{Cells: PlanCells(m.Observation)})
	node := m.Map.Nodes[1].CloneVT()
	node.MaintenanceUntilMs = m.NowMs + 1000
	m.apply(&clusterpb.MapUpdate{Nodes: []*clusterpb.Node{node}})
	m.setSilence(time.Hour, 1)
	if groups, cells := m.planSlotChanges(), PlanCells(m.Observation); len(groups)+len(cells) > 0 {
		t.Fatalf("during maintenance, the plan has %v and %v", groups, cells)
	}
	m.NowMs += 1000
	if groups, cells := m.planSlotChanges(), PlanCells(m.Observation); len(groups) != 24 || len(cells) != 1 {
		t.Errorf("afterwards, the plan has %d groups and %d cells", len(groups), len(cells))
	}
}

func TestFailedIndexStoreIsReplacedAtOnce(t *testing.T) {
	m := newModel(t, 4, 1)
	m.apply(&clusterpb.MapUpdate{Cells: PlanCells(m.Observation)})
	m.Nodes[2].Heartbeat.IndexFailure = "corrupt table"
	if cells := PlanCells(m.Observation); len(cells) != 1 || cells[0].NodeIds[1] != 11 {
		t.Errorf("the plan is %v, expected node 11 in position 1", cells)
	}
}

func TestDriveRegistration(t *testing.T) {
	const driveID, newID = 1 << 8, 99 << 8
	const active, failed = clusterpb.Drive_ACTIVE, clusterpb.Drive_FAILED
	moveTo := func(nodeID uint32) func(*model) {
		return func(m *model) {
			source, destination := m.Nodes[1].Heartbeat, m.Nodes[nodeID].Heartbeat
			destination.Drives, source.Drives = append(destination.Drives, source.Drives[0]), source.Drives[1:]
		}
	}
	for name, test := range map[string]struct {
		modify        func(*model)
		expectedState clusterpb.Drive_State
		expectedNode  uint32
		isNewAccepted bool
	}{
		"still starting":        {func(m *model) { m.Nodes[1].Heartbeat.Drives = nil }, active, 1, false},
		"emptied":               {func(m *model) { m.findReport(driveID).Id = newID }, failed, 1, true},
		"unmounted":             {func(m *model) { m.findReport(driveID).Id, m.findReport(driveID).MountPoint = newID, false }, failed, 1, false},
		"moved within the site": {moveTo(4), active, 4, false},
		"moved to another site": {moveTo(2), failed, 1, false},
		"copied": {func(m *model) {
			m.Nodes[4].Heartbeat.Drives = append(m.Nodes[4].Heartbeat.Drives, m.findReport(driveID))
		}, active, 1, false},
		"storage role removed": {func(m *model) {
			m.Nodes[1].Heartbeat.Node.Roles.Storage, m.Nodes[1].Heartbeat.Drives = false, nil
		}, failed, 1, false},
	} {
		m := newModel(t, 4, 3)
		test.modify(m)
		m.updateMembership()
		m.updateMembership()
		if actual := m.Map.Drives[driveID]; actual.State != test.expectedState || actual.NodeId != test.expectedNode || m.Map.IsDriveUsable(newID) != test.isNewAccepted {
			t.Errorf("%s: the drive is %v, and the new one %v", name, actual, m.Map.Drives[newID])
		}
		if changed := PlanDrives(m.Observation); len(changed) > 0 {
			t.Errorf("%s: the plan still has %v", name, changed)
		}
	}
}

func TestMoveIsCancelledWhenItsDestinationFails(t *testing.T) {
	m := newModel(t, 4, 3)
	m.addNodes(1, 3, testDriveBytes)
	moving := PlanGrowth(m.Observation, m.random)
	m.apply(&clusterpb.MapUpdate{Groups: moving})
	m.failDrives(moving[0].Move.DestinationDriveId)
	m.apply(&clusterpb.MapUpdate{Groups: m.planSlotChanges()})
	m.apply(&clusterpb.MapUpdate{Groups: PlanGrowth(m.Observation, m.random)})
	if group := m.Map.Groups[moving[0].Id]; len(moving) > 6 || !cluster.AcceptsExtents(group) || !slices.Equal(group.DriveIds, moving[0].DriveIds) {
		t.Errorf("%d of 24 groups moved at once; the first became %v", len(moving), group)
	}
}

func TestAllocator(t *testing.T) {
	choose := func(m *model, request *controlpb.Allocation) []uint32 {
		return NewAllocator(m.Observation, m.random).ChooseGroups(request)
	}
	t.Run("concurrent extents share few drives", func(t *testing.T) {
		m := newModel(t, 40, 1)
		var driveIDs []uint64
		for _, groupID := range choose(m, &controlpb.Allocation{Count: 10}) {
			driveIDs = append(driveIDs, m.Map.Groups[groupID].DriveIds...)
		}
		// Random groups would use 78 of the 120 drives.
		slices.Sort(driveIDs)
		if driveCount := len(slices.Compact(driveIDs)); driveCount < 90 {
			t.Errorf("10 groups use %d drives", driveCount)
		}
	})
	t.Run("a preferred group is kept until a drive is impaired", func(t *testing.T) {
		m, request := newModel(t, 4, 3), &controlpb.Allocation{Count: 1, PreferredGroupIds: []uint32{7}}
		before := choose(m, request)
		m.findReport(m.Map.Groups[7].DriveIds[0]).Slow = true
		if after := choose(m, request); before[0] != 7 || slices.Contains(m.Map.Groups[after[0]].DriveIds, m.Map.Groups[7].DriveIds[0]) {
			t.Errorf("chose %v, then %v", before, after)
		}
	})
	t.Run("an avoided group is the last resort", func(t *testing.T) {
		m := newModel(t, 4, 3)
		groupIDs := m.Map.ListGroupIDs()
		first, all := choose(m, &controlpb.Allocation{Count: 1, AvoidedGroupIds: groupIDs[1:]}), choose(m, &controlpb.Allocation{Count: 1, AvoidedGroupIds: groupIDs})
		if first[0] != 1 || len(all) != 1 {
			t.Errorf("chose %v and %v", first, all)
		}
	})
	t.Run("a site outage leaves groups writable down to the durability rule", func(t *testing.T) {
		m := newModel(t, 4, 3)
		m.setSilence(time.Minute, 1, 4, 7, 10, 2)
		before := choose(m, &controlpb.Allocation{Count: 2})
		m.setSilence(time.Minute, 5)
		if after := choose(m, &controlpb.Allocation{Count: 2}); len(before) != 2 || len(after) != 0 {
			t.Errorf("chose %v with 3 drives in the second site, and %v with 2", before, after)
		}
	})
	t.Run("only rewrites use full drives", func(t *testing.T) {
		m := newModel(t, 4, 3)
		for _, report := range slices.Concat(m.Nodes[1].Heartbeat.Drives, m.Nodes[2].Heartbeat.Drives) { // In two sites.
			report.Full = true
		}
		m.updateMembership()
		if client, rewrite := choose(m, &controlpb.Allocation{Count: 1}), choose(m, &controlpb.Allocation{Count: 1, UseReserve: true, RepackWidth: 12}); len(client) != 0 || len(rewrite) != 1 {
			t.Errorf("chose %v for a client and %v for a rewrite", client, rewrite)
		}
	})
}
