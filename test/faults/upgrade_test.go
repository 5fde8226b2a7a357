package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/release"
)

// replaceExecutable follows the runbook of an upgrade, a site at a time. The nodes start linkPath.
func (c *testCluster) replaceExecutable(linkPath, target string) {
	c.requireSuccess(os.Remove(linkPath))
	c.requireSuccess(os.Symlink(target, linkPath))
	for site := range siteCount {
		members := c.selectSite(site)
		c.waitUntil(convergenceTimeout, func() error {
			if safety := callAdmin(c, adminapi.CheckStop, adminapi.TargetRequest{Targets: listNames(members)}); !safety.Safe {
				return fmt.Errorf("safe-to-stop refuses site %d: %+v", site+1, safety)
			}
			return nil
		})
		c.logEvent("restart site %d with %s", site+1, target)
		endOutage := c.beginOutage(members, false)
		c.stopNodes(syscall.SIGINT, members...)
		c.startNodes(members...)
		c.waitUntilReady(members...)
		endOutage()
		time.Sleep(3 * time.Second) // The next stop must not hit requests that are checked against P4.
	}
}

func (c *testCluster) checkClusterVersion(expected release.Version) error {
	if actual := callAdmin(c, adminapi.GetStatus, adminapi.Empty{}).Version.ClusterVersion; actual != uint32(expected) {
		return fmt.Errorf("the cluster version is %d, expected %d", actual, expected)
	}
	return nil
}

// startPreviousRelease returns a cluster whose nodes run the symbolic link at linkPath.
func startPreviousRelease(t *testing.T, settings map[string]string, hasMasterKey bool) (c *testCluster, linkPath string) {
	if *previousExecutable == "" {
		t.Skip("needs -faults.previous-executable; scripts/run-long-tests builds one")
	}
	linkPath = filepath.Join(t.TempDir(), "tristore")
	if err := os.Symlink(*previousExecutable, linkPath); err != nil {
		t.Fatal(err)
	}
	c = startClusterWithExecutable(t, settings, linkPath, hasMasterKey)
	return c, linkPath
}

// The previous release creates the cluster. It is upgraded with a held version, rolled back, and upgraded again.
func TestUpgradeFromPreviousReleaseUnderLoad(t *testing.T) {
	c, linkPath := startPreviousRelease(t, newScheduleSettings(), true)
	newestVersion := release.SupportedVersions().Newest
	c.waitUntil(recoveryTimeout, func() error { return c.checkClusterVersion(newestVersion - 1) })
	callAdmin(c, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{"hold_cluster_version": "true"}})
	running := c.startLoad(newScheduleWorkload(), schedulePutRate)
	time.Sleep(5 * time.Second)
	for _, target := range []string{executable, *previousExecutable, executable} {
		c.replaceExecutable(linkPath, target)
		c.requireSuccess(c.checkClusterVersion(newestVersion - 1))
	}
	callAdmin(c, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{"hold_cluster_version": "false"}})
	c.waitUntil(recoveryTimeout, func() error { return c.checkClusterVersion(newestVersion) })
	time.Sleep(5 * time.Second)
	c.runAdminCommand("master-key", "rotate")
	c.waitForMasterKey()
	time.Sleep(5 * time.Second)
	c.verifyRecovery(running)
}
