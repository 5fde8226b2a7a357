package replication_test

import (
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/nodewitness"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/replication/replicationtest"
	"github.com/tristore/tristore/test/knownissue"
)

// publicationDelay suffices for a store to send its counter to each of its nine asynchronous witnesses.
const publicationDelay = 10 * time.Second

// asyncWitnesses makes the nodeCount nodes from 10 on the storage nodes of a cluster. It implements nodewitness.NodeDirectory.
type asyncWitnesses struct {
	nodeCount int
	mutex     sync.Mutex
	records   map[[2]uint64][]byte // By node ID and store ID.
	isCopy    bool
	tables    map[uint32]*nodewitness.CounterTable
}

func newAsyncWitnesses() *asyncWitnesses {
	return &asyncWitnesses{nodeCount: replicationtest.VoterCount, records: map[[2]uint64][]byte{}, tables: map[uint32]*nodewitness.CounterTable{}}
}

func (w *asyncWitnesses) configure(nodeID uint32, config *replication.Config) {
	config.AsyncWitnesses = w
	w.tables[nodeID] = nodewitness.NewCounterTable(witnessDrives{w, uint64(nodeID)})
	w.tables[nodeID].Serve(config.Transport)
}

func (w *asyncWitnesses) SupportsAsyncWitnesses() bool { return true }

func (w *asyncWitnesses) FindNodesWithDrives() map[uint32]bool {
	hasDrive := map[uint32]bool{}
	for _, node := range w.ListNodes() {
		hasDrive[node.Id] = true
	}
	return hasDrive
}

func (w *asyncWitnesses) ListNodes() (nodes []*clusterpb.Node) {
	for _, member := range replicationtest.MakeMembers(replicationtest.VoterCount + 1)[:w.nodeCount] {
		nodes = append(nodes, &clusterpb.Node{Id: member.NodeID, Site: uint32(member.Site), Machine: string(rune(member.NodeID)), Roles: &clusterpb.Roles{Storage: true}})
	}
	return nodes
}

// witnessDrives implements nodewitness.DriveRecords.
type witnessDrives struct {
	*asyncWitnesses
	nodeID uint64
}

func (witnessDrives) CountDrives() int { return 1 }

func (d witnessDrives) ReadRecords(storeID uint64, visit func(record []byte, isCopy bool)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if record := d.records[[2]uint64{d.nodeID, storeID}]; record != nil {
		visit(record, d.isCopy)
	} else {
		visit(nil, false)
	}
}

func (d witnessDrives) WriteRecord(storeID uint64, record []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.records[[2]uint64{d.nodeID, storeID}] = record
}

func TestCopiesOfAllFilesWaitForAnAttestation(t *testing.T) {
	for name, test := range map[string]struct{ copiesStores, copiesDrives bool }{
		"stores and drives": {true, true}, "only the stores": {true, false}, "only the drives": {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			directories, witnesses := storeDirectories{t: t, root: t.TempDir()}, newAsyncWitnesses()
			if drivefs.OS(directories.root).ReadBirthTime(".") == 0 {
				t.Skipf("the filesystem of %s reports no birth time", directories.root)
			}
			configure := func(nodeID uint32, config *replication.Config) {
				if witnesses.configure(nodeID, config); nodeID <= replicationtest.VoterCount {
					config.FS, config.Directory = vfs.Default, directories.getPath(nodeID)
				}
			}
			runCluster(t, clusterOptions{nodeCount: 18, configure: configure}, func(_ *testing.T, c *testCluster) {
				voterIDs := c.ListNodeIDs()[:replicationtest.VoterCount]
				c.put("key", "committed")
				time.Sleep(publicationDelay)
				c.Stop(c.ListNodeIDs()...)
				if witnesses.isCopy = test.copiesDrives; test.copiesStores {
					directories.copyStores(voterIDs...)()
				}
				c.Start(c.ListNodeIDs()...)
				if test.copiesStores && test.copiesDrives {
					c.requireNoLeader()
					c.attestStores(voterIDs...)
					time.Sleep(evidenceDelay)
					c.Stop(c.ListNodeIDs()...)
					c.Start(c.ListNodeIDs()...)
				}
				c.requireValue("key", "committed")
			})
		})
	}
}

// recordLaterCounters gives the witnesses counts that the present runs of nodeIDs have not reached, as after a resumption
// from snapshots of their memory.
func (w *asyncWitnesses) recordLaterCounters(c *testCluster, nodeIDs []uint32) {
	for _, nodeID := range nodeIDs {
		set, list := c.Host(nodeID).GetSyncCounters().CloneVT(), &pb.SyncCounterList{}
		requireNoError(c.t, list.UnmarshalVT(set.Counters))
		list.Counters = list.Counters[:1]
		list.Counters[0].SyncCount += 1 << 32
		set.Sequence += 1000
		set.Counters, _ = list.MarshalVT()
		for _, table := range w.tables {
			table.RecordCounters(set)
		}
	}
}

// The reader has no counters of its own, like a gateway that has seen nothing since the snapshot.
func TestResumedVotersServeNoReaderWithoutLaterCounters(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `the resumed voters served a read`})
	witnesses := newAsyncWitnesses()
	runCluster(t, clusterOptions{nodeCount: 18, configure: witnesses.configure}, func(t *testing.T, c *testCluster) {
		c.put("key", "old")
		witnesses.recordLaterCounters(c, c.ListNodeIDs()[:replicationtest.VoterCount])
		if _, err := readKey(t.Context(), c.Host(c.FindLeader(rootGroupID)), rootGroupID, "key"); err == nil {
			t.Fatal("the resumed voters served a read, although running nodes have later counters of them")
		}
	})
}

func TestVotersThatLackCountersOfTheirOwnRunsAreContradicted(t *testing.T) {
	for name, test := range map[string]struct{ resumedCount, expectedCount int }{"minority": {4, 0}, "majority": {5, 5}} {
		t.Run(name, func(t *testing.T) {
			witnesses := newAsyncWitnesses()
			runCluster(t, clusterOptions{nodeCount: 18, configure: witnesses.configure}, func(t *testing.T, c *testCluster) {
				witnesses.recordLaterCounters(c, c.ListNodeIDs()[:test.resumedCount])
				time.Sleep(evidenceDelay)
				contradictedCount := 0
				for _, nodeID := range c.ListNodeIDs() {
					if c.Host(nodeID).HasContradictedReplica() {
						contradictedCount++
					}
				}
				requireEqual(t, "the number of contradicted stores", contradictedCount, test.expectedCount)
			})
		})
	}
}

// Only the nodes 10 to 12 have no vote, so the registers that outlast all voters are no read quorum.
func TestPermanentWitnessesNeedOneMachineWithoutAVotePerSite(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `timeout while waiting until a leader serves key key`})
	witnesses := newAsyncWitnesses()
	witnesses.nodeCount = 3
	configure := func(nodeID uint32, config *replication.Config) {
		withPermanentWitnesses.configure(nodeID, config)
		witnesses.configure(nodeID, config)
	}
	runCluster(t, clusterOptions{nodeCount: 12, configure: configure}, checkStaggeredCrashesOfVoters)
}

// The group has moved to the nodes 10 to 18, and its former voters are restored from before the move.
func TestRestoreFromBeforeAMoveCreatesNoLastingSecondHistory(t *testing.T) {
	for name, isCutOff := range map[string]bool{"reachable": false, "cut off and attested": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{nodeCount: 18, configure: newAsyncWitnesses().configure}, func(t *testing.T, c *testCluster) {
				formerIDs, presentIDs := c.ListNodeIDs()[:9:9], c.ListNodeIDs()[9:]
				countLeaders := func() int { hosts, _ := c.findOwners("key"); return len(hosts) }
				c.put("key", "old")
				copies := c.copyDisks(formerIDs...)
				time.Sleep(evidenceDelay)
				c.setDesiredVoters(presentIDs...)
				c.requireConvergence(rootGroupID)
				c.put("key", "new")
				for nodeID, disk := range copies {
					c.ReplaceDisk(nodeID, disk)
				}
				if isCutOff {
					c.Network.Partition(formerIDs, presentIDs)
					c.mutex.Lock()
					clear(c.leaderRuns)
					c.mutex.Unlock()
					c.Start(formerIDs...)
					c.attestStores(formerIDs...)
					c.WaitUntil("both histories have a leader", func() bool { return countLeaders() == 2 })
					c.Network.Heal()
					c.WaitUntil("the restored voters are contradicted", func() bool { return len(c.listContradictedNodes()) >= 5 })
					time.Sleep(evidenceDelay)
				}
				c.Start(formerIDs...)
				for range 100 {
					time.Sleep(100 * time.Millisecond)
					requireEqual(t, "the number of leaders", countLeaders(), 1)
				}
				c.requireValue("key", "new")
			})
		})
	}
}

// The registers lack the later syncs, as they do after attest --without-witnesses.
func TestRegistersConfirmNoStoreThatAnotherNodeContradicts(t *testing.T) {
	witnesses := newAsyncWitnesses()
	runCluster(t, clusterOptions{nodeCount: 18, configure: witnesses.configure}, func(t *testing.T, c *testCluster) {
		c.Crash(append(c.listMachines(2), 4)...)
		c.put("key", "committed")
		time.Sleep(evidenceDelay)
		c.Crash(1)
		c.Start(1)
		requireWithin(t, 4*time.Second, func() { c.requireValue("key", "committed") })
		time.Sleep(evidenceDelay)
		witnesses.recordLaterCounters(c, []uint32{1})
		c.Crash(1)
		c.Start(1)
		time.Sleep(evidenceDelay)
		if c.getStatus(1, rootGroupID).IsConfirmed {
			t.Fatal("the registers have confirmed a store that lacks the counters of other nodes")
		}
	})
}
