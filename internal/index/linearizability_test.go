package index_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indextest"
)

var seedCount = flag.Uint64("seeds", 2, "number of fault schedules in TestHistoryIsLinearizableUnderFaults")

const registerCount = 12

// registerAccess is a read or a write of one key. Version zero is an absent object.
type registerAccess struct {
	isWrite   bool
	versionID uint64
}

// history records accesses on a logical clock, because virtual time does not order them.
type history struct {
	clock      atomic.Int64
	mutex      sync.Mutex
	operations [registerCount][]porcupine.Operation
}

func (h *history) record(register int, access registerAccess, callTime int64, err error) {
	operation := porcupine.Operation{Input: access, Call: callTime, Return: h.clock.Add(1)}
	if errors.Is(err, index.ErrOutcomeUnknown) {
		operation.Return = math.MaxInt64
	} else if err != nil {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.operations[register] = append(h.operations[register], operation)
}

func makeRegisterName(register int) string { return fmt.Sprintf("key%02d", register) }

// runRandomAccess stores the version in Size too, so that a listing is a read of every key.
func (f *fixture) runRandomAccess(h *history, client *index.Client, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(f.ctx, 4*time.Second)
	defer cancel()
	register, callTime := random.IntN(registerCount), h.clock.Add(1)
	key := makeKey(makeRegisterName(register))
	switch choice := random.IntN(10); {
	case choice < 4:
		object := makeObject(uint64(callTime))
		object.Size = object.VersionId
		_, err := client.Put(ctx, key, epoch, object, index.Conditions{})
		h.record(register, registerAccess{true, object.VersionId}, callTime, err)
	case choice < 5:
		_, err := client.Delete(ctx, key, epoch, index.Conditions{})
		h.record(register, registerAccess{true, 0}, callTime, err)
	case choice < 9:
		object, err := client.Get(ctx, key)
		if errors.Is(err, index.ErrNotFound) {
			err = nil
		}
		h.record(register, registerAccess{false, object.GetVersionId()}, callTime, err)
	default:
		entries, _, err := client.List(ctx, index.ListQuery{BucketID: bucketID, Limit: 100})
		for i := 1; i < len(entries); i++ {
			if entries[i-1].Key >= entries[i].Key {
				f.t.Errorf("listing has %q after %q", entries[i].Key, entries[i-1].Key)
			}
		}
		for register := range registerCount {
			var access registerAccess
			if i, found := slices.BinarySearchFunc(entries, makeRegisterName(register), func(entry index.ListEntry, name string) int {
				return strings.Compare(entry.Key, name)
			}); found {
				access.versionID = entries[i].Size
			}
			h.record(register, access, callTime, err)
		}
	}
}

func (f *fixture) injectRandomFault(random *rand.Rand) {
	ctx, cancel := context.WithTimeout(f.ctx, 2*time.Second)
	defer cancel()
	key := makeKey(makeRegisterName(random.IntN(registerCount)))
	route, err := f.client.Locate(ctx, key)
	if err != nil || route.LeaderNodeId == 0 {
		return
	}
	leaderID := route.LeaderNodeId
	var changes sync.WaitGroup
	defer changes.Wait()
	// A change that fails is part of the schedule.
	if cellID := uint32(1 + random.IntN(8)); cellID <= 2 {
		changes.Go(func() { _ = f.client.Move(ctx, key, cellID) })
	} else {
		changes.Go(func() { _ = f.client.Split(ctx, []index.Key{key}) })
	}
	time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond)
	site := slices.DeleteFunc(f.ListNodeIDs(), func(nodeID uint32) bool { return indextest.GetSite(nodeID) != indextest.GetSite(leaderID) })
	switch random.IntN(7) {
	case 0:
		f.Crash(leaderID)
	case 1:
		f.Crash(site...)
	case 2:
		f.Network.Pause(leaderID)
	case 3:
		f.Network.Partition([]uint32{leaderID}, slices.DeleteFunc(f.ListNodeIDs(), func(nodeID uint32) bool { return nodeID == leaderID }))
	case 4:
		f.Network.PartitionOneWay([]uint32{leaderID}, []uint32{indextest.FirstClientID + 1, indextest.FirstClientID + 2})
	case 5: // Followers still commit the leader's entries, of which it does not learn.
		f.Network.PartitionOneWay(slices.DeleteFunc(f.ListNodeIDs(), func(nodeID uint32) bool { return slices.Contains(site, nodeID) }), []uint32{leaderID})
	default:
		f.Network.ResetConnections(leaderID)
	}
	time.Sleep(time.Duration(random.IntN(2500)) * time.Millisecond)
	f.Network.Resume(leaderID)
	f.Network.Heal()
	f.Start(site...)
}

// I6, I7 and I8, through splits, moves between cells, crashes, pauses and partitions.
func TestHistoryIsLinearizableUnderFaults(t *testing.T) {
	model := porcupine.Model{
		Init: func() any { return uint64(0) },
		Step: func(state, input, _ any) (bool, any) {
			access := input.(registerAccess)
			return access.isWrite || access.versionID == state, access.versionID
		},
	}
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			var h history
			runFixture(t, indextest.Options{CellCount: 2, Seed: seed, SiteRoundTrip: 20 * time.Millisecond}, func(f *fixture) {
				var workers sync.WaitGroup
				var isStopped atomic.Bool
				for clientIndex := range uint64(3) {
					client, _ := f.NewClient(nil)
					for workerIndex := range uint64(3) {
						workers.Go(func() {
							for random := rand.New(rand.NewPCG(seed, 3*clientIndex+workerIndex)); !isStopped.Load(); {
								f.runRandomAccess(&h, client, random)
								time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond)
							}
						})
					}
				}
				random := rand.New(rand.NewPCG(seed, 99))
				for range 10 {
					f.injectRandomFault(random)
				}
				isStopped.Store(true)
				workers.Wait()
				for register := range registerCount {
					callTime := h.clock.Add(1)
					object, err := f.client.Get(f.ctx, makeKey(makeRegisterName(register)))
					if !errors.Is(err, index.ErrNotFound) {
						f.expectSuccess(err)
					}
					h.record(register, registerAccess{false, object.GetVersionId()}, callTime, nil)
				}
			})
			for register, operations := range h.operations {
				if len(operations) < 10 || !porcupine.CheckOperations(model, operations) {
					t.Errorf("history of key %d is too short or not linearizable: %v", register, operations)
				}
			}
		})
	}
}
