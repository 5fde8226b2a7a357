package client

import (
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/timing"
)

const (
	hintFlushInterval = 2 * time.Second
	// maxPendingHints bounds the extents with unsent hints of each kind. Further hints are dropped.
	maxPendingHints = 16_384
)

// ReportDamage implements cluster.ExtentTable.
func (c *Client) ReportDamage(extentID uint64, slots erasure.SlotSet) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, found := c.damagedSlots[extentID]; found || len(c.damagedSlots) < maxPendingHints {
		c.damagedSlots[extentID] = c.damagedSlots[extentID].Union(slots)
	}
}

// ReportGarbage implements cluster.ExtentTable.
func (c *Client) ReportGarbage(released []*clusterpb.ExtentBytes) {
	if len(released) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range released {
		if _, found := c.garbageBytes[entry.ExtentId]; found || len(c.garbageBytes) < maxPendingHints {
			c.garbageBytes[entry.ExtentId] += entry.Bytes
		}
	}
}

func (c *Client) runHintFlushes() {
	for timing.Sleep(c.lifetime, hintFlushInterval) {
		hints := c.takeHints()
		if len(hints.Garbage)+len(hints.Damage) == 0 {
			continue
		}
		if _, err := c.execute(c.lifetime, &controlpb.Command{Operation: &controlpb.Command_Hints{Hints: hints}}); err != nil {
			c.logger.Debug("report garbage and damage", "error", err)
		}
	}
}

func (c *Client) takeHints() *controlpb.Hints {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hints := &controlpb.Hints{}
	for extentID, byteCount := range c.garbageBytes {
		hints.Garbage = append(hints.Garbage, &clusterpb.ExtentBytes{ExtentId: extentID, Bytes: byteCount})
	}
	for extentID, slots := range c.damagedSlots {
		damage := &controlpb.Damage{ExtentId: extentID}
		damage.SetSlots(slots)
		hints.Damage = append(hints.Damage, damage)
	}
	clear(c.garbageBytes)
	clear(c.damagedSlots)
	return hints
}
