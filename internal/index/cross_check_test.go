package index_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/index/rangestate"
)

// loseRows deletes all objects, versions and uploads from one store, once it has applied what the leader has.
func (f *fixture) loseRows(nodeID uint32) {
	f.t.Helper()
	route := f.locate("")
	leader, _ := f.Server(route.LeaderNodeId).Host().Status(route.RangeId)
	f.WaitUntil("the store has applied the writes", func() bool {
		status, _ := f.Server(nodeID).Host().Status(route.RangeId)
		return status.AppliedIndex >= leader.AppliedIndex
	})
	for _, span := range rangestate.GetRowSpans(indexkey.Span{}) {
		f.expectSuccess(f.Server(nodeID).Host().InjectRowLoss(span))
	}
}

// readsOfOneKey each require the object and the upload of "key".
var readsOfOneKey = map[string]func(f *fixture){
	"object":  func(f *fixture) { f.expectVersion("key", 1) },
	"listing": func(f *fixture) { f.expectListing("key") },
	"upload": func(f *fixture) {
		_, _, err := f.client.GetUpload(f.ctx, makeKey("key"), []byte("id"), 0, 10)
		f.expectSuccess(err)
	},
	"uploads": func(f *fixture) {
		uploads, _, err := f.client.ListUploads(f.ctx, index.ListQuery{BucketID: bucketID, Limit: 10}, nil)
		f.expectCount(len(uploads), err)
	},
	"version": func(f *fixture) {
		_, err := f.client.GetVersion(f.ctx, makeKey("key"), makeObject(1).Selector())
		f.expectSuccess(err)
	},
	"versions": func(f *fixture) {
		versions, _, err := f.client.ListVersions(f.ctx, index.VersionQuery{ListQuery: index.ListQuery{BucketID: bucketID, Limit: 10}})
		f.expectCount(len(versions), err)
	},
	"scan": func(f *fixture) {
		keys, _, err := f.client.ScanReferences(f.ctx, nil, 10)
		f.expectCount(len(keys), err)
	},
}

func (f *fixture) expectCount(entryCount int, err error) {
	f.t.Helper()
	if entryCount != 1 || err != nil {
		f.t.Fatalf("the result has %d entries and error %v, expected one entry", entryCount, err)
	}
}

func TestReplicaWithAWrongRowDoesNotServeIt(t *testing.T) {
	for _, damage := range []struct {
		role      string
		roundTrip time.Duration
		nodeID    uint32
	}{
		{"leader", time.Millisecond, remoteLeaderID},
		{"peer of the leader", time.Millisecond, 5},
		{"local follower", failoverRoundTrip, 1},
		{"peer of the local follower", failoverRoundTrip, 4},
	} {
		for name, read := range readsOfOneKey {
			t.Run(damage.role+"/"+name, func(t *testing.T) {
				runWithRemoteLeader(t, damage.roundTrip, func(f *fixture) {
					f.createUpload("key", "id")
					f.loseRows(damage.nodeID)
					read(f)
				})
			})
		}
	}
}

// The followers have not applied the PUT yet, so their rows agree with the leader's wrong ones.
func TestLaggingPeerConfirmsNoLostRow(t *testing.T) {
	runWithRemoteLeader(t, time.Millisecond, func(f *fixture) {
		f.put("new", 2)
		for _, span := range rangestate.GetRowSpans(indexkey.Span{}) {
			f.expectSuccess(f.Server(remoteLeaderID).Host().InjectRowLoss(span))
		}
		f.expectVersion("new", 2)
	})
}

func TestDisagreementReplacesTheWrongRows(t *testing.T) {
	runWithRemoteLeader(t, failoverRoundTrip, func(f *fixture) {
		f.loseRows(4)
		f.expectWithin(2*failoverRoundTrip, func() { f.expectVersion("key", 1) })
		time.Sleep(10 * time.Second)
		f.expectConsistentReplicas()
	})
}

func TestFiveVotersServeReads(t *testing.T) {
	for name, crashedIDs := range map[string][]uint32{
		"another site and a local store":      {3, 6, 9, 4},
		"the client's site and a store":       {1, 4, 7, 5},
		"the leader's site and a store":       {2, 5, 8, 1},
		"all peers in the site of the leader": {5, 8, 4, 7},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRemoteLeader(t, failoverRoundTrip, func(f *fixture) {
				f.createUpload("key", "id")
				f.Crash(crashedIDs...)
				time.Sleep(5 * time.Second)
				f.expectVersion("key", 1)
				for _, read := range readsOfOneKey {
					f.expectWithin(5*failoverRoundTrip, func() { read(f) })
				}
			})
		})
	}
}

// No majority can tell which rows are wrong, so the read may fail.
func TestFiveVotersServeNoWrongRow(t *testing.T) {
	runWithRemoteLeader(t, time.Millisecond, func(f *fixture) {
		f.Crash(3, 6, 9, 4)
		f.loseRows(remoteLeaderID)
		ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		if object, err := f.client.Get(ctx, makeKey("key")); object.GetVersionId() != 1 && !errors.Is(err, index.ErrUnavailable) {
			t.Errorf("object is %v with error %v, expected version 1 or %v", object, err, index.ErrUnavailable)
		}
	})
}

func TestPausedPeerDelaysOneRead(t *testing.T) {
	runWithRemoteLeader(t, failoverRoundTrip, func(f *fixture) {
		f.Network.Pause(4)
		defer f.Network.Resume(4)
		f.expectWithin(4*failoverRoundTrip, func() { f.expectVersion("key", 1) })
		f.expectWithin(failoverRoundTrip*3/2, func() { f.expectVersion("key", 1) })
	})
}

func (f *fixture) expectNoDisagreement(registry *prometheus.Registry) {
	families, err := registry.Gather()
	f.expectSuccess(err)
	i := slices.IndexFunc(families, func(family *dto.MetricFamily) bool {
		return family.GetName() == "tristore_index_replica_disagreements_total"
	})
	for _, metric := range families[i].Metric {
		if metric.Counter.GetValue() > 0 {
			f.t.Errorf("correct replicas have disagreed: %v", metric)
		}
	}
}

// The peer is in another site in the second case, so that it is usually ahead of the serving replica.
func TestReadsOfAHotKeyTerminate(t *testing.T) {
	for _, crashedIDs := range [][]uint32{nil, {4, 7}} {
		t.Run(fmt.Sprint(crashedIDs), func(t *testing.T) {
			registry := prometheus.NewRegistry()
			options := indextest.Options{SiteRoundTrip: failoverRoundTrip, Configure: func(nodeID uint32, config *indexserver.Config) {
				config.Registerer = prometheus.WrapRegistererWith(prometheus.Labels{"node": fmt.Sprint(nodeID)}, registry)
			}}
			runFixture(t, options, func(f *fixture) {
				f.prepareRemoteLeader()
				f.Crash(crashedIDs...)
				time.Sleep(2 * time.Second)
				defer f.expectNoDisagreement(registry)
				var writers sync.WaitGroup
				var isStopped atomic.Bool
				for writer := range uint64(8) {
					client, _ := f.NewClient(nil)
					writers.Go(func() {
						time.Sleep(time.Duration(writer) * 5 * time.Millisecond)
						for versionID := writer << 32; !isStopped.Load(); versionID++ {
							object := makeObject(versionID)
							object.ModifiedMs = 0
							if _, err := client.Put(f.ctx, makeKey("key"), epoch, object, index.Conditions{}); err != nil {
								t.Error(err)
								return
							}
						}
					})
				}
				defer writers.Wait()
				defer isStopped.Store(true)
				for range 30 {
					f.expectWithin(12*failoverRoundTrip, func() {
						_, err := f.client.Get(f.ctx, makeKey("key"))
						f.expectSuccess(err)
					})
					f.expectWithin(12*failoverRoundTrip, func() { f.expectListing("key") })
				}
			})
		})
	}
}

func TestReadBehindAFailedLinkReturnsNoWrongRow(t *testing.T) {
	runFixture(t, indextest.Options{SiteRoundTrip: failoverRoundTrip}, func(f *fixture) {
		f.Crash(1, 4, 7)
		f.loseRows(f.cutLink())
		f.expectVersion("a", 1)
	})
}

// The new replica gets a snapshot of the leader's rows, and is the peer that the leader asks first.
func TestSnapshotCopiesNoWrongRow(t *testing.T) {
	runWithRemoteLeader(t, time.Millisecond, func(f *fixture) {
		rangeID := f.locate("key").RangeId
		f.loseRows(remoteLeaderID)
		f.Wipe(5)
		f.Start(5)
		f.WaitUntil("the new store has a replica", func() bool {
			status, _ := f.Server(5).Host().Status(rangeID)
			return status.IsVerified
		})
		f.expectVersion("key", 1)
	})
}

// All nine replicas of the other cell are copies of the leader's.
func TestMoveCopiesNoWrongRow(t *testing.T) {
	runFixture(t, indextest.Options{CellCount: 2}, func(f *fixture) {
		f.put("key", 1)
		f.loseRows(f.locate("key").LeaderNodeId)
		cell := f.Source.Map().Cells[2]
		f.expectSuccess(f.client.Move(f.ctx, makeKey("key"), cell.Id))
		f.WaitUntil("the range has moved", func() bool { return slices.Equal(slices.Sorted(slices.Values(f.locate("key").NodeIds)), cell.NodeIds) })
		f.expectVersion("key", 1)
		f.expectConsistentReplicas()
	})
}
