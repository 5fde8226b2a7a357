package s3_test

import (
	"net/http"
	"testing"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

// repeatOnEveryGateway calls test with a client of each gateway. A request that needs control updates the map of only that gateway.
func (c client) repeatOnEveryGateway(test func(pinned client)) {
	for range c.cluster.Endpoints {
		c.gatewayIndex.Add(1)
		test(c.pinToOneGateway())
	}
}

func (c client) refreshMaps() {
	c.repeatOnEveryGateway(func(pinned client) { pinned.send("HEAD", "", "", nil).expectStatus(200) })
}

func TestAddedRightsWorkAtOnceInEveryCheck(t *testing.T) {
	runWithBucket(t, func(t *testing.T, owner client) {
		owner.enableObjectLock()
		etag := owner.put("b", "content")
		retention := []string{modeHeader, "GOVERNANCE", untilHeader, earlyDate}
		for _, test := range []struct {
			initial, added statement
			send           func(c client) response
			expectedStatus int
		}{
			{statement{"Allow", "s3:PutObject", "/*"}, statement{"Allow", "s3:GetObject", "/*"},
				func(c client) response { return c.send("PUT", "a", "", nil, "x-amz-copy-source", c.bucket+"/b") }, 200},
			{statement{"Allow", "s3:PutObject", "/*"}, statement{"Allow", "s3:GetObject", "/*"},
				func(c client) response { return c.send("PUT", "b", "", []byte("content"), "If-Match", etag) }, 200},
			{statement{"Allow", "s3:PutObject", "/*"}, statement{"Allow", "s3:PutObjectRetention", "/*"},
				func(c client) response { return c.send("PUT", "a", "", nil, retention...) }, 200},
			{statement{"Allow", "s3:PutObject", "/*"}, statement{"Allow", "s3:PutObjectTagging", "/*"},
				func(c client) response { return c.send("PUT", "a", "", nil, "x-amz-tagging", "a=b") }, 200},
			{statement{"Allow", "s3:GetObject", "/*"}, statement{"Allow", "s3:ListBucket", ""},
				func(c client) response { return c.get("absent") }, 404},
			{statement{"Allow", "s3:GetObject", "/*"}, statement{"Allow", "s3:CreateBucket", ""},
				func(c client) response { return c.send("PUT", "", "", nil) }, 200},
			{statement{"Allow", "s3:DeleteObject", "/a"}, statement{"Allow", "s3:DeleteObject", "/c"},
				func(c client) response { return c.deleteEntry("<Key>c</Key>") }, 200},
		} {
			c := owner.createKeyWithPolicy("root", test.initial)
			owner.refreshMaps()
			request := adminapi.ScopeRequest{ID: c.accessKey, Policy: c.formatPolicy("", test.initial, test.added)}
			if _, err := adminapi.ScopeKey.Call(t.Context(), c.cluster.admin, request); err != nil {
				t.Fatal(err)
			}
			c.repeatOnEveryGateway(func(pinned client) {
				if actual := test.send(pinned); actual.status != test.expectedStatus {
					t.Errorf("status %d just after %v was added, expected %d", actual.status, test.added, test.expectedStatus)
				}
			})
		}
	})
}

// deleteEntry sends DeleteObjects with one Object, and returns status 403 if the response refuses that.
func (c client) deleteEntry(fields string) response {
	body := "<Delete><Object>" + fields + "</Object></Delete>"
	result := c.send("POST", "", "delete", []byte(body), "Content-MD5", computeContentMD5(body))
	var outcome struct{ Error []struct{ Code string } }
	if result.decode(&outcome); len(outcome.Error) > 0 && outcome.Error[0].Code == "AccessDenied" {
		result.status = http.StatusForbidden
	}
	return result
}

func TestExpectedOwnerAppliesToABucketThatHasTakenTheName(t *testing.T) {
	runWithBucket(t, func(t *testing.T, source client) {
		source.put("private", "content")
		c := source.newBucket()
		other := c.createKey("owner-of-" + c.bucket).pinToOneGateway()
		c.refreshMaps()
		c.pinToOneGateway().send("DELETE", "", "", nil).expectStatus(204)
		other.send("PUT", "", "", nil).expectStatus(200)
		other.putPolicy("arn:aws:iam::root:root", statement{"Allow", "s3:PutObject", "/*"})
		c.repeatOnEveryGateway(func(pinned client) {
			pinned.send("PUT", "copy", "", nil, "x-amz-copy-source", source.bucket+"/private", "x-amz-expected-bucket-owner", "root").expectError(403, "AccessDenied")
		})
	})
}

func TestSessionIssuedAfterARevocationIsValid(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		backend, allowAll := c.createKey("root"), statement{"Allow", "s3:*", "/*"}
		role := c.putRole(adminapi.Trust{AccessKeys: []string{backend.accessKey}}, allowAll)
		for issuerID, issueSession := range map[string]func(client) client{
			role:              func(caller client) client { return caller.assumeRole(role, "ann") },
			backend.accessKey: func(caller client) client { return caller.federate("ann", c.formatPolicy("", allowAll)) },
		} {
			c.refreshMaps()
			if _, err := adminapi.RevokeSessions.Call(t.Context(), c.cluster.admin, adminapi.SessionRequest{ID: issuerID}); err != nil {
				t.Fatal(err)
			}
			var sessions []client
			backend.repeatOnEveryGateway(func(pinned client) { sessions = append(sessions, issueSession(pinned)) })
			c.refreshMaps()
			for _, session := range sessions {
				session.putKeys("key")
			}
		}
	})
}

func TestNullVersionOfAnUnversionedBucketEscapesNoDeny(t *testing.T) {
	runWithBucket(t, func(t *testing.T, owner client) {
		owner.put("key", "content")
		allowAll := statement{"Allow", "s3:*", "/*"}
		for _, c := range []client{
			owner.createKeyWithPolicy("root", allowAll, statement{"Deny", "s3:DeleteObject", "/*"}),
			owner.createKey("root", adminapi.Scope{Bucket: owner.bucket, Read: true, DeleteVersions: true}),
		} {
			c.send("DELETE", "key", "versionId=null", nil).expectError(403, "AccessDenied")
			c.deleteEntry("<Key>key</Key><VersionId>null</VersionId>").expectStatus(403)
		}
		c := owner.createKeyWithPolicy("root", allowAll, statement{"Deny", "s3:GetObject", "/*"}, statement{"Deny", "s3:DeleteObjectTagging", "/*"})
		c.send("GET", "key", "versionId=null", nil).expectError(403, "AccessDenied")
		c.send("PUT", "copy", "", nil, "x-amz-copy-source", c.bucket+"/key?versionId=null").expectError(403, "AccessDenied")
		c.send("DELETE", "key", "tagging&versionId=null", nil).expectError(403, "AccessDenied")
		owner.expectContent("key", "content")

		c = owner.createKeyWithPolicy("root", allowAll, statement{"Deny", "s3:DeleteObject", "/*"})
		owner.refreshMaps()
		owner.enableVersioning()
		c.send("DELETE", "key", "versionId=null", nil).expectStatus(204)
	})
}
