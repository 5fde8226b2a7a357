package s3_test

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/s3/sigv4"
)

// statement has one action and one resource, each with an optional * at its end. The resource omits the bucket's ARN.
type statement struct{ effect, action, resource string }

// formatPolicy omits the principal if it is empty.
func (c client) formatPolicy(principal string, statements ...statement) string {
	var elements []map[string]any
	for _, s := range statements {
		element := map[string]any{"Effect": s.effect, "Action": s.action, "Resource": "arn:aws:s3:::" + c.bucket + s.resource}
		if principal != "" {
			element["Principal"] = map[string]string{"AWS": principal}
		}
		elements = append(elements, element)
	}
	document, _ := json.Marshal(map[string]any{"Version": "2012-10-17", "Statement": elements})
	return string(document)
}

func (c client) putPolicy(principal string, statements ...statement) {
	c.t.Helper()
	c.send("PUT", "", "policy", []byte(c.formatPolicy(principal, statements...))).expectStatus(204)
}

func (c client) createKeyWithPolicy(owner string, statements ...statement) client {
	c.t.Helper()
	return c.useKey(adminapi.CreateKey.Call(c.t.Context(), c.cluster.admin, adminapi.AccessKey{Owner: owner, Policy: c.formatPolicy("", statements...)}))
}

func hasMatch(statements []statement, effect, action, resource string) bool {
	matches := func(pattern, text string) bool {
		prefix, isPrefix := strings.CutSuffix(pattern, "*")
		return pattern == text || isPrefix && strings.HasPrefix(text, prefix)
	}
	return slices.ContainsFunc(statements, func(s statement) bool {
		return s.effect == effect && matches(s.action, "s3:"+action) && matches(s.resource, resource)
	})
}

// guardedRequest needs each of rights, which are "ACTION RESOURCE". Most have an invalid body, and so change nothing.
type guardedRequest struct {
	rights []string
	send   func(c client) response
}

func listGuardedRequests(owner client, versionID, uploadID string) (requests []guardedRequest) {
	addRequest := func(line string, rights []string, headers ...string) {
		method, target, _ := strings.Cut(line, " ")
		key, query, _ := strings.Cut(target, "?")
		requests = append(requests, guardedRequest{rights, func(c client) response { return c.send(method, key, query, nil, headers...) }})
	}
	version, upload, source := "versionId="+versionID, "uploadId="+uploadID, owner.bucket+"/a/plain"
	for line, rights := range map[string]string{
		"GET a/plain": "GetObject /a/plain", "HEAD a/plain": "GetObject /a/plain", "GET a/plain?" + version: "GetObjectVersion /a/plain",
		"GET a/absent": "GetObject /a/absent,ListBucket ", "GET a/absent?tagging": "GetObjectTagging /a/absent,ListBucket ",
		"GET a/plain?attributes": "GetObject /a/plain,GetObjectAttributes /a/plain", "GET a/plain?acl": "GetObjectAcl /a/plain", "PUT a/plain?acl": "PutObjectAcl /a/plain",
		"GET a/plain?attributes&" + version: "GetObjectVersion /a/plain,GetObjectVersionAttributes /a/plain", "GET a/plain?acl&" + version: "GetObjectVersionAcl /a/plain",
		"GET a/plain?tagging": "GetObjectTagging /a/plain", "PUT a/plain?tagging": "PutObjectTagging /a/plain", "DELETE a/plain?tagging": "DeleteObjectTagging /a/plain",
		"GET a/plain?tagging&" + version: "GetObjectVersionTagging /a/plain", "PUT a/plain?tagging&" + version: "PutObjectVersionTagging /a/plain",
		"DELETE a/plain?tagging&" + version: "DeleteObjectVersionTagging /a/plain",
		"GET a/plain?retention":             "GetObjectRetention /a/plain", "PUT a/plain?retention": "PutObjectRetention /a/plain",
		"GET a/plain?legal-hold": "GetObjectLegalHold /a/plain", "PUT a/plain?legal-hold": "PutObjectLegalHold /a/plain",
		"PUT b/new": "PutObject /b/new", "DELETE b/new": "DeleteObject /b/new", "DELETE b/new?versionId=0123456789abcdef": "DeleteObjectVersion /b/new",
		"POST b/new?uploads": "PutObject /b/new", "PUT b/upload?partNumber=1&" + upload: "PutObject /b/upload", "POST b/upload?" + upload: "PutObject /b/upload",
		"GET b/upload?" + upload: "ListMultipartUploadParts /b/upload", "DELETE b/new?" + upload: "AbortMultipartUpload /b/new",
		"GET ": "ListBucket ", "GET ?list-type=2&prefix=a/": "ListBucket ", "HEAD ": "ListBucket ", "GET ?versions": "ListBucketVersions ", "GET ?uploads": "ListBucketMultipartUploads ",
		"GET ?location": "GetBucketLocation ", "GET ?versioning": "GetBucketVersioning ", "PUT ?versioning": "PutBucketVersioning ",
		"GET ?cors": "GetBucketCORS ", "PUT ?cors": "PutBucketCORS ", "DELETE ?cors": "PutBucketCORS ", "GET ?acl": "GetBucketAcl ", "PUT ?acl": "PutBucketAcl ",
		"GET ?tagging": "GetBucketTagging ", "PUT ?tagging": "PutBucketTagging ", "DELETE ?tagging": "PutBucketTagging ",
		"GET ?encryption": "GetEncryptionConfiguration ", "PUT ?encryption": "PutEncryptionConfiguration ", "DELETE ?encryption": "PutEncryptionConfiguration ",
		"GET ?lifecycle": "GetLifecycleConfiguration ", "PUT ?lifecycle": "PutLifecycleConfiguration ", "DELETE ?lifecycle": "PutLifecycleConfiguration ",
		"GET ?replication": "GetReplicationConfiguration ", "PUT ?replication": "PutReplicationConfiguration ", "DELETE ?replication": "PutReplicationConfiguration ",
		"GET ?inventory": "GetInventoryConfiguration ", "GET ?inventory&id=a": "GetInventoryConfiguration ",
		"PUT ?inventory&id=a": "PutInventoryConfiguration ", "DELETE ?inventory&id=a": "PutInventoryConfiguration ",
		"GET ?notification": "GetBucketNotification ", "PUT ?notification": "PutBucketNotification ", "DELETE ?feed": "PutBucketNotification ",
		"GET ?feed": "ListenBucketNotification ,ListBucket ", "GET ?events=unknown": "ListenBucketNotification ,ListBucket ",
		"GET ?object-lock": "GetBucketObjectLockConfiguration ", "PUT ?object-lock": "PutBucketObjectLockConfiguration ",
		"GET ?policy": "GetBucketPolicy ", "PUT ?policy": "PutBucketPolicy ", "GET ?policyStatus": "GetBucketPolicyStatus ",
		"GET ?publicAccessBlock": "GetBucketPublicAccessBlock ", "PUT ?publicAccessBlock": "PutBucketPublicAccessBlock ",
		"GET ?ownershipControls": "GetBucketOwnershipControls ", "PUT ?ownershipControls": "PutBucketOwnershipControls ",
		"DELETE ": "DeleteBucket ,PutBucketVersioning ,DeleteBucketPolicy ",
	} {
		addRequest(line, strings.Split(rights, ","))
	}
	const put = "PutObject /b/new"
	addRequest("PUT b/new", []string{put, "PutObjectTagging /b/new"}, "x-amz-tagging", "a=b")
	addRequest("POST b/new?uploads", []string{put, "PutObjectTagging /b/new"}, "x-amz-tagging", "a=b")
	addRequest("PUT b/new", []string{put, "PutObjectLegalHold /b/new"}, "x-amz-object-lock-legal-hold", "ON")
	addRequest("PUT b/new", []string{put, "PutObjectRetention /b/new"}, "x-amz-object-lock-mode", "COMPLIANCE")
	addRequest("PUT b/new", []string{put, "GetObject /b/new"}, "If-Match", `"0123456789abcdef0123456789abcdef"`)
	addRequest("PUT b/new", []string{put, "GetObject /a/plain"}, "x-amz-copy-source", source)
	addRequest("PUT b/new", []string{put, "GetObjectVersion /a/plain"}, "x-amz-copy-source", source+"?"+version)
	addRequest("PUT b/new", []string{put, "GetObject /a/absent", "ListBucket "}, "x-amz-copy-source", owner.bucket+"/a/absent")
	addRequest("PUT b/new", []string{put, "GetObject /a/tagged", "GetObjectTagging /a/tagged", "PutObjectTagging /b/new"}, "x-amz-copy-source", owner.bucket+"/a/tagged")
	addRequest("PUT b/upload?partNumber=1&"+upload, []string{"PutObject /b/upload", "GetObject /a/plain"}, "x-amz-copy-source", source)
	deleteInBulk := func(fields string) func(client) response {
		return func(c client) response {
			return c.send("POST", "", "delete", []byte("<Delete><Object><Key>b/new</Key>"+fields+"</Object></Delete>"))
		}
	}
	return append(requests,
		guardedRequest{[]string{"DeleteObject /b/new"}, deleteInBulk("")},
		guardedRequest{[]string{"DeleteObjectVersion /b/new"}, deleteInBulk("<VersionId>0123456789abcdef</VersionId>")},
		guardedRequest{[]string{"DeleteObject /b/new", "GetObject /b/new"}, deleteInBulk("<ETag>0123456789abcdef0123456789abcdef</ETag>")},
		guardedRequest{[]string{put}, func(c client) response { return c.postFormWithSession("b/new") }},
		guardedRequest{[]string{put}, func(c client) response {
			return c.execute(c.presign(c.newRequest("PUT", "b/new", "", nil), time.Now()))
		}})
}

func (c client) postFormWithSession(key string) response {
	conditions, fields := fmt.Sprintf(`{"bucket": %q}, {"key": %q}`, c.bucket, key), []string{"key", key}
	if c.sessionToken != "" {
		conditions, fields = conditions+fmt.Sprintf(`, {"x-amz-security-token": %q}`, c.sessionToken), append(fields, "x-amz-security-token", c.sessionToken)
	}
	return c.postForm(time.Hour, conditions, "content", fields...)
}

// Each round withholds some rights in the key's policy, the session's or the bucket's. A request must be refused exactly if it lacks one.
func TestNoRequestGainsARightThatAPolicyWithholds(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c = c.pinToOneGateway()
		c.send("PUT", "", "versioning", []byte("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")).expectStatus(200)
		versionID := c.send("PUT", "a/plain", "", []byte("content")).expectStatus(200).header.Get("x-amz-version-id")
		c.put("a/tagged", "content", "x-amz-tagging", "a=b")
		requests := listGuardedRequests(c, versionID, strings.TrimPrefix(c.createUpload("b/upload").query, "uploadId="))
		var rights []string
		for _, request := range requests {
			rights = append(rights, request.rights...)
		}
		rights = slices.Compact(slices.Sorted(slices.Values(rights)))

		// Every right is withheld in one round, and others at random.
		const roundCount = 12
		random := rand.New(rand.NewPCG(42, 1))
		for round := range roundCount {
			var policies [3][]statement // Of the key, the session and the bucket.
			for index, right := range rights {
				action, resource, _ := strings.Cut(right, " ")
				if resource != "" && random.IntN(2) == 0 {
					resource = resource[:3] + "*"
				}
				withholding := -1
				if index%roundCount == round || random.IntN(40) == 0 {
					withholding = random.IntN(4)
				}
				if withholding != 3 {
					policies[0] = append(policies[0], statement{"Allow", "s3:" + action, resource})
				}
				if withholding >= 0 && withholding < 3 {
					policies[withholding] = append(policies[withholding], statement{"Deny", "s3:" + action, resource})
				}
			}
			policies[1] = append(policies[1], statement{"Allow", []string{"s3:*", "s3:*", "s3:*", "s3:*", "s3:Get*", "s3:Put*"}[round%6], "*"})
			policies[2] = append(policies[2], statement{"Allow", "s3:*", "*"})
			c.putPolicy("*", policies[2]...)
			principal := c.createKeyWithPolicy("root", policies[0]...).federate("ann", c.formatPolicy("", policies[1]...))
			for _, request := range requests {
				isWithheld := slices.ContainsFunc(request.rights, func(right string) bool {
					action, resource, _ := strings.Cut(right, " ")
					return hasMatch(slices.Concat(policies[:]...), "Deny", action, resource) ||
						!hasMatch(policies[0], "Allow", action, resource) || !hasMatch(policies[1], "Allow", action, resource)
				})
				result := request.send(principal)
				if isRefused := result.status == 403 || strings.Contains(string(result.body), "AccessDenied"); isRefused != isWithheld || result.status >= 500 {
					t.Errorf("round %d, %s with rights %q: status %d, expected refused = %v: %s", round, result.description, request.rights, result.status, isWithheld, result.body)
				}
			}
		}
		c.expectContent("a/plain", "content")
	})
}

func TestBucketPolicyGrantsToOtherOwnersAndWidensNoKey(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c = c.pinToOneGateway()
		c.putKeys("shared/a", "private")
		partner := c.createKey("partner")
		scoped := c.createKey("root", adminapi.Scope{Bucket: c.bucket, Prefix: "other/", Read: true})
		scopedPartner := c.createKey("partner", adminapi.Scope{Bucket: adminapi.AllBuckets, Read: true})
		c.send("GET", "", "policy", nil).expectError(404, "NoSuchBucketPolicy")
		c.send("PUT", "", "policy", []byte(c.formatPolicy("*", statement{"Deny", "s3:GetObjcet", "/*"}))).expectError(400, "MalformedPolicy")
		grant := statement{"Allow", "s3:*", "/shared/*"}
		c.putPolicy("*", grant)
		c.send("GET", "", "policy", nil).expectBody(c.formatPolicy("*", grant))
		partner.get("shared/a", "x-amz-expected-bucket-owner", "root").expectStatus(200)
		partner.get("shared/a", "x-amz-expected-bucket-owner", "partner").expectStatus(403)
		partner.putKeys("shared/b")
		partner.get("shared/absent").expectError(403, "AccessDenied").expectHeader("x-amz-delete-marker", "")
		for _, refused := range []response{
			partner.get("private"), partner.send("GET", "", "", nil), partner.send("DELETE", "", "policy", nil),
			scoped.get("shared/a"), scoped.send("DELETE", "", "policy", nil), scopedPartner.get("shared/a"), c.execute(c.newRequest("GET", "shared/a", "", nil)),
		} {
			refused.expectError(403, "AccessDenied")
		}

		block := "<PublicAccessBlockConfiguration><BlockPublicPolicy>true</BlockPublicPolicy><RestrictPublicBuckets>true</RestrictPublicBuckets></PublicAccessBlockConfiguration>"
		c.send("PUT", "", "publicAccessBlock", []byte(block)).expectStatus(200)
		partner.get("shared/a").expectStatus(403)
		c.send("PUT", "", "policy", []byte(c.formatPolicy("*", grant))).expectError(403, "AccessDenied")
		c.putPolicy("arn:aws:iam::partner:root", grant)
		partner.get("shared/a").expectStatus(200)

		c.putPolicy("*", statement{"Deny", "*", "*"})
		c.get("private").expectStatus(403)
		c.send("DELETE", "", "policy", nil).expectStatus(204)
		c.get("private").expectStatus(200)
	})
}

func TestAnonymousReadsNeedTheSettingAndAPolicy(t *testing.T) {
	runWithOwnCluster(t, func(t *testing.T, c client) {
		c = c.pinToOneGateway()
		c.putKeys("public/a", "private")
		c.putPolicy("*", statement{"Allow", "s3:*", "/public/*"})
		sendUnsigned := func(method, key, query string) response { return c.execute(c.newRequest(method, key, query, nil)) }
		for _, isAllowed := range []bool{false, true, false, true} {
			if _, err := adminapi.ChangeSettings.Call(t.Context(), c.cluster.admin, adminapi.Settings{Values: map[string]string{"allow_anonymous_reads": fmt.Sprint(isAllowed)}}); err != nil {
				t.Fatal(err)
			}
			waitUntil(t, "the gateway has the setting", func() bool { return (sendUnsigned("GET", "public/a", "").status == 200) == isAllowed })
		}
		sendUnsigned("HEAD", "public/a", "").expectStatus(200)
		sendUnsigned("GET", "public/a", "response-content-type=text/html").expectError(400, "InvalidRequest")
		for _, refused := range []response{
			sendUnsigned("GET", "private", ""), sendUnsigned("GET", "public/absent", ""), sendUnsigned("GET", "", ""), sendUnsigned("GET", "public/a", "acl"),
			sendUnsigned("PUT", "public/a", ""), sendUnsigned("DELETE", "public/a", ""), sendUnsigned("POST", "", "delete"), sendUnsigned("PUT", "", ""),
		} {
			refused.expectError(403, "AccessDenied")
		}
		c.bucket = "absent"
		sendUnsigned("GET", "public/a", "").expectError(403, "AccessDenied")
	})
}

func TestDenyAppliesToAnUploadInProgress(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c = c.pinToOneGateway()
		reader, writer := io.Pipe()
		request := c.newRequest("PUT", "key", "", nil, "Expect", "100-continue")
		request.Body, request.GetBody, request.ContentLength = reader, nil, 2
		result := make(chan response)
		go func() { result <- c.execute(c.sign(request, sigv4.UnsignedPayload)) }()
		_, _ = writer.Write([]byte("a"))
		time.Sleep(100 * time.Millisecond)
		c.putPolicy("*", statement{"Deny", "s3:PutObject", "/*"})
		_, _ = writer.Write([]byte("b"))
		writer.Close()
		(<-result).expectError(http.StatusForbidden, "AccessDenied")
		c.expectAbsent("key")
	})
}

func TestTagCountNeedsTheRightToReadTags(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.put("key", "content", "x-amz-tagging", "a=b")
		c.createKeyWithPolicy("root", statement{"Allow", "s3:GetObject*", "/*"}).get("key").expectHeader("x-amz-tagging-count", "1")
		c.createKeyWithPolicy("root", statement{"Allow", "s3:GetObject", "/*"}).get("key").expectStatus(200).expectHeader("x-amz-tagging-count", "")
	})
}

func TestOnlyThePrivateACLExists(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.putKeys("key")
		for _, key := range []string{"", "key"} {
			document := c.send("GET", key, "acl", nil).expectStatus(200).body
			c.send("PUT", key, "acl", document).expectStatus(200)
			c.send("PUT", key, "acl", nil, "x-amz-acl", "private").expectStatus(200)
			c.send("PUT", key, "acl", nil, "x-amz-acl", "public-read").expectError(501, "NotImplemented")
			c.send("PUT", key, "acl", []byte(strings.ReplaceAll(string(document), "root", "partner"))).expectError(501, "NotImplemented")
		}
		c.send("GET", "absent", "acl", nil).expectError(404, "NoSuchKey")
	})
}
