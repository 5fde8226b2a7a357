//go:build processes

package knownissue_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/tristore/tristore/test/fixture"
	"github.com/tristore/tristore/test/knownissue"
)

const (
	lowestPort    = 26100
	scriptTimeout = 5 * time.Minute
	// exitUndecided is the exit status of a script that could not reach the state that its bug needs.
	exitUndecided = 2
)

var runsLongScripts = flag.Bool("long", false, "also run the scripts that take minutes, and need root")

// scripts lists the files of testdata that check a bug on real processes. A fixed one has no Issue.
var scripts = []struct {
	name   string
	isLong bool
	knownissue.Issue
}{
	{name: "rebalancing_fills_site", isLong: true, Issue: knownissue.Issue{Symptom: `extents are not rebuilt`, IsIntermittent: true}},
}

func TestScript(t *testing.T) {
	for _, script := range scripts {
		t.Run(script.name, func(t *testing.T) {
			if script.isLong && !*runsLongScripts {
				t.Skip("needs -long")
			}
			t.Parallel()
			if script.Symptom != "" {
				knownissue.ExpectFailure(t, script.Issue)
			}
			exitStatus, output := runScript(t, script.name)
			if exitStatus == exitUndecided && script.IsIntermittent {
				t.Skip(output)
			}
			if exitStatus != 0 {
				t.Fatalf("exit status %d:\n%s", exitStatus, output)
			}
		})
	}
}

func runScript(t *testing.T, name string) (exitStatus int, output string) {
	executable, err := fixture.BuildExecutable(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	basePort, releasePorts, err := fixture.ReservePorts(lowestPort)
	if err != nil {
		t.Fatal(err)
	}
	defer releasePorts()
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "python3", "-B", filepath.Join("testdata", name+".py"))
	command.Env = append(os.Environ(), "TRISTORE="+executable, fmt.Sprint("BASE_PORT=", basePort))
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) } // The script then stops its cluster.
	text, err := command.CombinedOutput()
	if command.ProcessState == nil {
		t.Fatal(err)
	}
	return command.ProcessState.ExitCode(), string(text)
}
