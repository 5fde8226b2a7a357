package policy

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

type mapContext map[Key]string

func (c mapContext) GetConditionValue(key Key) (string, bool) {
	value, isPresent := c[key]
	return value, isPresent
}

func generateText(random *rand.Rand, maxLength int, alphabet ...string) (text string) {
	for range random.IntN(maxLength + 1) {
		text += alphabet[random.IntN(len(alphabet))]
	}
	return text
}

func TestPatternsMatchLikeRegularExpressions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		subject := "a" + generateText(random, 2, "a", "*", "?", "é")
		source := generateText(random, 6, "a", "b", "/", "é", "*", "?", "${sub}", "${*}")
		expression := strings.NewReplacer("${sub}", regexp.QuoteMeta(subject), "${*}", `\*`, "*", ".*", "?", ".").Replace(source)
		parsed, err := (&parser{kind: KindSession}).parsePattern(source, true)
		if err != nil {
			t.Fatal(err)
		}
		request, text := &Request{Principal: Principal{Subject: subject}}, generateText(random, 6, "a", "b", "/", "é", "*", subject)
		expected := regexp.MustCompile("^" + expression + "$").MatchString(text)
		if parsed.matches(text, false, request) != expected {
			t.Fatalf("pattern %q with subject %q on %q: expected %v", source, subject, text, expected)
		}
		for length := range text {
			if expected && !parsed.matches(text[:length], true, request) {
				t.Fatalf("pattern %q with subject %q matches %q, but not its prefix of %d bytes", source, subject, text, length)
			}
		}
	}
}

// scopeRequirements holds the rights of which each action needed one before scopes were compiled, and on which keys.
var scopeRequirements = []struct {
	actions        []Action
	letters, reach string
}{
	{[]Action{GetObject, GetObjectVersion, GetObjectAttributes, GetObjectTagging, GetObjectVersionTagging, ListBucket, ListBucketVersions}, "r", "key"},
	{[]Action{GetObjectRetention, GetObjectLegalHold}, "rl", "key"},
	{[]Action{PutObject, TagNewObject, AbortMultipartUpload}, "wp", "key"},
	{[]Action{DeleteObject, PutObjectTagging, DeleteObjectTagging, PutObjectVersionTagging, DeleteObjectVersionTagging}, "w", "key"},
	{[]Action{DeleteObjectVersion, SelectVersionForTagging, SelectVersionForTagDeletion}, "v", "key"},
	{[]Action{PutObjectRetention, PutObjectLegalHold}, "l", "key"},
	{[]Action{BypassGovernanceRetention}, "b", "key"},
	{[]Action{ListMultipartUploadParts, ListBucketMultipartUploads}, "rwpvl", "key"},
	{[]Action{HeadBucket, GetBucketLocation, GetBucketVersioning, GetEncryptionConfiguration, GetBucketObjectLockConfiguration}, "rwpvl", "any key"},
	{[]Action{GetBucketCORS, GetBucketTagging, GetLifecycleConfiguration}, "rwpvl", "bucket"},
	{[]Action{CreateBucket, DeleteBucket, PutBucketCORS, PutBucketTagging, PutEncryptionConfiguration}, "w", "bucket"},
	{[]Action{PutBucketVersioning, PutLifecycleConfiguration, PutBucketObjectLockConfiguration, PutBucketPolicy, DeleteBucketPolicy, PutBucketPublicAccessBlock}, "", "bucket"},
}

func TestCompiledScopesGrantExactlyTheirRights(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	everyone, err := ParseBucketPolicy("a", `{"Statement":{"Effect":"Allow","Principal":"*","Action":"*","Resource":"*"}}`)
	if err != nil {
		t.Fatal(err)
	}
	generateKey := func() string { return generateText(random, 3, "a", "/", "?", "${sub}") }
	for range 2000 {
		var scopes []*clusterpb.Scope
		var letters []string
		for range 1 + random.IntN(3) {
			text := generateText(random, 3, "r", "w", "p", "v", "l", "b")
			has := func(letter string) bool { return strings.Contains(text, letter) }
			letters = append(letters, text)
			scopes = append(scopes, &clusterpb.Scope{
				Bucket: generateText(random, 2, "a") + generateText(random, 1, "", "", "/a"), Prefix: generateKey(),
				Read: has("r"), Write: has("w"), Put: has("p"), DeleteVersions: has("v"), Lock: has("l"), BypassGovernance: has("b"),
			})
		}
		request := Request{Principal: Principal{Owner: "alice", KeyPolicy: CompileScopes(scopes), MayBypassGovernance: true}}
		for _, requirement := range scopeRequirements {
			for _, request.Action = range requirement.actions {
				request.Bucket, request.Key = Bucket{Name: "a", Owner: "alice", Policy: everyone}, generateKey()+generateKey()
				var expected, namesBucket bool
				for index, scope := range scopes {
					isReached := map[string]bool{"key": strings.HasPrefix(request.Key, scope.Prefix), "any key": true, "bucket": scope.Prefix == ""}[requirement.reach]
					expected = expected || isReached && (scope.Bucket == "" || scope.Bucket == "a") && strings.ContainsAny(letters[index], requirement.letters)
					namesBucket = namesBucket || scope.Bucket == "a"
				}
				if (Evaluate(&request) == Allowed) != expected {
					t.Fatalf("scopes %v, %v on %q: expected allowed = %v", scopes, request.Action, request.Key, expected)
				}
				if request.Bucket.Owner = "bob"; !namesBucket && Evaluate(&request) == Allowed {
					t.Fatalf("scopes %v allow %v in the bucket of another owner", scopes, request.Action)
				}
			}
		}
	}
}

func TestParsingRefusesWhatEvaluationWouldIgnore(t *testing.T) {
	const valid = `{"Version":"2012-10-17","Statement":[{"Effect":"Deny","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::photos/*"}]}`
	if _, err := ParseBucketPolicy("photos", "\uFEFF\r\n"+valid+"\r\n"); err != nil {
		t.Fatal(err)
	}
	withCondition := func(condition string) [2]string {
		return [2]string{`"Effect"`, `"Condition":` + condition + `,"Effect"`}
	}
	for expected, replacement := range map[string][2]string{
		"Effect is":           {"Deny", "deny"},
		"Version is":          {"2012", "2013"},
		"twice":               {`"Action"`, `"Action":"s3:PutObject","Action"`},
		"both Action":         {`"Action"`, `"NotAction":"s3:PutObject","Action"`},
		`"NotPrincipal"`:      {"Principal", "NotPrincipal"},
		`"Conditions"`:        {`"Effect"`, `"Conditions":{},"Effect"`},
		"requires a Principa": {`"Principal":"*",`, ""},
		"principal is":        {`"*",`, `{"AWS":"arn:aws:iam::alice:user/bob"},`},
		`"Service"`:           {`"*",`, `{"Service":"s3"},`},
		`"s3:GetObjcet"`:      {"GetObject", "GetObjcet"},
		"Action is empty":     {`"s3:GetObject"`, "[]"},
		"not in bucket":       {"photos/", "photos2/"},
		"resource is":         {"arn:aws:s3:::", ""},
		"no action applies":   {"photos/*", "photos"},
		"closing brace":       {"/*", "/${sub"},
		"role or a session":   {"/*", "/${sub}/*"},
		`"aws:username"`:      {"/*", "/${aws:username}/*"},
		"is no variable":      {"/*", "/${aws:Referer}/*"},
		"text after":          {"]}", "]}{}"},
		"not valid JSON":      {"]}", "]"},
		"levels":              {"[", strings.Repeat("[", 20)},
		"exceeds":             {"[", "[" + strings.Repeat(" ", MaxDocumentBytes)},
		"operator is not":     withCondition(`{"DateLessThan":{"aws:CurrentTime":"2030-01-01"}}`),
		"ExistingObjectTag":   withCondition(`{"StringEquals":{"s3:ExistingObjectTag/a":"b"}}`),
		"type of":             withCondition(`{"StringEquals":{"aws:SourceIp":"10.0.0.0/8"}}`),
		"CIDR":                withCondition(`{"IpAddress":{"aws:SourceIp":"10.0.0.0/33"}}`),
		"true or false":       withCondition(`{"Bool":{"aws:SecureTransport":"no"}}`),
		"object with a key":   withCondition(`{"Bool":{}}`),
	} {
		document := strings.Replace(valid, replacement[0], replacement[1], 1)
		if _, err := ParseBucketPolicy("photos", document); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.200s: error %v, expected %q", document, err, expected)
		}
	}
	if _, err := Parse(KindKey, `{"Statement":{"Effect":"Allow","Action":"*","Resource":"arn:aws:s3:::a/${sub}"}}`); err == nil {
		t.Error("the policy of a key has ${sub}, with which its sessions would exceed it")
	}
}

func TestConditions(t *testing.T) {
	context := mapContext{KeySourceIP: "::ffff:10.1.2.3", KeySecureTransport: "false", KeyReferer: "https://a.example/x"}
	for condition, expected := range map[string]bool{
		`{"IpAddress":{"aws:SourceIp":["2001:db8::/32","10.0.0.0/8"]}}`:                         true,
		`{"IpAddress":{"AWS:sourceip":"10.1.2.4"}}`:                                             false,
		`{"NotIpAddress":{"aws:SourceIp":["192.0.2.0/24","10.1.2.3"]}}`:                         false,
		`{"Bool":{"aws:SecureTransport":false}}`:                                                true,
		`{"Bool":{"aws:SecureTransport":"True"}}`:                                               false,
		`{"StringLike":{"aws:Referer":"https://a.example/*"}}`:                                  true,
		`{"StringEquals":{"aws:Referer":"https://a.example/*"}}`:                                false,
		`{"StringLike":{"aws:UserAgent":"*"}}`:                                                  false,
		`{"StringLikeIfExists":{"aws:UserAgent":"x"}}`:                                          true,
		`{"StringLikeIfExists":{"aws:Referer":"x"}}`:                                            false,
		`{"StringNotEquals":{"aws:UserAgent":"x"}}`:                                             true,
		`{"Null":{"aws:UserAgent":true,"aws:Referer":false}}`:                                   true,
		`{"StringLike":{"s3:prefix":"????/${sub}/*"}}`:                                          true,
		`{"StringLike":{"s3:prefix":"????/${sub}/*"},"Bool":{"aws:SecureTransport":true}}`:      false,
		`{"StringEquals":{"sub":"ann","s3:ResourceAccount":["bob","${aws:PrincipalAccount}"]}}`: true,
	} {
		parsed, err := Parse(KindSession, `{"Statement":{"Effect":"Allow","Action":"s3:List*","Resource":"*","Condition":`+condition+`}}`)
		if err != nil {
			t.Fatal(err)
		}
		request := Request{
			Principal: Principal{Owner: "alice", Subject: "ann", SessionPolicy: parsed}, Action: ListBucket,
			Bucket: Bucket{Name: "photos", Owner: "alice"}, Key: "2027/ann/", Context: context,
		}
		if (Evaluate(&request) == Allowed) != expected {
			t.Errorf("%s: expected allowed = %v", condition, expected)
		}
	}
}

func TestDenyOfAListingWithoutAPrefix(t *testing.T) {
	parsed, err := ParseBucketPolicy("photos", `{"Statement":{"Effect":"Deny","Principal":"*","Action":"s3:ListBucket","Resource":"*","Condition":{"Null":{"s3:prefix":true}}}}`)
	if err != nil {
		t.Fatal(err)
	}
	for prefix, expected := range map[string]Decision{"": ExplicitlyDenied, "2027/": Allowed} {
		request := Request{Principal: Principal{Owner: "alice"}, Action: ListBucket, Bucket: Bucket{Name: "photos", Owner: "alice", Policy: parsed}, Key: prefix}
		if decision := Evaluate(&request); decision != expected {
			t.Errorf("prefix %q: decision %d, expected %d", prefix, decision, expected)
		}
	}
}

func TestDecisionsOnSetsOfKeysAgreeWithThoseOnEachKey(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	allowedCount := 0
	for range 5000 {
		var statements []string
		for _, effect := range []string{"Allow", "Allow", "Deny"}[:1+random.IntN(3)] {
			element, resource := generateText(random, 1, "Not")+"Resource", generateText(random, 3, "a", "b", "?", "*", "*")
			statements = append(statements, `{"Effect":"`+effect+`","Action":"s3:GetObject","`+element+`":"arn:aws:s3:::photos/`+resource+`"}`)
		}
		parsed, err := Parse(KindKey, `{"Statement":[`+strings.Join(statements, ",")+`]}`)
		if err != nil {
			t.Fatal(err)
		}
		isAllowed := func(request Request) bool {
			request.Principal, request.Action, request.Bucket = Principal{Owner: "alice", KeyPolicy: parsed}, GetObject, Bucket{Name: "photos", Owner: "alice"}
			return Evaluate(&request) == Allowed
		}
		prefix := generateText(random, 2, "a", "b")
		allowsEveryKey, allowsAnyKey := isAllowed(Request{Key: prefix, IsEveryKey: true}), isAllowed(Request{IsAnyKey: true})
		if allowsEveryKey {
			allowedCount++
		}
		for range 20 {
			key := prefix + generateText(random, 3, "a", "b", "c")
			if allowsKey := isAllowed(Request{Key: key}); allowsEveryKey && !allowsKey || allowsKey && !allowsAnyKey {
				t.Fatalf("%s: key %q allowed = %v, every key with prefix %q = %v, any key = %v", statements, key, allowsKey, prefix, allowsEveryKey, allowsAnyKey)
			}
		}
	}
	if allowedCount < 1000 {
		t.Errorf("%d policies allow every key of a prefix, expected at least 1000", allowedCount)
	}
}

func TestMatchingIsLimitedAndThenRefuses(t *testing.T) {
	const suffixPattern = `"arn:aws:s3:::photos/*.jpg",`
	for resources, expected := range map[string]Decision{
		strings.Repeat(suffixPattern, 90):                           Allowed,
		`"arn:aws:s3:::photos/*` + strings.Repeat("?", 500) + `x",`: TooComplex,
	} {
		parsed, err := Parse(KindSession, `{"Statement":[{"Effect":"Allow","Action":"*","Resource":"*"},{"Effect":"Deny","Action":"*","Resource":[`+resources+`"arn:aws:s3:::b"]}]}`)
		if err != nil {
			t.Fatal(err)
		}
		request := Request{Principal: Principal{Owner: "alice", SessionPolicy: parsed}, Action: GetObject, Bucket: Bucket{Name: "photos", Owner: "alice"}, Key: strings.Repeat("a", 1024)}
		for range 2 {
			if decision := Evaluate(&request); decision != expected || request.matchStepCount > maxMatchSteps+10 {
				t.Errorf("%.60s: decision %d after %d steps, expected %d", resources, decision, request.matchStepCount, expected)
			}
		}
	}
}

func TestLimitsOfABucketPolicy(t *testing.T) {
	parse := func(effect, principal string) *Policy {
		parsed, err := ParseBucketPolicy("photos", `{"Statement":{"Effect":"`+effect+`","Principal":{"AWS":"`+principal+`"},"Action":"*","Resource":"*"}}`)
		if err != nil {
			t.Fatal(err)
		}
		return parsed
	}
	role := FormatRoleARN("bob", "cdn")
	alice, bob := Principal{Owner: "alice"}, Principal{Owner: "bob", KeyID: "KEY", MayBypassGovernance: true}
	for name, test := range map[string]struct {
		principal    Principal
		policy       *Policy
		isRestricted bool
		action       Action
		expected     Decision
	}{
		"another owner":            {bob, parse("Allow", "arn:aws:iam::bob:root"), true, PutObject, Allowed},
		"a third owner":            {bob, parse("Allow", "carol"), false, GetObject, NotAllowedByBucket},
		"an owner named as a key":  {bob, parse("Allow", "KEY"), false, GetObject, NotAllowedByBucket},
		"a role":                   {Principal{Owner: "bob", KeyID: role}, parse("Allow", role), false, GetObject, Allowed},
		"a key of a role's owner":  {bob, parse("Allow", role), false, GetObject, NotAllowedByBucket},
		"a foreign configuration":  {bob, parse("Allow", "*"), false, PutLifecycleConfiguration, NotAllowedByBucket},
		"a foreign bypass":         {bob, parse("Allow", "*"), false, BypassGovernanceRetention, NotAllowedByBucket},
		"a bypass by the owner":    {alice, parse("Allow", "*"), false, BypassGovernanceRetention, NotAllowedByKey},
		"an anonymous read":        {Principal{}, parse("Allow", "*"), false, GetObject, Allowed},
		"an anonymous write":       {Principal{}, parse("Allow", "*"), false, PutObject, NotAllowedByBucket},
		"a restricted public read": {bob, parse("Allow", "*"), true, GetObject, NotAllowedByBucket},
		"a Deny for the owner":     {alice, parse("Deny", "*"), false, GetObject, ExplicitlyDenied},
		"a repair by the owner":    {alice, parse("Deny", "*"), false, DeleteBucketPolicy, Allowed},
		"a repair by a session":    {Principal{Owner: "alice", Subject: "ann"}, parse("Deny", "*"), false, DeleteBucketPolicy, ExplicitlyDenied},
	} {
		bucket := Bucket{Name: "photos", Owner: "alice", Policy: test.policy, RestrictsPublicPolicy: test.isRestricted}
		if decision := Evaluate(&Request{Principal: test.principal, Action: test.action, Bucket: bucket, Key: "a"}); decision != test.expected {
			t.Errorf("%s: decision %d, expected %d", name, decision, test.expected)
		}
	}
}
