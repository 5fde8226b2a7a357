package reader

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// absenceConfirmationDelay lets a straggler finish: a record can be read before its last unit is written.
	absenceConfirmationDelay = 2 * time.Second
	maxSuspectCount          = 1024
)

// damageReporter queues the repair of the shards that reads found damaged.
type damageReporter struct {
	reader *Reader

	mutex    sync.Mutex
	suspects map[drive.Shard]struct{} // Awaiting confirmation.
}

func (d *damageReporter) report(extentID uint64, slots erasure.SlotSet) {
	if !slots.IsEmpty() {
		d.reader.metrics.damagedShards.Add(float64(slots.Count()))
		d.reader.config.Table.ReportDamage(extentID, slots)
	}
}

// reportReadError reports a corrupt shard at once, and an absent one if it stays absent.
func (d *damageReporter) reportReadError(shard drive.Shard, blocks format.BlockRange, err error) {
	if errors.Is(err, drive.ErrCorrupt) {
		d.report(shard.ExtentID, erasure.SlotSetOf(shard.Slot))
	}
	if !errors.Is(err, drive.ErrAbsent) {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if _, isSuspected := d.suspects[shard]; !isSuspected && len(d.suspects) < maxSuspectCount {
		d.suspects[shard] = struct{}{}
		go d.confirmAbsence(shard, blocks)
	}
}

func (d *damageReporter) confirmAbsence(shard drive.Shard, blocks format.BlockRange) {
	ctx, cancel := context.WithTimeout(d.reader.ctx, absenceConfirmationDelay+readTimeout)
	defer cancel()
	if timing.Sleep(ctx, absenceConfirmationDelay) {
		states, err := d.reader.config.Drives.Verify(ctx, drive.ClassRepair, shard, blocks.Start, blocks.Count())
		if err == nil && !states.AllValid() {
			d.report(shard.ExtentID, erasure.SlotSetOf(shard.Slot))
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.suspects, shard)
}
