package s3_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestLifecycleConfigurationIsReturnedAsItWasSent(t *testing.T) {
	t.Parallel()
	c := newBucket(t)
	const sizeHeader = "x-amz-transition-default-minimum-object-size"
	const action = "<Status>Enabled</Status><Expiration><Days>1</Days></Expiration>"
	for _, filter := range []string{"", "<Prefix></Prefix>", "<And><Prefix></Prefix><ObjectSizeLessThan>9</ObjectSizeLessThan></And>"} {
		rule := "<ID>a</ID><Filter>" + filter + "</Filter>" + action
		c.send("PUT", "", "lifecycle", formatLifecycle(rule)).expectStatus(200).expectHeader(sizeHeader, "all_storage_classes_128K")
		actual := c.send("GET", "", "lifecycle", nil).expectHeader(sizeHeader, "all_storage_classes_128K")
		if !strings.Contains(string(actual.body), rule) {
			t.Errorf("the configuration is %s, expected the rule %s", actual.body, rule)
		}
	}
	tagRule := "<Filter><Tag><Key>k</Key></Tag></Filter>" + action
	c.send("PUT", "", "lifecycle", formatLifecycle(tagRule), sizeHeader, "varies_by_storage_class").expectStatus(200)
	c.send("GET", "", "lifecycle", nil).expectHeader(sizeHeader, "varies_by_storage_class")
	c.send("PUT", "", "lifecycle", formatLifecycle(tagRule+"</Rule><Rule><Prefix>a</Prefix>"+action)).expectError(400, "InvalidRequest")
}

func TestBucketIsCreatedWithTags(t *testing.T) {
	t.Parallel()
	c := newBucket(t)
	c.bucket += "-tagged"
	const configuration = "<CreateBucketConfiguration><Tags><Tag><Key>a</Key><Value>1</Value></Tag></Tags></CreateBucketConfiguration>"
	c.send("PUT", "", "", []byte(configuration)).expectStatus(200)
	c.expectTags("", "tagging", "a=1")
}

func TestWriteIgnoresOnlyParametersOfTheApplication(t *testing.T) {
	t.Parallel()
	c := newBucket(t)
	c.execute(c.presign(c.newRequest("PUT", "key", "trip=7", []byte("content")), time.Now())).expectStatus(200)
	for _, query := range []string{"version_id=7", "VersionId=7", "upload-id=7", "retention=7", "trip"} {
		c.send("DELETE", "key", query, nil).expectError(501, "NotImplemented")
	}
	c.expectContent("key", "content")
	c.execute(c.presign(c.newRequest("DELETE", "key", "trip=7", nil), time.Now())).expectStatus(204)
	c.expectAbsent("key")
}

func TestFileNameIsSubstitutedInEveryFormField(t *testing.T) {
	t.Parallel()
	c := newBucket(t)
	conditions := fmt.Sprintf(`{"bucket": %q}, ["starts-with", "$key", ""], ["starts-with", "$x-amz-meta-name", ""], ["starts-with", "$redirect", ""]`, c.bucket)
	posted := c.postForm(time.Hour, conditions, "content", "key", "key", "x-amz-meta-name", "${filename}", "redirect", "https://example.com/${filename}")
	fileName := c.get("key").header.Get("x-amz-meta-name")
	location := posted.expectStatus(303).header.Get("Location")
	if fileName == "" || strings.Contains(fileName, "$") || !strings.HasPrefix(location, "https://example.com/"+fileName+"?") {
		t.Errorf("the metadata is %q and the redirect %q, expected the file's name in both", fileName, location)
	}
}

func TestTagsFollowAmazonsRules(t *testing.T) {
	t.Parallel()
	c := newBucket(t)
	for _, tagging := range []string{"a=1,b=2", "aws:x=1", "a=%FF"} {
		c.send("PUT", "key", "", nil, "x-amz-tagging", tagging).expectError(400, "InvalidTag")
	}
	c.put("key", "content", "x-amz-tagging", "a=1")
	c.put("copy", "", "x-amz-copy-source", c.bucket+"/key", "x-amz-tagging", "b=2")
	c.expectTags("copy", "tagging", "a=1")
}

func TestRequestsOnADeleteMarker(t *testing.T) {
	t.Parallel()
	c := newVersionedBucket(t)
	c.put("key", "content")
	selector := "versionId=" + c.send("DELETE", "key", "", nil).getVersionID()
	for _, query := range []string{"tagging", "tagging&" + selector} {
		c.send("GET", "key", query, nil).expectError(405, "MethodNotAllowed")
		c.send("DELETE", "key", query, nil).expectError(405, "MethodNotAllowed")
		c.send("PUT", "key", query, []byte("<Tagging><TagSet/></Tagging>")).expectError(405, "MethodNotAllowed")
	}
	c.send("GET", "", "versions&version-id-marker=null", nil).expectError(400, "InvalidArgument")
	c.send("DELETE", "key", selector, nil, "If-Unmodified-Since", pastDate).expectError(412, "PreconditionFailed")
	c.send("DELETE", "key", selector, nil, "If-Unmodified-Since", futureDate).expectStatus(204)
	c.expectContent("key", "content")
}

func TestCopyInASuspendedBucketNamesTheNullVersion(t *testing.T) {
	t.Parallel()
	c := newVersionedBucket(t).pinToOneGateway()
	c.put("key", "content")
	c.send("PUT", "", "versioning", []byte(strings.Replace(versioningEnabled, "Enabled", "Suspended", 1))).expectStatus(200)
	c.send("PUT", "copy", "", nil, "x-amz-copy-source", c.bucket+"/key").expectStatus(200).expectHeader("x-amz-version-id", "null")
}
