package cluster

import (
	"maps"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/release"
)

// retainedTombstoneCount is the number of deleted buckets and revoked keys that stay in the map, so
// that a node that lags by fewer deletions receives only the changed entities.
const retainedTombstoneCount = 100

// ChooseTombstoneFloor returns the next Header.TombstoneFloor. It rises when the map has twice
// retainedTombstoneCount deleted buckets and revoked keys.
func (m *Map) ChooseTombstoneFloor() uint64 {
	var versions []uint64
	for _, bucket := range m.Buckets {
		if isBucketDeleted(bucket) {
			versions = append(versions, bucket.ModifiedVersion)
		}
	}
	for _, key := range m.AccessKeys {
		if key.Revoked {
			versions = append(versions, key.ModifiedVersion)
		}
	}
	if len(versions) < 2*retainedTombstoneCount {
		return m.Header.TombstoneFloor
	}
	slices.Sort(versions)
	return versions[len(versions)-retainedTombstoneCount-1]
}

// bucketDropsPerErasureCycle leaves most of the slack of erasure_period to the purges that follow a drop.
const bucketDropsPerErasureCycle = 32

// IsBucketDropDue reports whether control drops the deleted buckets when it begins epoch.
func (m *Map) IsBucketDropDue(epoch uint64) bool {
	epochCount := ComputeErasureCycleMs(m.Settings()) / bucketDropsPerErasureCycle / max(m.Settings().EpochIntervalMs, 1)
	return m.HasErasurePeriod() && epoch%uint64(max(epochCount, 1)) == 0
}

// DropDeletedBuckets raises the tombstone floor of header above the buckets that were deleted up to lastVersion, so that an erasure
// reaches their names. Undelete finds them in the recovery points. It returns the revoked keys that the same change must rewrite
// to keep them.
func (m *Map) DropDeletedBuckets(header *clusterpb.Header, lastVersion uint64) (keptKeys []*clusterpb.AccessKey) {
	if !m.Supports(release.ControlErasure) {
		return nil
	}
	previousFloor := header.TombstoneFloor
	for _, bucket := range m.Buckets {
		if isBucketDeleted(bucket) && bucket.ModifiedVersion <= lastVersion {
			header.TombstoneFloor = max(header.TombstoneFloor, bucket.ModifiedVersion)
		}
	}
	for _, key := range m.AccessKeys {
		if key.Revoked && key.ModifiedVersion > previousFloor && key.ModifiedVersion <= header.TombstoneFloor {
			keptKeys = append(keptKeys, key.CloneVT())
		}
	}
	return keptKeys
}

func isBucketDeleted(bucket *clusterpb.Bucket) bool { return bucket.State == clusterpb.Bucket_DELETED }

// dropTombstones returns a copy of entities without the tombstones whose version is at most floor.
func dropTombstones[K comparable, E interface{ GetModifiedVersion() uint64 }](entities map[K]E, floor uint64, isTombstone func(E) bool) map[K]E {
	kept := maps.Clone(entities)
	maps.DeleteFunc(kept, func(_ K, entity E) bool { return isTombstone(entity) && entity.GetModifiedVersion() <= floor })
	return kept
}

// IsKeyActive reports whether the access key exists and is not revoked.
func (m *Map) IsKeyActive(accessKeyID string) bool {
	key := m.AccessKeys[accessKeyID]
	return key != nil && !key.Revoked
}
