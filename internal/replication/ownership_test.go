package replication_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/pebblestore"
	"github.com/tristore/tristore/internal/replication"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/replication/replicationtest"
	"github.com/tristore/tristore/internal/rpc"
)

// openStoppedStore opens and closes the store of a stopped node, and returns its first descriptor.
func (c *testCluster) openStoppedStore(nodeID uint32, configure func(*replication.Config)) (*replication.Descriptor, error) {
	transport := c.Network.NewTransport(c.t, nodeID)
	defer transport.Close()
	config := replication.Config{
		Name: "test", Transport: transport, FS: c.Disk(nodeID), Directory: replicationtest.Directory, FirstMethod: 100,
		Application: &testApplication{desiredVoters: c.getDesiredVoters}, CacheBytes: 1 << 20, MemTableBytes: 1 << 20,
	}
	configure(&config)
	host, err := replication.Open(config)
	if err != nil {
		return nil, err
	}
	return host.ListReplicas()[0].Descriptor, host.Close()
}

func TestForeignStoreIsRefusedAndKeepsItsRows(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.put("key", "a")
		c.requireConvergence(rootGroupID)
		storeID := c.Host(5).StoreID()
		c.Stop(5, 6)
		for _, configure := range []func(*replication.Config){
			func(config *replication.Config) {
				config.Owner = replication.Owner{ClusterID: 7, AdoptsLegacyStore: true}
			},
			func(config *replication.Config) { config.Name = "other" },
			func(config *replication.Config) { config.FS = c.Disk(6) },
		} {
			_, err := c.openStoppedStore(5, configure)
			requireErrorIs(t, err, replication.ErrForeignStore)
		}
		c.Start(5)
		requireEqual(t, "store ID", c.Host(5).StoreID(), storeID)
		c.requireConvergence(rootGroupID)
	})
}

func TestLegacyStoreGetsClusterIDOnlyFromItsOwner(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		legacyIdentity, err := (&pb.StoreIdentity{FormatVersion: 1, NodeId: 5, StoreId: c.Host(5).StoreID()}).MarshalVT()
		requireNoError(t, err)
		c.Stop(5)
		options := pebblestore.MakeOptions(replication.MakeDatabaseConfig(replication.Config{FS: c.Disk(5), CacheBytes: 1 << 20, MemTableBytes: 1 << 20}))
		database, err := pebble.Open(replicationtest.Directory+"/database", options)
		requireNoError(t, err)
		requireNoError(t, errors.Join(database.Set([]byte{0x01}, legacyIdentity, pebble.Sync), database.Close()))

		owner := replication.Owner{ClusterID: 7}
		setOwner := func(config *replication.Config) { config.Owner = owner }
		_, err = c.openStoppedStore(5, setOwner)
		requireErrorIs(t, err, replication.ErrForeignStore)

		owner.AdoptsLegacyStore = true
		_, err = c.openStoppedStore(5, func(config *replication.Config) {
			setOwner(config)
			config.UsesCells = true
		})
		requireErrorIs(t, err, replication.ErrForeignStore)
		descriptor, err := c.openStoppedStore(5, setOwner)
		requireNoError(t, err)
		requireEqual(t, "cluster ID of the descriptor", descriptor.ClusterId, 7)

		owner.ClusterID = 8
		_, err = c.openStoppedStore(5, setOwner)
		requireErrorIs(t, err, replication.ErrForeignStore)
	})
}

func TestStoreOfAnotherClusterIsNoPeer(t *testing.T) {
	var foreignNodeID atomic.Uint32
	configure := func(nodeID uint32, config *replication.Config) {
		if nodeID == foreignNodeID.Load() {
			config.Owner.ClusterID = 7
		}
	}
	runCluster(t, clusterOptions{configure: configure}, func(t *testing.T, c *testCluster) {
		foreignNodeID.Store(5)
		c.ReplaceDisk(5, vfs.NewCrashableMem())
		c.Start(5)
		time.Sleep(5 * time.Second)
		requireEqual(t, "generation", c.getStatus(1, rootGroupID).Descriptor.Generation, 1)
	})
}

func TestDescriptorOfAnotherClusterIsRefused(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		peers := newScriptedPeers(c)
		foreign := peers.makeRemoval()
		foreign.ClusterId = 7
		peers.send(&pb.Message{Kind: pb.MessageKind_KIND_DESCRIPTOR_NOTICE, GroupDescriptor: foreign}, 1)
		requireEqual(t, "replica count", len(c.Host(subjectNodeID).ListReplicas()), 1)

		offerMethod := rpc.NewMethod[pb.SnapshotOffer, pb.SnapshotOfferResponse](102, "test.SnapshotOffer", rpc.IndexNodes)
		offer := &pb.SnapshotOffer{GroupDescriptor: foreign, Applied: &pb.LogPosition{Index: 100, Term: 2}}
		_, err := offerMethod.Call(t.Context(), peers.transports[1], subjectNodeID, rpc.LaneRepair, offer)
		if err == nil || !strings.Contains(err.Error(), "belongs to cluster") {
			t.Errorf("the snapshot offer returned %v, expected a refusal of its cluster", err)
		}
	})
}
