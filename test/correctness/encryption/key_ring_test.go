package encryption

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
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func findClusterKeyID(f *fixture.Fixture, objectKey string) encryption.KeyID {
	id, err := encryption.ParseEnvelopeKeyID(readRow(f, objectKey).Envelope)
	fixture.RequireNoError(f.T, err)
	return id
}

// waitForNewestWriteKey returns as soon as the gateway encrypts under the newest master key.
func waitForNewestWriteKey(f *fixture.Fixture, gatewayIndex int) {
	ctx, cancel := context.WithTimeout(f.T.Context(), time.Minute)
	defer cancel()
	_, err := f.Node(gatewayIndex).Control.WaitForMap(ctx, func(clusterMap *cluster.Map) bool {
		return keyring.FindWriteKey(clusterMap).GetMasterKeyId() == uint64(f.GetMasterKey().ID())
	})
	fixture.RequireNoError(f.T, err)
}

func TestClusterKeyEncryptsOnlyAfterItIsOnTheDataDrives(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isPaused atomic.Bool
		reached, resumed := make(chan struct{}), make(chan struct{})
		f := fixture.New(t, testcluster.Options{Seed: 1, Hook: func(ctx context.Context, _ int, point fault.Point) {
			if point == controlserver.FaultBeforeKeyArchive && isPaused.Swap(false) {
				close(reached)
				select {
				case <-resumed:
				case <-ctx.Done():
				}
			}
		}})
		formerID := findClusterKeyID(f, f.PutObjects(0, "before", 1)[0])
		isPaused.Store(true)
		f.RotateMasterKey()
		<-reached
		time.Sleep(keyReportDelay)
		if actualID := findClusterKeyID(f, f.PutObjects(0, "during", 1)[0]); actualID != formerID {
			t.Errorf("cluster key %v is in use before it is archived", actualID)
		}
		close(resumed)
		waitForNewestWriteKey(f, 0)
		if findClusterKeyID(f, f.PutObjects(0, "after", 1)[0]) == formerID {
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
		f := fixture.NewWithRoles(t, dataRoles, dataRoles, dataRoles, dataRoles, controlRoles, controlRoles, controlRoles)
		controlIndexes := f.ListNodes()[12:]
		keys := f.PutObjects(0, "first", 1)
		// The change log is written every 2 s. The rounds differ in phase, so it cannot cover every rotation.
		for round := range 3 {
			time.Sleep(fixture.MaxLostWrites + time.Duration(round)*700*time.Millisecond)
			formerKey := f.GetMasterKey()
			f.RotateMasterKey()
			waitForNewestWriteKey(f, 0)
			f.WipeIndexDisks(controlIndexes...)
			keys = append(keys, f.PutObjects(0, fmt.Sprint("round", round), 1)...)
			f.Kill(f.ListNodes()...)
			f.WriteMasterKey(formerKey)
			f.Start(f.ListNodes()...)
			if _, err := f.RecoverMetadata(); err == nil || !strings.Contains(err.Error(), f.GetMasterKey().ID().String()) {
				t.Fatalf("with the former key file, the recovery gave error %v, expected one that names master key %v", err, f.GetMasterKey().ID())
			}
			f.WriteMasterKey(f.GetMasterKey())
			time.Sleep(keyReportDelay)
			_, err := f.RecoverMetadata()
			fixture.RequireNoError(t, err)
			f.WaitUntilReady()
			requireActiveMasterKey(f, f.GetMasterKey().ID())
			f.RequireKeys(1, keys, nil)
			f.PutObjects(0, "opens an extent", 1)
		}
	})
}

// expireArchivedRings waits for the quarantine of the catalog extents that hold a key ring now, and deletes their
// files as the end of the quarantine would.
func expireArchivedRings(f *fixture.Fixture, controlIndex int) {
	ctx := f.T.Context()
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
	fixture.RequireNoError(f.T, err)
	time.Sleep(time.Second) // A request seals only the extents that are older.
	fixture.RequireNoError(f.T, backup.RequestCheckpoints(ctx, client))
	f.WaitUntil(func() error {
		rows, err := client.GetExtents(ctx, extentIDs)
		if slices.ContainsFunc(rows, func(row *clusterpb.Extent) bool { return row.State != clusterpb.Extent_QUARANTINED }) {
			return fmt.Errorf("the catalog extents are %v, expected all in quarantine", rows)
		}
		return err
	})
	for _, extentID := range extentIDs {
		for _, shard := range extent.LocateShards(client.Map(), extentID) {
			fixture.RequireNoError(f.T, drives.Delete(ctx, shard))
		}
	}
}

// Control continues from a copy that precedes the key, and the extent that first archived the key is deleted.
func TestAcceptedLossOfControlFindsAKeyWhoseFirstArchiveHasExpired(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options := fixture.MakeOptionsWithRoles(fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.IndexRole, fixture.IndexRole, fixture.IndexRole)
		options.Settings = map[string]string{"collection_interval": "2s"}
		f := fixture.New(t, options)
		voters := f.ListReplicaHolders(node.ControlStoreDirectory)
		keys := f.PutObjects(0, "before", 1)
		time.Sleep(fixture.MaxLostWrites)
		copies := f.CopyNodeDisks(voters...)
		for nodeIndex, disks := range copies {
			copies[nodeIndex] = testcluster.Disks{Index: disks.Index}
		}
		f.RotateMasterKey()
		waitForNewestWriteKey(f, 0)
		keys = append(keys, f.PutObjects(0, "after", 1)...)
		expireArchivedRings(f, voters[0])

		f.CrashAndRestore(copies)
		f.Start(f.ListNodes()...)
		time.Sleep(fixture.MaxLostWrites)
		f.AcceptDataLoss(voters...)
		f.RequireKeys(0, keys, nil)
	})
}

// controlFork is a cluster whose control voters were restored from copies that precede a rotation. The index has
// objects under the cluster key of that discarded history.
type controlFork struct {
	*fixture.Fixture
	voters, others []int
	objectKeys     []string
	clusterKeyID   uint64
}

// newControlFork starts the nodes with the master key from before the rotation if restoresKeyFiles.
func newControlFork(t *testing.T, restoresKeyFiles bool) *controlFork {
	options := fixture.MakeOptionsWithRoles(fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.ControlRole, fixture.ControlRole, fixture.ControlRole)
	options.Settings = map[string]string{"collection_interval": "1s", "quarantine_period": "0s", "writer_lease": "6s", "epoch_interval": "2s"}
	f := &controlFork{Fixture: fixture.New(t, options)}
	f.others, f.voters = f.ListNodes()[:9], f.ListNodes()[9:]
	f.objectKeys = f.PutObjects(0, "shared", 1)
	time.Sleep(fixture.MaxLostWrites)
	copies, formerKey := f.CopyNodeDisks(f.voters...), f.GetMasterKey()
	f.RotateMasterKey()
	waitForNewestWriteKey(f.Fixture, 0)
	f.objectKeys = append(f.objectKeys, f.PutObjects(0, "discarded", 1)...)
	f.clusterKeyID = uint64(findClusterKeyID(f.Fixture, f.objectKeys[1]))
	f.CrashAndRestore(copies)
	f.EraseWitnessFiles(f.others...)
	if restoresKeyFiles {
		f.WriteMasterKey(formerKey)
	}
	f.Start(f.ListNodes()...)
	f.Attest(f.voters...) // The attestation is false.
	return f
}

func (f *controlFork) hasClusterKey() bool {
	return slices.ContainsFunc(f.Node(0).Control.Map().KeyRing.GetKeys(), func(key *clusterpb.ClusterKey) bool { return key.Id == f.clusterKeyID })
}

func TestRestoredControlFindsTheKeyOfTheDiscardedHistory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newControlFork(t, false)
		waitForNewestWriteKey(f.Fixture, 0)
		if keys := f.Node(0).Control.Map().KeyRing.Keys; len(keys) != 2 || !f.hasClusterKey() {
			t.Fatalf("the ring is %v, expected the first key and %016x", keys, f.clusterKeyID)
		}
		f.WaitUntilReadable(f.objectKeys)
	})
}

func TestRecoveryMergesAKeyThatOnlyADiscardedHistoryHas(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newControlFork(t, true)
		f.WaitUntilReady()
		fixture.RequireNoError(t, backup.RequestCheckpoints(t.Context(), f.Node(f.voters[0]).Control))
		time.Sleep(time.Minute) // The retention of the discarded history's extents ends.
		if result := f.ReadObjects(0, f.objectKeys[1:]); f.hasClusterKey() || result.ErrorCount != 1 {
			t.Fatalf("the served history gave %+v, expected an error, because it lacks cluster key %016x", result, f.clusterKeyID)
		}
		f.WipeIndexDisks(f.voters...)
		f.Start(f.voters...)
		client := f.NewRecoveryClient()
		defer client.Close()
		client.HistoryMs = recovery.LatestHistoryMs
		// Only the merged ring shows that the former file does not suffice.
		if _, err := client.Recover(t.Context()); err == nil || !strings.Contains(err.Error(), f.GetMasterKey().ID().String()) {
			t.Fatalf("with the former key file, the recovery gave error %v, expected one that names master key %v", err, f.GetMasterKey().ID())
		}
		f.WriteMasterKey(f.GetMasterKey())
		time.Sleep(keyReportDelay)
		_, err := client.Recover(t.Context())
		fixture.RequireNoError(t, err)
		f.RequireKeys(0, f.objectKeys, nil)
	})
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
		f := fixture.New(t, testcluster.Options{Seed: 1, Settings: map[string]string{"collection_interval": "1s", "quarantine_period": "0s"}})
		source, drives := f.Node(0).Control, f.Node(0).Drives
		message, err := (&clusterpb.KeyRing{Keys: []*clusterpb.ClusterKey{{Id: 7}}}).MarshalVT()
		fixture.RequireNoError(t, err)
		dependencies := extent.Dependencies{Source: source, Table: strayAllocator{source}, Drives: drives}
		writer := archive.NewWriter(archive.WriterConfig{Dependencies: dependencies, WriterID: 1, IsControlConnected: func() bool { return true }}, cluster.CatalogExtent)
		location, err := writer.Append(t.Context(), backup.KeyRingLabel, message)
		fixture.RequireNoError(t, err)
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
		var f *fixture.Fixture
		f = fixture.New(t, testcluster.Options{Seed: 1, Hook: func(_ context.Context, nodeIndex int, point fault.Point) {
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
					if _, err := gateway.Store.Put(t.Context(), f.ToAddress(key), toContent(fixture.GenerateContent(key)), object.Metadata{}, object.Conditions{}); err == nil {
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
			waitForNewestWriteKey(f, crashedIndex)
			time.Sleep(3 * time.Second)
		}
		isFinished.Store(true)
		writers.Wait()
		restartWithEmptyIndexDisks(f)
		requireRecoveredAccessKeys(f)
		usedIDs := map[encryption.KeyID]bool{}
		for _, keys := range acknowledged {
			f.RequireKeys(0, keys, nil)
			for _, key := range keys {
				usedIDs[findClusterKeyID(f, key)] = true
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
		f := fixture.NewWithRoles(t, otherRoles, otherRoles, otherRoles, storageRole, storageRole, storageRole)
		time.Sleep(fixture.MaxLostWrites)
		firstID := f.ListExtents(func(row *clusterpb.Extent) bool { return cluster.GetExtentKind(row.Id) == cluster.CatalogExtent })[0].Id
		storageNode := f.Node(len(f.ListNodes()) - 1)
		fixture.RequireNoError(t, backup.CheckArchivedKeys(t.Context(), storageNode.Control.Map(), drive.NewClient(storageNode.Transport), storageNode.Control, firstID))
	})
}
