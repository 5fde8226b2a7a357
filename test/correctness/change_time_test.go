package correctness

import (
	"fmt"
	"path"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/testcluster"
)

func isIndexLogFile(name string) bool {
	extentText, _, _ := strings.Cut(path.Base(name), ".")
	extentID, _ := strconv.ParseUint(extentText, 16, 64)
	return cluster.GetExtentKind(extentID) == cluster.IndexLogExtent
}

// stallIndexLog makes every write to the log of the index fail until failReads is called.
func (f *fixture) stallIndexLog() {
	for _, filesystem := range f.listDrives() {
		filesystem.InjectErrors(func(operation drivefs.Operation, name string) error {
			if operation == drivefs.OperationWrite && isIndexLogFile(name) {
				return syscall.EMFILE
			}
			return nil
		})
	}
}

// requireCompleteUndelete requires that an undelete restores keys, and reports no gap.
func (f *fixture) requireCompleteUndelete(since time.Time, keys []string) {
	f.t.Helper()
	outcomes, gaps, err := f.undeleteSince(since)
	if len(outcomes) != len(keys) || len(gaps) > 0 || err != nil {
		f.t.Fatalf("undelete gave the outcomes %+v, gaps %q and error %v, expected %d objects and no gap", outcomes, gaps, err, len(keys))
	}
	f.requireKeys(0, keys, nil)
}

// newFixtureAtVersion returns nine nodes that support no later version.
func newFixtureAtVersion(t *testing.T, version release.Version) *fixture {
	return newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, ModifyEnvironment: func(_ int, environment *node.Environment) {
		environment.Versions = release.Range{Oldest: release.Baseline, Newest: version}
	}})
}

// A voter is down during the deletions, catches up from the Raft log, and then leads.
func TestChangesKeepTheirTimeOnAReplicaThatAppliesThemLate(t *testing.T) {
	t.Parallel()
	for _, version := range []release.Version{release.Baseline, release.SupportedVersions().Newest} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixtureAtVersion(t, version)
				earlier := f.putObjects(0, "earlier", 2)
				time.Sleep(maxLostWrites)
				leaderIndex, _ := f.findLeader(node.IndexStoreDirectory)
				lateIndex := leaderIndex%8 + 1
				later := f.putObjects(0, "later", 1)
				f.stallIndexLog() // Only the late voter archives the deletions.
				f.Kill(lateIndex)
				f.deleteKeys(earlier)
				time.Sleep(maxLostWrites / 2)
				since := time.Now()
				time.Sleep(time.Second)
				f.deleteKeys(later)
				f.Start(lateIndex)
				f.WaitUntil(func() error {
					if leaderIndex, _ = f.findLeader(node.IndexStoreDirectory); leaderIndex == lateIndex {
						return nil
					}
					f.findHost(leaderIndex, node.IndexStoreDirectory).TransferLeadership(firstGroupID, f.ListNodeIDs(lateIndex)[0])
					return fmt.Errorf("node %d leads, expected %d", leaderIndex, lateIndex)
				})
				time.Sleep(maxLostWrites)
				f.failReads()
				time.Sleep(maxLostWrites)
				f.requireCompleteUndelete(since, later)
				f.requireKeys(0, nil, earlier)
			})
		})
	}
}
