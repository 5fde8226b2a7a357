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
)

// publicationDelay suffices for a store to send its counter to each of its nine asynchronous witnesses.
const publicationDelay = 10 * time.Second

// asyncWitnesses makes the nodes 10 to 18 the storage nodes of a cluster. It implements nodewitness.NodeDirectory.
type asyncWitnesses struct {
	mutex   sync.Mutex
	records map[[2]uint64][]byte // By node ID and store ID.
	isCopy  bool
	tables  map[uint32]*nodewitness.CounterTable
}

func newAsyncWitnesses() *asyncWitnesses {
	return &asyncWitnesses{records: map[[2]uint64][]byte{}, tables: map[uint32]*nodewitness.CounterTable{}}
}

func (w *asyncWitnesses) configure(nodeID uint32, config *replication.Config) {
	config.AsyncWitnesses = w
	w.tables[nodeID] = nodewitness.NewCounterTable(witnessDrives{w, uint64(nodeID)})
	w.tables[nodeID].Serve(config.Transport)
}

func (w *asyncWitnesses) SupportsAsyncWitnesses() bool { return true }

func (w *asyncWitnesses) ListNodes() (nodes []*clusterpb.Node) {
	for _, member := range replicationtest.MakeMembers(replicationtest.VoterCount + 1) {
		nodes = append(nodes, &clusterpb.Node{Id: member.NodeID, Site: uint32(member.Site), Machine: string(rune(member.NodeID)), Roles: &clusterpb.Roles{Storage: true}})
	}
	return nodes
}

// witnessDrives implements nodewitness.DriveRecords.
type witnessDrives struct {
	*asyncWitnesses
	nodeID uint64
}

func (d witnessDrives) ReadRecords(storeID uint64, visit func(record []byte, isCopy bool)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if record := d.records[[2]uint64{d.nodeID, storeID}]; record != nil {
		visit(record, d.isCopy)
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

// The witnesses hold counts that the present runs have not reached, as after a resumption from snapshots of the memory.
func TestVotersThatLackCountersOfTheirOwnRunsAreContradicted(t *testing.T) {
	for name, test := range map[string]struct{ resumedCount, expectedCount int }{"minority": {4, 0}, "majority": {5, 5}} {
		t.Run(name, func(t *testing.T) {
			witnesses := newAsyncWitnesses()
			runCluster(t, clusterOptions{nodeCount: 18, configure: witnesses.configure}, func(t *testing.T, c *testCluster) {
				for _, nodeID := range c.ListNodeIDs()[:test.resumedCount] {
					set, list := c.Host(nodeID).GetSyncCounters().CloneVT(), &pb.SyncCounterList{}
					requireNoError(t, list.UnmarshalVT(set.Counters))
					list.Counters = list.Counters[:1]
					list.Counters[0].SyncCount += 1000
					set.Sequence += 1000
					set.Counters, _ = list.MarshalVT()
					for _, table := range witnesses.tables {
						table.RecordCounters(set)
					}
				}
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
