package rewrite

import (
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

// minClientPercent of a site's capacity is the space that re-encoding leaves to clients while its inputs await their deletion.
const minClientPercent = 15

// SiteSpace describes the working drives of a site.
type SiteSpace struct {
	CapacityBytes, ClientBytes uint64 // ClientBytes is what clients can still write.
}

// AddDrive accounts for the drive of report.
func (s *SiteSpace) AddDrive(report *clusterpb.DriveReport) {
	reserveBytes := uint64(drive.ComputeDefaultReserve(int64(report.CapacityBytes), drive.ClassClient))
	s.CapacityBytes += report.CapacityBytes
	s.ClientBytes += report.AvailableBytes - min(reserveBytes, report.AvailableBytes)
}

func (s SiteSpace) isLow() bool { return 100*s.ClientBytes < minClientPercent*s.CapacityBytes }

// isReencodingDeferred reports whether a site is low on space, and has more of it in rewritten two-site extents than is left.
// An input keeps its space for quarantine_period, and already satisfies the durability rule. A fixed headroom would stop
// re-encoding for good in a site that only re-encoding can relieve.
func (q *Queue) isReencodingDeferred(view View) bool {
	if !slices.ContainsFunc(view.Space[:], SiteSpace.isLow) {
		return false
	}
	var heldBytes [cluster.SiteCount]uint64
	addInputs := func(geometry erasure.Geometry, blockCount uint64) {
		if _, hasTwoSites := geometry.ExcludedSite(); hasTwoSites {
			for site := range heldBytes {
				heldBytes[site] += blockCount * drive.BlockSize * uint64(geometry.Slots().InSite(site).Count())
			}
		}
	}
	for _, summary := range view.Summaries {
		for _, class := range summary.Classes {
			if class.State == clusterpb.Extent_QUARANTINED && !class.IsRecovery {
				addInputs(erasure.Geometry(class.Geometry), class.BlockCount)
			}
		}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	for _, current := range q.leases {
		if now.Before(current.expiryTime) {
			addInputs(erasure.Geometry(current.geometry), uint64(current.blockCount))
		}
	}
	for site, space := range view.Space {
		if space.isLow() && heldBytes[site] > space.ClientBytes {
			return true
		}
	}
	return false
}
