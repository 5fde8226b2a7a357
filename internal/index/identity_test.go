package index_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/rpc"
)

// rawWriter sends single attempts, as the network does when it delivers an old request late.
type rawWriter struct {
	*fixture
	transport *rpc.Transport
}

func (f *fixture) newRawWriter() rawWriter { return rawWriter{f, f.NewTransport()} }

// expectPut writes the version 1000+sequence.
func (w rawWriter) expectPut(name string, sequence, watermark, epoch uint64, arguments *indexpb.Arguments, expected indexpb.Status) {
	w.t.Helper()
	request := &indexpb.WriterBatch{WriterId: uint64(w.transport.NodeID()), Watermark: watermark, Mutations: []*indexpb.Mutation{{
		Kind: indexpb.Mutation_PUT, Key: indexkey.Encode(bucketID, name), Sequence: sequence, Epoch: epoch,
		Row: indexpb.EncodeRow(makeObject(1000 + sequence)), Arguments: arguments,
	}}}
	response, err := indexpb.MutateMethod.Call(w.ctx, w.transport, w.locate(name).LeaderNodeId, rpc.LaneMetadata, request)
	w.expectSuccess(err)
	if actual := response.Results[0].Status; actual != expected {
		w.t.Fatalf("sequence %d has status %v, expected %v", sequence, actual, expected)
	}
}

func (f *fixture) restartAllStores() {
	f.Crash(f.ListNodeIDs()...)
	f.Start(f.ListNodeIDs()...)
}

// I7.
func TestDuplicateHasNoEffectAcrossSplitsCheckpointsAndRestarts(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		writer, ifAbsent := f.newRawWriter(), &indexpb.Arguments{IfAbsent: true}
		writer.expectPut("m", 1, 0, epoch, nil, indexpb.Status_OK)
		writer.expectPut("m", 0, 0, epoch, ifAbsent, indexpb.Status_CONDITION_FAILED)
		_, err := f.client.Delete(f.ctx, makeKey("m"), epoch, index.Conditions{})
		f.expectSuccess(err)
		fillJournal := func() {
			for i := range 100 {
				f.put("n", uint64(i+1))
			}
		}
		for _, disturb := range []func(){func() {}, func() { f.split("k") }, f.restartAllStores, fillJournal, func() { f.split("l") }, f.restartAllStores} {
			disturb()
			writer.expectPut("m", 1, 0, epoch, nil, indexpb.Status_OK)
			writer.expectPut("m", 0, 0, epoch, ifAbsent, indexpb.Status_CONDITION_FAILED)
			f.expectVersion("m", 0)
		}
		f.expectConsistentReplicas()
	})
}

// I7.
func TestDuplicateBelowTheWatermarkIsRejected(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		writer := f.newRawWriter()
		writer.expectPut("m", 0, 0, epoch, nil, indexpb.Status_OK)
		writer.expectPut("m", 1, 1, epoch, nil, indexpb.Status_OK)
		f.split("k")
		f.restartAllStores()
		writer.expectPut("m", 0, 0, epoch, nil, indexpb.Status_BELOW_WATERMARK)
		f.expectVersion("m", 1001)
	})
}

// I4 and I7.
func TestEpochFloorRejectsWhatItsResultsNoLongerCover(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		oldWriter, liveWriter := f.newRawWriter(), f.newRawWriter()
		oldWriter.expectPut("m", 0, 0, 1, nil, indexpb.Status_OK)
		liveWriter.expectPut("m", 1, 0, 1, nil, indexpb.Status_OK)
		liveWriter.expectPut("m", 2, 0, 2, nil, indexpb.Status_OK)
		f.expectSuccess(f.client.RaiseEpochFloorEverywhere(f.ctx, 2))
		oldWriter.expectPut("m", 0, 0, 1, nil, indexpb.Status_BELOW_EPOCH_FLOOR)
		liveWriter.expectPut("m", 1, 0, 1, nil, indexpb.Status_OK)
		f.expectVersion("m", 1002)
	})
}

// I4: a gateway that was paused for any time cannot commit after the collector raised the floor.
func TestEpochFloorIsInheritedAndNeverFalls(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.split("g", "p")
		collector, _ := f.NewClient(nil)
		f.expectSuccess(collector.RaiseEpochFloor(f.ctx, makeKeys("z", "h", "i"), 5))
		f.expectSuccess(collector.RaiseEpochFloorEverywhere(f.ctx, 3))
		f.split("k")
		f.restartAllStores()
		references, err := collector.GetReferences(f.ctx, makeKeys("a", "h", "m", "z"))
		f.expectSuccess(err)
		for i, expected := range []uint64{3, 5, 5, 5} {
			if references[i].EpochFloor != expected {
				t.Errorf("key %d has epoch floor %d, expected %d", i, references[i].EpochFloor, expected)
			}
		}
		_, err = f.client.Put(f.ctx, makeKey("m"), 4, makeObject(1), index.Conditions{})
		f.expectError(err, index.ErrBelowEpochFloor)
		f.expectError(f.client.Relocate(f.ctx, makeKey("m"), 4, makeRelocation(1, 2)), index.ErrBelowEpochFloor)
		f.expectVersion("m", 0)
		_, err = f.client.Put(f.ctx, makeKey("m"), 5, makeObject(1), index.Conditions{})
		f.expectSuccess(err)
	})
}

// oneShotHook runs an action when a store next reaches a point.
type oneShotHook struct {
	point  fault.Point
	action atomic.Pointer[func()]
}

func (h *oneShotHook) arm(action func()) { h.action.Store(&action) }

func (h *oneShotHook) reach(point fault.Point) {
	if point != h.point {
		return
	}
	if action := h.action.Swap(nil); action != nil {
		(*action)()
	}
}

func (h *oneShotHook) buildOptions() indextest.Options {
	return indextest.Options{Configure: func(_ uint32, config *indexserver.Config) { config.FaultHook = h.reach }}
}

// putWithLostReply commits version 1 of "m", and runs meanwhile before the writer can retry.
func (f *fixture) putWithLostReply(hook *oneShotHook, timeout time.Duration, meanwhile func()) error {
	writer, writerID := f.NewClient(nil)
	_, err := writer.Get(f.ctx, makeKey("m"))
	f.expectError(err, index.ErrNotFound)
	committed, result := make(chan struct{}), make(chan error, 1)
	hook.arm(func() {
		f.Network.Isolate(writerID)
		f.Network.ResetConnections(writerID)
		close(committed)
	})
	go func() {
		ctx, cancel := context.WithTimeout(f.ctx, timeout)
		defer cancel()
		_, err := writer.Put(ctx, makeKey("m"), epoch, makeObject(1), index.Conditions{IfAbsent: true})
		result <- err
	}()
	<-committed
	meanwhile()
	f.Network.Heal()
	return <-result
}

// I7.
func TestRetryAfterLostReplyReturnsTheFirstResult(t *testing.T) {
	hook := &oneShotHook{point: indexserver.PointCommitBeforeReply}
	runFixture(t, hook.buildOptions(), func(f *fixture) {
		f.expectSuccess(f.putWithLostReply(hook, time.Minute, func() {
			f.put("m", 2)
			f.split("k")
			f.Crash(f.locate("m").LeaderNodeId)
		}))
		f.expectVersion("m", 2)
	})
}

// I7: the gateway would otherwise write the object again under a new identity.
func TestRejectionAfterLostReplyIsAnUnknownOutcome(t *testing.T) {
	hook := &oneShotHook{point: indexserver.PointCommitBeforeReply}
	runFixture(t, hook.buildOptions(), func(f *fixture) {
		err := f.putWithLostReply(hook, time.Minute, func() { f.expectSuccess(f.client.RaiseEpochFloorEverywhere(f.ctx, 9)) })
		f.expectError(err, index.ErrOutcomeUnknown)
		if errors.Is(err, index.ErrBelowEpochFloor) {
			t.Fatalf("error %v also promises that the mutation had no effect", err)
		}
	})
}

// Ceph #47667: a commit timed out yet succeeded.
func TestTimeoutAfterCommitIsAnUnknownOutcome(t *testing.T) {
	hook := &oneShotHook{point: indexserver.PointCommitBeforeReply}
	runFixture(t, hook.buildOptions(), func(f *fixture) {
		err := f.putWithLostReply(hook, 2*time.Second, func() { time.Sleep(3 * time.Second) })
		f.expectError(err, index.ErrOutcomeUnknown)
		if errors.Is(err, index.ErrUnavailable) {
			t.Fatalf("error %v also promises that the mutation had no effect", err)
		}
		f.expectVersion("m", 1)
	})
}

func TestUndeliveredMutationIsDefinitelyNotApplied(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.Network.Isolate(f.clientID)
		ctx, cancel := context.WithTimeout(f.ctx, 2*time.Second)
		defer cancel()
		_, err := f.client.Put(ctx, makeKey("m"), epoch, makeObject(1), index.Conditions{})
		f.expectError(err, index.ErrUnavailable)
		f.Network.Heal()
		time.Sleep(2 * time.Second)
		f.expectVersion("m", 0)
	})
}

// I6: the command was routed before the split, and is applied after it.
func TestParentRejectsKeysThatItNoLongerOwns(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.split("k")
		parent := f.locate("a")
		command := rangestate.EncodeCommand(1, 0, &indexpb.Mutation{
			Kind: indexpb.Mutation_PUT, Key: indexkey.Encode(bucketID, "m"), Epoch: epoch, Row: indexpb.EncodeRow(makeObject(1)),
		})
		result, err := f.Server(parent.LeaderNodeId).Host().Propose(f.ctx, parent.RangeId, command)
		f.expectSuccess(err)
		if status := result.(rangestate.CommandResult).Results[0].Status; status != indexpb.Status_WRONG_OWNER {
			t.Fatalf("status is %v, expected WRONG_OWNER", status)
		}
		f.expectVersion("m", 0)
	})
}

func TestClientLeavesAFailedLeader(t *testing.T) {
	const maxFailoverTime = 2500 * time.Millisecond // Virtual.
	for name, fail := range map[string]func(f *fixture, leaderID uint32){
		"crashed": func(f *fixture, leaderID uint32) { f.Crash(leaderID) },
		"paused":  func(f *fixture, leaderID uint32) { f.Network.Pause(leaderID) },
		"site isolated": func(f *fixture, leaderID uint32) {
			f.Network.Isolate(leaderID, (leaderID+2)%9+1, (leaderID+5)%9+1)
		},
		"one-way partition": func(f *fixture, leaderID uint32) {
			f.Network.PartitionOneWay([]uint32{leaderID}, append(f.ListNodeIDs(), f.clientID))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, indextest.Options{SiteRoundTrip: 20 * time.Millisecond}, func(f *fixture) {
				f.put("m", 1)
				time.Sleep(time.Second)
				fail(f, f.locate("m").LeaderNodeId)
				start := time.Now()
				f.put("m", 2)
				t.Log("failover took", time.Since(start))
				if elapsed := time.Since(start); elapsed > maxFailoverTime {
					t.Errorf("failover took %v, expected at most %v", elapsed, maxFailoverTime)
				}
			})
		})
	}
}
