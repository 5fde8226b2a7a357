package nodewitness

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

var runsLargeModel = flag.Bool("model.large", false, "search the register model with larger bounds")

// The model has one store, and the registers of an old and of a new set. It uses the production code of a register, of the
// store's view of it and of the quorums, and repeats the steps of membership.go.
//
// An acknowledgment stands for every message that waits for a sync: a vote, an append response to the leader, and its copy
// from which a follower commits and answers. All of those leave through the same queue, after RecordSync.
const (
	modelRunCount      = 4
	modelRegisterCount = 3
	oldSet, newSet     = 1, 2
)

type modelSet struct {
	name            uint8
	registerIndexes []uint8
	writeQuorum     uint32
}

// A search has one set with real quorums, or two sets with one register each, which stands for a quorum.
var (
	fixedSets    = []modelSet{{oldSet, []uint8{0, 1, 2}, 2}}
	changingSets = []modelSet{{oldSet, []uint8{0}, 1}, {newSet, []uint8{1}, 1}}
	writeSteps   = [modelRegisterCount]string{"write register 0", "write register 1", "write register 2"}
)

type modelCounter struct{ runID, syncCount uint8 }

func (c modelCounter) encode() *pb.SyncCounter {
	if c.runID == 0 {
		return nil
	}
	return &pb.SyncCounter{RunId: uint64(c.runID), SyncCount: uint64(c.syncCount)}
}

type modelDisk struct {
	// syncCounts are indexed by run ID. entries has a bit for each sync, and sets one for each set in the state.
	syncCounts    [modelRunCount + 1]uint8
	entries, sets uint8
}

type modelView struct {
	comparedRunID, recordedCount uint8
	needsDeletion, isDeleted     bool
}

func (v modelView) decode() registerView {
	return registerView{uint64(v.comparedRunID), uint64(v.recordedCount), v.needsDeletion, v.isDeleted}
}

type modelRequest struct {
	replacedRunID uint8
	counter       modelCounter
}

type modelState struct {
	disk, diskCopy modelDisk
	// acknowledged has the entries that the store has acknowledged in any run.
	acknowledged, syncCount       uint8
	registers                     [modelRegisterCount]modelCounter
	isRegisterLost                [modelRegisterCount]bool
	changesSets, hasCreatedNewSet bool
	// delayed is a write that can arrive at any later time, also in another run.
	delayed modelRequest

	// The memory of the present run. nextSets are those of the next state, and activeSets those that RecordSync awaits.
	runID, initialSets, nextSets, activeSets uint8
	isConfirmed                              bool
	views                                    [modelRegisterCount]modelView
}

type modelOptions struct {
	runCount, syncCount      uint8
	changesSets, delaysWrite bool
	// removedRule names the one rule that the search omits.
	removedRule string
}

func (s *modelState) getCounter() modelCounter {
	return modelCounter{s.runID, s.disk.syncCounts[s.runID]}
}

func (s *modelState) listSets() []modelSet {
	if s.changesSets {
		return changingSets
	}
	return fixedSets
}

func (s *modelState) holdsForSets(sets uint8, condition func(*registerSet) bool) bool {
	for _, members := range s.listSets() {
		if sets&members.name == 0 {
			continue
		}
		set := &registerSet{description: &pb.WitnessSet{WriteQuorum: members.writeQuorum, Registers: make([]*pb.WitnessRegister, len(members.registerIndexes))}}
		for _, index := range members.registerIndexes {
			set.registers = append(set.registers, &register{registerView: s.views[index].decode()})
		}
		if !condition(set) {
			return false
		}
	}
	return true
}

func (s *modelState) isRecorded(sets uint8, syncCount uint64) bool {
	return s.holdsForSets(sets, func(set *registerSet) bool { return set.isRecorded(syncCount) })
}

func (s *modelState) startRun() {
	s.runID++
	s.disk.syncCounts[s.runID] = 1
	s.initialSets, s.nextSets, s.activeSets = s.disk.sets, s.disk.sets, s.disk.sets
	s.isConfirmed, s.views = false, [modelRegisterCount]modelView{}
}

func (s *modelState) deliverRequest(index uint8, request *pb.RegisterRequest, options modelOptions) *pb.RegisterState {
	table := registerTable{entries: map[uint64]registerEntry{}}
	if !s.isRegisterLost[index] {
		table.entries[1] = registerEntry{counter: s.registers[index].encode()}
	}
	if options.removedRule == "a write names the run that it replaces" {
		request.ReplacedRunId = uint64(s.registers[index].runID)
	}
	response := table.handleRequest(request)
	s.isRegisterLost[index] = response.RegisterId == 0
	s.registers[index] = modelCounter{uint8(response.Counter.GetRunId()), uint8(response.Counter.GetSyncCount())}
	return response
}

func (s *modelState) writeRegister(index uint8, options modelOptions) {
	view, counter := s.views[index].decode(), s.getCounter().encode()
	response := s.deliverRequest(index, view.makeRequest(1, counter), options)
	lost := view.handleResponse(response, counter, func(earlier *pb.SyncCounter) bool {
		return earlier.RunId != uint64(s.runID) && earlier.SyncCount <= uint64(s.disk.syncCounts[earlier.RunId])
	})
	if lost != nil && options.removedRule == "a contradicting register is deleted" {
		view.needsDeletion, view.isDeleted = false, true
	}
	s.views[index] = modelView{uint8(view.comparedRunID), uint8(view.recordedCount), view.needsDeletion, view.isDeleted}
}

func (s *modelState) hasLostNoSync(options modelOptions) bool {
	sets := s.initialSets
	if options.removedRule == "every set must agree" && sets == oldSet|newSet {
		sets = newSet
	}
	return sets != 0 && s.holdsForSets(sets, func(set *registerSet) bool {
		if options.removedRule == "the read quorum" {
			set.description.WriteQuorum++
		}
		return set.hasAgreed()
	})
}

// visitSuccessors calls visit with each state that follows s in one step.
func (s modelState) visitSuccessors(options modelOptions, visit func(step string, next modelState)) {
	try := func(step string, isEnabled bool, apply func(next *modelState)) {
		if isEnabled {
			next := s
			apply(&next)
			visit(step, next)
		}
	}
	counter, canRestart := s.getCounter(), s.runID < options.runCount
	try("sync", s.syncCount < options.syncCount, func(n *modelState) {
		n.disk.syncCounts[n.runID]++
		n.disk.entries |= 1 << n.syncCount
		n.disk.sets = n.nextSets
		n.activeSets &= n.nextSets
		n.syncCount++
	})
	skipsFirstSync := options.removedRule == "the first sync of a run" && counter.syncCount == 1
	try("acknowledge", skipsFirstSync || s.isRecorded(s.activeSets, uint64(counter.syncCount)), func(n *modelState) { n.acknowledged |= n.disk.entries })
	try("copy the disk", true, func(n *modelState) { n.diskCopy = n.disk })
	try("restart", canRestart, (*modelState).startRun)
	try("restore the copy", canRestart, func(n *modelState) { n.disk = n.diskCopy; n.startRun() })
	try("swap the disk and the copy", canRestart, func(n *modelState) { n.disk, n.diskCopy = n.diskCopy, n.disk; n.startRun() })
	try("confirm itself", s.changesSets && s.hasLostNoSync(options), func(n *modelState) { n.isConfirmed = true })
	for _, set := range s.listSets() {
		for _, index := range set.registerIndexes {
			try(writeSteps[index], s.activeSets&set.name != 0, func(n *modelState) { n.writeRegister(index, options) })
		}
	}
	try("delay a write of register 0", options.delaysWrite && s.delayed.counter.runID == 0, func(n *modelState) {
		n.delayed = modelRequest{n.views[0].comparedRunID, counter}
	})
	try("deliver the delayed write", s.delayed.counter.runID != 0, func(n *modelState) {
		n.deliverRequest(0, &pb.RegisterRequest{RegisterId: 1, Counter: n.delayed.counter.encode(), ReplacedRunId: uint64(n.delayed.replacedRunID)}, options)
	})
	try("restart witness 1", !s.changesSets, func(n *modelState) { n.isRegisterLost[1], n.registers[1] = true, modelCounter{} })
	if !options.changesSets {
		return
	}
	try("catch up with a leader", !s.isConfirmed, func(n *modelState) { n.disk.entries |= n.acknowledged; n.isConfirmed = true })
	mayChange := s.isConfirmed || options.removedRule == "only a confirmed store changes its sets"
	try("add the new set", mayChange && !s.hasCreatedNewSet && s.nextSets == oldSet, func(n *modelState) {
		n.hasCreatedNewSet, n.nextSets, n.activeSets = true, oldSet|newSet, oldSet|newSet
	})
	isJointRecorded := s.isRecorded(oldSet|newSet, uint64(counter.syncCount)) || options.removedRule == "the old set records the joint state"
	try("remove the old set", mayChange && s.disk.sets == oldSet|newSet && isJointRecorded, func(n *modelState) { n.nextSets &^= oldSet })
	try("start to delete the old set", mayChange && s.nextSets == oldSet, func(n *modelState) { n.views[0].needsDeletion = true })
	isDeleted := s.isRecorded(oldSet, deletedCount) || options.removedRule == "a set is deleted before its removal"
	try("remove the deleted set", mayChange && s.nextSets == oldSet && isDeleted, func(n *modelState) { n.nextSets = 0 })
}

// searchLoss returns the shortest history in which a store that lacks an acknowledged entry confirms itself, or nil.
func searchLoss(options modelOptions) (steps []string, stateCount int) {
	type edge struct {
		parentIndex int
		step        string
	}
	start := modelState{disk: modelDisk{sets: oldSet}, changesSets: options.changesSets}
	start.startRun()
	start.diskCopy, start.isConfirmed, start.initialSets = start.disk, true, 0
	states, edges, isVisited := []modelState{start}, []edge{{}}, map[modelState]bool{start: true}
	for index := 0; index < len(states); index++ {
		state := states[index]
		if state.acknowledged&^state.disk.entries != 0 && state.hasLostNoSync(options) {
			for ; index > 0; index = edges[index].parentIndex {
				steps = append(steps, edges[index].step)
			}
			slices.Reverse(steps)
			return steps, len(states)
		}
		state.visitSuccessors(options, func(step string, next modelState) {
			if !isVisited[next] {
				isVisited[next] = true
				states, edges = append(states, next), append(edges, edge{index, step})
			}
		})
	}
	return nil, len(states)
}

func TestRegistersProveNoStoreThatLacksAnAcknowledgedEntry(t *testing.T) {
	bounds := []modelOptions{{runCount: 3, syncCount: 1}, {runCount: 2, syncCount: 2, delaysWrite: true}, {runCount: 2, syncCount: 3, changesSets: true}, {runCount: 3, syncCount: 2, changesSets: true}}
	if *runsLargeModel {
		bounds = []modelOptions{{runCount: 3, syncCount: 2}, {runCount: 3, syncCount: 1, delaysWrite: true}, {runCount: 3, syncCount: 3, changesSets: true}}
	}
	for _, options := range bounds {
		t.Run(fmt.Sprintf("%+v", options), func(t *testing.T) {
			t.Parallel()
			steps, stateCount := searchLoss(options)
			if steps != nil {
				t.Fatalf("an entry is lost after: %s", strings.Join(steps, "; "))
			}
			t.Logf("%d states", stateCount)
		})
	}
}

func TestEachRuleOfTheRegistersIsNecessary(t *testing.T) {
	for _, options := range []modelOptions{
		{removedRule: "the read quorum", runCount: 2, syncCount: 1},
		{removedRule: "the first sync of a run", runCount: 3, syncCount: 1},
		{removedRule: "a write names the run that it replaces", runCount: 2, syncCount: 1},
		{removedRule: "a contradicting register is deleted", runCount: 3, syncCount: 2},
		{removedRule: "only a confirmed store changes its sets", runCount: 3, syncCount: 3, changesSets: true},
		{removedRule: "every set must agree", runCount: 3, syncCount: 2, changesSets: true},
		{removedRule: "the old set records the joint state", runCount: 2, syncCount: 2, changesSets: true},
		{removedRule: "a set is deleted before its removal", runCount: 2, syncCount: 1, changesSets: true},
	} {
		t.Run(options.removedRule, func(t *testing.T) {
			t.Parallel()
			steps, stateCount := searchLoss(options)
			if steps == nil {
				t.Fatalf("none of %d states loses an entry", stateCount)
			}
			t.Logf("%d states, %d steps: %s", stateCount, len(steps), strings.Join(steps, "; "))
		})
	}
}

// searchHiddenResumption tries every set of witnesses that records a resumption, and every restore of a site and a
// machine. It reports whether the witnesses that then have no resumption can prove the stop record.
func searchHiddenResumption(witnessesPerSite int, mayResume func([]*pb.StopWitness) bool) bool {
	record := &pb.StopRecord{}
	for index := range 3 * witnessesPerSite {
		record.Witnesses = append(record.Witnesses, &pb.StopWitness{NodeId: uint32(index), Site: uint32(index % 3)})
	}
	for mask := range 1 << len(record.Witnesses) {
		written := slices.DeleteFunc(slices.Clone(record.Witnesses), func(w *pb.StopWitness) bool { return mask>>w.NodeId&1 == 0 })
		if !mayResume(written) {
			continue
		}
		for _, machine := range record.Witnesses { // By symmetry, site 0 is the restored one.
			intact := slices.DeleteFunc(slices.Clone(written), func(w *pb.StopWitness) bool { return w.Site == 0 || w == machine })
			if isStopQuorum(record, len(record.Witnesses)-len(intact)) {
				return true
			}
		}
	}
	return false
}

func TestRestoreOfASiteAndAMachineHidesNoResumption(t *testing.T) {
	for witnessesPerSite := minStopWitnessesPerSite; witnessesPerSite <= maxStopWitnessesPerSite; witnessesPerSite++ {
		if searchHiddenResumption(witnessesPerSite, isResumptionQuorum) {
			t.Errorf("a resumption is hidden with %d witnesses per site", witnessesPerSite)
		}
	}
	addWitness := func(written []*pb.StopWitness) bool {
		return isResumptionQuorum(append(slices.Clone(written), &pb.StopWitness{Site: 3}))
	}
	if !searchHiddenResumption(minStopWitnessesPerSite, addWitness) {
		t.Error("no resumption is hidden with one witness fewer")
	}
}
