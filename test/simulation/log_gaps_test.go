package simulation

import "testing"

// This schedule has small change buffers, and loses seven of control's voters.
func TestRecoveryAcceptsSurvivorsAfterGapsInTheLog(t *testing.T) {
	if !*isLong {
		t.Skip("needs -long")
	}
	runWithWatchdog(t, func(t *testing.T) { runSchedule(t, 740121) })
}
