package replication_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/replication"
)

// keySet is a replication.ReadSet that counts the commands that it is compared with.
type keySet struct {
	keys            []string
	comparisonCount *atomic.Int64
}

func (s keySet) IsAffectedBy(command []byte) bool {
	s.comparisonCount.Add(1)
	return slices.ContainsFunc(s.keys, func(key string) bool { return strings.HasPrefix(string(command), key) })
}

func (s keySet) Union(others []replication.ReadSet) replication.ReadSet {
	for _, other := range others {
		s.keys = slices.Concat(s.keys, other.(keySet).keys)
	}
	return s
}

// readAnyReplica reads key from the replica on host, whether or not it leads.
func readAnyReplica(host *replication.Host, key string, timeout time.Duration) (string, error) {
	status, found := host.Lookup([]byte(key))
	if !found {
		return "", errWrongOwner
	}
	finished := make(chan error, 1)
	host.ReadAnyReplicaAsync(status.Descriptor.GroupId, keySet{[]string{key}, new(atomic.Int64)}, func(err error) { finished <- err })
	select {
	case err := <-finished:
		if err != nil {
			return "", err
		}
	case <-time.After(timeout):
		return "", context.DeadlineExceeded
	}
	view, err := host.ReadLocal(status.Descriptor.GroupId)
	if err != nil {
		return "", err
	}
	return readAndClose(view, key)
}

func (c *testCluster) requireQuorumRead(nodeID uint32, key, expected string, timeout time.Duration) {
	c.t.Helper()
	actual, err := readAnyReplica(c.Host(nodeID), key, timeout)
	requireNoError(c.t, err)
	requireEqual(c.t, "value of "+key, actual, expected)
}

const oneRoundTrip = siteRoundTrip * 3 / 2

// An idle leader announces a commit only at its next tick.
func TestFollowerReadsTheLatestWriteInOneRoundTrip(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, 1)
		time.Sleep(time.Second)
		for _, nodeID := range c.ListNodeIDs() {
			value := strings.Repeat("v", int(nodeID))
			_, err := proposeCommand(t.Context(), c.Host(1), rootGroupID, "key="+value)
			requireNoError(t, err)
			c.requireQuorumRead(nodeID, "key", value, oneRoundTrip)
		}
	})
}

func TestOnlyReadsOfUnappliedKeysWaitForALeader(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, 1)
		c.put("old", "a")
		c.put("new", "a")
		time.Sleep(time.Second)
		c.requireQuorumRead(2, "new", "a", oneRoundTrip)
		_, err := proposeCommand(t.Context(), c.Host(1), rootGroupID, "new=b")
		requireNoError(t, err)
		c.Network.Isolate(listSiteNodes(0)...)
		c.requireQuorumRead(2, "old", "a", oneRoundTrip)
		c.requireQuorumRead(2, "new", "b", time.Second)
	})
}

// The commands reach node 2, and the leader is cut off before it commits them.
func TestReadsOfOnePollShareOneScanOfTheLog(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		const commandCount, readCount = 50, 100
		c.moveLeader(rootGroupID, 1)
		c.put("old", "a")
		time.Sleep(time.Second)
		c.requireQuorumRead(2, "old", "a", oneRoundTrip)
		c.Network.Partition([]uint32{1}, []uint32{3, 4, 5, 6, 7, 8, 9})
		for i := range commandCount {
			go func() { _, _ = proposeCommand(t.Context(), c.Host(1), rootGroupID, fmt.Sprintf("new%02d=b", i)) }()
		}
		time.Sleep(oneRoundTrip)

		var comparisonCount atomic.Int64
		finishedKeys := make(chan string, readCount+1)
		startRead := func(key string) {
			c.Host(2).ReadAnyReplicaAsync(rootGroupID, keySet{[]string{key}, &comparisonCount}, func(error) { finishedKeys <- key })
		}
		startRead("old")
		synctest.Wait() // That poll is in flight, so the following reads share the next one.
		startRead("new07")
		for range readCount - 1 {
			startRead("old")
		}
		for range readCount {
			requireEqual(t, "key of a read that needs no leader", <-finishedKeys, "old")
		}
		requireEqual(t, "key of the last read", <-finishedKeys, "new07")
		// Each poll compares every command once, and the second compares one of them with each read.
		requireEqual(t, "comparisonCount", comparisonCount.Load(), 2*commandCount+readCount)
	})
}

func TestFollowerThatLacksACommittedEntryServesNoRead(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, 1)
		c.put("key", "a")
		time.Sleep(time.Second)
		c.Network.Partition([]uint32{1}, []uint32{2, 3, 5, 6})
		c.put("key", "b")
		if value, err := readAnyReplica(c.Host(2), "key", 2*time.Second); err == nil {
			t.Fatalf("read returned %q, expected an error", value)
		}
	})
}

// Node 2 has the split in its log, but does not learn of its commit, nor of the child's writes.
func TestFollowerWithAnUnappliedSplitServesNoRead(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		const childID = 77
		c.moveLeader(rootGroupID, 1)
		c.put("x", "a")
		time.Sleep(time.Second)
		c.requireQuorumRead(2, "x", "a", oneRoundTrip)
		time.AfterFunc(siteRoundTrip*3/4, func() { c.Network.Partition([]uint32{1}, []uint32{2}) })
		c.split(rootGroupID, makeChild(childID, "m", 1))
		c.put("x", "b")
		if value, err := readAnyReplica(c.Host(2), "x", 2*time.Second); err == nil {
			t.Fatalf("read returned %q, expected an error", value)
		}
	})
}

// Node 9 acknowledges the write and then loses it, so that five voters lack it.
func TestRolledBackVoterDoesNotCompleteAReadQuorum(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, 1)
		c.put("key", "a")
		time.Sleep(time.Second)
		c.Network.Partition([]uint32{1, 4, 7, 8, 9}, []uint32{2, 3, 5, 6})
		oldDisk := c.CopyDisk(9)
		c.put("key", "b")
		c.Crash(1, 4, 7, 8)
		c.ReplaceDisk(9, oldDisk)
		c.Network.ResetConnections(1) // The append is still buffered in them.
		c.Network.Heal()
		c.Start(9)
		time.Sleep(time.Second)
		if value, err := readAnyReplica(c.Host(2), "key", 2*time.Second); err == nil {
			t.Fatalf("read returned %q, expected an error", value)
		}
	})
}
