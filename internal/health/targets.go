package health

import (
	"maps"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/replication/replicationpb"
)

// Targets is the hardware that a request names. It holds copies, which the request may modify.
type Targets struct {
	Nodes  map[uint32]*clusterpb.Node
	Drives map[uint64]*clusterpb.Drive // those named directly
}

// containsDrive reports whether the drive or its node is a target.
func (t Targets) containsDrive(m *cluster.Map, driveID uint64) bool {
	return t.Drives[driveID] != nil || t.Nodes[m.Drives[driveID].GetNodeId()] != nil
}

func (t Targets) containsNode(nodeID uint32) bool { return t.Nodes[nodeID] != nil }

func (t Targets) containsMember(set replicaSet) bool {
	return slices.ContainsFunc(set.members, func(member *replicationpb.MemberReport) bool { return t.Nodes[member.NodeId] != nil })
}

func (t Targets) containsRole(hasRole func(*clusterpb.Roles) bool) bool {
	for _, node := range t.Nodes {
		if hasRole(node.Roles) {
			return true
		}
	}
	return false
}

// IncludeNodeDrives adds the drives of the target nodes for which isSelected returns true.
func (t Targets) IncludeNodeDrives(m *cluster.Map, isSelected func(*clusterpb.Drive) bool) {
	for _, drive := range m.Drives {
		if t.Nodes[drive.NodeId] != nil && isSelected(drive) {
			t.Drives[drive.Id] = drive.CloneVT()
		}
	}
}

// BuildChange returns the targets, as they were modified, as a change of the map.
func (t Targets) BuildChange() *clusterpb.MapUpdate {
	return &clusterpb.MapUpdate{Nodes: slices.Collect(maps.Values(t.Nodes)), Drives: slices.Collect(maps.Values(t.Drives))}
}

// ListNames returns the sorted names of the nodes and the drives.
func (t Targets) ListNames(m *cluster.Map) []string {
	names := []string{}
	for _, node := range t.Nodes {
		names = append(names, node.Name)
	}
	for _, drive := range t.Drives {
		names = append(names, FormatDrive(m, drive))
	}
	slices.Sort(names)
	return names
}

func (t Targets) hasTargetInSite(m *cluster.Map, site uint32) bool {
	for _, node := range t.Nodes {
		if node.Site == site {
			return true
		}
	}
	for _, drive := range t.Drives {
		if m.Nodes[drive.NodeId].Site == site {
			return true
		}
	}
	return false
}
