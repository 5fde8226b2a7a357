package cluster

import (
	"maps"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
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
