package replication_test

import (
	"fmt"
	"testing"
	"time"
)

// Without deferral, each round has an append, a read response and an acknowledgment for each of eight followers.
func TestRoundsShareEnvelopesAndOutlastAFailureInTheirQuorum(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, 1)
		c.runUntilEnd(func() {
			c.Host(1).ProposeAsync(rootGroupID, []byte("load=value"), func(any, error) {})
			c.Host(1).ReadIndexAsync(rootGroupID, func(error) {})
			time.Sleep(3 * time.Millisecond)
		})
		time.Sleep(time.Second)
		initialEnvelopeCount := c.sumMetric("sent_envelopes_total")
		initialRoundCount := c.sumMetric("proposed_entries_total")
		time.Sleep(time.Second)
		envelopesPerRound := (c.sumMetric("sent_envelopes_total") - initialEnvelopeCount) / (c.sumMetric("proposed_entries_total") - initialRoundCount)
		t.Logf("%d envelopes per round", envelopesPerRound)
		if envelopesPerRound > 15 {
			t.Error("expected at most 15")
		}

		c.Network.Isolate(4, 7) // the followers in the leader's site
		for range 5 {
			requireWithin(t, 70*time.Millisecond, func() {
				_, err := proposeCommand(t.Context(), c.Host(1), rootGroupID, "key=value")
				requireNoError(t, err)
			})
		}
	})
}

// Every follower leads a group too, and holds its acknowledgments for its own rounds of 12 ms. If it also
// began its sync with a round, a commit would take 42 ms on average.
func TestLeadersAcknowledgeEachOthersEntriesInTheirNextRound(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.startNineLeaders()
		time.Sleep(time.Second)
		initialSyncCount := c.sumMetric("log_sync_seconds")
		initialRoundCount := c.sumMetric("proposed_entries_total")
		meanLatency := c.measureMeanCommit(t)
		syncCount := c.sumMetric("log_sync_seconds") - initialSyncCount
		roundCount := c.sumMetric("proposed_entries_total") - initialRoundCount
		if meanLatency > 37*time.Millisecond || syncCount > roundCount*11/10 {
			t.Errorf("commits took %v, with %d syncs in %d rounds, expected at most 37ms and one sync per round", meanLatency, syncCount, roundCount)
		}
	})
}

// Every quorum then needs other leaders. Their rounds would add to the round trip and half a round of the proposer.
func TestLeadersAcknowledgeAtOnceWhileASiteIsDown(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.startNineLeaders()
		c.Network.Isolate(3, 6, 9)
		time.Sleep(3 * time.Second)
		if meanLatency := c.measureMeanCommit(t); meanLatency > 28*time.Millisecond {
			t.Errorf("commits took %v, expected at most 28ms", meanLatency)
		}
	})
}

const firstGroupID, roundInterval = 100, 12 * time.Millisecond

// startNineLeaders makes each node lead the busy group firstGroupID + nodeID.
func (c *testCluster) startNineLeaders() {
	for nodeID := uint32(9); nodeID > 0; nodeID-- {
		groupID, key := uint64(firstGroupID+nodeID), fmt.Sprint("key", nodeID)
		c.split(rootGroupID, makeChild(groupID, key, nodeID))
		c.moveLeader(groupID, nodeID)
		c.runUntilEnd(func() {
			c.Host(nodeID).ProposeAsync(groupID, []byte(key+"=value"), func(any, error) {})
			time.Sleep(7 * time.Millisecond)
		})
		time.Sleep(roundInterval / 9)
	}
}

func (c *testCluster) measureMeanCommit(t *testing.T) time.Duration {
	const proposalCount = 24
	var totalLatency time.Duration
	for i := range proposalCount {
		time.Sleep(time.Duration(i) * roundInterval / proposalCount)
		startTime := time.Now()
		_, err := proposeCommand(t.Context(), c.Host(1), firstGroupID+1, "key1=value")
		requireNoError(t, err)
		totalLatency += time.Since(startTime)
	}
	return totalLatency / proposalCount
}
