package replication_test

import (
	"errors"
	"fmt"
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
		"later sync":                 {func(counter *pb.SyncCounter) { counter.SyncCount += 10 << 16 }, 0, true},
		"later sync, then overtaken": {func(counter *pb.SyncCounter) { counter.SyncCount += 10 << 16 }, time.Minute, true},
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
		}{{1 << 32, true}, {1<<32 - 1, false}, {1 << 32, true}} {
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

// The original has restarted since the snapshot, and so has the witness, which agrees with the counter that the subject remembers.
func TestRestartedWitnessFindsAResumedProcess(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		w := newScriptedWitness(c)
		own := w.received.Load().Counter
		w.sender.RunId++
		for _, hasCompared := range []bool{false, true} {
			w.deliver(&pb.Envelope{Liveness: &pb.Liveness{Evidence: &pb.Evidence{
				WitnessedCounter: &pb.SyncCounter{StoreId: own.StoreId, RunNumber: own.RunNumber + 1, RunId: own.RunId + 1},
				RecipientRunId:   own.RunId, ReleasesCounter: hasCompared,
			}}})
			requireEqual(t, "the store is rolled back", errors.Is(c.Host(subjectNodeID).Err(), replication.ErrRolledBack), hasCompared)
			requireEqual(t, "the later counter is released", w.received.Load().ReleasesCounter, false)
		}
	})
}

// After a restore of all nodes, node 5 returns with its original disk, which remembers later runs of all the others.
func TestReturnOfAnOriginalDiskMovesNoOtherStoreAside(t *testing.T) {
	for _, copyRestartCount := range []int{0, 3} { // With more runs than the original, that looks like an old copy.
		t.Run(fmt.Sprint(copyRestartCount, " restarts of the copy"), func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				restartNodes := func(count int, nodeIDs ...uint32) {
					for range count {
						c.Crash(nodeIDs...)
						c.Start(nodeIDs...)
						c.put("other", "value")
						time.Sleep(evidenceDelay)
					}
				}
				time.Sleep(evidenceDelay)
				copies := c.copyDisks(c.ListNodeIDs()...)
				restartNodes(2, c.ListNodeIDs()...)
				original := c.CopyDisk(5)
				c.crashAndRestore(copies)
				clear(c.leaderRuns) // The terms repeat.
				restartNodes(1, c.ListNodeIDs()...)
				restartNodes(copyRestartCount, 5)
				c.put("key", "new")
				c.Crash(5)
				c.ReplaceDisk(5, original)
				c.Start(5)
				time.Sleep(2 * evidenceDelay)
				for _, nodeID := range []uint32{1, 2, 3, 4, 6, 7, 8, 9} {
					requireNoError(t, c.Host(nodeID).Err())
				}
				c.requireValue("key", "new")
			})
		})
	}
}
