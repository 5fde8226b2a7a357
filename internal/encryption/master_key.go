// Package encryption holds the formats of keys and ciphertexts. The master key wraps the cluster keys, those wrap
// the data keys, and each data key encrypts one object or part. It performs no I/O.
//
// Invariants:
//  1. A master key holds all its predecessors, so the newest key file opens every retained recovery point.
//  2. Wrap needs only a key's public part, so a node with a wrong key file still writes what the right one opens.
//  3. A wrong key gives an error that names the expected one, and never wrong bytes.
package encryption

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"slices"
)

const (
	keyLength = 32
	// wrappedMagic and a KeyID start each result of Wrap. The digit is the format version.
	wrappedMagic        = "TSW1"
	wrappedHeaderLength = len(wrappedMagic) + 8
)

// ErrWrongKey reports that master-key.json lacks a required key.
var ErrWrongKey = errors.New("wrong or missing key file")

// KeyID identifies a key. It is a one-way function of the key, so a node reports it only if it holds the key.
type KeyID uint64

func (id KeyID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// secret has keyLength bytes.
type secret []byte

func generateSecret() secret {
	random := make(secret, keyLength)
	_, _ = rand.Read(random) // never fails
	return random
}

func (s secret) newMAC() hash.Hash { return hmac.New(sha256.New, s) }

func (s secret) deriveKey(purpose string) secret { return deriveKeyWithMAC(s.newMAC(), purpose, nil) }

// deriveKeyWithMAC takes a new or reset result of newMAC.
func deriveKeyWithMAC(mac hash.Hash, purpose string, salt []byte) secret {
	mac.Write([]byte("tristore " + purpose))
	mac.Write(salt)
	return mac.Sum(nil)
}

func (s secret) computeID() KeyID { return KeyID(binary.BigEndian.Uint64(s.deriveKey("id"))) }

func (s secret) newAEAD() cipher.AEAD {
	return mustSucceed(cipher.NewGCMWithRandomNonce(mustSucceed(aes.NewCipher(s))))
}

func (s secret) newGCM() cipher.AEAD {
	return mustSucceed(cipher.NewGCM(mustSucceed(aes.NewCipher(s))))
}

func (s secret) deriveKeyPair() hpke.PrivateKey {
	return mustSucceed(hpke.DHKEM(ecdh.X25519()).DeriveKeyPair(s.deriveKey("wrap")))
}

// mustSucceed is for constructors that accept every key of keyLength bytes.
func mustSucceed[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// MasterKey is the immutable content of master-key.json. A nil MasterKey stands for an absent file, and holds no key.
type MasterKey struct {
	// chain is the key and then its predecessors, newest first.
	chain []secret
}

// GenerateMasterKey returns a random key that holds predecessor, which may be nil.
func GenerateMasterKey(predecessor *MasterKey) *MasterKey {
	return &MasterKey{chain: append([]secret{generateSecret()}, predecessor.getChain()...)}
}

func (k *MasterKey) getChain() []secret {
	if k == nil {
		return nil
	}
	return k.chain
}

// ID returns that of the newest key. k is not nil.
func (k *MasterKey) ID() KeyID { return k.chain[0].computeID() }

// ListIDs returns the KeyIDs of the key and its predecessors, newest first.
func (k *MasterKey) ListIDs() (ids []uint64) {
	for _, key := range k.getChain() {
		ids = append(ids, uint64(key.computeID()))
	}
	return ids
}

// CheckKey returns an error that wraps ErrWrongKey unless k holds the key with id.
func (k *MasterKey) CheckKey(id KeyID) error { return CheckKeyIDs(k.ListIDs(), id) }

// CheckKeyIDs is CheckKey for a result of ListIDs.
func CheckKeyIDs(heldIDs []uint64, id KeyID) error {
	switch {
	case slices.Contains(heldIDs, uint64(id)):
		return nil
	case len(heldIDs) == 0:
		return fmt.Errorf("%w: there is no master-key.json, expected one with key %v", ErrWrongKey, id)
	default:
		return fmt.Errorf("%w: master-key.json has key %v, expected %v or a successor", ErrWrongKey, KeyID(heldIDs[0]), id)
	}
}

func (k *MasterKey) findKeyPair(id KeyID) (hpke.PrivateKey, error) {
	heldIDs := k.ListIDs()
	if err := CheckKeyIDs(heldIDs, id); err != nil {
		return nil, err
	}
	return k.chain[slices.Index(heldIDs, uint64(id))].deriveKeyPair(), nil
}

// DeriveWrappingKey returns the public part of the key with id, for Wrap.
func (k *MasterKey) DeriveWrappingKey(id KeyID) ([]byte, error) {
	keyPair, err := k.findKeyPair(id)
	if err != nil {
		return nil, err
	}
	return keyPair.PublicKey().Bytes(), nil
}

// Wrap encrypts plaintext under the master key with id and wrappingKey. Unwrap needs the same label.
func Wrap(id KeyID, wrappingKey, label, plaintext []byte) ([]byte, error) {
	publicKey, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(wrappingKey)
	if err != nil {
		return nil, fmt.Errorf("decode the wrapping key of master key %v: %w", id, err)
	}
	ciphertext, err := hpke.Seal(publicKey, hpke.HKDFSHA256(), hpke.AES256GCM(), label, plaintext)
	if err != nil {
		return nil, fmt.Errorf("encrypt under master key %v: %w", id, err)
	}
	return append(binary.BigEndian.AppendUint64([]byte(wrappedMagic), uint64(id)), ciphertext...), nil
}

// IsWrapped reports whether value has the header of a result of Wrap.
func IsWrapped(value []byte) bool {
	return len(value) >= wrappedHeaderLength && bytes.HasPrefix(value, []byte(wrappedMagic))
}

// Unwrap reverses Wrap, for the key itself and for any predecessor.
func (k *MasterKey) Unwrap(label, wrapped []byte) ([]byte, error) {
	if !IsWrapped(wrapped) {
		return nil, fmt.Errorf("a wrapped value of %d bytes lacks the header %q", len(wrapped), wrappedMagic)
	}
	id := KeyID(binary.BigEndian.Uint64(wrapped[len(wrappedMagic):]))
	keyPair, err := k.findKeyPair(id)
	if err != nil {
		return nil, err
	}
	plaintext, err := hpke.Open(keyPair, hpke.HKDFSHA256(), hpke.AES256GCM(), label, wrapped[wrappedHeaderLength:])
	if err != nil {
		return nil, fmt.Errorf("decrypt under master key %v: %w", id, err)
	}
	return plaintext, nil
}
