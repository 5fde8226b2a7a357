package repair

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/maintenance/repair/repairpb"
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

// readSources reads the same blocks from slots in parallel. The results are indexed by slot. The buffer is nil for
// a drive that did not answer or has an invalid block. The latter is reported to control.
func (t *target) readSources(ctx context.Context, slots erasure.SlotSet, firstBlock, blockCount uint32) (buffers []*buffer.Buffer, latenciesMs []uint32) {
	buffers = make([]*buffer.Buffer, t.geometry.Width())
	latenciesMs = make([]uint32, t.geometry.Width())
	var readers sync.WaitGroup
	for slot := range slots.Intersect(t.online).All() {
		t.service.drives.WaitForPacer(ctx, t.class, blockCount)
		if ctx.Err() != nil {
			break
		}
		readers.Go(func() {
			startTime := time.Now()
			buffers[slot] = t.readSource(ctx, slot, firstBlock, blockCount)
			latenciesMs[slot] = uint32(time.Since(startTime).Milliseconds())
		})
	}
	readers.Wait()
	return buffers, latenciesMs
}

func (t *target) readSource(ctx context.Context, slot int, firstBlock, blockCount uint32) *buffer.Buffer {
	blocks, states, err := t.service.readShard(ctx, t.class, t.locateShard(slot), firstBlock, blockCount)
	if err == nil && !states.AllValid() {
		blocks.Release()
		t.service.config.Table.ReportDamage(t.ExtentId, erasure.SlotSetOf(slot))
		return nil
	}
	return blocks
}

// readShard reads blocks with their states.
func (s *Service) readShard(ctx context.Context, class drive.Class, shard drive.Shard, firstBlock, blockCount uint32) (*buffer.Buffer, drive.BlockStates, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return s.drives.ReadAvailable(ctx, class, shard, firstBlock, blockCount)
}

// readBlocks fills blocks from shard, and returns their states.
func (s *Service) readBlocks(ctx context.Context, class drive.Class, shard drive.Shard, firstBlock uint32, blocks []byte) (drive.BlockStates, error) {
	read, states, err := s.readShard(ctx, class, shard, firstBlock, uint32(len(blocks)/drive.BlockSize))
	if err == nil {
		copy(blocks, read.Bytes)
		read.Release()
	}
	return states, err
}
