package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/release"
)

// MaxBucketCount limits the undeleted buckets, because every node caches all of them. This limit and the next have
// the reserve of cluster.BucketUsage.
const MaxBucketCount = 10_000

// maxBucketBytes limits the encoded size of all buckets, with their CORS documents and the entries of
// recently deleted ones. A starting node receives the whole map in one message of at most rpc.MaxMessageSize.
const maxBucketBytes = 32 << 20

type entity[Key comparable] interface {
	GetId() Key
	GetModifiedVersion() uint64
}

// changeMap replaces the entities of change if each is still at the version that it carries.
func (m *Machine) changeMap(writer Writer, change *clusterpb.MapUpdate, nowMs int64, bucketIDIncrement uint32) (*controlpb.Result, error) {
	current := m.workingMap
	rejection := cmp.Or(
		checkVersions("node", current.Nodes, change.Nodes),
		checkVersions("drive", current.Drives, change.Drives),
		checkVersions("group", current.Groups, change.Groups),
		checkVersions("cell", current.Cells, change.Cells),
		checkVersions("bucket", current.Buckets, change.Buckets),
		checkVersions("access key", current.AccessKeys, change.AccessKeys),
		checkRequester(current, change.RequesterKeyId),
		checkScopes(current, change.AccessKeys),
		checkKeyCount(current, change),
		checkHeader(current.Header, change.Header, current.Version),
		checkRecoveryTransition(current, change.Header),
		checkClusterVersion(current, change),
		checkMasterKey(current, change.MasterKey),
		checkKeyRing(current, change.KeyRing),
		checkGroups(current, change.Groups),
		checkBuckets(current, change.Buckets),
		checkBucketBytes(current, change.Buckets),
	)
	if rejection != nil {
		return rejection, nil
	}
	result := &controlpb.Result{}
	for _, bucket := range change.Buckets {
		if bucket.Id == 0 {
			bucket.CreatedMs = nowMs
			m.skipBucketIDs(nowMs, bucketIDIncrement)
			result.CreatedBucketId = m.counters.LastBucketId + 1
		}
	}
	for _, group := range change.Groups {
		if previous := current.Groups[group.Id]; previous != nil && !slices.Equal(previous.DriveIds, group.DriveIds) {
			if err := m.markReplacedSlots(writer, previous, group); err != nil {
				return nil, err
			}
		}
	}
	if current.StoredVersion() < release.ControlErasure && release.Version(change.Header.GetClusterVersion()) >= release.ControlErasure {
		if err := dropStoredDetails(writer); err != nil {
			return nil, err
		}
	}
	return result, m.storeMapChange(writer, change)
}

func checkVersions[Key comparable, Entity entity[Key]](kind string, current map[Key]Entity, changed []Entity) *controlpb.Result {
	for _, next := range changed {
		if version := current[next.GetId()].GetModifiedVersion(); version != next.GetModifiedVersion() {
			return reject(controlpb.Result_MAP_CONFLICT, "%s %v has version %d, expected %d", kind, next.GetId(), version, next.GetModifiedVersion())
		}
	}
	return nil
}

func checkHeader(current, next *clusterpb.Header, mapVersion uint64) *controlpb.Result {
	switch {
	case next == nil:
		return nil
	case next.ModifiedVersion != current.ModifiedVersion:
		return reject(controlpb.Result_MAP_CONFLICT, "the header has version %d, expected %d", current.ModifiedVersion, next.ModifiedVersion)
	case next.ClusterId != current.ClusterId || next.Settings == nil || next.Epoch < current.Epoch ||
		next.CollectableEpoch >= next.Epoch || current.IndexBootstrapped && !next.IndexBootstrapped:
		return reject(controlpb.Result_INVALID, "the header changes the cluster ID, lacks settings, or reverts the epoch or the index bootstrap")
	case next.TombstoneFloor < current.TombstoneFloor || next.TombstoneFloor > mapVersion:
		return reject(controlpb.Result_INVALID, "the tombstone floor is %d, expected %d to %d", next.TombstoneFloor, current.TombstoneFloor, mapVersion)
	}
	return nil
}

func checkClusterVersion(current *cluster.Map, change *clusterpb.MapUpdate) *controlpb.Result {
	if change.Header == nil || change.Header.ClusterVersion == current.Header.ClusterVersion {
		return nil
	}
	next := release.Version(change.Header.ClusterVersion)
	allowed := release.Range{Oldest: current.StoredVersion(), Newest: current.FindCommonVersion(change.Nodes)}
	if !allowed.Contains(next) {
		return reject(controlpb.Result_INVALID, "the cluster version is %d, expected %v", next, allowed)
	}
	return nil
}

func checkGroups(current *cluster.Map, changed []*clusterpb.Group) *controlpb.Result {
	for _, next := range changed {
		if len(slices.Compact(slices.Sorted(slices.Values(next.DriveIds)))) != len(next.DriveIds) {
			return reject(controlpb.Result_INVALID, "group %d has one drive in two slots", next.Id)
		}
		for slot, driveID := range next.DriveIds {
			node := current.Nodes[current.Drives[driveID].GetNodeId()]
			if node == nil || int(node.Site) != erasure.SlotSite(slot) {
				return reject(controlpb.Result_INVALID, "drive %016x in slot %d of group %d is not in site %d", driveID, slot, next.Id, erasure.SlotSite(slot))
			}
		}
		previous := current.Groups[next.Id]
		if previous == nil {
			continue
		}
		isFenced := previous.State == clusterpb.Group_FENCING && next.Generation == previous.Generation
		isRaised := next.Generation > previous.Generation
		entersFencing := previous.State != clusterpb.Group_FENCING && next.State == clusterpb.Group_FENCING
		switch {
		case len(next.DriveIds) != len(previous.DriveIds) || next.Generation < previous.Generation:
			return reject(controlpb.Result_INVALID, "group %d changes its width or lowers its generation", next.Id)
		case isRaised != entersFencing:
			return reject(controlpb.Result_INVALID, "group %d must raise its generation exactly when it enters state FENCING", next.Id)
		case !isFenced && !slices.Equal(next.DriveIds, previous.DriveIds):
			return reject(controlpb.Result_INVALID, "group %d changes a slot without a fence at generation %d", next.Id, next.Generation)
		}
	}
	return nil
}

func checkBuckets(current *cluster.Map, changed []*clusterpb.Bucket) *controlpb.Result {
	for _, next := range changed {
		previous := current.Buckets[next.Id]
		switch {
		case next.Id != 0 && (previous == nil || previous.State == clusterpb.Bucket_DELETED || previous.Name != next.Name):
			return reject(controlpb.Result_INVALID, "bucket %d is unknown, deleted or renamed", next.Id)
		case next.Id != 0:
		case len(changed) > 1:
			return reject(controlpb.Result_INVALID, "a change that creates bucket %q has %d buckets, expected 1", next.Name, len(changed))
		case current.FindBucket(next.Name) != nil:
			return reject(controlpb.Result_BUCKET_EXISTS, "bucket %q", next.Name)
		case current.CountBuckets() >= MaxBucketCount && !fitsLimit(current, countBucketsAfterCreation(current, next.Owner), MaxBucketCount):
			return reject(controlpb.Result_TOO_MANY_BUCKETS, "the limit is %d", MaxBucketCount)
		}
	}
	return nil
}

func countBucketsAfterCreation(current *cluster.Map, owner string) (usage cluster.BucketUsage) {
	usage.Add(1, true)
	for _, bucket := range current.Buckets {
		if bucket.State != clusterpb.Bucket_DELETED {
			usage.Add(1, bucket.Owner == owner)
		}
	}
	return usage
}

func fitsLimit(current *cluster.Map, usage cluster.BucketUsage, limit int64) bool {
	if current.StoredVersion() < release.OwnerReserves {
		return usage.ClusterTotal <= limit
	}
	return usage.FitsLimit(limit)
}

// checkBucketBytes never refuses a deletion, a change that adds no bytes, or the record that a committed configuration is applied.
// Nor does it refuse the few bytes of the protection that an unfinished recovery adopts from the ranges.
func checkBucketBytes(current *cluster.Map, changed []*clusterpb.Bucket) *controlpb.Result {
	countBytes := func(bucket *clusterpb.Bucket) int {
		if current.StoredVersion() < release.Release040 {
			return bucket.SizeVT()
		}
		exempt := &clusterpb.Bucket{AppliedConfigurationVersion: bucket.GetAppliedConfigurationVersion()}
		if current.StoredVersion() >= release.AdoptedProtection && cluster.GetRecoveryPhase(current.Header).IsUnfinished() {
			exempt.Versioning, exempt.ObjectLock, exempt.ConfigurationVersion = bucket.GetVersioning(), bucket.GetObjectLock(), bucket.GetConfigurationVersion()
		}
		return bucket.SizeVT() - exempt.SizeVT()
	}
	addedBytes := 0
	for _, next := range changed {
		if next.State != clusterpb.Bucket_DELETED {
			addedBytes += countBytes(next) - countBytes(current.Buckets[next.Id])
		}
	}
	if addedBytes <= 0 {
		return nil
	}
	var usage cluster.BucketUsage
	usage.Add(int64(addedBytes), true)
	for _, bucket := range current.Buckets {
		usage.Add(int64(bucket.SizeVT()), slices.ContainsFunc(changed, func(next *clusterpb.Bucket) bool { return next.Owner == bucket.Owner }))
	}
	if !fitsLimit(current, usage, maxBucketBytes) {
		return reject(controlpb.Result_TOO_MANY_BUCKETS, "the buckets would have %d bytes, and the limit is %d", usage.ClusterTotal, maxBucketBytes)
	}
	return nil
}

// storeMapChange stamps the entities of change with the next map version and stores them.
func (m *Machine) storeMapChange(writer Writer, change *clusterpb.MapUpdate) error {
	m.counters.MapVersion++
	version := m.counters.MapVersion
	var errs []error
	store := func(kind byte, id []byte, row *clusterpb.MapUpdate) {
		errs = append(errs, writeRow(writer, buildMapEntityKey(kind, id), row))
	}
	if change.Header != nil {
		change.Header.ModifiedVersion = version
		store('h', nil, &clusterpb.MapUpdate{Header: change.Header})
	}
	for _, node := range change.Nodes {
		node.ModifiedVersion = version
		store('n', encodeID(uint64(node.Id)), &clusterpb.MapUpdate{Nodes: []*clusterpb.Node{node}})
	}
	for _, drive := range change.Drives {
		drive.ModifiedVersion = version
		store('d', encodeID(drive.Id), &clusterpb.MapUpdate{Drives: []*clusterpb.Drive{drive}})
	}
	for _, group := range change.Groups {
		group.ModifiedVersion = version
		store('g', encodeID(uint64(group.Id)), &clusterpb.MapUpdate{Groups: []*clusterpb.Group{group}})
	}
	for _, cell := range change.Cells {
		cell.ModifiedVersion = version
		store('c', encodeID(uint64(cell.Id)), &clusterpb.MapUpdate{Cells: []*clusterpb.Cell{cell}})
	}
	for _, bucket := range change.Buckets {
		if bucket.Id == 0 {
			m.counters.LastBucketId++
			bucket.Id = m.counters.LastBucketId
		}
		bucket.ModifiedVersion = version
		store('b', encodeID(bucket.Id), &clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{bucket}})
	}
	for _, key := range change.AccessKeys {
		key.ModifiedVersion = version
		store('k', []byte(key.Id), &clusterpb.MapUpdate{AccessKeys: []*clusterpb.AccessKey{key}})
	}
	if change.MasterKey != nil {
		change.MasterKey.ModifiedVersion = version
		store(kindMasterKey, nil, &clusterpb.MapUpdate{MasterKey: change.MasterKey})
	}
	if change.KeyRing != nil {
		change.KeyRing.ModifiedVersion = version
		store(kindKeyRing, nil, &clusterpb.MapUpdate{KeyRing: change.KeyRing})
	}
	change.BaseVersion, change.Version = version-1, version
	next, err := m.workingMap.Apply(change)
	if err := errors.Join(append(errs, err)...); err != nil {
		return err
	}
	if next.Header.TombstoneFloor != m.workingMap.Header.TombstoneFloor {
		// Undelete finds a dropped bucket in the change log, which can lack its changes from before a recovery.
		for id, bucket := range m.workingMap.Buckets {
			if next.Buckets[id] == nil {
				store('b', encodeID(id), &clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{bucket}})
			}
		}
		deleteDroppedRows(writer, 'b', m.workingMap.Buckets, next.Buckets, encodeID)
		deleteDroppedRows(writer, 'k', m.workingMap.AccessKeys, next.AccessKeys, func(id string) []byte { return []byte(id) })
	}
	m.workingMap = next
	return errors.Join(errs...)
}

// deleteDroppedRows deletes the rows of the entities that are in previous and not in next.
func deleteDroppedRows[Key comparable, Entity any](writer Writer, kind byte, previous, next map[Key]*Entity, encodeID func(Key) []byte) {
	for id := range previous {
		if next[id] == nil {
			writer.Delete(buildMapEntityKey(kind, encodeID(id)))
		}
	}
}

func encodeID(id uint64) []byte { return binary.BigEndian.AppendUint64(nil, id) }
