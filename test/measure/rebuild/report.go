package rebuild

import (
	"cmp"
	"fmt"
	"log"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

// sample is the state of the repair at some time.
type sample struct {
	progress
	time time.Time
}

// timeline covers a repair, from the last sample before control replaced a drive to the first with all shards rebuilt.
type timeline []sample

func (t timeline) measureSeconds(until sample) float64 { return until.time.Sub(t[0].time).Seconds() }

// findPeak returns the sample with the largest backlog. Seals of open extents add to it after the start.
func (t timeline) findPeak() sample {
	return slices.MaxFunc(t, func(a, b sample) int { return cmp.Compare(a.pendingBytes, b.pendingBytes) })
}

// findShare returns the first sample at which that share of the backlog is rebuilt.
func (t timeline) findShare(share float64) sample {
	peak := t.findPeak()
	return t[slices.IndexFunc(t, func(s sample) bool {
		return !s.time.Before(peak.time) && float64(s.pendingBytes) <= (1-share)*float64(peak.pendingBytes)
	})]
}

// logMargins compares the time in which each margin disappears with the time that its shards need at the mean rate.
func (t timeline) logMargins() {
	peak := t.findPeak()
	lowestMargin := slices.Min(append(slices.Collect(maps.Keys(peak.pendingBytesByMargin)), math.MaxInt))
	var entries []string
	for _, margin := range slices.Sorted(maps.Keys(peak.pendingBytesByMargin)) {
		end := t[slices.IndexFunc(t, func(s sample) bool { return !s.time.Before(peak.time) && s.sumPendingBytes(lowestMargin, margin) == 0 })]
		neededSeconds := t.measureSeconds(t[len(t)-1]) * float64(peak.sumPendingBytes(lowestMargin, margin)) / float64(peak.pendingBytes)
		entries = append(entries, fmt.Sprintf("%d:%.1f:%.1f", margin, t.measureSeconds(end), neededSeconds))
	}
	log.Printf("margin:seconds until no extent has it:seconds that their share of the backlog needs: %v", entries)
}

// logEstimates compares the estimate of 'admin progress' with the time that really remained.
func (t timeline) logEstimates() {
	var entries []string
	for _, share := range []float64{0.1, 0.3, 0.5} {
		s := t.findShare(share)
		entries = append(entries, fmt.Sprintf("%.0f%%:%.1f:%.1f", 100*share, s.estimatedSeconds, t[len(t)-1].time.Sub(s.time).Seconds()))
	}
	log.Printf("share rebuilt:estimated seconds:actual seconds: %v", entries)
}

// logTraffic reports the growth of the metrics during the repair.
func logTraffic(growth map[string]float64) {
	var repairReadBytes float64
	var entries []string
	for class := drive.ClassRepairCritical; class <= drive.ClassMove; class++ {
		readBytes := growth[fmt.Sprintf(`tristore_drive_bytes_total{class=%q,direction="read"}`, class)]
		writtenBytes := growth[fmt.Sprintf(`tristore_drive_bytes_total{class=%q,direction="write"}`, class)]
		if class <= drive.ClassRepair {
			repairReadBytes += readBytes
		}
		if readBytes+writtenBytes > 0 {
			entries = append(entries, fmt.Sprintf("%v:%.0f:%.0f", class, readBytes/1e6, writtenBytes/1e6))
		}
	}
	log.Printf("class:MB read:MB written: %v", entries)
	log.Printf("per byte written: %.2f bytes read, %.2f between sites; %.0f failed attempts", repairReadBytes/growth[writtenBytesMetric],
		growth["tristore_repair_inter_site_bytes_total"]/growth[writtenBytesMetric], growth["tristore_repair_failures_total"])
}

// logRoofline reports the rates at which the drives and the links would always be busy. Each MiB costs one synced write, and
// two reads or, without a site, k reads that the shards of an extent share. No destination exceeds its own drive's rate.
func (s *scenario) logRoofline(initial progress) {
	const windowBytes = 1 << 20
	siteCount, readCount := erasure.SiteCount, 2.0
	if s.timing != timingAllSites {
		siteCount--
		readCount = float64(initial.decodedBytes) / float64(initial.pendingBytes) * float64(erasure.DefaultGeometry(cmp.Or(s.repackWidth, s.width)).DataShards())
	}
	nodeCount := float64(siteCount * s.NodesPerSite)
	if s.diskSlowdown > 0 {
		speed := s.computeDiskSpeed()
		driveRate := windowBytes / (speed.SeekTime.Seconds() + windowBytes/float64(speed.BytesPerSecond))
		log.Printf("roofline: all drives allow %.1f MB/s, and the destination of the largest slot %.1f MB/s",
			driveRate*(nodeCount*float64(s.DrivesPerNode)-float64(s.failedDriveCount))/(1+readCount)/1e6,
			driveRate*float64(initial.pendingBytes)/float64(initial.largestSlotBytes)/1e6)
		if s.timing == timingAllSites {
			busiestBytes := slices.Max(append(slices.Collect(maps.Values(initial.tripleBytes)), 1))
			log.Printf("roofline: the busiest source allows %.1f MB/s", driveRate*float64(initial.pendingBytes)/float64(busiestBytes)/1e6)
		}
	}
	if bandwidth := float64(*s.NodeBandwidth); bandwidth > 0 {
		log.Printf("roofline: the links allow %.1f MB/s", bandwidth*nodeCount/readCount/1e6)
	}
}

func (t timeline) logRate() {
	first, last, seconds := t.findShare(0.1), t.findShare(0.9), t.measureSeconds(t[len(t)-1])
	megabytes := float64(t.findPeak().pendingBytes) / 1e6
	log.Printf("rebuilt %.0f MB in %.1f s: %.1f MB/s; from 10%% to 90%% of the bytes: %.1f MB/s",
		megabytes, seconds, megabytes/seconds, float64(first.pendingBytes-last.pendingBytes)/1e6/last.time.Sub(first.time).Seconds())
}
