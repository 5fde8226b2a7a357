// Package admincli runs `tristore admin` against clusters of real processes.
package admincli

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/test/harness"
)

type adminCluster struct {
	*harness.Cluster
	t *testing.T
}

func startCluster(t *testing.T) adminCluster {
	started, err := harness.Start(devcluster.Layout{NodesPerSite: 3}, false)
	c := adminCluster{started, t}
	c.requireSuccess(err)
	t.Cleanup(func() { c.requireSuccess(c.Close()) })
	return c
}

func (c adminCluster) requireSuccess(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c adminCluster) runAdmin(arguments ...string) (output string, exitCode int) {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, c.Executable, append([]string{"admin", "--config", c.Description.ConfigPath}, arguments...)...)
	text, _ := command.CombinedOutput() // the exit code reports a failure
	return string(text), command.ProcessState.ExitCode()
}

// waitForOutput repeats a command until it prints expected, and returns the result of that run.
func (c adminCluster) waitForOutput(expected string, arguments ...string) (output string, exitCode int) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !strings.Contains(output, expected); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("%q printed %q, expected %q", arguments, output, expected)
		}
		output, exitCode = c.runAdmin(arguments...)
	}
	return output, exitCode
}

func TestChangesSucceedWhileTheFirstNodeIsPaused(t *testing.T) {
	c := startCluster(t)
	first := c.Nodes[0]
	c.requireSuccess(c.SignalNode(first.Name, syscall.SIGSTOP))
	defer func() { c.requireSuccess(c.SignalNode(first.Name, syscall.SIGCONT)) }()
	for _, arguments := range []string{
		"settings scrub_period=100h",
		"keys create uploader",
		"settings scrub_period=101h --endpoint " + first.AdminEndpoint + "," + c.Nodes[1].AdminEndpoint,
	} {
		if output, exitCode := c.runAdmin(strings.Fields(arguments)...); exitCode != 0 {
			t.Errorf("%s: exit status %d, expected 0: %s", arguments, exitCode, output)
		}
	}
}

func TestHealthRecommendsAttestationForFiveRestartedVoters(t *testing.T) {
	c := startCluster(t)
	var survivors []devcluster.NodeDescription
	for index, node := range c.Nodes {
		if index%cluster.SiteCount == 0 {
			c.requireSuccess(c.StopNode(node.Name, syscall.SIGKILL))
		} else {
			survivors = append(survivors, node)
		}
	}
	c.waitForOutput("100h", "settings", "scrub_period=100h")
	for _, node := range survivors {
		c.requireSuccess(c.StopNode(node.Name, syscall.SIGKILL))
	}
	c.requireSuccess(os.RemoveAll(survivors[0].IndexDirectory))
	c.requireSuccess(os.Mkdir(survivors[0].IndexDirectory, 0o700))
	var names []string
	for _, node := range survivors {
		c.requireSuccess(c.StartNode(node.Name))
		names = append(names, node.Name)
	}
	intactNames := names[1:]
	for _, command := range []string{"status", "health"} {
		output, exitCode := c.waitForOutput("["+strings.Join(intactNames, " ")+"]", command)
		if exitCode != 3 || !strings.Contains(output, "admin attest") || strings.Contains(output, "recover") {
			t.Errorf("%s: exit status %d and output %q, expected 3 and only the remedy attest", command, exitCode, output)
		}
	}
	if output, exitCode := c.runAdmin(append([]string{"attest", "--confirm"}, intactNames...)...); exitCode != 0 {
		t.Fatalf("attest: exit status %d, expected 0: %s", exitCode, output)
	}
	c.waitForOutput("100h", "settings")
}
