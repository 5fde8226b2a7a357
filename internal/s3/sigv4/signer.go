package sigv4

import (
	"encoding/hex"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// Signer signs requests with one access key. It is safe for concurrent use.
type Signer struct {
	accessKeyID, secretKey, region string
	sessionToken                   string
	currentKey                     atomic.Pointer[signingKey]
}

// NewSigner returns a Signer for the S3 service in region.
func NewSigner(accessKeyID, secretKey, region string) *Signer {
	return NewSessionSigner(accessKeyID, secretKey, "", region)
}

// NewSessionSigner returns a Signer whose Sign, Presign and PresignForm also send sessionToken, unless it is empty.
func NewSessionSigner(accessKeyID, secretKey, sessionToken, region string) *Signer {
	return &Signer{accessKeyID: accessKeyID, secretKey: secretKey, sessionToken: sessionToken, region: region}
}

func (s *Signer) getKey(timestamp string) *signingKey {
	date := timestamp[:scopeDateLength]
	key := s.currentKey.Load()
	if key == nil || !strings.HasPrefix(key.scope, date) {
		key = deriveSigningKey(s.secretKey, date+"/"+s.region+s3ScopeSuffix)
		s.currentKey.Store(key)
	}
	return key
}

// AppendAuthorization appends the Authorization header value for a canonical
// request that the caller built. timestamp is in TimeFormat. It does not allocate.
func (s *Signer) AppendAuthorization(output []byte, timestamp, signedHeaders string, canonicalRequest []byte) []byte {
	key := s.getKey(timestamp)
	requestSignature := key.signRequest(timestamp, canonicalRequest)
	output = append(append(output, Algorithm+" Credential="...), s.accessKeyID...)
	output = append(append(output, '/'), key.scope...)
	output = append(append(output, ", SignedHeaders="...), signedHeaders...)
	return hex.AppendEncode(append(output, ", Signature="...), requestSignature[:])
}

// Sign sets X-Amz-Date, X-Amz-Content-Sha256 and Authorization, and signs the
// host and the other headers of request. payloadHash is a hexadecimal SHA-256
// or one of the payload constants. It fails only on an invalid query string.
func (s *Signer) Sign(request *http.Request, payloadHash string, now time.Time) error {
	query, err := ParseQuery(request.URL.RawQuery)
	if err != nil {
		return err
	}
	timestamp := now.UTC().Format(TimeFormat)
	request.Header["X-Amz-Date"] = []string{timestamp}
	request.Header["X-Amz-Content-Sha256"] = []string{payloadHash}
	if s.sessionToken != "" {
		request.Header["X-Amz-Security-Token"] = []string{s.sessionToken}
	}
	canonical := prepareCanonicalRequest(request, query, payloadHash)
	var canonicalStorage [canonicalRequestCapacity]byte
	var authorizationStorage [384]byte
	request.Header["Authorization"] = []string{string(s.AppendAuthorization(
		authorizationStorage[:0], timestamp, canonical.signedHeaders, canonical.appendTo(canonicalStorage[:0])))}
	return nil
}

// Presign adds a signature to the query string of request that is valid for
// lifetime. The URL's user must send every header that request has.
func (s *Signer) Presign(request *http.Request, lifetime time.Duration, now time.Time) error {
	query, err := ParseQuery(request.URL.RawQuery)
	if err != nil {
		return err
	}
	timestamp := now.UTC().Format(TimeFormat)
	key := s.getKey(timestamp)
	canonical := prepareCanonicalRequest(request, query, UnsignedPayload)
	canonical.query = append(canonical.query,
		Parameter{"X-Amz-Algorithm", Algorithm},
		Parameter{"X-Amz-Credential", s.accessKeyID + "/" + key.scope},
		Parameter{"X-Amz-Date", timestamp},
		Parameter{"X-Amz-Expires", strconv.FormatInt(int64(lifetime/time.Second), 10)},
		Parameter{"X-Amz-SignedHeaders", canonical.signedHeaders})
	if s.sessionToken != "" {
		canonical.query = append(canonical.query, Parameter{"X-Amz-Security-Token", s.sessionToken})
	}
	requestSignature := key.signRequest(timestamp, canonical.appendTo(nil))
	request.URL.RawQuery = string(appendCanonicalQuery(nil, canonical.query, false)) +
		"&X-Amz-Signature=" + hex.EncodeToString(requestSignature[:])
	return nil
}

// prepareCanonicalRequest selects the headers to sign, and makes the client
// send the path in its canonical encoding, which every server accepts.
func prepareCanonicalRequest(request *http.Request, query Query, payloadHash string) canonicalRequest {
	var pathStorage [256]byte
	if escaped := AppendEscapedPath(pathStorage[:0], request.URL.Path); len(escaped) != len(request.URL.Path) {
		request.URL.RawPath = string(escaped)
	}
	names := append(make([]string, 0, 16), "host")
	for name := range request.Header {
		switch name {
		case "Authorization", "User-Agent", "Expect", "Accept-Encoding", "Host":
		default:
			names = append(names, strings.ToLower(name))
		}
	}
	slices.Sort(names)
	return canonicalRequest{request: request, query: query, signedHeaders: strings.Join(names, ";"), payloadHash: payloadHash}
}
