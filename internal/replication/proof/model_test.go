package proof

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"
)

const (
	voterCount    = 9
	votersPerSite = 3
	quorumSize    = 5
)

// voterSet has bit i set for voter i, which is in site i/3.
type voterSet uint16

const (
	siteX voterSet = 0b111 << (votersPerSite * iota)
	siteY
	siteZ
	allVoters = siteX | siteY | siteZ
)

func (s voterSet) contains(voter int) bool { return s>>voter&1 != 0 }
func (s voterSet) countVoters() int        { return bits.OnesCount16(uint16(s)) }

func (s voterSet) iterateVoters(yield func(int) bool) {
	for remaining := uint16(s); remaining != 0; remaining &= remaining - 1 {
		if !yield(bits.TrailingZeros16(remaining)) {
			return
		}
	}
}

func (s voterSet) iterateSubsets(yield func(voterSet) bool) {
	for subset := s; yield(subset) && subset != 0; subset = (subset - 1) & s {
	}
}

// countBeyondSite returns the number of voters that are outside the site that has most of them.
func (s voterSet) countBeyondSite() int {
	return min((s &^ siteX).countVoters(), (s &^ siteY).countVoters(), (s &^ siteZ).countVoters())
}

// isCanonical selects one of the sets that differ only in the order of the sites, and of the voters in a site.
func (s voterSet) isCanonical() bool {
	sites := []voterSet{s >> (2 * votersPerSite), s & siteY >> votersPerSite, s & siteX}
	return slices.IsSorted(sites) && !slices.ContainsFunc(sites, func(site voterSet) bool { return site&(site+1) != 0 })
}

// scenario is a history of one group, in which voters that communicate follow each other's counters:
//
//  1. connected have run together for long enough to record the others as absent, and to pin each other.
//  2. At one instant the disks of restored are copied, and the network changes so that only writers communicate.
//  3. The writers commit an entry, if there are any.
//  4. restored start from their copies, restarted start from their own disks, and reachable communicate.
//
// A running node without a vote has the sync counters that observed had after the commit.
type scenario struct{ connected, restored, writers, restarted, reachable, observed voterSet }

func (s scenario) String() string {
	return fmt.Sprintf("connected %09b, restored %09b, writers %09b, restarted %09b, reachable %09b", s.connected, s.restored, s.writers, s.restarted, s.reachable)
}

// rules are the production rules, or variants of them.
type rules struct {
	isProvedByAllSites func(ownSite uint32, witnesses []Witness, isStopFinal bool) bool
	canPin             func(witnessCount int) bool
	isHiddenFrom       func(unawareCount int) bool
}

var productionRules = rules{IsProvedByAllSites, CanPin, IsHiddenFrom}

func (r rules) findPinned(s scenario, voter int) voterSet {
	if others := s.connected &^ (1 << voter); s.connected.contains(voter) && r.canPin(others.countVoters()) {
		return others
	}
	return 0
}

func (r rules) canCommit(s scenario) bool {
	acknowledgingCount := 0
	for voter := range s.writers.iterateVoters {
		if !r.isHiddenFrom((r.findPinned(s, voter) &^ s.writers).countVoters()) {
			acknowledgingCount++
		}
	}
	return acknowledgingCount >= quorumSize
}

func (r rules) isProved(s scenario, voter int, running, current voterSet) bool {
	if s.restored.contains(voter) && s.reachable&s.writers&^s.restored != 0 {
		return false // An intact writer contradicts the copy.
	}
	if (s.restored & s.observed).contains(voter) {
		return false
	}
	var witnesses []Witness
	for other := range (allVoters &^ (1 << voter)).iterateVoters {
		witness := Witness{
			Site: uint32(other / votersPerSite), IsIntact: current.contains(other),
			WasAbsent: s.connected.contains(voter) && !s.connected.contains(other),
		}
		if s.reachable.contains(other) {
			witness.Answer = Agrees
		}
		witnesses = append(witnesses, witness)
	}
	return (r.findPinned(s, voter)&running).countVoters() >= RunningWitnessCount || r.isProvedByAllSites(uint32(voter/votersPerSite), witnesses, false)
}

// canElect applies the rule of package election to electors: five confirmed voters, or six proved ones.
func (r rules) canElect(s scenario, electors voterSet) bool {
	running := s.reachable &^ s.restored &^ s.restarted
	current := running
	for previous := ^current; current != previous; {
		previous = current
		for voter := range (s.reachable &^ current).iterateVoters {
			if r.isProved(s, voter, running, current) {
				current |= 1 << voter
			}
		}
	}
	return (running&electors).countVoters() >= quorumSize || (current&electors).countVoters() > quorumSize
}

// searchLosses calls visit with every scenario in which at most a site and a machine are restored, and voters without
// the entry elect a leader. Three reductions lose none: a further restart proves no store, the restore of a voter
// that is no writer changes nothing, and a reachable intact writer contradicts every copy.
func (r rules) searchLosses(visit func(scenario)) (scenarioCount int) {
	for connected := range allVoters.iterateSubsets {
		if connected.countVoters() < quorumSize || !connected.isCanonical() {
			continue
		}
		for writers := range allVoters.iterateSubsets {
			if !r.canCommit(scenario{connected: connected, writers: writers}) {
				continue
			}
			for restored := range writers.iterateSubsets {
				if restored.countBeyondSite() > 1 {
					continue
				}
				scenarioCount++
				s := scenario{connected: connected, restored: restored, writers: writers, reachable: allVoters&^writers | restored}
				if r.canElect(s, s.reachable) {
					visit(s)
				}
			}
		}
	}
	return scenarioCount
}

// isDocumentedLimit reports whether a whole site and a machine are restored, and the entry is on only one more voter,
// which is unreachable. The reachable voters then cannot tell s from a power loss that one machine has not survived.
func (s scenario) isDocumentedLimit() bool {
	return s.restored.countVoters() == votersPerSite+1 && s.writers.countVoters() == quorumSize && s.connected != s.writers
}

func TestRestoresLoseNoCommit(t *testing.T) {
	limitCount := 0
	scenarioCount := productionRules.searchLosses(func(s scenario) {
		if !s.isDocumentedLimit() {
			t.Fatalf("a commit is lost with %v", s)
		}
		limitCount++
	})
	t.Logf("%d scenarios, of which %d are the documented limit", scenarioCount, limitCount)
}

// countObservedLosses restores any number of writers, whose commit an asynchronous witness has seen with the counters
// of listObserved.
func countObservedLosses(listObserved func(writers voterSet) voterSet) (lossCount, scenarioCount int) {
	for connected := range allVoters.iterateSubsets {
		if connected.countVoters() < quorumSize || !connected.isCanonical() {
			continue
		}
		for writers := range allVoters.iterateSubsets {
			if !productionRules.canCommit(scenario{connected: connected, writers: writers}) {
				continue
			}
			for restored := range writers.iterateSubsets {
				scenarioCount++
				s := scenario{connected: connected, restored: restored, writers: writers, reachable: allVoters&^writers | restored, observed: listObserved(writers)}
				if productionRules.canElect(s, s.reachable) {
					lossCount++
				}
			}
		}
	}
	return lossCount, scenarioCount
}

// A response carries the counters of a quorum, because the counter of the store that answers does not suffice.
func TestObservedCommitSurvivesEveryRestore(t *testing.T) {
	keepLowest := func(count int) func(voterSet) voterSet {
		return func(writers voterSet) voterSet {
			for writers.countVoters() > count {
				writers &^= 1 << (bits.Len16(uint16(writers)) - 1)
			}
			return writers
		}
	}
	for observedCount, expectsLoss := range map[int]bool{0: true, 1: true, quorumSize: false} {
		lossCount, scenarioCount := countObservedLosses(keepLowest(observedCount))
		t.Logf("with the counters of %d writers, %d of %d scenarios lose the commit", observedCount, lossCount, scenarioCount)
		if lossCount > 0 != expectsLoss {
			t.Errorf("with the counters of %d writers, %d scenarios lose the commit; a loss is expected: %t", observedCount, lossCount, expectsLoss)
		}
	}
}

func TestWeakerRulesLoseACommit(t *testing.T) {
	// allowSilentWitnesses takes the first count silent witnesses for absent ones that agree.
	allowSilentWitnesses := func(count int) func(uint32, []Witness, bool) bool {
		return func(ownSite uint32, witnesses []Witness, isStopFinal bool) bool {
			for range count {
				if index := slices.IndexFunc(witnesses, func(witness Witness) bool { return witness.Answer == Silent }); index >= 0 {
					witnesses[index].Answer = Agrees
					witnesses[index].WasAbsent = true
				}
			}
			return IsProvedByAllSites(ownSite, witnesses, isStopFinal)
		}
	}
	for name, weaker := range map[string]rules{
		"two sites that have restarted": {allowSilentWitnesses(2), CanPin, IsHiddenFrom},
		"seven voters":                  {allowSilentWitnesses(1), CanPin, IsHiddenFrom},
		"any four running witnesses":    {IsProvedByAllSites, func(int) bool { return true }, func(int) bool { return false }},
		"pins without the promise":      {IsProvedByAllSites, CanPin, func(int) bool { return false }},
		"a stop record that no witness has read": {
			func(ownSite uint32, witnesses []Witness, _ bool) bool {
				return IsProvedByAllSites(ownSite, witnesses, true)
			}, CanPin, IsHiddenFrom,
		},
	} {
		t.Run(name, func(t *testing.T) {
			var losses []scenario
			weaker.searchLosses(func(s scenario) {
				if !s.isDocumentedLimit() {
					losses = append(losses, s)
				}
			})
			if len(losses) == 0 {
				t.Fatal("the search found no lost commit")
			}
			t.Logf("%d losses, such as %v", len(losses), losses[len(losses)-1])
		})
	}
}

// The registers of package nodewitness therefore do not replace the pins.
func TestPinsNarrowTheDocumentedLimit(t *testing.T) {
	var countWithPins, countWithoutPins int
	productionRules.searchLosses(func(scenario) { countWithPins++ })
	rules{IsProvedByAllSites, func(int) bool { return false }, IsHiddenFrom}.searchLosses(func(scenario) { countWithoutPins++ })
	if countWithoutPins <= countWithPins {
		t.Fatalf("%d scenarios lose a commit without pins, expected more than %d", countWithoutPins, countWithPins)
	}
}

func TestOrdinaryRestartsNeedNoOperator(t *testing.T) {
	for reachable := range allVoters.iterateSubsets {
		missing := allVoters &^ reachable
		for restarted := range reachable.iterateSubsets {
			isOrdinary := missing.countVoters() <= 1 || (reachable&^restarted).countVoters() >= quorumSize || missing.countVoters() == votersPerSite && restarted.countVoters() <= 2
			s := scenario{connected: reachable, restarted: restarted, reachable: reachable, observed: allVoters}
			if actual := productionRules.canElect(s, reachable); actual != isOrdinary {
				t.Fatalf("the result of the election with %v is %t, expected %t", s, actual, isOrdinary)
			}
		}
	}
}

// The pins of a site outage must not stop two whole sites that have kept running.
func TestPinsStopNoQuorumOfSixVoters(t *testing.T) {
	for connected := range allVoters.iterateSubsets {
		for writers := range allVoters.iterateSubsets {
			if s := (scenario{connected: connected, writers: writers}); writers.countVoters() > quorumSize && !productionRules.canCommit(s) {
				t.Fatalf("no entry is committed with %v", s)
			}
		}
	}
}
