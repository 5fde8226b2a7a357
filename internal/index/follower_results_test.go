package index_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	// answeringFollowerID is the store that the client asks for the results of remoteLeaderID.
	answeringFollowerID = 1
	// The limits of a commit with one and with two round trips between sites.
	followerCommitLimit = failoverRoundTrip * 7 / 4
	leaderCommitLimit   = failoverRoundTrip * 3
)

func TestCommitAtARemoteLeaderTakesOneRoundTrip(t *testing.T) {
	runWithRemoteLeader(t, failoverRoundTrip, func(f *fixture) {
		f.expectWithin(followerCommitLimit, func() { f.expectReleased(f.put("key", 2), 1) })
		f.expectWithin(followerCommitLimit, func() {
			f.expectError(f.putIf("key", index.Conditions{IfAbsent: true}), index.ErrConditionFailed)
		})
		time.Sleep(time.Minute) // The subscriptions end, and the range becomes idle.
		f.expectWithin(followerCommitLimit, func() { f.createUpload("key", "id") })
	})
}

func TestBatchOfSeveralRangesTakesOneRoundTrip(t *testing.T) {
	runFixture(t, indextest.Options{SiteRoundTrip: failoverRoundTrip}, func(f *fixture) {
		f.split("1", "2")
		f.prepareRemoteLeader()
		putConcurrently := func() {
			var puts sync.WaitGroup
			for i := range 30 {
				puts.Go(func() { f.put(fmt.Sprint(i%3, "/", i), 1) })
			}
			puts.Wait()
		}
		putConcurrently() // The client learns the routes.
		time.Sleep(time.Second)
		f.expectWithin(followerCommitLimit, putConcurrently)
	})
}

func TestPreviousClusterVersionWaitsForTheLeader(t *testing.T) {
	runWithRemoteLeader(t, failoverRoundTrip, func(f *fixture) {
		f.Source.ModifyHeader(func(header *clusterpb.Header) { header.ClusterVersion = uint32(release.FollowerCommits - 1) })
		startTime := time.Now()
		f.put("key", 2)
		if elapsed := time.Since(startTime); elapsed < 2*failoverRoundTrip {
			t.Errorf("the commit took %v, expected two round trips", elapsed)
		}
	})
}

func TestLeaderAnswersWhenTheFollowerCannot(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture){
		"crashed":              func(f *fixture) { f.Crash(answeringFollowerID) },
		"without the client":   func(f *fixture) { f.Network.Partition([]uint32{answeringFollowerID}, []uint32{f.clientID}) },
		"without its peers":    func(f *fixture) { f.Network.Partition([]uint32{answeringFollowerID}, []uint32{4, 7}) },
		"without the entries":  func(f *fixture) { f.Network.PartitionOneWay([]uint32{remoteLeaderID}, []uint32{answeringFollowerID}) },
		"without other voters": func(f *fixture) { f.Network.PartitionOneWay([]uint32{5, 8}, []uint32{answeringFollowerID}) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithRemoteLeader(t, failoverRoundTrip, func(f *fixture) {
				injectFault(f)
				f.expectWithin(leaderCommitLimit, func() { f.put("key", 2) })
				f.expectVersion("key", 2)
			})
		})
	}
}

func TestFollowerWithAWrongRowAcknowledgesNoConditionalPut(t *testing.T) {
	runWithRemoteLeader(t, failoverRoundTrip, func(f *fixture) {
		f.loseRows(answeringFollowerID)
		f.expectError(f.putIf("key", index.Conditions{IfAbsent: true}), index.ErrConditionFailed)
	})
}

// A refusal that the range does not store says nothing about the other attempts, so only the leader reports it.
func TestFollowerGivesOnlyStoredResults(t *testing.T) {
	runWithRemoteLeader(t, failoverRoundTrip, func(f *fixture) {
		f.expectSuccess(f.client.RaiseEpochFloorEverywhere(f.ctx, epoch+1))
		f.Network.PartitionOneWay([]uint32{remoteLeaderID}, []uint32{f.clientID})
		ctx, cancel := context.WithTimeout(f.ctx, 500*time.Millisecond)
		defer cancel()
		_, err := f.client.Put(ctx, makeKey("key"), epoch, makeObject(2), index.Conditions{})
		f.expectError(err, index.ErrOutcomeUnknown)
	})
}

// runWithUnawareLeader writes version 2 of "key", which the follower acknowledges. The leader learns of that commit only after
// syncDelay: the acknowledgments of site 0 do not reach it, and site 2 syncs slowly. It still confirms reads with site 2.
func runWithUnawareLeader(t *testing.T, syncDelay time.Duration, test func(f *fixture, leaderSiteClient *index.Client)) {
	var isDiskSlow atomic.Bool
	options := indextest.Options{SiteRoundTrip: failoverRoundTrip, Configure: func(nodeID uint32, config *indexserver.Config) {
		config.FaultHook = func(point fault.Point) {
			if point == replication.PointLogAfterSync && indextest.GetSite(nodeID) == 2 && isDiskSlow.Load() {
				time.Sleep(syncDelay)
			}
		}
	}}
	runFixture(t, options, func(f *fixture) {
		f.prepareRemoteLeader()
		f.put("other", 1)
		leaderSiteClient, _ := f.NewClient(nil)
		_, err := leaderSiteClient.Put(f.ctx, makeKey("other"), epoch, makeObject(1), index.Conditions{})
		f.expectSuccess(err)
		f.put("key", 1) // The follower subscribes.
		time.Sleep(2 * failoverRoundTrip)
		isDiskSlow.Store(true)
		f.Network.PartitionOneWay([]uint32{1, 4, 7}, []uint32{remoteLeaderID})
		f.expectWithin(followerCommitLimit, func() { f.put("key", 2) })
		isDiskSlow.Store(false)
		test(f, leaderSiteClient)
	})
}

func TestLeaderReadsIncludeAWriteThatAFollowerHasAcknowledged(t *testing.T) {
	key := makeKey("key")
	for name, readVersionID := range map[string]func(context.Context, *index.Client) (uint64, error){
		"get": func(ctx context.Context, client *index.Client) (uint64, error) {
			object, err := client.Get(ctx, key)
			return object.GetVersionId(), err
		},
		"listing": func(ctx context.Context, client *index.Client) (uint64, error) {
			versions, _, err := client.ListVersions(ctx, index.VersionQuery{ListQuery: index.ListQuery{BucketID: bucketID, Limit: 10}})
			if err != nil {
				return 0, err
			}
			return versions[0].Object.VersionId, nil
		},
		"references": func(ctx context.Context, client *index.Client) (uint64, error) {
			references, err := client.GetReferences(ctx, []index.Key{key})
			if err != nil {
				return 0, err
			}
			return references[0].Locators[0].ExtentId, nil
		},
		"scan": func(ctx context.Context, client *index.Client) (uint64, error) {
			keys, _, err := client.ScanReferences(ctx, nil, 10)
			if err != nil {
				return 0, err
			}
			return keys[0].Locators[0].ExtentId, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithUnawareLeader(t, 600*time.Millisecond, func(f *fixture, client *index.Client) {
				f.Network.Partition([]uint32{f.clientID + 1}, []uint32{1, 3, 4, 5, 6, 7, 8, 9}) // No hedge answers first.
				if versionID, err := readVersionID(f.ctx, client); versionID != 2 || err != nil {
					t.Errorf("the read returned version %d and error %v, expected version 2", versionID, err)
				}
			})
		})
	}
}

func TestLeaderReadOfAnotherKeyDoesNotWaitForTheCommit(t *testing.T) {
	const syncDelay = 900 * time.Millisecond
	runWithUnawareLeader(t, syncDelay, func(f *fixture, client *index.Client) {
		f.Network.Partition([]uint32{f.clientID + 1}, []uint32{1, 3, 4, 5, 6, 7, 8, 9})
		f.expectWithin(syncDelay/2, func() {
			_, err := client.Get(f.ctx, makeKey("other"))
			f.expectSuccess(err)
		})
	})
}

func TestWriteThatAFollowerHasAcknowledgedSurvivesASiteAndADrive(t *testing.T) {
	for name, lostIDs := range map[string][]uint32{"site of the leader": {2, 5, 8, 1}, "site of the follower": {1, 4, 7, 2}} {
		t.Run(name, func(t *testing.T) {
			runWithUnawareLeader(t, 600*time.Millisecond, func(f *fixture, _ *index.Client) {
				f.Crash(lostIDs...)
				f.Network.Heal()
				f.expectVersion("key", 2)
			})
		})
	}
}

// The follower also leads a range, and is overloaded from the seventh request in 200 ms on.
func TestOverloadedFollowerLeavesTheResultsToTheLeader(t *testing.T) {
	options := indextest.Options{SiteRoundTrip: failoverRoundTrip, Configure: func(_ uint32, config *indexserver.Config) { config.TargetRequestRate = 20 }}
	runFixture(t, options, func(f *fixture) {
		f.split("local")
		f.assignLeaders(func(rangeIndex int) uint32 { return []uint32{remoteLeaderID, answeringFollowerID}[rangeIndex] })
		f.put("key", 1)
		f.put("key", 2)
		var puts sync.WaitGroup
		for _, client := range f.addGateways(20) {
			puts.Go(func() {
				_, err := client.Put(f.ctx, makeKey("local"), epoch, makeObject(1), index.Conditions{})
				f.expectSuccess(err)
			})
		}
		puts.Wait()
		startTime := time.Now()
		f.put("key", 3)
		if elapsed := time.Since(startTime); elapsed < 2*failoverRoundTrip {
			t.Errorf("the commit took %v beside an overloaded follower, expected two round trips", elapsed)
		}
		time.Sleep(2 * time.Second)
		f.expectWithin(followerCommitLimit, func() { f.put("key", 4) })
	})
}

func TestFollowerWithoutItsEpochFloorAcknowledgesNoLatePut(t *testing.T) {
	runWithRemoteLeader(t, failoverRoundTrip, func(f *fixture) {
		f.expectSuccess(f.client.RaiseEpochFloorEverywhere(f.ctx, epoch+1))
		time.Sleep(time.Second)
		f.expectSuccess(f.Server(answeringFollowerID).Host().InjectRowLoss(replication.GetLocalRowSpan()))
		f.Crash(answeringFollowerID)
		f.Start(answeringFollowerID)
		time.Sleep(10 * time.Second)
		f.expectRefusedPut(index.ErrBelowEpochFloor)
	})
}

func TestPeekOfAnUploadIsLocalAndNeedsASecondReplica(t *testing.T) {
	runWithRemoteLeader(t, failoverRoundTrip, func(f *fixture) {
		f.createUpload("key", "id")
		_, err := f.putPart("key", "id", 1, 2)
		f.expectSuccess(err)
		f.expectWithin(failoverRoundTrip/4, func() {
			if upload, parts := f.client.PeekUpload(f.ctx, makeKey("key"), []byte("id"), 10); upload == nil || len(parts) != 1 {
				t.Errorf("the peek returned upload %v and parts %v, expected one part", upload, parts)
			}
		})
		f.Network.Partition([]uint32{answeringFollowerID}, []uint32{2, 3, 4, 5, 6, 7, 8, 9})
		if upload, _ := f.client.PeekUpload(f.ctx, makeKey("key"), []byte("id"), 10); upload != nil {
			t.Errorf("a replica without peers returned upload %v, expected none", upload)
		}
	})
}

// fenceOtherRange records a metadata recovery of the keys from "z" on, which must have a range of their own.
func (f *fixture) fenceOtherRange(incarnation uint64) {
	f.Source.ModifyHeader(func(header *clusterpb.Header) {
		header.RecoveredSpans = append(header.RecoveredSpans, &clusterpb.RecoveredSpan{StartKey: indexkey.Encode(bucketID, "z"), Incarnation: incarnation})
	})
}

// Nothing tells the client whether the store of an older subscription has retired the replicas that the recovery has superseded.
func TestClientIgnoresASubscriptionFromBeforeARecoveryFence(t *testing.T) {
	runFixture(t, indextest.Options{SiteRoundTrip: failoverRoundTrip}, func(f *fixture) {
		f.split("z")
		f.prepareRemoteLeader()
		time.Sleep(indexpb.SubscriptionPeriod)
		f.expectWithin(followerCommitLimit, func() { f.put("key", 2) })
		f.fenceOtherRange(1)
		startTime := time.Now()
		f.put("key", 3)
		if elapsed := time.Since(startTime); elapsed < 2*failoverRoundTrip {
			t.Errorf("the commit took %v with the old subscription, expected two round trips", elapsed)
		}
		time.Sleep(indexpb.SubscriptionPeriod)
		f.expectWithin(followerCommitLimit, func() { f.put("key", 4) })
	})
}

func TestFollowerRefusesASubscriptionWithAnUnknownRecoveryFence(t *testing.T) {
	runFixture(t, indextest.Options{SiteRoundTrip: failoverRoundTrip}, func(f *fixture) {
		f.split("z")
		f.prepareRemoteLeader()
		f.fenceOtherRange(1)
		transport, rangeID := f.NewTransport(), f.listRanges()[0].Route.RangeId
		for fencedIncarnation, expectedCount := range map[uint64]int64{1: 1, 2: 0} {
			time.Sleep(indexpb.SubscriptionPeriod)
			f.put("key", 2) // The client's own subscription must precede the one that replaces it.
			var updateCount atomic.Int64
			request := &indexpb.ResultSubscription{WriterId: uint64(f.clientID), RangeIds: []uint64{rangeID}, FencedIncarnation: fencedIncarnation}
			indexpb.SubscribeToResultsMethod.Subscribe(transport, answeringFollowerID, rpc.LaneMetadata, request, indexpb.SubscriptionPeriod,
				func(*indexpb.FollowerResults) { updateCount.Add(1) })
			time.Sleep(5 * failoverRoundTrip)
			f.put("key", 3)
			if actual := updateCount.Load(); actual != expectedCount {
				t.Errorf("the subscription with fenced incarnation %d got %d updates, expected %d", fencedIncarnation, actual, expectedCount)
			}
		}
	})
}

func TestSlowCommitSuspendsPeeksUntilAFastOneOrATimeout(t *testing.T) {
	for name, endSuspension := range map[string]func(*fixture){
		"fast commit": func(f *fixture) { f.put("key", 3); time.Sleep(leaderCommitLimit) },
		"timeout":     func(*fixture) { time.Sleep(2 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			var isDelayed atomic.Bool
			options := indextest.Options{SiteRoundTrip: failoverRoundTrip, Configure: func(_ uint32, config *indexserver.Config) {
				config.FaultHook = func(point fault.Point) {
					if point == indexserver.PointCommitBeforeReply && isDelayed.Swap(false) {
						time.Sleep(20 * failoverRoundTrip)
					}
				}
			}}
			runFixture(t, options, func(f *fixture) {
				f.prepareRemoteLeader()
				isDelayed.Store(true)
				f.put("key", 2)
				if time.Sleep(25 * failoverRoundTrip); f.client.IsPeekUseful() {
					f.t.Error("peeks continue after the leader's slow response")
				}
				if endSuspension(f); !f.client.IsPeekUseful() {
					f.t.Error("peeks are still suspended")
				}
			})
		})
	}
}
