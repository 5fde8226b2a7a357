package replication_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/replication"
)

func TestProposalReturnsResultAndReadSeesIt(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader := c.Host(c.WaitForLeader(rootGroupID))
		c.put("key", "a")
		requireWithin(t, siteRoundTrip+5*time.Millisecond, func() {
			value, err := proposeCommand(t.Context(), leader, rootGroupID, "key+b")
			requireNoError(t, err)
			requireEqual(t, "result", value, "ab")
		})
		requireWithin(t, siteRoundTrip+5*time.Millisecond, func() { c.requireValue("key", "ab") })
		c.requireValue("absent", "")
		c.requireConvergence(rootGroupID)
	})
}

func TestRequestsThatCannotBeServedNameTheCause(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		_, proposalError := c.Host(2).Propose(t.Context(), rootGroupID, []byte("key=a"))
		_, readError := c.Host(2).Read(t.Context(), rootGroupID)
		for _, err := range []error{proposalError, readError} {
			if notLeader, ok := errors.AsType[*replication.NotLeaderError](err); !ok || notLeader.LeaderNodeID != 1 {
				t.Fatalf("error %v, expected a hint to node 1", err)
			}
		}
		host := c.Host(1)
		_, err := host.Propose(t.Context(), 99, []byte("key=a"))
		requireErrorIs(t, err, replication.ErrGroupNotFound)
		if _, err = host.Propose(t.Context(), rootGroupID, make([]byte, replication.MaxCommandBytes+1)); err == nil {
			t.Fatal("an oversized command was accepted")
		}
		c.Stop(1)
		_, err = host.Propose(t.Context(), rootGroupID, []byte("key=a"))
		requireErrorIs(t, err, replication.ErrClosed)
		_, err = host.ReadLocal(rootGroupID)
		requireErrorIs(t, err, replication.ErrClosed)
	})
}

func TestConcurrentRequestsShareEntriesAndReadRounds(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		const clientCount = 1000
		entryCount, roundCount := c.sumMetric("proposed_entries_total"), c.sumMetric("read_rounds_total")
		var clients sync.WaitGroup
		for i := range clientCount {
			clients.Go(func() {
				time.Sleep(time.Duration(i) * 10 * time.Microsecond)
				key := fmt.Sprint("key", i)
				written, proposalError := proposeCommand(t.Context(), c.Host(1), rootGroupID, key+"="+key)
				read, readError := readKey(t.Context(), c.Host(1), rootGroupID, key)
				if written != key || read != key {
					t.Errorf("wrote %q (%v) and read %q (%v), expected %q", written, proposalError, read, readError, key)
				}
			})
		}
		clients.Wait()
		entryCount, roundCount = c.sumMetric("proposed_entries_total")-entryCount, c.sumMetric("read_rounds_total")-roundCount
		if entryCount > 20 || roundCount > 20 {
			t.Fatalf("%d clients needed %d entries and %d read rounds", clientCount, entryCount, roundCount)
		}
	})
}

func TestIsolatedLeaderServesNoReadAndReportsUnknownOutcome(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.put("key", "old")
		c.Network.Isolate(1)
		var read sync.WaitGroup
		read.Go(func() {
			if value, err := readKey(t.Context(), c.Host(1), rootGroupID, "key"); err == nil {
				t.Errorf("isolated leader served %q", value)
			}
		})
		requireWithin(t, 2*time.Second, func() {
			_, err := c.Host(1).Propose(t.Context(), rootGroupID, []byte("key=lost"))
			requireErrorIs(t, err, replication.ErrOutcomeUnknown)
		})
		read.Wait()
		c.put("key", "new")
		c.Network.Heal()
		c.requireConvergence(rootGroupID)
		c.requireValue("key", "new")
	})
}

func TestFailoverOfQuiescentGroup(t *testing.T) {
	for _, roundTrip := range []time.Duration{20 * time.Millisecond, 70 * time.Millisecond} {
		for name, inject := range map[string]func(c *testCluster){
			"crash":             func(c *testCluster) { c.Crash(1) },
			"pause":             func(c *testCluster) { c.Network.Pause(1) },
			"site":              func(c *testCluster) { c.Network.Isolate(listSiteNodes(0)...) },
			"site and voter":    func(c *testCluster) { c.Crash(append(listSiteNodes(0), 2)...) },
			"leader only sends": func(c *testCluster) { c.Network.PartitionOneWay(c.ListNodeIDs()[1:], []uint32{1}) },
		} {
			t.Run(fmt.Sprint(name, "/", roundTrip), func(t *testing.T) {
				runCluster(t, clusterOptions{siteRoundTrip: roundTrip}, func(t *testing.T, c *testCluster) {
					c.put("key", "a")
					time.Sleep(time.Second)
					requireWithin(t, 2*time.Second, func() {
						inject(c)
						c.WaitUntil("another node leads", func() bool { return c.FindLeader(rootGroupID) > 1 })
						value, err := proposeCommand(t.Context(), c.Host(c.FindLeader(rootGroupID)), rootGroupID, "key+b")
						requireNoError(t, err)
						requireEqual(t, "result", value, "ab")
					})
				})
			})
		}
	}
}

func TestIdleGroupsSendNothing(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.split(rootGroupID, makeChild(2, "g", 2), makeChild(3, "p", 3))
		c.Crash(9) // a dead follower must not keep its groups awake
		c.put("z", "a")
		time.Sleep(3 * time.Second)
		messageCount := c.sumMetric("sent_messages_total")
		time.Sleep(5 * time.Second)
		requireEqual(t, "message count", c.sumMetric("sent_messages_total"), messageCount)
		requireEqual(t, "awake replica count", c.sumMetric("awake_replicas"), 0)
	})
}

func TestQuiescentLeaderCatchesUpReturningFollower(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.Network.Isolate(5)
		c.put("key", "a")
		time.Sleep(5 * time.Second)
		c.Network.ResetConnections(5)
		term := c.getStatus(1, rootGroupID).Term
		c.Network.Heal()
		c.requireConvergence(rootGroupID)
		requireEqual(t, "term after the follower's return", c.getStatus(1, rootGroupID).Term, term)
	})
}

func TestFollowerThatCannotHearLeaderDoesNotDeposeIt(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		term := c.getStatus(1, rootGroupID).Term
		c.Network.Partition([]uint32{1}, []uint32{2, 3})
		time.Sleep(8 * time.Second)
		c.put("key", "a")
		requireEqual(t, "term", c.getStatus(c.WaitForLeader(rootGroupID), rootGroupID).Term, term)
	})
}

func TestLeadershipTransferLosesNoProposal(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		var clients sync.WaitGroup
		const clientCount = 100
		for i := range clientCount {
			clients.Go(func() {
				time.Sleep(time.Duration(i) * time.Millisecond)
				for nodeID := uint32(1); ; time.Sleep(time.Millisecond) {
					_, err := proposeCommand(t.Context(), c.Host(nodeID), rootGroupID, "key+x")
					notLeader, isRedirect := errors.AsType[*replication.NotLeaderError](err)
					if !isRedirect {
						if err != nil {
							t.Error(err)
						}
						return
					}
					nodeID = max(notLeader.LeaderNodeID, 1)
				}
			})
		}
		time.Sleep(30 * time.Millisecond)
		requireWithin(t, 4*siteRoundTrip, func() { c.moveLeader(rootGroupID, 5) })
		clients.Wait()
		c.requireValue("key", strings.Repeat("x", clientCount))
	})
}

func TestTransferToUnreachableVoterIsAborted(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.Crash(5)
		c.Host(1).TransferLeadership(rootGroupID, 5)
		requireWithin(t, 1500*time.Millisecond, func() { c.put("key", "a") })
		requireEqual(t, "leader", c.FindLeader(rootGroupID), 1)
	})
}

func TestRefusedConnectionShortensFailover(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.put("key", "a")
		requireWithin(t, 700*time.Millisecond, func() {
			c.Stop(1)
			c.put("key", "b")
		})
	})
}

func TestHandOffLeadershipAvoidsFailover(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.split(rootGroupID, makeChild(2, "g", 1), makeChild(3, "p", 1))
		c.requireConvergence(rootGroupID, 2, 3)
		requireWithin(t, 500*time.Millisecond, func() {
			requireNoError(t, c.Host(1).HandOffLeadership(t.Context()))
			c.Stop(1)
			for _, key := range []string{"a", "h", "z"} {
				c.put(key, "a")
			}
		})
	})
}

func TestLivenessHeartbeatCarriesPayload(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.Host(2).SetLivenessPayload([]byte("load"))
		c.Crash(3)
		c.WaitUntil("node 1 sees the payload and the crash", func() bool {
			peers := c.Host(1).ListPeers()
			return len(peers) == 8 && string(peers[0].Payload) == "load" && peers[0].IsLive &&
				slices.IndexFunc(peers, func(peer replication.PeerStatus) bool { return !peer.IsLive }) == 1
		})
	})
}

func TestNewLeaderServesNoReadBeforeItHasAppliedOldCommands(t *testing.T) {
	var resumed chan struct{}
	configure := func(nodeID uint32, config *replication.Config) {
		if nodeID == 5 {
			resumed = make(chan struct{})
			config.Application.(*testApplication).mutateValue = func(value []byte) []byte {
				<-resumed
				return value
			}
		}
	}
	runCluster(t, clusterOptions{configure: configure}, func(t *testing.T, c *testCluster) {
		c.put("key", "acknowledged")
		c.moveLeader(rootGroupID, 5)
		time.AfterFunc(time.Second, func() { close(resumed) })
		value, err := readKey(t.Context(), c.Host(5), rootGroupID, "key")
		<-resumed
		requireNoError(t, err)
		requireEqual(t, "value", value, "acknowledged")
	})
}
