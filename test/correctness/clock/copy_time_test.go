package clock

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// The leader pauses just before the start of a second, so its successor raises the time of the repeated commit.
func TestCopyReportsTheStoredTimeAfterAChangeOfLeader(t *testing.T) {
	for name, test := range map[string]struct {
		key           string
		losesResponse bool
	}{"copy": {key: "other"}, "self-copy": {key: "source"}, "lost response": {key: "source", losesResponse: true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var losesResponse atomic.Bool
				var f *fixture.Fixture
				f = fixture.New(t, testcluster.Options{Seed: 1, Hook: func(_ context.Context, nodeIndex int, point fault.Point) {
					if point == indexserver.PointCommitBeforeReply && losesResponse.Swap(false) {
						f.Network.Pause(f.ListNodeIDs(nodeIndex)[0])
					}
				}})
				gatewayIndex := len(f.ListNodes()) - 1
				f.SendRequest(gatewayIndex, http.MethodPut, "source", "")
				leaderIndex, _ := f.FindLeader(node.IndexStoreDirectory)
				time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1900 * time.Millisecond)))
				losesResponse.Store(test.losesResponse)
				// The copy sends its commit after two round trips of 20 ms.
				pauseTimer := time.AfterFunc(46*time.Millisecond, func() { f.Network.Pause(f.ListNodeIDs(leaderIndex)[0]) })
				copied := f.SendRequest(gatewayIndex, http.MethodPut, test.key, "", "X-Amz-Copy-Source", testcluster.Bucket+"/source", "X-Amz-Metadata-Directive", "REPLACE")
				// A pause after the loop would never end, and the HEAD would wait forever.
				pauseTimer.Stop()
				losesResponse.Store(false)
				synctest.Wait()
				if !slices.ContainsFunc(f.ListReplicaHolders(node.IndexStoreDirectory), func(nodeIndex int) bool {
					status, _ := f.FindHost(nodeIndex, node.IndexStoreDirectory).Status(fixture.FirstGroupID)
					return status.IsLeader && nodeIndex != leaderIndex
				}) {
					t.Errorf("the copy ended before another node had replaced the leader, node %d", leaderIndex)
				}
				for _, nodeID := range f.ListNodeIDs(f.ListNodes()...) {
					f.Network.Resume(nodeID)
				}
				stored, err := http.ParseTime(f.RequireSuccess(http.MethodHead, test.key, "").Header.Get("Last-Modified"))
				fixture.RequireNoError(t, err)
				if expected := stored.Format("<LastModified>2006-01-02T15:04:05"); !strings.Contains(copied.Body, expected) {
					t.Errorf("the copy returned %s, expected %s", copied.Body, expected)
				}
			})
		})
	}
}
