package replication_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/replication"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

var secondReadMethod = rpc.NewMethod[pb.SecondReadRequest, pb.SecondReadResponse](320, "test.SecondRead", rpc.AnyNode)

// startTwoSiteReaders returns a reader for each node. The result of a replica is its own description.
func (c *testCluster) startTwoSiteReaders(isAgreeing func(first, second *pb.Replica) bool) map[uint32]*replication.TwoSiteReader[*rpc.Empty, *pb.Replica] {
	status, _ := c.Host(c.WaitForLeader(rootGroupID)).Status(rootGroupID)
	readers := map[uint32]*replication.TwoSiteReader[*rpc.Empty, *pb.Replica]{}
	for _, member := range status.Descriptor.Replicas {
		readers[member.NodeId] = replication.NewTwoSiteReader(c.Host(member.NodeId), replication.TwoSiteQuery[*rpc.Empty, *pb.Replica]{
			Method:    secondReadMethod,
			NewQuery:  func() *rpc.Empty { return &rpc.Empty{} },
			NewResult: func() *pb.Replica { return &pb.Replica{} },
			Evaluate:  func(*replication.View, *rpc.Empty) (*pb.Replica, error) { return member, nil },
			Reconcile: func(first, second *pb.Replica) (*pb.Replica, bool) { return first, isAgreeing(first, second) },
		})
		c.t.Cleanup(readers[member.NodeId].Close)
	}
	return readers
}

func TestTwoSiteReadAfterWriteWaitsForNoTick(t *testing.T) {
	// A read takes at most three round trips, and a tick takes fifty.
	const roundTrip = 2 * time.Millisecond
	const maxDuration = 15 * roundTrip
	runCluster(t, clusterOptions{siteRoundTrip: roundTrip}, func(t *testing.T, c *testCluster) {
		c.put("key", "value")
		readers := c.startTwoSiteReaders(func(_, _ *pb.Replica) bool { return true })
		reader := readers[c.WaitForLeader(rootGroupID)]
		for range 40 {
			c.put("key", "value")
			startTime := time.Now()
			if _, err := reader.Read(t.Context(), rootGroupID, &rpc.Empty{}); err != nil {
				t.Fatal(err)
			}
			if actual := time.Since(startTime); actual > maxDuration {
				t.Errorf("the read took %v, expected at most %v", actual, maxDuration)
			}
		}
	})
}

// A new control leader allocates no extent before such a read, and the transport may not yet have noticed the outage.
func TestTwoSiteReadAvoidsASilentSite(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, 1)
		reader := c.startTwoSiteReaders(func(_, _ *pb.Replica) bool { return true })[1]
		c.put("key", "value")
		time.Sleep(time.Second)
		c.Network.Isolate(listSiteNodes(1)...)
		time.Sleep(850 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var reads sync.WaitGroup
		for range 20 {
			reads.Go(func() {
				if _, err := reader.Read(ctx, rootGroupID, &rpc.Empty{}); err != nil {
					t.Error(err)
				}
			})
		}
		reads.Wait()
	})
}

func TestReplicasOfOneSiteCannotConfirmEachOther(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.put("key", "value")
		leaderID := c.WaitForLeader(rootGroupID)
		readers := c.startTwoSiteReaders(func(first, second *pb.Replica) bool { return first.Site == second.Site })
		for range 40 {
			if _, err := readers[leaderID].Read(t.Context(), rootGroupID, &rpc.Empty{}); !errors.Is(err, replication.ErrReplicasDisagree) {
				t.Fatalf("the error is %v, expected %v", err, replication.ErrReplicasDisagree)
			}
			time.Sleep(time.Second)
		}
	})
}

// Nothing else in the fixture requests a comparison.
func TestDisagreementOfTwoSitesReplacesTheWrongRows(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, 1)
		c.put("key", "value")
		c.requireConvergence(rootGroupID)
		readers := map[uint32]*replication.TwoSiteReader[*rpc.Empty, *pb.Descriptor]{}
		for _, nodeID := range c.ListNodeIDs() {
			readers[nodeID] = replication.NewTwoSiteReader(c.Host(nodeID), replication.TwoSiteQuery[*rpc.Empty, *pb.Descriptor]{
				Method:    secondReadMethod,
				NewQuery:  func() *rpc.Empty { return &rpc.Empty{} },
				NewResult: func() *pb.Descriptor { return &pb.Descriptor{} },
				Evaluate: func(view *replication.View, _ *rpc.Empty) (*pb.Descriptor, error) {
					value, _, err := view.Get(makeRowKey("key"))
					return &pb.Descriptor{StartKey: slices.Clone(value)}, err
				},
				Reconcile: func(first, second *pb.Descriptor) (*pb.Descriptor, bool) { return first, first.EqualVT(second) },
			})
			defer readers[nodeID].Close()
		}
		requireNoError(t, c.Host(1).InjectRowLoss(replication.Span{Start: makeRowKey("key"), End: makeRowKey("kez")}))
		_, err := readers[1].Read(t.Context(), rootGroupID, &rpc.Empty{})
		requireErrorIs(t, err, replication.ErrReplicasDisagree)
		time.Sleep(3 * time.Second)
		requireEqual(t, "marked replica count", c.sumMetric("diverged_replicas_total"), 1)
		c.moveLeader(rootGroupID, 1)
		result, err := readers[1].Read(t.Context(), rootGroupID, &rpc.Empty{})
		requireNoError(t, err)
		requireEqual(t, "value after the comparison", string(result.StartKey), "value")
	})
}

func TestComparisonThatIsDueDuringRestartIsMadeOnce(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		const period = 4 * time.Second
		var checkCount atomic.Int32
		runSchedules := func(now time.Time) {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			var schedules sync.WaitGroup
			for nodeID := uint32(1); nodeID <= 9; nodeID++ {
				schedules.Go(func() {
					c.Host(nodeID).RunConsistencyChecks(ctx, replication.ConsistencySchedule{
						GetPeriod: func() time.Duration { return period },
						Now:       func() time.Time { return now },
						OnOutcome: func(string) { checkCount.Add(1) },
					})
				})
			}
			schedules.Wait()
		}
		start := time.Now()
		runSchedules(start)
		c.put("key", "value")
		requireEqual(t, "checks before the due time", checkCount.Load(), 0)
		for _, leaderID := range []uint32{1, 5} {
			c.Crash(leaderID)
			c.Start(leaderID)
			c.moveLeader(rootGroupID, leaderID)
			runSchedules(start.Add(period))
			c.put("key", "value")
			time.Sleep(time.Second)
			requireEqual(t, "checks after the due time", checkCount.Load(), 1)
		}
	})
}

// Four followers in other sites have stored the split, but have not published its descriptor yet.
func TestSplitCausesNoDisagreement(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, 1)
		readers := map[uint32]*replication.TwoSiteReader[*rpc.Empty, *pb.Descriptor]{}
		for _, nodeID := range c.ListNodeIDs() {
			readers[nodeID] = replication.NewTwoSiteReader(c.Host(nodeID), replication.TwoSiteQuery[*rpc.Empty, *pb.Descriptor]{
				Method:    secondReadMethod,
				NewQuery:  func() *rpc.Empty { return &rpc.Empty{} },
				NewResult: func() *pb.Descriptor { return &pb.Descriptor{} },
				Evaluate:  func(view *replication.View, _ *rpc.Empty) (*pb.Descriptor, error) { return view.Descriptor(), nil },
				Reconcile: func(first, second *pb.Descriptor) (*pb.Descriptor, bool) { return first, first.EqualVT(second) },
			})
			defer readers[nodeID].Close()
		}
		resumed := make(chan struct{})
		defer close(resumed)
		c.setFaultHook(func(nodeID uint32, point fault.Point) {
			if slices.Contains([]uint32{2, 3, 5, 6}, nodeID) && point == replication.PointSplitAfterApply {
				<-resumed
			}
		})
		c.split(rootGroupID, makeChild(77, "m", 1))
		for range 10 {
			_, err := readers[1].Read(t.Context(), rootGroupID, &rpc.Empty{})
			requireNoError(t, err)
		}
	})
}

// The row changes before the second replica reads it, and changes back before the leader reads it again.
func TestValueThatChangesBackCausesNoDisagreement(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, 1)
		c.put("key", "first")
		readers := map[uint32]*replication.TwoSiteReader[*rpc.Empty, *pb.Descriptor]{}
		var evaluationCount atomic.Int32
		for _, nodeID := range c.ListNodeIDs() {
			readers[nodeID] = replication.NewTwoSiteReader(c.Host(nodeID), replication.TwoSiteQuery[*rpc.Empty, *pb.Descriptor]{
				Method:    secondReadMethod,
				NewQuery:  func() *rpc.Empty { return &rpc.Empty{} },
				NewResult: func() *pb.Descriptor { return &pb.Descriptor{} },
				Evaluate: func(view *replication.View, _ *rpc.Empty) (*pb.Descriptor, error) {
					if count := evaluationCount.Add(1); count <= 2 {
						c.put("key", []string{"second", "first"}[count-1])
						time.Sleep(time.Second) // All followers apply it.
					}
					value, _, err := view.Get(makeRowKey("key"))
					return &pb.Descriptor{StartKey: slices.Clone(value)}, err
				},
				Reconcile: func(first, second *pb.Descriptor) (*pb.Descriptor, bool) { return first, first.EqualVT(second) },
			})
			defer readers[nodeID].Close()
		}
		result, err := readers[1].Read(t.Context(), rootGroupID, &rpc.Empty{})
		requireNoError(t, err)
		requireEqual(t, "the value", string(result.StartKey), "first")
	})
}
