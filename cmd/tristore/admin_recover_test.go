package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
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

func TestEachListedHistoryIsAValueOfTheFlag(t *testing.T) {
	fork := &recovery.ForkError{Store: "index", Heads: []*recoverypb.Head{{StartMs: 5001, LastMs: 9000}, {StartMs: 1000, LastMs: 4321, LastWriteMs: 4000}}}
	lines := strings.Split(fork.Error(), "\n")[1:]
	for index, expected := range []historyFlag{4321, recovery.LatestHistoryMs} {
		var actual historyFlag
		if err := actual.Set(strings.Fields(lines[index])[1]); err != nil || actual != expected {
			t.Errorf("the line %q gives %d and the error %v, expected %d", lines[index], actual, err, expected)
		}
	}
	if new(historyFlag).Set("30m") == nil {
		t.Error("a duration was accepted")
	}
}
