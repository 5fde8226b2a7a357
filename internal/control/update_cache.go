package control

import (
	"sync"

	"github.com/tristore/tristore/internal/cluster"
)

// maxCachedUpdates bounds the number of updates in an UpdateCache.
const maxCachedUpdates = 32

type updateKey struct {
	baseVersion uint64
	hasSecrets  bool
}

// UpdateCache encodes each map update once, however many nodes ask for it.
type UpdateCache struct {
	mutex   sync.Mutex
	version uint64
	updates map[updateKey][]byte
}

// EncodeUpdate returns the encoded update from baseVersion to m, or nil if m is not newer.
func (c *UpdateCache) EncodeUpdate(m *cluster.Map, baseVersion uint64, hasSecrets bool) ([]byte, error) {
	if baseVersion >= m.Version {
		return nil, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.version != m.Version || len(c.updates) >= maxCachedUpdates {
		c.version, c.updates = m.Version, map[updateKey][]byte{}
	}
	key := updateKey{baseVersion, hasSecrets}
	if encoded, found := c.updates[key]; found {
		return encoded, nil
	}
	update := m.BuildUpdate(baseVersion)
	if !hasSecrets {
		cluster.RemoveSecrets(update)
	}
	encoded, err := update.MarshalVT()
	if err == nil {
		c.updates[key] = encoded
	}
	return encoded, err
}
