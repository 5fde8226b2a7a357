package s3_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"
)

func TestFormWithTwoFilesIsRefused(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		form := c.newFormRequest(time.Hour, fmt.Sprintf(`{"bucket": %q}, {"key": "key"}`, c.bucket), "content", "key", "key")
		body, _ := io.ReadAll(form.Body)
		body = bytes.Replace(body, []byte(`name="submit"`), []byte(`name="file"; filename="second.jpg"`), 1)
		c.execute(c.newRequest("POST", "", "", body, "Content-Type", form.Header.Get("Content-Type"))).expectError(400, "InvalidArgument")
		c.expectAbsent("key")
	})
}

func TestFormIgnoresNoDigest(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		conditions := fmt.Sprintf(`{"bucket": %q}, {"key": "key"}`, c.bucket)
		form := c.newFormRequest(time.Hour, conditions, "content", "key", "key")
		form.Header.Set("Content-MD5", computeContentMD5("other"))
		c.execute(form).expectError(400, "InvalidArgument")
		conditions += `, ["starts-with", "$x-amz-content-sha256", ""]`
		c.postForm(time.Hour, conditions, "content", "key", "key", "x-amz-content-sha256", computeSHA256(nil)).expectStatus(501)
		c.expectAbsent("key")
	})
}

func TestPresignedPutVerifiesAnUnsignedDigest(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		for content, expected := range map[string]int{"content": 200, "altered": 400} {
			request := c.presign(c.newRequest("PUT", "key", "", []byte(content)), time.Now())
			request.Header.Set("X-Amz-Content-Sha256", computeSHA256([]byte("content")))
			c.execute(request).expectStatus(expected)
		}
		c.expectContent("key", "content")
	})
}
