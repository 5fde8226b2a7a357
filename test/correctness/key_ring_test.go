package correctness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/control"
	controlserver "github.com/tristore/tristore/internal/control/server"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/encryption/keyring"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
)

func (f *fixture) findClusterKeyID(objectKey string) encryption.KeyID {
	id, err := encryption.ParseEnvelopeKeyID(f.readRow(objectKey).Envelope)
	requireNoError(f.t, err)
	return id
}

// waitForNewestWriteKey returns as soon as the gateway encrypts under the newest master key.
func (f *fixture) waitForNewestWriteKey(gatewayIndex int) {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	_, err := f.Node(gatewayIndex).Control.WaitForMap(ctx, func(clusterMap *cluster.Map) bool {
		return keyring.FindWriteKey(clusterMap).GetMasterKeyId() == uint64(f.GetMasterKey().ID())
	})
	requireNoError(f.t, err)
}

func TestClusterKeyEncryptsOnlyAfterItIsOnTheDataDrives(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isPaused atomic.Bool
		reached, resumed := make(chan struct{}), make(chan struct{})
		f := newFixture(t, testcluster.Options{Seed: 1, Hook: func(ctx context.Context, _ int, point fault.Point) {
			if point == controlserver.FaultBeforeKeyArchive && isPaused.Swap(false) {
				close(reached)
				select {
				case <-resumed:
				case <-ctx.Done():
				}
			}
		}})
		formerID := f.findClusterKeyID(f.putObjects(0, "before", 1)[0])
		isPaused.Store(true)
		f.RotateMasterKey()
		<-reached
		time.Sleep(keyReportDelay)
		if actualID := f.findClusterKeyID(f.putObjects(0, "during", 1)[0]); actualID != formerID {
			t.Errorf("cluster key %v is in use before it is archived", actualID)
		}
		close(resumed)
		f.waitForNewestWriteKey(0)
		if f.findClusterKeyID(f.putObjects(0, "after", 1)[0]) == formerID {
			t.Errorf("cluster key %v is still in use after the rotation", formerID)
		}
		err := f.Node(0).Control.ChangeMap(t.Context(), func(current *cluster.Map) (*clusterpb.MapUpdate, error) {
			ring := current.KeyRing.CloneVT()
			ring.Keys = ring.Keys[1:]
			return &clusterpb.MapUpdate{KeyRing: ring}, nil
		})
		if !errors.Is(err, control.ErrInvalidRequest) {
			t.Errorf("the removal of a cluster key gave error %v, expected ErrInvalidRequest", err)
		}
	})
}

// The index survives with an object whose cluster key is in no change log of control.
func TestRecoveryOfControlFindsTheKeyOfItsLastWrites(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		dataRoles := []config.Role{config.RoleGateway, config.RoleIndex, config.RoleStorage}
		controlRoles := []config.Role{config.RoleControl}
		f := newFixtureWithRoles(t, dataRoles, dataRoles, dataRoles, dataRoles, controlRoles, controlRoles, controlRoles)
		controlIndexes := f.ListNodes()[12:]
		keys := f.putObjects(0, "first", 1)
		// The change log is written every 2 s. The rounds differ in phase, so it cannot cover every rotation.
		for round := range 3 {
			time.Sleep(maxLostWrites + time.Duration(round)*700*time.Millisecond)
			formerKey := f.GetMasterKey()
			f.RotateMasterKey()
			f.waitForNewestWriteKey(0)
			f.WipeIndexDisks(controlIndexes...)
			keys = append(keys, f.putObjects(0, fmt.Sprint("round", round), 1)...)
			f.Kill(f.ListNodes()...)
			f.WriteMasterKey(formerKey)
			f.Start(f.ListNodes()...)
			if _, err := f.recoverMetadata(); err == nil || !strings.Contains(err.Error(), f.GetMasterKey().ID().String()) {
				t.Fatalf("with the former key file, the recovery gave error %v, expected one that names master key %v", err, f.GetMasterKey().ID())
			}
			f.WriteMasterKey(f.GetMasterKey())
			time.Sleep(keyReportDelay)
			_, err := f.recoverMetadata()
			requireNoError(t, err)
			f.WaitUntilReady()
			f.requireActiveMasterKey(f.GetMasterKey().ID())
			f.requireKeys(1, keys, nil)
			f.putObjects(0, "opens an extent", 1)
		}
	})
}

// expireArchivedRings waits for the quarantine of the catalog extents that hold a key ring now, and deletes their
// files as the end of the quarantine would.
func (f *fixture) expireArchivedRings(controlIndex int) {
	ctx := f.t.Context()
	client := f.Node(controlIndex).Control
	drives := f.Node(controlIndex).Drives
	var extentIDs []uint64
	err := cluster.VisitExtents(ctx, client, cluster.ExtentQuery{GroupIDs: client.Map().ListGroupIDs()}, func(row *clusterpb.Extent) error {
		if cluster.GetExtentKind(row.Id) != cluster.CatalogExtent {
			return nil
		}
		keys, err := backup.ReadClusterKeys(ctx, drives, extent.LocateShards(client.Map(), row.Id))
		if len(keys) > 0 {
			extentIDs = append(extentIDs, row.Id)
		}
		return err
	})
	requireNoError(f.t, err)
	time.Sleep(time.Second) // A request seals only the extents that are older.
	requireNoError(f.t, backup.RequestCheckpoints(ctx, client))
	f.WaitUntil(func() error {
		rows, err := client.GetExtents(ctx, extentIDs)
		if slices.ContainsFunc(rows, func(row *clusterpb.Extent) bool { return row.State != clusterpb.Extent_QUARANTINED }) {
			return fmt.Errorf("the catalog extents are %v, expected all in quarantine", rows)
		}
		return err
	})
	for _, extentID := range extentIDs {
		for _, shard := range extent.LocateShards(client.Map(), extentID) {
			requireNoError(f.t, drives.Delete(ctx, shard))
		}
	}
}

// Control continues from a copy that precedes the key, and the extent that first archived the key is deleted.
func TestAcceptedLossOfControlFindsAKeyWhoseFirstArchiveHasExpired(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{
			Seed: 1, NodesPerSite: 6, DrivesPerNode: 2,
			ModifyConfig: assignRoles([][]config.Role{rolesWithoutIndex, rolesWithoutIndex, rolesWithoutIndex, indexRole, indexRole, indexRole}),
			Settings:     map[string]string{"collection_interval": "2s"},
		})
		voters := f.listReplicaHolders(node.ControlStoreDirectory)
		keys := f.putObjects(0, "before", 1)
		time.Sleep(maxLostWrites)
		copies := f.copyNodeDisks(voters...)
		for nodeIndex, disks := range copies {
			copies[nodeIndex] = testcluster.Disks{Index: disks.Index}
		}
		f.RotateMasterKey()
		f.waitForNewestWriteKey(0)
		keys = append(keys, f.putObjects(0, "after", 1)...)
		f.expireArchivedRings(voters[0])

		f.crashAndRestore(copies)
		f.Start(f.ListNodes()...)
		time.Sleep(maxLostWrites)
		f.acceptDataLoss(voters...)
		f.requireKeys(0, keys, nil)
	})
}

// The control nodes have no data drives and are all restored from copies that precede a key, so nothing contradicts them.
func TestCollectorKeepsTheArchiveOfAKeyThatControlLacks(t *testing.T) {
	t.Parallel()
	for name, isStray := range map[string]bool{"stray extent": true, "extent with a row": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, testcluster.Options{
					Seed: 1, NodesPerSite: 6, DrivesPerNode: 2,
					ModifyConfig: assignRoles([][]config.Role{controlRole, controlRole, controlRole, rolesWithoutControl, rolesWithoutControl, rolesWithoutControl}),
					Settings:     map[string]string{"collection_interval": "1s", "quarantine_period": "0s", "writer_lease": "6s", "epoch_interval": "2s"},
				})
				voters := f.listReplicaHolders(node.ControlStoreDirectory)
				time.Sleep(maxLostWrites)
				gateway := slices.IndexFunc(f.ListNodes(), func(nodeIndex int) bool { return !slices.Contains(voters, nodeIndex) })
				copies := f.copyNodeDisks(voters...)
				if isStray {
					for range 20 { // The restored copies do not reach the IDs of the later extents.
						_, err := f.Node(gateway).Control.AllocateExtents(t.Context(), cluster.AllocationRequest{WriterID: 1, Count: 16})
						requireNoError(t, err)
					}
					requireNoError(t, backup.RequestCheckpoints(t.Context(), f.Node(0).Control))
					time.Sleep(maxLostWrites)
				}
				f.RotateMasterKey()
				f.waitForNewestWriteKey(0)
				keyID := keyring.FindWriteKey(f.Node(0).Control.Map()).Id
				hasKey := func() bool {
					return slices.ContainsFunc(f.Node(0).Control.Map().KeyRing.GetKeys(), func(key *clusterpb.ClusterKey) bool { return key.Id == keyID })
				}

				f.crashAndRestore(copies)
				f.Start(f.ListNodes()...)
				time.Sleep(2 * maxLostWrites)
				requireNoError(t, backup.RequestCheckpoints(t.Context(), f.Node(0).Control))
				time.Sleep(time.Minute)
				if hasKey() {
					t.Fatalf("the restored control has cluster key %016x, expected an older ring", keyID)
				}
				f.acceptDataLoss(voters...)
				f.WaitUntilReady()
				if !hasKey() {
					t.Errorf("cluster key %016x is lost", keyID)
				}
			})
		})
	}
}

// strayAllocator returns extents without a row: it allocates object extents, and changes the kind in their IDs.
type strayAllocator struct{ cluster.ExtentTable }

func (a strayAllocator) AllocateExtents(ctx context.Context, request cluster.AllocationRequest) ([]*clusterpb.Extent, error) {
	rows, err := a.ExtentTable.AllocateExtents(ctx, cluster.AllocationRequest{WriterID: request.WriterID, Count: 1})
	for _, row := range rows {
		row.Id = request.Kind.MakeExtentID(cluster.ExtentGroupID(row.Id), cluster.GetExtentSequence(row.Id))
	}
	return rows, err
}

// Control has issued the extent's sequence number, so it finds no rollback, and deletions continue.
func TestSweepKeepsAStrayCatalogExtentWithAKeyThatControlLacks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, Settings: map[string]string{"collection_interval": "1s", "quarantine_period": "0s"}})
		source, drives := f.Node(0).Control, f.Node(0).Drives
		message, err := (&clusterpb.KeyRing{Keys: []*clusterpb.ClusterKey{{Id: 7}}}).MarshalVT()
		requireNoError(t, err)
		dependencies := extent.Dependencies{Source: source, Table: strayAllocator{source}, Drives: drives}
		writer := archive.NewWriter(archive.WriterConfig{Dependencies: dependencies, WriterID: 1}, cluster.CatalogExtent)
		location, err := writer.Append(t.Context(), backup.KeyRingLabel, message)
		requireNoError(t, err)
		time.Sleep(40 * time.Second)
		keys, err := backup.ReadClusterKeys(t.Context(), drives, extent.LocateShards(source.Map(), location.ExtentID))
		if len(keys) != 1 || source.Map().AreDeletionsSuspended() {
			t.Errorf("the extent has %d keys (error %v) with the suspension %q, expected 1 key and none", len(keys), err, source.Map().Header.DeletionsSuspendedReason)
		}
	})
}

func TestRotationsUnderLoadWithCrashesAndARecoveryLoseNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var crashPoint atomic.Pointer[fault.Point]
		crashedIndexes := make(chan int, 1)
		var f *fixture
		f = newFixture(t, testcluster.Options{Seed: 1, Hook: func(_ context.Context, nodeIndex int, point fault.Point) {
			if expected := crashPoint.Load(); expected != nil && point == *expected && crashPoint.CompareAndSwap(expected, nil) {
				f.Crash(nodeIndex)
				crashedIndexes <- nodeIndex
			}
		}})
		var isFinished atomic.Bool
		var writers sync.WaitGroup
		acknowledged := make([][]string, 3)
		for writerIndex := range acknowledged {
			writers.Go(func() {
				for number := 0; !isFinished.Load(); number++ {
					time.Sleep(200 * time.Millisecond)
					gateway := f.Node((number + 4*writerIndex) % len(f.ListNodes()))
					if gateway == nil {
						continue
					}
					key := fmt.Sprint(writerIndex, "-", number)
					if _, err := gateway.Store.Put(t.Context(), f.toAddress(key), toContent(generateContent(key)), object.Metadata{}, object.Conditions{}); err == nil {
						acknowledged[writerIndex] = append(acknowledged[writerIndex], key)
					}
				}
			})
		}
		for _, point := range []fault.Point{controlserver.FaultBeforeKeyArchive, controlserver.FaultAfterKeyArchive, object.PointBeforeCommit} {
			crashPoint.Store(&point)
			f.RotateMasterKey()
			crashedIndex := <-crashedIndexes
			time.Sleep(5 * time.Second)
			f.Start(crashedIndex)
			f.waitForNewestWriteKey(crashedIndex)
			time.Sleep(3 * time.Second)
		}
		isFinished.Store(true)
		writers.Wait()
		f.restartWithEmptyIndexDisks()
		f.requireRecoveredAccessKeys()
		usedIDs := map[encryption.KeyID]bool{}
		for _, keys := range acknowledged {
			f.requireKeys(0, keys, nil)
			for _, key := range keys {
				usedIDs[f.findClusterKeyID(key)] = true
			}
		}
		if len(usedIDs) != 4 {
			t.Errorf("the objects use %d cluster keys, expected 4", len(usedIDs))
		}
	})
}

// The collector reads a catalog extent before it deletes it, so the storage role must suffice for that read.
func TestArchivedKeysAreCheckedWithOnlyTheStorageRole(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		storageRole, otherRoles := []config.Role{config.RoleStorage}, []config.Role{config.RoleGateway, config.RoleIndex, config.RoleControl}
		f := newFixture(t, testcluster.Options{
			Seed: 1, NodesPerSite: 6, DrivesPerNode: 2,
			ModifyConfig: assignRoles([][]config.Role{otherRoles, otherRoles, otherRoles, storageRole, storageRole, storageRole}),
		})
		time.Sleep(maxLostWrites)
		firstID := f.listExtents(func(row *clusterpb.Extent) bool { return cluster.GetExtentKind(row.Id) == cluster.CatalogExtent })[0].Id
		storageNode := f.Node(len(f.ListNodes()) - 1)
		requireNoError(t, backup.CheckArchivedKeys(t.Context(), storageNode.Control.Map(), drive.NewClient(storageNode.Transport), storageNode.Control, firstID))
	})
}
