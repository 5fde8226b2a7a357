package replication_test

import (
	"testing"
	"time"

	"github.com/tristore/tristore/test/knownissue"
)

// The voters restart before they have chosen witnesses for the outage. Their disks are intact.
func TestTwoVotersRestartRightAfterASiteHasFailed(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `timeout while waiting until a leader serves key key`})
	runCluster(t, clusterOptions{nodeCount: 21}, func(_ *testing.T, c *testCluster) {
		c.put("key", "committed")
		time.Sleep(evidenceDelay)
		c.Crash(c.listMachines(2)...)
		restartedIDs := []uint32{listSiteNodes(0)[0], listSiteNodes(1)[0]}
		c.Crash(restartedIDs...)
		c.Start(restartedIDs...)
		c.requireValue("key", "committed")
	})
}
