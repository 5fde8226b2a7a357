package correctness

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/testcluster"
)

var (
	rolesWithoutIndex   = []config.Role{config.RoleControl, config.RoleGateway, config.RoleStorage}
	rolesWithoutControl = []config.Role{config.RoleIndex, config.RoleGateway, config.RoleStorage}
	indexRole           = []config.Role{config.RoleIndex}
	controlRole         = []config.Role{config.RoleControl}
	gatewayRole         = []config.Role{config.RoleGateway}
)

// The nine voters of the cell are stopped with intact stores. Each site has two spare index nodes.
func TestRecoveryRefusesACellWhoseVotersAreOnlyStopped(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithRoles(t, rolesWithoutIndex, rolesWithoutIndex, rolesWithoutIndex, indexRole, indexRole, indexRole, indexRole, indexRole)
		time.Sleep(maxLostWrites)
		voters := f.listReplicaHolders(node.IndexStoreDirectory)
		f.waitForLogWrite()
		keys := f.putObjects(0, "photo", 5)
		f.Kill(voters...)
		time.Sleep(40 * time.Second) // It exceeds voter_replacement_delay.
		if report, err := f.recoverMetadata(); err == nil {
			t.Errorf("recovered %+v although %d intact voters are only stopped, expected a refusal", report.Index, len(voters))
		}
		f.Start(voters...)
		time.Sleep(30 * time.Second)
		if result := f.readObjects(0, keys); result.IntactCount != len(keys) {
			t.Errorf("reading %d acknowledged objects gave %+v; %d stores still have the original range",
				len(keys), result, len(f.listReplicaHolders(node.IndexStoreDirectory)))
		}
	})
}

// A gateway joins within the writes that a recovery of control loses, and keeps running.
func TestGatewayWhoseRegistrationWasLostRefusesARevokedKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		allRoles := append([]config.Role{config.RoleIndex}, rolesWithoutIndex...)
		f := newFixtureWithRoles(t, allRoles, allRoles, allRoles, gatewayRole)
		const gatewayIndex = 9
		keys := f.putObjects(0, "photo", 1)
		accessKey, err := callAdmin(f, 0, adminapi.RotateKey, adminapi.KeyRequest{ID: f.RootKey.AccessKey})
		requireNoError(t, err)
		f.Kill(gatewayIndex)
		time.Sleep(maxLostWrites)
		_, err = callAdmin(f, 0, adminapi.Remove, adminapi.RemoveRequest{Targets: []string{f.Config.Nodes[gatewayIndex].Name}})
		requireNoError(t, err)
		time.Sleep(maxLostWrites)
		voters := f.listReplicaHolders(node.ControlStoreDirectory)
		f.waitForLogWrite()
		f.Config.Nodes[gatewayIndex].Name = "new-gateway"
		f.Start(gatewayIndex)
		f.WaitUntil(f.Node(gatewayIndex).CheckReady)
		f.loseAndRecoverMetadata(voters...)
		f.releaseAndConverge()

		_, err = callAdmin(f, 0, adminapi.RevokeKey, adminapi.KeyRequest{ID: accessKey.ID})
		requireNoError(t, err)
		time.Sleep(time.Minute)
		findingIDs, gateway := f.listFindingIDs(), f.Node(gatewayIndex)
		f.RootKey.AccessKey, f.RootKey.SecretKey = accessKey.ID, accessKey.Secret
		if status := f.sendRequest(gatewayIndex, http.MethodGet, keys[0], "").status; status != http.StatusForbidden {
			t.Errorf("GET 1 minute after the revocation gave status %d, expected 403; findings %v, readiness error %v, heartbeat error %v",
				status, findingIDs, gateway.CheckReady(), gateway.Control.HeartbeatError())
		}
	})
}

// TestOldStoresThatReturnAfterARecoveryServeNothing, with many spans and a release of the hold.
func TestOldStoresServeNothingAfterTheReleaseOf17Spans(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const spanCount = 17
		f := newFixture(t, testcluster.Options{Seed: 8, IndexCells: 2})
		keys := f.putObjects(0, "a", 1)
		startKeys := []string{"a"}
		for number := range 2 * (spanCount - 1) {
			startKeys = append(startKeys, fmt.Sprintf("b%02d", number))
		}
		f.splitAt(startKeys[1:]...)
		time.Sleep(3 * time.Second)
		for position := 0; position < len(startKeys); position += 2 {
			f.moveRangeToCell(startKeys[position], 2)
		}
		time.Sleep(2 * maxLostWrites)
		const idleGatewayIndex = 1
		f.requireKeys(idleGatewayIndex, keys, nil)
		voters := f.listReplicaHolders(node.IndexStoreDirectory)
		f.Crash(voters...)
		oldDisks := map[int]testcluster.Disks{}
		for _, nodeIndex := range voters {
			oldDisks[nodeIndex] = testcluster.Disks{Index: f.Disks(nodeIndex).Index}
		}
		f.loseAndRecoverMetadata(voters...)
		t.Logf("the header lists %d spans", len(f.Node(0).Control.Map().Header.RecoveredSpans))
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err := client.ReleaseHold(t.Context())
		requireNoError(t, err)
		f.deleteKeys(keys)

		for nodeIndex, disks := range oldDisks {
			f.ReplaceDisks(nodeIndex, disks)
		}
		f.Start(voters...)
		time.Sleep(maxLostWrites)
		if result := f.readObjects(idleGatewayIndex, keys); result.IntactCount > 0 {
			t.Error("the old stores returned an object that was deleted after the recovery")
		}
	})
}

// The nine voters return together, and reach a gateway with their route, but not control.
func TestVotersThatWereDeclaredLostServeNothingWhenTheyReturn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithRoles(t, rolesWithoutIndex, rolesWithoutIndex, rolesWithoutIndex, gatewayRole, indexRole, indexRole, indexRole, indexRole, indexRole)
		const idleGatewayIndex = 9
		keys := f.putObjects(idleGatewayIndex, "photo", 2)
		time.Sleep(maxLostWrites)
		voters := f.listReplicaHolders(node.IndexStoreDirectory)
		f.Kill(voters...)
		time.Sleep(40 * time.Second)
		client := f.NewRecoveryClient()
		defer client.Close()
		for name, expected := range map[string]string{"absent": "has no node", f.Config.Nodes[0].Name: "nodes that answer", f.Config.Nodes[voters[0]].Name: "could still complete a quorum"} {
			if _, err := client.Recover(t.Context(), name); err == nil || !strings.Contains(err.Error(), expected) {
				t.Fatalf("declaring node %s lost gave error %v, expected %q", name, err, expected)
			}
		}
		_, err := client.Recover(t.Context(), f.listNodeNames(voters...)...)
		requireNoError(t, err)
		deleted := f.deleteKeys(keys[:1])

		others := slices.DeleteFunc(f.ListNodes(), func(nodeIndex int) bool { return nodeIndex == idleGatewayIndex || slices.Contains(voters, nodeIndex) })
		f.Network.Partition(f.ListNodeIDs(voters...), f.ListNodeIDs(others...))
		f.Start(voters...)
		time.Sleep(maxLostWrites)
		if result := f.readObjects(idleGatewayIndex, deleted); result.IntactCount > 0 {
			t.Error("the old stores returned an object that was deleted after the recovery")
		}
		f.Network.Heal()
		f.releaseAndConverge()
		f.requireKeys(idleGatewayIndex, keys[1:], deleted)
		for _, nodeIndex := range voters {
			for _, status := range f.findHost(nodeIndex, node.IndexStoreDirectory).ListReplicas() {
				if replication.GetIncarnation(status.Descriptor.Generation) == 0 {
					t.Errorf("node %d still runs its replaced replica", nodeIndex)
				}
			}
		}
	})
}

// Only control is lost. It loses the allocation of the gateway's spare extents, which have no files yet. The gateway
// first writes to one between the listing of the drives and the fence, and the intact index commits the row.
func TestPutDuringARecoveryOfControlIsNotLost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithRoles(t, controlRole, controlRole, controlRole, rolesWithoutControl, rolesWithoutControl, rolesWithoutControl, gatewayRole)
		const gatewayIndex = 18
		time.Sleep(maxLostWrites)
		voters := f.listReplicaHolders(node.ControlStoreDirectory)
		f.waitForLogWrite()
		f.Kill(gatewayIndex) // A start allocates the spares, as does their refresh every 5 minutes.
		f.Start(gatewayIndex)
		time.Sleep(time.Second)
		f.WipeIndexDisks(voters...)
		f.Start(voters...)
		time.Sleep(time.Minute)

		recoveryResult := make(chan error)
		go func() {
			_, err := f.recoverMetadata()
			recoveryResult <- err
		}()
		for len(f.listReplicaHolders(node.ControlStoreDirectory)) == 0 {
			time.Sleep(time.Millisecond)
		}
		const key = "photo"
		status := f.sendRequest(gatewayIndex, http.MethodPut, key, string(generateContent(key))).status
		requireNoError(t, <-recoveryResult)
		if status != http.StatusOK {
			return
		}
		time.Sleep(time.Minute)
		if audit, err := callAdmin(f, 0, adminapi.Audit, adminapi.Empty{}); err != nil || audit.DanglingCount > 0 {
			t.Errorf("the audit gave %+v and error %v, expected no dangling entry", audit, err)
		}

		// Short periods only bring the deletion of the files forward.
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err := client.ReleaseHold(t.Context())
		requireNoError(t, err)
		_, err = callAdmin(f, 0, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{"quarantine_period": "10s", "collection_interval": "2s", "scrub_period": "20s"}})
		requireNoError(t, err)
		time.Sleep(3 * time.Minute)
		f.requireKeys(gatewayIndex+1, []string{key}, nil)
	})
}

// The operator has resolved an unwitnessed restore, as in TestUnwitnessedRestoreSuspendsDeletionsUntilResolved.
func TestRecoveryIgnoresTheLogOfAnAbandonedHistory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		keys := f.putObjects(0, "kept", 3)
		time.Sleep(maxLostWrites)
		copies := f.copyNodeDisks(f.ListNodes()...)
		for nodeIndex, disks := range copies {
			copies[nodeIndex] = testcluster.Disks{Index: disks.Index}
		}
		f.putObjects(0, "abandoned", 40)
		f.deleteKeys(keys)
		time.Sleep(maxLostWrites)
		f.crashAndRestore(copies)
		f.Start(f.ListNodes()...)
		time.Sleep(maxLostWrites)
		f.acceptDataLoss(f.ListNodes()...)
		f.WaitUntilReady()
		time.Sleep(time.Minute)
		f.putObjects(0, "kept", 3)
		time.Sleep(time.Minute)
		f.requireKeys(0, keys, nil)
		t.Logf("findings before the loss: %v", f.listFindingIDs())

		report := f.loseAndRecoverMetadata(f.ListNodes()...)
		if result := f.readObjects(0, keys); result.IntactCount != len(keys) {
			t.Errorf("reading %d objects that were written 1 minute before the loss gave %+v; the report is %+v", len(keys), result, report.Index)
		}
	})
}

// Control and the bucket's first range lose its deletion. Its second range, in another cell, keeps the marker DELETED.
func TestBucketIsUsableOrDeletedAfterAPartialRecovery(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, IndexCells: 2})
		f.splitAt("m")
		time.Sleep(3 * time.Second)
		f.moveRangeToCell("m", 2)
		time.Sleep(2 * maxLostWrites)
		voters := f.listReplicaHolders(node.IndexStoreDirectory)
		f.waitForLogWrite()
		f.requireSuccess(http.MethodDelete, "", "")
		f.loseAndRecoverMetadata(voters...)
		f.releaseAndConverge()
		if f.sendRequest(0, http.MethodPut, "a", "content").status == http.StatusNotFound {
			return
		}
		putStatus, listStatus := f.sendRequest(0, http.MethodPut, "z", "content").status, f.sendRequest(0, http.MethodGet, "?list-type=2", "").status
		if putStatus != http.StatusOK || listStatus != http.StatusOK {
			t.Errorf("after PUT a, PUT z gave status %d and LIST gave %d, expected 200; the findings are %v", putStatus, listStatus, f.listFindingIDs())
		}
	})
}

// Only copies of the control stores remain, and the operator runs `tristore admin attest --accept-data-loss`.
// The index and the data drives are intact.
func TestAcceptedLossOfControlWritesReissuesNoBucketID(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithRoles(t, controlRole, controlRole, controlRole, rolesWithoutControl, rolesWithoutControl, rolesWithoutControl)
		const gatewayIndex = 9
		time.Sleep(maxLostWrites)
		voters := f.listReplicaHolders(node.ControlStoreDirectory)
		copies := f.copyNodeDisks(voters...)
		lostBucket, err := f.Node(0).Control.CreateBucket(t.Context(), "first", "alice")
		requireNoError(t, err)
		f.BucketID = lostBucket.Id
		privateKeys := f.putObjects(gatewayIndex, "private", 3)
		time.Sleep(maxLostWrites)
		f.crashAndRestore(copies)
		f.Start(f.ListNodes()...)
		time.Sleep(maxLostWrites)
		f.acceptDataLoss(voters...)
		f.WaitUntilReady()
		time.Sleep(2 * maxLostWrites)

		bucket, err := f.Node(0).Control.CreateBucket(t.Context(), "second", "bob")
		requireNoError(t, err)
		f.BucketID = bucket.Id
		if result := f.readObjects(gatewayIndex, privateKeys); result.IntactCount > 0 {
			t.Errorf("the new bucket of owner bob has ID %d and %d objects of owner alice; the findings are %v", bucket.Id, result.IntactCount, f.listFindingIDs())
		}
	})
}

// acceptDataLoss is `tristore admin attest --accept-data-loss`.
func (f *fixture) acceptDataLoss(nodeIndexes ...int) {
	f.t.Helper()
	client := f.NewRecoveryClient()
	defer client.Close()
	ctx, cancel := context.WithTimeout(f.t.Context(), 90*time.Second)
	defer cancel()
	_, err := client.AcceptDataLoss(ctx, f.listNodeNames(nodeIndexes...))
	requireNoError(f.t, err)
}

func TestAcceptedLossContinuesFromTheCopiesAndReissuesNoExtentID(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.splitAt("b", "m")
		kept := f.putObjects(0, "kept", 3)
		time.Sleep(maxLostWrites)
		copies := f.copyNodeDisks(f.ListNodes()...)
		for nodeIndex, disks := range copies {
			copies[nodeIndex] = testcluster.Disks{Index: disks.Index}
		}
		allocateSequence := func() uint64 {
			rows, err := f.Node(0).Control.AllocateExtents(t.Context(), cluster.AllocationRequest{WriterID: 1, Count: 16})
			requireNoError(t, err)
			return cluster.GetExtentSequence(rows[0].Id)
		}
		var lostSequence uint64
		for range 100 {
			lostSequence = allocateSequence()
		}
		abandoned := f.putObjects(0, "abandoned", 3)
		time.Sleep(maxLostWrites)
		f.crashAndRestore(copies)
		f.Start(f.ListNodes()...)
		time.Sleep(maxLostWrites)
		f.acceptDataLoss(f.ListNodes()...)
		f.requireKeys(0, kept, abandoned)
		if sequence := allocateSequence(); sequence <= lostSequence {
			t.Errorf("a new extent has sequence number %d, expected more than %d", sequence, lostSequence)
		}
		f.loseAndRecoverMetadata(f.ListNodes()...)
		f.requireKeys(0, kept, abandoned)
		f.releaseAndConverge()
	})
}

func TestReplacedReplicasKeepTheirRowsUntilTheRelease(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Settings: map[string]string{"collection_interval": "2s"}})
		keys := f.putObjects(0, "photo", 1)
		time.Sleep(maxLostWrites)
		client := f.NewRecoveryClient()
		defer client.Close()
		if _, err := client.AcceptDataLoss(t.Context(), f.listNodeNames(0, 1)); err == nil || !strings.Contains(err.Error(), "no group needs") {
			t.Fatalf("accepting the loss of a minority gave error %v, expected a refusal", err)
		}
		f.acceptDataLoss(f.ListNodes()...)
		requireCopies := func(expected bool) {
			time.Sleep(maxLostWrites)
			for _, nodeIndex := range f.ListNodes() {
				if actual := f.hasReplacedRow(nodeIndex, keys[0]); actual != expected {
					t.Fatalf("node %d has the replaced row: %v, expected %v", nodeIndex, actual, expected)
				}
			}
		}
		requireCopies(true)
		f.releaseAndConverge()
		requireCopies(false)
		f.requireKeys(0, keys, nil)
	})
}

func (f *fixture) hasReplacedRow(nodeIndex int, key string) bool {
	filesystem := f.Disks(nodeIndex).Index
	path := filesystem.PathJoin(f.Config.Nodes[nodeIndex].IndexDirectory, node.IndexStoreDirectory, "replaced.2") // Control has incarnation 1.
	if _, err := filesystem.Stat(path); err != nil {
		return false
	}
	database, err := pebble.Open(path, &pebble.Options{FS: filesystem, ReadOnly: true})
	requireNoError(f.t, err)
	defer database.Close()
	rows, err := database.NewIter(nil)
	requireNoError(f.t, err)
	defer rows.Close()
	for isValid := rows.First(); isValid; isValid = rows.Next() {
		if strings.Contains(string(rows.Key()), key) {
			return true
		}
	}
	return false
}

// Only control keeps the deletion of the bucket, or only the index keeps its creation.
func TestObjectsOfABucketThatControlLacksAreReachableAfterARecovery(t *testing.T) {
	for _, storeName := range []string{node.IndexStoreDirectory, node.ControlStoreDirectory} {
		t.Run(storeName, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFixtureWithRoles(t, rolesWithoutIndex, rolesWithoutIndex, rolesWithoutIndex, indexRole, indexRole, indexRole)
				keys := f.putObjects(0, "photo", 2)
				time.Sleep(maxLostWrites)
				voters := f.listReplicaHolders(storeName)
				copies := f.copyNodeDisks(voters...)
				for nodeIndex, disks := range copies {
					copies[nodeIndex] = testcluster.Disks{Index: disks.Index}
				}
				if storeName == node.IndexStoreDirectory {
					f.deleteKeys(keys)
					f.requireSuccess(http.MethodDelete, "", "")
				} else {
					bucket, err := f.Node(0).Control.CreateBucket(t.Context(), "lost", "alice")
					requireNoError(t, err)
					f.BucketID = bucket.Id
					f.putObjects(0, "photo", 2)
				}
				f.crashAndRestore(copies)
				f.Start(f.ListNodes()...)
				time.Sleep(maxLostWrites)
				f.acceptDataLoss(voters...)
				f.releaseAndConverge()
				if bucket := f.Node(0).Control.Map().Buckets[f.BucketID]; bucket == nil || bucket.State != clusterpb.Bucket_ACTIVE {
					t.Fatalf("the bucket is {%v}, expected an active one", bucket)
				}
				f.requireKeys(0, keys, nil)
			})
		})
	}
}

func TestAcceptedLossIsIncompleteWithoutCheckpoints(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		time.Sleep(maxLostWrites)
		f.failReads(cluster.CheckpointExtent)
		client := f.NewRecoveryClient()
		defer client.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
		defer cancel()
		if _, err := client.AcceptDataLoss(ctx, f.listNodeNames(f.ListNodes()...)); err == nil || !strings.Contains(err.Error(), "have no checkpoint") {
			t.Fatalf("the command gave error %v, expected a missing checkpoint", err)
		}
		f.failReads()
		_, err := f.recoverMetadata()
		requireNoError(t, err)
	})
}

// The restarted nodes get a map from the leader of control before that notices the loss of its quorum. It is not
// known to be committed, so they open no drive.
func TestRecoveryFencesNodesThatHaveAMapAndNoOpenDrive(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		keys := f.putObjects(0, "photo", 2)
		time.Sleep(maxLostWrites)
		leaderIndex, _ := f.findLeader(node.ControlStoreDirectory)
		followers := slices.Delete(f.ListNodes(), leaderIndex, leaderIndex+1)
		f.loseAndRecoverMetadata(followers...)
		f.requireKeys(0, keys, nil)
	})
}

// stepHook is a log that calls its function for each line with text.
type stepHook struct {
	text   string
	onStep func()
}

func (h *stepHook) Write(line []byte) (int, error) {
	if strings.Contains(string(line), h.text) {
		h.onStep()
	}
	return len(line), nil
}

func TestAcceptedLossStopsTheChildOfAConcurrentSplit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		hook := &stepHook{text: "stopping the replicas on"}
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Log: hook})
		keys := slices.Concat(f.putObjects(0, "a", 1), f.putObjects(0, "z", 1))
		time.Sleep(maxLostWrites)
		hook.onStep = func() { f.splitAt("m") } // The command has surveyed the stores.
		var nodeNames []string
		for _, member := range f.Config.Nodes {
			nodeNames = append(nodeNames, member.Name)
		}
		client := f.NewRecoveryClient()
		defer client.Close()
		report, err := client.AcceptDataLoss(t.Context(), nodeNames)
		if err != nil || report.Index.GroupCount != 2 {
			t.Fatalf("the result is %+v with error %v, expected 2 new ranges", report.Index, err)
		}
		f.WaitUntilReady()
		f.requireKeys(0, keys, nil)
	})
}

// The checkpoint names the first cell, whose removed replicas still wait for a proof from the lost one.
func TestRecoveryOfARangeThatHasJustMoved(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, IndexCells: 2, SiteRTT: 20 * time.Millisecond})
		keys := f.putObjects(0, "photo", 3)
		time.Sleep(maxLostWrites)
		leaderIndex, _ := f.findLeader(node.IndexStoreDirectory)
		cells := f.Node(leaderIndex).Control.Map().Cells
		f.moveRangeToCell(keys[0], 2)
		firstHost := f.findHost(f.findNodeIndex(cells[1].NodeIds[0]), node.IndexStoreDirectory)
		for len(firstHost.ListReplicas()) > 0 {
			time.Sleep(time.Millisecond)
		}
		var wiped []int
		for _, nodeID := range slices.Concat(cells[1].NodeIds[1:], cells[2].NodeIds) {
			wiped = append(wiped, f.findNodeIndex(nodeID))
		}
		f.loseAndRecoverMetadata(wiped...)
		f.WaitUntilReady()
		f.requireKeys(0, keys, nil)
	})
}
