package s3

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/policy"
	"github.com/tristore/tristore/internal/s3/sigv4"
	"github.com/tristore/tristore/internal/session"
	"github.com/tristore/tristore/internal/session/sessionpb"
)

const (
	stsNamespace       = ` xmlns="https://sts.amazonaws.com/doc/2011-06-15/"`
	maxSTSBodyBytes    = 64 << 10
	minSessionDuration = 15 * time.Minute
)

var (
	errValidation          = &apiError{400, "ValidationError", ""}
	errInvalidAction       = &apiError{400, "InvalidAction", ""}
	errMalformedDocument   = &apiError{400, "MalformedPolicyDocument", ""}
	errPolicyTooLarge      = &apiError{400, "PackedPolicyTooLarge", ""}
	errInvalidIdentity     = &apiError{400, "InvalidIdentityToken", ""}
	errExpiredIdentity     = &apiError{400, "ExpiredTokenException", ""}
	errProviderUnavailable = &apiError{400, "IDPCommunicationError", ""}
)

// stsCall is a request to the security token service.
type stsCall struct {
	*request
	body       []byte
	parameters url.Values
	response   *xmlDocument
}

// stsAction lists the parameters that it honors, besides Action and Version.
type stsAction struct {
	handle     func(*stsCall) error
	parameters []string
}

var stsActions = map[string]stsAction{
	"GetCallerIdentity":         {(*stsCall).getCallerIdentity, nil},
	"GetFederationToken":        {(*stsCall).getFederationToken, []string{"Name", "Policy", "DurationSeconds"}},
	"AssumeRole":                {(*stsCall).assumeRole, []string{"RoleArn", "RoleSessionName", "Policy", "DurationSeconds"}},
	"AssumeRoleWithWebIdentity": {(*stsCall).assumeRoleWithWebIdentity, []string{"RoleArn", "RoleSessionName", "WebIdentityToken", "Policy", "DurationSeconds"}},
}

func (r *request) isSTSRequest() bool {
	return r.http.Method == http.MethodPost && r.bucketName == "" && r.http.URL.Path == "/"
}

func (r *request) handleSTS() (err error) {
	body := meteredReader{source: io.LimitReader(r.http.Body, maxSTSBodyBytes+1), pool: r.memory.requestBodies}
	defer body.release()
	call := stsCall{request: r}
	if call.body, err = io.ReadAll(&body); err != nil {
		return translateBodyError(err)
	}
	if len(call.body) > maxSTSBodyBytes {
		return errValidation.withMessage("The body exceeds %d bytes.", maxSTSBodyBytes)
	}
	if call.parameters, err = url.ParseQuery(r.http.URL.RawQuery + "&" + string(call.body)); err != nil {
		return errValidation.withMessage("The body is not a URL-encoded form.")
	}
	name := call.parameters.Get("Action")
	action, isKnown := stsActions[name]
	if !isKnown {
		return errInvalidAction.withMessage("Action is %.64q, expected GetFederationToken, AssumeRole, AssumeRoleWithWebIdentity or GetCallerIdentity.", name)
	}
	r.operation.name = name
	for parameter, values := range call.parameters {
		if len(values) > 1 || parameter != "Action" && parameter != "Version" && !slices.Contains(action.parameters, parameter) {
			return errValidation.withMessage("The parameter %.64q of %s is repeated or not supported.", parameter, name)
		}
	}
	call.response = startXMLDocument(name+"Response", stsNamespace, 0)
	call.response.open(name + "Result")
	if err := cmp.Or(r.requireClusterTime(), r.checkPolicySupport()); err != nil {
		return err
	}
	if err := action.handle(&call); err != nil {
		return err
	}
	call.response.close(name + "Result")
	call.response.open("ResponseMetadata")
	call.response.addText("RequestId", r.id)
	call.response.close("ResponseMetadata")
	r.setHeader("Cache-Control", "no-store")
	return r.writeXML(http.StatusOK, call.response)
}

func (r *request) writeSTSError(response *apiError) {
	document := startXMLDocument("ErrorResponse", stsNamespace, 0)
	document.open("Error")
	if response.status < http.StatusInternalServerError {
		document.addText("Type", "Sender")
	} else {
		document.addText("Type", "Receiver")
	}
	document.addText("Code", response.code)
	document.addText("Message", response.message)
	document.close("Error")
	document.addText("RequestId", r.id)
	_ = r.writeXML(response.status, document) // As in writeError.
}

// checkCaller authenticates the request, and then requires authorize.
func (c *stsCall) checkCaller(authorize func() error) (err error) {
	parse := func(now time.Time) (err error) {
		c.authorization, err = sigv4.ParseSTS(c.http, c.body, now)
		return err
	}
	if err = parse(c.now()); isTimeError(err) {
		err = c.checkExpiry(parse)
	}
	if err != nil {
		return err
	}
	if err := c.checkAccess(func(secretKey string) error { return c.verifier.Verify(&c.authorization, c.http, c.query, secretKey) }); err != nil {
		return err
	}
	return c.requireCheck(authorize)
}

func (c *stsCall) requirePermanentKey() error {
	if c.claims != nil {
		return errAccessDenied.withMessage("Temporary credentials cannot issue others.")
	}
	return nil
}

func (c *stsCall) getCallerIdentity() error {
	if err := c.checkCaller(func() error { return nil }); err != nil {
		return err
	}
	arn := "arn:aws:iam::" + c.accessKey.Owner + ":root"
	if c.claims != nil {
		arn = formatSessionARN(c.accessKey, c.claims.Subject)
	}
	c.response.addText("Arn", arn)
	c.response.addText("UserId", c.authorization.AccessKeyID)
	c.response.addText("Account", c.accessKey.Owner)
	return nil
}

func formatSessionARN(issuer *clusterpb.AccessKey, subject string) string {
	if _, roleName, isRole := strings.Cut(issuer.Id, ":role/"); isRole {
		return "arn:aws:sts::" + issuer.Owner + ":assumed-role/" + roleName + "/" + subject
	}
	return "arn:aws:sts::" + issuer.Owner + ":federated-user/" + subject
}

func (c *stsCall) getFederationToken() error {
	if err := c.checkCaller(c.requirePermanentKey); err != nil {
		return err
	}
	if c.parameters.Get("Policy") == "" {
		return errValidation.withMessage("GetFederationToken requires a Policy, because a federated user has no other rights.")
	}
	if err := c.refreshMapIfConnected(); err != nil {
		return err
	}
	return c.issueSession(c.accessKey, &sessionpb.Claims{Subject: c.parameters.Get("Name")}, session.MaxDuration, "FederatedUser", "FederatedUserId")
}

// findRole returns nil unless RoleArn names an active role.
func (c *stsCall) findRole() *clusterpb.AccessKey {
	if role := c.clusterMap.AccessKeys[c.parameters.Get("RoleArn")]; role.GetRole() != nil && !role.Revoked {
		return role
	}
	return nil
}

func (c *stsCall) assumeRole() error {
	err := c.checkCaller(func() error {
		if !slices.Contains(c.findRole().GetRole().GetTrustedKeyIds(), c.accessKey.Id) {
			return errAccessDenied.withMessage("RoleArn %.200q names no role that trusts this access key.", c.parameters.Get("RoleArn"))
		}
		return c.requirePermanentKey()
	})
	if err == nil {
		err = c.refreshMapIfConnected()
	}
	if err != nil {
		return err
	}
	claims := &sessionpb.Claims{Subject: c.parameters.Get("RoleSessionName"), AssumerId: c.accessKey.Id, AssumerVersion: c.accessKey.ModifiedVersion}
	return c.issueSession(c.findRole(), claims, time.Hour, "AssumedRoleUser", "AssumedRoleId")
}

// assumeRoleWithWebIdentity is unsigned, so it asks control only once it has verified the token.
func (c *stsCall) assumeRoleWithWebIdentity() error {
	if err := c.confirmAccess(); err != nil {
		return err
	}
	_, err := c.verifyWebIdentity()
	if err == nil {
		err = c.refreshMapIfConnected()
	}
	if err != nil {
		return err
	}
	subject, err := c.verifyWebIdentity() // The role may trust another provider by now.
	if err != nil {
		return err
	}
	role := c.findRole()
	c.response.addText("SubjectFromWebIdentityToken", subject)
	c.response.addText("Provider", role.Role.OidcIssuer)
	c.response.addText("Audience", role.Role.OidcAudience)
	return c.issueSession(role, &sessionpb.Claims{Subject: subject}, time.Hour, "AssumedRoleUser", "AssumedRoleId")
}

func (c *stsCall) verifyWebIdentity() (subject string, err error) {
	role := c.findRole()
	if role.GetRole().GetOidcIssuer() == "" {
		return "", errAccessDenied.withMessage("RoleArn %.200q names no role that trusts an identity provider.", c.parameters.Get("RoleArn"))
	}
	return c.identities.VerifyToken(role.Role, strings.TrimSpace(c.parameters.Get("WebIdentityToken")), c.now())
}

// issueSession adds the credentials to the response, and the session's identity as userElement. issuer is from a refreshed
// map, because an earlier revocation that it lacks would end the session.
func (c *stsCall) issueSession(issuer *clusterpb.AccessKey, claims *sessionpb.Claims, duration time.Duration, userElement, idElement string) (err error) {
	if c.clusterMap.IsKeyOutdated(issuer.Id) {
		return errOutdatedRights
	}
	if err := session.ValidateSubject(claims.Subject); err != nil {
		return errValidation.withMessage("The name of the session is not valid: %v.", err)
	}
	if c.parameters.Has("DurationSeconds") {
		text := c.parameters.Get("DurationSeconds")
		seconds, err := strconv.ParseUint(text, 10, 31)
		if duration = time.Duration(seconds) * time.Second; err != nil || duration < minSessionDuration || duration > session.MaxDuration {
			return errValidation.withMessage("DurationSeconds is %.32q, expected %.0f to %.0f.", text, minSessionDuration.Seconds(), session.MaxDuration.Seconds())
		}
	}
	if c.parameters.Has("Policy") {
		if claims.Policy, err = compactSessionPolicy(c.parameters.Get("Policy")); err != nil {
			return err
		}
	}
	expiry := c.now().Add(duration).Truncate(time.Second)
	claims.ExpiresMs = expiry.UnixMilli()
	secret, err := c.keys.DecryptSecret(issuer)
	if err != nil {
		return err
	}
	credentials, err := session.Issue(issuer, secret, claims)
	c.response.open("Credentials")
	c.response.addText("AccessKeyId", credentials.AccessKeyID)
	c.response.addText("SecretAccessKey", credentials.SecretKey)
	c.response.addText("SessionToken", credentials.Token)
	c.response.addTime("Expiration", expiry)
	c.response.close("Credentials")
	c.response.open(userElement)
	c.response.addText(idElement, credentials.AccessKeyID+":"+claims.Subject)
	c.response.addText("Arn", formatSessionARN(issuer, claims.Subject))
	c.response.close(userElement)
	return err
}

// compactSessionPolicy validates document, and returns it without white space.
func compactSessionPolicy(document string) (string, error) {
	var compacted bytes.Buffer
	parsed, err := policy.Parse(policy.KindSession, document)
	if err = cmp.Or(err, parsed.CheckAmbiguity(nil)); err == nil {
		err = json.Compact(&compacted, []byte(strings.TrimPrefix(document, "\uFEFF")))
	}
	if err != nil {
		return "", errMalformedDocument.withMessage("The Policy is not valid: %v.", err)
	}
	if compacted.Len() > session.MaxPolicyBytes {
		return "", errPolicyTooLarge.withMessage("The Policy has %d bytes without white space; the limit is %d.", compacted.Len(), session.MaxPolicyBytes)
	}
	return compacted.String(), nil
}
