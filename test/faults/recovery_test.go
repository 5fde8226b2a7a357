package faults

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/history"
)

// recoveryLossWindow is the time before a loss of the metadata whose writes a recovery may lose.
const recoveryLossWindow = 10 * time.Second

// lossWindow is an interval in Unix nanoseconds.
type lossWindow struct{ start, end int64 }

// The index directories of two sites are destroyed while the third is down. It returns with its old replicas.
func TestMetadataRecoveryWithASiteDown(t *testing.T) {
	skipUnlessFullSize(t)
	c := startCluster(t, newScheduleSettings())
	running := c.startLoad(newScheduleWorkload(), schedulePutRate)
	time.Sleep(25 * time.Second)
	running.stop()
	time.Sleep(recoveryLossWindow)

	c.stopNodes(syscall.SIGKILL, c.members...)
	wiped := c.selectOthers(c.selectSite(2))
	for _, m := range wiped {
		c.emptyDirectory(m.IndexDirectory)
	}
	c.startNodes(wiped...)
	c.runAdminCommand("recover", "--confirm")
	c.verifyHistory()

	running = c.startLoad(newScheduleWorkload(), schedulePutRate)
	c.startNodes(c.selectSite(2)...)
	c.runAdminCommand("recover", "--release")
	time.Sleep(5 * time.Second)
	c.verifyRecovery(running)
}

// The master key is rotated under load, each time just before a site is killed. Then every index directory is destroyed.
func TestMasterKeyRotationsWithCrashesAndARecoveryLoseNothing(t *testing.T) {
	skipUnlessFullSize(t)
	c := startCluster(t, newScheduleSettings())
	running := c.startLoad(newScheduleWorkload(), schedulePutRate)
	for site := range siteCount {
		time.Sleep(4 * time.Second)
		c.runAdminCommand("master-key", "rotate")
		time.Sleep(time.Duration(site) * time.Second) // The kills fall before, into and after the activation.
		endOutage := c.beginOutage(c.selectSite(site), false)
		c.stopNodes(syscall.SIGKILL, c.selectSite(site)...)
		c.startNodes(c.selectSite(site)...)
		c.waitUntilReady(c.members...)
		endOutage()
		c.waitForMasterKey()
	}
	time.Sleep(4 * time.Second)
	running.stop()
	time.Sleep(recoveryLossWindow)

	c.stopNodes(syscall.SIGKILL, c.members...)
	for _, m := range c.members {
		c.emptyDirectory(m.IndexDirectory)
	}
	c.startNodes(c.members...)
	c.runAdminCommand("recover", "--confirm")
	c.verifyHistory()
}

// waitForMasterKey waits until the key in the security directory, which all nodes share, is active.
func (c *testCluster) waitForMasterKey() {
	key, err := c.Config.LoadMasterKey()
	c.requireSuccess(err)
	c.waitUntil(recoveryTimeout, func() error {
		if actual := callAdmin(c, adminapi.GetStatus, adminapi.Empty{}).Recovery.MasterKeyID; actual != key.ID().String() {
			return fmt.Errorf("master key %q is active, expected %v", actual, key.ID())
		}
		return nil
	})
	c.runAdminCommand("master-key", "verify", c.Config.MasterKeyPath())
}

// Clients, splits, repacking and collection run when every index directory is destroyed, and the clients continue during the recovery.
func TestMetadataRecoveryUnderLoad(t *testing.T) {
	skipUnlessFullSize(t)
	c := startCluster(t, newScheduleSettings())
	specification := newScheduleWorkload()
	specification.DateChangeInterval = 40 * time.Second // The ranges of a new date split just before the loss.
	running := c.startLoad(specification, schedulePutRate)
	time.Sleep(35 * time.Second)
	running.stopModelWorkload() // Its checker allows no lost write.
	time.Sleep(recoveryLossWindow)

	lossTime := time.Now()
	c.stopNodes(syscall.SIGKILL, c.members...)
	for _, m := range c.members {
		c.emptyDirectory(m.IndexDirectory)
	}
	window := lossWindow{start: lossTime.Add(-recoveryLossWindow).UnixNano(), end: time.Now().UnixNano()}
	running.lossWindow = &window
	c.logEvent("destroyed every index directory")
	c.startNodes(c.members...)
	c.runAdminCommand("recover", "--confirm")
	running.stop()
	if audit := callAdmin(c, adminapi.Audit, adminapi.Empty{}); audit.DanglingCount > 0 || audit.KeyCount == 0 {
		t.Fatalf("audit of the recovered index: %+v, expected keys and no dangling entry", audit)
	}
	if c.countOperations(lossTime.Add(-time.Second), lossTime, isAcknowledgedMutation) == 0 {
		t.Error("no write was acknowledged in the last second before the loss")
	}
	for index, recorded := range c.histories {
		c.histories[index] = recorded.AllowLostWrites(window.start, window.end)
	}
	c.verifyHistory()
	c.logLostObjects(lossTime)

	running = c.startLoad(newScheduleWorkload(), schedulePutRate)
	c.runAdminCommand("recover", "--release")
	time.Sleep(5 * time.Second)
	c.verifyRecovery(running)
}

// logLostObjects reports the PUTs with status 200 whose key was never deleted, and is absent from the read-back.
func (c *testCluster) logLostObjects(lossTime time.Time) {
	isAbsent := map[string]bool{}
	isDeleted := map[string]bool{}
	var puts []history.Operation
	for _, recorded := range c.histories {
		for _, operation := range recorded.Operations {
			switch {
			case operation.ReadBack && operation.Outcome == history.NotFound:
				isAbsent[operation.Key] = true
			case operation.Kind == history.Delete:
				isDeleted[operation.Key] = true
			case operation.Kind == history.Put && operation.Status == http.StatusOK:
				puts = append(puts, operation)
			}
		}
	}
	lost := slices.DeleteFunc(puts, func(put history.Operation) bool { return !isAbsent[put.Key] || isDeleted[put.Key] })
	var maxAge time.Duration
	for _, put := range lost {
		maxAge = max(maxAge, lossTime.Sub(time.Unix(0, put.End)))
	}
	c.logEvent("%d acknowledged PUTs were lost, the oldest from %s before the loss", len(lost), maxAge)
}

func (c *testCluster) runAdminCommand(arguments ...string) {
	ctx, cancel := context.WithTimeout(c.t.Context(), convergenceTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, executable, append([]string{"admin", "--config", c.Describe().ConfigPath}, arguments...)...)
	command.Dir = c.directory
	output, err := command.CombinedOutput()
	c.logEvent("admin %v:\n%s", arguments, output)
	c.requireSuccess(err)
}
