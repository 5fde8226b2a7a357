package admin_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/testcluster"
)

func (f *fixture) postText(path, body string) (status int, text string) {
	request, err := http.NewRequest(http.MethodPost, f.client.URLs[0]+adminapi.PathPrefix+path, strings.NewReader(body))
	if err != nil {
		f.t.Fatal(err)
	}
	request.SetBasicAuth(f.client.AccessKey, f.client.SecretKey)
	response, err := f.client.HTTP.Do(request)
	if err != nil {
		f.t.Fatal(err)
	}
	defer response.Body.Close()
	contents, err := io.ReadAll(response.Body)
	if err != nil {
		f.t.Fatal(err)
	}
	return response.StatusCode, string(contents)
}

func TestMissingOrMisspelledFieldNeverWidensAccess(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		key := call(f, adminapi.CreateKey, adminapi.AccessKey{Owner: "root", Scopes: []adminapi.Scope{{Bucket: "photos", Prefix: "2027/", Read: true}}})
		expectedKeys := call(f, adminapi.ListKeys, adminapi.Empty{})
		for path, subject := range map[string]string{"keys": `{"owner": "root"`, "keys/scope": `{"access_key": "` + key.ID + `"`} {
			for _, suffix := range []string{
				`}`,
				`, "scopes": null}`,
				`, "scopes": []}`,
				`, "scopes": [null]}`,
				`, "scope": [{"bucket": "photos", "prefix": "a", "read": true}]}`,
				`, "scopes": [{"prefix": "a", "read": true}]}`,
				`, "scopes": [{"bucket": "", "prefix": "a", "read": true}]}`,
				`, "scopes": [{"bucket": "photos", "read": true}]}`,
				`, "scopes": [{"bucket": "photos", "prefix": null, "read": true}]}`,
				`, "scopes": [{"bucket": "photos", "prefix": "", "prefx": "a", "read": true}]}`,
				`, "scopes": [{"bucket": "photos", "prefix": "a", "read": true}], "unrestricted": true}`,
				`, "unrestricted": true} {"scopes": []}`,
			} {
				if status, text := f.postText(path, subject+suffix); status != http.StatusBadRequest {
					f.t.Errorf("POST %s with %s: status %d (%s), expected 400", path, subject+suffix, status, text)
				}
			}
		}
		if status, text := f.postText("keys/rotate?scope=r:photos", `{"access_key": "`+key.ID+`"}`); status != http.StatusBadRequest {
			f.t.Errorf("POST with a query: status %d (%s), expected 400", status, text)
		}
		if actualKeys := call(f, adminapi.ListKeys, adminapi.Empty{}); !reflect.DeepEqual(actualKeys, expectedKeys) {
			f.t.Errorf("the keys are %+v, expected %+v", actualKeys, expectedKeys)
		}

		allBuckets := []adminapi.Scope{{Bucket: adminapi.AllBuckets, Read: true}}
		changed := call(f, adminapi.ScopeKey, adminapi.ScopeRequest{ID: key.ID, Scopes: allBuckets})
		if changed.Unrestricted || !reflect.DeepEqual(changed.Scopes, allBuckets) {
			f.t.Errorf("the key is %+v, expected the scopes %+v", changed, allBuckets)
		}
		changed = call(f, adminapi.ScopeKey, adminapi.ScopeRequest{ID: key.ID, Unrestricted: true})
		if !changed.Unrestricted || len(changed.Scopes) != 0 {
			f.t.Errorf("the key is %+v, expected no scopes", changed)
		}
	})
}

func TestFailedSignInsAreLoggedWithoutSecrets(t *testing.T) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	runCluster(t, testcluster.Options{Log: log}, func(f *fixture) {
		user := call(f, adminapi.CreateKey, adminapi.AccessKey{Owner: "alice", Unrestricted: true})
		for expected, client := range map[string]*adminapi.Client{
			`access_key="" reason="unknown access key"`:        f.newClient(f.RootKey.SecretKey, f.RootKey.AccessKey),
			f.RootKey.AccessKey + ` reason="wrong secret key"`: f.newClient(f.RootKey.AccessKey, user.Secret),
			user.ID + ` reason="not an administrator's key"`:   f.newClient(user.ID, user.Secret),
		} {
			f.client = client
			expectError(f, adminapi.ListKeys, adminapi.Empty{}, "401")
			text := readFile(f.t, log.Name())
			if !strings.Contains(text, expected) {
				f.t.Errorf("the log lacks %s", expected)
			}
			if strings.Contains(text, user.Secret) || strings.Contains(text, f.RootKey.SecretKey) {
				f.t.Error("the log has a secret key")
			}
		}
	})
}

func TestScopeOfAnotherOwnersBucketIsRefused(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		const expected = `bucket "photos" of owner "root", which a key of owner "alice" cannot access`
		foreign := []adminapi.Scope{{Bucket: testcluster.Bucket, Read: true}}
		expectError(f, adminapi.CreateKey, adminapi.AccessKey{Owner: "alice", Scopes: foreign}, expected)
		key := call(f, adminapi.CreateKey, adminapi.AccessKey{Owner: "alice", Scopes: []adminapi.Scope{{Bucket: "future", Read: true}}})
		expectError(f, adminapi.ScopeKey, adminapi.ScopeRequest{ID: key.ID, Scopes: foreign}, expected)
	})
}

func TestReadOnlyAdministratorReadsAndChangesNothing(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		expectError(f, adminapi.CreateKey, adminapi.AccessKey{Owner: "root", ReadOnlyAdmin: true, Admin: true}, "no other right")
		created := call(f, adminapi.CreateKey, adminapi.AccessKey{Owner: "root", ReadOnlyAdmin: true})
		key := call(f, adminapi.RotateKey, adminapi.KeyRequest{ID: created.ID})
		expectError(f, adminapi.ScopeKey, adminapi.ScopeRequest{ID: key.ID, Unrestricted: true}, "no other right")
		expectError(f, adminapi.RevokeKey, adminapi.KeyRequest{ID: f.RootKey.AccessKey}, "last administrator")

		f.client = f.newClient(key.ID, key.Secret)
		call(f, adminapi.GetStatus, adminapi.Empty{})
		call(f, adminapi.CheckStop, adminapi.TargetRequest{Targets: f.listNames(0)})
		expectError(f, adminapi.Audit, adminapi.Empty{}, "read-only")
		for _, path := range []string{
			"ranges/split", "settings", "maintenance", "drain", "activate", "remove", "site-lost", "scrub", "keys", "keys/rotate", "keys/revoke", "keys/scope",
			"../../debug/pprof/heap",
		} {
			if status, text := f.postText(path, "{}"); status != http.StatusForbidden {
				t.Errorf("POST %s: status %d with %.200q, expected 403", path, status, text)
			}
		}
		f.RootKey.AccessKey = key.ID
		f.RootKey.SecretKey = key.Secret
		if response := f.NewS3Client(0).Get("key-0"); response.Status != http.StatusForbidden {
			t.Errorf("the S3 request returned %+v, expected status 403", response)
		}
	})
}

func TestRevocationReleasesTheSpaceOfScopes(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		scope := adminapi.Scope{Bucket: strings.Repeat("b", 1024), Prefix: strings.Repeat("p", 1024), Read: true}
		request := adminapi.AccessKey{Owner: "root", Scopes: slices.Repeat([]adminapi.Scope{scope}, 100)}
		var key adminapi.AccessKey
		for range 102 {
			key = call(f, adminapi.CreateKey, request)
		}
		expectError(f, adminapi.CreateKey, request, "the scopes of all access keys")
		if revoked := call(f, adminapi.RevokeKey, adminapi.KeyRequest{ID: key.ID}); revoked.Unrestricted {
			f.t.Errorf("the revoked key is described as unrestricted")
		}
		call(f, adminapi.CreateKey, request)
	})
}
