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
	output, err := exec.Command(c.cluster.Executable,
		append([]string{"admin", "--config", c.cluster.Description.ConfigPath, "--json", "keys"}, arguments...)...).Output()
	var key adminapi.AccessKey
	if err == nil {
		err = json.Unmarshal(output, &key)
	}
	if err != nil {
		c.t.Fatalf("admin keys %q: %v: %s", arguments, err, output)
	}
	c.accessKey, c.secretKey = key.ID, key.Secret
	return c
}

func TestAnotherOwnerReachesNothing(t *testing.T) {
	t.Parallel()
	c := newBucket(t)
	c.put("key", "private")
	other := c.runKeyCommand("create", "owner-of-"+c.bucket)
	other.get("key").expectError(403, "AccessDenied")
	other.get("absent").expectError(403, "AccessDenied")
	other.send("PUT", "", "", nil).expectError(409, "BucketAlreadyExists")
	other.bucket = "other-" + c.bucket
	other.send("PUT", "", "", nil).expectStatus(200)
	other.send("PUT", "copy", "", nil, "x-amz-copy-source", c.bucket+"/key").expectError(403, "AccessDenied")
	other.createUpload("copy").sendPart(1, "", "x-amz-copy-source", c.bucket+"/key").expectError(403, "AccessDenied")
	foreignUpload := c.createUpload("key")
	foreignUpload.client = other
	foreignUpload.sendPart(1, "content").expectError(404, "NoSuchUpload")
	other.bucket = ""
	expectEqual(t, other.list("").Buckets, "other-"+c.bucket)
}

func TestScopedKeyIsRotatedAndRevoked(t *testing.T) {
	t.Parallel()
	c := newBucket(t)
	c.putKeys("private")
	scoped := c.runKeyCommand("create", "root", "--scope", "w:"+c.bucket+"/user/")
	rotated := c.runKeyCommand("rotate", scoped.accessKey)
	for _, uploader := range []client{scoped, rotated} {
		uploader.putKeys("user/a")
		uploader.get("user/a").expectError(403, "AccessDenied")
		uploader.send("POST", "", "delete", []byte(formatDeleteRequest("user/a", "private"))).expectStatus(200)
		expectEqual(t, c.list("").Keys, "private")
	}
	c.runKeyCommand("revoke", scoped.accessKey)
	for range c.cluster.Endpoints {
		c.gatewayIndex.Add(1)
		waitUntil(t, "the gateway refuses the revoked key", func() bool {
			return scoped.pinToOneGateway().send("PUT", "user/b", "", nil).status == 403
		})
	}
	rotated.putKeys("user/a")
}

func TestKeyWithoutReadCannotTestETagAndPutOnlyKeyCannotDelete(t *testing.T) {
	t.Parallel()
	c := newBucket(t)
	writer := c.runKeyCommand("create", "root", "--scope", "w:"+c.bucket)
	uploader := c.runKeyCommand("create", "root", "--scope", "p:"+c.bucket)
	etag := uploader.put("key", "content", "If-None-Match", "*")
	u := uploader.createUpload("video")
	u.complete(u.putPart(1, "part")).expectStatus(200)
	for _, refused := range []response{
		writer.send("PUT", "key", "", nil, "If-Match", etag),
		writer.send("DELETE", "key", "", nil, "If-Match", etag),
		uploader.get("key"),
		uploader.send("DELETE", "key", "", nil),
		uploader.send("POST", "", "delete", []byte(formatDeleteRequest("key"))),
		uploader.send("DELETE", "", "cors", nil),
		uploader.send("DELETE", "", "", nil),
	} {
		refused.expectError(403, "AccessDenied")
	}
	writer.send("POST", "", "delete", []byte("<Delete><Object><Key>key</Key><ETag>"+etag+"</ETag></Object></Delete>")).expectStatus(200)
	c.expectContent("key", "content")
}
