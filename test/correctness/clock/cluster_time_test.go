package clock

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestOneSiteCannotMoveClusterTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		for site := range cluster.SiteCount {
			for _, offset := range []time.Duration{fixture.LargeClockOffset, -fixture.LargeClockOffset, 0} {
				f.SetClockOffset(offset, f.ListSite(site)...)
				f.RequireClusterTime(0, 3*time.Second)
				status, err := f.Node(0).Control.GetStatus(t.Context())
				fixture.RequireNoError(t, err)
				for _, reported := range status.Nodes {
					actual := cluster.Duration(reported.ClockOffsetMs)
					if slices.Contains(f.ListSite(site), f.FindNodeIndex(reported.Id)) && (actual-offset).Abs() > fixture.ClusterTimeTolerance {
						t.Errorf("node %d has clock offset %s in the status, expected %s", reported.Id, actual, offset)
					}
				}
				if actual := f.SendRequest(f.ListSite(site)[0], http.MethodPut, "key", "content"); actual.Status != http.StatusOK {
					t.Errorf("PUT through a gateway with clock offset %s returned %d", offset, actual.Status)
				}
			}
		}
		f.Crash(f.ListSite(2)...)
		for _, offset := range []time.Duration{fixture.LargeClockOffset, -fixture.LargeClockOffset} {
			f.SetClockOffset(offset, f.ListSite(0)...)
			f.RequireClusterTime(0, 10*time.Second)
		}
		f.Crash(f.ListSite(1)...)
		f.RequireClusterTime(0, 10*time.Second)
	})
}

func TestClusterTimeFollowsAllClocksBackOnlyAtAReset(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		followOffsets := func(nodeIndexes []int) {
			for _, offset := range []time.Duration{fixture.LargeClockOffset, 0} {
				f.SetClockOffset(offset, nodeIndexes...)
				time.Sleep(3 * time.Second)
				f.RequireClusterTime(fixture.LargeClockOffset, 3*time.Second)
			}
			f.ResetTime()
			f.RequireClusterTime(0, 3*time.Second)
		}
		followOffsets(f.ListNodes())
		f.Crash(f.ListNodes()...)
		survivors := slices.Concat(f.ListSite(0), f.ListSite(1))
		f.Start(survivors...)
		f.Attest(survivors...)
		time.Sleep(30 * time.Second)
		f.RequireClusterTime(0, time.Second)
		followOffsets(survivors)
	})
}

// stepWallClocks sets only the wall clocks, as a time server does.
func stepWallClocks(f *fixture.Fixture, offset time.Duration, nodeIndexes ...int) {
	for _, nodeIndex := range nodeIndexes {
		fixture.RequireNoError(f.T, f.Node(nodeIndex).SetFaults(node.Faults{ClockOffsetMs: offset.Milliseconds()}))
	}
}

func TestLargeStepsOfWallClocksDoNotMoveClusterTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		for _, nodeIndexes := range [][]int{slices.Concat(f.ListSite(0), f.ListSite(1)), f.ListNodes()} {
			for _, offset := range []time.Duration{fixture.LargeClockOffset, -fixture.LargeClockOffset, 0} {
				stepWallClocks(f, offset, nodeIndexes...)
				f.RequireClusterTime(0, 5*time.Second)
			}
		}
		stepWallClocks(f, 30*time.Second, f.ListNodes()...)
		time.Sleep(5 * time.Second)
		stepWallClocks(f, fixture.LargeClockOffset, f.ListNodes()...)
		f.RequireClusterTime(30*time.Second, 3*time.Second)
		f.Crash(f.ListSite(0)...)
		f.RequireClusterTime(30*time.Second, 15*time.Second)
	})
}

// newFixtureWithSiteClocks adds siteOffsets, which the test may change, to the wall clocks from each node's start on.
func newFixtureWithSiteClocks(t *testing.T, siteOffsets *[cluster.SiteCount]atomic.Int64) *fixture.Fixture {
	return fixture.New(t, testcluster.Options{Seed: 1, ModifyEnvironment: func(nodeIndex int, environment *node.Environment) {
		environment.Now = func() time.Time {
			return time.Now().Add(time.Duration(siteOffsets[nodeIndex%cluster.SiteCount].Load()))
		}
	}})
}

func TestRestartOfOneSiteConfirmsTheCorrectionOfAllClocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var siteOffsets [cluster.SiteCount]atomic.Int64
		f := newFixtureWithSiteClocks(t, &siteOffsets)
		for site := range siteOffsets {
			siteOffsets[site].Store(int64(time.Hour))
		}
		f.RequireClusterTime(0, 5*time.Second)
		f.Shutdown(f.ListSite(2)...)
		f.Start(f.ListSite(2)...)
		time.Sleep(20 * time.Second)
		f.RequireClusterTime(time.Hour, 3*time.Second)
		f.Crash(f.ListSite(2)...)
		f.RequireClusterTime(time.Hour, 15*time.Second)
	})
}

func TestRestartOfTwoSitesWithWrongClocksDoesNotMoveClusterTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var siteOffsets [cluster.SiteCount]atomic.Int64
		f := newFixtureWithSiteClocks(t, &siteOffsets)
		for site := range 2 {
			f.RequireClusterTime(0, time.Second)
			f.Shutdown(f.ListSite(site)...)
			siteOffsets[site].Store(int64(fixture.LargeClockOffset))
			f.Start(f.ListSite(site)...)
			time.Sleep(20 * time.Second)
		}
		f.RequireClusterTime(0, time.Second)
	})
}

func TestSimultaneousRestartOfTwoSitesWithWrongClocksDoesNotMoveClusterTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const voterCount = 9
		var clockOffset atomic.Int64
		f := fixture.New(t, testcluster.Options{
			Seed: 1, NodesPerSite: 7, DrivesPerNode: 1,
			ModifyConfig: func(file *config.Cluster) {
				for nodeIndex := voterCount; nodeIndex < len(file.Nodes); nodeIndex++ {
					file.Nodes[nodeIndex].Roles = fixture.RolesWithoutControl
				}
			},
			ModifyEnvironment: func(nodeIndex int, environment *node.Environment) {
				if nodeIndex%cluster.SiteCount != 2 {
					environment.Now = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
				}
			},
		})
		// The voters of the third site restart too, so that the new leader has no time whichever it is.
		restarted := slices.DeleteFunc(f.ListNodes(), func(nodeIndex int) bool { return nodeIndex >= voterCount && nodeIndex%cluster.SiteCount == 2 })
		for _, offset := range []time.Duration{-10 * time.Minute, fixture.LargeClockOffset} {
			f.RequireClusterTime(0, 2*time.Second)
			f.Crash(restarted...)
			time.Sleep(15 * time.Second)
			clockOffset.Store(int64(offset))
			f.Start(restarted...)
			f.WaitUntilReady()
			time.Sleep(5 * time.Second)
		}
		f.RequireClusterTime(0, time.Second)
	})
}

// The monotonic clock of a control follower jumps, and it leads before a heartbeat has corrected its time.
func TestNewLeaderWhoseMonotonicClockHasJumpedDoesNotMoveClusterTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		time.Sleep(5 * time.Second)
		leaderIndex, _ := f.FindLeader(node.ControlStoreDirectory)
		followerIndex := (leaderIndex + 1) % cluster.SiteCount
		f.Node(leaderIndex).OfferLeaderships(f.ListNodeIDs(followerIndex)[0])
		for end := time.Now().Add(200 * time.Millisecond); time.Now().Before(end); time.Sleep(time.Millisecond) {
			f.Node(followerIndex).Control.Clock().SetTime(time.Now().Add(time.Hour).UnixNano(), 0)
		}
		time.Sleep(10 * time.Second)
		if actualIndex, _ := f.FindLeader(node.ControlStoreDirectory); actualIndex != followerIndex {
			t.Fatalf("node %d leads control, expected node %d", actualIndex, followerIndex)
		}
		f.RequireClusterTime(0, 3*time.Second)
	})
}
