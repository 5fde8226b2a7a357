package election

import (
	"errors"
	"flag"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"testing"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

var runsLargeModels = flag.Bool("model.large", false, "also search the models that take minutes and gigabytes")

// modelBounds makes the state space finite. The counts of events are totals over all replicas.
type modelBounds struct {
	voterCount, campaignCount, entryCount, restartCount uint8
	// swapCount voters are being replaced by as many others, in a joint configuration. The first
	// leader counts only one half: it has not applied that configuration yet, or has applied its end.
	swapCount               uint8
	hasFirstLeaderLeftJoint bool
	hasAttestation          bool
	// hasSlowSyncs lets a candidate send its vote requests before its own vote is durable.
	hasSlowSyncs bool
}

// model is a group of production Machines around an abstract Raft log.
//
// A request stays in the network forever: it is delivered at any later time, any number of times,
// or never. A response only adds to a set that enables a later step, which gives two reductions that
// subsume lost and delayed responses. Votes and acknowledgments are counted at once, and the steps that
// they enable can be delayed forever. Term and check responses stay in the network until one step
// delivers enough of them. Responses that outlive their run or their candidacy are delivered
// explicitly. Pre-votes and timers only restrict when a replica campaigns or votes, and are left out.
type model struct {
	groupState
	bounds                               modelBounds
	descriptor                           *pb.Descriptor
	replicaIDs, incomingIDs, outgoingIDs bitSet
	seed                                 maphash.Seed
	responseCache                        map[responseInputs]*pb.Message
}

// makeDescriptor returns members in ascending order of role, with IDs from 1.
func makeDescriptor(voterCount, swapCount int) *pb.Descriptor {
	roles := slices.Concat(
		slices.Repeat([]pb.Role{pb.Role_ROLE_VOTER}, voterCount-swapCount),
		slices.Repeat([]pb.Role{pb.Role_ROLE_INCOMING_VOTER, pb.Role_ROLE_OUTGOING_VOTER}, swapCount))
	slices.Sort(roles)
	descriptor := &pb.Descriptor{}
	for index, role := range roles {
		descriptor.Replicas = append(descriptor.Replicas, &pb.Replica{ReplicaId: uint64(index + 1), Role: role})
	}
	return descriptor
}

// newModel returns a model in which all replicas are confirmed, and replica 1 leads.
func newModel(bounds modelBounds) *model {
	m := &model{bounds: bounds, descriptor: makeDescriptor(int(bounds.voterCount), int(bounds.swapCount)), seed: maphash.MakeSeed()}
	m.responseCache = map[responseInputs]*pb.Message{}
	m.committedEntries.add(0)
	m.leaderLogs[initialTerm].add(0)
	for _, member := range m.descriptor.Replicas {
		id := uint8(member.ReplicaId)
		m.replicaIDs.add(id)
		if member.Role != pb.Role_ROLE_OUTGOING_VOTER {
			m.incomingIDs.add(id)
		}
		if member.Role != pb.Role_ROLE_INCOMING_VOTER {
			m.outgoingIDs.add(id)
		}
		m.replicas[id] = replicaState{machine: machineState{isConfirmed: true}, term: initialTerm, candidateID: noCandidate, log: m.getLogThrough(0)}
	}
	m.replicas[1].isLeader = true
	return m
}

// isQuorum is Raft's rule for the leader of term. It is independent of the code under test.
func (m *model) isQuorum(term uint8, ids bitSet) bool {
	hasIncomingMajority := 2*(ids&m.incomingIDs).countElements() > m.incomingIDs.countElements()
	hasOutgoingMajority := 2*(ids&m.outgoingIDs).countElements() > m.outgoingIDs.countElements()
	switch {
	case term != initialTerm:
		return hasIncomingMajority && hasOutgoingMajority
	case m.bounds.hasFirstLeaderLeftJoint:
		return hasIncomingMajority
	default:
		return hasOutgoingMajority
	}
}

func (m *model) listPeers(id uint8) bitSet { return m.replicaIDs &^ (1 << id) }

func (m *model) selectReplicas(matches func(*replicaState) bool) (ids bitSet) {
	for id := range m.replicaIDs.iterateElements {
		if matches(&m.replicas[id]) {
			ids.add(id)
		}
	}
	return ids
}

func (m *model) hasRunningLeader(term uint8) bool {
	return m.selectReplicas(func(r *replicaState) bool { return r.isLeader && r.term == term }) != 0
}

// checkInvariants returns an error that describes a violated invariant, or nil.
func (m *model) checkInvariants() error {
	if m.hasTwoLeadersInTerm {
		return errors.New("two elections were won in one term")
	}
	for term := uint8(initialTerm); term <= maxTerm; term++ {
		if m.leaderLogs[term] == 0 {
			continue
		}
		for entryID := range (m.committedEntries &^ m.leaderLogs[term]).iterateElements {
			if getEntryTerm(entryID) < term {
				return fmt.Errorf("the leader of term %d lacks entry %d, committed in term %d", term, entryID, getEntryTerm(entryID))
			}
		}
		if m.isQuorum(term, m.selectReplicas(func(r *replicaState) bool { return r.acknowledgedReadTerms.contains(term) })) {
			return fmt.Errorf("the leader of term %d serves a stale read", term)
		}
	}
	return nil
}

// visitSuccessors makes each other state that follows state the current one, until visit returns false.
func (m *model) visitSuccessors(state groupState, visit func(step) bool) {
	m.groupState = state
	steps := make([]step, 0, 256)
	for id := range m.replicaIDs.iterateElements {
		steps = m.listSteps(steps, id)
	}
	for _, event := range steps {
		m.groupState = state
		stepDefinitions[event.kind].apply(m, event)
		if m.groupState == state {
			continue
		}
		m.sendResponses()
		m.acknowledgeStaleReads()
		if !visit(event) {
			return
		}
	}
}

// computeFingerprint is equal for most permutations of a state. Among 100 million states, a
// collision of two fingerprints has a probability of 0.03%.
func (m *model) computeFingerprint() uint64 {
	canonical := m.groupState
	canonical.canonicalize(m.descriptor.Replicas)
	return maphash.Comparable(m.seed, canonical)
}

// searchStates visits every reachable state, breadth first. An error holds a shortest counterexample.
func (m *model) searchStates() (stateCount int, violation error) {
	initial := m.groupState
	parents := map[uint64]uint64{m.computeFingerprint(): 0}
	for frontier := []*groupState{&initial}; len(frontier) > 0; {
		var nextFrontier []*groupState
		for _, state := range frontier {
			m.groupState = *state
			parent := m.computeFingerprint()
			m.visitSuccessors(*state, func(step) bool {
				fingerprint := m.computeFingerprint()
				if _, isKnown := parents[fingerprint]; !isKnown {
					parents[fingerprint] = parent
					nextFrontier = append(nextFrontier, new(m.groupState))
					violation = m.checkInvariants()
				}
				return violation == nil
			})
			if violation != nil {
				return len(parents), fmt.Errorf("%w:\n%s", violation, m.describePath(initial, parents))
			}
		}
		frontier = nextFrontier
	}
	return len(parents), nil
}

// describePath replays the steps from initial to the current state.
func (m *model) describePath(initial groupState, parents map[uint64]uint64) string {
	var fingerprints []uint64
	for fingerprint := m.computeFingerprint(); parents[fingerprint] != 0; fingerprint = parents[fingerprint] {
		fingerprints = append(fingerprints, fingerprint)
	}
	var lines []string
	m.groupState = initial
	for _, fingerprint := range slices.Backward(fingerprints) {
		m.visitSuccessors(m.groupState, func(event step) bool {
			if m.computeFingerprint() != fingerprint {
				return true
			}
			lines = append(lines, "replica "+event.String())
			return false
		})
	}
	return strings.Join(lines, "\n")
}

func (b modelBounds) String() string {
	return fmt.Sprintf("voters=%d,campaigns=%d,entries=%d,restarts=%d,swaps=%d,left-joint=%t,attestation=%t,slow-syncs=%t",
		b.voterCount, b.campaignCount, b.entryCount, b.restartCount, b.swapCount, b.hasFirstLeaderLeftJoint, b.hasAttestation, b.hasSlowSyncs)
}

func checkModels(t *testing.T, allBounds []modelBounds) {
	for _, bounds := range allBounds {
		t.Run(bounds.String(), func(t *testing.T) {
			stateCount, violation := newModel(bounds).searchStates()
			t.Logf("%d states", stateCount)
			if violation != nil {
				t.Fatal(violation)
			}
		})
	}
}

func TestSmallModelsKeepInvariants(t *testing.T) {
	checkModels(t, []modelBounds{
		{voterCount: 5, campaignCount: 3},
		{voterCount: 3, campaignCount: 2, restartCount: 1, hasAttestation: true, hasSlowSyncs: true},
		{voterCount: 3, campaignCount: 2, entryCount: 1, restartCount: 1},
		{voterCount: 3, campaignCount: 1, entryCount: 1, restartCount: 2},
		{voterCount: 3, campaignCount: 1, entryCount: 1, restartCount: 1, swapCount: 1},
		{voterCount: 3, campaignCount: 1, entryCount: 1, restartCount: 1, swapCount: 1, hasFirstLeaderLeftJoint: true},
		{voterCount: 5, campaignCount: 1, entryCount: 1, restartCount: 1},
	})
}

func TestLargeModelsKeepInvariants(t *testing.T) {
	if !*runsLargeModels {
		t.Skip("needs -model.large")
	}
	checkModels(t, []modelBounds{
		{voterCount: 5, campaignCount: 1, entryCount: 1, restartCount: 1, swapCount: 1},
		{voterCount: 5, campaignCount: 2, entryCount: 1, restartCount: 1},
		{voterCount: 5, campaignCount: 1, entryCount: 1, restartCount: 2},
		{voterCount: 9, campaignCount: 1, entryCount: 1, restartCount: 1},
		{voterCount: 3, campaignCount: 1, entryCount: 1, restartCount: 3},
		{voterCount: 3, campaignCount: 2, entryCount: 2, restartCount: 1, hasAttestation: true, hasSlowSyncs: true},
		{voterCount: 3, campaignCount: 2, entryCount: 1, restartCount: 2},
		{voterCount: 7, campaignCount: 1, entryCount: 1, restartCount: 2},
	})
}
