package replication

import (
	"slices"
	"testing"
)

func listAllOpenChecks() (all []openChecks) {
	for bits := range 16 {
		all = append(all, openChecks{bits&1 != 0, bits&2 != 0, bits&4 != 0, bits&8 != 0})
	}
	return all
}

func TestPermissionsOfEveryCombinationOfOpenChecks(t *testing.T) {
	selected := map[replicaState]bool{}
	for _, c := range listAllOpenChecks() {
		state := c.selectRunningState()
		selected[state] = true
		for permission, expected := range map[permissions]bool{
			canRespond: true,
			canVote:    !c.needsTermPoll,
			canApply:   !c.needsTermPoll && !c.isDiverged,
			canLead:    !c.needsTermPoll && !c.isDiverged && !c.needsHistoryPoll,
			canServe:   !c.isDiverged && !c.needsHistoryPoll && !c.needsComparison,
		} {
			if actual := state.has(permission); actual != expected {
				t.Errorf("%+v: permission %05b of state %q is %v, expected %v", c, permission, state, actual, expected)
			}
		}
	}
	for state := range stateCount {
		isRunning := slices.Contains(runningStates, state)
		if selected[state] != isRunning || (stateTable[state].permissions != 0) != isRunning {
			t.Errorf("state %q: running %v, selected %v, permissions %05b", state, isRunning, selected[state], stateTable[state].permissions)
		}
	}
}

// The table must have exactly the transitions that one event can cause.
func TestEveryPairOfStates(t *testing.T) {
	type transition struct{ from, to replicaState }
	expected := map[transition]bool{{stateNew, stateSuspended}: true, {stateRetiring, stateContradicted}: true, {stateRetiring, stateDeleted}: true, {stateContradicted, stateRetiring}: true}
	for _, checks := range listAllOpenChecks() {
		state := checks.selectRunningState()
		for _, applyEvent := range []func(*openChecks){
			func(c *openChecks) { c.needsTermPoll = false },
			func(c *openChecks) { c.needsHistoryPoll = false },
			func(c *openChecks) { c.needsComparison = false },
			func(c *openChecks) { c.isDiverged = true },
		} {
			next := checks
			applyEvent(&next)
			expected[transition{state, next.selectRunningState()}] = true
		}
		for _, to := range []replicaState{stateSuspended, stateRetiring, stateContradicted} {
			expected[transition{state, to}] = true
		}
		for _, from := range []replicaState{stateNew, stateSuspended} {
			expected[transition{from, state}] = true
		}
	}
	for from := range stateCount {
		for to := range stateCount {
			actual := from
			err := actual.changeTo(to)
			if isValid := from == to || expected[transition{from, to}]; (err == nil) != isValid || (actual == to) != isValid {
				t.Errorf("the change from %q to %q gave state %q and error %v, expected success: %v", from, to, actual, err, isValid)
			}
		}
	}
}
