package index_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/replication"
)

// The client is in the site of the stores 1, 4 and 7.
const remoteLeaderID = 2

func runWithRemoteLeader(t *testing.T, roundTrip time.Duration, test func(f *fixture)) {
	runFixture(t, indextest.Options{SiteRoundTrip: roundTrip}, func(f *fixture) {
		f.prepareRemoteLeader()
		test(f)
	})
}

func (f *fixture) prepareRemoteLeader() {
	f.assignLeaders(func(int) uint32 { return remoteLeaderID })
	f.put("key", 1)
	time.Sleep(time.Second)
	f.expectVersion("key", 1) // The client measures the distance between sites.
	f.expectVersion("key", 1)
}

func (f *fixture) expectWithin(limit time.Duration, operation func()) {
	f.t.Helper()
	startTime := time.Now()
	operation()
	if elapsed := time.Since(startTime); elapsed > limit {
		f.t.Fatalf("operation took %v, expected at most %v", elapsed, limit)
	}
}

func (f *fixture) expectListing(expected ...string) {
	f.t.Helper()
	names, err := listAll(f.ctx, f.client, index.ListQuery{BucketID: bucketID, Limit: 10})
	f.expectSuccess(err)
	expectEqual(f, "listing", names, expected)
}

func TestReadsAfterAWriteTakeOneRoundTrip(t *testing.T) {
	runWithRemoteLeader(t, failoverRoundTrip, func(f *fixture) {
		f.put("key", 2)
		f.expectWithin(failoverRoundTrip*3/2, func() { f.expectVersion("key", 2) })
		f.put("other", 3)
		f.expectWithin(failoverRoundTrip*3/2, func() { f.expectListing("key", "other") })
	})
}

// The stores still hear the leader, so no election ends its silence.
func TestReadsContinueWhileTheLeaderIsSilent(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, failoverRoundTrip} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			runWithRemoteLeader(t, roundTrip, func(f *fixture) {
				f.Network.Partition([]uint32{indextest.FirstClientID}, []uint32{remoteLeaderID})
				f.expectWithin(150*time.Millisecond, func() { f.expectVersion("key", 1) })
				f.expectWithin(150*time.Millisecond, func() { f.expectListing("key") })
			})
		})
	}
}

func TestPausedLocalReplicaDelaysOneRead(t *testing.T) {
	runWithRemoteLeader(t, failoverRoundTrip, func(f *fixture) {
		f.Network.Pause(1)
		defer f.Network.Resume(1)
		f.expectWithin(200*time.Millisecond, func() { f.expectVersion("key", 1) })
		f.expectWithin(failoverRoundTrip*3, func() { f.expectVersion("key", 1) })
	})
}

func TestReadLeavesASiteWhoseStoresAreAllPaused(t *testing.T) {
	runWithRemoteLeader(t, failoverRoundTrip, func(f *fixture) {
		for _, nodeID := range []uint32{1, 4, 7} {
			f.Network.Pause(nodeID)
			defer f.Network.Resume(nodeID)
		}
		f.expectWithin(200*time.Millisecond, func() { f.expectVersion("key", 1) })
	})
}

// The stores of the client's site are reachable again, but cannot serve a read yet.
func TestReadsAvoidStoresThatHaveJustReturned(t *testing.T) {
	runWithRemoteLeader(t, failoverRoundTrip, func(f *fixture) {
		localIDs := []uint32{1, 4, 7}
		f.Network.Partition(localIDs, []uint32{2, 3, 5, 6, 8, 9})
		f.Source.SetDown(true, localIDs...)
		time.Sleep(2 * time.Second) // The leader selects another quorum.
		f.expectVersion("key", 1)
		f.Source.SetDown(false, localIDs...)
		f.expectWithin(failoverRoundTrip*5/2, func() { f.expectVersion("key", 1) })
	})
}

func TestPeekPrecedesTheResultOfItsGet(t *testing.T) {
	runWithRemoteLeader(t, failoverRoundTrip, func(f *fixture) {
		peekedIDs := make(chan uint64, 1)
		_, err := f.client.ReadVersion(f.ctx, makeKey("key"), nil, func(object *indexpb.Object) { peekedIDs <- object.VersionId })
		f.expectSuccess(err)
		if len(peekedIDs) != 1 || <-peekedIDs != 1 {
			t.Error("onPeek was not called with version 1 before the result")
		}
	})
}

func TestRangeStatusIncludesTheReadsOfFollowers(t *testing.T) {
	runWithRemoteLeader(t, failoverRoundTrip, func(f *fixture) {
		const readsPerSecond = 20
		ticker := time.NewTicker(time.Second / readsPerSecond)
		defer ticker.Stop()
		for range 3 * readsPerSecond {
			<-ticker.C
			f.expectVersion("key", 1)
		}
		if status := f.listRanges()[0]; status.ReadsPerSecond < readsPerSecond-1 || status.ReadsPerSecond > readsPerSecond+1 || len(status.HotPrefixes) != 1 {
			t.Errorf("status is %v, expected %d reads per second of one prefix", status, readsPerSecond)
		}
	})
}

// The leaders 2, 5 and 8 are the first, second and third store of their site.
func TestReadsUseTheStoreWithTheLeadersIndexInItsSite(t *testing.T) {
	for leaderID, expectedID := range map[uint32]uint32{2: 1, 5: 4, 8: 7} {
		t.Run(fmt.Sprint(leaderID), func(t *testing.T) {
			runWithRemoteLeader(t, failoverRoundTrip, func(f *fixture) {
				f.assignLeaders(func(int) uint32 { return leaderID })
				f.put("key", 2)
				otherIDs := slices.DeleteFunc([]uint32{1, 4, 7}, func(nodeID uint32) bool { return nodeID == expectedID })
				f.expectVersion("key", 2) // Opens the connection.
				f.Network.Partition([]uint32{indextest.FirstClientID}, otherIDs)
				f.expectWithin(failoverRoundTrip*3/2, func() { f.expectVersion("key", 2) })
			})
		})
	}
}

func TestManyGatewaysReadLocally(t *testing.T) {
	runWithRemoteLeader(t, failoverRoundTrip, func(f *fixture) {
		for i := uint32(1); i < 300; i++ {
			f.Source.AddGateway(indextest.FirstClientID + i)
		}
		time.Sleep(2 * time.Second)
		for range 60 {
			f.expectWithin(failoverRoundTrip*3/2, func() { f.expectVersion("key", 1) })
		}
	})
}

func TestLateReadIsHedgedAndLaterReadsAvoidItsStore(t *testing.T) {
	runWithRemoteLeader(t, failoverRoundTrip, func(f *fixture) {
		for range 30 {
			f.expectVersion("key", 1)
		}
		f.Network.Pause(1)
		defer f.Network.Resume(1)
		f.put("key", 2)
		f.expectWithin(failoverRoundTrip*4, func() { f.expectVersion("key", 2) })
		f.expectWithin(failoverRoundTrip*3/2, func() { f.expectVersion("key", 2) })
	})
}

// Store 1 serves reads, which need no sync, as fast as store 4.
func TestReadsAvoidAStoreOnlyWhileItReportsItselfSlow(t *testing.T) {
	var isDiskSlow atomic.Bool
	options := indextest.Options{SiteRoundTrip: failoverRoundTrip, Configure: func(nodeID uint32, config *indexserver.Config) {
		config.FaultHook = func(point fault.Point) {
			if point == replication.PointLogAfterSync && nodeID == 1 && isDiskSlow.Load() {
				time.Sleep(2 * failoverRoundTrip)
			}
		}
	}}
	runFixture(t, options, func(f *fixture) {
		f.assignLeaders(func(int) uint32 { return remoteLeaderID })
		for _, phase := range []struct {
			isDiskSlow  bool
			duration    time.Duration
			excludedIDs []uint32
		}{{true, 3 * time.Second, []uint32{1, 7}}, {false, 12 * time.Second, []uint32{4, 7}}} {
			isDiskSlow.Store(phase.isDiskSlow)
			for endTime := time.Now().Add(phase.duration); time.Now().Before(endTime); {
				f.put("key", 1)
				f.expectVersion("key", 1)
			}
			f.Network.Partition([]uint32{indextest.FirstClientID}, phase.excludedIDs)
			f.expectWithin(failoverRoundTrip*3/2, func() { f.expectVersion("key", 1) })
			f.Network.Heal()
		}
	})
}
