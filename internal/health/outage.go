package health

import (
	"fmt"
	"math"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

// minOutageDays of two-site writes leave the time to order and install drives.
const minOutageDays = 7

// estimateTwoSiteWrites returns the bytes that clients can write without the absent site, or without any one site if
// all are present. In an outage, dayCount is the time until the fuller live site is full, if its two-site extents keep
// growing at their mean rate. It is nil until those extents have had the time to be sealed, and if there are none.
func (s *Snapshot) estimateTwoSiteWrites() (byteCount uint64, dayCount *float64) {
	geometry, err := erasure.TwoSiteGeometry(s.findIngestWidth(), 0)
	if s.Status == nil || err != nil {
		return 0, nil
	}
	outage := s.FindOutage()
	freeBytes := uint64(math.MaxUint64)
	for site, siteBytes := range s.sumClientBytes() {
		if !outage.ContainsSite(uint32(site)) {
			freeBytes = min(freeBytes, siteBytes)
		}
	}
	byteCount = freeBytes / uint64(geometry.Width()/cluster.SiteCount) * uint64(geometry.DataShards())
	var writtenBytes uint64 // In each live site.
	for _, class := range s.IterateClasses() {
		site, isExcluded := erasure.Geometry(class.Geometry).ExcludedSite()
		if isExcluded && outage.ContainsSite(uint32(site)) && class.State == clusterpb.Extent_SEALED {
			writtenBytes += countShardBytes(class) / 2
		}
	}
	// An extent is counted from its seal, on average half of extent_max_age after its writes.
	maxAge := cluster.Duration(s.Settings().ExtentMaxAgeMs)
	if duration := s.measureOutageDuration(outage); writtenBytes > 0 && duration >= 2*maxAge {
		dayCount = new(float64(freeBytes) / float64(writtenBytes) * (duration - maxAge/2).Hours() / 24)
	}
	return byteCount, dayCount
}

func (s *Snapshot) findIngestWidth() (width int) {
	for _, group := range s.Groups {
		if !cluster.IsWideGroup(group) {
			width = max(width, len(group.DriveIds))
		}
	}
	return width
}

// sumClientBytes returns, by site, the space that its online drives have beyond their reserves.
func (s *Snapshot) sumClientBytes() (byteCounts [cluster.SiteCount]uint64) {
	for nodeID, heartbeat := range s.heartbeats {
		for _, report := range heartbeat.GetDrives() {
			if s.IsDriveOnline(report.Id) {
				reserveBytes := uint64(drive.ComputeDefaultReserve(int64(report.CapacityBytes), drive.ClassClient))
				byteCounts[s.Nodes[nodeID].GetSite()] += report.AvailableBytes - min(reserveBytes, report.AvailableBytes)
			}
		}
	}
	return byteCounts
}

// measureOutageDuration returns the time since the last of the absent site's down nodes went down, or zero.
func (s *Snapshot) measureOutageDuration(outage cluster.Outage) time.Duration {
	var startMs int64
	for _, node := range s.Nodes {
		if outage.ContainsSite(node.Site) {
			startMs = max(startMs, node.DownSinceMs)
		}
	}
	if startMs == 0 {
		return 0
	}
	return s.Now.Sub(time.UnixMilli(startMs))
}

func formatOutageDays(capacity adminapi.Capacity) string {
	if capacity.TwoSiteWriteDays == nil {
		return ""
	}
	return fmt.Sprintf(", which have space for %.1f more days of such writes", *capacity.TwoSiteWriteDays)
}

func (s *Snapshot) addOutageFindings(findings *findingList, capacity adminapi.Capacity) {
	if dayCount := capacity.TwoSiteWriteDays; dayCount != nil {
		findings.addIf(*dayCount < minOutageDays, outageSpaceLow, "%.1f days", *dayCount)
	}
	outage := s.FindOutage()
	var extentCount, garbageBytes uint64
	for _, class := range s.IterateClasses() {
		_, isPermitted := outage.ChooseOutputGeometry(erasure.Geometry(class.Geometry))
		if !isPermitted && cluster.IsSealedData(class) && cluster.IsUrgent(class.RepackReason) && class.GarbageBytes > 0 {
			extentCount += class.ExtentCount
			garbageBytes += class.GarbageBytes
		}
	}
	findings.addIf(extentCount > 0, rewritesWaiting, "%d extents with %d bytes of deleted objects", extentCount, garbageBytes)
}
