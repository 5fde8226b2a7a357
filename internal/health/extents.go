package health

import (
	"iter"
	"maps"
	"slices"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

// IterateClasses yields every extent class with its group.
func (s *Snapshot) IterateClasses() iter.Seq2[*clusterpb.Group, *clusterpb.ExtentClass] {
	return func(yield func(*clusterpb.Group, *clusterpb.ExtentClass) bool) {
		for _, group := range s.Groups {
			for _, class := range s.summaries[group.Id].GetClasses() {
				if !yield(group, class) {
					return
				}
			}
		}
	}
}

func countSlotBytes(class *clusterpb.ExtentClass) uint64 { return class.BlockCount * drive.BlockSize }

func countDataBytes(class *clusterpb.ExtentClass) uint64 {
	return countSlotBytes(class) * uint64(erasure.Geometry(class.Geometry).DataShards())
}

func countShardBytes(class *clusterpb.ExtentClass) uint64 {
	if class.BlockCount == 0 {
		return 0
	}
	return countSlotBytes(class) * uint64(erasure.Geometry(class.Geometry).Slots().Count())
}

func (s *Snapshot) describeRedundancy() adminapi.Redundancy {
	redundancy := adminapi.Redundancy{GroupCount: len(s.Groups), Codes: []string{}, AbandonedExtents: s.Status.GetAbandonedExtentCount()}
	if len(s.Groups) > 0 {
		redundancy.MinimumMargin, redundancy.MinimumSiteMargin = erasure.MaxWidth, erasure.MaxWidth
	}
	histogram := map[int]adminapi.MarginCount{}
	for _, group := range s.Groups {
		summary := s.summaries[group.Id]
		layout := NewGroupLayout(s.Map, group)
		geometry := erasure.DefaultGeometry(len(group.DriveIds))
		if index, found := slices.BinarySearch(redundancy.Codes, geometry.String()); !found {
			redundancy.Codes = slices.Insert(redundancy.Codes, index, geometry.String())
			redundancy.FullMargins = slices.Insert(redundancy.FullMargins, index, geometry.Margin(geometry.Slots()))
		}
		if schedule.IsGroupWritable(s.Map, group) {
			redundancy.WritableGroups++
		}
		if group.State == clusterpb.Group_FENCING {
			redundancy.FencingGroups++
		}
		redundancy.MinimumMargin = min(redundancy.MinimumMargin, layout.computeGroupMargin(summary))
		for site := range cluster.SiteCount {
			redundancy.MinimumSiteMargin = min(redundancy.MinimumSiteMargin, layout.withoutSite(site).computeGroupMargin(summary))
		}
		for _, class := range summary.GetClasses() {
			if !cluster.IsSealedData(class) {
				continue
			}
			margin := layout.ComputeExtentMargin(erasure.Geometry(class.Geometry), class.MissingSlots())
			bar := histogram[margin]
			histogram[margin] = adminapi.MarginCount{Margin: margin, ExtentCount: bar.ExtentCount + class.ExtentCount, DataBytes: bar.DataBytes + countDataBytes(class)}
			if _, isTwoSite := erasure.Geometry(class.Geometry).ExcludedSite(); isTwoSite && !class.IsRecovery {
				redundancy.TwoSiteExtents += class.ExtentCount
				if class.RepackReason < clusterpb.RepackReason_PACK {
					redundancy.UnmeasuredTwoSiteExtents += class.ExtentCount
				}
			}
		}
	}
	redundancy.Histogram = slices.AppendSeq([]adminapi.MarginCount{}, maps.Values(histogram))
	slices.SortFunc(redundancy.Histogram, func(a, b adminapi.MarginCount) int { return a.Margin - b.Margin })
	return redundancy
}

func (s *Snapshot) describeCapacity(sites []adminapi.SiteStatus) adminapi.Capacity {
	var capacity adminapi.Capacity
	for _, site := range sites {
		capacity.TotalBytes += site.CapacityBytes
		capacity.AvailableBytes += site.AvailableBytes
		capacity.ShardBytes += site.ShardBytes
	}
	for _, class := range s.IterateClasses() {
		if class.IsRecovery {
			capacity.RecoveryExtents += class.ExtentCount
			capacity.RecoveryBytes += countShardBytes(class)
			continue
		}
		switch class.State {
		case clusterpb.Extent_OPEN:
			capacity.OpenExtents += class.ExtentCount
		case clusterpb.Extent_QUARANTINED:
			capacity.QuarantinedExtents += class.ExtentCount
			capacity.QuarantinedBytes += countShardBytes(class)
		case clusterpb.Extent_SEALED:
			recordBytes := countDataBytes(class)
			if class.RepackReason != clusterpb.RepackReason_UNASSESSED {
				recordBytes = min(recordBytes, class.RecordBytes)
			}
			garbageBytes := min(class.GarbageBytes, recordBytes)
			capacity.SealedExtents += class.ExtentCount
			capacity.GarbageBytes += garbageBytes
			capacity.LiveBytes += recordBytes - garbageBytes
			capacity.PaddingBytes += countDataBytes(class) - recordBytes
			capacity.ParityBytes += countShardBytes(class) - countDataBytes(class)
			// The collector gives a two-site extent its repack reason only once no gateway holds an extent of its epoch.
			if _, isTwoSite := erasure.Geometry(class.Geometry).ExcludedSite(); isTwoSite && cluster.IsSealedData(class) && class.RepackReason < clusterpb.RepackReason_PACK {
				capacity.RepackBacklogBytes += recordBytes - garbageBytes
				capacity.RepackBacklogExtents += class.ExtentCount
			}
		}
	}
	for _, summary := range s.summaries {
		byteCount, extentCount := cluster.CountRepackBacklog(summary)
		capacity.RepackBacklogBytes += byteCount
		capacity.RepackBacklogExtents += extentCount
	}
	capacity.RepackOverdue = slices.ContainsFunc(s.Status.GetOverdueWork(), func(work *controlpb.OverdueWork) bool { return work.Kind == controlpb.OverdueWork_REWRITE })
	// The drives report less than the table holds while shards are missing or offline.
	tableBytes := capacity.LiveBytes + capacity.PaddingBytes + capacity.GarbageBytes + capacity.ParityBytes + capacity.QuarantinedBytes + capacity.RecoveryBytes
	capacity.ShardBytes = max(capacity.ShardBytes, tableBytes)
	capacity.OpenBytes = capacity.ShardBytes - tableBytes
	return capacity
}

// describeRepair counts the missing shards, and those of failed and removed drives.
func (s *Snapshot) describeRepair() adminapi.Progress {
	progress := adminapi.Progress{BytesPerSecond: s.Status.GetRepairRate() * drive.BlockSize}
	for _, group := range s.Groups {
		usable, extentCount := cluster.SelectSlots(group, s.IsDriveUsable), progress.BacklogExtents
		for _, class := range s.summaries[group.Id].GetClasses() {
			if !cluster.IsRebuiltByRepair(class) {
				continue
			}
			if lost := erasure.Geometry(class.Geometry).Slots().Subtract(usable.Subtract(class.UnrepairedSlots())); !lost.IsEmpty() {
				progress.BacklogBytes += countSlotBytes(class) * uint64(lost.Count())
				progress.BacklogExtents += class.ExtentCount
			}
		}
		if progress.BacklogExtents > extentCount {
			progress.GroupCount++
		}
		progress.CompletedBytes += s.summaries[group.Id].GetRepairedBlocks() * drive.BlockSize
	}
	return estimateCompletion(progress, s.Status.GetPartialProgress().GetRepairedBlocks())
}

// describeMoves counts the moves in progress, and the slots of draining drives that await one.
func (s *Snapshot) describeMoves() adminapi.Progress {
	progress := adminapi.Progress{BytesPerSecond: s.Status.GetCopyRate() * drive.BlockSize}
	for _, group := range s.Groups {
		progress.CompletedBytes += s.summaries[group.Id].GetCopiedBlocks() * drive.BlockSize
		leaving := cluster.SelectSlots(group, func(driveID uint64) bool { return schedule.IsDriveDraining(s.Map, driveID) })
		if group.Move != nil {
			leaving = leaving.With(int(group.Move.Slot))
		}
		if !leaving.IsEmpty() {
			progress.GroupCount++
		}
		for _, class := range s.summaries[group.Id].GetClasses() {
			uncopied := leaving
			if group.Move != nil && class.CopiedMoveId == group.Move.Id {
				uncopied = uncopied.Without(int(group.Move.Slot))
			}
			if cluster.IsRebuiltByRepair(class) && !uncopied.IsEmpty() {
				progress.BacklogBytes += countSlotBytes(class) * uint64(uncopied.Intersect(erasure.Geometry(class.Geometry).Slots()).Count())
				progress.BacklogExtents += class.ExtentCount
			}
		}
	}
	return estimateCompletion(progress, s.Status.GetPartialProgress().GetCopiedBlocks())
}

// estimateCompletion counts the blocks of the running tasks as completed. A heartbeat can precede the end of its tasks.
func estimateCompletion(progress adminapi.Progress, partialBlocks uint64) adminapi.Progress {
	if partialBytes := partialBlocks * drive.BlockSize; partialBytes < progress.BacklogBytes {
		progress.BacklogBytes -= partialBytes
		progress.CompletedBytes += partialBytes
	}
	if progress.BytesPerSecond > 0 {
		progress.ETASeconds = float64(progress.BacklogBytes) / progress.BytesPerSecond
	}
	return progress
}

func (s *Snapshot) describeScrub() adminapi.ScrubStatus {
	scrub := adminapi.ScrubStatus{
		BytesPerSecond: s.Status.GetScrubRate() * drive.BlockSize,
		PeriodSeconds:  cluster.Duration(s.Settings().ScrubPeriodMs).Seconds(),
	}
	for _, class := range s.IterateClasses() {
		if cluster.IsSealedData(class) {
			scrub.TotalBytes += countShardBytes(class)
		}
	}
	for _, summary := range s.summaries {
		scrub.CompletedBytes += summary.ScrubbedBlocks * drive.BlockSize
	}
	if oldestMs := s.Status.GetOldestScrubMs(); oldestMs != 0 {
		scrub.OldestSeconds = max(0, s.Now.Sub(adminapi.ConvertTime(oldestMs)).Seconds())
		scrub.RequestPending = oldestMs <= s.Header.ScrubRequestedMs
	}
	if scrub.BytesPerSecond > 0 {
		scrub.PassSeconds = float64(scrub.TotalBytes) / scrub.BytesPerSecond
	}
	return scrub
}
