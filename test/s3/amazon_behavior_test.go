package s3_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestFileNameIsSubstitutedInEveryFormField(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		conditions := fmt.Sprintf(`{"bucket": %q}, ["starts-with", "$key", ""], ["starts-with", "$x-amz-meta-name", ""], ["starts-with", "$redirect", ""]`, c.bucket)
		posted := c.postForm(time.Hour, conditions, "content", "key", "key", "x-amz-meta-name", "${filename}", "redirect", "https://example.com/${filename}")
		fileName := c.get("key").header.Get("x-amz-meta-name")
		location := posted.expectStatus(303).header.Get("Location")
		if fileName == "" || strings.Contains(fileName, "$") || !strings.HasPrefix(location, "https://example.com/"+fileName+"?") {
			t.Errorf("the metadata is %q and the redirect %q, expected the file's name in both", fileName, location)
		}
	})
}

func TestRequestsOnADeleteMarker(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.enableVersioning()
		c.put("key", "content")
		selector := "versionId=" + c.send("DELETE", "key", "", nil).getVersionID()
		c.send("DELETE", "key", selector, nil, "If-Unmodified-Since", pastDate).expectError(412, "PreconditionFailed")
		c.send("PUT", "copy", "", nil, "x-amz-copy-source", c.bucket+"/key?"+selector).expectError(400, "InvalidRequest")
		c.send("DELETE", "key", selector, nil, "If-Unmodified-Since", futureDate).expectStatus(204)
		c.expectContent("key", "content")
	})
}

func TestCopyInASuspendedBucketNamesTheNullVersion(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c = c.enableVersioning().pinToOneGateway()
		c.put("key", "content")
		c.send("PUT", "", "versioning", []byte(strings.Replace(versioningEnabled, "Enabled", "Suspended", 1))).expectStatus(200)
		c.send("PUT", "copy", "", nil, "x-amz-copy-source", c.bucket+"/key").expectStatus(200).expectHeader("x-amz-version-id", "null")
	})
}

func TestLifecycleConfigurationIsReturnedAsItWasSent(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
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
		c.send("PUT", "", "lifecycle", formatLifecycle("<Filter/>"+action), sizeHeader, "varies_by_storage_class").expectStatus(200)
		c.send("GET", "", "lifecycle", nil).expectHeader(sizeHeader, "varies_by_storage_class")
	})
}

func TestSelfCopyWithTheStorageClassSucceeds(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.put("key", "content", "x-amz-meta-camera", "a")
		c.send("PUT", "key", "", nil, "x-amz-copy-source", c.bucket+"/key", "x-amz-storage-class", "STANDARD").expectStatus(200)
		c.get("key").expectBody("content").expectHeader("x-amz-meta-camera", "a")
	})
}

func TestReadAcceptsTheTaggingDirectiveOfMinIO(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.put("key", "content")
		c.get("key", "x-amz-tagging-directive", "ACCESS").expectStatus(200).expectBody("content")
		c.send("PUT", "copy", "", nil, "x-amz-copy-source", c.bucket+"/key", "x-amz-tagging-directive", "ACCESS").expectError(400, "InvalidArgument")
	})
}
