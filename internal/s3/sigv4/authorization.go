package sigv4

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// MaxClockSkew is how far a request's timestamp may be from the server's clock.
	MaxClockSkew = 15 * time.Minute
	// MaxPresignedLifetime is the largest X-Amz-Expires.
	MaxPresignedLifetime = 7 * 24 * time.Hour

	maxCredentialLength = 256
)

// Errors of Parse, ParseForm and Verifier. Their text is safe to send to the client.
var (
	ErrAnonymous = errors.New("the request is not signed")
	ErrVersion2  = errors.New("signature version 2 is not supported, use AWS4-HMAC-SHA256: " +
		"in boto3 set Config(signature_version='s3v4'), in s3cmd set signature_v2 = False")
	ErrMalformedHeader   = errors.New("malformed Authorization header")
	ErrMalformedQuery    = errors.New("malformed presigned URL")
	ErrMalformedForm     = errors.New("malformed POST form signature")
	ErrMissingDate       = errors.New("a valid X-Amz-Date or Date header is required")
	ErrClockSkew         = errors.New("the request time differs from the server time by more than 15 minutes")
	ErrExpired           = errors.New("the presigned URL is expired or not yet valid")
	ErrUnsignedHeader    = errors.New("the request has a header that is not signed")
	ErrSignatureMismatch = errors.New("the signature does not match; check the secret key and the signing method")
)

// ClockSkewError is ErrClockSkew with both times, in UTC.
type ClockSkewError struct{ RequestTime, ServerTime time.Time }

func (e *ClockSkewError) Error() string {
	return fmt.Sprintf("%v: request %s, server %s", ErrClockSkew, e.RequestTime.Format(TimeFormat), e.ServerTime.Format(TimeFormat))
}

func (e *ClockSkewError) Unwrap() error { return ErrClockSkew }

// Authorization is a parsed signature that is not yet verified.
type Authorization struct {
	AccessKeyID string
	// PayloadHash is the x-amz-content-sha256 value that the signature covers.
	PayloadHash string
	// Presigned is true if the signature is in the query string.
	Presigned bool

	scope         string
	timestamp     string
	signedHeaders string
	signature     signature
	// key is set by a successful verification.
	key *signingKey
}

// GetSigningTime returns the time of the signer's clock, in whole seconds. It is zero for the zero Authorization.
func (a *Authorization) GetSigningTime() time.Time {
	signingTime, _ := time.Parse(TimeFormat, a.timestamp) // Every parser has validated it.
	return signingTime
}

// Parse reads the signature from the Authorization header or from query, and
// checks its time against now. Any region is accepted in the credential scope.
func Parse(request *http.Request, query Query, now time.Time) (Authorization, error) {
	header := getFirstValue(request.Header, "Authorization")
	switch {
	case strings.HasPrefix(header, "AWS ") || query.Has("AWSAccessKeyId"):
		return Authorization{}, ErrVersion2
	case header != "" && query.Has("X-Amz-Signature"):
		return Authorization{}, fmt.Errorf("%w: the request also has an Authorization header", ErrMalformedQuery)
	case header != "":
		return parseHeader(request, header, now)
	case query.Has("X-Amz-Algorithm") || query.Has("X-Amz-Signature"):
		return parsePresigned(request, query, now)
	}
	return Authorization{}, ErrAnonymous
}

// ParseSTS is Parse for a request to the security token service, whose signature always covers body.
func ParseSTS(request *http.Request, body []byte, now time.Time) (Authorization, error) {
	header := getFirstValue(request.Header, "Authorization")
	if header == "" {
		return Authorization{}, ErrAnonymous
	}
	digest := sha256.Sum256(body)
	return completeFromHeader(Authorization{PayloadHash: hex.EncodeToString(digest[:])}, request, header, stsScopeSuffix, now)
}

// ParseForm reads the signature of a POST form. fields has lower-case names.
func ParseForm(fields map[string]string) (Authorization, error) {
	switch {
	case fields["awsaccesskeyid"] != "":
		return Authorization{}, ErrVersion2
	case fields["x-amz-signature"] == "" && fields["policy"] == "":
		return Authorization{}, ErrAnonymous
	}
	authorization := Authorization{timestamp: fields["x-amz-date"]}
	if _, err := time.Parse(TimeFormat, authorization.timestamp); err != nil {
		return Authorization{}, fmt.Errorf("%w: x-amz-date %q is not in the format %s", ErrMalformedForm, authorization.timestamp, TimeFormat)
	}
	if err := authorization.setFields(s3ScopeSuffix, fields["x-amz-algorithm"], fields["x-amz-credential"], fields["x-amz-signature"]); err != nil {
		return Authorization{}, fmt.Errorf("%w: %w", ErrMalformedForm, err)
	}
	return authorization, nil
}

func parseHeader(request *http.Request, header string, now time.Time) (Authorization, error) {
	authorization := Authorization{PayloadHash: getFirstValue(request.Header, "X-Amz-Content-Sha256")}
	if authorization.PayloadHash == "" {
		if request.ContentLength != 0 {
			return Authorization{}, fmt.Errorf("%w: a request with a body requires x-amz-content-sha256", ErrMalformedHeader)
		}
		authorization.PayloadHash = EmptyPayloadHash
	}
	return completeFromHeader(authorization, request, header, s3ScopeSuffix, now)
}

func completeFromHeader(authorization Authorization, request *http.Request, header, scopeSuffix string, now time.Time) (Authorization, error) {
	signingTime, timestamp, err := parseRequestTime(request.Header)
	if err != nil {
		return Authorization{}, err
	}
	authorization.timestamp = timestamp
	algorithm, components, _ := strings.Cut(header, " ")
	var credential, signatureText string
	for component := range strings.SplitSeq(components, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(component), "="); name {
		case "Credential":
			credential = value
		case "SignedHeaders":
			authorization.signedHeaders = value
		case "Signature":
			signatureText = value
		}
	}
	if err := cmp.Or(authorization.setFields(scopeSuffix, algorithm, credential, signatureText), validateSignedHeaders(authorization.signedHeaders)); err != nil {
		return Authorization{}, fmt.Errorf("%w: %w", ErrMalformedHeader, err)
	}
	if now.Sub(signingTime).Abs() > MaxClockSkew {
		return Authorization{}, &ClockSkewError{RequestTime: signingTime.UTC(), ServerTime: now.UTC()}
	}
	return authorization, nil
}

func parseRequestTime(header http.Header) (signingTime time.Time, timestamp string, err error) {
	text := cmp.Or(getFirstValue(header, "X-Amz-Date"), getFirstValue(header, "Date"))
	if signingTime, err = time.Parse(TimeFormat, text); err == nil {
		return signingTime, text, nil
	}
	for _, layout := range [...]string{http.TimeFormat, time.RFC1123Z} {
		if signingTime, err = time.Parse(layout, text); err == nil {
			return signingTime, signingTime.UTC().Format(TimeFormat), nil
		}
	}
	return time.Time{}, "", ErrMissingDate
}

func parsePresigned(request *http.Request, query Query, now time.Time) (Authorization, error) {
	authorization := Authorization{
		Presigned:     true,
		PayloadHash:   cmp.Or(query.Get("X-Amz-Content-Sha256"), UnsignedPayload),
		timestamp:     query.Get("X-Amz-Date"),
		signedHeaders: strings.Join(slices.Sorted(strings.SplitSeq(query.Get("X-Amz-SignedHeaders"), ";")), ";"),
	}
	if containsName(authorization.signedHeaders, "x-amz-content-sha256") {
		authorization.PayloadHash = getFirstValue(request.Header, "X-Amz-Content-Sha256")
	}
	signingTime, err := time.Parse(TimeFormat, authorization.timestamp)
	if err != nil {
		return Authorization{}, fmt.Errorf("%w: X-Amz-Date %q is not in the format %s", ErrMalformedQuery, authorization.timestamp, TimeFormat)
	}
	err = cmp.Or(authorization.setFields(s3ScopeSuffix, query.Get("X-Amz-Algorithm"), query.Get("X-Amz-Credential"), query.Get("X-Amz-Signature")),
		validateSignedHeaders(authorization.signedHeaders))
	if err != nil {
		return Authorization{}, fmt.Errorf("%w: %w", ErrMalformedQuery, err)
	}
	lifetimeSeconds, err := strconv.ParseInt(query.Get("X-Amz-Expires"), 10, 64)
	if err != nil {
		return Authorization{}, fmt.Errorf("%w: X-Amz-Expires %q is not an integer", ErrMalformedQuery, query.Get("X-Amz-Expires"))
	}
	if maxSeconds := int64(MaxPresignedLifetime / time.Second); lifetimeSeconds < 1 || lifetimeSeconds > maxSeconds {
		return Authorization{}, fmt.Errorf("%w: X-Amz-Expires is %d, expected 1 to %d", ErrExpired, lifetimeSeconds, maxSeconds)
	}
	if signingTime.Sub(now) > MaxClockSkew || now.Sub(signingTime) > time.Duration(lifetimeSeconds)*time.Second {
		return Authorization{}, fmt.Errorf("%w: X-Amz-Date %s, X-Amz-Expires %d, server time %s",
			ErrExpired, authorization.timestamp, lifetimeSeconds, now.UTC().Format(TimeFormat))
	}
	return authorization, nil
}

// setFields validates the fields that all three forms share. a.timestamp is already valid.
// Its errors reach the trace, so they omit the values, which may be misplaced secrets.
func (a *Authorization) setFields(scopeSuffix, algorithm, credential, signatureText string) error {
	if algorithm != Algorithm {
		return fmt.Errorf("the algorithm is not %s", Algorithm)
	}
	a.AccessKeyID, a.scope, _ = strings.Cut(credential, "/")
	if len(credential) > maxCredentialLength || !strings.HasSuffix(a.scope, scopeSuffix) || strings.Count(a.scope, "/") != 3 {
		return fmt.Errorf("the credential is not ACCESS_KEY/DATE/REGION%s, or exceeds %d bytes", scopeSuffix, maxCredentialLength)
	}
	if date, _, _ := strings.Cut(a.scope, "/"); date != a.timestamp[:scopeDateLength] {
		return fmt.Errorf("the credential date differs from the request date %s", a.timestamp)
	}
	if signatureText == "" {
		return errors.New("the signature is missing")
	}
	// A signature that is not hexadecimal is reported as a mismatch by the verifier.
	a.signature, _ = parseSignature(signatureText)
	return nil
}

// validateSignedHeaders requires the host, and distinct names in ascending
// order, which bounds the canonical request by the size of the request.
func validateSignedHeaders(signedHeaders string) error {
	previous := ""
	for name := range strings.SplitSeq(signedHeaders, ";") {
		if name <= previous || name != strings.ToLower(name) {
			return fmt.Errorf("signed header %.64q is empty, repeated, out of order or not in lower case", name)
		}
		previous = name
	}
	if !containsName(signedHeaders, "host") {
		return errors.New("the signed headers do not include host")
	}
	return nil
}

// SignsHeader reports whether the signature covers the header with this lower-case name.
func (a *Authorization) SignsHeader(name string) bool { return containsName(a.signedHeaders, name) }

func containsName(signedHeaders, name string) bool {
	for signedName := range strings.SplitSeq(signedHeaders, ";") {
		if len(signedName) == len(name) && strings.EqualFold(signedName, name) {
			return true
		}
	}
	return false
}

func getFirstValue(header http.Header, canonicalName string) string {
	if values := header[canonicalName]; len(values) > 0 {
		return values[0]
	}
	return ""
}
