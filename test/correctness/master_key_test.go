package correctness

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/encryption/keyring"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/testcluster"
)

// keyReportDelay covers a reload of the key files, a heartbeat, an activation and its map update.
const keyReportDelay = 10 * time.Second

func (f *fixture) addOwnerKey() adminapi.AccessKey {
	key, err := callAdmin(f, 0, adminapi.CreateKey, adminapi.AccessKey{Owner: "owner", Unrestricted: true})
	requireNoError(f.t, err)
	return key
}

// rotateRootKey follows the runbook, and returns the revoked key.
func (f *fixture) rotateRootKey() config.RootKey {
	revoked := f.RootKey
	key, err := callAdmin(f, 0, adminapi.RotateKey, adminapi.KeyRequest{ID: revoked.AccessKey})
	requireNoError(f.t, err)
	f.RootKey = config.RootKey{AccessKey: key.ID, SecretKey: key.Secret}
	f.WriteRootKeyFile(f.RootKey)
	_, err = callAdmin(f, 0, adminapi.RevokeKey, adminapi.KeyRequest{ID: revoked.AccessKey})
	requireNoError(f.t, err)
	return revoked
}

func (f *fixture) restartWithEmptyIndexDisks() {
	time.Sleep(maxLostWrites)
	f.WipeIndexDisks(f.ListNodes()...)
	f.Start(f.ListNodes()...)
}

func (f *fixture) requireRecoveredAccessKeys(keys ...adminapi.AccessKey) {
	f.t.Helper()
	_, err := f.recoverMetadata()
	requireNoError(f.t, err)
	f.WaitUntilReady()
	for _, key := range append(keys, adminapi.AccessKey{ID: f.RootKey.AccessKey, Secret: f.RootKey.SecretKey}) {
		f.requireSecret(key)
	}
}

func (f *fixture) requireSecret(key adminapi.AccessKey) {
	f.t.Helper()
	stored := f.Node(0).Control.Map().AccessKeys[key.ID]
	if stored == nil {
		f.t.Fatalf("access key %s is lost", key.ID)
	}
	if actual, err := (&keyring.Cache{GetMasterKey: f.MasterKey}).DecryptSecret(stored); actual != key.Secret {
		f.t.Errorf("access key %s gave the secret %q and error %v, expected %q", key.ID, actual, err, key.Secret)
	}
}

// requireKeyFinding requires that, after keyReportDelay, the finding names exactly the given nodes.
func (f *fixture) requireKeyFinding(findingID string, nodeIndexes ...int) {
	f.t.Helper()
	time.Sleep(keyReportDelay)
	status, err := callAdmin(f, 0, adminapi.GetStatus, adminapi.Empty{})
	requireNoError(f.t, err)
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
		f.t.Fatalf("%s names %v, expected %v; the findings are %+v", findingID, actual, expected, status.Findings)
	}
}

func (f *fixture) requireActiveMasterKey(expectedID encryption.KeyID) {
	f.t.Helper()
	if actualID := encryption.KeyID(f.Node(0).Control.Map().MasterKey.GetId()); actualID != expectedID {
		f.t.Fatalf("master key %v is active, expected %v", actualID, expectedID)
	}
}

func TestRecoveryAfterKeyRotationsLosesNoAccessKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		f.WaitUntilMasterKeyActive()
		keys := []adminapi.AccessKey{f.addOwnerKey()}
		f.RotateMasterKey()
		f.WaitUntilMasterKeyActive()
		f.RotateMasterKey(0) // This rotation is incomplete when the metadata is lost.
		// No master key holds the second root key, with which the nodes restart.
		f.rotateRootKey()
		f.Shutdown(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		f.WaitUntilReady()
		keys = append(keys, f.addOwnerKey())
		revoked := f.rotateRootKey()
		f.restartWithEmptyIndexDisks()
		f.WriteMasterKey(f.GetMasterKey())
		time.Sleep(keyReportDelay)
		f.requireRecoveredAccessKeys(keys...)
		if !f.Node(0).Control.Map().AccessKeys[revoked.AccessKey].GetRevoked() {
			t.Errorf("the former root key %s is not revoked", revoked.AccessKey)
		}
		f.WaitUntilMasterKeyActive()
	})
}

func TestMasterKeyRotationWaitsForEveryNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		f.WaitUntilMasterKeyActive()
		formerKey := f.GetMasterKey()
		f.Kill(f.ListSite(2)...)
		f.RotateMasterKey()
		time.Sleep(keyReportDelay)
		f.requireKeyFinding("MASTER_KEY_PENDING", f.ListSite(2)...)
		f.WriteMasterKey(formerKey, 2)
		f.Start(f.ListSite(2)...)
		f.WaitUntilReady()
		f.requireKeyFinding("MASTER_KEY_PENDING", 2)
		f.requireActiveMasterKey(formerKey.ID())
		f.WriteMasterKey(f.GetMasterKey())
		f.requireKeyFinding("MASTER_KEY_PENDING")
		f.requireActiveMasterKey(f.GetMasterKey().ID())

		// An unrelated key replaces nothing, and the running nodes keep the active one.
		f.WriteMasterKey(encryption.GenerateMasterKey(nil))
		f.requireKeyFinding("KEY_FILE_WRONG", f.ListNodes()...)
		f.requireActiveMasterKey(f.GetMasterKey().ID())
		requireNoError(t, f.Node(0).CheckReady())
	})
}

func TestMasterKeyWaitsForItsClusterVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, OmitsMasterKey: true, ModifyEnvironment: func(_ int, environment *node.Environment) {
			environment.Versions = release.Range{Oldest: release.Baseline, Newest: release.Encryption - 1}
		}})
		key := f.addOwnerKey()
		f.requireKeyFinding("KEY_FILE_WRONG")
		masterKey := f.RotateMasterKey(0)
		f.rotateRootKey()
		controlIndexes := slices.DeleteFunc(f.ListNodes()[1:], func(index int) bool { return !f.Config.Nodes[index].HasRole(config.RoleControl) })
		f.requireKeyFinding("KEY_FILE_WRONG", controlIndexes...)

		// The master key holds the former root key even before it is active.
		f.WriteMasterKey(masterKey)
		f.requireKeyFinding("KEY_FILE_WRONG")
		f.requireActiveMasterKey(0)
		f.restartWithEmptyIndexDisks()
		f.requireRecoveredAccessKeys(key)
	})
}

func TestRecoveryPointIsRewrittenUnderANewKey(t *testing.T) {
	t.Parallel()
	for name, changeKey := range map[string]func(*fixture){
		"first master key": func(f *fixture) {
			f.RotateMasterKey()
			f.WaitUntilMasterKeyActive()
		},
		"root key": func(f *fixture) {
			for _, nodeIndex := range f.ListNodes() {
				f.Shutdown(nodeIndex)
				f.Start(nodeIndex)
				f.WaitUntilReady()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, testcluster.Options{Seed: 1, OmitsMasterKey: true})
				key := f.addOwnerKey()
				time.Sleep(maxLostWrites)
				f.rotateRootKey()
				changeKey(f)
				f.requireKeyFinding("KEY_FILE_WRONG")
				f.restartWithEmptyIndexDisks()
				f.requireRecoveredAccessKeys(key)
			})
		})
	}
}

func TestWrongMasterKeyGivesAnErrorAndLosesNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		f.WaitUntilMasterKeyActive()
		f.Shutdown(f.ListNodes()...)
		f.WriteMasterKey(encryption.GenerateMasterKey(nil))
		f.Start(f.ListNodes()...)
		f.requireKeyFinding("KEY_FILE_WRONG", f.ListNodes()...)
		f.requireActiveMasterKey(f.GetMasterKey().ID())
		f.Shutdown(f.ListSite(1)...)
		f.WriteMasterKey(nil, f.ListSite(1)...)
		f.Start(f.ListNodes()...)
		f.requireKeyFinding("KEY_FILE_WRONG", f.ListNodes()...)
		for _, nodeIndex := range f.ListNodes() {
			if err := f.Node(nodeIndex).CheckReady(); !errors.Is(err, encryption.ErrWrongKey) {
				t.Errorf("the readiness of node %d is %v, expected ErrWrongKey", nodeIndex, err)
			}
		}
		key := f.addOwnerKey() // A leader without the master key writes it to the log.
		f.restartWithEmptyIndexDisks()
		if _, err := f.recoverMetadata(); err == nil || !strings.Contains(err.Error(), f.GetMasterKey().ID().String()) {
			t.Fatalf("the recovery gave error %v, expected one that names master key %v", err, f.GetMasterKey().ID())
		}
		f.WriteMasterKey(f.GetMasterKey())
		time.Sleep(keyReportDelay)
		f.requireRecoveredAccessKeys(key)
	})
}

func TestWrongRootKeyGivesAnErrorAndLosesNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, OmitsMasterKey: true})
		key := f.addOwnerKey()
		f.WriteRootKeyFile(config.GenerateRootKey())
		f.restartWithEmptyIndexDisks()
		if _, err := f.recoverMetadata(); err == nil || !strings.Contains(err.Error(), "root-key.json") {
			t.Fatalf("the recovery gave error %v, expected one that names root-key.json", err)
		}
		f.WriteRootKeyFile(f.RootKey)
		time.Sleep(keyReportDelay)
		f.requireRecoveredAccessKeys(key)
	})
}

func TestRecoveryReinstallsNoRevokedRootKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		f.WaitUntilMasterKeyActive()
		objectKeys := f.putObjects(0, "photo", 3)
		revoked := f.rotateRootKey()
		f.WriteRootKeyFile(revoked)
		f.WriteMasterKey(nil)
		f.restartWithEmptyIndexDisks()
		f.RootKey = config.GenerateRootKey()
		client := f.NewRecoveryClient()
		defer client.Close()
		client.ReplacementKey = &clusterpb.AccessKey{Id: f.RootKey.AccessKey, Secret: f.RootKey.SecretKey, Owner: "root", Admin: true}
		report, err := client.Recover(t.Context())
		requireNoError(t, err)
		f.WaitUntilReady()
		if key := f.Node(0).Control.Map().AccessKeys[revoked.AccessKey]; key != nil || report.Control.LostAccessKeyCount != 2 {
			t.Errorf("the revoked key is {%v} and %d keys were lost, expected none and 2", key, report.Control.LostAccessKeyCount)
		}
		f.requireEntries("Version:photo0000 Version:photo0001 Version:photo0002")
		f.requireActiveMasterKey(0)
		if result := f.readObjects(0, objectKeys); result.ErrorCount != len(objectKeys) || !slices.Contains(f.listFindingIDs(), "MASTER_KEY_LOST") {
			t.Errorf("without the master key, reads gave %+v and the findings are %v, expected errors and MASTER_KEY_LOST", result, f.listFindingIDs())
		}
		// The ring has kept the cluster key, so a copy of the file that is found later still opens the objects.
		f.WriteMasterKey(f.GetMasterKey())
		f.WaitUntilMasterKeyActive()
		f.requireKeyFinding("MASTER_KEY_LOST")
		f.requireSuccess(http.MethodGet, objectKeys[0], "")
		f.requireKeys(0, objectKeys, nil)
	})
}
