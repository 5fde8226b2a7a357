package replication_test

import (
	"testing"
	"time"

	"github.com/tristore/tristore/test/knownissue"
)

const unavailableSymptom = `timeout while waiting until a leader serves key committed`

func TestSurvivorRestartsWhileASiteAndAVoterAreDown(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: unavailableSymptom})
	runCluster(t, clusterOptions{}, func(_ *testing.T, c *testCluster) {
		c.put("committed", "a")
		c.requireConvergence(rootGroupID)
		c.Crash(append(listSiteNodes(2), 4)...)
		time.Sleep(evidenceDelay)
		c.requireValue("absent", "")
		c.Crash(5)
		c.Start(5)
		c.requireValue("committed", "a")
	})
}

// The former voter is a sixth peer until its subscriptions end, so the stores pin no witnesses.
func TestTwoVotersRestartWithoutASiteAfterAChangeOfVoters(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: unavailableSymptom})
	restartTwoVotersAfterAChangeOfVoters(t, evidenceDelay)
}

// The last quorum was a site and two voters. Without one of the two, the rest is a site and a drive.
func TestEightVotersServeAfterSequentialStop(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: unavailableSymptom})
	runCluster(t, clusterOptions{}, func(_ *testing.T, c *testCluster) {
		c.put("committed", "a")
		c.stopSequentially(3, 6, 9, 2, 5, 8, 1, 4, 7)
		c.Start(1, 2, 3, 4, 5, 6, 7, 9)
		c.requireValue("committed", "a")
	})
}
