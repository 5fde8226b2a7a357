package testcluster

import (
	"fmt"
	"sync"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/encryption"
)

// securityDirectories holds the key files of all nodes. A running node reads its own every 5 s.
type securityDirectories struct {
	mutex           sync.Mutex
	rootKey         config.RootKey
	newestMasterKey *encryption.MasterKey
	masterKeys      map[int]*encryption.MasterKey // by node index
}

func (c *Cluster) createKeyFiles() {
	c.security.rootKey = c.RootKey
	c.security.masterKeys = map[int]*encryption.MasterKey{}
	c.security.newestMasterKey = c.options.MasterKey
	c.SetMasterKey(c.options.MasterKey)
	if c.options.MasterKey == nil && !c.options.OmitsMasterKey && c.options.RestoreDisks == nil {
		c.RotateMasterKey()
	}
}

func (d *securityDirectories) readRootKey() config.RootKey {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.rootKey
}

func (d *securityDirectories) readKeyFiles(nodeIndex int) encryption.KeyFiles {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return encryption.KeyFiles{MasterKey: d.masterKeys[nodeIndex], RootSecret: d.rootKey.SecretKey}
}

// SetRootKeyFile replaces root-key.json on every node. It does not change RootKey, which clients use.
func (c *Cluster) SetRootKeyFile(key config.RootKey) {
	c.security.mutex.Lock()
	defer c.security.mutex.Unlock()
	c.security.rootKey = key
}

// MasterKey returns the newest master key, as the administration machine has it.
func (c *Cluster) MasterKey() *encryption.MasterKey {
	c.security.mutex.Lock()
	defer c.security.mutex.Unlock()
	return c.security.newestMasterKey
}

// SetMasterKey replaces master-key.json on the given nodes, or on all if none is given. A nil key deletes the file.
func (c *Cluster) SetMasterKey(key *encryption.MasterKey, nodeIndexes ...int) {
	if len(nodeIndexes) == 0 {
		nodeIndexes = c.ListNodes()
	}
	c.security.mutex.Lock()
	defer c.security.mutex.Unlock()
	for _, nodeIndex := range nodeIndexes {
		c.security.masterKeys[nodeIndex] = key
	}
}

// RotateMasterKey generates a successor of MasterKey, and passes it to SetMasterKey.
func (c *Cluster) RotateMasterKey(nodeIndexes ...int) *encryption.MasterKey {
	c.security.mutex.Lock()
	key := encryption.GenerateMasterKey(c.security.newestMasterKey, c.security.rootKey.SecretKey)
	c.security.newestMasterKey = key
	c.security.mutex.Unlock()
	c.SetMasterKey(key, nodeIndexes...)
	return key
}

// WaitUntilMasterKeyActive waits until MasterKey is active in the map of every running node.
func (c *Cluster) WaitUntilMasterKeyActive() {
	c.t.Helper()
	c.WaitUntil(func() error {
		expectedID := c.MasterKey().ID()
		for _, nodeIndex := range c.ListNodes() {
			if running := c.Node(nodeIndex); running != nil && running.Control.Map().MasterKey.GetId() != uint64(expectedID) {
				return fmt.Errorf("master key %v is not active on node %d", expectedID, nodeIndex)
			}
		}
		return nil
	})
}
