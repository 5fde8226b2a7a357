package simulation

import (
	"testing"

	"github.com/tristore/tristore/test/knownissue"
)

// This schedule has small change buffers, and loses seven of control's voters. About a quarter of its runs fail.
func TestRecoveryAcceptsSurvivorsAfterGapsInTheLog(t *testing.T) {
	if !*isLong {
		t.Skip("needs -long")
	}
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `FAILURE: recover control: .* may belong to another history`, IsIntermittent: true})
	runWithWatchdog(t, func(t *testing.T) { runSchedule(t, 740121) })
}
