package index_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indextest"
)

// cutLink fails the link between the client's site and another, whose first store it makes the leader.
func (f *fixture) cutLink() (leaderID uint32) {
	var nodesBySite [3][]uint32
	for _, nodeID := range append(f.ListNodeIDs(), f.clientID) {
		nodesBySite[indextest.GetSite(nodeID)] = append(nodesBySite[indextest.GetSite(nodeID)], nodeID)
	}
	clientSite := indextest.GetSite(f.clientID)
	otherSite := nodesBySite[(clientSite+1)%3]
	f.expectVersion("z", 0) // The last range has a leader.
	f.gatherLeaderships(otherSite[0])
	f.put("a", 1)
	f.expectVersion("z", 0) // A stale route could name a store that the client has yet to find unreachable.
	f.Network.Partition(nodesBySite[clientSite], otherSite)
	return otherSite[0]
}

func TestRequestsPassThroughTheThirdSite(t *testing.T) {
	runFixture(t, limitWrites(0, true), func(f *fixture) {
		f.split("m")
		leaderID, start := f.cutLink(), time.Now()
		f.expectReleased(f.put("a", 2), 1)
		if elapsed := time.Since(start); elapsed > 3*time.Second {
			t.Errorf("the first PUT took %v, expected at most 3s", elapsed)
		}
		report := f.runLoad(makePhotoNames(1, "photos"), 100, 5*time.Second)
		if slowest := slices.Max(report.latencies); slowest > latencyObjective {
			t.Errorf("the slowest later PUT took %v, expected at most %v", slowest, latencyObjective)
		}
		f.expectVersion("a", 2)
		f.expectListed("", append(report.names, "a"))
		if actual := f.locate("a").LeaderNodeId; actual != leaderID {
			t.Errorf("node %d leads, expected node %d throughout", actual, leaderID)
		}
	})
}

func TestRelayedMutationSurvivesTheLossOfItsLeader(t *testing.T) {
	runFixture(t, limitWrites(0, true), func(f *fixture) {
		leaderID := f.cutLink()
		f.put("b", 1)
		// The leader commits the mutation, but fails before the relay has its answer.
		ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second)
		defer cancel()
		time.AfterFunc(35*time.Millisecond, func() { f.Network.Pause(leaderID) })
		_, err := f.client.Put(ctx, makeKey("c"), epoch, makeObject(3), index.Conditions{IfAbsent: true})
		f.expectSuccess(err)
		f.expectVersion("c", 3)
	})
}
