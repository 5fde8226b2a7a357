package s3_test

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base32"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/sts"
	"github.com/aws/aws-sdk-go-v2/service/sts/types"
	"github.com/aws/smithy-go"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/test/fixture"
)

func (c client) newSTSClient() *sts.Client {
	return sts.New(sts.Options{
		Region: c.cluster.Region, BaseEndpoint: aws.String("http://" + c.newRequest("POST", "", "", nil).URL.Host),
		HTTPClient: &http.Client{Transport: c.cluster.transport}, Credentials: staticCredentials{AccessKeyID: c.accessKey, SecretAccessKey: c.secretKey, SessionToken: c.sessionToken},
	})
}

type staticCredentials aws.Credentials

func (s staticCredentials) Retrieve(context.Context) (aws.Credentials, error) {
	return aws.Credentials(s), nil
}

func (c client) useSession(credentials *types.Credentials) client {
	c.accessKey, c.secretKey, c.sessionToken = *credentials.AccessKeyId, *credentials.SecretAccessKey, *credentials.SessionToken
	return c
}

func (c client) federate(subject, policy string) client {
	c.t.Helper()
	output, err := c.newSTSClient().GetFederationToken(c.t.Context(), &sts.GetFederationTokenInput{Name: &subject, Policy: &policy, DurationSeconds: aws.Int32(900)})
	if err != nil {
		c.t.Fatal(err)
	}
	return c.useSession(output.Credentials)
}

func (c client) assumeRole(arn, subject string) client {
	c.t.Helper()
	output, err := c.newSTSClient().AssumeRole(c.t.Context(), &sts.AssumeRoleInput{RoleArn: &arn, RoleSessionName: &subject})
	if err != nil {
		c.t.Fatal(err)
	}
	return c.useSession(output.Credentials)
}

// putRole returns the ARN of a role that has the name of the bucket.
func (c client) putRole(trust adminapi.Trust, statements ...statement) string {
	c.t.Helper()
	role, err := adminapi.PutRole.Call(c.t.Context(), c.cluster.admin, adminapi.RoleRequest{Owner: "root", Name: c.bucket, Policy: c.formatPolicy("", statements...), Trust: trust})
	if err != nil || role.Secret != "" {
		c.t.Fatalf("role %+v, error %v", role, err)
	}
	return role.ID
}

func (c client) waitForRefusalByAllGateways(key string) {
	c.t.Helper()
	for range c.cluster.Endpoints {
		c.gatewayIndex.Add(1)
		waitUntil(c.t, "the gateway refuses the session", func() bool { return c.pinToOneGateway().send("PUT", key, "", nil).status == 403 })
	}
}

func expectErrorCode(t *testing.T, err error, expected string) {
	t.Helper()
	if apiError, isAPIError := errors.AsType[smithy.APIError](err); !isAPIError || apiError.ErrorCode() != expected {
		t.Errorf("error %v, expected %s", err, expected)
	}
}

var ownPhotos = statement{"Allow", "s3:*", "/????/??/??/${sub}/*"}

func TestSessionReachesOnlyItsSubjectsKeys(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		service := c.createKey("service")
		role := c.putRole(adminapi.Trust{AccessKeys: []string{service.accessKey}}, ownPhotos)
		for _, ann := range []client{c.federate("ann", c.formatPolicy("", ownPhotos)), service.assumeRole(role, "ann")} {
			for range c.cluster.Endpoints {
				ann.putKeys("2027/01/10/ann/a.jpg")
			}
			ann.postFormWithSession("2027/01/10/ann/b.jpg").expectStatus(204)
			ann.execute(ann.presign(ann.newRequest("GET", "2027/01/10/ann/b.jpg", "", nil), time.Now())).expectBody("content")
			for _, key := range []string{"2027/01/10/bob/a.jpg", "2027/01/10/bob/ann/a.jpg", "2027/01/10/anna/a.jpg"} {
				ann.send("PUT", key, "", nil).expectError(403, "AccessDenied")
			}
			_, err := ann.newSTSClient().GetFederationToken(t.Context(), &sts.GetFederationTokenInput{Name: aws.String("bob"), Policy: aws.String(c.formatPolicy("", ownPhotos))})
			expectErrorCode(t, err, "AccessDenied")
			_, err = ann.newSTSClient().AssumeRole(t.Context(), &sts.AssumeRoleInput{RoleArn: &role, RoleSessionName: aws.String("bob")})
			expectErrorCode(t, err, "AccessDenied")

			claims, _ := base64.RawURLEncoding.DecodeString(ann.sessionToken[3:])
			edited := ann
			edited.sessionToken = "ts1" + base64.RawURLEncoding.EncodeToString([]byte(strings.Replace(string(claims), "ann", "bob", 1)))
			edited.send("PUT", "2027/01/10/bob/a.jpg", "", nil).expectError(400, "InvalidToken")
			digest := sha256.Sum256([]byte(edited.sessionToken))
			edited.accessKey = "ASIA" + base32.StdEncoding.EncodeToString(digest[:10])
			edited.send("PUT", "2027/01/10/bob/a.jpg", "", nil).expectError(403, "SignatureDoesNotMatch")
			ann.sessionToken = ""
			ann.get("2027/01/10/ann/a.jpg").expectError(403, "InvalidAccessKeyId")
		}
		service.assumeRole(role, "**").send("PUT", "2027/01/10/bob/a.jpg", "", nil).expectError(403, "AccessDenied")
		_, err := c.newSTSClient().AssumeRole(t.Context(), &sts.AssumeRoleInput{RoleArn: &role, RoleSessionName: aws.String("ann")})
		expectErrorCode(t, err, "AccessDenied")
		for code, inputs := range map[string][]sts.AssumeRoleInput{
			"ValidationError":         {{RoleSessionName: aws.String("ann/b")}, {DurationSeconds: aws.Int32(43201)}, {PolicyArns: []types.PolicyDescriptorType{{Arn: &role}}}},
			"MalformedPolicyDocument": {{Policy: aws.String("{}")}},
			"PackedPolicyTooLarge":    {{Policy: aws.String(c.formatPolicy("", statement{"Allow", "*", "/" + strings.Repeat("a", 2048)}))}},
		} {
			for _, input := range inputs {
				input.RoleArn, input.RoleSessionName = &role, cmp.Or(input.RoleSessionName, aws.String("ann"))
				_, err := service.newSTSClient().AssumeRole(t.Context(), &input)
				expectErrorCode(t, err, code)
			}
		}
	})
}

func TestSessionsEndWithTheirIssuersRights(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		const annKey, bobKey = "2027/01/10/ann/a.jpg", "2027/01/10/bob/a.jpg"
		requireSuccess := func(_ any, err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		issuer := c.createKey("root")
		federated := issuer.federate("ann", c.formatPolicy("", ownPhotos))
		federated.putKeys(annKey)
		requireSuccess(adminapi.ScopeKey.Call(t.Context(), c.cluster.admin, adminapi.ScopeRequest{ID: issuer.accessKey, Scopes: []adminapi.Scope{{Bucket: c.bucket, Read: true}}}))
		federated.waitForRefusalByAllGateways(annKey)
		federated.get(annKey).expectStatus(200)

		trust := adminapi.Trust{AccessKeys: []string{issuer.accessKey}}
		role := c.putRole(trust, ownPhotos)
		ann, bob := issuer.assumeRole(role, "ann"), issuer.assumeRole(role, "bob")
		requireSuccess(adminapi.RevokeSessions.Call(t.Context(), c.cluster.admin, adminapi.SessionRequest{ID: role, Subject: new("ann")}))
		ann.waitForRefusalByAllGateways(annKey)
		bob.putKeys(bobKey)
		ann = issuer.assumeRole(role, "ann")
		ann.putKeys(annKey)

		requireSuccess(adminapi.RevokeKey.Call(t.Context(), c.cluster.admin, adminapi.KeyRequest{ID: role}))
		c.putRole(trust, ownPhotos)
		bob.waitForRefusalByAllGateways(bobKey)
		ann = issuer.assumeRole(role, "ann")
		ann.putKeys(annKey)
		requireSuccess(adminapi.RevokeKey.Call(t.Context(), c.cluster.admin, adminapi.KeyRequest{ID: issuer.accessKey}))
		ann.waitForRefusalByAllGateways(annKey)
		federated.get(annKey).expectError(403, "InvalidAccessKeyId")
	})
}

func TestSessionExpires(t *testing.T) {
	if fixture.UsesProcesses {
		t.Skip("it takes 15 minutes of real time")
	}
	runWithOwnCluster(t, func(t *testing.T, c client) {
		ann := c.federate("ann", c.formatPolicy("", statement{"Allow", "s3:*", "*"}))
		presigned := ann.presign(ann.newRequest("PUT", "key", "", nil), time.Now())
		time.Sleep(14 * time.Minute)
		ann.putKeys("key")
		time.Sleep(61 * time.Second)
		ann.get("key").expectError(400, "ExpiredToken")
		ann.execute(presigned).expectError(400, "ExpiredToken")
		ann.postFormWithSession("key").expectError(400, "ExpiredToken")
	})
}

func TestRightsThatCanNeverApplyAreRefused(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		for _, issuer := range []string{"https://login.example/?tenant=a", "https://login.example/" + strings.Repeat("a", 1024)} {
			role := adminapi.RoleRequest{Owner: "root", Name: c.bucket, Policy: c.formatPolicy("", ownPhotos), Trust: adminapi.Trust{OIDCIssuer: issuer, OIDCAudience: "photos"}}
			if _, err := adminapi.PutRole.Call(t.Context(), c.cluster.admin, role); err == nil || !strings.Contains(err.Error(), "issuer") {
				t.Errorf("issuer %.40q: error %v, expected its refusal", issuer, err)
			}
		}
		key := adminapi.AccessKey{Owner: "root", Scopes: []adminapi.Scope{{Bucket: c.bucket + "/2027", Read: true}}}
		if _, err := adminapi.CreateKey.Call(t.Context(), c.cluster.admin, key); err == nil || !strings.Contains(err.Error(), "slash") {
			t.Errorf("a scope with a slash in its bucket: error %v, expected its refusal", err)
		}
	})
}

func TestEndedSessionsStayEnded(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		const key = "2027/01/10/ann/a.jpg"
		backend, other := c.createKey("root"), c.createKey("root")
		bothKeys := adminapi.Trust{AccessKeys: []string{backend.accessKey, other.accessKey}}
		role := c.putRole(bothKeys, ownPhotos)
		ended, continued := backend.assumeRole(role, "ann"), other.assumeRole(role, "ann")
		c.putRole(adminapi.Trust{AccessKeys: []string{other.accessKey}}, ownPhotos)
		c.putRole(bothKeys, ownPhotos)
		c.refreshMaps()
		ended.send("PUT", key, "", nil).expectError(403, "InvalidAccessKeyId")
		continued.putKeys(key)
		backend.assumeRole(role, "ann").putKeys(key)
	})
}

func TestRevocationOfAKeysSessionsIncludesItsAssumedRoles(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		backend := c.createKey("root")
		role := c.putRole(adminapi.Trust{AccessKeys: []string{backend.accessKey}}, statement{"Allow", "s3:*", "/*"})
		ann, bob := backend.assumeRole(role, "ann"), backend.assumeRole(role, "bob")
		revokeSessions := func(subject *string) {
			if _, err := adminapi.RevokeSessions.Call(t.Context(), c.cluster.admin, adminapi.SessionRequest{ID: backend.accessKey, Subject: subject}); err != nil {
				t.Fatal(err)
			}
			c.refreshMaps()
		}
		revokeSessions(new("ann"))
		ann.send("PUT", "key", "", nil).expectError(403, "InvalidAccessKeyId")
		bob.putKeys("key")
		revokeSessions(nil)
		bob.send("PUT", "key", "", nil).expectError(403, "InvalidAccessKeyId")
		backend.assumeRole(role, "bob").putKeys("key")
	})
}

func TestSessionPolicyBoundsTheCostOfABulkDeletion(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		var keys []string
		for number := range 200 {
			keys = append(keys, fmt.Sprint(strings.Repeat("a", 1000), number))
		}
		for pattern, isRefused := range map[string]bool{"/*.jpg": false, "/*" + strings.Repeat("?", 60) + "b": true} {
			ann := c.federate("ann", c.formatPolicy("", statement{"Deny", "s3:DeleteObject", pattern}, statement{"Allow", "s3:DeleteObject", "/*"}))
			body := formatDeleteRequest(keys...)
			result := string(ann.send("POST", "", "delete", []byte(body), "Content-MD5", computeContentMD5(body)).expectStatus(200).body)
			if strings.Contains(result, "Send fewer keys") != isRefused || !strings.Contains(result, "<Deleted>") {
				t.Errorf("pattern %.20s: %d keys were deleted, expected a refusal of the last ones: %v", pattern, strings.Count(result, "<Deleted>"), isRefused)
			}
		}
	})
}
