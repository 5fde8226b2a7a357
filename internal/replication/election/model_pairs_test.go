package election

import (
	"slices"
	"strings"
	"testing"
)

// The sites of the nine voters. Replica 1, the first leader, is in siteZ.
const (
	siteZ bitSet = 0b111 << (1 + 3*iota)
	siteY
	siteX
)

// runPair describes two runs. In both, restartedIDs restart after prefix, and then only reachableIDs communicate.
// In the second, writerIDs commit an entry in between, and the reachable ones among them are restored from snapshots.
type runPair struct {
	prefix                                func(*scriptedModel)
	restartedIDs, reachableIDs, writerIDs bitSet
	// startWriters precedes the commit of writerIDs.
	startWriters func(*scriptedModel)
}

// scriptedModel applies chosen steps, and delivers messages only within chosen sets of replicas.
type scriptedModel struct {
	*model
	t *testing.T
}

// applyStep requires that the exhaustive search could take event too.
func (m *scriptedModel) applyStep(event step) {
	m.t.Helper()
	if !slices.Contains(m.listSteps(nil, event.id), event) {
		m.t.Fatalf("step %q is not enabled", event)
	}
	stepDefinitions[event.kind].apply(m.model, event)
}

func (m *scriptedModel) applyToEach(kind stepKind, ids bitSet) {
	for id := range ids.iterateElements {
		m.applyStep(step{kind: kind, id: id})
	}
}

// restartReplicas restarts ids, which then finish their polls with the responses of responderIDs.
func (m *scriptedModel) restartReplicas(ids, responderIDs bitSet) {
	m.applyToEach(stepCrash, ids)
	for id := range ids.iterateElements {
		for peerID := range (responderIDs & m.listPeers(id)).iterateElements {
			m.sendResponse(id, peerID, (*Machine).HandleTermRequest)
		}
		m.applyStep(step{kind: stepFinishPoll, id: id, term: maxTerm})
	}
}

// electLeader makes the replica of ids with the longest log the leader of term, and returns its ID.
func (m *scriptedModel) electLeader(ids bitSet, term uint8) uint8 {
	leaderID := slices.MaxFunc(slices.Collect(ids.iterateElements), func(a, b uint8) int { return int(m.replicas[a].log) - int(m.replicas[b].log) })
	leader, voterIDs := &m.replicas[leaderID], ids&m.listPeers(leaderID)
	m.becomeFollower(leaderID, leader.term)
	for leader.term < term {
		m.applyStep(step{kind: stepCampaign, id: leaderID})
	}
	for id := range voterIDs.iterateElements {
		m.applyStep(step{stepVote, id, leaderID, term, leader.log.findHighest()})
		m.sendResponse(leaderID, id, (*Machine).HandleVoteCheckRequest)
	}
	if m.applyStep(step{kind: stepFinishCheck, id: leaderID}); !leader.isLeader {
		m.t.Fatalf("replicas %b elected no leader of term %d", ids, term)
	}
	return leaderID
}

func (m *scriptedModel) commitEntry(leaderID uint8, ids bitSet) {
	entryID := makeEntryID(m.replicas[leaderID].term, 0)
	m.applyStep(step{kind: stepPropose, id: leaderID, entryID: entryID})
	for id := range ids.iterateElements {
		m.applyStep(step{kind: stepAppend, id: id, entryID: entryID})
	}
	if !m.committedEntries.contains(entryID) {
		m.t.Fatalf("replicas %b did not commit entry %d", ids, entryID)
	}
}

// runUntilRestart returns the first or the second run of pair, at the moment at which reachableIDs must decide.
func (pair runPair) runUntilRestart(t *testing.T, hasRestore bool) *scriptedModel {
	const maxEventCount = 100
	m := &scriptedModel{newModel(modelBounds{
		voterCount: maxReplicaCount, campaignCount: maxEventCount, entryCount: maxEventCount, restartCount: maxEventCount, hasAttestation: true,
	}), t}
	if pair.prefix != nil {
		pair.prefix(m)
	}
	if !hasRestore {
		m.applyToEach(stepCrash, pair.restartedIDs)
		return m
	}
	snapshots := m.replicas
	if pair.startWriters != nil {
		pair.startWriters(m)
	}
	m.commitEntry(m.electLeader(pair.writerIDs, initialTerm+1), pair.writerIDs)
	// A replica that is no writer has taken no step and has received no message, whatever a rule would have it record.
	for id := range (pair.reachableIDs &^ pair.writerIDs).iterateElements {
		if m.replicas[id] != snapshots[id] {
			t.Fatalf("replica %d has changed from %+v to %+v", id, snapshots[id], m.replicas[id])
		}
	}
	m.applyToEach(stepCrash, pair.restartedIDs&^pair.writerIDs)
	for id := range (pair.restartedIDs & pair.writerIDs).iterateElements {
		snapshot := snapshots[id]
		m.rollBackReplica(step{stepUndetectedRollback, id, snapshot.candidateID, snapshot.term, snapshot.log.findHighest()})
	}
	return m
}

// getLocalEvidence omits the fields that describe the network or the history of the run.
func (r replicaState) getLocalEvidence() replicaState {
	r.isRolledBack = false
	clear(r.earlierVoteRequests[:])
	return r
}

// forceElection stands for any rule by which ids serve, and returns the violated invariant, if any.
func (m *scriptedModel) forceElection(ids bitSet) error {
	for id := range ids.iterateElements {
		m.attestReplica(step{id: id})
	}
	m.electLeader(ids, maxTerm)
	return m.checkInvariants()
}

func isWithinSiteAndDrive(ids bitSet) bool {
	return slices.ContainsFunc([]bitSet{siteX, siteY, siteZ}, func(site bitSet) bool { return (ids &^ site).countElements() <= 1 })
}

// The first run of each pair must be served, and the second must not, but the reachable replicas have the same state in
// both. See "Runs that no voter can distinguish" in journal/rollback-evidence.md.
func TestRestoreFromSnapshotsIsIndistinguishableFromRestart(t *testing.T) {
	const firstOfY, secondOfY, thirdOfY bitSet = 1 << 4, 1 << 5, 1 << 6
	const lastFiveIDs = siteX | firstOfY | secondOfY
	for name, pair := range map[string]runPair{
		"unwitnessed restore": {restartedIDs: siteX | siteZ, reachableIDs: siteX | siteZ, writerIDs: siteX | siteY},
		"stopped nodes": {
			restartedIDs: siteX | siteZ, reachableIDs: siteX | siteZ, writerIDs: siteX | siteY,
			startWriters: func(m *scriptedModel) { m.restartReplicas(siteX|siteY, siteX|siteY) },
		},
		"staggered crashes": {
			prefix: func(m *scriptedModel) {
				m.restartReplicas(siteX, siteX|siteZ)
				m.commitEntry(1, siteX|siteZ)
				m.applyToEach(stepConfirm, siteX)
			},
			restartedIDs: siteY, reachableIDs: siteX | siteY, writerIDs: siteY | siteZ,
			startWriters: func(m *scriptedModel) { m.restartReplicas(siteY, siteY|siteZ) },
		},
		"five voters left": {restartedIDs: firstOfY, reachableIDs: lastFiveIDs, writerIDs: siteZ | firstOfY | thirdOfY},
		"sequential stop": {
			restartedIDs: siteX | siteZ | firstOfY | thirdOfY, reachableIDs: siteX | siteZ | firstOfY | thirdOfY, writerIDs: lastFiveIDs,
			startWriters: func(m *scriptedModel) {
				m.applyToEach(stepCrash, lastFiveIDs)
				m.applyToEach(stepAttest, lastFiveIDs)
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			intact, restored := pair.runUntilRestart(t, false), pair.runUntilRestart(t, true)
			for description, ids := range map[string]bitSet{
				"unreachable": intact.replicaIDs &^ pair.reachableIDs, "absent from the commit": intact.replicaIDs &^ pair.writerIDs,
				"restored": restored.selectReplicas(func(r *replicaState) bool { return r.isRolledBack }),
			} {
				if !isWithinSiteAndDrive(ids) {
					t.Fatalf("replicas %b are %s, expected at most a site and a drive", ids, description)
				}
			}
			for id := range pair.reachableIDs.iterateElements {
				if first, second := intact.replicas[id].getLocalEvidence(), restored.replicas[id].getLocalEvidence(); first != second {
					t.Fatalf("replica %d has state %+v without the restore, and %+v with it", id, first, second)
				}
			}
			if err := intact.forceElection(pair.reachableIDs); err != nil {
				t.Errorf("service without the restore is unsafe: %v", err)
			}
			if err := restored.forceElection(pair.reachableIDs); err == nil || !strings.Contains(err.Error(), "lacks entry") {
				t.Errorf("service after the restore gives %v, expected a leader that lacks an entry", err)
			}
		})
	}
}
