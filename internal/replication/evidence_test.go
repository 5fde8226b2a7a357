package replication_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/replication"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/replication/replicationtest"
	"github.com/tristore/tristore/internal/rpc"
)

// evidenceDelay suffices for stores to record an absent peer, and for witnesses to sync a later counter.
const evidenceDelay = 3 * time.Second

type diskCopies map[uint32]*vfs.MemFS

func (c *testCluster) copyDisks(nodeIDs ...uint32) diskCopies {
	copies := diskCopies{}
	for _, nodeID := range nodeIDs {
		copies[nodeID] = c.CopyDisk(nodeID)
	}
	return copies
}

// crashAndRestore cuts the power of all nodes, and restores copies.
func (c *testCluster) crashAndRestore(copies diskCopies) {
	c.Crash(c.ListNodeIDs()...)
	for nodeID, disk := range copies {
		c.ReplaceDisk(nodeID, disk)
	}
}

func (c *testCluster) requireNoLeader() {
	c.t.Helper()
	for range 100 {
		time.Sleep(100 * time.Millisecond)
		requireEqual(c.t, "leader", c.FindLeader(rootGroupID), 0)
	}
}

// proveStores is for tests of what follows a proof, in states in which the witnesses give none.
func (c *testCluster) proveStores(nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		c.Host(nodeID).ProveStore()
	}
}

func (c *testCluster) startProved(nodeIDs ...uint32) {
	c.Start(nodeIDs...)
	c.proveStores(nodeIDs...)
}

func listNodesOfSites(first, second uint32) []uint32 {
	return slices.Concat(listSiteNodes(first), listSiteNodes(second))
}

// Before it meets a witness, the restored store passes the witnessed run number and sync count.
func TestRolledBackStoreIsMovedAsideAfterRunningAlone(t *testing.T) {
	for name, lostRunCount := range map[string]int{"same run": 0, "earlier run": 1} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				storeID, copies := c.Host(5).StoreID(), c.copyDisks(5)
				for range lostRunCount {
					c.Crash(5)
					c.Start(5)
				}
				c.put("key", "committed")
				time.Sleep(evidenceDelay)
				c.crashAndRestore(copies)
				for range 3 {
					c.Start(5)
					time.Sleep(time.Minute)
					c.Crash(5)
				}
				c.Start(c.ListNodeIDs()...)
				c.requireConvergence(rootGroupID)
				c.requireValue("key", "committed")
				requireEqual(t, "the store is new", c.Host(5).StoreID() != storeID, true)
				_, err := c.Disk(5).Stat(replicationtest.Directory + "/corrupt")
				requireNoError(t, err)
			})
		})
	}
}

// The voters that missed the write agree with the copies, and so do the restored ones with each other.
func TestRestoredVotersWaitForIntactOnes(t *testing.T) {
	for name, test := range map[string]struct{ absent, restored []uint32 }{
		"site":                 {listSiteNodes(2), listSiteNodes(0)},
		"site of five voters":  {[]uint32{3, 6, 8, 9}, listSiteNodes(0)},
		"two of five voters":   {[]uint32{6, 7, 8, 9}, []uint32{1, 2}},
		"three of six voters":  {listSiteNodes(2), []uint32{1, 2, 4}},
		"three of five voters": {[]uint32{3, 6, 8, 9}, []uint32{1, 4, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				c.Crash(test.absent...)
				time.Sleep(evidenceDelay)
				copies := c.copyDisks(test.restored...)
				c.put("key", "committed")
				time.Sleep(evidenceDelay)
				c.crashAndRestore(copies)
				for range 2 { // A restart must not prove them.
					c.Crash(c.ListNodeIDs()...)
					c.Start(slices.Concat(test.absent, test.restored)...)
					c.requireNoLeader()
				}
				c.Start(c.ListNodeIDs()...)
				c.requireValue("key", "committed")
				c.requireConvergence(rootGroupID)
			})
		})
	}
}

// The copies are in all sites, and agree with each other.
func TestMinorityOfWitnessesProvesNoStore(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		restored := []uint32{1, 2, 3, 4}
		time.Sleep(evidenceDelay)
		copies := c.copyDisks(restored...)
		c.put("key", "committed")
		time.Sleep(evidenceDelay)
		c.crashAndRestore(copies)
		c.Start(restored...)
		time.Sleep(evidenceDelay)
		for _, nodeID := range restored {
			requireEqual(t, "the restored store is proved", c.Host(nodeID).IsStoreProved(), false)
		}
	})
}

// The four copies agree with each other, and were most of the running voters.
func TestRestoredSiteAndVoterDoNotProveEachOther(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		restored := append(listSiteNodes(0), 2)
		c.Crash(listSiteNodes(2)...)
		time.Sleep(evidenceDelay)
		copies := c.copyDisks(restored...)
		c.put("key", "committed")
		time.Sleep(evidenceDelay)
		c.crashAndRestore(copies)
		c.Start(slices.Concat(restored, listSiteNodes(2))...)
		c.requireNoLeader()
		c.Start(5, 8)
		time.Sleep(evidenceDelay)
		for _, nodeID := range append(listSiteNodes(2), 5, 8) {
			_, err := c.Host(nodeID).AttestStore()
			requireNoError(t, err)
		}
		c.requireValue("key", "committed")
		c.requireConvergence(rootGroupID)
	})
}

func TestPeerThatCannotHearStoreIsNoWitness(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		for _, nodeID := range listSiteNodes(2) {
			envelopeMethod.Unregister(c.Transport(nodeID))
		}
		time.Sleep(3 * evidenceDelay)
		copies := c.copyDisks(listSiteNodes(0)...)
		c.put("key", "committed")
		c.crashAndRestore(copies)
		c.Network.Heal()
		c.Start(listNodesOfSites(0, 2)...)
		c.requireNoLeader()
		c.emptyDisks(listSiteNodes(1)...) // All voters then answer.
		c.Start(listSiteNodes(1)...)
		c.requireNoLeader()
	})
}

func TestRollbackIsRememberedWithoutItsWitness(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		restored := listNodesOfSites(0, 1)
		copies := c.copyDisks(restored...)
		c.put("key", "committed")
		time.Sleep(evidenceDelay)
		c.crashAndRestore(copies)
		c.Start(1, 3)
		time.Sleep(evidenceDelay)
		c.Crash(1, 3)
		c.Start(restored...)
		c.requireNoLeader()
		_, err := c.Host(1).AttestStore()
		requireErrorIs(t, err, replication.ErrRolledBack)
	})
}

// The restored store may crash before it has recorded the rollback.
func TestWitnessKeepsCounterUntilItIsReleased(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		peers := newScriptedPeers(c)
		var witnessed atomic.Pointer[pb.Evidence]
		envelopeMethod.Unregister(peers.transports[1])
		envelopeMethod.HandleInline(peers.transports[1], func(envelope *pb.Envelope, _ rpc.ServerCall[*rpc.Empty]) {
			if envelope.Liveness != nil {
				witnessed.Store(envelope.Liveness.Evidence)
			}
		})
		time.Sleep(500 * time.Millisecond)
		sender := &pb.Sender{ProtocolVersion: 1, ClusterId: peers.descriptor.ClusterId, StoreId: peers.descriptor.FindReplica(1).StoreId, RunId: 1}
		for _, isReleased := range []bool{false, true} {
			envelope := &pb.Envelope{Sender: sender, Liveness: &pb.Liveness{Evidence: &pb.Evidence{
				Counter:        &pb.SyncCounter{StoreId: sender.StoreId, RunNumber: 2, RunId: sender.RunId, SyncCount: 1000},
				RecipientRunId: witnessed.Load().Counter.RunId, ReleasesCounter: isReleased,
			}}}
			requireNoError(t, envelopeMethod.Send(peers.transports[1], subjectNodeID, rpc.LaneRaft, envelope, rpc.Payload{}))
			time.Sleep(500 * time.Millisecond)
			requireEqual(t, "the counter is replaced", witnessed.Load().WitnessedCounter.RunId == sender.RunId, isReleased)
		}
	})
}

// No entry is written between the copies and the failure of their witnesses.
func TestCopyOfIdleStoreIsContradicted(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		time.Sleep(evidenceDelay)
		copies := c.copyDisks(listSiteNodes(0)...)
		time.Sleep(evidenceDelay)
		c.Crash(listSiteNodes(2)...)
		c.put("key", "committed")
		c.crashAndRestore(copies)
		c.Start(listNodesOfSites(0, 2)...)
		c.requireNoLeader()
		_, err := c.Host(1).AttestStore()
		requireErrorIs(t, err, replication.ErrRolledBack)
	})
}

func TestCopiesOfDifferentAgesAreKeptForOperator(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.put("key", "copied")
		copies := diskCopies{}
		for _, nodeID := range c.ListNodeIDs() {
			time.Sleep(evidenceDelay)
			copies[nodeID] = c.CopyDisk(nodeID)
		}
		c.crashAndRestore(copies)
		c.Start(c.ListNodeIDs()...)
		c.requireNoLeader()
		for _, nodeID := range c.ListNodeIDs()[:8] {
			_, err := c.Host(nodeID).AttestStore()
			requireErrorIs(t, err, replication.ErrRolledBack)
		}
		c.continueFrom(8, 1, c.ListNodeIDs()[:8])
		c.requireValue("key", "copied")
		c.requireConvergence(rootGroupID)
	})
}

func TestPowerLossesDuringRecoveryNeedNoAttestation(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.put("key", "committed")
		time.Sleep(evidenceDelay)
		c.Crash(c.ListNodeIDs()...)
		for _, site := range []uint32{0, 2} {
			c.Start(listSiteNodes(site)...)
			time.Sleep(3 * evidenceDelay)
			c.Crash(listSiteNodes(site)...)
		}
		survivors := c.ListNodeIDs()[1:]
		for uptime := 10 * time.Millisecond; uptime < 2*evidenceDelay; uptime *= 2 {
			c.Start(survivors...)
			time.Sleep(uptime)
			c.Crash(survivors...)
		}
		c.Start(survivors...)
		c.requireValue("key", "committed")
	})
}

func TestReturnedAndNewVotersBecomeWitnesses(t *testing.T) {
	for name, change := range map[string]func(*testCluster){
		"returned": func(*testCluster) {},
		"emptied":  func(c *testCluster) { c.emptyDisks(listSiteNodes(2)...) },
		"swapped":  func(c *testCluster) { c.setDesiredVoters(1, 2, 4, 5, 7, 8, 12, 15, 18) },
		"moved":    func(c *testCluster) { c.setDesiredVoters(c.ListNodeIDs()[9:]...) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{nodeCount: 18}, func(t *testing.T, c *testCluster) {
				c.Crash(listSiteNodes(2)...)
				c.put("key", "committed")
				time.Sleep(evidenceDelay)
				change(c)
				c.Start(listSiteNodes(2)...)
				c.requireConvergence(rootGroupID)
				time.Sleep(evidenceDelay)
				c.Crash(c.ListNodeIDs()...)
				c.emptyDisks(2, 5, 8, 11, 14, 17) // Site 0 then has independent witnesses only in site 2.
				c.Start(c.ListNodeIDs()...)
				c.requireValue("key", "committed")
			})
		})
	}
}

// The power fails within the lag of the witnesses, so the intact voters can prove the restored ones.
func TestLongestLogWinsAfterRestoreOfRecentCopies(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.Crash(3, 4, 5, 6)
		time.Sleep(evidenceDelay)
		copies := c.copyDisks(1, 2)
		c.put("key", "committed")
		c.crashAndRestore(copies)
		c.Start(c.ListNodeIDs()...)
		c.requireValue("key", "committed")
		c.requireConvergence(rootGroupID)
	})
}

func TestWitnessedCountersAreSyncedWithLog(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		time.Sleep(evidenceDelay)
		copies := c.copyDisks(1)
		c.putMany("key", 3, 1)
		c.crashAndRestore(copies)
		c.Start(1, 2, 3)
		time.Sleep(time.Second)
		_, err := c.Host(1).AttestStore()
		requireErrorIs(t, err, replication.ErrRolledBack)
	})
}

func (c *testCluster) emptyDisks(nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		c.ReplaceDisk(nodeID, vfs.NewCrashableMem())
	}
}

// The last quorum consists of site 0, which loses its disks, and of voters of both other sites.
func TestSurvivingWitnessesInTwoSitesProveEachOther(t *testing.T) {
	for name, absent := range map[string][]uint32{"three of six": {6, 8, 9}, "two of five": {5, 6, 8, 9}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				time.Sleep(evidenceDelay)
				c.Crash(absent...)
				time.Sleep(evidenceDelay)
				c.put("key", "committed")
				c.Crash(c.ListNodeIDs()...)
				c.emptyDisks(listSiteNodes(0)...)
				c.Start(c.ListNodeIDs()...)
				c.requireValue("key", "committed")
				c.requireConvergence(rootGroupID)
			})
		})
	}
}

// Site 2 was absent and site 1 has lost its disks, so nothing shows whether site 0 was restored.
func TestSiteWithoutIndependentWitnessWaitsForAttestation(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.Crash(listSiteNodes(2)...)
		time.Sleep(evidenceDelay)
		c.put("key", "committed")
		c.Crash(c.ListNodeIDs()...)
		c.emptyDisks(listSiteNodes(1)...)
		c.Start(c.ListNodeIDs()...)
		for _, nodeID := range listSiteNodes(0) { // Restarts must not prove them.
			c.requireNoLeader()
			c.Crash(nodeID)
			c.Start(nodeID)
		}
		c.requireNoLeader()
		for _, nodeID := range listSiteNodes(0) {
			requireEqual(t, "the store is proved", c.Host(nodeID).IsStoreProved(), false)
			_, err := c.Host(nodeID).AttestStore()
			requireNoError(t, err)
		}
		c.requireValue("key", "committed")
	})
}

// Site 1 is no witness for node 1, but is one for nodes 4 and 7.
func TestProvedWitnessProvesStoreOfItsSite(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.Crash(listSiteNodes(1)...)
		time.Sleep(evidenceDelay)
		c.Crash(1)
		c.Start(listSiteNodes(1)...)
		c.put("key", "committed")
		time.Sleep(evidenceDelay)
		c.Crash(c.ListNodeIDs()...)
		c.emptyDisks(listSiteNodes(2)...)
		c.Start(c.ListNodeIDs()...)
		c.requireValue("key", "committed")
	})
}

// Node 1 has caught up after the restore of its site, but still has the old counters of nodes 4 and 7.
func TestRefilledStoreDoesNotProveStoresRestoredWithIt(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.Crash(listSiteNodes(2)...)
		time.Sleep(evidenceDelay)
		copies := c.copyDisks(listSiteNodes(0)...)
		c.put("key", "committed")
		time.Sleep(evidenceDelay)
		c.Crash(1, 4, 7)
		c.Start(3, 6)
		c.attestStores(3, 6)
		for nodeID, disk := range copies {
			c.ReplaceDisk(nodeID, disk)
		}
		c.Start(1)
		c.requireConvergence(rootGroupID)
		time.Sleep(evidenceDelay)
		c.emptyDisks(listSiteNodes(1)...)
		c.Start(c.ListNodeIDs()...)
		time.Sleep(evidenceDelay)
		requireEqual(t, "a restored store is proved", c.Host(4).IsStoreProved() || c.Host(7).IsStoreProved(), false)
	})
}

// The pins forbid the commit of node 5, unless an operator attests it.
// The running voters cannot distinguish this from TestSurvivorRestartsWhileASiteAndAVoterAreDown.
func TestFourConfirmedVotersAndARestoredOneElectNoLeader(t *testing.T) {
	t.Run("with registers on nodes 10 to 18", func(t *testing.T) { restoreFifthVoter(t, clusterOptions{nodeCount: 18}) })
	t.Run("without registers", func(t *testing.T) { restoreFifthVoter(t, withoutRegisters) })
}

func restoreFifthVoter(t *testing.T, options clusterOptions) {
	runCluster(t, options, func(t *testing.T, c *testCluster) {
		survivors, absent := []uint32{1, 2, 7, 8}, append(listSiteNodes(2), 4)
		c.put("committed", "old")
		c.requireConvergence(rootGroupID)
		c.Network.Partition(absent, append(survivors, 5))
		time.Sleep(evidenceDelay)
		c.requireValue("committed", "old")
		disk := c.CopyDisk(5)
		c.Network.Heal()
		c.Network.Partition(survivors, append(absent, 5))
		c.attestStores(5)
		c.put("committed", "new")
		c.Crash(absent...)
		c.ReplaceDisk(5, disk)
		for _, nodeID := range survivors {
			c.Network.ResetConnections(nodeID) // Discards the delayed counters.
		}
		c.Network.Heal()
		c.Start(5)
		c.requireNoLeader()
		if options.nodeCount == 0 { // Otherwise its registers may contradict it.
			requireEqual(t, "the restored store is proved", c.Host(5).IsStoreProved(), true)
		}
	})
}

// The running voters cannot distinguish this from the staggered crashes of TestTwoSitesWaitForTheThirdOrAnAttestation.
func TestConfirmedSiteThatWasAbsentDoesNotProveARestoredSite(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.put("committed", "old")
		time.Sleep(evidenceDelay)
		c.Crash(listSiteNodes(0)...)
		time.Sleep(2 * evidenceDelay)
		c.Crash(listSiteNodes(1)...)
		copies := c.copyDisks(listSiteNodes(1)...)
		c.startProved(listSiteNodes(0)...)
		c.requireConvergence(rootGroupID)
		c.Network.Partition(listSiteNodes(0), listNodesOfSites(1, 2))
		c.startProved(listSiteNodes(1)...)
		c.put("committed", "new")
		c.Crash(listSiteNodes(2)...)
		for nodeID, disk := range copies {
			c.ReplaceDisk(nodeID, disk)
		}
		for _, nodeID := range listSiteNodes(0) {
			c.Network.ResetConnections(nodeID)
		}
		c.Network.Heal()
		c.Start(listSiteNodes(1)...)
		c.requireNoLeader()
		_, err := c.Host(2).AttestStore() // It fails if any witness has noticed the restore.
		requireNoError(t, err)
	})
}

// stopSequentially stops the nodes cleanly, and lets the remaining ones record each as absent.
func (c *testCluster) stopSequentially(nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		time.Sleep(evidenceDelay)
		c.Stop(nodeID)
	}
}

func (c *testCluster) attestStores(nodeIDs ...uint32) {
	c.t.Helper()
	for _, nodeID := range nodeIDs {
		_, err := c.Host(nodeID).AttestStore()
		requireNoError(c.t, err)
	}
}

// The running voters cannot distinguish "stopped copies" from TestEightVotersServeAfterSequentialStop. Only node 8 has the write.
func TestAbsentVotersDoNotProveARestoredSiteAndVoter(t *testing.T) {
	for name, isStopped := range map[string]bool{"running copies": false, "stopped copies": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				absent, lastQuorum, restored := []uint32{3, 6, 9, 2}, []uint32{5, 8, 1, 4, 7}, []uint32{5, 1, 4, 7}
				c.put("committed", "old")
				c.stopSequentially(absent...)
				time.Sleep(evidenceDelay)
				if isStopped {
					c.stopSequentially(lastQuorum...)
				}
				copies := c.copyDisks(restored...)
				if isStopped {
					c.Start(lastQuorum...)
					time.Sleep(evidenceDelay)
					c.attestStores(lastQuorum...)
				}
				c.put("committed", "new")
				time.Sleep(evidenceDelay)
				c.crashAndRestore(copies)
				c.Start(slices.Concat(absent, restored)...)
				c.requireNoLeader()
				c.Start(8)
				time.Sleep(evidenceDelay)
				c.attestStores(append(absent, 8)...)
				c.requireValue("committed", "new")
				c.requireConvergence(rootGroupID)
			})
		})
	}
}

func TestLastVoterOrAttestationRestoresServiceAfterSequentialStop(t *testing.T) {
	running := []uint32{1, 2, 3, 4, 5, 6, 7, 9}
	for name, restoreService := range map[string]func(*testCluster){
		"last voter":  func(c *testCluster) { c.Start(8) },
		"empty store": func(c *testCluster) { c.emptyDisks(8); c.Start(8) },
		"attestation": func(c *testCluster) { c.attestStores(running...) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(_ *testing.T, c *testCluster) {
				c.put("committed", "a")
				c.stopSequentially(3, 6, 9, 2, 5, 8, 1, 4, 7)
				c.Start(running...)
				time.Sleep(evidenceDelay)
				restoreService(c)
				c.requireValue("committed", "a")
			})
		})
	}
}

func TestUnwitnessedRestoreServesNoOldValue(t *testing.T) {
	runCluster(t, clusterOptions{}, func(_ *testing.T, c *testCluster) {
		c.put("committed", "old")
		c.restoreSite(func() {
			c.put("committed", "new")
			c.Crash(listSiteNodes(1)...)
		})
		c.requireNoLeader()
		c.Network.Heal()
		c.Start(listSiteNodes(1)...)
		c.requireValue("committed", "new")
		c.requireConvergence(rootGroupID)
	})
}

// In each case sites 0 and 1 run, and one of them may have committed with site 2 and been restored.
func TestTwoSitesWaitForTheThirdOrAnAttestation(t *testing.T) {
	running, missing := listNodesOfSites(0, 1), listSiteNodes(2)
	for outageName, causeOutage := range map[string]func(*testCluster){
		"power loss":        func(c *testCluster) { c.Crash(c.ListNodeIDs()...) },
		"power loss of two": func(c *testCluster) { c.Crash(listNodesOfSites(1, 2)...) },
		"restart of a site": func(c *testCluster) {
			c.stopSequentially(missing...)
			time.Sleep(evidenceDelay)
			c.Crash(listSiteNodes(1)...)
		},
		"staggered crashes": func(c *testCluster) {
			c.Crash(listSiteNodes(1)...)
			time.Sleep(2 * evidenceDelay)
			c.Crash(missing...)
		},
	} {
		for remedyName, applyRemedy := range map[string]func(*testCluster){
			"third site":  func(c *testCluster) { c.Start(missing...) },
			"attestation": func(c *testCluster) { c.attestStores(running...) },
		} {
			t.Run(outageName+", "+remedyName, func(t *testing.T) {
				runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
					c.put("committed", "a")
					time.Sleep(evidenceDelay)
					causeOutage(c)
					time.Sleep(evidenceDelay)
					c.Start(running...)
					c.requireNoLeader()
					applyRemedy(c)
					requireWithin(t, 4*time.Second, func() { c.requireValue("committed", "a") })
					c.requireConvergence(rootGroupID)
				})
			})
		}
	}
}

// The copies were taken at the instant at which the four voters failed, so they have recorded none as absent.
func TestSevenVotersDoNotProveARestoredSite(t *testing.T) {
	runCluster(t, clusterOptions{}, func(_ *testing.T, c *testCluster) {
		c.put("committed", "old")
		time.Sleep(evidenceDelay)
		c.Crash(5, 8, 6, 9)
		copies := c.copyDisks(listSiteNodes(0)...)
		c.put("committed", "new")
		time.Sleep(evidenceDelay)
		c.crashAndRestore(copies)
		c.Start(1, 4, 7, 5, 8, 6, 9)
		c.requireNoLeader()
		c.Start(2, 3)
		c.requireValue("committed", "new")
	})
}
