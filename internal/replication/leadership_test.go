package replication_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/replication"
)

func TestLeadershipListsThePrecedingTermsAcrossTruncationsAndASplit(t *testing.T) {
	runCluster(t, clusterOptions{maxLogBytes: 8 << 10}, func(t *testing.T, c *testCluster) {
		var terms []replication.TermStart
		runTerm := func(groupID uint64, nodeID uint32, keyPrefix string, writeCount int) {
			c.moveLeader(groupID, nodeID)
			c.putMany(keyPrefix, writeCount, 1000)
			c.requireConvergence(groupID)
			leadership := c.Host(nodeID).GetLeadership(groupID)
			if writeCount > 0 && leadership.Term.SecondDigest == 0 {
				t.Fatalf("the term %+v has no second digest", leadership.Term)
			}
			requireEqual(t, "preceding terms", fmt.Sprint(leadership.PrecedingTerms), fmt.Sprint(terms[:min(len(terms), 8)]))
			terms = slices.Insert(terms, 0, leadership.Term)
		}
		for number := range 10 {
			runTerm(rootGroupID, uint32(number%9+1), "a", []int{20, 0, 1, 2}[number%4])
		}
		c.split(rootGroupID, makeChild(2, "m", 5))
		terms[0] = c.Host(1).GetLeadership(rootGroupID).Term
		for number := range 3 {
			runTerm(2, uint32(number+5), "z", 20)
		}
	})
}
