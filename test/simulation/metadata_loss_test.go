package simulation

import (
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/internal/recovery"
)

var losesMetadata = flag.Bool("lose-metadata", false, "end every schedule, not 3 in 11, with a loss of metadata and its recovery")

// hasMetadataLoss depends only on the seed, so that it does not shift the draws of the other faults.
func hasMetadataLoss(seed uint64) bool { return *losesMetadata || seed%11 >= 8 }

// lossWindow is the period, in the recorder's time, whose writes a recovery may lose.
type lossWindow struct{ start, end int64 }

// loseAndRecoverMetadata destroys index disks under load, before the cluster has repaired the damage of the other
// faults, and follows the runbook. Only the writes of the last MaxRecoveryPointAge may be lost.
func (s *simulation) loseAndRecoverMetadata(random *rand.Rand) {
	var load sync.WaitGroup
	loadContext, stopLoad := context.WithCancel(s.t.Context())
	defer load.Wait()
	defer stopLoad()
	load.Go(func() {
		for loadContext.Err() == nil {
			s.workload.sendRequests(5 * time.Second)
		}
	})
	// The model allows no lost write, so its last one precedes the window.
	time.Sleep(cluster.MaxRecoveryPointAge + drawDuration(random, 0, 2*time.Second))
	wiped, stopped := s.drawLostIndexDisks(random)
	currentStores := s.findCurrentStores()
	if random.IntN(3) == 0 {
		logEvent(s.t, "crash all nodes")
		s.cluster.Crash(s.cluster.ListNodes()...)
		s.cluster.Start(s.cluster.ListNodes()...)
		time.Sleep(drawDuration(random, 0, 5*time.Second))
	}

	logEvent(s.t, "metadata fault loss: wipe the index disks of %s, and stop [%s]", s.plan.formatNodes(wiped...), s.plan.formatNodes(stopped...))
	s.lossWindow.start = s.workload.recorder.Now() - int64(cluster.MaxRecoveryPointAge)
	s.cluster.Crash(stopped...)
	s.cluster.WipeIndexDisks(wiped...)
	s.lossWindow.end = s.workload.recorder.Now()
	running := s.plan.listOtherNodes(stopped)
	s.cluster.Start(running...)
	if random.IntN(2) == 0 {
		logEvent(s.t, "the interrupted recovery gave %v", s.recoverMetadata(drawDuration(random, time.Second, 8*time.Second)))
		restarted := choose(random, running...)
		s.cluster.Crash(restarted)
		s.cluster.Start(restarted)
	}
	requireNoError(s.t, s.recoverAndAttest(currentStores))
	stopLoad()
	s.cluster.Start(stopped...)
	s.waitUntil("the hold is released", func() error {
		client := s.cluster.NewRecoveryClient()
		defer client.Close()
		_, err := client.ReleaseHold(s.t.Context())
		return err
	})
}

// drawLostIndexDisks returns all nodes, or at least five voters of control or of a cell, and the nodes that stay down.
func (s *simulation) drawLostIndexDisks(random *rand.Rand) (wiped, stopped []int) {
	nodes := s.cluster.ListNodes()
	clusterMap := s.cluster.Node(0).Control.Map()
	switch random.IntN(4) {
	case 0:
		return nodes, nil
	case 1:
		// The loss of data stays within one site and one more drive.
		stopped = s.cluster.ListSite(random.IntN(cluster.SiteCount))
		if s.plan.outage != nil {
			stopped = s.cluster.ListSite(s.plan.outage.site)
		} else if s.plan.damagedSite != nil {
			stopped = s.plan.damagedSite
		} else if s.plan.restoredMachines != nil {
			stopped = s.plan.restoredMachines
		}
		return choose(random, nodes, s.plan.listOtherNodes(stopped)), stopped
	default:
		voterIDs := choose(random, clusterMap.Header.ControlNodes, clusterMap.Cells[uint32(1+random.IntN(len(clusterMap.Cells)))].NodeIds)
		for _, position := range random.Perm(len(voterIDs))[random.IntN(placement.VoterCount/2+1):] {
			wiped = append(wiped, slices.Index(s.cluster.ListNodeIDs(nodes...), voterIDs[position]))
		}
		return wiped, nil
	}
}

func (s *simulation) recoverMetadata(timeout time.Duration) error {
	client := s.cluster.NewRecoveryClient()
	defer client.Close()
	ctx, cancel := context.WithTimeout(s.t.Context(), timeout)
	defer cancel()
	report, err := client.Recover(ctx)
	if errors.Is(err, recovery.ErrSingleSurvivor) {
		logEvent(s.t, "repeat the recovery with --trust-single-survivor after: %v", err)
		client.TrustsSingleSurvivor = true
		report, err = client.Recover(ctx)
	}
	logEvent(s.t, "recovered control %+v and index %+v", report.Control, report.Index)
	s.checkRecoveryReport(report)
	return err
}

// checkRecoveryReport allows no gap, and shortens the loss window to the recovery point if report has that of both stores.
func (s *simulation) checkRecoveryReport(report recovery.Report) {
	for _, result := range []*recovery.Result{report.Control, report.Index} {
		if result != nil && len(result.Gaps) > 0 {
			s.t.Errorf("FAILURE: the recovery reports the gaps %q, expected none", result.Gaps)
		}
	}
	if report.Control != nil && report.Index != nil {
		pointMs := max(0, min(report.Control.Point.UnixMilli(), report.Index.Point.UnixMilli()))
		s.lossWindow.start = max(s.lossWindow.start, min(s.lossWindow.end, pointMs*int64(time.Millisecond)))
	}
}
