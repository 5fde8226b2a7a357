package admin_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/destination"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/filesearch/clustersearch"
)

func TestDestinationKeepsItsSecretAndIsNoAccessKey(t *testing.T) {
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	runCluster(t, testcluster.Options{Log: logFile}, func(f *fixture) {
		const secretKey, password = "secret-key-of-the-backup", "password-in-the-url"
		keyCount := len(call(f, adminapi.ListKeys, adminapi.Empty{}).Keys)
		backup := adminapi.Destination{Name: "backup", S3URL: "http://backup:9000", AccessKey: "KEY", Secret: "former"}
		call(f, adminapi.AddDestination, backup)
		backup.Secret = secretKey
		expectError(f, adminapi.AddDestination, backup, "exists")
		backup.Replace = true
		call(f, adminapi.AddDestination, backup)
		webhook := call(f, adminapi.AddDestination, adminapi.Destination{Name: "worker", Owner: "alice", WebhookURL: "http://worker/events"})

		for expected, request := range map[string]adminapi.Destination{
			"does not match":  {Name: "a/b", WebhookURL: "http://worker"},
			"exactly one":     {Name: "new"},
			"malformed":       {Name: "new", WebhookURL: "worker:80"},
			"clear text":      {Name: "new", WebhookURL: "http://user:" + password + "@worker"},
			"only an S3":      {Name: "new", WebhookURL: "http://worker", AccessKey: "KEY"},
			"has a path":      {Name: "new", S3URL: "http://backup/bucket", AccessKey: "KEY", Secret: "s"},
			"secret key has":  {Name: "new", S3URL: "http://backup", AccessKey: "KEY"},
			"deletion delay ": {Name: "new", S3URL: "http://backup", AccessKey: "KEY", Secret: "s", DeletionDelaySeconds: new(1e6)},
		} {
			expectError(f, adminapi.AddDestination, request, expected)
		}
		listed := call(f, adminapi.ListDestinations, adminapi.Empty{}).Destinations
		if len(listed) != 2 || listed[0].Owner != "root" || listed[0].Secret+listed[1].Secret != "" {
			f.t.Errorf("destinations: %+v", listed)
		}
		if actual := len(call(f, adminapi.ListKeys, adminapi.Empty{}).Keys); actual != keyCount {
			f.t.Errorf("%d access keys, expected %d", actual, keyCount)
		}
		expectError(f, adminapi.RotateKey, adminapi.KeyRequest{ID: destination.FormatRowID("worker")}, "not found")
		if _, err := adminapi.ListKeys.Call(f.t.Context(), f.newClient(destination.FormatRowID("worker"), webhook.Secret), adminapi.Empty{}); err == nil {
			f.t.Error("a webhook's secret authenticated an administrator")
		}

		gateway := f.Node(0)
		if _, err := gateway.Control.RefreshMap(f.t.Context()); err != nil {
			f.t.Fatal(err)
		}
		if opened, err := gateway.Destinations.Open("backup", "root"); err != nil || opened.Secret != secretKey {
			f.t.Errorf("Open returned secret %q and error %v", opened.Secret, err)
		}
		if _, err := gateway.Destinations.Open("worker", "root"); err == nil {
			f.t.Error("a destination served the buckets of another owner")
		}
		log, err := os.ReadFile(logFile.Name())
		for _, secret := range []string{secretKey, webhook.Secret, password} {
			if paths, searchErr := clustersearch.FindText(f.Cluster, secret); len(paths) > 0 || searchErr != nil || err != nil || strings.Contains(string(log), secret) {
				f.t.Errorf("secret %q is in the log or in %v (errors %v, %v)", secret, paths, err, searchErr)
			}
		}

		call(f, adminapi.RemoveDestination, adminapi.DestinationRequest{Name: "backup"})
		expectError(f, adminapi.RemoveDestination, adminapi.DestinationRequest{Name: "absent"}, "not found")
		if listed := call(f, adminapi.ListDestinations, adminapi.Empty{}).Destinations; len(listed) != 1 {
			f.t.Errorf("destinations after the removal: %+v", listed)
		}
		backup.Replace = false
		call(f, adminapi.AddDestination, backup)
	})
}
