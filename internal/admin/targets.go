package admin

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// targets is the hardware that a request names. It holds copies, which the request may modify.
type targets struct {
	nodes  map[uint32]*clusterpb.Node
	drives map[uint64]*clusterpb.Drive // those named directly
}

// resolveTargets accepts sites, nodes, NODE:PATH and drive IDs.
func resolveTargets(m *cluster.Map, names []string) (targets, error) {
	resolved := targets{nodes: map[uint32]*clusterpb.Node{}, drives: map[uint64]*clusterpb.Drive{}}
	if len(names) == 0 {
		return resolved, fmt.Errorf("%w: no target", errInvalid)
	}
	for _, name := range names {
		isNode, isSite := false, false
		for _, node := range m.Nodes {
			matchesSite := getSiteName(m, node.Site) == name && node.State != clusterpb.Node_REMOVED
			if node.Name == name || matchesSite {
				isNode, isSite = isNode || node.Name == name, isSite || matchesSite
				resolved.nodes[node.Id] = node.CloneVT()
			}
		}
		if isNode && isSite {
			return resolved, fmt.Errorf("%w: target %q is both a node and a site", errInvalid, name)
		} else if isNode || isSite {
			continue
		}
		drive := findDrive(m, name)
		if drive == nil {
			return resolved, fmt.Errorf("target %q is no site, node, NODE:PATH or drive ID: %w", name, errNotFound)
		}
		resolved.drives[drive.Id] = drive.CloneVT()
	}
	return resolved, nil
}

// findDrive returns the drive with an ID, or the one at NODE:PATH that is in use or was changed last.
func findDrive(m *cluster.Map, name string) *clusterpb.Drive {
	nodeName, drivePath, _ := strings.Cut(name, ":")
	var found *clusterpb.Drive
	for _, drive := range m.Drives {
		if strings.EqualFold(adminapi.FormatID(drive.Id), name) {
			return drive
		}
		if m.Nodes[drive.NodeId].Name != nodeName || drive.Path != path.Clean(drivePath) {
			continue
		}
		if m.IsDriveUsable(drive.Id) || !m.IsDriveUsable(found.GetId()) && drive.ModifiedVersion > found.GetModifiedVersion() {
			found = drive
		}
	}
	return found
}

// containsDrive reports whether the drive or its node is a target.
func (t targets) containsDrive(m *cluster.Map, driveID uint64) bool {
	return t.drives[driveID] != nil || t.nodes[m.Drives[driveID].NodeId] != nil
}

// includeNodeDrives adds the drives of the target nodes for which isSelected returns true.
func (t targets) includeNodeDrives(m *cluster.Map, isSelected func(*clusterpb.Drive) bool) {
	for _, drive := range m.Drives {
		if t.nodes[drive.NodeId] != nil && isSelected(drive) {
			t.drives[drive.Id] = drive.CloneVT()
		}
	}
}

// buildChange returns the targets, as they were modified, as a change of the map.
func (t targets) buildChange() *clusterpb.MapUpdate {
	return &clusterpb.MapUpdate{Nodes: slices.Collect(maps.Values(t.nodes)), Drives: slices.Collect(maps.Values(t.drives))}
}

func (t targets) listNames(m *cluster.Map) []string {
	names := []string{}
	for _, node := range t.nodes {
		names = append(names, node.Name)
	}
	for _, drive := range t.drives {
		names = append(names, formatDrive(m, drive))
	}
	slices.Sort(names)
	return names
}
