package encryption

import (
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"sync"
)

// An envelope is its format version, the KeyID of a cluster key, a random salt, and the ciphertext of a data key
// and an attachment. The salt selects a key that encrypts only this envelope, because one AES-GCM key tolerates
// only 2^32 random nonces, and a cluster has more objects.
const (
	tagLength   = 16
	nonceLength = 12

	envelopeVersion      = 1
	envelopeSaltOffset   = 1 + 8
	envelopeHeaderLength = envelopeSaltOffset + 16
	// EnvelopeOverhead is the length of an envelope without an attachment.
	EnvelopeOverhead = envelopeHeaderLength + keyLength + tagLength
)

var clusterKeyLabel = []byte("cluster key")

// ErrAuthentication reports a ciphertext that was changed, or that belongs to another key or position.
var ErrAuthentication = errors.New("the ciphertext fails its authentication")

// ClusterKey wraps data keys.
type ClusterKey struct {
	id   KeyID
	key  secret
	macs sync.Pool // Of results of key.newMAC.
}

// GenerateClusterKey returns a random cluster key, as a result of Wrap.
func GenerateClusterKey(masterKeyID KeyID, wrappingKey []byte) (id KeyID, wrapped []byte, err error) {
	key := generateSecret()
	wrapped, err = Wrap(masterKeyID, wrappingKey, clusterKeyLabel, key)
	return key.computeID(), wrapped, err
}

// UnwrapClusterKey reverses GenerateClusterKey.
func (k *MasterKey) UnwrapClusterKey(id KeyID, wrapped []byte) (*ClusterKey, error) {
	key, err := k.Unwrap(clusterKeyLabel, wrapped)
	if err != nil {
		return nil, fmt.Errorf("unwrap cluster key %v: %w", id, err)
	}
	if actualID := secret(key).computeID(); actualID != id {
		return nil, fmt.Errorf("the wrapped cluster key has the ID %v, expected %v", actualID, id)
	}
	return &ClusterKey{id: id, key: key}, nil
}

// DataKey encrypts the bytes of one object or part.
type DataKey struct{ key secret }

// GenerateDataKey returns a random key.
func GenerateDataKey() *DataKey { return &DataKey{generateSecret()} }

func (k *ClusterKey) newEnvelopeCipher(header []byte) cipher.AEAD {
	mac, isReused := k.macs.Get().(hash.Hash)
	if !isReused {
		mac = k.key.newMAC()
	}
	defer k.macs.Put(mac)
	mac.Reset()
	return deriveKeyWithMAC(mac, "envelope ", header).newGCM()
}

// SealEnvelope returns a new envelope with dataKey and attachment.
func (k *ClusterKey) SealEnvelope(dataKey *DataKey, attachment []byte) []byte {
	envelope := make([]byte, envelopeHeaderLength, EnvelopeOverhead+len(attachment))
	envelope[0] = envelopeVersion
	binary.BigEndian.PutUint64(envelope[1:], uint64(k.id))
	_, _ = rand.Read(envelope[envelopeSaltOffset:]) // never fails
	plaintext := append(append(envelope[envelopeHeaderLength:], dataKey.key...), attachment...)
	return k.newEnvelopeCipher(envelope).Seal(envelope, make([]byte, nonceLength), plaintext, nil)
}

// ParseEnvelopeKeyID returns the ID of the cluster key that opens envelope.
func ParseEnvelopeKeyID(envelope []byte) (KeyID, error) {
	if len(envelope) < EnvelopeOverhead || envelope[0] != envelopeVersion {
		return 0, fmt.Errorf("an envelope of %d bytes starts with %x, expected at least %d bytes of version %d",
			len(envelope), envelope[:min(1, len(envelope))], EnvelopeOverhead, envelopeVersion)
	}
	return KeyID(binary.BigEndian.Uint64(envelope[1:])), nil
}

// OpenEnvelope reverses SealEnvelope.
func (k *ClusterKey) OpenEnvelope(envelope []byte) (dataKey *DataKey, attachment []byte, err error) {
	if _, err := ParseEnvelopeKeyID(envelope); err != nil {
		return nil, nil, err
	}
	plaintext, err := k.newEnvelopeCipher(envelope[:envelopeHeaderLength]).Open(nil, make([]byte, nonceLength), envelope[envelopeHeaderLength:], nil)
	if err != nil {
		return nil, nil, fmt.Errorf("open an envelope with cluster key %v: %w", k.id, ErrAuthentication)
	}
	return &DataKey{plaintext[:keyLength]}, plaintext[keyLength:], nil
}
