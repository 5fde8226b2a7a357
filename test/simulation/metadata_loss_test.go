package simulation

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/replication"
)

var losesMetadata = flag.Bool("lose-metadata", false, "end the faults of every schedule, not 3 in 11, with a loss of metadata and its recovery")

// hasMetadataLoss depends only on the seed, so that it does not shift the draws of the other faults.
func hasMetadataLoss(seed uint64) bool { return *losesMetadata || seed%11 >= 8 }

// lossWindow is the period, in the recorder's time, whose writes a recovery may lose.
type lossWindow struct{ start, end int64 }

// maxStatusAge covers the error of the cluster time, and the delay until a new leader applies its predecessor's entries.
const maxStatusAge = 500 * time.Millisecond

// addLossWindow allows the loss of the writes since the recovery point of the last status, for MaxRecoveryPointAge at most.
func (s *simulation) addLossWindow() {
	now := s.workload.recorder.Now()
	start := max(now-int64(cluster.MaxRecoveryPointAge), s.statusRecoveryPoint)
	logEvent(s.t, "writes from %v on may be lost", time.Unix(0, start).UTC())
	s.hasLostMetadata.Store(true)
	s.lossWindows = append(s.lossWindows, lossWindow{start, now})
}

// isDurable reports whether operation was acknowledged outside every loss window.
func (s *simulation) isDurable(operation history.Operation) bool {
	return operation.Outcome == history.OK && !slices.ContainsFunc(s.lossWindows, func(window lossWindow) bool {
		return operation.End >= window.start && operation.Start < window.end
	})
}

// loseIndexDisks restarts the nodes of wiped with empty index disks. Those of stopped stay down.
func (s *simulation) loseIndexDisks(wiped, stopped []int) {
	logEvent(s.t, "metadata fault loss: wipe the index disks of %s, and stop [%s]", s.plan.formatNodes(wiped...), s.plan.formatNodes(stopped...))
	s.cluster.Crash(stopped...)
	s.cluster.WipeIndexDisks(wiped...)
	s.addLossWindow()
	s.restartedDuringRecovery = nil
	s.cluster.Start(s.plan.listOtherNodes(stopped)...)
}

// loseAndRecoverMetadata destroys index disks under load, before the cluster has repaired the damage of the other
// faults, and follows the runbook. Only the writes of the last MaxRecoveryPointAge may be lost.
func (s *simulation) loseAndRecoverMetadata(random *rand.Rand) {
	stopLoad := s.startLoad()
	defer stopLoad()
	// The model allows no lost write, so its last one precedes the window.
	time.Sleep(cluster.MaxRecoveryPointAge + drawDuration(random, 0, 2*time.Second))
	s.requireRecentRecoveryPoint()
	wiped, stopped := s.drawLostIndexDisks(random)
	currentStores := s.findCurrentStores()
	if random.IntN(3) == 0 {
		logEvent(s.t, "crash all nodes")
		s.cluster.Crash(s.cluster.ListNodes()...)
		s.cluster.Start(s.cluster.ListNodes()...)
		time.Sleep(drawDuration(random, 0, 5*time.Second))
	}

	s.loseIndexDisks(wiped, stopped)
	if random.IntN(2) == 0 {
		_ = s.recoverMetadata(drawDuration(random, time.Second, 8*time.Second)) // The timeout interrupts it.
		restarted := choose(random, s.plan.listOtherNodes(stopped)...)
		s.cluster.Crash(restarted)
		s.cluster.Start(restarted)
		s.restartedDuringRecovery = []int{restarted}
	}
	requireNoError(s.t, s.recoverAndAttest(currentStores))
	s.cluster.Start(stopped...)
	s.releaseHold()
}

func (s *simulation) releaseHold() {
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

var errOldRecoveryPoint = errors.New("the recovery point is too old")

// checkRecoveryPoint sets statusRecoveryPoint, also if it returns errOldRecoveryPoint.
func (s *simulation) checkRecoveryPoint() error {
	start := time.Now()
	status, err := s.getStatus()
	if err != nil {
		return err
	}
	age := time.Duration(status.Recovery.PointAgeSeconds * float64(time.Second))
	s.statusRecoveryPoint = start.Add(-maxStatusAge - age).UnixNano()
	if age > cluster.MaxRecoveryPointAge {
		return fmt.Errorf("%w: its age is %v", errOldRecoveryPoint, age)
	}
	return nil
}

// requireRecentRecoveryPoint accepts the first status. It waits for a newer recovery point only after an overflow.
func (s *simulation) requireRecentRecoveryPoint() {
	s.waitUntil("health shows a recent recovery point", func() error {
		err := s.checkRecoveryPoint()
		if errors.Is(err, errOldRecoveryPoint) && !s.hasSmallChangeBuffers {
			s.t.Fatalf("FAILURE: %v", err)
		}
		return err
	})
}

// recoverMetadata shortens the last loss window to the recovery points that the command reports for both stores.
// An overflow stops the recovery point (I16), so after a reported gap only those points and the last status bound the loss.
func (s *simulation) recoverMetadata(timeout time.Duration) error {
	report, err := s.runRecover(timeout, false)
	if errors.Is(err, recovery.ErrSingleSurvivor) {
		if !s.hasSingleNewestSurvivor() {
			s.t.Errorf("FAILURE: no survivor is ahead of all others, but recover gave: %v", err)
		}
		report, err = s.runRecover(timeout, true)
	}
	for _, result := range []*recovery.Result{report.Control, report.Index} {
		if result != nil && len(result.Gaps) > 0 && !s.hasSmallChangeBuffers {
			s.t.Errorf("FAILURE: recover reports the gaps %q, expected none", result.Gaps)
		}
	}
	if err == nil && report.Control != nil && report.Index != nil && len(s.lossWindows) > 0 {
		window := &s.lossWindows[len(s.lossWindows)-1]
		if len(report.Control.Gaps)+len(report.Index.Gaps) > 0 {
			window.start = s.statusRecoveryPoint
		}
		pointMs := max(0, min(report.Control.Point.UnixMilli(), report.Index.Point.UnixMilli()))
		window.start = max(window.start, min(window.end, pointMs*int64(time.Millisecond)))
	}
	return err
}

func (s *simulation) runRecover(timeout time.Duration, trustsSingleSurvivor bool) (recovery.Report, error) {
	client := s.cluster.NewRecoveryClient()
	defer client.Close()
	client.TrustsSingleSurvivor = trustsSingleSurvivor
	ctx, cancel := context.WithTimeout(s.t.Context(), timeout)
	defer cancel()
	report, err := client.Recover(ctx)
	logEvent(s.t, "command recover: control %+v, index %+v, error %v", report.Control, report.Index, err)
	return report, err
}

// hasSingleNewestSurvivor reports whether, in some group without a quorum, one replica has applied more entries than all
// others. Only then may the runbook ask for --trust-single-survivor.
func (s *simulation) hasSingleNewestSurvivor() bool {
	for _, role := range replicatedRoles {
		hosts, _ := listHosts(s.cluster, role)
		replicasByGroup := map[uint64][]replication.ReplicaStatus{}
		for _, host := range hosts {
			for _, status := range host.ListReplicas() {
				replicasByGroup[status.Descriptor.GroupId] = append(replicasByGroup[status.Descriptor.GroupId], status)
			}
		}
		for _, replicas := range replicasByGroup {
			slices.SortFunc(replicas, func(a, b replication.ReplicaStatus) int { return cmp.Compare(b.AppliedIndex, a.AppliedIndex) })
			isSingle := len(replicas) == 1 || replicas[0].AppliedIndex > replicas[1].AppliedIndex
			if isSingle && len(listSurvivingVoters(hosts, replicas[0].Descriptor)) < quorumSize {
				return true
			}
		}
	}
	return false
}
