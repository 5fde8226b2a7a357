package encryption

import (
	"crypto/sha256"
	"fmt"
	"slices"
)

// deriveRootKey returns the key under which recovery points hold secrets until a master key is active.
func deriveRootKey(rootSecret string) secret {
	digest := sha256.Sum256([]byte("tristore recovery 1\x00" + rootSecret))
	return digest[:]
}

// ComputeRootKeyID identifies the key that WrapUnderRootKey uses.
func ComputeRootKeyID(rootSecret string) KeyID { return deriveRootKey(rootSecret).computeID() }

// WrapUnderRootKey is Wrap for a cluster without an active master key.
func WrapUnderRootKey(rootSecret string, label, plaintext []byte) []byte {
	return deriveRootKey(rootSecret).newAEAD().Seal(nil, nil, plaintext, label)
}

// KeyFiles holds the keys of a security directory.
type KeyFiles struct {
	MasterKey *MasterKey
	// RootSecret is that of root-key.json, or empty.
	RootSecret string
}

func (f KeyFiles) listRootKeys() (keys []secret) {
	if f.MasterKey != nil {
		keys = slices.Clone(f.MasterKey.rootKeys)
	}
	if f.RootSecret != "" && !slices.Contains(listIDs(keys), uint64(ComputeRootKeyID(f.RootSecret))) {
		keys = append(keys, deriveRootKey(f.RootSecret))
	}
	return keys
}

// ListRootKeyIDs returns the KeyIDs of the root keys in both files.
func (f KeyFiles) ListRootKeyIDs() []uint64 { return listIDs(f.listRootKeys()) }

// Unwrap reverses Wrap and WrapUnderRootKey. The latter has no header, so it is tried first.
func (f KeyFiles) Unwrap(label, wrapped []byte) ([]byte, error) {
	for _, key := range f.listRootKeys() {
		if plaintext, err := key.newAEAD().Open(nil, nil, wrapped, label); err == nil {
			return plaintext, nil
		}
	}
	if !isWrapped(wrapped) {
		return nil, fmt.Errorf("%w: the value was encrypted under the secret of another root-key.json", ErrWrongKey)
	}
	return f.MasterKey.Unwrap(label, wrapped)
}
