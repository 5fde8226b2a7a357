package testcluster

import (
	"cmp"
	"fmt"
	"io/fs"
	"sync"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/encryption/keyring"
)

// masterKeyFiles holds the master-key.json of all nodes. A running node reads its own every second.
type masterKeyFiles struct {
	mutex  sync.Mutex
	newest *encryption.MasterKey
	byNode map[int]*encryption.MasterKey
}

func (c *Cluster) createMasterKeyFiles() {
	c.masterKeys.newest, c.masterKeys.byNode = c.options.MasterKey, map[int]*encryption.MasterKey{}
	if c.options.MasterKey == nil && !c.options.OmitsMasterKey {
		c.masterKeys.newest = encryption.GenerateMasterKey(nil)
	}
	c.WriteMasterKey(c.masterKeys.newest)
}

func (f *masterKeyFiles) loadKey(nodeIndex int) (*encryption.MasterKey, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.byNode[nodeIndex] == nil {
		return nil, fs.ErrNotExist
	}
	return f.byNode[nodeIndex], nil
}

// GetMasterKey returns the newest master key, as the administration machine has it.
func (c *Cluster) GetMasterKey() *encryption.MasterKey {
	c.masterKeys.mutex.Lock()
	defer c.masterKeys.mutex.Unlock()
	return c.masterKeys.newest
}

// WriteMasterKey replaces master-key.json on the given nodes, or on all if none is given. A nil key deletes the file.
func (c *Cluster) WriteMasterKey(key *encryption.MasterKey, nodeIndexes ...int) {
	if len(nodeIndexes) == 0 {
		nodeIndexes = c.ListNodes()
	}
	c.masterKeys.mutex.Lock()
	defer c.masterKeys.mutex.Unlock()
	for _, nodeIndex := range nodeIndexes {
		c.masterKeys.byNode[nodeIndex] = key
	}
}

// RotateMasterKey generates a successor of the newest key, and passes it to WriteMasterKey.
func (c *Cluster) RotateMasterKey(nodeIndexes ...int) *encryption.MasterKey {
	c.masterKeys.mutex.Lock()
	key := encryption.GenerateMasterKey(c.masterKeys.newest)
	c.masterKeys.newest = key
	c.masterKeys.mutex.Unlock()
	c.WriteMasterKey(key, nodeIndexes...)
	return key
}

// WaitUntilMasterKeyActive waits until the newest key is active in the map of every running node.
func (c *Cluster) WaitUntilMasterKeyActive() {
	c.t.Helper()
	c.WaitUntil(func() error {
		expectedID := c.GetMasterKey().ID()
		for _, nodeIndex := range c.ListNodes() {
			if running := c.Node(nodeIndex); running != nil && running.Control.Map().MasterKey.GetId() != uint64(expectedID) {
				return fmt.Errorf("master key %v is not active on node %d", expectedID, nodeIndex)
			}
		}
		return nil
	})
}

// DecryptSecret returns the secret of key, which may be nil, or "" if the newest master key does not open it.
func (c *Cluster) DecryptSecret(key *clusterpb.AccessKey) string {
	secret, _ := (&keyring.Cache{GetMasterKey: c.GetMasterKey}).DecryptSecret(cmp.Or(key, &clusterpb.AccessKey{}))
	return secret
}
