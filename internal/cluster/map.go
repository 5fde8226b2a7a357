package cluster

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// Map is an immutable snapshot of the control state. Callers modify neither it nor its entities.
type Map struct {
	Version    uint64
	Header     *clusterpb.Header
	Nodes      map[uint32]*clusterpb.Node
	Drives     map[uint64]*clusterpb.Drive
	Groups     map[uint32]*clusterpb.Group
	Cells      map[uint32]*clusterpb.Cell
	Buckets    map[uint64]*clusterpb.Bucket
	AccessKeys map[string]*clusterpb.AccessKey
	// MasterKey is nil until one is active.
	MasterKey *clusterpb.MasterKey
	// KeyRing is nil until the cluster encrypts.
	KeyRing *clusterpb.KeyRing
	// Announced is nil, except on a gateway without control. It is a newer map from a node that may not supply rights, so it only
	// shows which ones have changed.
	Announced *Map

	bucketsByName map[string]*clusterpb.Bucket
}

// NewEmptyMap returns the map of a node that has not yet heard from control.
func NewEmptyMap() *Map {
	return &Map{Header: &clusterpb.Header{Settings: DefaultSettings()}}
}

// Apply returns the map that results from update, which it keeps references into.
// An update that is not newer than m is ignored.
func (m *Map) Apply(update *clusterpb.MapUpdate) (*Map, error) {
	if update.Version <= m.Version {
		return m, nil
	}
	if update.BaseVersion > m.Version {
		return nil, fmt.Errorf("apply map update with base version %d to map version %d", update.BaseVersion, m.Version)
	}
	next := *m
	next.Version = update.Version
	if update.Header != nil {
		next.Header = update.Header
	}
	next.MasterKey = cmp.Or(update.MasterKey, m.MasterKey)
	next.KeyRing = cmp.Or(update.KeyRing, m.KeyRing)
	next.Nodes = mergeEntities(m.Nodes, update.Nodes, (*clusterpb.Node).GetId)
	next.Drives = mergeEntities(m.Drives, update.Drives, (*clusterpb.Drive).GetId)
	next.Groups = mergeEntities(m.Groups, update.Groups, (*clusterpb.Group).GetId)
	next.Cells = mergeEntities(m.Cells, update.Cells, (*clusterpb.Cell).GetId)
	floor := next.Header.TombstoneFloor
	if floor > m.Version { // m may have entities whose tombstones were dropped, and update has all others.
		next.Buckets, next.AccessKeys = nil, nil
	}
	next.Buckets = mergeEntities(next.Buckets, update.Buckets, (*clusterpb.Bucket).GetId)
	next.AccessKeys = mergeEntities(next.AccessKeys, update.AccessKeys, (*clusterpb.AccessKey).GetId)
	if floor != m.Header.TombstoneFloor {
		next.Buckets = dropTombstones(next.Buckets, floor, isBucketDeleted)
		next.AccessKeys = dropTombstones(next.AccessKeys, floor, (*clusterpb.AccessKey).GetRevoked)
	}
	if len(update.Buckets) > 0 || floor != m.Header.TombstoneFloor {
		next.bucketsByName = make(map[string]*clusterpb.Bucket, len(next.Buckets))
		for _, bucket := range next.Buckets {
			if !isBucketDeleted(bucket) {
				next.bucketsByName[bucket.Name] = bucket
			}
		}
	}
	return &next, nil
}

// BuildUpdate returns the entities modified after baseVersion; zero selects the whole map.
func (m *Map) BuildUpdate(baseVersion uint64) *clusterpb.MapUpdate {
	update := &clusterpb.MapUpdate{BaseVersion: baseVersion, Version: m.Version}
	if baseVersion >= m.Version {
		return update
	}
	if baseVersion == 0 || m.Header.ModifiedVersion > baseVersion {
		update.Header = m.Header
	}
	if m.MasterKey.GetModifiedVersion() > baseVersion {
		update.MasterKey = m.MasterKey
	}
	if m.KeyRing.GetModifiedVersion() > baseVersion {
		update.KeyRing = m.KeyRing
	}
	update.Nodes = selectModified(m.Nodes, baseVersion)
	update.Drives = selectModified(m.Drives, baseVersion)
	update.Groups = selectModified(m.Groups, baseVersion)
	update.Cells = selectModified(m.Cells, baseVersion)
	if baseVersion < m.Header.TombstoneFloor {
		baseVersion = 0
	}
	update.Buckets = selectModified(m.Buckets, baseVersion)
	update.AccessKeys = selectModified(m.AccessKeys, baseVersion)
	return update
}

// Settings returns the run-time settings.
func (m *Map) Settings() *clusterpb.Settings { return m.Header.Settings }

// FindBucket returns the undeleted bucket with that name, or nil.
func (m *Map) FindBucket(name string) *clusterpb.Bucket { return m.bucketsByName[name] }

// ListGroupIDs returns the IDs of all placement groups in ascending order.
func (m *Map) ListGroupIDs() []uint32 { return slices.Sorted(maps.Keys(m.Groups)) }

// CountBuckets returns the number of undeleted buckets.
func (m *Map) CountBuckets() int { return len(m.bucketsByName) }

// AcceptsExtents reports whether control allocates extents in group.
func AcceptsExtents(group *clusterpb.Group) bool {
	return group.State == clusterpb.Group_ACTIVE && group.Move == nil
}

// IsDriveUsable reports whether the drive's shards count toward durability.
func (m *Map) IsDriveUsable(driveID uint64) bool {
	drive := m.Drives[driveID]
	return drive != nil && (drive.State == clusterpb.Drive_ACTIVE || drive.State == clusterpb.Drive_DRAINING)
}

// IsDriveOnline reports whether the drive is usable and control receives its node's heartbeats.
func (m *Map) IsDriveOnline(driveID uint64) bool {
	return m.IsDriveUsable(driveID) && !m.Nodes[m.Drives[driveID].NodeId].GetDown()
}

// GroupMaintainer returns the node that runs the group's background work, or zero if no drive of
// the group is online. It is a partitioned node only if all candidates are. Nodes with different map versions can disagree.
func (m *Map) GroupMaintainer(group *clusterpb.Group) uint32 {
	var firstNodeID uint32
	for i := range group.DriveIds {
		driveID := group.DriveIds[(int(group.Id)+i)%len(group.DriveIds)]
		if !m.IsDriveOnline(driveID) {
			continue
		}
		nodeID := m.Drives[driveID].NodeId
		if !m.Nodes[nodeID].GetPartitioned() {
			return nodeID
		}
		firstNodeID = cmp.Or(firstNodeID, nodeID)
	}
	return firstNodeID
}

// ListMaintainedGroups returns the IDs of the groups whose maintainer is nodeID, in ascending order.
func (m *Map) ListMaintainedGroups(nodeID uint32) []uint32 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.Groups)), func(groupID uint32) bool {
		return m.GroupMaintainer(m.Groups[groupID]) != nodeID
	})
}

func mergeEntities[K comparable, E any](current map[K]*E, changed []*E, getKey func(*E) K) map[K]*E {
	if len(changed) == 0 {
		return current
	}
	merged := make(map[K]*E, len(current)+len(changed))
	maps.Copy(merged, current)
	for _, entity := range changed {
		merged[getKey(entity)] = entity
	}
	return merged
}

func selectModified[K comparable, E interface{ GetModifiedVersion() uint64 }](entities map[K]E, baseVersion uint64) []E {
	var selected []E
	for _, entity := range entities {
		if baseVersion == 0 || entity.GetModifiedVersion() > baseVersion {
			selected = append(selected, entity)
		}
	}
	return selected
}
