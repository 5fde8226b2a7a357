package s3_test

import (
	"bytes"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

const versioningEnabled = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"

func (c client) enableVersioning() client {
	c.send("PUT", "", "versioning", []byte(versioningEnabled)).expectStatus(200)
	return c
}

func (r response) getVersionID() string { return r.header.Get("x-amz-version-id") }

func (c client) expectTags(key, query string, expected ...string) {
	c.t.Helper()
	var document struct {
		Tags []struct{ Key, Value string } `xml:"TagSet>Tag"`
	}
	c.send("GET", key, query, nil).expectStatus(200).decode(&document)
	var actual []string
	for _, tag := range document.Tags {
		actual = append(actual, tag.Key+"="+tag.Value)
	}
	expectEqual(c.t, actual, expected...)
}

func formatLifecycle(rule string) []byte {
	return []byte("<LifecycleConfiguration><Rule>" + rule + "</Rule></LifecycleConfiguration>")
}

func TestDeletedObjectIsRestored(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.enableVersioning()
		first := c.send("PUT", "key", "", []byte("first")).expectStatus(200).getVersionID()
		c.put("key", "second")
		marker := c.send("DELETE", "key", "", nil).expectHeader("x-amz-delete-marker", "true").getVersionID()
		c.get("key").expectError(404, "NoSuchKey").expectHeader("x-amz-version-id", marker)
		c.send("GET", "key", "versionId="+marker, nil).expectError(405, "MethodNotAllowed")
		c.send("GET", "key", "versionId=null", nil).expectError(404, "NoSuchVersion")
		c.send("DELETE", "", "", nil).expectError(409, "BucketNotEmpty")
		expectEqual(t, c.list("").Keys)
		c.send("DELETE", "key", "versionId="+marker, nil).expectStatus(204).expectHeader("x-amz-delete-marker", "true")
		c.expectContent("key", "second")
		c.send("DELETE", "key", "versionId="+first, nil, "If-Match", c.get("key").header.Get("ETag")).expectError(412, "PreconditionFailed")
		copied := c.send("PUT", "key", "", nil, "x-amz-copy-source", c.bucket+"/key?versionId="+first).expectStatus(200)
		if !bytes.Contains(copied.expectHeader("x-amz-copy-source-version-id", first).body, []byte("<CopyObjectResult")) {
			t.Fatalf("the copy gave %q, expected a CopyObjectResult", copied.body)
		}
		c.expectContent("key", "first")
	})
}

func TestVersionListingContinuesAfterItsMarkerIsDeleted(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.enableVersioning()
		var actual, expected []string
		for range 5 {
			expected = slices.Insert(expected, 0, c.send("PUT", "key", "", nil).expectStatus(200).getVersionID())
		}
		for cursor := (url.Values{"max-keys": {"1"}}); len(actual) <= len(expected); {
			var page struct {
				VersionID                          string `xml:"Version>VersionId"`
				NextKeyMarker, NextVersionIdMarker string
			}
			c.send("GET", "", "versions&"+cursor.Encode(), nil).expectStatus(200).decode(&page)
			if len(actual)%2 == 0 {
				c.send("DELETE", "key", "versionId="+page.VersionID, nil).expectStatus(204)
			}
			actual = append(actual, page.VersionID)
			if page.NextKeyMarker == "" {
				break
			}
			cursor.Set("key-marker", page.NextKeyMarker)
			cursor.Set("version-id-marker", page.NextVersionIdMarker)
		}
		expectEqual(t, actual, expected...)
		expectEqual(t, c.list("versions&key-marker=key&version-id-marker="+expected[1]).VersionKeys, "key")
		c.send("GET", "", "versions&key-marker=key&version-id-marker=7", nil).expectError(400, "InvalidArgument")
	})
}

func TestScopedKeyDestroysNoVersion(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.put("key", "original")
		c.send("PUT", "", "versioning", []byte(versioningEnabled)).expectStatus(200)
		versionID := c.send("PUT", "key", "", []byte("edited")).expectStatus(200).getVersionID()
		for _, scope := range []adminapi.Scope{{Bucket: c.bucket, Read: true, Write: true}, {Bucket: c.bucket, Put: true}} {
			scoped := c.createKey("root", scope)
			for _, refused := range []response{
				scoped.send("DELETE", "key", "versionId="+versionID, nil),
				scoped.send("DELETE", "key", "versionId=null", nil),
				scoped.send("DELETE", "key", "tagging&versionId="+versionID, nil),
				scoped.send("PUT", "", "versioning", []byte(strings.Replace(versioningEnabled, "Enabled", "Suspended", 1))),
				scoped.send("PUT", "", "lifecycle", formatLifecycle("<Filter/><Status>Enabled</Status><Expiration><Days>1</Days></Expiration>")),
				scoped.send("DELETE", "", "lifecycle", nil),
			} {
				refused.expectError(403, "AccessDenied")
			}
			scoped.send("POST", "", "delete", []byte("<Delete><Object><Key>key</Key><VersionId>"+versionID+"</VersionId></Object></Delete>"))
			scoped.put("key", "overwritten")
		}
		c.send("GET", "key", "versionId=null", nil).expectBody("original")
		c.send("GET", "key", "versionId="+versionID, nil).expectBody("edited")
	})
}

func TestTagsFollowFormsCopiesAndVersions(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		const tagging = "<Tagging><TagSet><Tag><Key>a b</Key><Value>1+1</Value></Tag></TagSet></Tagging>"
		conditions := fmt.Sprintf(`{"bucket": %q}, {"key": "key"}, {"tagging": %q}`, c.bucket, tagging)
		c.postForm(time.Hour, conditions, "content", "key", "key", "tagging", tagging).expectStatus(204)
		source := c.bucket + "/key"
		for _, key := range []string{"key", "copy"} {
			c.put(key, "", "x-amz-copy-source", source, "x-amz-metadata-directive", "REPLACE")
			c.expectTags(key, "tagging", "a b=1+1")
		}
		c.put("key", "", "x-amz-copy-source", source, "x-amz-tagging-directive", "REPLACE", "x-amz-tagging", "c=2")
		c.expectTags("key", "tagging", "c=2")
		c.send("PUT", "", "versioning", []byte(versioningEnabled)).expectStatus(200)
		c.put("key", "new")
		c.send("PUT", "key", "tagging&versionId=null", []byte(tagging)).expectStatus(200)
		c.expectTags("key", "tagging&versionId=null", "a b=1+1")
		c.expectTags("key", "tagging")
		c.send("GET", "key", "versionId=null", nil).expectBody("content")
	})
}

func TestLifecycleRuleIsStoredWholeOrRefused(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		const action = "<Status>Enabled</Status><Expiration><Days>1</Days></Expiration>"
		const rule = "<ID>all</ID><Filter><And><Prefix>a/</Prefix><Tag><Key>k</Key><Value></Value></Tag>" +
			"<ObjectSizeGreaterThan>0</ObjectSizeGreaterThan><ObjectSizeLessThan>9</ObjectSizeLessThan></And></Filter>" + action +
			"<NoncurrentVersionExpiration><NoncurrentDays>2</NoncurrentDays><NewerNoncurrentVersions>3</NewerNoncurrentVersions></NoncurrentVersionExpiration>"
		c.send("PUT", "", "lifecycle", formatLifecycle(rule)).expectStatus(200)
		for filter, status := range map[string]int{
			"":                                     400,
			"<Filter>a/</Filter>":                  400,
			"<Filter><prefix>a/</prefix></Filter>": 400,
			"<Filter/><Prefix>a/</Prefix>":         400,
			"<Prefix>a/</Prefix><Prefix/>":         400,
			"<Filter><And/><Prefix>a/</Prefix></Filter>":                                           400,
			"<Filter><ObjectSizeLessThan>x</ObjectSizeLessThan></Filter>":                          400,
			"<Filter/><Transition><Days>1</Days><StorageClass>GLACIER</StorageClass></Transition>": 501,
		} {
			c.send("PUT", "", "lifecycle", formatLifecycle(filter+action)).expectStatus(status)
		}
		if actual := string(c.send("GET", "", "lifecycle", nil).body); !strings.Contains(actual, "<Rule>"+rule+"</Rule>") {
			t.Errorf("the configuration is %s, expected the rule %s", actual, rule)
		}
	})
}
