package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/recovery"
)

func TestRecoveryFromSurvivorsPrintsNoZeroTime(t *testing.T) {
	var output strings.Builder
	printRecoveryResult(&output, "Index", &recovery.Result{SurvivorCount: 1})
	if strings.Contains(output.String(), "0001") {
		t.Errorf("the output is %q, expected no time", output.String())
	}
}

func TestEachDoubtOfARecoveryGivesTheWarningExitStatus(t *testing.T) {
	for name, report := range map[string]recovery.Report{
		"discarded changes": {Index: &recovery.Result{HasDiscardedChanges: true}},
		"mixed histories":   {Control: &recovery.Result{MayMixHistories: true}},
		"earlier gaps":      {MayOmitGaps: true},
	} {
		if coder, ok := errors.AsType[exitCoder](checkRecovery(report)); !ok || coder.ExitCode() != exitWarning {
			t.Errorf("%s: the result is %v, expected exit status %d", name, coder, exitWarning)
		}
	}
}

func TestGapInTheLogIsReportedByFinishedAndUnfinishedRecoveries(t *testing.T) {
	report := recovery.Report{Control: &recovery.Result{GroupCount: 1, Gaps: []string{"from a to b"}}}
	if coder, ok := errors.AsType[exitCoder](checkRecovery(report)); !ok || coder.ExitCode() != exitWarning {
		t.Errorf("the result is %v, expected exit status %d", coder, exitWarning)
	}
	if err := describeUnfinishedRecovery(report, errors.New("interrupted")); !strings.Contains(err.Error(), "from a to b") {
		t.Errorf("the error is %q, expected the gap", err)
	}
}
