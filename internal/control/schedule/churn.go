package schedule

import (
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
)

const (
	// A cluster has churn for churnPeriodMs after a slot has lost churnFraction of the mean drive's load within that time.
	churnPeriodMs = 3_600_000
	churnFraction = 0.025
	// minChurnFill is the fill that counts as the load of emptier drives.
	minChurnFill = 0.1
)

// slotPeak is the largest recent size of a group's slots.
type slotPeak struct {
	byteCount uint64
	timeMs    int64
}

// ChurnDetector tells PlanGrowth when the stored bytes fluctuate too much to guide rebalancing. The zero value is ready
// for use. It is not safe for concurrent use.
type ChurnDetector struct {
	peaks        map[uint32]slotPeak // By group.
	lastShrinkMs int64
}

// detectChurn records the sizes of the groups. It returns false if d is nil.
func (d *ChurnDetector) detectChurn(o *Observation) bool {
	if d == nil {
		return false
	}
	isRecent := func(timeMs int64) bool { return timeMs != 0 && timeMs <= o.NowMs && o.NowMs-timeMs < churnPeriodMs }
	peaks := make(map[uint32]slotPeak, len(o.Map.Groups))
	var storedBytes, capacityBytes, driveCount float64
	var maxLostBytes uint64
	for groupID, group := range o.Map.Groups {
		peak, slotBytes := d.peaks[groupID], cluster.CountSlotBlocks(o.Summaries[groupID])*drive.BlockSize
		if slotBytes >= peak.byteCount || !isRecent(peak.timeMs) {
			peak = slotPeak{slotBytes, o.NowMs}
		}
		peaks[groupID] = peak
		maxLostBytes = max(maxLostBytes, peak.byteCount-slotBytes)
		storedBytes += float64(slotBytes) * float64(len(group.DriveIds))
	}
	for _, entity := range o.Map.Drives {
		if o.Map.IsDriveUsable(entity.Id) {
			capacityBytes += float64(entity.CapacityBytes)
			driveCount++
		}
	}
	d.peaks = peaks
	if float64(maxLostBytes)*driveCount > churnFraction*max(storedBytes, minChurnFill*capacityBytes) {
		d.peaks, d.lastShrinkMs = nil, o.NowMs
	}
	return isRecent(d.lastShrinkMs)
}
