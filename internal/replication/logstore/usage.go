package logstore

import (
	"sync"
	"sync/atomic"
)

// usageCounter lets Close wait for the users of the database, at one atomic operation per use.
type usageCounter struct {
	// count has drainingFlag added once drain was called.
	count     atomic.Int64
	drained   chan struct{}
	closeOnce sync.Once
}

const drainingFlag = 1 << 40

func (c *usageCounter) acquire() bool {
	if c.count.Add(1) >= drainingFlag {
		c.release()
		return false
	}
	return true
}

func (c *usageCounter) release() {
	if c.count.Add(-1) == drainingFlag {
		c.closeOnce.Do(func() { close(c.drained) })
	}
}

func (c *usageCounter) drain() {
	if c.count.Add(drainingFlag) != drainingFlag {
		<-c.drained
	}
}
