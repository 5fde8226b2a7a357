package replication_test

import (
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
