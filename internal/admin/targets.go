package admin

import (
	"fmt"
	"path"
	"strings"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/health"
)

// resolveTargets accepts sites, nodes, NODE:PATH and drive IDs.
func resolveTargets(m *cluster.Map, names []string) (health.Targets, error) {
	resolved := health.Targets{Nodes: map[uint32]*clusterpb.Node{}, Drives: map[uint64]*clusterpb.Drive{}}
	if len(names) == 0 {
		return resolved, fmt.Errorf("%w: no target", errInvalid)
	}
	for _, name := range names {
		isNode, isDomain := false, false
		for _, node := range m.Nodes {
			matchesDomain := isInFailureDomain(m, node, name)
			if node.Name == name || matchesDomain {
				isNode = isNode || node.Name == name
				isDomain = isDomain || matchesDomain
				resolved.Nodes[node.Id] = node.CloneVT()
			}
		}
		if isNode && isDomain {
			return resolved, fmt.Errorf("%w: target %q is both a node and a site or rack", errInvalid, name)
		} else if isNode || isDomain {
			continue
		}
		drive := findDrive(m, name)
		if drive == nil {
			return resolved, fmt.Errorf("target %q is no site, node, SITE/RACK, NODE:PATH or drive ID: %w", name, errNotFound)
		}
		resolved.Drives[drive.Id] = drive.CloneVT()
	}
	return resolved, nil
}

// isInFailureDomain reports whether name is the SITE or the SITE/RACK of a node that is not removed.
func isInFailureDomain(m *cluster.Map, node *clusterpb.Node, name string) bool {
	siteName := health.GetSiteName(m, node.Site)
	isRack := node.Rack != "" && name == siteName+"/"+node.Rack
	return (name == siteName || isRack) && node.State != clusterpb.Node_REMOVED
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
