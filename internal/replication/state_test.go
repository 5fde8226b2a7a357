package replication

import "testing"

func TestPermissionsOfEveryCombinationOfOpenChecks(t *testing.T) {
	for bits := range 16 {
		c := openChecks{bits&1 != 0, bits&2 != 0, bits&4 != 0, bits&8 != 0}
		state := c.selectRunningState()
		for permission, expected := range map[permissions]bool{
			canRespond:  true,
			canVote:     !c.needsTermPoll,
			canApply:    !c.needsTermPoll && !c.isDiverged,
			canCampaign: !c.needsTermPoll && !c.isDiverged,
			canLead:     !c.needsTermPoll && !c.isDiverged && !c.needsHistoryPoll,
			canServe:    !c.isDiverged && !c.needsHistoryPoll && !c.needsComparison,
		} {
			if actual := state.has(permission); actual != expected {
				t.Errorf("%+v: permission %06b of state %q is %v, expected %v", c, permission, state, actual, expected)
			}
		}
	}
}

func TestOnlyASuspendedReplicaRunsAgain(t *testing.T) {
	for state := stateSuspended; state < stateCount; state++ {
		if state.has(^canApply) {
			t.Errorf("stopped state %q has permissions %06b", state, stateTable[state].permissions)
		}
		for _, next := range []replicaState{stateRunning, stateSuspended} {
			actual := state
			err := actual.changeTo(next)
			if isValid := state == stateSuspended; (err == nil) != isValid || (actual == next) != isValid {
				t.Errorf("the change from %q to %q gave state %q and error %v, expected success: %v", state, next, actual, err, isValid)
			}
		}
	}
}
