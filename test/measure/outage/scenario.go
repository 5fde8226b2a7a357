package outage

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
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
	preloadTimeout   = 10 * time.Minute
	progressInterval = 15 * time.Second
	pollInterval     = time.Second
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

	admin       *adminapi.Client
	elapsedDays int
	timeline    []result.Interval // From the start of the outage.
	verdicts    []string
	missedCount int
}

// run continues after a step that failed, so that the history is always checked.
func (s *scenario) run(ctx context.Context) error {
	s.admin = s.NewAdminClient()
	for _, step := range []struct {
		name string
		run  func(context.Context) error
	}{
		{"preload", s.preload},
		{"stop the site", s.stopSite},
		{"peak day", s.runPeakDay},
		{"erasure", s.checkErasure},
		{"destroy drives and a voter", s.destroyHardware},
		{"add machines", s.addMachines},
		{"patch machines", s.patchMachines},
		{"remaining days", s.runRemainingDays},
		{"read back in the outage", s.checkOutageHistory},
		{"end the outage", s.endOutage},
		{"latency", s.checkLatency},
		{"read back after the outage", s.checkFinalHistory},
		{"read back without another site", s.checkSecondSiteLoss},
	} {
		log.Printf("step: %s", step.name)
		if err := step.run(ctx); err != nil {
			s.reportTarget(false, "step %q: %v", step.name, err)
		}
		if ctx.Err() != nil {
			break
		}
	}
	log.Printf("results on %d cores:\n%s", runtime.NumCPU(), strings.Join(s.verdicts, "\n"))
	if s.missedCount > 0 {
		return fmt.Errorf("%d of %d targets were missed", s.missedCount, len(s.verdicts))
	}
	return ctx.Err()
}

func (s *scenario) checkFinalHistory(ctx context.Context) error {
	s.reportReadBack(ctx, "after the outage", "site1", "site2")
	return nil
}

// checkSecondSiteLoss stops site1, and deletes the fullest drive of site2.
func (s *scenario) checkSecondSiteLoss(ctx context.Context) error {
	list, err := adminapi.ListNodes.Call(ctx, s.admin, adminapi.Empty{})
	if err != nil {
		return err
	}
	var fullest adminapi.Drive
	for _, member := range list.Nodes {
		for _, drive := range member.Drives {
			if member.Site == "site2" && drive.Online && drive.ShardBytes > fullest.ShardBytes {
				fullest = drive
			}
		}
	}
	if err := errors.Join(s.SignalNodes(s.ListSiteNodes("site1"), syscall.SIGKILL), harness.DeleteDriveDirectory(fullest.Path)); err != nil {
		return err
	}
	timing.Sleep(ctx, 10*time.Second)
	s.reportReadBack(ctx, "without another site and a drive", "site2")
	return nil
}

func (s *scenario) reportReadBack(ctx context.Context, period string, sites ...string) {
	outcome := "no violation"
	err := s.CheckReadBack(ctx, s.ListSiteNodes(sites...))
	if err != nil {
		outcome = err.Error()
	}
	s.reportTarget(err == nil, "history check and read-back of every key %s: %s (target no violation)", period, outcome)
}

func (s *scenario) reportTarget(isMet bool, format string, arguments ...any) {
	prefix := "PASS: "
	if !isMet {
		prefix = "FAIL: "
		s.missedCount++
	}
	verdict := prefix + fmt.Sprintf(format, arguments...)
	log.Print(verdict)
	s.verdicts = append(s.verdicts, verdict)
}

// saveOutput copies the nodes' logs and the clients' history to outputDirectory, if that is set.
func (s *scenario) saveOutput() error {
	if s.outputDirectory == "" {
		return nil
	}
	return errors.Join(os.CopyFS(s.outputDirectory, os.DirFS(filepath.Dir(s.LogPath("")))), s.SaveHistory(filepath.Join(s.outputDirectory, "history")))
}

func (s *scenario) listLiveNodes() nodeList { return s.ListSiteNodes("site1", "site2") }

// waitUntil returns the time until check succeeded, or its last error after stepTimeout.
func (s *scenario) waitUntil(ctx context.Context, check func() error) (time.Duration, error) {
	for startTime, logTime := time.Now(), time.Now(); ; {
		err := check()
		if err == nil || time.Since(startTime) > s.stepTimeout || !timing.Sleep(ctx, pollInterval) {
			return time.Since(startTime), err
		}
		if time.Since(logTime) >= progressInterval {
			logTime = time.Now()
			log.Printf("waiting for %.0f s: %v", time.Since(startTime).Seconds(), err)
		}
	}
}

func (s *scenario) waitForStatus(ctx context.Context, isExpected func(adminapi.Status) bool) (time.Duration, error) {
	return s.waitUntil(ctx, func() error {
		status, err := adminapi.GetStatus.Call(ctx, s.admin, adminapi.Empty{})
		if err == nil && !isExpected(status) {
			return fmt.Errorf("status has %d two-site extents, %d moves, %d MB to repair and the findings %v",
				status.Redundancy.TwoSiteExtents, status.Moves.GroupCount, status.Repair.BacklogBytes/1e6, listFindingIDs(status))
		}
		return err
	})
}

func listFindingIDs(status adminapi.Status) (ids []string) {
	for _, finding := range status.Findings {
		ids = append(ids, finding.ID)
	}
	return ids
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
	load := harness.Load{Nodes: s.Describe().Nodes, Workload: "put", SizeScale: 1, Step: bench.Step{Concurrency: 32, Duration: preloadTimeout}, MaxBytes: int64(s.preloadSize)}
	measured, err := s.RunLoad(ctx, load)
	if err != nil {
		return err
	}
	log.Printf("preloaded %.0f objects in %d s", harness.CountPuts(measured), len(measured.Timeline))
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
	s.reportReadBack(ctx, "in the outage", "site1", "site2")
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
