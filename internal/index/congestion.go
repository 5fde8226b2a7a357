package index

import (
	"time"
)

// congestionMemory is how long a sign of congestion suspends optional requests.
const congestionMemory = 2 * time.Second

func (c *Client) recordCongestion() { c.lastCongestion.Store(new(time.Now())) }

func (c *Client) isCongested() bool {
	last := c.lastCongestion.Load()
	return last != nil && time.Since(*last) < congestionMemory
}
