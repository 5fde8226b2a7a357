package correctness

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
)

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

// unmountIndexDisks stops voters and gives them empty index directories. mountAgain restarts them with the old ones.
func (f *fixture) unmountIndexDisks(voters []int) (mountAgain func()) {
	f.Kill(voters...)
	copies := f.copyNodeDisks(voters...)
	f.WipeIndexDisks(voters...)
	return func() {
		f.Kill(voters...)
		for nodeIndex, disks := range copies {
			f.ReplaceDisks(nodeIndex, testcluster.Disks{Index: disks.Index})
		}
		f.Start(voters...)
		time.Sleep(maxLostWrites)
	}
}

func TestRefusedRecoveryFencesNoDrive(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 6})
		time.Sleep(maxLostWrites)
		voters := f.listReplicaHolders(node.ControlStoreDirectory)
		mountAgain := f.unmountIndexDisks(voters)
		f.WriteMasterKey(nil, voters...)
		f.Start(voters...)
		if _, err := f.recoverMetadata(); err == nil || !strings.Contains(err.Error(), "there is no master-key.json") {
			t.Fatalf("the recovery gave error %v, expected a refusal", err)
		}
		f.WriteMasterKey(f.GetMasterKey())
		mountAgain()
		for _, gatewayIndex := range voters {
			f.requirePut(gatewayIndex)
		}
	})
}

func TestRecoveryReopensTheGroupsThatAnInterruptedOneHasFenced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		hook := &stepHook{text: "restoring the control rows on"}
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 6, Log: hook})
		time.Sleep(maxLostWrites)
		voters := f.listReplicaHolders(node.ControlStoreDirectory)
		mountAgain := f.unmountIndexDisks(voters)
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
		f.waitForCriticalFinding("RECOVERY_UNFINISHED")
		if report, err := f.recoverMetadata(); err != nil || report.IsHeld {
			t.Fatalf("the second recovery gave %+v and error %v, expected no restoration", report, err)
		}
		for _, gatewayIndex := range voters {
			f.requirePut(gatewayIndex)
		}
	})
}

func (f *fixture) requirePut(gatewayIndex int) {
	f.t.Helper()
	if status := f.sendRequest(gatewayIndex, http.MethodPut, "photo", string(generateContent("photo"))).status; status != http.StatusOK {
		f.t.Fatalf("a PUT through node %d gave status %d, expected 200", gatewayIndex, status)
	}
}
