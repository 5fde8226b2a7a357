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
	drives   *drive.Client // It has the extent's margin.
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
	t.drives = s.drives
	if t.Priority != copyPriority {
		t.drives = s.drives.WithMargin(int(t.Priority))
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
			buffers[slot], latenciesMs[slot] = t.readSource(ctx, slot, firstBlock, blockCount)
		})
	}
	readers.Wait()
	return buffers, latenciesMs
}

func (t *target) readSource(ctx context.Context, slot int, firstBlock, blockCount uint32) (blocks *buffer.Buffer, latencyMs uint32) {
	read, err := t.readShard(ctx, t.locateShard(slot), firstBlock, blockCount)
	switch {
	case err != nil:
	case read.states.AllValid():
		blocks = read.blocks
		t.checkCongestion(ctx, slot, firstBlock, blockCount, read.transferTime)
	default:
		read.blocks.Release()
		t.service.config.Table.ReportDamage(t.ExtentId, erasure.SlotSetOf(slot))
	}
	return blocks, uint32(read.latency.Milliseconds())
}

type shardRead struct {
	blocks *buffer.Buffer
	states drive.BlockStates
	// latency excludes the wait for this node's link, and transferTime also the time at the drive.
	latency, transferTime time.Duration
}

func (t *target) readShard(ctx context.Context, shard drive.Shard, firstBlock, blockCount uint32) (read shardRead, err error) {
	drives, err := t.drives.WaitForLink(ctx, time.Now(), t.class, rpc.Receive, shard, blockCount)
	if err != nil {
		return read, err
	}
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	read.blocks, read.states, read.transferTime, err = drives.ReadTimed(ctx, t.class, shard, firstBlock, blockCount)
	read.latency = time.Since(startTime)
	return read, err
}
