//go:build processes

package s3_test

import (
	"encoding/json"
	"os/exec"
	"testing"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

// runKeyCommand runs "tristore admin keys", and returns a client of the same bucket with the printed key.
func (c client) runKeyCommand(arguments ...string) client {
	c.t.Helper()
	output, err := exec.Command(c.cluster.executable,
		append([]string{"admin", "--config", c.cluster.ConfigPath, "--json", "keys"}, arguments...)...).Output()
	var key adminapi.AccessKey
	if err == nil {
		err = json.Unmarshal(output, &key)
	}
	if err != nil {
		c.t.Fatalf("admin keys %q: %v: %s", arguments, err, output)
	}
	return c.useKey(key, nil)
}

func TestKeyCommandsCreateRotateAndRevoke(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.putKeys("private")
		other := c.runKeyCommand("create", "owner-of-"+c.bucket)
		other.get("private").expectError(403, "AccessDenied")
		other.bucket = "other-" + c.bucket
		other.send("PUT", "", "", nil).expectStatus(200)

		for access, expected := range map[string][]int{"r": {403, 200, 403}, "w": {200, 403, 204}, "p": {200, 403, 403}, "rw": {200, 200, 204}} {
			c.putKeys("user/a")
			scoped := c.runKeyCommand("create", "root", "--scope", access+":"+c.bucket+"/user/")
			var statuses []int
			for _, method := range []string{"PUT", "GET", "DELETE"} {
				statuses = append(statuses, scoped.send(method, "user/a", "", nil).status)
				scoped.send(method, "private", "", nil).expectError(403, "AccessDenied")
			}
			expectEqual(t, statuses, expected...)
		}

		original := c.runKeyCommand("create", "root")
		rotated := c.runKeyCommand("rotate", original.accessKey)
		c.runKeyCommand("revoke", original.accessKey)
		waitUntil(t, "a gateway refuses the revoked key", func() bool { return original.get("private").status == 403 })
		rotated.expectContent("private", "private")
	})
}
