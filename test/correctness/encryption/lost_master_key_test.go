package encryption

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// The gateway keeps running through the recovery, so it has the only copy of the cluster key, in its memory.
func TestGatewayEncryptsNothingUnderALostMasterKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.NewWithRoles(t, fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.ControlRole, fixture.ControlRole, fixture.ControlRole)
		voters := f.ListNodes()[9:]
		oldKey := f.PutObjects(0, "before", 1)[0]
		time.Sleep(fixture.MaxLostWrites)
		f.WipeIndexDisks(voters...)
		f.WriteMasterKey(nil)
		f.Start(voters...)
		f.RootKey = config.GenerateRootKey()
		client := f.NewRecoveryClient()
		defer client.Close()
		client.ReplacementKey = &clusterpb.AccessKey{Id: f.RootKey.AccessKey, Secret: f.RootKey.SecretKey, Owner: "root", Admin: true}
		_, err := client.Recover(t.Context())
		fixture.RequireNoError(t, err)
		time.Sleep(keyReportDelay)
		requireActiveMasterKey(f, 0)
		_, err = f.Node(0).Store.Put(t.Context(), f.ToAddress("key"), toContent([]byte("content")), object.Metadata{}, object.Conditions{})
		if !errors.Is(err, flow.ErrMasterKeyWrong) {
			t.Errorf("the PUT returned %v, expected ErrMasterKeyWrong", err)
		}
		requireReadable := func(expected bool) {
			t.Helper()
			location, err := fixture.CallAdmin(f, 0, adminapi.LocateObject, adminapi.ObjectRequest{Bucket: testcluster.Bucket, Key: oldKey, Verify: true})
			if err != nil || location.Readable != expected {
				t.Errorf("the verification returned the problems %q and the error %v, expected readable: %t", location.Problems, err, expected)
			}
		}
		f.Kill(f.ListNodes()[:9]...)
		f.Start(f.ListNodes()[:9]...)
		time.Sleep(3 * keyReportDelay)
		requireReadable(false)

		f.WriteMasterKey(f.GetMasterKey()) // A copy is found.
		waitForNewestWriteKey(f, 0)
		requireReadable(true)
		f.RequireKeys(1, f.PutObjects(0, "after", 1), nil)
	})
}

func TestLostMasterKeyIsReportedUntilItsObjectsAreReplaced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.WaitUntilMasterKeyActive()
		f.RequireSuccess("PUT", "first", "content")
		f.RequireSuccess("PUT", "second", "content")
		f.RequireSuccess("POST", "upload?uploads", "")
		time.Sleep(fixture.MaxLostWrites)
		f.WriteMasterKey(nil)
		restartWithEmptyIndexDisks(f)
		f.RootKey = config.GenerateRootKey()
		client := f.NewRecoveryClient()
		defer client.Close()
		client.ReplacementKey = &clusterpb.AccessKey{Id: f.RootKey.AccessKey, Secret: f.RootKey.SecretKey, Owner: "root", Admin: true}
		_, err := client.Recover(t.Context())
		fixture.RequireNoError(t, err)
		f.WaitUntilReady()
		f.WriteMasterKey(encryption.GenerateMasterKey(nil))
		time.Sleep(3 * keyReportDelay)

		requireDamagedKeys := func(expected ...string) []adminapi.ObjectFault {
			t.Helper()
			report, err := fixture.CallAdmin(f, 0, adminapi.ListDamaged, adminapi.Empty{})
			fixture.RequireNoError(t, err)
			var keys []string
			for _, fault := range report.Objects {
				keys = append(keys, fault.Key)
			}
			if isReported := slices.Contains(f.ListFindingIDs(), "MASTER_KEY_LOST"); !slices.Equal(keys, expected) || isReported != (len(expected) > 0) {
				t.Fatalf("the damaged keys are %q and MASTER_KEY_LOST is reported: %t, expected the keys %q", keys, isReported, expected)
			}
			if audit, err := fixture.CallAdmin(f, 0, adminapi.Audit, adminapi.Empty{}); err != nil || !slices.Equal(audit.Undecryptable, report.Objects) {
				t.Fatalf("the audit lists %+v with error %v, expected %+v", audit.Undecryptable, err, report.Objects)
			}
			return report.Objects
		}
		requireDamagedKeys("upload", "first", "second")
		deletionTime := time.Now().Add(-time.Second)
		f.RequireSuccess("PUT", "first", "content")
		f.RequireSuccess("DELETE", "second", "")
		uploadID := requireDamagedKeys("upload")[0].UploadID
		f.RequireSuccess("DELETE", "upload?uploadId="+uploadID, "")
		requireDamagedKeys()
		if outcomes, _, err := f.UndeleteSince(deletionTime); err != nil || len(outcomes) != 1 || !strings.Contains(outcomes[0].Error, "lost master key") {
			t.Errorf("undelete gave the outcomes %+v and error %v, expected a failure that names the lost master key", outcomes, err)
		}
		requireDamagedKeys()
	})
}
