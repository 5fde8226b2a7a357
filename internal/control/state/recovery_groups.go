package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/placement"
)

// restoreLostGroups adds the placement groups that have some of files and whose creation was lost, with their drives and
// nodes. The index can refer to their extents, because its log is written separately. It returns, by group, the slots
// of which no file was found, and which got another drive.
func (m *Machine) restoreLostGroups(writer Writer, files []drive.Shard, storageNodes []*clusterpb.Node) (map[uint32]erasure.SlotSet, error) {
	filesByGroup := map[uint32][]drive.Shard{}
	var holders []drive.Address
	for _, file := range files {
		if groupID := cluster.ExtentGroupID(file.ExtentID); m.workingMap.Groups[groupID] == nil {
			filesByGroup[groupID] = append(filesByGroup[groupID], file)
			holders = append(holders, file.Address)
		}
	}
	if err := m.registerLostDrives(writer, holders, storageNodes); err != nil {
		return nil, err
	}
	creations := &clusterpb.MapUpdate{}
	replacedSlots := map[uint32]erasure.SlotSet{}
	for groupID, groupFiles := range filesByGroup {
		group := inferGroup(groupID, groupFiles)
		group.Generation = m.workingMap.ChooseFirstGeneration()
		replacedSlots[groupID] = cluster.SelectSlots(group, func(driveID uint64) bool { return driveID == 0 })
		for slot := range replacedSlots[groupID].All() {
			if err := fillSlot(m.workingMap, group, slot); err != nil {
				return nil, err
			}
		}
		creations.Groups = append(creations.Groups, group)
	}
	return replacedSlots, m.storeMapChange(writer, creations)
}

// registerLostDrives adds those of addresses that the map lacks, with their nodes.
func (m *Machine) registerLostDrives(writer Writer, addresses []drive.Address, storageNodes []*clusterpb.Node) error {
	lostDrives := map[uint64]*clusterpb.Drive{}
	isNodeLost := map[uint32]bool{}
	for _, address := range addresses {
		if m.workingMap.Drives[address.DriveID] == nil { // The node's first heartbeat completes the entity.
			lostDrives[address.DriveID] = &clusterpb.Drive{Id: address.DriveID, NodeId: address.NodeID}
			isNodeLost[address.NodeID] = m.workingMap.Nodes[address.NodeID] == nil
		}
	}
	registrations := &clusterpb.MapUpdate{Drives: slices.Collect(maps.Values(lostDrives))}
	for _, node := range storageNodes {
		if isNodeLost[node.Id] {
			registrations.Nodes = append(registrations.Nodes, node.CloneVT())
		}
	}
	return m.storeMapChange(writer, registrations)
}

// inferGroup gives each slot the drive that has the most of its files, or zero.
func inferGroup(groupID uint32, files []drive.Shard) *clusterpb.Group {
	lastSlot := slices.MaxFunc(files, func(a, b drive.Shard) int { return cmp.Compare(a.Slot, b.Slot) }).Slot
	width := lastSlot + 1
	for width < erasure.MaxWidth && placement.ValidateRepackWidth(width) != nil {
		width++
	}
	group := &clusterpb.Group{Id: groupID, DriveIds: make([]uint64, width)}
	type holder struct {
		slot    int
		driveID uint64
	}
	fileCounts := map[holder]int{}
	for _, file := range files {
		fileCounts[holder{file.Slot, file.DriveID}]++
	}
	for _, candidate := range slices.SortedFunc(maps.Keys(fileCounts), func(a, b holder) int { return cmp.Compare(fileCounts[b], fileCounts[a]) }) {
		if group.DriveIds[candidate.slot] == 0 && !slices.Contains(group.DriveIds, candidate.driveID) {
			group.DriveIds[candidate.slot] = candidate.driveID
		}
	}
	return group
}

// fillSlot gives slot a drive of its site, on the node that has the fewest slots of group.
func fillSlot(clusterMap *cluster.Map, group *clusterpb.Group, slot int) error {
	slotCounts := map[uint32]int{}
	for _, driveID := range group.DriveIds {
		slotCounts[clusterMap.Drives[driveID].GetNodeId()]++
	}
	candidates := slices.DeleteFunc(slices.Collect(maps.Values(clusterMap.Drives)), func(candidate *clusterpb.Drive) bool {
		isInSite := int(clusterMap.Nodes[candidate.NodeId].GetSite()) == erasure.SlotSite(slot)
		return !isInSite || candidate.State == clusterpb.Drive_REMOVED || slices.Contains(group.DriveIds, candidate.Id)
	})
	if len(candidates) == 0 {
		return fmt.Errorf("no drive is known for slot %d of placement group %d, whose creation was lost; start the storage nodes of all sites", slot, group.Id)
	}
	group.DriveIds[slot] = slices.MinFunc(candidates, func(a, b *clusterpb.Drive) int { return cmp.Compare(slotCounts[a.NodeId], slotCounts[b.NodeId]) }).Id
	return nil
}
