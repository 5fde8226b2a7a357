package s3_test

import (
	"encoding/base64"
	"testing"

	"github.com/tristore/tristore/internal/checksum"
)

func TestEmptyVersionIDSelectsNoVersion(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		for _, c := range []client{c, c.newBucket().enableVersioning()} {
			c.put("key", "content")
			var result struct {
				Codes []string `xml:"Error>Code"`
			}
			c.send("POST", "", "delete", []byte("<Delete><Object><Key>key</Key><VersionId/></Object></Delete>")).expectStatus(200).decode(&result)
			expectEqual(t, result.Codes, "InvalidArgument")
			c.expectContent("key", "content")
			c.send("PUT", "copy", "", nil, "x-amz-copy-source", c.bucket+"/key?versionId=").expectError(400, "InvalidArgument")
			c.expectAbsent("copy")
		}
	})
}

func TestLifecycleConjunctionNeedsTwoConditions(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		for _, conditions := range []string{"", "<Prefix/>", "<Prefix>a/</Prefix>"} {
			rule := "<Filter><And>" + conditions + "</And></Filter><Status>Enabled</Status><Expiration><Days>1</Days></Expiration>"
			c.send("PUT", "", "lifecycle", formatLifecycle(rule)).expectError(400, "MalformedXML")
		}
		c.send("GET", "", "lifecycle", nil).expectStatus(404)
	})
}

func TestRequestWithoutItsSelectorIsNotAnotherOperation(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.put("key", "content")
		c.send("DELETE", "key", "x-id=AbortMultipartUpload", nil).expectError(400, "InvalidArgument")
		for _, operation := range []string{"CopyObject", "UploadPart", "UploadPartCopy"} {
			c.send("PUT", "key", "x-id="+operation, nil).expectError(400, "InvalidArgument")
		}
		c.expectContent("key", "content")
	})
}

func TestCompositeChecksumNeedsThePartCount(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		u := c.createUpload("key", "x-amz-checksum-algorithm", "SHA256")
		part := u.putPart(1, "content")
		partDigest, _ := base64.StdEncoding.DecodeString(computeChecksum(checksum.SHA256, "content"))
		composite := computeChecksum(checksum.SHA256, string(partDigest))
		for _, suffix := range []string{"-", "-7", "-text"} {
			u.complete(part, "x-amz-checksum-sha256", composite+suffix).expectError(400, "BadDigest")
		}
		u.complete(part, "x-amz-checksum-sha256", composite+"-1").expectStatus(200)
	})
}

func TestDateConditionAcceptsShortDayAndNumericZone(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.put("key", "content")
		for _, date := range []string{"Mon, 3 Jun 2024 11:05:30 GMT", "Mon, 03 Jun 2024 11:05:30 +0000"} {
			c.get("key", "If-Unmodified-Since", date).expectError(412, "PreconditionFailed")
		}
	})
}
