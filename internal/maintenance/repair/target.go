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
	"github.com/tristore/tristore/internal/rpc"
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
		readers.Go(func() {
			var latency time.Duration
			buffers[slot], latency = t.readSource(ctx, slot, firstBlock, blockCount)
			latenciesMs[slot] = uint32(latency.Milliseconds())
		})
	}
	readers.Wait()
	return buffers, latenciesMs
}

func (t *target) readSource(ctx context.Context, slot int, firstBlock, blockCount uint32) (*buffer.Buffer, time.Duration) {
	blocks, states, latency, err := t.service.readShard(ctx, t.class, t.locateShard(slot), firstBlock, blockCount)
	if err == nil && !states.AllValid() {
		blocks.Release()
		t.service.config.Table.ReportDamage(t.ExtentId, erasure.SlotSetOf(slot))
		return nil, latency
	}
	return blocks, latency
}

// readShard reads blocks with their states.
// readShard also returns the latency of the read, without its wait for this node's link.
func (s *Service) readShard(ctx context.Context, class drive.Class, shard drive.Shard, firstBlock, blockCount uint32) (*buffer.Buffer, drive.BlockStates, time.Duration, error) {
	drives, err := s.drives.WaitForLink(ctx, time.Now(), class, rpc.Receive, shard, blockCount)
	if err != nil {
		return nil, nil, 0, err
	}
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	blocks, states, err := drives.ReadAvailable(ctx, class, shard, firstBlock, blockCount)
	return blocks, states, time.Since(startTime), err
}

// readBlocks fills blocks from shard, and returns their states and the latency of readShard.
func (s *Service) readBlocks(ctx context.Context, class drive.Class, shard drive.Shard, firstBlock uint32, blocks []byte) (drive.BlockStates, time.Duration, error) {
	read, states, latency, err := s.readShard(ctx, class, shard, firstBlock, uint32(len(blocks)/drive.BlockSize))
	if err == nil {
		copy(blocks, read.Bytes)
		read.Release()
	}
	return states, latency, err
}
