package faults

import (
	"context"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

// The index directories of two sites are destroyed while the third is down. It returns with its old replicas.
func TestMetadataRecoveryWithASiteDown(t *testing.T) {
	skipUnlessFullSize(t)
	c := startCluster(t, newScheduleSettings())
	running := c.startLoad(newScheduleWorkload(), schedulePutRate)
	time.Sleep(25 * time.Second)
	running.stop()
	time.Sleep(10 * time.Second) // A recovery may lose the writes of this time.

	c.stopNodes(syscall.SIGKILL, c.members...)
	wiped := c.selectOthers(c.selectSite(2))
	for _, m := range wiped {
		c.emptyDirectory(m.IndexDirectory)
	}
	c.startNodes(wiped...)
	c.runRecoverCommand("--confirm")
	c.verifyHistory()

	running = c.startLoad(newScheduleWorkload(), schedulePutRate)
	c.startNodes(c.selectSite(2)...)
	c.runRecoverCommand("--release")
	time.Sleep(5 * time.Second)
	c.verifyRecovery(running)
}

func (c *testCluster) runRecoverCommand(option string) {
	ctx, cancel := context.WithTimeout(c.t.Context(), convergenceTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, executable, "admin", "--config", c.Describe().ConfigPath, "recover", option)
	command.Dir = c.directory
	output, err := command.CombinedOutput()
	c.logEvent("admin recover %s:\n%s", option, output)
	c.requireSuccess(err)
}
