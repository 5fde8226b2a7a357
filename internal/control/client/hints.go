package client

import (
	"context"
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
		if err := c.FlushHints(c.lifetime); err != nil {
			c.logger.Debug("report garbage and damage", "error", err)
		}
	}
}

// FlushHints returns when control has all earlier reports of garbage and damage. After an error they are pending
// again. Control may then count garbage twice, which only causes an early measurement.
func (c *Client) FlushHints(ctx context.Context) error {
	select {
	case c.hintFlushToken <- struct{}{}:
		defer func() { <-c.hintFlushToken }()
	case <-ctx.Done():
		return ctx.Err()
	}
	hints := c.takeHints()
	if len(hints.Garbage)+len(hints.Damage) == 0 {
		return nil
	}
	_, err := c.execute(ctx, &controlpb.Command{Operation: &controlpb.Command_Hints{Hints: hints}})
	if err != nil {
		c.ReportGarbage(hints.Garbage)
		for _, damage := range hints.Damage {
			c.ReportDamage(damage.ExtentId, damage.Slots())
		}
	}
	return err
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
