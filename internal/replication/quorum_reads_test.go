package replication_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/replication"
)

// readAnyReplica reads key from the replica on host, whether or not it leads.
func readAnyReplica(host *replication.Host, key string, timeout time.Duration) (string, error) {
	status, found := host.Lookup([]byte(key))
	if !found {
		return "", errWrongOwner
	}
	isAffectedBy := func(command []byte) bool { return strings.HasPrefix(string(command), key) }
	finished := make(chan error, 1)
	host.ReadAnyReplicaAsync(status.Descriptor.GroupId, isAffectedBy, func(err error) { finished <- err })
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
		c.Network.Heal()
		c.Start(9)
		time.Sleep(time.Second)
		if value, err := readAnyReplica(c.Host(2), "key", 2*time.Second); err == nil {
			t.Fatalf("read returned %q, expected an error", value)
		}
	})
}
