package knownissue

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

var (
	failureMessage = flag.String("failure-message", "row 7 is missing", "how TestMarkedExample fails; empty to pass")
	isIntermittent = flag.Bool("intermittent", false, "mark TestMarkedExample as intermittent")
)

func TestMarkedExample(t *testing.T) {
	t.Run("case (1)", func(t *testing.T) {
		ExpectFailure(t, Issue{Symptom: `row \d+ is missing`, IsIntermittent: *isIntermittent})
		if *failureMessage != "" {
			t.Fatal(*failureMessage)
		}
	})
}

func TestMarkAcceptsOnlyItsSymptom(t *testing.T) {
	for _, test := range []struct {
		failureMessage string
		isIntermittent bool
		isAccepted     bool
		expectedOutput string
	}{
		{"row 1 is missing", false, true, "expected failure: row 1 is missing"},
		{"row 1 is missing", true, true, "expected failure: row 1 is missing"},
		{"timeout", false, false, "without the symptom"},
		{"timeout", true, false, "without the symptom"},
		{"", false, false, "the test passed"},
		{"", true, true, "did not show"},
	} {
		command := exec.Command(os.Args[0], "-test.v", "-test.run=TestMarkedExample", "-failure-message="+test.failureMessage,
			fmt.Sprint("-intermittent=", test.isIntermittent))
		command.Env = append(os.Environ(), UnmarkVariable+"=")
		output, err := command.CombinedOutput()
		if (err == nil) != test.isAccepted || !strings.Contains(string(output), test.expectedOutput) {
			t.Errorf("%+v: got error %v and output:\n%s", test, err, output)
		}
	}
}
