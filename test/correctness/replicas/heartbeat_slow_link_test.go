package replicas

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// One link between sites is slow, but well within heartbeatTimeout.
func TestHeartbeatsSurviveASlowLinkToTheSiteOfTheControlLeader(t *testing.T) {
	for _, roundTrip := range []time.Duration{400 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
				leaderIndex, _ := f.FindLeader(node.ControlStoreDirectory)
				gatewayIndex := (leaderIndex + 1) % 3
				f.PutObjects(gatewayIndex, "earlier", 10)
				sites := map[uint32]int{}
				for nodeIndex, nodeID := range f.ListNodeIDs(f.ListNodes()...) {
					sites[nodeID] = 1 << (nodeIndex % 3)
				}
				f.Network.SetLatency(func(from, to uint32) time.Duration {
					switch {
					case sites[from]|sites[to] == 1<<(leaderIndex%3)|1<<gatewayIndex:
						return roundTrip / 2
					case sites[from] != sites[to]:
						return 10 * time.Millisecond
					}
					return 200 * time.Microsecond
				}, time.Millisecond)
				go func() {
					for t.Context().Err() == nil {
						f.NewS3Client(gatewayIndex).Put("photo", 1, 2000)
					}
				}()
				var failures []error
				for range 300 {
					time.Sleep(100 * time.Millisecond)
					failures = append(failures, f.Node(gatewayIndex).Control.HeartbeatError())
				}
				if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > 0 {
					t.Errorf("%d of 300 samples have a heartbeat error, such as %v", len(failures), failures[0])
				}
			})
		})
	}
}
