package admincli

import (
	"encoding/json"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/pki"
)

// selectKey makes the commands use only key. The zero value selects the files of the security directory.
func (c adminCluster) selectKey(key adminapi.AccessKey) {
	c.t.Setenv("TRISTORE_ACCESS_KEY", key.ID)
	c.t.Setenv("TRISTORE_SECRET_KEY", key.Secret)
}

func (c adminCluster) expectSuccess(arguments string) string {
	c.t.Helper()
	output, exitCode := c.runAdmin(strings.Fields(arguments)...)
	if exitCode != 0 {
		c.t.Fatalf("%s: exit status %d, expected 0: %s", arguments, exitCode, output)
	}
	return output
}

func (c adminCluster) createKey(arguments string) (key adminapi.AccessKey) {
	c.t.Helper()
	c.requireSuccess(json.Unmarshal([]byte(c.expectSuccess("--json keys create "+arguments)), &key))
	return key
}

func TestOnlyTheAdminCertificateWeakensProtection(t *testing.T) {
	c := startCluster(t)
	bypassKey := c.createKey("root --bypass-governance")
	plainKey := c.createKey("root")
	guardedCommands := map[string]string{ // With what each prints once the guard has passed.
		"settings quarantine_period=23h":                     "23h",
		"settings erasure_period=20d":                        "20d",
		"settings abandoned_upload_age=1h":                   "1h",
		"settings node_down_timeout=4500ms":                  "4.5s",
		"settings rebuild_delay=14m":                         "14m",
		"erase start":                                        "",
		"remove absent --accept-data-loss":                   "not found",
		"site-lost absent --confirm --accept-data-loss":      "not found",
		"activate absent --restore-certificate":              "not found",
		"keys create root --bypass-governance":               "bypasses governance",
		"keys create root --scope vb:photos":                 "vb:photos/",
		"keys rotate " + bypassKey.ID:                        "bypasses governance",
		"keys scope " + plainKey.ID + " lb:photos":           "lb:photos/",
		"keys revoke X --created-since 2130-01-01T00:00:00Z": "not found",
	}
	c.selectKey(adminapi.AccessKey{ID: c.AccessKey, Secret: c.SecretKey})
	settings := c.expectSuccess("settings")
	for arguments := range guardedCommands {
		if output, exitCode := c.runAdmin(strings.Fields(arguments)...); exitCode != 1 || !strings.Contains(output, "needs the admin certificate") {
			t.Errorf("%s with an access key: exit status %d, expected a refusal: %s", arguments, exitCode, output)
		}
	}
	if actual := c.expectSuccess("settings"); actual != settings {
		t.Errorf("the settings are %s, expected %s", actual, settings)
	}
	c.expectSuccess("settings quarantine_period=2d")
	c.expectSuccess("keys create root --scope vl:photos")

	c.selectKey(adminapi.AccessKey{})
	for arguments, expected := range guardedCommands {
		if output, _ := c.runAdmin(strings.Fields(arguments)...); strings.Contains(output, "admin certificate") || !strings.Contains(output, expected) {
			t.Errorf("%s with the certificate printed %q, expected %q", arguments, output, expected)
		}
	}

	member := c.Config.Nodes[0]
	credentials, err := pki.LoadCredentials(c.Config.SecurityDirectory, member.Name, member.ID())
	c.requireSuccess(err)
	transport, err := c.Config.NewAdminTransport(time.Minute, credentials)
	c.requireSuccess(err)
	client := &adminapi.Client{HTTP: &http.Client{Transport: transport}, URLs: []string{"https://" + member.AdminAddress}}
	if _, err := adminapi.ListKeys.Call(t.Context(), client, adminapi.Empty{}); err == nil || !strings.Contains(err.Error(), "401") {
		t.Errorf("the certificate of a node gave the error %v, expected status 401", err)
	}
}

func TestAdminCertificateRestoresAccessAfterTheRevocationOfAllItsKeys(t *testing.T) {
	c := startCluster(t)
	earlierKey := c.createKey("root")
	c.selectKey(adminapi.AccessKey{ID: c.AccessKey, Secret: c.SecretKey})
	successor := c.createKey("root --admin")
	c.selectKey(successor)
	laterKey := c.createKey("root")
	c.expectSuccess("keys revoke " + c.AccessKey)

	c.selectKey(adminapi.AccessKey{})
	c.expectSuccess("keys revoke " + c.AccessKey + " --created-since " + successor.Created.Format(time.RFC3339Nano))
	c.requireSuccess(os.Remove(c.Config.RootKeyPath()))
	c.selectKey(c.createKey("root --admin"))
	var list adminapi.KeyList
	c.requireSuccess(json.Unmarshal([]byte(c.expectSuccess("--json keys list")), &list))
	for _, key := range list.Keys {
		if expected := key.ID == c.AccessKey || key.ID == successor.ID || key.ID == laterKey.ID; key.Revoked != expected {
			t.Errorf("key %+v has revoked %t, expected %t; the earlier key is %s", key, key.Revoked, expected, earlierKey.ID)
		}
	}
	if len(list.Keys) != 5 {
		t.Errorf("the list has %d keys, expected 5", len(list.Keys))
	}
}
