package sigv4

import (
	"fmt"
	"net/http"
	"strings"
)

// Verifier checks signatures and caches signing keys. The zero value is ready,
// and it is safe for concurrent use.
type Verifier struct {
	cache keyCache
}

// Verify checks the signature that Parse read from request and query. It does
// not read the body: the caller checks it against authorization.PayloadHash.
func (v *Verifier) Verify(authorization *Authorization, request *http.Request, query Query, secretKey string) error {
	for name := range request.Header {
		// The payload hash is covered separately, and a CDN adds X-Amz-Cf-Id after signing.
		if strings.HasPrefix(name, "X-Amz-") && name != "X-Amz-Content-Sha256" && name != "X-Amz-Cf-Id" &&
			!containsName(authorization.signedHeaders, name) {
			return fmt.Errorf("%w: %s", ErrUnsignedHeader, strings.ToLower(name))
		}
	}
	return v.verifyWithKey(authorization, secretKey, func(key *signingKey) bool {
		canonical := canonicalRequest{request: request, query: query,
			signedHeaders: authorization.signedHeaders, payloadHash: authorization.PayloadHash}
		var storage [canonicalRequestCapacity]byte
		matches := func() bool {
			return key.signRequest(authorization.timestamp, canonical.appendTo(storage[:0])).equal(authorization.signature)
		}
		// The specification folds only spaces, as the Go SDK does. botocore and the JavaScript SDKs fold tabs too.
		for _, canonical.foldsTabs = range [...]bool{false, true} {
			canonical.escapedPath = ""
			if matches() {
				return true
			}
			// Some clients sign the path as they send it. Both encodings decode to the same key.
			canonical.escapedPath = request.URL.EscapedPath()
			if matches() {
				return true
			}
		}
		// minio-go does not sort the event types of ListenBucketNotification, whose order has no meaning.
		canonical.keepsValueOrder = true
		return query.Has("events") && matches()
	})
}

// VerifyPolicy checks the signature that ParseForm read against the base64 text of the policy.
func (v *Verifier) VerifyPolicy(authorization *Authorization, encodedPolicy, secretKey string) error {
	return v.verifyWithKey(authorization, secretKey, func(key *signingKey) bool {
		return key.signPolicy(encodedPolicy).equal(authorization.signature)
	})
}

func (v *Verifier) verifyWithKey(authorization *Authorization, secretKey string, matches func(*signingKey) bool) error {
	key, cached := v.cache.getOrDerive(secretKey, authorization.scope)
	if !matches(key) {
		return ErrSignatureMismatch
	}
	if !cached {
		v.cache.store(secretKey, key)
	}
	authorization.key = key
	return nil
}
