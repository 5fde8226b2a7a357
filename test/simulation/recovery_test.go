package simulation

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/recovery"
)

// TestMetadataRecovery destroys index disks after splits and restarts under load, and recovers under load. The loss
// follows the last write by 10 s, so the whole history must be linearizable.
func TestMetadataRecovery(t *testing.T) { runSeeds(t, max(1, *seedCount/4), runMetadataRecovery) }

func runMetadataRecovery(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 3))
	options := drawOptions(seed, random)
	options.ChangeBufferBytes = 0 // The log must have no gap.
	s := newSimulation(t, options)
	s.plan = &schedule{suspectIndexDisks: map[int]bool{}}
	nodes := s.cluster.ListNodes()
	var workloads sync.WaitGroup
	startWorkloads := func(duration time.Duration) {
		workloads.Go(func() { s.workload.sendRequests(duration) })
		workloads.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			s.modelWorkload.Run(ctx)
		})
	}
	startWorkloads(faultDuration / 2)
	time.Sleep(drawDuration(random, 3*time.Second, faultDuration/2))
	restarted := choose(random, nodes, s.cluster.ListSite(0))
	logEvent(t, "restart nodes %v", restarted)
	s.cluster.Crash(restarted...)
	s.cluster.Start(restarted...)
	workloads.Wait()
	s.cluster.WaitUntilReady()
	time.Sleep(10 * time.Second)

	stopped := choose(random, nil, s.cluster.ListSite(2))
	wiped := choose(random, nodes, slices.Concat(s.cluster.ListSite(0), s.cluster.ListSite(1)))
	logEvent(t, "wipe the index disks of nodes %v, and stop nodes %v", wiped, stopped)
	s.cluster.Crash(stopped...)
	s.cluster.WipeIndexDisks(wiped...)
	s.cluster.Start(slices.DeleteFunc(slices.Clone(wiped), func(index int) bool { return slices.Contains(stopped, index) })...)
	startWorkloads(faultDuration)
	client := s.cluster.NewRecoveryClient()
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	report, err := client.Recover(ctx)
	// Splits and relocations continue without clients, so one survivor can have applied an entry before the others.
	if errors.Is(err, recovery.ErrSingleSurvivor) && s.hasSingleNewestSurvivor() {
		logEvent(t, "repeat the recovery after: %v", err)
		first := report
		client.TrustsSingleSurvivor = true
		report, err = client.Recover(ctx)
		report.Control = cmp.Or(report.Control, first.Control)
	}
	s.cluster.Start(stopped...)
	workloads.Wait()
	if err != nil || report.Control == nil || report.Index == nil || len(report.Control.Gaps)+len(report.Index.Gaps) > 0 ||
		report.Control.MayMixHistories || report.Index.MayMixHistories {
		t.Fatalf("FAILURE: recovered control %+v and index %+v with error %v", report.Control, report.Index, err)
	}
	if _, err := client.ReleaseHold(ctx); err != nil {
		t.Fatalf("FAILURE: release the hold: %v", err)
	}
	s.verify(history.Options{RequireReadBack: true})
}
