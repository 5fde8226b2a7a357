package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// Two voters of a cell stop at different times, and return before their replacement starts, or just as it does.
// With a log of 2 KiB they need snapshots.
func TestTwoVotersReturnBeforeTheirReplacement(t *testing.T) {
	runSeeds(t, max(*seedCount-1, 1), func(t *testing.T, seed uint64) {
		const replacementDelay = 8 * time.Second
		random := rand.New(rand.NewPCG(seed, 15))
		options := drawOptions(seed, random)
		options.NodesPerSite, options.IndexCells, options.MaxLogBytes = 0, 0, 2<<10
		options.Settings["voter_replacement_delay"], options.Settings["range_max_bytes"] = replacementDelay.String(), "512MiB"
		s := newSimulation(t, options)
		s.createDeletionWorkload(seed)
		s.plan = &schedule{injector: s.injector, cluster: s.cluster, random: random, suspectIndexDisks: map[int]bool{}}
		defer s.startTasks(s.watchHealth, s.trackWitnesses, s.trackRecoveryExtents)()

		voters := s.listCellVoters(1)
		isEarly := seed%2 == 1
		for _, position := range random.Perm(len(voters))[:2] {
			downtime := drawDuration(random, replacementDelay-time.Second, replacementDelay+2*time.Second)
			if isEarly {
				downtime = drawDuration(random, 4*time.Second, replacementDelay-2*time.Second)
			}
			stop := choose(random, s.cluster.Crash, s.cluster.Kill)
			s.plan.add(drawDuration(random, quietDuration, 2*quietDuration), func() { s.injector.stopNodes(stop, downtime, voters[position]) },
				"stop %s for %v", s.plan.formatNodes(voters[position]), downtime)
		}
		s.plan.addSplit()
		s.plan.addSplit()
		s.waitUntilConverged(s.runPlan())
		if actual := s.listCellVoters(1); isEarly && !slices.Equal(actual, voters) {
			t.Errorf("the cell has the nodes %v, expected %v", actual, voters)
		}
	})
}
