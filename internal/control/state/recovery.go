package state

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivepb"
	"github.com/tristore/tristore/internal/replication"
)

// IsUnarchivedRow reports whether the row with key serves only to recognize retried requests, or is the time record.
func IsUnarchivedRow(key []byte) bool {
	return key[0] == prefixResult || key[0] == prefixResultOrder || key[0] == prefixTimeRecord
}

// IsAccessKeyRow reports whether the row with key holds a secret.
func IsAccessKeyRow(key []byte) bool {
	return len(key) > 1 && key[0] == prefixMapEntity && key[1] == 'k'
}

// GetMapSpan returns the rows that each hold a MapUpdate with one entity.
func GetMapSpan() replication.Span { return buildPrefixSpan(prefixMapEntity) }

// ReadRecoveryExtents returns the rows of the recovery extents in the groups of clusterMap, by ID.
func ReadRecoveryExtents(reader Reader, clusterMap *cluster.Map) (map[uint64]*clusterpb.Extent, error) {
	rows := map[uint64]*clusterpb.Extent{}
	for groupID := range clusterMap.Groups {
		err := scanGroup(reader, groupID, cluster.IndexLogExtent.MakeExtentID(groupID, 0), func(row *clusterpb.Extent) error {
			rows[row.Id] = row
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return rows, nil
}

// ReadArchivedExtent returns the row that extentID will have after FinishRecovery, or cluster.ErrExtentNotFound. An
// extent that was allocated after the recovery point is open. getValue returns nil for an absent row.
func ReadArchivedExtent(extentID uint64, getValue func(key []byte) ([]byte, error)) (*clusterpb.Extent, error) {
	row := &clusterpb.Extent{Id: extentID}
	if value, err := getValue(buildKey(prefixExtent, extentID)); value != nil || err != nil {
		return row, errors.Join(err, row.UnmarshalVT(value))
	}
	counters := &controlpb.Counters{}
	value, err := getValue([]byte{prefixCounters})
	if err := errors.Join(err, counters.UnmarshalVT(value)); err != nil {
		return nil, err
	}
	if cluster.GetExtentSequence(extentID) <= counters.LastExtentSequence {
		return nil, cluster.ErrExtentNotFound
	}
	return row, nil
}

// DriveListing describes the shard files of the drives that have answered.
type DriveListing struct {
	// FilesByExtent holds those of the selected extents.
	FilesByExtent map[uint64][]drive.Shard
	// SlotFileCounts covers all extents, and has an entry for each of the drives.
	SlotFileCounts map[drive.Address][]*drivepb.SlotFileCount
}

// Recovery completes the rows that a metadata recovery has restored.
type Recovery struct {
	Incarnation uint64
	// ListNewerExtents selects the extents with a sequence number above afterSequence.
	// It fails if too few drives of a group answer, because a missed extent would later be deleted.
	ListNewerExtents func(afterSequence uint64) (DriveListing, error)
	// StorageNodes are those of the cluster file that ListNewerExtents asks.
	StorageNodes []*clusterpb.Node
	// NewestGroups are the last that the log has. They can be newer than the rows, which may ignore the log or end at a gap.
	NewestGroups []*clusterpb.Group
	// AccessKeys replace the restored ones with the same IDs.
	AccessKeys []*clusterpb.AccessKey
	// MergeKeys, unless it is nil, adds the cluster keys that the data drives hold to the restored map.
	MergeKeys func(restored *clusterpb.MapUpdate) error
}

// FinishRecovery makes restored rows safe to continue from, although their last commands may be lost. It advances
// every ID, version, generation and epoch past any that those commands can have used, and suspends deletions.
// The extents whose allocation was lost become open extents of a dead writer, which the storage nodes seal.
func FinishRecovery(writer Writer, recovery Recovery) error {
	m, err := Load(writer)
	if err != nil {
		return err
	}
	// The rows can precede other recoveries, if those were followed by no checkpoint.
	advance := cluster.RecoveryAdvance * (recovery.Incarnation - m.workingMap.Header.RecoveryIncarnation)
	if err := m.restoreLostExtents(writer, recovery, m.workingMap.Header.Epoch+advance); err != nil {
		return err
	}
	m.counters.LastExtentSequence += advance
	m.counters.LastBucketId += advance
	m.counters.MapVersion += advance
	m.workingMap.Version = m.counters.MapVersion // No other goroutine has this map.
	m.counters.ResultCount = 0

	// Every entity gets the new version, so that it replaces a later one in the map of a running node. The
	// tombstone floor makes those nodes drop the buckets and access keys whose creation was lost.
	change := m.workingMap.BuildUpdate(0).CloneVT()
	change.AccessKeys = append(change.AccessKeys, recovery.AccessKeys...)
	if recovery.MergeKeys != nil {
		if err := recovery.MergeKeys(change); err != nil {
			return err
		}
	}
	change.Header.TombstoneFloor = m.counters.MapVersion
	change.Header.Epoch += advance
	change.Header.IndexBootstrapped = true
	BeginIncarnation(change.Header, recovery.Incarnation)
	for _, group := range change.Groups {
		group.Generation += advance
		group.State = clusterpb.Group_FENCING
	}
	if err := m.storeMapChange(writer, change); err != nil {
		return err
	}
	return m.Commit(writer)
}

func (m *Machine) restoreLostExtents(writer Writer, recovery Recovery, epoch uint64) error {
	listing, err := recovery.ListNewerExtents(m.counters.LastExtentSequence)
	if err != nil {
		return fmt.Errorf("list the extents that were allocated after the recovery point: %w", err)
	}
	if err := m.restoreLostMoves(writer, listing.SlotFileCounts, recovery); err != nil {
		return err
	}
	filesByExtent := listing.FilesByExtent
	replacedSlots, err := m.restoreLostGroups(writer, slices.Concat(slices.Collect(maps.Values(filesByExtent))...), recovery.StorageNodes)
	if err != nil {
		return err
	}
	for extentID := range filesByExtent {
		m.counters.LastExtentSequence = max(m.counters.LastExtentSequence, cluster.GetExtentSequence(extentID))
		group := m.workingMap.Groups[cluster.ExtentGroupID(extentID)]
		row := &clusterpb.Extent{Id: extentID, Epoch: epoch, GroupGeneration: group.Generation}
		row.SetMissingSlots(replacedSlots[group.Id])
		if err := m.storeExtent(writer, nil, row); err != nil {
			return err
		}
	}
	return nil
}

// restoreBucket makes a bucket that is unknown or deleted active, so that its objects can be read and deleted.
// MaxBucketCount does not apply, because a recovery must be able to finish.
func (m *Machine) restoreBucket(writer Writer, bucketID uint64, nowMs int64) (*controlpb.Result, error) {
	name, bucket := m.workingMap.ChooseRestoredBucketName(bucketID), m.workingMap.Buckets[bucketID].CloneVT()
	switch {
	case bucketID == 0:
		return reject(controlpb.Result_INVALID, "the bucket to restore has ID 0"), nil
	case bucket != nil && bucket.State != clusterpb.Bucket_DELETED:
		return &controlpb.Result{}, nil
	case bucket == nil:
		bucket = &clusterpb.Bucket{Id: bucketID, Owner: cluster.RootOwner, CreatedMs: nowMs}
	}
	bucket.Name, bucket.FormerName, bucket.State = name, cmp.Or(bucket.FormerName, bucket.Name), clusterpb.Bucket_ACTIVE
	m.counters.LastBucketId = max(m.counters.LastBucketId, bucketID)
	return &controlpb.Result{}, m.storeMapChange(writer, &clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{bucket}})
}
