package placement

import (
	"math"

	"github.com/tristore/tristore/internal/erasure"
)

// Rebuild is the duration of a rebuild of full drives, and its rate on the busiest direction between two sites.
type Rebuild struct{ Seconds, InterSiteBytesPerSecond float64 }

// rebuildModel finds the resource that limits a rebuild: a drive, a machine's link, or an inter-site link.
type rebuildModel struct {
	Scenario
	geometry                        erasure.Geometry
	driveCount, machineCount        float64
	slotsPerDrive, largestSlotBytes float64
}

// computeRebuild takes the bytes of the busiest drive, of the busiest direction of a machine's link, and of that between two sites.
func (m rebuildModel) computeRebuild(driveBytes, linkBytes, interSiteBytes float64) Rebuild {
	seconds := driveBytes / m.RepairBytesPerSecond
	if m.LinkBytesPerSecond > 0 {
		seconds = max(seconds, linkBytes/m.LinkBytesPerSecond)
	}
	if m.InterSiteBytesPerSecond > 0 {
		seconds = max(seconds, interSiteBytes/m.InterSiteBytesPerSecond)
	}
	if seconds == 0 {
		return Rebuild{}
	}
	return Rebuild{seconds, interSiteBytes / seconds}
}

// estimateFromTriples describes lostCount drives of two sites, with all sites up. Each slot goes to its own drive, on the
// machines in turn. It is read from one drive in each other site, and a drive can be the source of several. Each source relays
// half of the windows, so the destination receives the slot once, and each source sends it once.
func (m rebuildModel) estimateFromTriples(lostCount int) Rebuild {
	if lostCount == 0 {
		return Rebuild{}
	}
	siteCount := float64(min(lostCount, SiteCount-1))
	slotCount := float64(lostCount) * m.slotsPerDrive
	lostBytes := float64(lostCount) * float64(m.DriveBytes)
	siteDriveCount := m.driveCount / SiteCount
	// The site without failures is a source of every slot.
	driveBytes := m.largestSlotBytes * min(estimateMaxLoad(slotCount, siteDriveCount), m.slotsPerDrive)
	slotsPerMachine := math.Ceil(slotCount / siteCount / (m.machineCount / SiteCount))
	linkBytes := m.largestSlotBytes * max(slotsPerMachine, estimateMaxLoad(slotCount, m.machineCount/SiteCount))
	return m.computeRebuild(driveBytes, linkBytes, lostBytes/2)
}

// estimateMaxLoad returns the median of the largest number of items in one bin, if the items fall into random bins.
func estimateMaxLoad(itemCount, binCount float64) float64 {
	mean := itemCount / binCount
	cumulative := 0.0
	for load := 0.0; load < itemCount; load++ {
		logFactorial, _ := math.Lgamma(load + 1)
		cumulative += math.Exp(load*math.Log(mean) - mean - logFactorial)
		if math.Pow(cumulative, binCount) >= 0.5 {
			return max(load, 1)
		}
	}
	return itemCount
}

// estimateInOutage describes lostCount drives of the two live sites. A group's lost slots together cost reads of k slots, spread
// over the survivors. Each slot takes one partial sum from the other site, and half of the secondary ones are sent back to it.
func (m rebuildModel) estimateInOutage(lostCount int) Rebuild {
	if lostCount == 0 {
		return Rebuild{}
	}
	const liveShare = (SiteCount - 1.0) / SiteCount
	lost, liveDriveCount := float64(lostCount), m.driveCount*liveShare
	memberProbability := float64(m.geometry.Width()) * liveShare / liveDriveCount
	decodedCount := (1 - math.Pow(1-memberProbability, lost)) / memberProbability
	interSiteCount := lost + max(lost-decodedCount, 0)/2
	transferredBytes := float64(m.DriveBytes) * (decodedCount*float64(m.geometry.DataShards()) + interSiteCount)
	return m.computeRebuild(
		max(m.largestSlotBytes, transferredBytes/max(1, liveDriveCount-lost)),
		max(2*m.largestSlotBytes, transferredBytes/(m.machineCount*liveShare)),
		float64(m.DriveBytes)*max(interSiteCount/2, 1),
	)
}

// estimateSite describes a site whose drives are all new. Every other drive is read once. Each live site sends
// half of its bytes to the other, and as many sums to the new site.
func (m rebuildModel) estimateSite() Rebuild {
	rawBytes := float64(m.DriveBytes) * m.driveCount
	return m.computeRebuild(float64(m.DriveBytes), rawBytes/m.machineCount, rawBytes/SiteCount/2)
}
