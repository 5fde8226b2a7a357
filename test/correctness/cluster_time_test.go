package correctness

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

const (
	largeClockOffset     = 400 * 24 * time.Hour
	clusterTimeTolerance = 100 * time.Millisecond
)

func (f *fixture) setClockOffset(offset time.Duration, nodeIndexes ...int) {
	for _, nodeIndex := range nodeIndexes {
		requireNoError(f.t, f.Node(nodeIndex).SetFaults(node.Faults{ClockOffsetMs: offset.Milliseconds()}))
	}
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

func TestClusterTimeFollowsAllClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		followOffsets := func(nodeIndexes []int) {
			for _, offset := range []time.Duration{largeClockOffset, 0} {
				f.setClockOffset(offset, nodeIndexes...)
				time.Sleep(3 * time.Second)
				f.requireClusterTime(offset, 3*time.Second)
			}
		}
		followOffsets(f.ListNodes())
		f.Crash(f.ListNodes()...)
		survivors := slices.Concat(f.ListSite(0), f.ListSite(1))
		f.Start(survivors...)
		time.Sleep(30 * time.Second)
		f.requireClusterTime(0, time.Second)
		followOffsets(survivors)
	})
}
