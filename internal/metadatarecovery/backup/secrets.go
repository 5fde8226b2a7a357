package backup

import (
	"fmt"
	"sync/atomic"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/encryption"
)

// SecretCipher encrypts the rows of control that hold secrets, because storage nodes can read every extent. It uses the
// active master key or, until there is one, the node's root key. A nil SecretCipher leaves every row unchanged.
type SecretCipher struct {
	// RootSecret is that of root-key.json at the start of the node.
	RootSecret string
	// GetActiveKey returns the master key of a map that is at least as new as the local control replica.
	GetActiveKey func() *clusterpb.MasterKey
	GetKeyFiles  func() encryption.KeyFiles

	// lastCheckpointMs is the start of the last checkpoint that this process has written.
	lastCheckpointMs atomic.Int64
}

// EncryptRow returns the stored form of a control row's value.
func (c *SecretCipher) EncryptRow(key, value []byte) []byte {
	if c == nil || !state.IsSecretRow(key) {
		return value
	}
	active := c.GetActiveKey()
	if active == nil {
		return encryption.WrapUnderRootKey(c.RootSecret, key, value)
	}
	wrapped, err := encryption.Wrap(encryption.KeyID(active.Id), active.WrappingKey, key, value)
	if err != nil {
		panic(fmt.Sprintf("control has accepted an invalid wrapping key: %v", err))
	}
	return wrapped
}

// DecryptRow reverses EncryptRow. Its error wraps encryption.ErrWrongKey if the node lacks the writer's key.
func (c *SecretCipher) DecryptRow(key, value []byte) ([]byte, error) {
	if c == nil || !state.IsSecretRow(key) {
		return value, nil
	}
	if plaintext, err := (encryption.KeyFiles{RootSecret: c.RootSecret}).Unwrap(key, value); err == nil {
		return plaintext, nil
	}
	return c.GetKeyFiles().Unwrap(key, value)
}

func (c *SecretCipher) recordCheckpoint(startMs int64) {
	if c != nil {
		c.lastCheckpointMs.Store(startMs)
	}
}

// mayHaveOtherKey reports whether the checkpoint that began at checkpointMs may be encrypted under another root key than
// EncryptRow uses. Each control node has its own, so only a local checkpoint is known. The first master key needs no
// checkpoint, because control then writes every access key again.
func (c *SecretCipher) mayHaveOtherKey(checkpointMs, nowMs int64) bool {
	return c != nil && c.GetActiveKey() == nil && checkpointMs != c.lastCheckpointMs.Load() && checkpointMs <= nowMs
}
