package s3_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

const (
	modeHeader   = "x-amz-object-lock-mode"
	untilHeader  = "x-amz-object-lock-retain-until-date"
	holdHeader   = "x-amz-object-lock-legal-hold"
	bypassHeader = "x-amz-bypass-governance-retention"

	earlyDate = "2130-01-01T00:00:00Z"
	lateDate  = "2131-01-01T00:00:00Z"
)

func formatLockConfiguration(defaultRetention string) []byte {
	if defaultRetention != "" {
		defaultRetention = "<Rule><DefaultRetention>" + defaultRetention + "</DefaultRetention></Rule>"
	}
	return []byte("<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>" + defaultRetention + "</ObjectLockConfiguration>")
}

func (c client) enableObjectLock() client {
	c.enableVersioning()
	c.send("PUT", "", "object-lock", formatLockConfiguration("")).expectStatus(200)
	return c
}

// putVersion stores a version of key, and returns the query that selects it.
func (c client) putVersion(key string, headers ...string) string {
	c.t.Helper()
	return "versionId=" + c.send("PUT", key, "", []byte(key), headers...).expectStatus(200).getVersionID()
}

func (c client) putRetention(key, mode, date string, headers ...string) response {
	document := fmt.Sprintf("<Retention><Mode>%s</Mode><RetainUntilDate>%s</RetainUntilDate></Retention>", mode, date)
	return c.send("PUT", key, "retention", []byte(document), headers...)
}

func (c client) putLegalHold(key, status string) response {
	return c.send("PUT", key, "legal-hold", []byte("<LegalHold><Status>"+status+"</Status></LegalHold>"))
}

func (r response) expectDenial(messagePart string) {
	r.t.Helper()
	if r.expectError(403, "AccessDenied"); !strings.Contains(string(r.body), messagePart) {
		r.t.Fatalf("%s: body %s, expected %q", r.description, r.body, messagePart)
	}
}

func TestComplianceRetentionIsOnlyExtended(t *testing.T) {
	runWithBucket(t, func(_ *testing.T, c client) {
		c = c.enableObjectLock().useKey(adminapi.CreateKey.Call(c.t.Context(), c.cluster.admin, adminapi.AccessKey{Owner: "root", Unrestricted: true, BypassGovernance: true}))
		version := c.putVersion("key", modeHeader, "COMPLIANCE", untilHeader, earlyDate)
		c.putRetention("key", "COMPLIANCE", lateDate).expectStatus(200)
		for _, refused := range []response{
			c.putRetention("key", "COMPLIANCE", earlyDate, bypassHeader, "true"),
			c.putRetention("key", "GOVERNANCE", lateDate, bypassHeader, "true"),
			c.send("PUT", "key", "retention", []byte("<Retention/>"), bypassHeader, "true"),
			c.send("DELETE", "key", version, nil, bypassHeader, "true"),
		} {
			refused.expectDenial("protects the version")
		}
		c.put("key", "next")
		c.send("DELETE", "key", "", nil).expectHeader("x-amz-delete-marker", "true")
		c.send("DELETE", "key", version, nil).expectDenial("protects the version")
		c.send("PUT", "", "versioning", []byte(strings.Replace(versioningEnabled, "Enabled", "Suspended", 1))).expectError(409, "InvalidBucketState")
		c.send("DELETE", "", "", nil).expectError(409, "BucketNotEmpty")
		c.send("GET", "key", version, nil).expectBody("key").expectHeader(modeHeader, "COMPLIANCE").expectHeader(untilHeader, lateDate)
	})
}

func TestOnlyAKeyWithTheRightBypassesGovernance(t *testing.T) {
	runWithBucket(t, func(_ *testing.T, c client) {
		root := c.enableObjectLock()
		purger := root.createKey("root", adminapi.Scope{Bucket: root.bucket, Prefix: "user/", DeleteVersions: true})
		bypasser := root.createKey("root", adminapi.Scope{Bucket: root.bucket, DeleteVersions: true, Lock: true},
			adminapi.Scope{Bucket: root.bucket, Prefix: "user/", DeleteVersions: true, Lock: true, BypassGovernance: true})
		version := root.putVersion("user/a", modeHeader, "GOVERNANCE", untilHeader, lateDate, holdHeader, "ON")
		otherVersion := root.putVersion("other", modeHeader, "GOVERNANCE", untilHeader, lateDate)
		bypasser.send("DELETE", "user/a", version, nil, bypassHeader, "true").expectDenial("legal hold")
		purger.putLegalHold("user/a", "OFF").expectDenial("No scope")
		bypasser.putLegalHold("user/a", "OFF").expectStatus(200)
		for _, c := range []client{root, purger} {
			c.send("DELETE", "user/a", version, nil, bypassHeader, "true").expectDenial("no right to bypass")
		}
		root.putRetention("user/a", "GOVERNANCE", earlyDate, bypassHeader, "true").expectDenial("no right to bypass")
		bypasser.send("DELETE", "other", otherVersion, nil, bypassHeader, "true").expectDenial("no right to bypass")
		bypasser.send("DELETE", "user/a", version, nil).expectDenial("protects the version")
		bypasser.putRetention("user/a", "GOVERNANCE", earlyDate, bypassHeader, "true").expectStatus(200)
		bypasser.send("DELETE", "user/a", version, nil, bypassHeader, "true").expectStatus(204)
		root.send("GET", "user/a", version, nil).expectError(404, "NoSuchVersion")

		purger.send("DELETE", "other", root.putVersion("other"), nil).expectDenial("No scope")
		version = root.putVersion("user/b")
		purger.send("DELETE", "user/b", "", nil).expectDenial("No scope")
		purger.send("DELETE", "user/b", version, nil, bypassHeader, "true").expectStatus(204)
		root.expectAbsent("user/b")
	})
}

func TestOnlyAKeyWithTheRightLocks(t *testing.T) {
	runWithBucket(t, func(_ *testing.T, c client) {
		c = c.enableObjectLock()
		writer := c.createKey("root", adminapi.Scope{Bucket: c.bucket, Read: true, Write: true, DeleteVersions: true})
		writer.put("key", "content")
		writer.send("PUT", "key", "", nil, modeHeader, "COMPLIANCE", untilHeader, lateDate).expectDenial("right to lock")
		writer.send("POST", "key", "uploads", nil, holdHeader, "ON").expectDenial("right to lock")
		writer.putRetention("key", "COMPLIANCE", lateDate).expectDenial("No scope")
		writer.send("PUT", "", "object-lock", formatLockConfiguration("")).expectDenial("without scopes")
		c.send("GET", "key", "retention", nil).expectError(404, "NoSuchObjectLockConfiguration")
		c.send("GET", "key", "legal-hold", nil).expectError(404, "NoSuchObjectLockConfiguration")
	})
}

func TestEveryNewVersionGetsTheDefaultRetention(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c = c.enableVersioning()
		earlierVersion := c.putVersion("earlier")
		upload := c.createUpload("multipart")
		part := upload.putPart(1, "part")
		c.send("PUT", "", "object-lock", formatLockConfiguration("<Mode>GOVERNANCE</Mode><Days>30</Days>")).expectStatus(200)
		c.put("put", "content", holdHeader, "ON")
		c.put("source", "content", modeHeader, "COMPLIANCE", untilHeader, lateDate, holdHeader, "ON")
		c.put("copy", "", "x-amz-copy-source", c.bucket+"/source")
		c.put("earlier", "", "x-amz-copy-source", c.bucket+"/earlier", "x-amz-metadata-directive", "REPLACE")
		upload.complete(part).expectStatus(200)
		for key, expectedHold := range map[string]string{"put": "ON", "copy": "", "earlier": "", "multipart": ""} {
			result := c.get(key).expectHeader(modeHeader, "GOVERNANCE").expectHeader(holdHeader, expectedHold)
			until, _ := time.Parse(time.RFC3339, result.header.Get(untilHeader))
			modified, _ := time.Parse(time.RFC1123, result.header.Get("Last-Modified"))
			if expected := modified.AddDate(0, 0, 30); !until.Truncate(time.Second).Equal(expected) {
				t.Errorf("key %q is retained until %v, expected %v", key, until, expected)
			}
		}
		c.get("source").expectHeader(modeHeader, "COMPLIANCE").expectHeader(untilHeader, lateDate)
		c.send("DELETE", "earlier", earlierVersion, nil).expectStatus(204)
		marker := c.send("DELETE", "copy", "", nil).getVersionID()
		c.send("DELETE", "copy", "versionId="+marker, nil).expectStatus(204)

		c.send("PUT", "", "object-lock", formatLockConfiguration("")).expectStatus(200)
		c.send("DELETE", "later", c.putVersion("later"), nil).expectStatus(204)
		c.get("copy").expectHeader(modeHeader, "GOVERNANCE")
	})
}

func TestCreateBucketEnablesObjectLockOnlyOnANewBucket(t *testing.T) {
	runWithBucket(t, func(_ *testing.T, c client) {
		c.send("PUT", "", "", nil, "x-amz-bucket-object-lock-enabled", "true").expectError(409, "BucketAlreadyOwnedByYou")
		c.send("PUT", "", "object-lock", formatLockConfiguration("")).expectError(409, "InvalidBucketState")
		c.send("PUT", "key", "", nil, holdHeader, "ON").expectError(400, "InvalidRequest")
		c.expectAbsent("key")
		c.bucket += "-locked"
		for range 2 {
			c.send("PUT", "", "", nil, "x-amz-bucket-object-lock-enabled", "true").expectStatus(200)
			c.send("DELETE", "key", c.putVersion("key", holdHeader, "ON"), nil).expectDenial("protects the version")
		}
	})
}

func TestMalformedLocksAreRefused(t *testing.T) {
	runWithBucket(t, func(_ *testing.T, c client) {
		c = c.enableObjectLock()
		for _, headers := range [][]string{
			{modeHeader, "GOVERNANCE"},
			{untilHeader, lateDate},
			{modeHeader, "governance", untilHeader, lateDate},
			{modeHeader, "GOVERNANCE", untilHeader, "2131-01-01"},
			{modeHeader, "GOVERNANCE", untilHeader, "2020-01-01T00:00:00Z"},
			{modeHeader, "GOVERNANCE", untilHeader, "9999-12-31T23:59:59.9999Z"},
			{holdHeader, "true"},
		} {
			c.send("PUT", "key", "", nil, headers...).expectError(400, "InvalidArgument")
		}
		c.expectAbsent("key")
		for _, period := range []string{"<Days>0</Days>", "<Days>36501</Days>", "<Years>-1</Years>", "<Years>101</Years>", "<Days>one</Days>"} {
			c.send("PUT", "", "object-lock", formatLockConfiguration("<Mode>COMPLIANCE</Mode>"+period)).expectError(400, "InvalidRetentionPeriod")
		}
		c.putRetention("key", "GOVERNANCE", lateDate).expectError(404, "NoSuchKey")
		c.send("DELETE", "key", "", nil).expectStatus(204)
		c.putLegalHold("key", "ON").expectError(404, "NoSuchKey")
	})
}

func TestFormsUploadsAndCopiesStoreTheRequestedLock(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.enableObjectLock()
		lockHeaders := []string{modeHeader, "COMPLIANCE", untilHeader, lateDate}
		conditions := fmt.Sprintf(`{"bucket": %q}, {"key": "form"}`, c.bucket)
		fields := append([]string{"key", "form"}, lockHeaders...)
		c.postForm(time.Hour, conditions, "content", fields...).expectError(403, "AccessDenied")
		conditions += fmt.Sprintf(`, {%q: "COMPLIANCE"}, {%q: %q}`, modeHeader, untilHeader, lateDate)
		c.postForm(time.Hour, conditions, "content", fields...).expectStatus(204)
		upload := c.createUpload("multipart", lockHeaders...)
		upload.complete(upload.putPart(1, "part")).expectStatus(200)
		unlockedVersion := c.putVersion("self")
		for _, key := range []string{"copy", "self"} {
			c.put(key, "", append([]string{"x-amz-copy-source", c.bucket + "/self"}, lockHeaders...)...)
		}
		for _, key := range []string{"form", "multipart", "copy", "self"} {
			versionID := c.get(key).expectHeader(modeHeader, "COMPLIANCE").expectHeader(untilHeader, lateDate).getVersionID()
			c.send("DELETE", key, "versionId="+versionID, nil).expectDenial("protects the version")
		}
		c.send("DELETE", "self", unlockedVersion, nil).expectStatus(204)
	})
}

// The holder of a presigned URL must not be able to add a lock or a bypass.
func TestUnsignedLockHeadersAreRefused(t *testing.T) {
	runWithBucket(t, func(_ *testing.T, c client) {
		c = c.enableObjectLock().useKey(adminapi.CreateKey.Call(c.t.Context(), c.cluster.admin, adminapi.AccessKey{Owner: "root", Unrestricted: true, BypassGovernance: true}))
		version := c.putVersion("key", modeHeader, "GOVERNANCE", untilHeader, lateDate)
		deletion := c.presign(c.newRequest("DELETE", "key", version, nil), time.Now())
		deletion.Header.Set(bypassHeader, "true")
		c.execute(deletion).expectError(403, "AccessDenied")
		c.expectContent("key", "key")
		upload := c.presign(c.newRequest("PUT", "held", "", nil), time.Now())
		upload.Header.Set(holdHeader, "ON")
		c.execute(upload).expectError(403, "AccessDenied")
		c.expectAbsent("held")
	})
}
