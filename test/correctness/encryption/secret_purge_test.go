package encryption

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
	"github.com/tristore/tristore/test/filesearch/clustersearch"
)

func TestFirstMasterKeyRemovesClearSecretsFromControl(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, OmitsMasterKey: true})
		active, revoked := f.NewScopedClient().RootKey, f.NewScopedClient().RootKey
		_, err := fixture.CallAdmin(f, 0, adminapi.RevokeKey, adminapi.KeyRequest{ID: revoked.AccessKey})
		fixture.RequireNoError(t, err)
		findSecrets := func() (paths []string) {
			for _, secret := range []string{f.RootKey.SecretKey, active.SecretKey, revoked.SecretKey} {
				found, err := clustersearch.FindText(f.Cluster, secret)
				fixture.RequireNoError(t, err)
				paths = append(paths, found...)
			}
			return paths
		}
		if len(findSecrets()) == 0 {
			t.Fatal("the search finds no secret before the master key")
		}
		f.RotateMasterKey()
		f.WaitUntilMasterKeyActive()
		f.Crash(8) // It stops before its purge.
		time.Sleep(time.Minute)
		f.Start(8)
		time.Sleep(time.Minute)
		if paths := findSecrets(); len(paths) > 0 {
			t.Errorf("the files %q have a secret in clear text", paths)
		}
		f.NewScopedClient().RequireSuccess("PUT", "key", "content")
	})
}
