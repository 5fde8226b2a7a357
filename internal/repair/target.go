package repair

import (
	"context"
	"fmt"
	"sync"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/repair/repairpb"
)

// target is a validated repairpb.Target.
type target struct {
	*repairpb.Target
	service  *Service
	geometry erasure.Geometry
	slot     int
	class    drive.Class
	online   erasure.SlotSet
}

func (s *Service) parseTarget(message *repairpb.Target) (*target, error) {
	t := &target{Target: message, service: s, geometry: erasure.Geometry(message.GetGeometry()), slot: int(message.GetSlot()), class: drive.Class(message.GetClass())}
	if err := t.geometry.Validate(); err != nil {
		return nil, err
	}
	if width := t.geometry.Width(); !t.geometry.Slots().Contains(t.slot) || len(t.DriveIds) != width || len(t.NodeIds) != width {
		return nil, fmt.Errorf("slot %d, %d drives and %d nodes do not fit geometry %v", t.slot, len(t.DriveIds), len(t.NodeIds), t.geometry)
	}
	for slot := range t.geometry.Slots().All() {
		if t.DriveIds[slot] != 0 {
			t.online = t.online.With(slot)
		}
	}
	return t, nil
}

func (t *target) locateShard(slot int) drive.Shard {
	return drive.Shard{Address: drive.Address{NodeID: t.NodeIds[slot], DriveID: t.DriveIds[slot]}, ExtentID: t.ExtentId, Slot: slot}
}

// sourceBlocks holds the same range of blocks from several slots. Its slices are indexed by slot.
type sourceBlocks struct {
	answered erasure.SlotSet
	complete erasure.SlotSet // All blocks are valid.
	shards   [][]byte
	states   []drive.BlockStates
	buffers  []*buffer.Buffer
}

// readSources reads from slots in parallel, and reports those with invalid blocks to control.
func (t *target) readSources(ctx context.Context, slots erasure.SlotSet, firstBlock, blockCount uint32) *sourceBlocks {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	width := t.geometry.Width()
	read := &sourceBlocks{shards: make([][]byte, width), states: make([]drive.BlockStates, width), buffers: make([]*buffer.Buffer, width)}
	var readers sync.WaitGroup
	for slot := range (slots & t.online).All() {
		readers.Go(func() {
			blocks, states, err := t.service.drives.ReadAvailable(ctx, t.class, t.locateShard(slot), firstBlock, blockCount)
			if err != nil {
				t.service.config.Logger.Debug("repair source did not answer", "error", err)
				return
			}
			read.buffers[slot], read.shards[slot], read.states[slot] = blocks, blocks.Bytes, states
		})
	}
	readers.Wait()
	for slot, states := range read.states {
		if states != nil {
			if read.answered = read.answered.With(slot); states.AllValid() {
				read.complete = read.complete.With(slot)
			}
		}
	}
	t.reportDamage(read.answered &^ read.complete)
	return read
}

func (t *target) reportDamage(slots erasure.SlotSet) {
	if slots != 0 {
		t.service.config.Table.ReportDamage(t.ExtentId, uint64(slots))
	}
}

func (b *sourceBlocks) release() {
	for _, blocks := range b.buffers {
		blocks.Release()
	}
}
