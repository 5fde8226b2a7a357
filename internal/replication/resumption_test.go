package replication_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/replication"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

// scriptedWitness continues the run of node 1. A test cannot copy the memory of a host, so the witness plays the other side.
type scriptedWitness struct {
	*scriptedPeers
	sender *pb.Sender
	// received is the last evidence from the subject.
	received atomic.Pointer[pb.Evidence]
}

func newScriptedWitness(c *testCluster) *scriptedWitness {
	w := &scriptedWitness{scriptedPeers: newScriptedPeers(c)}
	envelopeMethod.Unregister(w.transports[1])
	envelopeMethod.HandleInline(w.transports[1], func(envelope *pb.Envelope, _ rpc.ServerCall[*rpc.Empty]) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.scriptedPeers.received = append(w.scriptedPeers.received, envelope.Messages...)
		if envelope.Liveness != nil {
			w.received.Store(envelope.Liveness.Evidence)
		}
	})
	time.Sleep(500 * time.Millisecond)
	counter := w.received.Load().WitnessedCounter
	w.sender = &pb.Sender{ProtocolVersion: 1, ClusterId: w.descriptor.ClusterId, StoreId: counter.StoreId, RunId: counter.RunId}
	return w
}

func (w *scriptedWitness) deliver(envelope *pb.Envelope) {
	envelope.Sender = w.sender
	requireNoError(w.cluster.t, envelopeMethod.Send(w.transports[1], subjectNodeID, rpc.LaneRaft, envelope, rpc.Payload{}))
	time.Sleep(500 * time.Millisecond)
}

func TestResumedProcessIsMovedAside(t *testing.T) {
	for name, test := range map[string]struct {
		advanceCounter func(*pb.SyncCounter)
		silence        time.Duration
		expected       bool
	}{
		"same counter":               {func(*pb.SyncCounter) {}, time.Minute, false},
		"later sync":                 {func(counter *pb.SyncCounter) { counter.SyncCount += 10 }, 0, true},
		"later sync, then overtaken": {func(counter *pb.SyncCounter) { counter.SyncCount += 10 }, time.Minute, true},
		"later run":                  {func(counter *pb.SyncCounter) { counter.RunNumber++; counter.RunId++ }, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				w := newScriptedWitness(c)
				last := w.received.Load()
				witnessed := last.Counter.CloneVT()
				test.advanceCounter(witnessed)
				time.Sleep(test.silence)
				w.deliver(&pb.Envelope{SyncCount: last.WitnessedCounter.SyncCount, Liveness: &pb.Liveness{
					Evidence: &pb.Evidence{WitnessedCounter: witnessed, RecipientRunId: last.Counter.RunId},
				}})
				requireEqual(t, "the store is rolled back", errors.Is(c.Host(subjectNodeID).Err(), replication.ErrRolledBack), test.expected)
			})
		})
	}
}

func TestWitnessRefusesMessagesWithALowerCounter(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		w := newScriptedWitness(c)
		for _, test := range []struct {
			syncCount uint64
			expected  bool
		}{{1000, true}, {999, false}, {1000, true}} {
			request := &pb.Message{Kind: pb.MessageKind_KIND_TERM_REQUEST, GroupId: rootGroupID, FromReplicaId: 1, ToReplicaId: subjectNodeID}
			w.deliver(&pb.Envelope{SyncCount: test.syncCount, Messages: []*pb.Message{request}})
			requireEqual(t, "the request is answered", w.take(isKind(pb.MessageKind_KIND_TERM_RESPONSE)) != nil, test.expected)
		}
	})
}

// The resumed run has checked only a counter of its own, and the witness remembers a later run.
func TestResumedProcessDoesNotReleaseALaterCounter(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		w := newScriptedWitness(c)
		last := w.received.Load()
		w.sender.RunId++
		w.deliver(&pb.Envelope{Liveness: &pb.Liveness{Evidence: &pb.Evidence{
			Counter:        &pb.SyncCounter{StoreId: w.sender.StoreId, RunId: w.sender.RunId},
			RecipientRunId: last.Counter.RunId, ReleasesCounter: true, ReleasedRunId: w.sender.RunId,
		}}})
		requireEqual(t, "witnessed run", w.received.Load().WitnessedCounter.RunId, last.WitnessedCounter.RunId)
	})
}
