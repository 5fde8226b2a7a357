package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/bench/workload"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/test/storedamage"
)

const (
	episodeCount      = 14
	crashEpisodeCount = 4
	schedulePutRate   = 300
	// collectionDuration exceeds three epochs, the shortest quarantine of 10 s, and a collection on either side of it.
	collectionDuration = 24 * time.Second
)

// newScheduleSettings shortens every background period, so that splits, seals, rebuilds, scrubbing,
// collection and voter replacement all run during the faults. The only absent voter of a set is replaced after 6 s.
func newScheduleSettings() map[string]string {
	return map[string]string{
		"range_write_limit": "150", "range_max_bytes": "1MiB", "extent_max_age": "10s", "epoch_interval": "2s",
		"writer_lease": "6s", "rebuild_delay": "8s", "voter_replacement_delay": "400ms", "collection_interval": "3s", "repack_age": "2s",
		"quarantine_period": "1s", "scrub_period": "20s", "audit_period": "30s", "scrub_bytes_per_second": "0", "abandoned_upload_age": "60s",
		"checkpoint_period": "20s",
	}
}

// newScheduleWorkload leaves enough garbage for compaction, and has a few objects that span stripes and parts.
func newScheduleWorkload() workload.Specification {
	specification := newWorkload()
	specification.Mix = workload.Mix{history.Put: 45, history.Get: 30, history.Head: 5, history.Delete: 17, history.List: 3}
	specification.Sizes = workload.Sizes{{Share: 0.99, Minimum: 8, Maximum: 8000}, {Share: 0.0098, Minimum: 60e3, Maximum: 300e3}, {Share: 0.0002, Minimum: 4e6, Maximum: 10e6}}
	specification.ContendedShare, specification.ContendedKeyCount, specification.PageSize = 0.3, 50, 200
	specification.DateChangeInterval = 50 * time.Second
	return specification
}

// schedule injects a seeded sequence of faults.
//
// Faults that end can hit any nodes, in any number. Permanent damage stays within what P1 promises:
// any drives and index directories of targetSite, and extraDrive. An operator follows, who does whatever the guards approve.
type schedule struct {
	*testCluster
	random     *rand.Rand
	targetSite int
	extraDrive dataDrive
	// foreignImages has the index directories of another cluster, by node name.
	foreignImages map[string]storedamage.Image
}

type dataDrive struct {
	owner     *member
	directory string
}

func TestRandomFaultSchedules(t *testing.T) {
	if *scheduleCount == 0 {
		t.Skip("each schedule takes about five minutes; enable with -faults.schedules=N")
	}
	for seed := *firstSeed; seed < *firstSeed+uint64(*scheduleCount); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runSchedule(t, seed) })
	}
}

func runSchedule(t *testing.T, seed uint64) {
	settings := newScheduleSettings()
	if seed%2 == 0 {
		settings["erasure_period"] = "90s"
	}
	if *keepsVoters {
		delete(settings, "voter_replacement_delay")
	}
	s := &schedule{foreignImages: buildForeignImages(t), testCluster: startCluster(t, settings), random: rand.New(rand.NewPCG(seed, 0))}
	s.watchHealth()
	s.targetSite = s.random.IntN(siteCount)
	s.extraDrive = s.chooseDrive(s.selectOthers(s.selectSite(s.targetSite)))
	running := s.startLoad(newScheduleWorkload(), schedulePutRate)
	time.Sleep(3 * time.Second)
	start := time.Now()
	for range episodeCount {
		s.runEpisode(s.chooseFaults())
	}
	for range crashEpisodeCount {
		s.runEpisode(s.chooseFaults(s.newCrashAtPoint()))
	}
	s.logEvent("faults ended after %.0f s", time.Since(start).Seconds())
	running.stop()
	s.verifyHistory()
	s.verifyConvergence()

	running = s.startLoad(newScheduleWorkload(), schedulePutRate)
	for _, masked := range s.listFaultsOfRepairedCluster() {
		s.runEpisode([]fault{masked})
	}
	// The guards cannot know of silent damage, so the operator starts after the scrub, beside damage that the nodes notice.
	s.destroyMachineAndDrive(chooseOne(s.random, s.selectSite(s.targetSite)), s.extraDrive.directory)
	s.runOperator(seed, 20*time.Second)
	s.verifyRecovery(running)
}

func (s *schedule) chooseDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(s.random.Int64N(int64(maximum-minimum)))
}

func (s *schedule) chooseDrive(members []*member) dataDrive {
	owner := chooseOne(s.random, slices.DeleteFunc(members, func(m *member) bool { return len(m.Drives) == 0 }))
	return dataDrive{owner, chooseOne(s.random, owner.Drives)}
}

// runEpisode injects overlapping faults, ends them, and waits until every node is ready.
// A single fault that the cluster must mask is checked against P4.
func (s *schedule) runEpisode(faults []fault) {
	endOutage, endInjectedOutage := func() {}, func() {}
	for _, injected := range faults {
		s.logEvent("inject: %s", injected.description)
		if len(faults) == 1 && injected.isMasked {
			endOutage = s.beginOutage(injected.failedGateways, injected.mayRefuseWrites)
		}
		injected.inject()
		if len(faults) == 1 && injected.isMasked { // A PUT from before the end of the injection does not show that writes resume.
			endInjectedOutage = s.beginOutage(injected.failedGateways, injected.mayRefuseWrites)
		}
		time.Sleep(s.chooseDuration(0, 2*time.Second))
	}
	time.Sleep(s.chooseDuration(time.Second, 12*time.Second))
	endOutage()
	endInjectedOutage()
	for _, injected := range slices.Backward(faults) {
		if injected.end != nil {
			s.logEvent("end: %s", injected.description)
			injected.end()
			time.Sleep(s.chooseDuration(0, time.Second))
		}
	}
	s.waitUntilReady(s.members...)
	time.Sleep(s.chooseDuration(2*time.Second, 4*time.Second))
}

// chooseFaults extends faults to at most three, in the order of injection. Those that stop or pause nodes come last and
// share no node, so that every other fault finds all nodes running when it starts and when it ends.
func (s *schedule) chooseFaults(faults ...fault) []fault {
	count := []int{1, 1, 2, 3}[s.random.IntN(4)]
	var stopped []*member
	for _, required := range faults {
		stopped = append(stopped, required.stoppedNodes...)
	}
	for range count - len(faults) {
		chosen := chooseOne(s.random, s.listFaultConstructors())()
		if !slices.ContainsFunc(chosen.stoppedNodes, func(m *member) bool { return slices.Contains(stopped, m) }) {
			faults, stopped = append(faults, chosen), append(stopped, chosen.stoppedNodes...)
		}
	}
	slices.SortStableFunc(faults, func(a, b fault) int { return min(len(a.stoppedNodes), 1) - min(len(b.stoppedNodes), 1) })
	return faults
}
