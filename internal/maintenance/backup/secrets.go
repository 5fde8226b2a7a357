package backup

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"

	"github.com/tristore/tristore/internal/control/state"
)

// SecretCipher encrypts the rows of access keys, because storage nodes can read every extent and may not
// learn secrets. Its key is derived from the secret in root-key.json, which only control nodes have.
type SecretCipher struct{ aead cipher.AEAD }

// NewSecretCipher returns the cipher of a node whose root-key.json has rootSecret.
func NewSecretCipher(rootSecret string) (*SecretCipher, error) {
	key := sha256.Sum256([]byte("tristore recovery 1\x00" + rootSecret))
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	return &SecretCipher{aead}, err
}

// EncryptRow returns the stored form of a control row's value. A nil cipher returns value.
func (c *SecretCipher) EncryptRow(key, value []byte) []byte {
	if c == nil || !state.IsAccessKeyRow(key) {
		return value
	}
	return c.aead.Seal(nil, nil, value, key)
}

// DecryptRow reverses EncryptRow. It fails if the writer had another root key.
func (c *SecretCipher) DecryptRow(key, value []byte) ([]byte, error) {
	if c == nil || !state.IsAccessKeyRow(key) {
		return value, nil
	}
	return c.aead.Open(nil, nil, value, key)
}
