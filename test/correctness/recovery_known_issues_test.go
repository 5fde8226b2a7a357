package correctness

import (
	"context"
	"fmt"
	"path"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/filesearch/clustersearch"
	"github.com/tristore/tristore/test/knownissue"
)

// No extent is allocated after the copies, so the data drives do not reveal the rollback.
func TestRestoredControlWithoutLaterExtentsReissuesNoBucketID(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `bucket ID \d+ was issued twice`})
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithRoles(t, controlRole, controlRole, controlRole, rolesWithoutControl, rolesWithoutControl, rolesWithoutControl)
		time.Sleep(maxLostWrites)
		copies := f.copyNodeDisks(f.listReplicaHolders(node.ControlStoreDirectory)...)
		first, err := f.Node(0).Control.CreateBucket(t.Context(), "first", "alice")
		requireNoError(t, err)
		f.crashAndRestore(copies)
		f.Start(f.ListNodes()...)
		time.Sleep(maxLostWrites)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if second, err := f.Node(0).Control.CreateBucket(ctx, "second", "bob"); err == nil && second.Id == first.Id {
			t.Errorf("bucket ID %d was issued twice", first.Id)
		}
	})
}

// The log lacks a deletion for longer than quarantine_period, so the recovered row refers to a deleted extent.
func TestRecoveryFromBeforeTheQuarantineLeavesNoUnreportedDanglingEntry(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `the recovery left 1 dangling entries without a warning`})
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Settings: map[string]string{
			"extent_max_age": "4s", "epoch_interval": "2s", "collection_interval": "2s", "quarantine_period": "15s",
		}})
		keys := f.putObjects(0, "photo", 1)
		extentID := f.getExtentID(keys[0])
		time.Sleep(maxLostWrites)
		f.failRecoveryExtentWrites()
		f.deleteKeys(keys)
		f.WaitUntil(func() error {
			for _, filesystem := range f.listDrives() {
				for _, file := range filesystem.ListFiles() {
					if strings.Contains(file.Name, fmt.Sprintf("%016x", extentID)) {
						return fmt.Errorf("the shard file %s is not deleted", file.Name)
					}
				}
			}
			return nil
		})
		f.Crash(f.ListNodes()...)
		f.failReads()
		report := f.loseAndRecoverMetadata(f.ListNodes()...)
		if result := f.readObjects(0, keys); result.ErrorCount > 0 && !report.IsLogIncomplete() {
			t.Errorf("the recovery left %d dangling entries without a warning: %s", result.ErrorCount, result.FirstError)
		}
	})
}

func (f *fixture) failRecoveryExtentWrites() {
	for _, filesystem := range f.listDrives() {
		filesystem.InjectErrors(func(operation drivefs.Operation, name string) error {
			extentText, _, _ := strings.Cut(path.Base(name), ".")
			if extentID, _ := strconv.ParseUint(extentText, 16, 64); operation == drivefs.OperationWrite && cluster.IsRecoveryExtent(extentID) {
				return syscall.EMFILE
			}
			return nil
		})
	}
}

func TestRecoveryKeepsARevocationThatWasAcknowledgedWhileTheLogStalled(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `the recovery undid an acknowledged revocation`})
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		key, err := callAdmin(f, 0, adminapi.CreateKey, adminapi.AccessKey{Owner: "alice", Unrestricted: true})
		requireNoError(t, err)
		time.Sleep(maxLostWrites)
		f.failRecoveryExtentWrites()
		_, revocationErr := callAdmin(f, 0, adminapi.RevokeKey, adminapi.KeyRequest{ID: key.ID})
		f.Crash(f.ListNodes()...)
		f.failReads()
		f.loseAndRecoverMetadata(f.ListNodes()...)
		if revocationErr == nil && !f.Node(0).Control.Map().AccessKeys[key.ID].GetRevoked() {
			t.Error("the recovery undid an acknowledged revocation")
		}
	})
}

func TestErasureCoversTheRowsOfABucketThatARecoveryLost(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `after a complete erasure, the key of the lost bucket remains`})
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithRoles(t, controlRole, controlRole, controlRole, rolesWithoutControl, rolesWithoutControl, rolesWithoutControl)
		const gatewayIndex = 9
		_, err := callAdmin(f, 0, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{
			"extent_max_age": "4s", "epoch_interval": "2s", "collection_interval": "2s", "quarantine_period": "2s", "writer_lease": "6s",
		}})
		requireNoError(t, err)
		time.Sleep(maxLostWrites)
		voters := f.listReplicaHolders(node.ControlStoreDirectory)
		copies := f.copyNodeDisks(voters...)
		lostBucket, err := f.Node(gatewayIndex).Control.CreateBucket(t.Context(), "lost", "alice")
		requireNoError(t, err)
		f.BucketID = lostBucket.Id
		keys := f.putObjects(gatewayIndex, "ERASED-TEXT", 1)
		time.Sleep(maxLostWrites)
		f.crashAndRestore(copies)
		f.Start(f.ListNodes()...)
		time.Sleep(maxLostWrites)
		f.acceptDataLoss(voters...)
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err = client.ReleaseHold(t.Context())
		requireNoError(t, err)
		_, err = callAdmin(f, 0, adminapi.StartErasure, adminapi.Empty{})
		requireNoError(t, err)
		f.WaitUntil(func() error {
			time.Sleep(time.Second)
			status, err := callAdmin(f, 0, adminapi.GetErasure, adminapi.Empty{})
			if err == nil && len(status.Remaining) > 0 {
				err = fmt.Errorf("the erasure is incomplete in %v", status.Remaining)
			}
			return err
		})
		paths, err := clustersearch.FindText(f.Cluster, keys[0])
		requireNoError(t, err)
		if len(paths) > 0 {
			t.Errorf("after a complete erasure, the key of the lost bucket remains in %v", paths)
		}
	})
}
