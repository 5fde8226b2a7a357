package clock

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// A voter is down during the deletions, catches up from the Raft log, and then leads.
func TestChangesKeepTheirTimeOnAReplicaThatAppliesThemLate(t *testing.T) {
	t.Parallel()
	for _, version := range []release.Version{release.Baseline, release.SupportedVersions().Newest} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := fixture.NewAtVersion(t, version)
				earlier := f.PutObjects(0, "earlier", 2)
				time.Sleep(fixture.MaxLostWrites)
				leaderIndex, _ := f.FindLeader(node.IndexStoreDirectory)
				lateIndex := leaderIndex%8 + 1
				later := f.PutObjects(0, "later", 1)
				f.StallIndexLog() // Only the late voter archives the deletions.
				f.Kill(lateIndex)
				f.DeleteKeys(earlier)
				time.Sleep(fixture.MaxLostWrites / 2)
				since := time.Now()
				time.Sleep(time.Second)
				f.DeleteKeys(later)
				f.Start(lateIndex)
				f.WaitUntil(func() error {
					if leaderIndex, _ = f.FindLeader(node.IndexStoreDirectory); leaderIndex == lateIndex {
						return nil
					}
					f.FindHost(leaderIndex, node.IndexStoreDirectory).TransferLeadership(fixture.FirstGroupID, f.ListNodeIDs(lateIndex)[0])
					return fmt.Errorf("node %d leads, expected %d", leaderIndex, lateIndex)
				})
				time.Sleep(fixture.MaxLostWrites)
				f.FailReads()
				time.Sleep(fixture.MaxLostWrites)
				f.RequireCompleteUndelete(since, later)
				f.RequireKeys(0, nil, earlier)
			})
		})
	}
}
