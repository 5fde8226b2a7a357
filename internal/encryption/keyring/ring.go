// Package keyring manages the keys that the cluster map holds under the master key: the ring of cluster keys, and the
// secrets of access keys.
//
// Invariants:
//  1. The ring is append-only, also across a metadata recovery.
//  2. A cluster key encrypts only after it was committed in control, and then stored on the data drives.
//  3. Once the ring has a key, no object is written in clear text: a write waits, or fails.
package keyring

import (
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/encryption"
)

// DescribeMasterKey returns the entity of the map that activates the key of file with id.
func DescribeMasterKey(file *encryption.MasterKey, id encryption.KeyID) (*clusterpb.MasterKey, error) {
	wrappingKey, err := file.DeriveWrappingKey(id)
	return &clusterpb.MasterKey{Id: uint64(id), WrappingKey: wrappingKey}, err
}

// AppendNewKey returns a copy of ring, which may be nil, with a random key under masterKey.
func AppendNewKey(ring *clusterpb.KeyRing, masterKey *clusterpb.MasterKey) (*clusterpb.KeyRing, error) {
	id, wrapped, err := encryption.GenerateClusterKey(encryption.KeyID(masterKey.Id), masterKey.WrappingKey)
	return Merge(ring, &clusterpb.ClusterKey{Id: uint64(id), MasterKeyId: masterKey.Id, WrappedKey: wrapped}), err
}

// Merge returns a copy of ring, which may be nil, followed by those of keys that it lacks. They are not archived.
func Merge(ring *clusterpb.KeyRing, keys ...*clusterpb.ClusterKey) *clusterpb.KeyRing {
	merged := &clusterpb.KeyRing{ModifiedVersion: ring.GetModifiedVersion(), Keys: ring.CloneVT().GetKeys()}
	for _, key := range keys {
		if findKey(merged, encryption.KeyID(key.Id)) == nil {
			merged.Keys = append(merged.Keys, &clusterpb.ClusterKey{Id: key.Id, MasterKeyId: key.MasterKeyId, WrappedKey: key.WrappedKey})
		}
	}
	return merged
}

func findKey(ring *clusterpb.KeyRing, id encryption.KeyID) *clusterpb.ClusterKey {
	index := slices.IndexFunc(ring.GetKeys(), func(key *clusterpb.ClusterKey) bool { return key.Id == uint64(id) })
	if index < 0 {
		return nil
	}
	return ring.Keys[index]
}

// FindWriteKey returns the key that encrypts new objects, or nil. It is the last archived one of the active master key or,
// until there is one, of the ring. A merge can append an older key after a newer one.
// A lost key does not qualify, although a running gateway can still have it in its Cache.
func FindWriteKey(m *cluster.Map) (writeKey *clusterpb.ClusterKey) {
	for _, key := range slices.Backward(m.KeyRing.GetKeys()) {
		if key.IsArchived && key.MasterKeyId == m.MasterKey.GetId() {
			return key
		}
		if key.IsArchived && !key.IsLost && writeKey == nil {
			writeKey = key
		}
	}
	return writeKey
}

// IsExtension reports whether next begins with all keys of current, and keeps those archived that are.
func IsExtension(current, next *clusterpb.KeyRing) bool {
	keyCount := len(current.GetKeys())
	return len(next.GetKeys()) >= keyCount && slices.EqualFunc(current.GetKeys(), next.GetKeys()[:keyCount], func(currentKey, nextKey *clusterpb.ClusterKey) bool {
		expected := currentKey.CloneVT()
		expected.IsArchived = expected.IsArchived || nextKey.IsArchived
		return expected.EqualVT(nextKey)
	})
}
