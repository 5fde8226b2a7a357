package correctness

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

const (
	largeClockOffset     = 400 * 24 * time.Hour
	clusterTimeTolerance = 100 * time.Millisecond
)

// setClockOffset moves the boot clocks with the wall clocks, so that the nodes cannot tell the offset from elapsed time.
func (f *fixture) setClockOffset(offset time.Duration, nodeIndexes ...int) {
	for _, nodeIndex := range nodeIndexes {
		requireNoError(f.t, f.Node(nodeIndex).SetFaults(node.Faults{ClockOffsetMs: offset.Milliseconds(), BootClockOffsetMs: offset.Milliseconds()}))
	}
}

// resetTime resets the cluster time to the nodes' present wall clocks, and returns when every running node has it.
func (f *fixture) resetTime() {
	f.t.Helper()
	time.Sleep(2 * control.MaxHeartbeatInterval)
	runningIndex := slices.IndexFunc(f.ListNodes(), func(nodeIndex int) bool { return f.Node(nodeIndex) != nil })
	_, err := adminapi.ResetTime.Call(f.t.Context(), f.NewAdminClient(runningIndex), adminapi.ResetTimeRequest{Force: true})
	requireNoError(f.t, err)
	time.Sleep(2 * control.MaxHeartbeatInterval)
}

// requireClusterTime checks for duration that every running node's cluster time is expectedOffset ahead of the true time.
func (f *fixture) requireClusterTime(expectedOffset, duration time.Duration) {
	f.t.Helper()
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for _, nodeIndex := range f.ListNodes() {
			running := f.Node(nodeIndex)
			if running == nil {
				continue
			}
			if offset := time.Until(running.Control.Now()); !running.Control.IsTimeKnown() || (offset-expectedOffset).Abs() > clusterTimeTolerance {
				f.t.Fatalf("the cluster time of node %d has offset %s, expected a known time with offset %s", nodeIndex, offset, expectedOffset)
			}
		}
	}
}

func TestOneSiteCannotMoveClusterTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		for site := range cluster.SiteCount {
			for _, offset := range []time.Duration{largeClockOffset, -largeClockOffset, 0} {
				f.setClockOffset(offset, f.ListSite(site)...)
				f.requireClusterTime(0, 3*time.Second)
				status, err := f.Node(0).Control.GetStatus(t.Context())
				requireNoError(t, err)
				for _, reported := range status.Nodes {
					actual := cluster.Duration(reported.ClockOffsetMs)
					if slices.Contains(f.ListSite(site), f.findNodeIndex(reported.Id)) && (actual-offset).Abs() > clusterTimeTolerance {
						t.Errorf("node %d has clock offset %s in the status, expected %s", reported.Id, actual, offset)
					}
				}
				if actual := f.sendRequest(f.ListSite(site)[0], http.MethodPut, "key", "content"); actual.status != http.StatusOK {
					t.Errorf("PUT through a gateway with clock offset %s returned %d", offset, actual.status)
				}
			}
		}
		f.Crash(f.ListSite(2)...)
		for _, offset := range []time.Duration{largeClockOffset, -largeClockOffset} {
			f.setClockOffset(offset, f.ListSite(0)...)
			f.requireClusterTime(0, 10*time.Second)
		}
		f.Crash(f.ListSite(1)...)
		f.requireClusterTime(0, 10*time.Second)
	})
}

func TestClusterTimeFollowsAllClocksBackOnlyAtAReset(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		followOffsets := func(nodeIndexes []int) {
			for _, offset := range []time.Duration{largeClockOffset, 0} {
				f.setClockOffset(offset, nodeIndexes...)
				time.Sleep(3 * time.Second)
				f.requireClusterTime(largeClockOffset, 3*time.Second)
			}
			f.resetTime()
			f.requireClusterTime(0, 3*time.Second)
		}
		followOffsets(f.ListNodes())
		f.Crash(f.ListNodes()...)
		survivors := slices.Concat(f.ListSite(0), f.ListSite(1))
		f.Start(survivors...)
		f.Attest(survivors...)
		time.Sleep(30 * time.Second)
		f.requireClusterTime(0, time.Second)
		followOffsets(survivors)
	})
}

// stepWallClocks sets only the wall clocks, as a time server does.
func (f *fixture) stepWallClocks(offset time.Duration, nodeIndexes ...int) {
	for _, nodeIndex := range nodeIndexes {
		requireNoError(f.t, f.Node(nodeIndex).SetFaults(node.Faults{ClockOffsetMs: offset.Milliseconds()}))
	}
}

func TestLargeStepsOfWallClocksDoNotMoveClusterTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		for _, nodeIndexes := range [][]int{slices.Concat(f.ListSite(0), f.ListSite(1)), f.ListNodes()} {
			for _, offset := range []time.Duration{largeClockOffset, -largeClockOffset, 0} {
				f.stepWallClocks(offset, nodeIndexes...)
				f.requireClusterTime(0, 5*time.Second)
			}
		}
		f.stepWallClocks(30*time.Second, f.ListNodes()...)
		time.Sleep(5 * time.Second)
		f.stepWallClocks(largeClockOffset, f.ListNodes()...)
		f.requireClusterTime(30*time.Second, 3*time.Second)
		f.Crash(f.ListSite(0)...)
		f.requireClusterTime(30*time.Second, 15*time.Second)
	})
}

// newFixtureWithSiteClocks adds siteOffsets, which the test may change, to the wall clocks from each node's start on.
func newFixtureWithSiteClocks(t *testing.T, siteOffsets *[cluster.SiteCount]atomic.Int64) *fixture {
	return newFixture(t, testcluster.Options{Seed: 1, ModifyEnvironment: func(nodeIndex int, environment *node.Environment) {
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
		f.requireClusterTime(0, 5*time.Second)
		f.Shutdown(f.ListSite(2)...)
		f.Start(f.ListSite(2)...)
		time.Sleep(20 * time.Second)
		f.requireClusterTime(time.Hour, 3*time.Second)
		f.Crash(f.ListSite(2)...)
		f.requireClusterTime(time.Hour, 15*time.Second)
	})
}

func TestRestartOfTwoSitesWithWrongClocksDoesNotMoveClusterTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var siteOffsets [cluster.SiteCount]atomic.Int64
		f := newFixtureWithSiteClocks(t, &siteOffsets)
		for site := range 2 {
			f.requireClusterTime(0, time.Second)
			f.Shutdown(f.ListSite(site)...)
			siteOffsets[site].Store(int64(largeClockOffset))
			f.Start(f.ListSite(site)...)
			time.Sleep(20 * time.Second)
		}
		f.requireClusterTime(0, time.Second)
	})
}

func TestSimultaneousRestartOfTwoSitesWithWrongClocksDoesNotMoveClusterTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const voterCount = 9
		var clockOffset atomic.Int64
		f := newFixture(t, testcluster.Options{
			Seed: 1, NodesPerSite: 7, DrivesPerNode: 1,
			ModifyConfig: func(file *config.Cluster) {
				for nodeIndex := voterCount; nodeIndex < len(file.Nodes); nodeIndex++ {
					file.Nodes[nodeIndex].Roles = rolesWithoutControl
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
		for _, offset := range []time.Duration{-10 * time.Minute, largeClockOffset} {
			f.requireClusterTime(0, 2*time.Second)
			f.Crash(restarted...)
			time.Sleep(15 * time.Second)
			clockOffset.Store(int64(offset))
			f.Start(restarted...)
			f.WaitUntilReady()
			time.Sleep(5 * time.Second)
		}
		f.requireClusterTime(0, time.Second)
	})
}

// The monotonic clock of a control follower jumps, and it leads before a heartbeat has corrected its time.
func TestNewLeaderWhoseMonotonicClockHasJumpedDoesNotMoveClusterTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		time.Sleep(5 * time.Second)
		leaderIndex, _ := f.findLeader(node.ControlStoreDirectory)
		followerIndex := (leaderIndex + 1) % cluster.SiteCount
		f.Node(leaderIndex).OfferLeaderships(f.ListNodeIDs(followerIndex)[0])
		for end := time.Now().Add(200 * time.Millisecond); time.Now().Before(end); time.Sleep(time.Millisecond) {
			f.Node(followerIndex).Control.Clock().SetTime(time.Now().Add(time.Hour).UnixNano(), 0)
		}
		time.Sleep(10 * time.Second)
		if actualIndex, _ := f.findLeader(node.ControlStoreDirectory); actualIndex != followerIndex {
			t.Fatalf("node %d leads control, expected node %d", actualIndex, followerIndex)
		}
		f.requireClusterTime(0, 3*time.Second)
	})
}
