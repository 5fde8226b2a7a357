package s3_test

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/s3/sigv4"
)

func TestCase24PresignedPutBindsSignedHeaders(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		sendPresigned := func(content string, signingTime time.Time, changedHeaders ...string) response {
			request := c.newRequest("PUT", "key", "", []byte(content), "Content-MD5", computeContentMD5("content"), "Content-Length", "7")
			c.presign(request, signingTime)
			for pair := range slices.Chunk(changedHeaders, 2) {
				request.Header.Set(pair[0], pair[1])
			}
			return c.execute(request)
		}
		sendPresigned("altered", time.Now()).expectError(400, "BadDigest")
		sendPresigned("altered", time.Now(), "Content-MD5", computeContentMD5("altered")).expectError(403, "SignatureDoesNotMatch")
		sendPresigned("longer content", time.Now()).expectError(403, "SignatureDoesNotMatch")
		sendPresigned("content", time.Now(), "x-amz-copy-source", c.bucket+"/private").expectError(403, "AccessDenied")
		sendPresigned("content", time.Now().Add(-2*time.Hour)).expectError(403, "AccessDenied")
		c.expectAbsent("key")
		sendPresigned("content", time.Now()).expectStatus(200)
		c.expectContent("key", "content")
	})
}

func TestCase25PresignedQueryCarriesMetadataAndEmptyChecksum(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		sendPresigned := func(query string) response {
			return c.execute(c.presign(c.newRequest("PUT", "key", query, []byte("content")), time.Now()))
		}
		sendPresigned("x-amz-checksum-crc32=AAAAAQ%3D%3D").expectError(400, "BadDigest")
		sendPresigned("x-amz-meta-a=b%0D%0AInjected:%20c").expectError(400, "InvalidArgument")
		sendPresigned("x-amz-checksum-crc32=AAAAAA%3D%3D&x-amz-sdk-checksum-algorithm=CRC32&x-amz-meta-camera=a%20b&x-id=PutObject").expectStatus(200)
		c.get("key").expectBody("content").expectHeader("x-amz-meta-camera", "a b")
	})
}

func TestSignatureVersion2ErrorNamesTheSetting(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		response := c.execute(c.newRequest("GET", "key", "AWSAccessKeyId=a&Signature=b&Expires=1", nil)).expectError(400, "InvalidRequest")
		if !bytes.Contains(response.body, []byte("signature_version='s3v4'")) {
			t.Fatalf("body %s does not name the setting", response.body)
		}
	})
}

func TestCase26CORSPreflightAndUpload(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		const origin = "https://app.example.com"
		sendPreflight := func(origin, method, headers string) response {
			return c.execute(c.newRequest("OPTIONS", "key", "", nil,
				"Origin", origin, "Access-Control-Request-Method", method, "Access-Control-Request-Headers", headers))
		}
		sendPreflight(origin, "PUT", "content-md5").expectError(403, "AccessForbidden")
		c.send("PUT", "", "cors", []byte(`<CORSConfiguration><CORSRule><AllowedOrigin>https://*.example.com</AllowedOrigin>
		<AllowedMethod>PUT</AllowedMethod><AllowedHeader>Content-MD5</AllowedHeader><AllowedHeader>x-amz-*</AllowedHeader>
		<ExposeHeader>ETag</ExposeHeader><MaxAgeSeconds>600</MaxAgeSeconds></CORSRule></CORSConfiguration>`)).expectStatus(200)
		// A preflight that the cached rules refuse refreshes them, so this loop updates every gateway.
		for range c.cluster.Endpoints {
			sendPreflight(origin, "PUT", "content-md5, x-amz-meta-a").expectStatus(200).expectHeader("Access-Control-Allow-Origin", origin).
				expectHeader("Access-Control-Allow-Headers", "content-md5, x-amz-meta-a").expectHeader("Access-Control-Max-Age", "600")
		}
		sendPreflight("https://example.com.invalid", "PUT", "").expectError(403, "AccessForbidden")
		sendPreflight(origin, "DELETE", "").expectError(403, "AccessForbidden").expectHeader("Access-Control-Allow-Origin", "")
		sendPreflight(origin, "PUT", "content-type").expectError(403, "AccessForbidden")
		c.send("PUT", "key", "", nil, "Origin", origin).expectStatus(200).
			expectHeader("Access-Control-Allow-Origin", origin).expectHeader("Access-Control-Expose-Headers", "ETag")
		c.execute(c.newRequest("PUT", "key", "", nil, "Origin", origin)).expectError(403, "AccessDenied").expectHeader("Access-Control-Allow-Origin", origin)
		c.send("PUT", "key", "", nil, "Origin", "https://other.invalid").expectStatus(200).expectHeader("Access-Control-Allow-Origin", "")
	})
}

// postForm sends a form whose policy has conditions and those of the signature. fields alternates names and values.
func (c client) postForm(lifetime time.Duration, conditions, content string, fields ...string) response {
	return c.execute(c.newFormRequest(lifetime, conditions, content, fields...))
}

func (c client) newFormRequest(lifetime time.Duration, conditions, content string, fields ...string) *http.Request {
	now := time.Now().UTC()
	timestamp, scope := now.Format(sigv4.TimeFormat), now.Format("20060102/")+c.cluster.Region+"/s3/aws4_request"
	policy := base64.StdEncoding.EncodeToString(fmt.Appendf(nil,
		`{"expiration": %q, "conditions": [%s, {"x-amz-algorithm": %q}, {"x-amz-credential": %q}, {"x-amz-date": %q}]}`,
		now.Add(lifetime).Format(time.RFC3339), conditions, sigv4.Algorithm, c.accessKey+"/"+scope, timestamp))
	signature := []byte("AWS4" + c.secretKey)
	for _, message := range append(strings.Split(scope, "/"), policy) {
		mac := hmac.New(sha256.New, signature)
		_, _ = io.WriteString(mac, message)
		signature = mac.Sum(nil)
	}
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for pair := range slices.Chunk(append(fields, "X-Amz-Algorithm", sigv4.Algorithm, "x-amz-credential", c.accessKey+"/"+scope,
		"X-AMZ-DATE", timestamp, "Policy", policy, "X-Amz-Signature", hex.EncodeToString(signature)), 2) {
		_ = form.WriteField(pair[0], pair[1])
	}
	file, _ := form.CreateFormFile("file", "photo.jpg")
	_, _ = io.WriteString(file, content)
	_ = form.WriteField("submit", "Upload")
	form.Close()
	return c.newRequest("POST", "", "", body.Bytes(), "Content-Type", form.FormDataContentType())
}

func TestCase27PostFormEnforcesPolicy(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		conditions := fmt.Sprintf(`{"bucket": %q}, ["starts-with", "$key", "user/"], ["content-length-range", 2, 100000]`, c.bucket)
		c.postForm(time.Hour, conditions, "x", "key", "user/a").expectError(400, "EntityTooSmall")
		c.postForm(time.Hour, conditions, generateText(27, 100001), "key", "user/a").expectError(400, "EntityTooLarge")
		c.postForm(-time.Minute, conditions, "xx", "key", "user/a").expectError(403, "AccessDenied")
		c.postForm(time.Hour, conditions, "xx", "key", "other/a").expectError(403, "AccessDenied")
		c.postForm(time.Hour, conditions, "xx", "key", "user/a", "Content-Type", "text/html").expectError(403, "AccessDenied")
		c.postForm(time.Hour, conditions, "xx", "key", "user/a", "x-ignore-a", strings.Repeat("x", 40000)).expectError(400, "MaxPostPreDataLengthExceededError")
		c.postForm(time.Hour, conditions+`, ["ends-with", "$key", "a"]`, "xx", "key", "user/a").expectError(400, "InvalidPolicyDocument")
		c.newBucket().postForm(time.Hour, conditions, "xx", "key", "user/a").expectError(403, "AccessDenied")
		wrongSecret := c
		wrongSecret.secretKey = "wrong"
		wrongSecret.postForm(time.Hour, conditions, "xx", "key", "user/a").expectError(403, "SignatureDoesNotMatch")
		expectEqual(t, c.list("").Keys)
		for _, size := range []int{2, 100000} {
			key := "user/" + strconv.Itoa(size)
			c.postForm(time.Hour, conditions, generateText(27, size), "Key", key).expectStatus(204)
			c.expectContent(key, generateText(27, size))
		}
	})
}

func TestPostFormStoresMetadataAndRedirects(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		conditions := fmt.Sprintf(`{"bucket": %q}, ["starts-with", "$key", ""], ["starts-with", "$Content-Type", "image/"],
		["eq", "$x-amz-meta-user", "7"], ["starts-with", "$success_action_redirect", ""]`, c.bucket)
		postWithType := func(contentType string) response {
			return c.postForm(time.Hour, conditions, "", "key", "a/${filename}", "Content-Type", contentType, "x-amz-meta-user", "7",
				"success_action_redirect", "https://app.invalid/done?x=1")
		}
		postWithType("image/png, text/html").expectError(403, "AccessDenied")
		postWithType("image/jpeg").expectStatus(303).
			expectHeader("Location", "https://app.invalid/done?x=1&bucket="+c.bucket+"&etag=%22d41d8cd98f00b204e9800998ecf8427e%22&key=a%2Fphoto.jpg")
		c.get("a/photo.jpg").expectStatus(200).expectHeader("Content-Type", "image/jpeg").expectHeader("x-amz-meta-user", "7")
	})
}
