package reader

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// absenceConfirmationDelay lets a straggler finish: a record can be read before its last unit is written.
	absenceConfirmationDelay = 2 * time.Second
	// maxSealWait bounds the further delay of a report on an open extent.
	maxSealWait     = 7 * time.Second
	maxSuspectCount = 1024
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
	ctx, cancel := context.WithTimeout(d.reader.ctx, absenceConfirmationDelay+maxSealWait+2*readTimeout)
	defer cancel()
	isAbsent := func() bool {
		states, err := d.reader.config.Drives.Verify(ctx, drive.ClassRepair, shard, blocks.Start, blocks.Count())
		return err == nil && !states.AllValid()
	}
	// A backfill may end between the first check and the read of the row.
	if timing.Sleep(ctx, absenceConfirmationDelay) && isAbsent() && !d.isAwaitingBackfill(ctx, shard, blocks) && isAbsent() {
		d.report(shard.ExtentID, erasure.SlotSetOf(shard.Slot))
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.suspects, shard)
}

// isAwaitingBackfill reports whether the writer has skipped blocks. A report would make their backfill read the whole
// file. Only a seal records that, and a writer seals soon after a skipped drive answers again.
func (d *damageReporter) isAwaitingBackfill(ctx context.Context, shard drive.Shard, blocks format.BlockRange) bool {
	ctx, cancel := context.WithTimeout(ctx, maxSealWait)
	defer cancel()
	for d.reader.config.Source.Map().Supports(release.SkippedShards) {
		row, err := d.reader.config.Table.GetExtent(ctx, shard.ExtentID)
		if err != nil {
			return false
		}
		if row.State != clusterpb.Extent_OPEN || row.HasProvisionalSeal || row.MissingSlots().Contains(shard.Slot) {
			prefixCount := row.CountAcknowledgedBlocks(shard.Slot)
			return prefixCount > 0 && blocks.Start >= prefixCount
		}
		if !timing.Sleep(ctx, absenceConfirmationDelay) {
			break
		}
	}
	return false
}
