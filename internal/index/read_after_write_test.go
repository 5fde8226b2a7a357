package index_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/replication"
)

// versionReaders return the version ID of a key that has one version, each through another kind of read.
var versionReaders = []func(context.Context, *index.Client, index.Key) (uint64, error){
	func(ctx context.Context, client *index.Client, key index.Key) (uint64, error) {
		object, err := client.Get(ctx, key)
		return object.GetVersionId(), err
	},
	func(ctx context.Context, client *index.Client, key index.Key) (uint64, error) {
		entries, _, err := client.List(ctx, index.ListQuery{BucketID: bucketID, Prefix: key.Name, Limit: 10})
		if len(entries) == 0 {
			return 0, err
		}
		return entries[0].Size, err
	},
	func(ctx context.Context, client *index.Client, key index.Key) (uint64, error) {
		versions, _, err := client.ListVersions(ctx, index.VersionQuery{ListQuery: index.ListQuery{BucketID: bucketID, Prefix: key.Name, Limit: 10}})
		if len(versions) == 0 {
			return 0, err
		}
		return versions[0].Object.VersionId, err
	},
	func(ctx context.Context, client *index.Client, key index.Key) (uint64, error) {
		references, err := client.GetReferences(ctx, []index.Key{key})
		if err != nil || len(references[0].Locators) == 0 {
			return 0, err
		}
		return references[0].Locators[0].ExtentId, nil
	},
}

// writeAndReadBack writes versionID through one client. Every client reads it as soon as it is acknowledged.
func (f *fixture) writeAndReadBack(clients []*index.Client, key index.Key, versionID uint64, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
	defer cancel()
	object := makeObject(versionID)
	object.Size = versionID
	writer := clients[random.IntN(len(clients))]
	if versionID > 1 && random.IntN(4) == 0 {
		if _, err := writer.Put(ctx, key, epoch, makeObject(0), index.Conditions{IfAbsent: true}); !errors.Is(err, index.ErrConditionFailed) {
			f.t.Errorf("the conditional PUT of %s returned %v, expected %v", key.Name, err, index.ErrConditionFailed)
		}
	}
	for {
		_, err := writer.Put(ctx, key, epoch, object, index.Conditions{})
		if err == nil {
			break
		}
		if !errors.Is(err, index.ErrOverloaded) || ctx.Err() != nil {
			f.t.Errorf("PUT of version %d of %s: %v", versionID, key.Name, err)
			return
		}
	}
	var reads sync.WaitGroup
	for _, client := range clients {
		readerIndex := random.IntN(len(versionReaders))
		reads.Go(func() {
			if actual, err := versionReaders[readerIndex](ctx, client, key); actual != versionID || err != nil {
				f.t.Errorf("reader %d of %s returned version %d and error %v, expected version %d", readerIndex, key.Name, actual, err, versionID)
			}
		})
	}
	reads.Wait()
}

// storeDelays has the delays of one moment. A zero leaderID means none.
type storeDelays struct {
	leaderID uint32
	// Messages from slowSite to leaderID take linkDelay longer, and the syncs of syncIDs take syncDelay.
	slowSite             uint32
	syncIDs              []uint32
	linkDelay, syncDelay time.Duration
}

// delayLeader makes the leader of key learn of its commits late, or sync late, and injects one more fault meanwhile.
func (f *fixture) delayLeader(delays *atomic.Pointer[storeDelays], key index.Key, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(f.ctx, 2*time.Second)
	defer cancel()
	route, err := f.client.Locate(ctx, key)
	if err != nil || route.LeaderNodeId == 0 {
		time.Sleep(100 * time.Millisecond)
		return
	}
	drawDelay := func(maxMs int) time.Duration { return time.Duration(random.IntN(maxMs)) * time.Millisecond }
	listSite := func(site uint32) []uint32 {
		return slices.DeleteFunc(f.ListNodeIDs(), func(nodeID uint32) bool { return indextest.GetSite(nodeID) != site%3 })
	}
	leaderID, offset := route.LeaderNodeId, 1+random.Uint32N(2)
	leaderSite := indextest.GetSite(leaderID)
	next := &storeDelays{leaderID: leaderID, slowSite: (leaderSite + offset) % 3, syncIDs: listSite(leaderSite + 3 - offset)}
	next.linkDelay, next.syncDelay = 50*time.Millisecond+drawDelay(300), 50*time.Millisecond+drawDelay(300)
	if random.IntN(2) == 0 {
		next.syncIDs = append(next.syncIDs, leaderID)
	}
	var changes sync.WaitGroup
	defer changes.Wait()
	// A change that fails is part of the schedule.
	switch choice := random.Uint32N(8); choice {
	case 1, 2:
		changes.Go(func() { _ = f.client.Move(ctx, key, choice) })
	case 3:
		changes.Go(func() { _ = f.client.Split(ctx, []index.Key{key}) })
	}
	time.Sleep(drawDelay(300))
	if random.IntN(4) == 0 {
		for _, span := range rangestate.GetRowSpans(indexkey.Span{}) {
			_ = f.Server(answeringFollowerID).Host().InjectRowLoss(span) // It fails for a store that has just failed.
		}
	}
	delays.Store(next)
	time.Sleep(100*time.Millisecond + drawDelay(400))
	var crashedIDs []uint32
	switch random.IntN(10) {
	case 0, 1:
		crashedIDs = []uint32{leaderID}
	case 2:
		crashedIDs = append(listSite(leaderSite), listSite(next.slowSite)[0])
	case 3:
		crashedIDs = f.ListNodeIDs()
	case 4, 5:
		f.Server(leaderID).Host().TransferLeadership(route.RangeId, route.NodeIds[random.IntN(len(route.NodeIds))])
	}
	var crashes sync.WaitGroup
	for _, nodeID := range crashedIDs {
		crashes.Go(func() { f.Crash(nodeID) })
	}
	crashes.Wait()
	time.Sleep(drawDelay(400))
	delays.Store(&storeDelays{})
	f.Start(crashedIDs...)
	time.Sleep(time.Second)
}

// Followers acknowledge writes of which their leader has yet to learn, and leaders acknowledge writes that they have yet to sync.
func TestAcknowledgedWriteIsReadWhileItsLeaderIsDelayed(t *testing.T) {
	const keyCount, faultCount = 4, 8
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			var delays atomic.Pointer[storeDelays]
			delays.Store(&storeDelays{})
			options := indextest.Options{CellCount: 2, Seed: seed, Configure: func(nodeID uint32, config *indexserver.Config) {
				config.FaultHook = func(point fault.Point) {
					if current := delays.Load(); point == replication.PointLogBeforeSync && slices.Contains(current.syncIDs, nodeID) {
						time.Sleep(current.syncDelay)
					}
				}
			}}
			runFixture(t, options, func(f *fixture) {
				f.Network.SetLatency(func(from, to uint32) time.Duration {
					latency := 100 * time.Microsecond
					if indextest.GetSite(from) != indextest.GetSite(to) {
						latency += failoverRoundTrip / 2
					}
					if current := delays.Load(); to == current.leaderID && from < indextest.FirstClientID && indextest.GetSite(from) == current.slowSite {
						latency += current.linkDelay
					}
					return latency
				}, 200*time.Microsecond)
				clients := f.addGateways(3)
				var workers sync.WaitGroup
				var isStopped atomic.Bool
				for keyIndex := range keyCount {
					workers.Go(func() {
						random := rand.New(rand.NewPCG(seed, uint64(keyIndex)))
						for versionID := uint64(1); !isStopped.Load() && !t.Failed(); versionID++ {
							f.writeAndReadBack(clients, makeKey(makeRegisterName(keyIndex)), versionID, random)
						}
					})
				}
				random := rand.New(rand.NewPCG(seed, 99))
				for range faultCount {
					f.delayLeader(&delays, makeKey(makeRegisterName(random.IntN(keyCount))), random)
				}
				isStopped.Store(true)
				workers.Wait()
			})
		})
	}
}
