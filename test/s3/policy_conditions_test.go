package s3_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/sts"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

// formatConditionalPolicy returns a key's policy that allows action under condition or, if effect is Deny, unless it holds.
func formatConditionalPolicy(effect, action, condition string) string {
	statements := fmt.Sprintf(`{"Effect":%q,"Action":%q,"Resource":"*","Condition":%s}`, effect, action, condition)
	if effect == "Deny" {
		statements += `,{"Effect":"Allow","Action":"*","Resource":"*"}`
	}
	return `{"Version":"2012-10-17","Statement":[` + statements + `]}`
}

func (c client) createKeyWithDocument(document string) client {
	c.t.Helper()
	return c.useKey(adminapi.CreateKey.Call(c.t.Context(), c.cluster.admin, adminapi.AccessKey{Owner: "root", Policy: document}))
}

func TestConditionsDistinguishEmptyFromAbsentParameters(t *testing.T) {
	runWithBucket(t, func(t *testing.T, owner client) {
		for _, test := range []struct {
			effect, condition, parameter string
			expectedStatuses             []int // Without the parameter, with an empty value, and with "/".
		}{
			{"Allow", `{"StringEquals":{"s3:delimiter":""}}`, "delimiter", []int{403, 200, 403}},
			{"Allow", `{"Null":{"s3:delimiter":"false"}}`, "delimiter", []int{403, 200, 200}},
			{"Allow", `{"Null":{"s3:prefix":"false"}}`, "prefix", []int{403, 200, 200}},
			{"Allow", `{"Null":{"s3:prefix":"true"}}`, "prefix", []int{200, 403, 403}},
			{"Allow", `{"StringEquals":{"s3:prefix":""}}`, "prefix", []int{200, 200, 403}},
			{"Deny", `{"StringEquals":{"s3:delimiter":""}}`, "delimiter", []int{200, 403, 200}},
			{"Deny", `{"Null":{"s3:delimiter":"true"}}`, "delimiter", []int{403, 403, 200}},
			{"Deny", `{"Null":{"s3:prefix":"true"}}`, "prefix", []int{403, 403, 200}},
		} {
			c := owner.createKeyWithDocument(formatConditionalPolicy(test.effect, "s3:ListBucket", test.condition))
			for index, query := range []string{"", test.parameter + "=", test.parameter + "=%2F"} {
				if actual := c.send("GET", "", query, nil).status; actual != test.expectedStatuses[index] {
					t.Errorf("%s if %s, query %q: status %d, expected %d", test.effect, test.condition, query, actual, test.expectedStatuses[index])
				}
			}
		}
	})
}

func TestConditionOnTheACLAppliesToTheCreationOfAnUpload(t *testing.T) {
	runWithBucket(t, func(t *testing.T, owner client) {
		for effect, operator := range map[string]string{"Allow": "StringEquals", "Deny": "StringNotEquals"} {
			c := owner.createKeyWithDocument(formatConditionalPolicy(effect, "s3:PutObject", `{"`+operator+`":{"s3:x-amz-acl":"bucket-owner-full-control"}}`))
			c.send("POST", "key", "uploads", nil).expectError(403, "AccessDenied")
			c.send("PUT", "key", "", nil).expectError(403, "AccessDenied")
			upload := c.createUpload("key", "x-amz-acl", "bucket-owner-full-control")
			upload.sendPart(1, "part", "x-amz-acl", "private").expectError(403, "AccessDenied")
			upload.complete(upload.putPart(1, "part")).expectStatus(200)
		}
	})
}

func TestACLHeaderEscapesNoDenyAndNoBlock(t *testing.T) {
	runWithBucket(t, func(t *testing.T, owner client) {
		owner.put("source", "content")
		expectStatuses := func(c client, acl string, expected int) {
			t.Helper()
			c.send("PUT", "key", "", nil, "x-amz-acl", acl).expectStatus(expected)
			c.send("PUT", "key", "", nil, "x-amz-acl", acl, "x-amz-copy-source", c.bucket+"/source").expectStatus(expected)
			c.send("POST", "key", "uploads", nil, "x-amz-acl", acl).expectStatus(expected)
		}
		denied := owner.createKeyWithPolicy("root", statement{"Allow", "s3:*", "/*"}, statement{"Deny", "s3:PutObjectAcl", "/*"})
		expectStatuses(denied, "bucket-owner-full-control", 403)
		expectStatuses(denied, "", 200)
		expectStatuses(owner.createKeyWithPolicy("root", statement{"Allow", "s3:*Object", "/*"}), "public-read", 200)
		owner.send("PUT", "", "publicAccessBlock", []byte("<PublicAccessBlockConfiguration><BlockPublicAcls>true</BlockPublicAcls></PublicAccessBlockConfiguration>")).expectStatus(200)
		owner.refreshMaps()
		expectStatuses(owner, "public-read", 403)
		expectStatuses(owner, "private", 200)
	})
}

func TestAmbiguousPoliciesAreRefused(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		denial := statement{"Deny", "s3:GetObject", "/*"}
		c.send("PUT", "", "policy", []byte(c.formatPolicy(c.accessKey, denial))).expectError(400, "MalformedPolicy")
		c.createKey("owner-of-" + c.bucket)
		c.putPolicy("owner-of-"+c.bucket, denial)

		for _, version := range []string{``, `,"Version":"2008-10-17"`} {
			formatPolicy := func(principal, resource string) string {
				return strings.Replace(c.formatPolicy(principal, statement{"Allow", "s3:GetObject", resource}), `,"Version":"2012-10-17"`, version, 1)
			}
			const resource = "/${aws:PrincipalAccount}/*"
			c.send("PUT", "", "policy", []byte(formatPolicy("*", "/*"))).expectStatus(204)
			c.send("PUT", "", "policy", []byte(formatPolicy("*", resource))).expectError(400, "MalformedPolicy")
			_, err := c.newSTSClient().GetFederationToken(t.Context(), &sts.GetFederationTokenInput{Name: aws.String("ann"), Policy: aws.String(formatPolicy("", resource))})
			expectErrorCode(t, err, "MalformedPolicyDocument")
			if _, err := adminapi.CreateKey.Call(t.Context(), c.cluster.admin, adminapi.AccessKey{Owner: "root", Policy: formatPolicy("", resource)}); err == nil {
				t.Error("a key got a policy with a variable and without the Version of variables")
			}
		}
	})
}

func TestPhonePolicyOfTheManualConfinesAUser(t *testing.T) {
	manual, err := os.ReadFile("../../docs/access.md")
	if err != nil {
		t.Fatal(err)
	}
	document := string(regexp.MustCompile("(?s)```json\n(.*?)```").FindSubmatch(manual)[1])
	runWithBucket(t, func(t *testing.T, c client) {
		role, err := adminapi.PutRole.Call(t.Context(), c.cluster.admin, adminapi.RoleRequest{
			Owner: "root", Name: c.bucket, Policy: strings.ReplaceAll(document, ":::photos", ":::"+c.bucket), Trust: adminapi.Trust{AccessKeys: []string{c.accessKey}},
		})
		if err != nil {
			t.Fatal(err)
		}
		const key = "2027/01/10/ann/video.mp4"
		ann := c.assumeRole(role.ID, "ann")
		for index, character := range key[:len("2027/01/10")] {
			if character != '/' {
				ann.send("PUT", key[:index]+"/"+key[index+1:], "", nil).expectError(403, "AccessDenied")
			}
		}
		ann.send("PUT", "2027/01/10/bob/video.mp4", "", nil).expectError(403, "AccessDenied")
		upload := ann.createUpload(key)
		part := upload.putPart(1, "part")
		ann.send("GET", "", "uploads&prefix=2027/01/10/ann/", nil).expectStatus(200)
		ann.send("GET", "", "uploads&prefix=2027/01/10/", nil).expectError(403, "AccessDenied")
		ann.send("GET", key, upload.query, nil).expectStatus(200)
		upload.complete(part).expectStatus(200)
		ann.expectContent(key, "part")
	})
}
