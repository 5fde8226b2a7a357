package s3_test

import (
	"testing"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

// useKey returns a client of the same bucket with key, which an admin request has returned with err.
func (c client) useKey(key adminapi.AccessKey, err error) client {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
	c.accessKey, c.secretKey, c.sessionToken = key.ID, key.Secret, ""
	return c
}

// createKey returns a client of the same bucket with a new key of owner, which is unrestricted without scopes.
func (c client) createKey(owner string, scopes ...adminapi.Scope) client {
	c.t.Helper()
	return c.useKey(adminapi.CreateKey.Call(c.t.Context(), c.cluster.admin, adminapi.AccessKey{Owner: owner, Scopes: scopes, Unrestricted: len(scopes) == 0}))
}

func TestAnotherOwnerReachesNothing(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.put("key", "private")
		other := c.createKey("owner-of-" + c.bucket)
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
	})
}

func TestScopedKeyIsRotatedAndRevoked(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.putKeys("private")
		scoped := c.createKey("root", adminapi.Scope{Bucket: c.bucket, Prefix: "user/", Write: true})
		rotated := c.useKey(adminapi.RotateKey.Call(t.Context(), c.cluster.admin, adminapi.KeyRequest{ID: scoped.accessKey}))
		for _, uploader := range []client{scoped, rotated} {
			uploader.putKeys("user/a")
			uploader.get("user/a").expectError(403, "AccessDenied")
			uploader.send("POST", "", "delete", []byte(formatDeleteRequest("user/a", "private"))).expectStatus(200)
			expectEqual(t, c.list("").Keys, "private")
		}
		if _, err := adminapi.RevokeKey.Call(t.Context(), c.cluster.admin, adminapi.KeyRequest{ID: scoped.accessKey}); err != nil {
			t.Fatal(err)
		}
		for range c.cluster.Endpoints {
			c.gatewayIndex.Add(1)
			waitUntil(t, "the gateway refuses the revoked key", func() bool {
				return scoped.pinToOneGateway().send("PUT", "user/b", "", nil).status == 403
			})
		}
		rotated.putKeys("user/a")
	})
}

func TestKeyWithoutReadCannotTestETagAndPutOnlyKeyCannotDelete(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		writer := c.createKey("root", adminapi.Scope{Bucket: c.bucket, Write: true})
		uploader := c.createKey("root", adminapi.Scope{Bucket: c.bucket, Put: true})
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
	})
}
