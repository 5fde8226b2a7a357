package rebuild

import (
	"context"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/health"
)

// progress describes the extents, given the drives that the scenario has made unavailable.
type progress struct {
	hasData                  map[uint32]bool // By group ID; only sealed extents of objects count.
	extentCount, storedBytes uint64
	deletedSlotCount         int
	// pendingBytes are the shards in the slots of deleted drives that can be rebuilt while the third site is stopped.
	pendingBytes uint64
	// decodedBytes counts them once for each extent, because those share their source reads.
	decodedBytes uint64
	// fencedExtentCount is the number of open extents in groups with a deleted drive.
	fencedExtentCount uint64
	// pendingBytesByMargin divides pendingBytes by the margin of their extents.
	pendingBytesByMargin map[int]uint64
	largestSlotBytes     uint64
	// tripleBytes holds, by drive ID, the bytes that rebuilds from triples read from it.
	tripleBytes map[uint64]uint64
	// estimatedSeconds is the cluster's own estimate of the remaining time.
	estimatedSeconds float64
}

func (p progress) sumPendingBytes(lowestMargin, highestMargin int) (byteCount uint64) {
	for margin := lowestMargin; margin <= highestMargin; margin++ {
		byteCount += p.pendingBytesByMargin[margin]
	}
	return byteCount
}

func (s *scenario) measureProgress(ctx context.Context, isDeleted map[uint64]bool) (progress, error) {
	status, err := s.Control.GetStatus(ctx)
	if err != nil {
		return progress{}, err
	}
	clusterMap, err := s.Control.WaitForMap(ctx, func(m *cluster.Map) bool { return m.Version >= status.MapVersion })
	if err != nil {
		return progress{}, err
	}
	for _, group := range clusterMap.Groups {
		if group.ModifiedVersion > status.MapVersion { // The summary lacks a replacement, whose slot would appear rebuilt.
			return s.measureProgress(ctx, isDeleted)
		}
	}
	p := progress{hasData: map[uint32]bool{}, pendingBytesByMargin: map[int]uint64{}, tripleBytes: map[uint64]uint64{}}
	p.estimatedSeconds = health.NewSnapshot(health.Evidence{Map: clusterMap, Status: status, Now: time.Now()}).DescribeStatus().Repair.ETASeconds
	for _, summary := range status.Groups {
		group := clusterMap.Groups[summary.GroupId]
		deleted := cluster.SelectSlots(group, func(driveID uint64) bool { return isDeleted[driveID] })
		p.deletedSlotCount += deleted.Count()
		if !deleted.IsEmpty() {
			p.largestSlotBytes = max(p.largestSlotBytes, cluster.CountSlotBlocks(summary)*drive.BlockSize)
		}
		for slot := range deleted.All() {
			for source := range erasure.DefaultGeometry(len(group.DriveIds)).LocalSources(slot).All() {
				p.tripleBytes[group.DriveIds[source]] += cluster.CountSlotBlocks(summary) * drive.BlockSize
			}
		}
		for _, class := range summary.Classes {
			if class.State == clusterpb.Extent_OPEN && !deleted.Union(class.MissingSlots()).IsEmpty() {
				p.fencedExtentCount += class.ExtentCount
			}
			if !cluster.IsSealedData(class) {
				continue
			}
			if !class.IsRecovery {
				p.hasData[summary.GroupId] = true
			}
			geometry := erasure.Geometry(class.Geometry)
			live := geometry.Slots()
			if s.timing != timingAllSites {
				live = live.OutsideSite(stoppedSite)
			}
			available := live.Subtract(deleted).Subtract(class.MissingSlots())
			p.extentCount += class.ExtentCount
			p.storedBytes += class.BlockCount * uint64(geometry.Slots().Count()) * drive.BlockSize
			if margin := geometry.Margin(available); margin >= 0 {
				p.addLostShards(class, live.Subtract(available).Intersect(deleted.Union(group.RebuildingSlots())), margin)
			}
		}
	}
	return p, nil
}

func (p *progress) addLostShards(class *clusterpb.ExtentClass, lost erasure.SlotSet, margin int) {
	shardBytes := class.BlockCount * drive.BlockSize
	if slotCount := uint64(lost.Count()); slotCount > 0 {
		p.pendingBytes += shardBytes * slotCount
		p.pendingBytesByMargin[margin] += shardBytes * slotCount
		p.decodedBytes += shardBytes
	}
}

func (p progress) countEmptyGroups(clusterMap *cluster.Map, isSelected func(*clusterpb.Group) bool) (emptyCount int) {
	for _, group := range clusterMap.Groups {
		if isSelected(group) && !p.hasData[group.Id] {
			emptyCount++
		}
	}
	return emptyCount
}
