package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/test/harness"
)

const (
	writtenBytesMetric = "tristore_repair_written_bytes_total"

	preloadWorkload  = "put"
	stoppedSite      = 2
	progressInterval = 500 * time.Millisecond
	repairTimeout    = 5 * time.Minute
	// settleTime lets control notice the faults, so that both measured periods see the same outage.
	settleTime = 8 * time.Second
)

type scenario struct {
	options
	*harness.Cluster
	isDeleted map[uint64]bool
	samples   []sample
	// initialProgress precedes the repair.
	initialProgress progress
	// preloadKeys are the preload's objects of at most 1 MiB, in random order.
	preloadKeys      []string
	preloadReadCount int
}

// sample is the number of bytes that repair had read and written at some time.
type sample struct {
	time                    time.Time
	readBytes, writtenBytes float64
}

func newSample(totals map[string]float64) sample {
	current := sample{time: time.Now(), writtenBytes: totals[writtenBytesMetric]}
	for _, class := range []drive.Class{drive.ClassRepairCritical, drive.ClassRepairUrgent, drive.ClassRepair} {
		current.readBytes += totals[fmt.Sprintf(`tristore_drive_bytes_total{class=%q,direction="read"}`, class)]
	}
	return current
}

// logTimeline shows whether the drives are idle or reading while nothing is written.
func logTimeline(samples []sample, firstTime time.Time) {
	var entries []string
	for _, s := range samples {
		entries = append(entries, fmt.Sprintf("%.1f:%.0f:%.1f", s.time.Sub(firstTime).Seconds(), (s.readBytes-samples[0].readBytes)/1e6, s.writtenBytes/1e6))
	}
	log.Printf("second:MB read:MB written: %v", entries)
}

// logSteadyRate logs the rate between 10% and 90% of the bytes, which excludes the start and the tail.
func logSteadyRate(samples []sample) {
	findSample := func(share float64) sample {
		return samples[slices.IndexFunc(samples, func(s sample) bool { return s.writtenBytes >= share*samples[len(samples)-1].writtenBytes })]
	}
	if len(samples) > 0 {
		first, last := findSample(0.1), findSample(0.9)
		log.Printf("from 10%% to 90%% of the bytes: %.1f MB/s", (last.writtenBytes-first.writtenBytes)/1e6/last.time.Sub(first.time).Seconds())
	}
}

func (s *scenario) run(ctx context.Context) error {
	if err := s.preload(ctx); err != nil {
		return err
	}
	if s.diskSlowdown > 0 {
		if err := s.SetDiskSpeed(ctx, s.Describe().Nodes, s.computeDiskSpeed()); err != nil {
			return err
		}
	}
	if s.loadShare > 0 {
		capacity, err := s.measureCapacity(ctx)
		if err != nil {
			return err
		}
		s.putRate = s.loadShare * capacity
		log.Printf("the capacity is %.0f PUT/s; the load is %.0f", capacity, s.putRate)
	}
	defer func() { _ = s.signalStoppedSite(syscall.SIGKILL) }() // A stopped process ignores SIGTERM.
	var readBackErr error
	startRepair := func() error {
		if s.timing == timingAtOnce {
			return errors.Join(s.signalStoppedSite(syscall.SIGSTOP), s.deleteDrives())
		}
		return s.deleteDrives()
	}
	if s.timing == timingDeferred {
		if err := errors.Join(s.suspendRepair(ctx, time.Hour), s.signalStoppedSite(syscall.SIGSTOP), s.deleteDrives()); err != nil {
			return err
		}
		time.Sleep(settleTime)
		measured, err := s.runLoad(ctx)
		if err != nil {
			return err
		}
		if measured != nil {
			measured.logLatencies("outage without repair", time.Second, s.window)
		}
		if s.diskSlowdown == 0 {
			readBackErr = s.CheckReadBack(ctx, s.listNodes(false))
		}
		startRepair = func() error { return s.suspendRepair(ctx, 0) }
	}
	if err := s.measureRepair(ctx, startRepair); err != nil {
		return errors.Join(readBackErr, err)
	}
	if err := s.SetDiskSpeed(ctx, s.listNodes(false), drivefs.Speed{}); err != nil {
		return err
	}
	if readBackErr = errors.Join(readBackErr, s.CheckReadBack(ctx, s.listNodes(false))); readBackErr == nil {
		return nil
	}
	// Show whether the objects were lost, or only unreadable during the outage.
	if err := s.signalStoppedSite(syscall.SIGCONT); err != nil {
		return err
	}
	time.Sleep(4 * settleTime)
	return errors.Join(readBackErr, s.CheckReadBack(ctx, s.listNodes(false)))
}

// computeRoofline returns the rebuilt bytes per second if all live drives of two sites are always busy
// with one synced write of each MiB, and k reads of decodedShare of them.
func (s *scenario) computeRoofline(decodedShare float64) float64 {
	const windowBytes = 1 << 20
	speed := s.computeDiskSpeed()
	operationSeconds := speed.SeekTime.Seconds() + windowBytes/float64(speed.BytesPerSecond)
	operationCount := 1 + decodedShare*float64(erasure.DefaultGeometry(cmp.Or(s.repackWidth, s.width)).DataShards())
	return float64(2*s.NodesPerSite*s.DrivesPerNode-s.failedDriveCount) * windowBytes / (operationCount * operationSeconds)
}

// measureRepair calls start one second into a window of client load, and follows the repair to its end.
func (s *scenario) measureRepair(ctx context.Context, start func() error) error {
	var measured *loadResult
	var load errgroup.Group
	load.Go(func() (err error) {
		measured, err = s.runLoad(ctx)
		return err
	})
	time.Sleep(time.Second)
	err := start()
	var firstTime, endTime time.Time
	if err == nil {
		firstTime, endTime, err = s.followRepair(ctx)
	}
	if err := errors.Join(err, load.Wait()); err != nil {
		return err
	}
	totals, err := harness.SumMetrics(ctx, s.listNodes(false))
	if err != nil {
		return err
	}
	written, duration := totals[writtenBytesMetric], endTime.Sub(firstTime)
	log.Printf("rebuilt %.0f MB in %.1f s (%.1f MB/s); %.2f inter-site bytes per byte; %.0f failed attempts", written/1e6, duration.Seconds(),
		written/1e6/duration.Seconds(), totals["tristore_repair_inter_site_bytes_total"]/written, totals["tristore_repair_failures_total"])
	if s.putRate == 0 {
		logTimeline(s.samples, firstTime)
	}
	logSteadyRate(s.samples)
	if s.diskSlowdown > 0 {
		log.Printf("the drives allow %.1f MB/s with k reads for each shard, and %.1f MB/s if the shards of one site share them",
			s.computeRoofline(1)/1e6, s.computeRoofline(float64(s.initialProgress.decodedBytes)/float64(s.initialProgress.pendingBytes))/1e6)
	}
	if measured != nil {
		measured.logLatencies("whole window", time.Second, s.window)
		if first := firstTime.Sub(measured.Start); first < s.window {
			measured.logLatencies("outage with repair", max(first, 0), endTime.Sub(measured.Start))
		}
	}
	return nil
}

// followRepair returns the last time before control replaced a drive, and the time at which all shards were rebuilt.
func (s *scenario) followRepair(ctx context.Context) (firstTime, endTime time.Time, err error) {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	var previous progress
	hasStarted, maxDeletedSlotCount := false, 0
	for firstTime = time.Now(); ; time.Sleep(progressInterval) {
		p, err := s.measureProgress(ctx, s.isDeleted)
		if err != nil {
			return firstTime, endTime, fmt.Errorf("follow repair with %d bytes pending: %w", previous.pendingBytes, err)
		}
		if p.pendingBytes > s.initialProgress.pendingBytes {
			s.initialProgress = p
		}
		if p.pendingBytes != previous.pendingBytes {
			log.Printf("%d kB pending; extents by margin: %v", p.pendingBytes/1e3, p.marginCounts)
		}
		if s.putRate == 0 { // Reading the metrics of every node would disturb the clients.
			totals, err := harness.SumMetrics(ctx, s.listNodes(false))
			if err != nil {
				return firstTime, endTime, err
			}
			s.samples = append(s.samples, newSample(totals))
		}
		if !hasStarted && p.pendingBytes < previous.pendingBytes {
			if hasStarted = true; s.timing == timingMidRebuild {
				if err := s.signalStoppedSite(syscall.SIGSTOP); err != nil {
					return firstTime, endTime, err
				}
			}
		}
		if p.deletedSlotCount >= maxDeletedSlotCount && !hasStarted {
			firstTime, maxDeletedSlotCount = time.Now(), p.deletedSlotCount
		}
		if previous = p; p.pendingBytes == 0 && endTime.IsZero() {
			endTime = time.Now()
		}
		if p.pendingBytes == 0 && (p.fencedExtentCount == 0 || time.Since(endTime) > settleTime) {
			log.Printf("%d open extents still wait for a seal", p.fencedExtentCount)
			return firstTime, endTime, nil
		}
	}
}
