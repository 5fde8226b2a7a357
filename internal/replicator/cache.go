package replicator

import "sync"

const maxCacheEntries = 20_000

// cache is a map that is emptied when it is full. It is safe for concurrent use.
type cache[Value any] struct {
	mutex  sync.Mutex
	values map[string]Value
}

// get returns the zero value for an absent key.
func (c *cache[Value]) get(key string) Value {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.values[key]
}

func (c *cache[Value]) set(key string, value Value) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.values == nil || len(c.values) >= maxCacheEntries {
		c.values = map[string]Value{}
	}
	c.values[key] = value
}
