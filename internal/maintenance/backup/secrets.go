package backup

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/control/state"
)

// SecretCipher encrypts the rows of access keys, because storage nodes can read every extent and may not
// learn secrets. Its key is derived from the secret in root-key.json, which only control nodes have.
type SecretCipher struct {
	mutex      sync.Mutex
	rootSecret string
	// aeads has one for each secret that the file has had in this process. The last one encrypts.
	aeads []cipher.AEAD
	// changeTime is that of the last change of rootSecret, or of the start, before which the file may have had another.
	// It is zero once this process has written a later checkpoint.
	changeTime time.Time
}

// NewSecretCipher returns the cipher of a node whose root-key.json has rootSecret.
func NewSecretCipher(rootSecret string) (*SecretCipher, error) {
	c := &SecretCipher{}
	return c, c.SetSecret(rootSecret)
}

// SetSecret encrypts later rows under rootSecret. After a change, the control leader writes a checkpoint.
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
	if c == nil || !state.IsAccessKeyRow(key) {
		return value
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.aeads[len(c.aeads)-1].Seal(nil, nil, value, key)
}

// DecryptRow reverses EncryptRow. It fails if the writer had another root key.
func (c *SecretCipher) DecryptRow(key, value []byte) (decrypted []byte, err error) {
	if c == nil || !state.IsAccessKeyRow(key) {
		return value, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, aead := range c.aeads {
		if decrypted, err = aead.Open(nil, nil, value, key); err == nil {
			break
		}
	}
	return decrypted, err
}
