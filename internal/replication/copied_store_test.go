package replication_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/replication"
)

// storeDirectories holds the stores of a cluster on the operating system's filesystem.
type storeDirectories struct {
	t    *testing.T
	root string
}

func runClusterOnFilesystem(t *testing.T, test func(t *testing.T, c *testCluster, directories storeDirectories)) {
	directories := storeDirectories{root: t.TempDir()}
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
		c.attestStores(listNodesOfSites(0, 1)...)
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

func TestClusterRestartsUnaidedAfterHarmlessChangesOfItsFiles(t *testing.T) {
	for name, changeStore := range map[string]func(directories storeDirectories, nodeID uint32){
		"moved to another drive": func(directories storeDirectories, nodeID uint32) { directories.copyStores(nodeID)() },
		"lock file deleted": func(directories storeDirectories, nodeID uint32) {
			requireNoError(directories.t, os.Remove(filepath.Join(directories.getPath(nodeID), "database", "LOCK")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterOnFilesystem(t, func(_ *testing.T, c *testCluster, directories storeDirectories) {
				for _, nodeID := range c.ListNodeIDs() {
					changeStore(directories, nodeID)
				}
				c.Start(c.ListNodeIDs()...)
				c.requireValue("committed", "old")
			})
		})
	}
}
