package health

import (
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// drivePath identifies a drive directory. A node that replaces another one on the same machine can reuse it.
type drivePath struct {
	site          uint32
	machine, path string
}

// findOccupiedPaths returns the ID of the drive that each directory holds now, where that is known.
func (s *Snapshot) findOccupiedPaths() map[drivePath]uint64 {
	driveIDs := map[drivePath]uint64{}
	for _, drive := range s.Drives {
		if node := s.Nodes[drive.NodeId]; s.IsDriveUsable(drive.Id) && node.GetState() != clusterpb.Node_REMOVED {
			driveIDs[buildDrivePath(node, drive.Path)] = drive.Id
		}
	}
	for _, node := range s.Nodes {
		for _, report := range s.heartbeats[node.Id].GetDrives() {
			if report.Id != 0 && !node.Down && node.State != clusterpb.Node_REMOVED {
				driveIDs[buildDrivePath(node, report.Path)] = report.Id
			}
		}
	}
	return driveIDs
}

func buildDrivePath(node *clusterpb.Node, path string) drivePath {
	return drivePath{node.GetSite(), node.GetMachine(), path}
}

// listUnerasableDrives never names a drive by a path that another drive has taken, because operators wipe or remove what it lists.
func (s *Snapshot) listUnerasableDrives() (offline, removed []adminapi.ErasureLocation) {
	occupiedPaths := s.findOccupiedPaths()
	for _, drive := range s.Drives {
		node := s.Nodes[drive.NodeId]
		isRemoved := drive.State == clusterpb.Drive_REMOVED || node.GetState() == clusterpb.Node_REMOVED
		if !isRemoved && s.IsDriveOnline(drive.Id) {
			continue
		}
		location := adminapi.ErasureLocation{Kind: "drive", Name: fmt.Sprintf("%s (%s)", FormatDrive(s.Map, drive), adminapi.FormatID(drive.Id)), Detail: "offline"}
		if isRemoved {
			location.Detail = stateRemoved
		}
		if currentID, isOccupied := occupiedPaths[buildDrivePath(node, drive.Path)]; isOccupied && currentID != drive.Id {
			location.Name = fmt.Sprintf("%s (formerly in %s)", adminapi.FormatID(drive.Id), node.GetName())
			location.Detail += fmt.Sprintf("; drive %s has replaced it, so do not wipe its former path", adminapi.FormatID(currentID))
		}
		if isRemoved {
			removed = append(removed, location)
		} else {
			offline = append(offline, location)
		}
	}
	return offline, removed
}

// listFormerIndexStores returns the index stores that the nodes no longer erase.
func (s *Snapshot) listFormerIndexStores() []adminapi.ErasureLocation {
	locations := []adminapi.ErasureLocation{}
	for _, node := range s.Nodes {
		addLocation := func(name, detail string) {
			locations = append(locations, adminapi.ErasureLocation{Kind: "index_store", Name: name, Detail: detail})
		}
		switch hasRole := node.Roles.GetIndex(); {
		case node.State == clusterpb.Node_REMOVED && (hasRole || node.IndexStores != nil):
			addLocation(node.Name, stateRemoved)
		case !hasRole && node.IndexStores != nil:
			addLocation("the unused index/ in the index directory of "+node.Name, "the node no longer has the index role")
		}
		if count := node.IndexStores.GetReplacedCount(); count > 0 {
			lastTime := time.UnixMilli(node.IndexStores.LastReplacedMs).UTC().Format(time.RFC3339)
			addLocation("former index drives of "+node.Name, fmt.Sprintf("%d replaced, the last at %s; do not wipe the one in use", count, lastTime))
		}
	}
	return locations
}
