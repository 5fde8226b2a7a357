package backup

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/encryption"
)

// SecretCipher encrypts the rows of access keys, because storage nodes can read every extent and may not
// learn secrets. It uses the active master key or, until there is one, a key that is derived from the secret in root-key.json.
type SecretCipher struct {
	// GetActiveKey returns the master key of a map that is at least as new as the local control replica, or nil.
	GetActiveKey func() *clusterpb.MasterKey
	// GetMasterKey returns that of the node's file, or nil.
	GetMasterKey func() *encryption.MasterKey

	mutex      sync.Mutex
	rootSecret string
	activeID   uint64
	// aeads has one for each secret that the file has had in this process. The last one encrypts.
	aeads []cipher.AEAD
	// changeTime is that of the last change of rootSecret or activeID, or of the start, before which the file may have had another.
	// It is zero once this process has written a later checkpoint.
	changeTime time.Time
}

// SetSecret precedes the first use, and encrypts later rows under rootSecret. After a change, the control leader writes a checkpoint.
func (c *SecretCipher) SetSecret(rootSecret string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.aeads) > 0 && rootSecret == c.rootSecret {
		return nil
	}
	c.changeTime = time.Now()
	key := sha256.Sum256([]byte("tristore recovery 1\x00" + rootSecret))
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err == nil {
		c.rootSecret, c.aeads = rootSecret, append(c.aeads, aead)
	}
	return err
}

func (c *SecretCipher) needsCheckpoint() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if id := c.GetActiveKey().GetId(); id != c.activeID {
		c.activeID, c.changeTime = id, time.Now()
	}
	return !c.changeTime.IsZero()
}

// recordCheckpoint takes the local time at which a finished checkpoint began. A nil cipher ignores it.
func (c *SecretCipher) recordCheckpoint(startTime time.Time) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if startTime.After(c.changeTime) {
		c.changeTime = time.Time{}
	}
}

// EncryptRow returns the stored form of a control row's value. A nil cipher returns value.
func (c *SecretCipher) EncryptRow(key, value []byte) []byte {
	if c == nil || !state.IsSecretRow(key) {
		return value
	}
	if active := c.GetActiveKey(); active != nil {
		wrapped, err := encryption.Wrap(encryption.KeyID(active.Id), active.WrappingKey, key, value)
		if err != nil {
			panic(fmt.Sprintf("control has accepted an invalid wrapping key: %v", err))
		}
		return wrapped
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.aeads[len(c.aeads)-1].Seal(nil, nil, value, key)
}

// DecryptRow reverses EncryptRow. Its error names the file that the node lacks.
func (c *SecretCipher) DecryptRow(key, value []byte) ([]byte, error) {
	if c == nil || !state.IsSecretRow(key) {
		return value, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, aead := range c.aeads { // Their output has no header, so it can resemble a wrapped value.
		if decrypted, err := aead.Open(nil, nil, value, key); err == nil {
			return decrypted, nil
		}
	}
	if !encryption.IsWrapped(value) {
		return nil, errors.New("access keys were saved under another root-key.json")
	}
	return c.GetMasterKey().Unwrap(key, value)
}
