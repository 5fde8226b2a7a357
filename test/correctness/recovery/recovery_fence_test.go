package recovery

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// Only control is lost. It loses the allocation of the gateway's spare extents, which have no files yet. The gateway
// first writes to one between the listing of the drives and the fence, and the intact index commits the row.
func TestPutDuringARecoveryOfControlIsNotLost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.NewWithRoles(t, fixture.ControlRole, fixture.ControlRole, fixture.ControlRole, fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.GatewayRole)
		const gatewayIndex = 18
		time.Sleep(fixture.MaxLostWrites)
		voters := f.ListReplicaHolders(node.ControlStoreDirectory)
		f.WaitForLogWrite()
		f.Kill(gatewayIndex) // A start allocates the spares, as does their refresh every 5 minutes.
		f.Start(gatewayIndex)
		time.Sleep(time.Second)
		f.WipeIndexDisks(voters...)
		f.Start(voters...)
		time.Sleep(time.Minute)

		recoveryResult := make(chan error)
		go func() {
			_, err := f.RecoverMetadata()
			recoveryResult <- err
		}()
		for len(f.ListReplicaHolders(node.ControlStoreDirectory)) == 0 {
			time.Sleep(time.Millisecond)
		}
		const key = "photo"
		status := f.SendRequest(gatewayIndex, http.MethodPut, key, string(fixture.GenerateContent(key))).Status
		fixture.RequireNoError(t, <-recoveryResult)
		if status != http.StatusOK {
			return
		}
		time.Sleep(time.Minute)
		if audit, err := fixture.CallAdmin(f, 0, adminapi.Audit, adminapi.Empty{}); err != nil || audit.DanglingCount > 0 {
			t.Errorf("the audit gave %+v and error %v, expected no dangling entry", audit, err)
		}

		// Short periods only bring the deletion of the files forward.
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err := client.ReleaseHold(t.Context())
		fixture.RequireNoError(t, err)
		_, err = fixture.CallAdmin(f, 0, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{"quarantine_period": "10s", "collection_interval": "2s", "scrub_period": "20s"}})
		fixture.RequireNoError(t, err)
		time.Sleep(3 * time.Minute)
		f.RequireKeys(gatewayIndex+1, []string{key}, nil)
	})
}

// unmountIndexDisks stops voters and gives them empty index directories. mountAgain restarts them with the old ones.
func unmountIndexDisks(f *fixture.Fixture, voters []int) (mountAgain func()) {
	f.Kill(voters...)
	copies := f.CopyNodeDisks(voters...)
	f.WipeIndexDisks(voters...)
	return func() {
		f.Kill(voters...)
		for nodeIndex, disks := range copies {
			f.ReplaceDisks(nodeIndex, testcluster.Disks{Index: disks.Index})
		}
		f.Start(voters...)
		time.Sleep(fixture.MaxLostWrites)
	}
}

func TestRefusedRecoveryFencesNoDrive(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 6})
		time.Sleep(fixture.MaxLostWrites)
		voters := f.ListReplicaHolders(node.ControlStoreDirectory)
		mountAgain := unmountIndexDisks(f, voters)
		f.WriteMasterKey(nil, voters...)
		f.Start(voters...)
		if _, err := f.RecoverMetadata(); err == nil || !strings.Contains(err.Error(), "there is no master-key.json") {
			t.Fatalf("the recovery gave error %v, expected a refusal", err)
		}
		f.WriteMasterKey(f.GetMasterKey())
		mountAgain()
		for _, gatewayIndex := range voters {
			requirePut(f, gatewayIndex)
		}
	})
}

func TestRecoveryReopensTheGroupsThatAnInterruptedOneHasFenced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		hook := &stepHook{text: "restoring the control rows on"}
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 6, Log: hook})
		time.Sleep(fixture.MaxLostWrites)
		voters := f.ListReplicaHolders(node.ControlStoreDirectory)
		mountAgain := unmountIndexDisks(f, voters)
		f.Start(voters...)
		ctx, cancel := context.WithCancel(t.Context())
		hook.onStep = cancel
		client := f.NewRecoveryClient()
		_, err := client.Recover(ctx)
		client.Close()
		if err == nil {
			t.Fatal("the recovery was not interrupted")
		}
		mountAgain()
		f.WaitForCriticalFinding("RECOVERY_UNFINISHED")
		if report, err := f.RecoverMetadata(); err != nil || report.IsHeld {
			t.Fatalf("the second recovery gave %+v and error %v, expected no restoration", report, err)
		}
		for _, gatewayIndex := range voters {
			requirePut(f, gatewayIndex)
		}
	})
}

func requirePut(f *fixture.Fixture, gatewayIndex int) {
	f.T.Helper()
	if status := f.SendRequest(gatewayIndex, http.MethodPut, "photo", string(fixture.GenerateContent("photo"))).Status; status != http.StatusOK {
		f.T.Fatalf("a PUT through node %d gave status %d, expected 200", gatewayIndex, status)
	}
}
