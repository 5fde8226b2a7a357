package replication_test

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/replication"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

var crossCheckMethod = rpc.NewMethod[pb.CrossCheckRequest, pb.CrossCheckResponse](321, "test.CrossCheck", rpc.AnyNode)

// digestCommandCount returns a result that every entry changes.
func digestCommandCount(view *replication.View) ([]uint64, error) {
	count, err := readCommandCount(view)
	return []uint64{count + 1}, err
}

func (c *testCluster) startCrossCheckers(nodeIDs ...uint32) map[uint32]*replication.CrossChecker {
	checkers := map[uint32]*replication.CrossChecker{}
	for _, nodeID := range nodeIDs {
		checkers[nodeID] = replication.NewCrossChecker(c.Host(nodeID), crossCheckMethod, func(view *replication.View, _ [][]byte) ([]uint64, error) {
			return digestCommandCount(view)
		})
	}
	return checkers
}

// Only the leader answers. It is in another site, and several entries ahead of the serving replica.
func TestCrossCheckOfChangingRowsEvaluatesThemTwice(t *testing.T) {
	runCluster(t, clusterOptions{siteRoundTrip: 20 * time.Millisecond}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, 2)
		checker := c.startCrossCheckers(1, 2)[1]
		ctx, cancel := context.WithCancel(t.Context())
		var writer sync.WaitGroup
		defer writer.Wait()
		defer cancel()
		writer.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				writer.Go(func() { c.put("key", strconv.Itoa(i)) })
				time.Sleep(4 * time.Millisecond)
			}
		})
		time.Sleep(200 * time.Millisecond)
		for range 20 {
			evaluationCount := 0
			_, err := checker.Read(ctx, rootGroupID, [][]byte{nil}, func(view *replication.View, _ []int) ([]uint64, error) {
				evaluationCount++
				return digestCommandCount(view)
			})
			requireNoError(t, err)
			requireEqual(t, "evaluation count", evaluationCount, 2)
		}
	})
}

// The leader would tell its followers of the commit at its next tick, which takes up to 100 ms.
func TestCrossCheckAfterAWriteStaysInItsSite(t *testing.T) {
	runCluster(t, clusterOptions{siteRoundTrip: 20 * time.Millisecond}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, 1)
		checker := c.startCrossCheckers(1, 2, 3, 4, 5, 6, 7, 8, 9)[1]
		read := func() {
			_, err := checker.Read(t.Context(), rootGroupID, [][]byte{nil}, func(view *replication.View, _ []int) ([]uint64, error) {
				return digestCommandCount(view)
			})
			requireNoError(t, err)
		}
		read() // Opens the connection.
		for range 20 {
			c.put("key", "value")
			requireWithin(t, 5*time.Millisecond, read)
		}
	})
}

func TestVoterThatInstallsAWrongRowHasItReplaced(t *testing.T) {
	runCluster(t, clusterOptions{maxLogBytes: 1000}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, 1)
		c.put("committed", "a")
		c.Crash(4)
		c.putMany("key", 8, 1000)
		requireNoError(t, c.Host(1).InjectRowLoss(replication.Span{Start: makeRowKey("c"), End: makeRowKey("d")}))
		c.Start(4)
		c.WaitUntil("the sender and the copy are found wrong", func() bool { return c.sumMetric("diverged_replicas_total", 1, 4) >= 2 })
		time.Sleep(10 * time.Second)
		c.requireConvergence(rootGroupID)
		c.requireValue("committed", "a")
	})
}

// Five voters, of which one is wrong, have no majority. The copy must not become a second wrong voter.
func TestLearnerIsPromotedOnlyAfterItHasMatchedAMajority(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 10}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, 1)
		c.put("committed", "a")
		c.Crash(3, 6, 9, 7)
		requireNoError(t, c.Host(1).InjectRowLoss(replication.Span{Start: makeRowKey("c"), End: makeRowKey("d")}))
		c.setDesiredVoters(1, 2, 3, 4, 5, 6, 8, 9, 10)
		isPromoted := func() bool { return slices.Contains(c.getStatus(2, rootGroupID).Descriptor.VoterNodeIDs(), 10) }
		c.WaitUntil("the learner has its snapshot", func() bool { return c.sumMetric("installed_snapshots_total", 10) > 0 })
		time.Sleep(10 * time.Second)
		requireEqual(t, "is promoted", isPromoted(), false)
		c.Start(3, 6, 9)
		c.WaitUntil("the learner is promoted", isPromoted)
		c.requireValue("committed", "a")
	})
}
