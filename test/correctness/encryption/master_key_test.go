package encryption

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// keyReportDelay covers a reload of the key files, a heartbeat, an activation and its map update.
const keyReportDelay = 5 * time.Second

func addOwnerKey(f *fixture.Fixture) adminapi.AccessKey {
	key, err := fixture.CallAdmin(f, 0, adminapi.CreateKey, adminapi.AccessKey{Owner: "owner", Unrestricted: true})
	fixture.RequireNoError(f.T, err)
	return key
}

// rotateRootKey follows the runbook, and returns the revoked key.
func rotateRootKey(f *fixture.Fixture) config.RootKey {
	revoked := f.RootKey
	key, err := fixture.CallAdmin(f, 0, adminapi.RotateKey, adminapi.KeyRequest{ID: revoked.AccessKey})
	fixture.RequireNoError(f.T, err)
	f.RootKey = config.RootKey{AccessKey: key.ID, SecretKey: key.Secret}
	f.WriteRootKeyFile(f.RootKey)
	_, err = fixture.CallAdmin(f, 0, adminapi.RevokeKey, adminapi.KeyRequest{ID: revoked.AccessKey})
	fixture.RequireNoError(f.T, err)
	return revoked
}

func restartWithEmptyIndexDisks(f *fixture.Fixture) {
	time.Sleep(fixture.MaxLostWrites)
	f.WipeIndexDisks(f.ListNodes()...)
	f.Start(f.ListNodes()...)
}

func requireRecoveredAccessKeys(f *fixture.Fixture, keys ...adminapi.AccessKey) {
	f.T.Helper()
	_, err := f.RecoverMetadata()
	fixture.RequireNoError(f.T, err)
	f.WaitUntilReady()
	for _, key := range append(keys, adminapi.AccessKey{ID: f.RootKey.AccessKey, Secret: f.RootKey.SecretKey}) {
		if actual := f.DecryptSecret(f.Node(0).Control.Map().AccessKeys[key.ID]); actual != key.Secret {
			f.T.Errorf("access key %s has the secret %q, expected %q", key.ID, actual, key.Secret)
		}
	}
}

// requireKeyFinding requires that, after keyReportDelay, the finding names exactly the given nodes.
func requireKeyFinding(f *fixture.Fixture, findingID string, nodeIndexes ...int) {
	f.T.Helper()
	time.Sleep(keyReportDelay)
	status, err := fixture.CallAdmin(f, 0, adminapi.GetStatus, adminapi.Empty{})
	fixture.RequireNoError(f.T, err)
	var actual, expected []string
	for _, finding := range status.Findings {
		for _, affected := range finding.Affected {
			if finding.ID == findingID {
				actual = append(actual, strings.TrimSuffix(strings.Fields(affected)[0], ":"))
			}
		}
	}
	for _, nodeIndex := range nodeIndexes {
		expected = append(expected, f.Config.Nodes[nodeIndex].Name)
	}
	slices.Sort(expected)
	if !slices.Equal(actual, expected) {
		f.T.Fatalf("%s names %v, expected %v; the findings are %+v", findingID, actual, expected, status.Findings)
	}
}

func requireActiveMasterKey(f *fixture.Fixture, expectedID encryption.KeyID) {
	f.T.Helper()
	if actualID := encryption.KeyID(f.Node(0).Control.Map().MasterKey.GetId()); actualID != expectedID {
		f.T.Fatalf("master key %v is active, expected %v", actualID, expectedID)
	}
}

func TestRecoveryAfterKeyRotationsLosesNoAccessKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.WaitUntilMasterKeyActive()
		keys := []adminapi.AccessKey{addOwnerKey(f)}
		f.RotateMasterKey()
		f.WaitUntilMasterKeyActive()
		f.RotateMasterKey(0) // This rotation is incomplete when the metadata is lost.
		rotateRootKey(f)
		f.Shutdown(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		f.WaitUntilReady()
		keys = append(keys, addOwnerKey(f))
		revoked := rotateRootKey(f)
		restartWithEmptyIndexDisks(f)
		f.WriteMasterKey(f.GetMasterKey())
		time.Sleep(keyReportDelay)
		requireRecoveredAccessKeys(f, keys...)
		if !f.Node(0).Control.Map().AccessKeys[revoked.AccessKey].GetRevoked() {
			t.Errorf("the former root key %s is not revoked", revoked.AccessKey)
		}
		f.WaitUntilMasterKeyActive()
	})
}

func TestMasterKeyRotationWaitsForEveryNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.WaitUntilMasterKeyActive()
		formerKey := f.GetMasterKey()
		f.Kill(f.ListSite(2)...)
		f.RotateMasterKey()
		time.Sleep(keyReportDelay)
		requireKeyFinding(f, "MASTER_KEY_PENDING", f.ListSite(2)...)
		f.WriteMasterKey(formerKey, 2)
		f.Start(f.ListSite(2)...)
		f.WaitUntilReady()
		requireKeyFinding(f, "MASTER_KEY_PENDING", 2)
		requireActiveMasterKey(f, formerKey.ID())
		f.WriteMasterKey(f.GetMasterKey())
		requireKeyFinding(f, "MASTER_KEY_PENDING")
		requireActiveMasterKey(f, f.GetMasterKey().ID())

		// An unrelated key replaces nothing, and the running nodes keep the active one.
		f.WriteMasterKey(encryption.GenerateMasterKey(nil))
		requireKeyFinding(f, "KEY_FILE_WRONG", f.ListNodes()...)
		requireActiveMasterKey(f, f.GetMasterKey().ID())
		fixture.RequireNoError(t, f.Node(0).CheckReady())
	})
}

func TestWrongMasterKeyGivesAnErrorAndLosesNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.WaitUntilMasterKeyActive()
		f.Shutdown(f.ListNodes()...)
		f.WriteMasterKey(encryption.GenerateMasterKey(nil))
		f.Start(f.ListNodes()...)
		requireKeyFinding(f, "KEY_FILE_WRONG", f.ListNodes()...)
		requireActiveMasterKey(f, f.GetMasterKey().ID())
		f.Shutdown(f.ListSite(1)...)
		f.WriteMasterKey(nil, f.ListSite(1)...)
		f.Start(f.ListNodes()...)
		requireKeyFinding(f, "KEY_FILE_WRONG", f.ListNodes()...)
		for _, nodeIndex := range f.ListNodes() {
			if err := f.Node(nodeIndex).CheckReady(); !errors.Is(err, encryption.ErrWrongKey) {
				t.Errorf("the readiness of node %d is %v, expected ErrWrongKey", nodeIndex, err)
			}
		}
		key := addOwnerKey(f) // A leader without the master key writes it to the log.
		restartWithEmptyIndexDisks(f)
		if _, err := f.RecoverMetadata(); err == nil || !strings.Contains(err.Error(), f.GetMasterKey().ID().String()) {
			t.Fatalf("the recovery gave error %v, expected one that names master key %v", err, f.GetMasterKey().ID())
		}
		f.WriteMasterKey(f.GetMasterKey())
		time.Sleep(keyReportDelay)
		requireRecoveredAccessKeys(f, key)
	})
}

func TestRecoveryReinstallsNoRevokedRootKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.WaitUntilMasterKeyActive()
		objectKeys := f.PutObjects(0, "photo", 3)
		revoked := rotateRootKey(f)
		f.WriteRootKeyFile(revoked)
		f.WriteMasterKey(nil)
		restartWithEmptyIndexDisks(f)
		f.RootKey = config.GenerateRootKey()
		client := f.NewRecoveryClient()
		defer client.Close()
		client.ReplacementKey = &clusterpb.AccessKey{Id: f.RootKey.AccessKey, Secret: f.RootKey.SecretKey, Owner: "root", Admin: true}
		report, err := client.Recover(t.Context())
		fixture.RequireNoError(t, err)
		f.WaitUntilReady()
		if key := f.Node(0).Control.Map().AccessKeys[revoked.AccessKey]; key != nil || report.Control.LostAccessKeyCount != 2 {
			t.Errorf("the revoked key is {%v} and %d keys were lost, expected none and 2", key, report.Control.LostAccessKeyCount)
		}
		f.RequireEntries("Version:photo0000 Version:photo0001 Version:photo0002")
		requireActiveMasterKey(f, 0)
		if result := f.ReadObjects(0, objectKeys); result.ErrorCount != len(objectKeys) || !slices.Contains(f.ListFindingIDs(), "MASTER_KEY_LOST") {
			t.Errorf("without the master key, reads gave %+v and the findings are %v, expected errors and MASTER_KEY_LOST", result, f.ListFindingIDs())
		}
		// The ring has kept the cluster key, so a copy of the file that is found later still opens the objects.
		f.WriteMasterKey(f.GetMasterKey())
		f.WaitUntilMasterKeyActive()
		requireKeyFinding(f, "MASTER_KEY_LOST")
		f.RequireSuccess(http.MethodGet, objectKeys[0], "")
		f.RequireKeys(0, objectKeys, nil)
	})
}

func TestMasterKeyWaitsForItsClusterVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		version := release.Encryption - 1
		f := fixture.New(t, testcluster.Options{Seed: 1, ModifyEnvironment: func(_ int, environment *node.Environment) {
			environment.Versions = release.Range{Oldest: release.Baseline, Newest: version}
		}})
		key := addOwnerKey(f)
		version = release.Encryption
		for _, nodeIndex := range f.ListNodes() {
			requireActiveMasterKey(f, 0)
			f.Shutdown(nodeIndex)
			f.Start(nodeIndex)
			f.WaitUntilReady()
		}
		f.WaitUntilMasterKeyActive()
		// From now on, the recovery points do not depend on root-key.json.
		time.Sleep(fixture.MaxLostWrites)
		restartWithEmptyIndexDisks(f)
		f.Kill(f.ListNodes()...)
		f.WriteRootKeyFile(config.GenerateRootKey())
		f.Start(f.ListNodes()...)
		requireRecoveredAccessKeys(f, key)
	})
}

func TestNodeWithoutSecretsReportsTheActiveMasterKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.NewWithRoles(t, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.IndexRole, fixture.IndexRole, fixture.IndexRole)
		const indexOnlyNode = 9
		status, err := fixture.CallAdmin(f, indexOnlyNode, adminapi.GetStatus, adminapi.Empty{})
		fixture.RequireNoError(t, err)
		isInactive := slices.ContainsFunc(status.Findings, func(finding adminapi.Finding) bool { return finding.ID == "ENCRYPTION_INACTIVE" })
		if expectedID := f.GetMasterKey().ID().String(); isInactive || status.Recovery.MasterKeyID != expectedID {
			t.Errorf("the status has master key %q and the findings %v, expected %s and active encryption", status.Recovery.MasterKeyID, status.Findings, expectedID)
		}
	})
}

func TestClusterWhoseAccessKeysExceedOneCommandStartsToEncrypt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, OmitsMasterKey: true, MemTableBytes: 8 << 20})
		scopes := slices.Repeat([]*clusterpb.Scope{{Prefix: strings.Repeat("p", 1<<10)}}, 1<<10)
		for i := range 17 {
			fixture.RequireNoError(t, f.Node(0).Control.ChangeMap(t.Context(), func(*cluster.Map) (*clusterpb.MapUpdate, error) {
				return &clusterpb.MapUpdate{AccessKeys: []*clusterpb.AccessKey{{Id: fmt.Sprint("key", i), Secret: "secret", Owner: "owner", Scopes: scopes}}}, nil
			}))
		}
		f.RotateMasterKey()
		for deadline := time.Now().Add(time.Minute); !f.Node(0).Store.CanEncrypt(); time.Sleep(time.Second) {
			if time.Now().After(deadline) {
				t.Fatal("the gateway cannot encrypt a minute after the creation of the master key")
			}
		}
	})
}

func TestStatusShowsANewMasterKeyOnlyOnceItEncrypts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.PutObjects(0, "before", 1)
		previousID := f.GetMasterKey().ID().String()
		f.FailRecoveryExtentWrites()
		nextID := f.RotateMasterKey().ID().String()
		time.Sleep(keyReportDelay)
		recovery := f.GetClusterStatus().Recovery
		if recovery.MasterKeyID != previousID || recovery.NextMasterKeyID != nextID || !slices.Contains(f.ListFindingIDs(), "MASTER_KEY_PENDING") {
			t.Errorf("the status has %+v and the findings %v, expected key %s and MASTER_KEY_PENDING", recovery, f.ListFindingIDs(), previousID)
		}
	})
}
