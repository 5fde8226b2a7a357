package main

import (
	"context"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

// progress describes the extents, given the drives that the scenario has made unavailable.
type progress struct {
	hasData                  map[uint32]bool // By group ID; only sealed extents of objects count.
	extentCount, storedBytes uint64
	deletedSlotCount         int
	// pendingBytes are the shards in the two live sites that are lost or missing, and can be rebuilt
	// before the third site returns.
	pendingBytes uint64
	// decodedBytes counts them once for each extent and site, because those share their source reads.
	decodedBytes uint64
	// fencedExtentCount is the number of open extents in groups with a deleted drive.
	fencedExtentCount uint64
	// marginCounts counts the three-site extents by margin. It assumes that the third site is stopped.
	marginCounts map[int]uint64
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
	p := progress{hasData: map[uint32]bool{}, marginCounts: map[int]uint64{}}
	for _, summary := range status.Groups {
		deleted := cluster.SelectSlots(clusterMap.Groups[summary.GroupId], func(driveID uint64) bool { return isDeleted[driveID] })
		p.deletedSlotCount += deleted.Count()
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
			live := geometry.Slots().OutsideSite(stoppedSite)
			available := live.Subtract(deleted).Subtract(class.MissingSlots())
			p.extentCount += class.ExtentCount
			p.storedBytes += class.BlockCount * uint64(geometry.Slots().Count()) * drive.BlockSize
			if geometry.Margin(available) >= 0 {
				p.pendingBytes += class.BlockCount * uint64(live.Subtract(available).Count()) * drive.BlockSize
				for site := range erasure.SiteCount {
					if !live.Subtract(available).InSite(site).IsEmpty() {
						p.decodedBytes += class.BlockCount * drive.BlockSize
					}
				}
			}
			if _, isTwoSite := geometry.ExcludedSite(); !isTwoSite {
				p.marginCounts[geometry.Margin(available)] += class.ExtentCount
			}
		}
	}
	return p, nil
}

func (p progress) countEmptyGroups(clusterMap *cluster.Map, isSelected func(*clusterpb.Group) bool) (emptyCount int) {
	for _, group := range clusterMap.Groups {
		if isSelected(group) && !p.hasData[group.Id] {
			emptyCount++
		}
	}
	return emptyCount
}
