package recovery

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestRecoveryKeepsAccessKeysAfterARotationOfTheRootKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, OmitsMasterKey: true})
		other, err := fixture.CallAdmin(f, 0, adminapi.CreateKey, adminapi.AccessKey{Owner: "alice", Unrestricted: true})
		fixture.RequireNoError(t, err)
		time.Sleep(fixture.MaxLostWrites)
		oldRoot := adminapi.KeyRequest{ID: f.RootKey.AccessKey}
		rotated, err := fixture.CallAdmin(f, 0, adminapi.RotateKey, oldRoot)
		fixture.RequireNoError(t, err)
		f.WriteRootKey(config.RootKey{AccessKey: rotated.ID, SecretKey: rotated.Secret})
		_, err = fixture.CallAdmin(f, 0, adminapi.RevokeKey, oldRoot)
		fixture.RequireNoError(t, err)
		time.Sleep(fixture.MaxLostWrites)

		report := f.LoseAndRecoverMetadata(f.ListNodes()...)
		keys := f.Node(0).Control.Map().AccessKeys
		if keys[other.ID].GetSecret() != other.Secret || keys[rotated.ID].GetSecret() != rotated.Secret || !keys[oldRoot.ID].GetRevoked() {
			t.Errorf("the access keys are %v and the result is %+v, expected two active keys and a revoked one", keys, report.Control)
		}
	})
}

// The nodes stop before they read the new file, and just after a checkpoint under the previous one.
func TestRecoveryKeepsAccessKeysAfterARestartWithAnotherRootKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, OmitsMasterKey: true})
		rotated, err := fixture.CallAdmin(f, 0, adminapi.RotateKey, adminapi.KeyRequest{ID: f.RootKey.AccessKey})
		fixture.RequireNoError(t, err)
		time.Sleep(fixture.MaxLostWrites)
		f.WriteRootKeyFile(config.GenerateRootKey()) // The leader writes a checkpoint.
		time.Sleep(3 * time.Second)
		f.Kill(f.ListNodes()...)
		f.WriteRootKey(config.RootKey{AccessKey: rotated.ID, SecretKey: rotated.Secret})
		f.Start(f.ListNodes()...)
		time.Sleep(2 * fixture.MaxLostWrites)

		report := f.LoseAndRecoverMetadata(f.ListNodes()...)
		if keys := f.Node(0).Control.Map().AccessKeys; len(keys) != 2 || keys[rotated.ID].GetSecret() != rotated.Secret {
			t.Errorf("the access keys are %v and the result is %+v, expected both root keys", keys, report.Control)
		}
	})
}

func TestRecoveryWithAnotherRootKeyDiscardsNoAccessKeyUnasked(t *testing.T) {
	t.Parallel()
	for name, hasCopy := range map[string]bool{"right file": true, "discard": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, OmitsMasterKey: true})
				time.Sleep(fixture.MaxLostWrites)
				expected := f.RootKey
				f.WipeIndexDisks(f.ListNodes()...)
				f.WriteRootKey(config.GenerateRootKey())
				f.Start(f.ListNodes()...)
				if report, err := f.RecoverMetadata(); err == nil || !strings.Contains(err.Error(), "another root-key.json") {
					t.Fatalf("the recovery gave %+v and error %v, expected a refusal", report.Control, err)
				}
				client := f.NewRecoveryClient()
				defer client.Close()
				if hasCopy {
					f.WriteRootKey(expected)
					time.Sleep(2 * time.Second)
				} else {
					expected = config.GenerateRootKey()
					client.ReplacementKey = &clusterpb.AccessKey{Id: expected.AccessKey, Secret: expected.SecretKey, Owner: node.RootOwner, Admin: true}
				}
				_, err := client.Recover(t.Context())
				fixture.RequireNoError(t, err)
				if keys := f.Node(0).Control.Map().AccessKeys; len(keys) != 1 || keys[expected.AccessKey].GetSecret() != expected.SecretKey {
					t.Errorf("the access keys are %v, expected only %s", keys, expected.AccessKey)
				}
			})
		})
	}
}
