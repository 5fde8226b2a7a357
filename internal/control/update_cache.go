package control

import (
	"sync"

	"github.com/tristore/tristore/internal/cluster"
)

// maxCachedUpdates bounds the number of base versions in an updateCache.
const maxCachedUpdates = 32

// updateCache encodes each map update once, however many nodes ask for it.
type updateCache struct {
	mutex         sync.Mutex
	version       uint64
	byBaseVersion map[uint64][]byte
}

// encodeUpdate returns the encoded update from baseVersion to m, or nil if m is not newer.
func (c *updateCache) encodeUpdate(m *cluster.Map, baseVersion uint64) ([]byte, error) {
	if baseVersion >= m.Version {
		return nil, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.version != m.Version || len(c.byBaseVersion) >= maxCachedUpdates {
		c.version, c.byBaseVersion = m.Version, map[uint64][]byte{}
	}
	if encoded, found := c.byBaseVersion[baseVersion]; found {
		return encoded, nil
	}
	encoded, err := m.BuildUpdate(baseVersion).MarshalVT()
	if err == nil {
		c.byBaseVersion[baseVersion] = encoded
	}
	return encoded, err
}
