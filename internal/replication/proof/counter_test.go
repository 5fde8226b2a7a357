package proof

import "testing"

const maxModelSyncCount = 6

// processState is what a snapshot of a store's memory holds.
type processState struct {
	syncCount  uint64
	disclosure Disclosure
	isChecked  bool
}

// resumptionState is one run of a store, one snapshot of it, and one witness.
type resumptionState struct {
	process, snapshot processState
	witnessedCount    uint64
	// isResumed is set once the process has continued from the snapshot, and hasLostSync if the witness was then ahead.
	isResumed, hasLostSync bool
}

// listSuccessors omits the syncs of a resumed process before its timeout for the witness. Those are the lag of the protocol.
func (s resumptionState) listSuccessors(disclose func(*processState) uint64) (successors []resumptionState) {
	addSuccessor := func(isEnabled bool, change func(*resumptionState)) {
		if next := s; isEnabled {
			change(&next)
			successors = append(successors, next)
		}
	}
	isWithinTimeout := s.hasLostSync && s.process.isChecked
	addSuccessor(s.process.syncCount < maxModelSyncCount && !isWithinTimeout, func(next *resumptionState) { next.process.syncCount++ })
	addSuccessor(true, func(next *resumptionState) { disclose(&next.process) }) // The message is lost.
	addSuccessor(true, func(next *resumptionState) { next.witnessedCount = max(next.witnessedCount, disclose(&next.process)) })
	addSuccessor(true, func(next *resumptionState) { next.process.isChecked = false })
	addSuccessor(!s.process.disclosure.IsContradictedBy(s.witnessedCount), func(next *resumptionState) { next.process.isChecked = true })
	addSuccessor(!s.isResumed, func(next *resumptionState) { next.snapshot = next.process })
	addSuccessor(!s.isResumed, func(next *resumptionState) {
		next.process = next.snapshot
		next.isResumed = true
		next.hasLostSync = next.witnessedCount > next.process.syncCount
	})
	return successors
}

// searchResumptions counts the states in which the witness's report would miss a lost sync, or accuse a process that was not resumed.
func searchResumptions(disclose func(*processState) uint64) (stateCount, missedCount, falseCount int) {
	isKnown := map[resumptionState]bool{{}: true}
	for queue := []resumptionState{{}}; len(queue) > 0; queue = queue[1:] {
		state := queue[0]
		switch isContradicted := state.process.disclosure.IsContradictedBy(state.witnessedCount); {
		case state.hasLostSync && !isContradicted:
			missedCount++
		case !state.isResumed && isContradicted:
			falseCount++
		}
		for _, next := range state.listSuccessors(disclose) {
			if !isKnown[next] {
				isKnown[next] = true
				queue = append(queue, next)
			}
		}
	}
	return len(isKnown), missedCount, falseCount
}

func TestWitnessContradictsExactlyTheResumedProcesses(t *testing.T) {
	stateCount, missedCount, falseCount := searchResumptions(func(p *processState) uint64 { return p.disclosure.Disclose(p.syncCount, p.isChecked) })
	if missedCount > 0 || falseCount > 0 {
		t.Fatalf("of %d states, %d miss a resumption and %d report a false one", stateCount, missedCount, falseCount)
	}
	t.Logf("%d states", stateCount)
}

func TestResumedProcessOvertakesAWitnessOfItsPresentCount(t *testing.T) {
	if _, missedCount, _ := searchResumptions(func(p *processState) uint64 { return p.disclosure.Disclose(p.syncCount, true) }); missedCount == 0 {
		t.Fatal("the search found no missed resumption")
	}
}
