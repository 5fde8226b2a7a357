package s3_test

import (
	"strings"
	"testing"
)

const encryptionHeader = "x-amz-server-side-encryption"

func formatEncryptionConfiguration(defaults string) []byte {
	return []byte("<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault>" + defaults +
		"</ApplyServerSideEncryptionByDefault></Rule></ServerSideEncryptionConfiguration>")
}

func TestEveryWriteAndReadReportsEncryption(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		for _, requested := range []string{"", "AES256"} {
			upload := c.createUpload("multipart", encryptionHeader, requested)
			part := upload.sendPart(1, "content", encryptionHeader, requested)
			for _, result := range []response{
				part,
				upload.complete(formatPart(1, part.header.Get("ETag")), encryptionHeader, requested),
				c.send("POST", "other", "uploads", nil, encryptionHeader, requested),
				c.send("PUT", "empty", "", nil, encryptionHeader, requested),
				c.send("PUT", "copy", "", nil, "x-amz-copy-source", c.bucket+"/multipart", encryptionHeader, requested),
				c.send("PUT", "copy", "", nil, "x-amz-copy-source", c.bucket+"/copy", encryptionHeader, "AES256"),
				c.createUpload("other").sendPart(1, "", "x-amz-copy-source", c.bucket+"/copy"),
				c.send("HEAD", "empty", "", nil),
				c.get("multipart"),
				c.get("copy").expectBody("content"),
			} {
				result.expectStatus(200).expectHeader(encryptionHeader, "AES256")
			}
		}
	})
}

func TestOnlyEncryptionWithTheClusterKeysIsAccepted(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.send("PUT", "key", "", nil, encryptionHeader, "aws:kms").expectError(501, "NotImplemented")
		c.send("PUT", "key", "", nil, encryptionHeader, "AES128").expectError(400, "InvalidArgument")
		c.expectAbsent("key")
		c.get("key", encryptionHeader, "AES256").expectError(400, "InvalidArgument")

		c.send("PUT", "", "encryption", formatEncryptionConfiguration("<SSEAlgorithm>aws:kms</SSEAlgorithm>")).expectError(501, "NotImplemented")
		c.send("PUT", "", "encryption", formatEncryptionConfiguration("<SSEAlgorithm>none</SSEAlgorithm>")).expectError(400, "MalformedXML")
		const supported = "<SSEAlgorithm>AES256</SSEAlgorithm>"
		c.send("PUT", "", "encryption", formatEncryptionConfiguration(supported+"<KMSMasterKeyID>1</KMSMasterKeyID>")).expectError(400, "InvalidArgument")
		c.send("PUT", "", "encryption", formatEncryptionConfiguration(supported)).expectStatus(200)
		c.send("DELETE", "", "encryption", nil).expectStatus(204)
		if actual := c.send("GET", "", "encryption", nil).expectStatus(200).body; !strings.Contains(string(actual), supported) {
			t.Errorf("the configuration is %s, expected %s", actual, supported)
		}
	})
}
