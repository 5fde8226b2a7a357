package state

import (
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/encryption/keyring"
	"github.com/tristore/tristore/internal/release"
)

// These follow prefixMapEntity in the keys of the rows of the master key and of the key ring.
const (
	kindMasterKey = 'm'
	kindKeyRing   = 'y'
)

// IsSecretRow reports whether the row with key holds an access key or the wrapping key.
func IsSecretRow(key []byte) bool {
	return IsAccessKeyRow(key) || len(key) > 1 && key[0] == prefixMapEntity && key[1] == kindMasterKey
}

// ReadKeyRing returns nil if the cluster has no key ring.
func ReadKeyRing(reader Reader) (*clusterpb.KeyRing, error) {
	var row clusterpb.MapUpdate
	_, err := readRow(reader, buildMapEntityKey(kindKeyRing, nil), &row)
	return row.KeyRing, err
}

func checkMasterKey(current *cluster.Map, next *clusterpb.MasterKey) *controlpb.Result {
	switch version := current.MasterKey.GetModifiedVersion(); {
	case next == nil:
		return nil
	case next.ModifiedVersion != version:
		return reject(controlpb.Result_MAP_CONFLICT, "the master key has version %d, expected %d", version, next.ModifiedVersion)
	case current.StoredVersion() < release.Encryption:
		return reject(controlpb.Result_INVALID, "a master key needs cluster version %d, and the cluster is at %d", release.Encryption, current.StoredVersion())
	}
	if _, err := encryption.Wrap(encryption.KeyID(next.Id), next.WrappingKey, nil, nil); err != nil {
		return reject(controlpb.Result_INVALID, "the wrapping key of master key %v is invalid", encryption.KeyID(next.Id))
	}
	return nil
}

func checkKeyRing(current *cluster.Map, next *clusterpb.KeyRing) *controlpb.Result {
	switch version := current.KeyRing.GetModifiedVersion(); {
	case next == nil:
		return nil
	case next.ModifiedVersion != version:
		return reject(controlpb.Result_MAP_CONFLICT, "the key ring has version %d, expected %d", version, next.ModifiedVersion)
	case current.StoredVersion() < release.Encryption:
		return reject(controlpb.Result_INVALID, "a key ring needs cluster version %d, and the cluster is at %d", release.Encryption, current.StoredVersion())
	case !keyring.IsExtension(current.KeyRing, next):
		return reject(controlpb.Result_INVALID, "the key ring removes or changes a key")
	}
	return nil
}
