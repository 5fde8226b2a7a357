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
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/rpc"
)

// target is a validated repairpb.Target.
type target struct {
	*repairpb.Target
	service  *Service
	drives   *drive.Client // It has the extent's margin.
	site     int           // Of this node.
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
	clusterMap := s.config.Source.Map()
	t.drives, t.site = s.drives, int(clusterMap.Nodes[s.config.Transport.NodeID()].GetSite())
	if t.Priority != copyPriority && clusterMap.Supports(release.BackgroundOrder) {
		minRate := max(t.MinBytesPerSecond, minRebuildBytesPerSecond)
		if t.Priority <= 0 {
			minRate = max(minRate, minZeroMarginBytesPerSecond)
		}
		t.drives = s.drives.WithMargin(int(t.Priority)).WithMinRate(minRate)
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
		// The minimum rate is that of the result, and applies to each site.
		drives := t.drives.WithMinRate(t.drives.MinRate() * uint64(slots.InSite(erasure.SlotSite(slot)).Count()))
		readers.Go(func() {
			var latency time.Duration
			buffers[slot], latency = t.readSource(ctx, drives, slot, firstBlock, blockCount)
			latenciesMs[slot] = uint32(latency.Milliseconds())
		})
	}
	readers.Wait()
	return buffers, latenciesMs
}

func (t *target) readSource(ctx context.Context, drives *drive.Client, slot int, firstBlock, blockCount uint32) (*buffer.Buffer, time.Duration) {
	blocks, states, latency, err := readShard(ctx, drives, t.class, t.locateShard(slot), firstBlock, blockCount)
	if err == nil && !states.AllValid() {
		blocks.Release()
		t.service.config.Table.ReportDamage(t.ExtentId, erasure.SlotSetOf(slot))
		return nil, latency
	}
	return blocks, latency
}

// readShard returns blocks with their states, and the latency of the read without its wait for this node's link.
func readShard(ctx context.Context, drives *drive.Client, class drive.Class, shard drive.Shard, firstBlock, blockCount uint32) (*buffer.Buffer, drive.BlockStates, time.Duration, error) {
	drives, err := drives.WaitForLink(ctx, time.Now(), class, rpc.Receive, shard, blockCount)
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
func readBlocks(ctx context.Context, drives *drive.Client, class drive.Class, shard drive.Shard, firstBlock uint32, blocks []byte) (drive.BlockStates, time.Duration, error) {
	read, states, latency, err := readShard(ctx, drives, class, shard, firstBlock, uint32(len(blocks)/drive.BlockSize))
	if err == nil {
		copy(blocks, read.Bytes)
		read.Release()
	}
	return states, latency, err
}

// countInterSiteBytes records that each of slots sent byteCount bytes to this node.
func (t *target) countInterSiteBytes(slots erasure.SlotSet, byteCount int) {
	t.service.metrics.interSiteBytes.Add(float64(slots.OutsideSite(t.site).Count() * byteCount))
}
