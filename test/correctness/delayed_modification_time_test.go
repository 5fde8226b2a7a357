package correctness

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/knownissue"
)

var unchangedModificationTime = knownissue.Issue{Symptom: "the delayed PUT returned 200, and a HEAD with If-Modified-Since then returned 304"}

// requireNewModificationTime overwrites a new object within its second, after it has set isDelayed.
// endDelay runs two seconds later, and lets that write commit.
func (f *fixture) requireNewModificationTime(gatewayIndex int, isDelayed *atomic.Bool, endDelay func()) {
	f.sendRequest(gatewayIndex, http.MethodPut, "key", "opens an extent")
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1100 * time.Millisecond)))
	f.sendRequest(gatewayIndex, http.MethodPut, "key", "cached")
	modified := f.requireSuccess(http.MethodHead, "key", "").header.Get("Last-Modified")
	isDelayed.Store(true)
	delayed := f.startRequest(gatewayIndex, http.MethodPut, "key", "delayed")
	time.Sleep(2 * time.Second)
	endDelay()
	written := <-delayed
	if actual := f.sendRequest(gatewayIndex, http.MethodHead, "key", "", "If-Modified-Since", modified); actual.status != http.StatusOK {
		f.t.Errorf("the delayed PUT returned %d, and a HEAD with If-Modified-Since then returned %d", written.status, actual.status)
	}
}

func TestPutThatStallsAfterItsProposalChangesLastModified(t *testing.T) {
	knownissue.ExpectFailure(t, unchangedModificationTime)
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		f := newFixture(t, testcluster.Options{Seed: 1, Hook: func(_ context.Context, _ int, point fault.Point) {
			for point == replication.PointLogBeforeSync && isStalled.Load() {
				time.Sleep(10 * time.Millisecond)
			}
		}})
		f.requireNewModificationTime(0, &isStalled, func() { isStalled.Store(false) })
	})
}

func TestDelayedPutChangesLastModifiedAtALeaderWithoutClusterTime(t *testing.T) {
	const indexNodeCount = 9
	knownissue.ExpectFailure(t, unchangedModificationTime)
	synctest.Test(t, func(t *testing.T) {
		var isDelayed atomic.Bool
		var f *fixture
		f = newFixture(t, testcluster.Options{
			Seed: 1, NodesPerSite: 7,
			Hook: func(_ context.Context, nodeIndex int, point fault.Point) {
				if point == object.PointBeforeCommit && isDelayed.Load() {
					f.Network.Pause(f.ListNodeIDs(nodeIndex)[0])
				}
			},
			ModifyConfig: func(file *config.Cluster) {
				for nodeIndex := range file.Nodes {
					file.Nodes[nodeIndex].Roles = rolesWithoutIndex
					if nodeIndex < indexNodeCount {
						file.Nodes[nodeIndex].Roles = rolesWithoutControl
					}
				}
			},
		})
		// Only the gateway keeps running and has the cluster time. The index nodes restart without control.
		gatewayIndex := slices.Max(f.ListNodes())
		f.requireNewModificationTime(gatewayIndex, &isDelayed, func() {
			f.Crash(f.ListNodes()[:gatewayIndex]...)
			f.Start(f.ListNodes()[:indexNodeCount]...)
			f.Network.Resume(f.ListNodeIDs(gatewayIndex)[0])
		})
	})
}
