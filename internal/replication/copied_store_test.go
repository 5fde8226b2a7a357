package replication_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/tristore/tristore/internal/replication"
)

// storeDirectories holds the stores of a cluster on the operating system's filesystem.
type storeDirectories struct {
	t    *testing.T
	root string
}

func runClusterOnFilesystem(t *testing.T, test func(t *testing.T, c *testCluster, directories storeDirectories)) {
	directories := storeDirectories{root: t.TempDir()}
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, directories.root, 0, unix.STATX_BTIME, &status); err != nil || status.Mask&unix.STATX_BTIME == 0 {
		t.Skipf("the filesystem of %s reports no birth time", directories.root)
	}
	configure := func(nodeID uint32, config *replication.Config) {
		config.FS, config.Directory = vfs.Default, directories.getPath(nodeID)
	}
	runCluster(t, clusterOptions{configure: configure}, func(t *testing.T, c *testCluster) {
		directories.t = t
		c.put("committed", "old")
		time.Sleep(evidenceDelay)
		c.Stop(c.ListNodeIDs()...)
		test(t, c, directories)
	})
}

func (d storeDirectories) getPath(nodeID uint32) string {
	return filepath.Join(d.root, fmt.Sprint(nodeID))
}

// copyStores copies the files of stopped nodes. restore replaces their stores by the copies.
func (d storeDirectories) copyStores(nodeIDs ...uint32) (restore func()) {
	const suffix = ".backup"
	for _, nodeID := range nodeIDs {
		requireNoError(d.t, os.CopyFS(d.getPath(nodeID)+suffix, os.DirFS(d.getPath(nodeID))))
	}
	return func() {
		for _, nodeID := range nodeIDs {
			requireNoError(d.t, os.RemoveAll(d.getPath(nodeID)))
			requireNoError(d.t, os.Rename(d.getPath(nodeID)+suffix, d.getPath(nodeID)))
		}
	}
}

// Site 2 has run only before the copies, so it agrees with them.
func TestCopiedFilesAreNotProvedByWitnesses(t *testing.T) {
	runClusterOnFilesystem(t, func(_ *testing.T, c *testCluster, directories storeDirectories) {
		restore := directories.copyStores(listSiteNodes(0)...)
		c.Start(listNodesOfSites(0, 1)...)
		c.put("committed", "new")
		c.Stop(c.ListNodeIDs()...)
		restore()
		for range 2 { // A restart must not prove them.
			c.Stop(c.ListNodeIDs()...)
			c.Start(listNodesOfSites(0, 2)...)
			c.requireNoLeader()
		}
		c.Start(listSiteNodes(1)...)
		c.requireValue("committed", "new")
		c.requireConvergence(rootGroupID)
	})
}

func TestCopiedFilesAreProvedAgainOnceCurrent(t *testing.T) {
	for name, makeCurrent := range map[string]func(*testCluster){
		"confirmation": func(c *testCluster) { c.Start(listSiteNodes(1)...) },
		"attestation":  func(c *testCluster) { c.attestStores(listSiteNodes(0)...) },
	} {
		t.Run(name, func(t *testing.T) {
			runClusterOnFilesystem(t, func(_ *testing.T, c *testCluster, directories storeDirectories) {
				directories.copyStores(listSiteNodes(0)...)()
				c.Start(listNodesOfSites(0, 2)...)
				makeCurrent(c)
				c.requireConvergence(rootGroupID)
				time.Sleep(evidenceDelay)
				c.Stop(c.ListNodeIDs()...)
				c.Start(listNodesOfSites(0, 2)...)
				c.requireValue("committed", "old")
			})
		})
	}
}

func TestAcceptedLossContinuesFromCopiedFiles(t *testing.T) {
	runClusterOnFilesystem(t, func(_ *testing.T, c *testCluster, directories storeDirectories) {
		directories.copyStores(c.ListNodeIDs()...)()
		c.Start(c.ListNodeIDs()...)
		c.requireNoLeader()
		c.continueFrom(8, 1, c.ListNodeIDs()[:8])
		c.requireValue("committed", "old")
	})
}

func TestRenameAndChangeOfModeAreNoCopy(t *testing.T) {
	runClusterOnFilesystem(t, func(t *testing.T, c *testCluster, directories storeDirectories) {
		for _, nodeID := range c.ListNodeIDs() {
			path := directories.getPath(nodeID)
			requireNoError(t, os.Chmod(filepath.Join(path, "database", "LOCK"), 0o600))
			requireNoError(t, os.Rename(path, path+".moved"))
			requireNoError(t, os.Rename(path+".moved", path))
		}
		c.Start(listNodesOfSites(0, 2)...)
		c.requireValue("committed", "old")
	})
}
