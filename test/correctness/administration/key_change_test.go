package administration

import (
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/s3/sigv4"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// sendDelayedBody sends the head of a request, calls beforeBody, sends content and returns the status.
func sendDelayedBody(f *fixture.Fixture, method, key, content string, beforeBody func()) int {
	reader, writer := io.Pipe()
	request, err := http.NewRequestWithContext(f.T.Context(), method, "http://"+f.Config.Nodes[0].S3Address+"/"+testcluster.Bucket+"/"+key, reader)
	fixture.RequireNoError(f.T, err)
	fixture.RequireNoError(f.T, sigv4.NewSigner(f.RootKey.AccessKey, f.RootKey.SecretKey, f.Config.Region).Sign(request, sigv4.UnsignedPayload, time.Now()))
	go func() {
		time.Sleep(time.Second)
		beforeBody()
		time.Sleep(5 * time.Second)
		_, err := io.WriteString(writer, content)
		writer.CloseWithError(err)
	}()
	received, err := f.NewHTTPClient().Do(request)
	fixture.RequireNoError(f.T, err)
	defer received.Body.Close()
	return received.StatusCode
}

func TestKeyChangeAppliesToARequestInProgress(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.PutVersions("key", "content")
		for name, changeKey := range map[string]func(id string) (adminapi.AccessKey, error){
			"revocation": func(id string) (adminapi.AccessKey, error) {
				revocation, err := fixture.CallAdmin(f, 0, adminapi.RevokeKey, adminapi.KeyRequest{ID: id})
				return revocation.AccessKey, err
			},
			"narrower scope": func(id string) (adminapi.AccessKey, error) {
				return fixture.CallAdmin(f, 0, adminapi.ScopeKey, adminapi.ScopeRequest{ID: id, Scopes: []adminapi.Scope{{Bucket: testcluster.Bucket, Read: true}}})
			},
		} {
			for method, key := range map[string]string{http.MethodPut: "key", http.MethodPost: "?delete"} {
				client := f.NewScopedClient()
				status := sendDelayedBody(client, method, key, "<Delete><Object><Key>key</Key></Object></Delete>", func() {
					if _, err := changeKey(client.RootKey.AccessKey); err != nil {
						t.Error(err)
					}
				})
				if status != http.StatusForbidden {
					t.Errorf("%s %s returned %d after a %s, expected 403", method, key, status, name)
				}
			}
		}
		f.RequireContents("key", "content")
	})
}

func TestScopedKeyCannotDeleteABucketWithVersioningOrRules(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		scoped := f.NewScopedClient()
		requireRefusal := func() {
			t.Helper()
			if actual := scoped.SendRequest(1, http.MethodDelete, "", ""); actual.Status != http.StatusForbidden {
				t.Fatalf("DeleteBucket returned %d, expected 403", actual.Status)
			}
		}
		f.PutRules("", "<Expiration><Days>1</Days></Expiration>")
		requireRefusal()
		f.RequireSuccess(http.MethodDelete, "?lifecycle", "")
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		requireRefusal()
	})
}
