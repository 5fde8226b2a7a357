package faults

import (
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/test/storedamage"
)

// startMetadataScenario starts a cluster in which a wrong deletion takes seconds, and a load on it.
func startMetadataScenario(t *testing.T) (*testCluster, *load) {
	c := startCluster(t, newScheduleSettings())
	c.watchHealth()
	running := c.startLoad(newScheduleWorkload(), schedulePutRate)
	time.Sleep(3 * time.Second)
	return c, running
}

// findVoter returns a node of the site that votes in control and in the first cell.
func (c *testCluster) findVoter(site int) *member {
	status := callAdmin(c, adminapi.GetStatus, adminapi.Empty{})
	return c.selectMembers(func(m *member) bool {
		return m.site == site && slices.Contains(status.Control.Voters, m.Name) && slices.Contains(status.Index.Cells[0].Nodes, m.Name)
	})[0]
}

// It fails if the settings of the schedules delay a replacement for far longer than their faults last.
func TestSpareReplacesTheOnlyAbsentVoterUnderLoad(t *testing.T) {
	c, running := startMetadataScenario(t)
	voter := c.findVoter(0)
	c.stopNodes(syscall.SIGKILL, voter)
	c.waitUntil(30*time.Second, func() error {
		status := callAdmin(c, adminapi.GetStatus, adminapi.Empty{})
		if slices.Contains(slices.Concat(status.Control.Voters, status.Index.Cells[0].Nodes), voter.Name) {
			return fmt.Errorf("%s is still a voter", voter.Name)
		}
		return nil
	})
	c.startNodes(voter)
	c.waitUntilReady(c.members...)
	running.stop()
	c.verifyHistory()
}

// The stores of one node return to an older state, except for their newest WALs. Pebble opens them,
// with a gap in the applied commands.
func TestStoreWithLostFlushesGivesNoWrongResponse(t *testing.T) {
	skipUnlessFullSize(t)
	c, running := startMetadataScenario(t)
	c.damageStores(c.findVoter(0), c.findVoter(1), func(current storedamage.Image, older []storedamage.Image) (storedamage.Image, string) {
		maps.DeleteFunc(current, func(name string, _ []byte) bool {
			return path.Ext(name) != ".log" && path.Base(path.Dir(name)) == "database"
		})
		maps.Copy(older[0], current)
		return older[0], "roll back the databases except for their WALs"
	})
	c.verifyRecovery(running)
}

func TestForeignDirectoryFailsAlone(t *testing.T) {
	skipUnlessFullSize(t)
	images := buildForeignImages(t)
	c, running := startMetadataScenario(t)
	affected := []*member{c.findVoter(0)}
	correct := c.useWrongDirectories(affected, func(m *member) storedamage.Image { return images[m.Name] })
	c.observeOutage(affected)
	correct()
	c.verifyRecovery(running)
}

func TestUnmountedIndexDrivesReturnOneByOne(t *testing.T) {
	skipUnlessFullSize(t)
	c, running := startMetadataScenario(t)
	const suffix = ".unmounted"
	c.restartNodes(c.members, func() {
		for _, m := range c.members {
			c.requireSuccess(os.Rename(m.IndexDirectory, m.IndexDirectory+suffix))
			c.emptyDirectory(m.IndexDirectory)
		}
	})
	time.Sleep(10 * time.Second)
	for _, m := range c.members {
		c.restartNodes([]*member{m}, func() {
			c.destroyDirectory(m.IndexDirectory)
			c.requireSuccess(os.Rename(m.IndexDirectory+suffix, m.IndexDirectory))
		})
		time.Sleep(2 * time.Second)
	}
	c.verifyRecovery(running)
}

func TestOperatorWhoFollowsTheGuardsLosesNothing(t *testing.T) {
	skipUnlessFullSize(t)
	c, running := startMetadataScenario(t)
	c.runOperator(1, time.Minute)
	c.verifyRecovery(running)
}

func TestOperatorBesideDamageLosesNothing(t *testing.T) {
	skipUnlessFullSize(t)
	c, running := startMetadataScenario(t)
	c.destroyMachineAndDrive(c.findVoter(0), c.findVoter(1).Drives[0])
	c.runOperator(2, 20*time.Second)
	c.verifyRecovery(running)
}

func TestLostCellIsCritical(t *testing.T) {
	skipUnlessFullSize(t)
	c := startCluster(t, newScheduleSettings())
	c.restartNodes(c.members, func() {
		for _, m := range c.members {
			c.destroyDirectory(path.Join(m.IndexDirectory, "index"))
		}
	})
	c.waitUntil(recoveryTimeout, func() error {
		if status := callAdmin(c, adminapi.GetStatus, adminapi.Empty{}); status.Control.VotersUp != 9 {
			return fmt.Errorf("control has %d voters", status.Control.VotersUp)
		}
		return nil
	})
	status := callAdmin(c, adminapi.GetStatus, adminapi.Empty{})
	if status.Health != adminapi.SeverityCritical || status.Index.VotersUp != 0 {
		t.Errorf("health is %s with %d index voters, expected critical with 0", status.Health, status.Index.VotersUp)
	}
	safety, err := adminapi.CheckStop.Call(t.Context(), c.newAdminClient(), adminapi.TargetRequest{Targets: listNames(c.members[:1])})
	if err == nil && safety.Safe {
		t.Error("safe-to-stop approved a node")
	}
}

// The third site misses writes. The first is then restored from older copies, and starts with the third
// while the second, which has every write, is stopped.
func TestRestoredSiteHidesNoWrite(t *testing.T) {
	skipUnlessFullSize(t)
	c, running := startMetadataScenario(t)
	c.stopNodes(syscall.SIGKILL, c.selectSite(2)...)
	time.Sleep(15 * time.Second)
	restore := c.copyMachines(c.selectSite(0), true)
	time.Sleep(5 * time.Second)
	c.stopNodes(syscall.SIGKILL, c.selectOthers(c.selectSite(2))...)
	restore()
	c.startNodes(c.selectOthers(c.selectSite(1))...)
	time.Sleep(20 * time.Second)
	c.startNodes(c.selectSite(1)...)
	c.verifyRecovery(running)
}
