package rebuild

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/test/harness"
)

const (
	writtenBytesMetric = "tristore_repair_written_bytes_total"

	preloadWorkload  = "put"
	stoppedSite      = 2
	progressInterval = 500 * time.Millisecond
	repairTimeout    = 10 * time.Minute
	// settleTime lets control notice the faults, so that both measured periods see the same outage.
	settleTime = 8 * time.Second
)

type scenario struct {
	options
	*harness.Cluster
	isDeleted map[uint64]bool
	// preloadKeys are the preload's objects of at most 1 MiB, in random order.
	preloadKeys      []string
	preloadReadCount int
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
			logClients([]*loadResult{measured}, measured.Start.Add(time.Second), measured.Start.Add(s.window))
		}
		if s.diskSlowdown == 0 {
			readBackErr = s.CheckReadBack(ctx, s.listNodes(false))
		}
		startRepair = func() error { return s.suspendRepair(ctx, 0) }
	}
	if err := s.measureRepair(ctx, startRepair); err != nil {
		return errors.Join(readBackErr, err)
	}
	if err := s.SetDiskSpeed(ctx, s.listLiveNodes(), drivefs.Speed{}); err != nil {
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

// measureRepair calls start one second into the client load, and follows the repair to its end.
func (s *scenario) measureRepair(ctx context.Context, start func() error) error {
	var windows []*loadResult
	var isFinished atomic.Bool
	var load errgroup.Group
	load.Go(func() error {
		for s.putRate > 0 && !isFinished.Load() {
			measured, err := s.runLoad(ctx)
			if err != nil {
				return err
			}
			windows = append(windows, measured)
		}
		return nil
	})
	time.Sleep(time.Second)
	var samples timeline
	growth, _, err := harness.MeasureMetrics(ctx, s.listLiveNodes(), func() (err error) {
		if err = start(); err == nil {
			samples, err = s.followRepair(ctx)
		}
		return err
	})
	isFinished.Store(true)
	if err := errors.Join(err, load.Wait()); err != nil {
		return err
	}
	if samples.findPeak().pendingBytes == 0 {
		return errors.New("the deleted drives held no shard that can be rebuilt; raise -preload-bytes or -failed-drives")
	}
	logClients(windows, samples[0].time, samples[len(samples)-1].time)
	logTraffic(growth)
	samples.logMargins()
	samples.logEstimates()
	s.logRoofline(samples.findPeak().progress)
	samples.logRate()
	return nil
}

func (s *scenario) followRepair(ctx context.Context) (samples timeline, err error) {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	var previous progress
	hasStarted := false
	for ; ; time.Sleep(progressInterval) {
		p, err := s.measureProgress(ctx, s.isDeleted)
		if err != nil {
			return nil, fmt.Errorf("follow repair with %d bytes pending: %w", previous.pendingBytes, err)
		}
		if p.pendingBytes != previous.pendingBytes {
			log.Printf("%d kB pending; bytes by margin: %v", p.pendingBytes/1e3, p.pendingBytesByMargin)
		}
		if !hasStarted && p.pendingBytes < previous.pendingBytes {
			if hasStarted = true; s.timing == timingMidRebuild {
				if err := s.signalStoppedSite(syscall.SIGSTOP); err != nil {
					return nil, err
				}
			}
		}
		if len(samples) > 0 && p.deletedSlotCount >= samples[0].deletedSlotCount && !hasStarted {
			samples = nil
		}
		samples = append(samples, sample{p, time.Now()})
		if previous = p; p.pendingBytes == 0 {
			log.Printf("%d open extents still wait for a seal", p.fencedExtentCount)
			return samples, nil
		}
	}
}
