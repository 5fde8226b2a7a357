// Package knownissue marks the test of an open bug as expected to fail.
//
// The test asserts the correct behavior, and starts with the mark:
//
//	func TestDrainSurvivesRestart(t *testing.T) {
//		knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `drive \d+ is ACTIVE, expected DRAINING`})
//		...
//
// The fix deletes the mark, and the bug's line under "Known issues" in README.md.
package knownissue

import (
	"errors"
	"flag"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// UnmarkVariable names the environment variable that, if not empty, disables every mark, so that the tests fail.
const UnmarkVariable = "TRISTORE_SHOW_KNOWN_ISSUES"

// Issue describes how the test of an open bug fails.
type Issue struct {
	// Symptom is a regular expression that matches the output of this bug's failure, and of no other.
	Symptom string
	// IsIntermittent means that the bug depends on timing or placement, so that the test may pass.
	IsIntermittent bool
}

// ExpectFailure runs the test t in a child process, and ends t. It skips t if the child fails with the symptom of
// issue. It fails t if the child fails otherwise, or passes although issue is not intermittent.
// Only t.Parallel may precede the call, which must be outside any synctest bubble.
func ExpectFailure(t *testing.T, issue Issue) {
	t.Helper()
	if issue.Symptom == "" {
		t.Fatal("issue.Symptom is empty, and would match every failure")
	}
	if os.Getenv(UnmarkVariable) != "" {
		return
	}
	output, err := runUnmarked(t)
	symptom := regexp.MustCompile(issue.Symptom).Find(output)
	_, hasFailed := errors.AsType[*exec.ExitError](err)
	switch {
	case hasFailed && symptom != nil:
		t.Skipf("expected failure: %s", symptom)
	case err != nil:
		t.Fatalf("the test failed (%v) without the symptom %q:\n%s", err, issue.Symptom, output)
	case issue.IsIntermittent:
		t.Skip("this run did not show the intermittent bug")
	default:
		t.Fatal("the test passed: if its bug is fixed, delete the mark and the known issue in README.md")
	}
}

// runUnmarked runs only t in a child process, with the flags of the test's package.
func runUnmarked(t *testing.T) (output []byte, err error) {
	var patterns []string
	for name := range strings.SplitSeq(t.Name(), "/") {
		patterns = append(patterns, "^"+regexp.QuoteMeta(name)+"$")
	}
	arguments := []string{"-test.run=" + strings.Join(patterns, "/")}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") || f.Name == "test.timeout" {
			arguments = append(arguments, "-"+f.Name+"="+f.Value.String())
		}
	})
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.Env = append(os.Environ(), UnmarkVariable+"=1")
	return command.CombinedOutput()
}
