package node_test

import (
	"encoding/json"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/s3/sigv4"
	"github.com/tristore/tristore/internal/testcluster"
)

func TestInitIssuesOneKeyForAdministrationAndOneForS3(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	file := &config.Cluster{SecurityDirectory: t.TempDir()}
	_, err := file.InitializeSecurity()
	requireNoError(err)
	rootKey, err := file.LoadRootKey()
	requireNoError(err)
	contents, err := os.ReadFile(file.S3KeyPath())
	requireNoError(err)
	var s3Key config.RootKey
	requireNoError(json.Unmarshal(contents, &s3Key))

	synctest.Test(t, func(t *testing.T) {
		c := testcluster.New(t, testcluster.Options{Seed: 1, RootKey: rootKey})
		for key, expected := range map[config.RootKey][2]int{rootKey: {http.StatusOK, http.StatusForbidden}, s3Key: {http.StatusUnauthorized, http.StatusOK}} {
			adminStatus, _ := sendAdminRequest(t, c, key, http.MethodGet, adminapi.PathPrefix+adminapi.ListKeys.Path, "")
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+c.Config.Nodes[0].S3Address+"/"+testcluster.Bucket, nil)
			if err := sigv4.NewSigner(key.AccessKey, key.SecretKey, c.Config.Region).Sign(request, sigv4.UnsignedPayload, time.Now()); err != nil {
				t.Fatal(err)
			}
			response, err := c.NewAdminClient().HTTP.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			_ = response.Body.Close()
			if actual := [2]int{adminStatus, response.StatusCode}; actual != expected {
				t.Errorf("key %s got the admin and S3 statuses %v, expected %v", key.AccessKey, actual, expected)
			}
		}
	})
}
