package outage

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"syscall"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/bench"
	"github.com/tristore/tristore/internal/bench/result"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/test/harness"
)

const (
	// stepTimeout ends a wait that has long missed its target.
	stepTimeout  = 10 * time.Minute
	pollInterval = time.Second
	// contendedShare of the requests overwrite, read and delete the same keys.
	contendedShare = 0.05
)

type nodeList = []devcluster.NodeDescription

type scenario struct {
	options
	*harness.Cluster
	// file has relative paths, like the nodes that are added to it.
	file                         *config.Cluster
	addedNodes, replacementNodes []config.Node

	admin         *adminapi.Client
	elapsedDays   int
	timeline      []result.Interval // From the start of the outage.
	missedTargets []error
}

func (s *scenario) run(ctx context.Context) error {
	s.admin = s.NewAdminClient()
	for _, step := range []func(context.Context) error{
		s.preload, s.stopSite, s.runPeakDay, s.checkErasure, s.destroyHardware, s.addMachines, s.patchMachines, s.runRemainingDays, s.checkOutageHistory, s.endOutage, s.checkLatency,
	} {
		if err := step(ctx); err != nil {
			return errors.Join(append(s.missedTargets, err)...)
		}
	}
	s.reportTarget(s.readBack(ctx, "site1", "site2"), "the history is correct, and every key is readable")
	if err := s.SignalNodes(s.ListSiteNodes("site1"), syscall.SIGKILL); err != nil {
		return err
	}
	if _, err := s.DeleteDrives(1, 0, 2); err != nil {
		return err
	}
	timing.Sleep(ctx, 10*time.Second)
	s.reportTarget(s.readBack(ctx, "site2"), "the same holds without another site and a drive")
	return errors.Join(s.missedTargets...)
}

func (s *scenario) readBack(ctx context.Context, sites ...string) bool {
	err := s.CheckReadBack(ctx, s.ListSiteNodes(sites...))
	if err != nil {
		log.Print(err)
	}
	return err == nil
}

func (s *scenario) reportTarget(isMet bool, format string, arguments ...any) {
	if isMet {
		log.Printf("PASS: "+format, arguments...)
		return
	}
	err := fmt.Errorf("FAIL: "+format, arguments...)
	log.Print(err)
	s.missedTargets = append(s.missedTargets, err)
}

func (s *scenario) listLiveNodes() nodeList { return s.ListSiteNodes("site1", "site2") }

// waitUntil returns the time until check succeeded, or its last error after stepTimeout.
func waitUntil(ctx context.Context, check func() error) (time.Duration, error) {
	for startTime := time.Now(); ; {
		if err := check(); err == nil || time.Since(startTime) > stepTimeout || !timing.Sleep(ctx, pollInterval) {
			return time.Since(startTime), err
		}
	}
}

func (s *scenario) waitForStatus(ctx context.Context, isExpected func(adminapi.Status) bool) (time.Duration, error) {
	return waitUntil(ctx, func() error {
		status, err := adminapi.GetStatus.Call(ctx, s.admin, adminapi.Empty{})
		if err == nil && !isExpected(status) {
			return fmt.Errorf("unexpected status, with %d two-site extents, %d moves and the findings %+v", status.Redundancy.TwoSiteExtents, status.Moves.GroupCount, status.Findings)
		}
		return err
	})
}

func hasFinding(status adminapi.Status, ids ...string) bool {
	return slices.ContainsFunc(status.Findings, func(finding adminapi.Finding) bool { return slices.Contains(ids, finding.ID) })
}

// runDays sends the load to gateways, one whole day after another, until action has returned.
func (s *scenario) runDays(ctx context.Context, gateways nodeList, rate float64, action func() error) error {
	actionErr := make(chan error, 1)
	go func() { actionErr <- action() }()
	for {
		s.elapsedDays++
		measured, err := s.RunLoad(ctx, harness.Load{
			Nodes: gateways, Workload: "main", SizeScale: s.sizeScale, ContendedShare: contendedShare, HasZipfReads: true,
			Step: bench.Step{Rate: rate, Duration: s.dayLength}, Date: time.Now().AddDate(0, 0, s.elapsedDays),
		})
		if err != nil {
			return errors.Join(err, <-actionErr)
		}
		s.timeline = append(s.timeline, measured.Timeline...)
		harness.LogLatencies(fmt.Sprint("day ", s.elapsedDays), measured, 0, s.dayLength)
		select {
		case err := <-actionErr:
			return err
		default:
		}
	}
}

func (s *scenario) preload(ctx context.Context) error {
	load := harness.Load{Nodes: s.Describe().Nodes, Workload: "put", SizeScale: 1, Step: bench.Step{Concurrency: 32, Duration: stepTimeout}, MaxBytes: int64(s.preloadSize)}
	if _, err := s.RunLoad(ctx, load); err != nil {
		return err
	}
	if err := s.putMarkers("before/"); err != nil {
		return err
	}
	timing.Sleep(ctx, 30*time.Second) // The last extents are sealed and measured.
	duration, err := s.waitForStatus(ctx, func(status adminapi.Status) bool { return status.Capacity.RepackBacklogExtents == 0 })
	log.Printf("the preload was repacked after another %.0f s", duration.Seconds())
	return err
}

func (s *scenario) stopSite(ctx context.Context) error {
	return s.runDays(ctx, s.listLiveNodes(), s.putRate, func() error { return s.SignalNodes(s.ListSiteNodes(absentSite), syscall.SIGKILL) })
}

func (s *scenario) runRemainingDays(ctx context.Context) error {
	for s.elapsedDays < s.dayCount {
		if err := s.runDays(ctx, s.listLiveNodes(), s.putRate, func() error { return nil }); err != nil {
			return err
		}
	}
	status, err := adminapi.GetStatus.Call(ctx, s.admin, adminapi.Empty{})
	log.Printf("after %d days, the findings are %+v", s.elapsedDays, status.Findings)
	return err
}

func (s *scenario) checkOutageHistory(ctx context.Context) error {
	s.reportTarget(s.readBack(ctx, "site1", "site2"), "the history of the outage is correct, and every key is readable without the site")
	return nil
}

func (s *scenario) checkLatency(context.Context) error {
	const secondsPerMinute = 60
	all := result.Result{Timeline: s.timeline}
	var lowestShare float64 = 1
	var missedMinutes []string
	for second := secondsPerMinute; second < len(s.timeline); second += secondsPerMinute {
		puts := all.SumSeconds(second, min(secondsPerMinute, len(s.timeline)-second)).Classes[result.SmallPut]
		var offeredCount int64
		for _, count := range puts.Outcomes {
			offeredCount += count
		}
		if offeredCount == 0 {
			continue
		}
		share := float64(puts.Outcomes[history.OK]-puts.LateCount) / float64(offeredCount)
		if lowestShare = min(lowestShare, share); share < result.ObjectiveShare {
			missedMinutes = append(missedMinutes, fmt.Sprintf("%d:%.1f%%", second/secondsPerMinute+1, 100*share))
		}
	}
	s.reportTarget(len(missedMinutes) == 0, "in each of %d minutes but the first, at least %.2f%% of the PUTs were in time (target 99%%; missed in %v)",
		(len(s.timeline)+secondsPerMinute-1)/secondsPerMinute, 100*lowestShare, missedMinutes)
	return nil
}
