package sigv4

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

// The credentials and signatures of the examples in the Amazon S3 API reference.
const (
	exampleAccessKeyID = "AKIAIOSFODNN7EXAMPLE"
	exampleSecretKey   = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"
	exampleScope       = "20130524/us-east-1/s3/aws4_request"
	exampleTimestamp   = "20130524T000000Z"
	exampleURL         = "https://examplebucket.s3.amazonaws.com/test.txt"
)

func getExampleTime() time.Time { return time.Date(2013, 5, 24, 0, 0, 0, 0, time.UTC) }

func newExampleSigner() *Signer { return NewSigner(exampleAccessKeyID, exampleSecretKey, "us-east-1") }

func verifyRequest(verifier *Verifier, request *http.Request, now time.Time) error {
	query, err := ParseQuery(request.URL.RawQuery)
	if err != nil {
		return err
	}
	authorization, err := Parse(request, query, now)
	if err != nil {
		return err
	}
	return verifier.Verify(&authorization, request, query, exampleSecretKey)
}

func newSignedRequest(t testing.TB) *http.Request {
	request := httptest.NewRequest(http.MethodGet, exampleURL, nil)
	request.Header.Set("Range", "bytes=0-9")
	if err := newExampleSigner().Sign(request, EmptyPayloadHash, getExampleTime()); err != nil {
		t.Fatal(err)
	}
	return request
}

func newPresignedRequest(t testing.TB, lifetime time.Duration) *http.Request {
	request := httptest.NewRequest(http.MethodGet, exampleURL, nil)
	if err := newExampleSigner().Presign(request, lifetime, getExampleTime()); err != nil {
		t.Fatal(err)
	}
	return request
}

func TestSignaturesMatchReferenceExamples(t *testing.T) {
	signed, presigned := newSignedRequest(t), newPresignedRequest(t, 24*time.Hour)
	for actual, expected := range map[string]string{
		signed.Header.Get("Authorization"): "f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41",
		presigned.URL.RawQuery:             "aeeed9bbccd4d02ee5c0109b86d86835f995330da4c265957d157751f604d404",
	} {
		if !strings.HasSuffix(actual, expected) {
			t.Errorf("%q does not end in signature %s", actual, expected)
		}
	}
	var verifier Verifier
	for _, request := range []*http.Request{signed, presigned} {
		if err := verifyRequest(&verifier, request, getExampleTime()); err != nil {
			t.Error(err)
		}
	}
}

func TestVerifyRejectsModifiedRequest(t *testing.T) {
	replaceInAuthorization := func(old, replacement string) func(*http.Request) {
		return func(r *http.Request) {
			r.Header.Set("Authorization", strings.ReplaceAll(r.Header.Get("Authorization"), old, replacement))
		}
	}
	for name, test := range map[string]struct {
		modify   func(*http.Request)
		expected error
	}{
		"no spaces after commas": {replaceInAuthorization(", ", ","), nil},
		"method":                 {func(r *http.Request) { r.Method = http.MethodDelete }, ErrSignatureMismatch},
		"path":                   {func(r *http.Request) { r.URL.Path = "//test.txt" }, ErrSignatureMismatch},
		"query":                  {func(r *http.Request) { r.URL.RawQuery = "acl" }, ErrSignatureMismatch},
		"host":                   {func(r *http.Request) { r.Host = "other" }, ErrSignatureMismatch},
		"signed header":          {func(r *http.Request) { r.Header.Add("Range", "bytes=1-2") }, ErrSignatureMismatch},
		"payload hash":           {func(r *http.Request) { r.Header.Set("X-Amz-Content-Sha256", UnsignedPayload) }, ErrSignatureMismatch},
		"added x-amz header":     {func(r *http.Request) { r.Header.Set("X-Amz-Copy-Source", "a/b") }, ErrUnsignedHeader},
		"old timestamp":          {func(r *http.Request) { r.Header.Set("X-Amz-Date", "20130524T001501Z") }, ErrClockSkew},
		"no date":                {func(r *http.Request) { r.Header.Del("X-Amz-Date") }, ErrMissingDate},
		"no authorization":       {func(r *http.Request) { r.Header.Del("Authorization") }, ErrAnonymous},
		"version 2":              {func(r *http.Request) { r.Header.Set("Authorization", "AWS a:b") }, ErrVersion2},
		"other service":          {replaceInAuthorization("/s3/", "/iam/"), ErrMalformedHeader},
		"other scope date":       {replaceInAuthorization("/20130524/", "/20130523/"), ErrMalformedHeader},
		"host not signed":        {replaceInAuthorization("host;", ""), ErrMalformedHeader},
		"repeated signed header": {replaceInAuthorization("range;", "range;range;"), ErrMalformedHeader},
	} {
		request := newSignedRequest(t)
		test.modify(request)
		if err := verifyRequest(new(Verifier), request, getExampleTime()); !errors.Is(err, test.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, test.expected)
		}
	}
}

func TestPresignedLifetime(t *testing.T) {
	for _, test := range []struct {
		lifetime, age time.Duration
		expected      error
	}{
		{time.Minute, time.Minute, nil},
		{time.Minute, time.Minute + time.Second, ErrExpired},
		{time.Hour, -MaxClockSkew - time.Second, ErrExpired},
		{MaxPresignedLifetime, MaxPresignedLifetime, nil},
		{MaxPresignedLifetime + time.Second, 0, ErrExpired},
		{0, 0, ErrExpired},
	} {
		err := verifyRequest(new(Verifier), newPresignedRequest(t, test.lifetime), getExampleTime().Add(test.age))
		if !errors.Is(err, test.expected) {
			t.Errorf("lifetime %s, age %s: error = %v, expected %v", test.lifetime, test.age, err, test.expected)
		}
	}
}

func TestCachedKeyDoesNotSurviveSecretRotation(t *testing.T) {
	var verifier Verifier
	request := newSignedRequest(t)
	if err := verifyRequest(&verifier, request, getExampleTime()); err != nil {
		t.Fatal(err)
	}
	authorization, _ := Parse(request, nil, getExampleTime())
	if err := verifier.Verify(&authorization, request, nil, "rotated"); !errors.Is(err, ErrSignatureMismatch) {
		t.Fatalf("error = %v, expected ErrSignatureMismatch", err)
	}
}

func newStreamingAuthorization(payloadHash, seedSignature string) *Authorization {
	seed, _ := parseSignature(seedSignature)
	return &Authorization{PayloadHash: payloadHash, timestamp: exampleTimestamp, signature: seed,
		key: deriveSigningKey(exampleSecretKey, exampleScope)}
}

const exampleSeedSignature = "4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9"

func getExampleChunkedBody() string {
	return "10000;chunk-signature=ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648\r\n" + strings.Repeat("a", 65536) +
		"\r\n400;chunk-signature=0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497\r\n" + strings.Repeat("a", 1024) +
		"\r\n0;chunk-signature=b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9\r\n\r\n"
}

func TestChunkedReaderDecodesReferenceExample(t *testing.T) {
	body := getExampleChunkedBody()
	for name, test := range map[string]struct {
		body     string
		expected error
	}{
		"intact":        {body, nil},
		"modified data": {strings.Replace(body, "aaaa", "aaab", 1), ErrSignatureMismatch},
		"truncated":     {body[:66000], io.ErrUnexpectedEOF},
		"no last chunk": {body[:strings.LastIndex(body, "0;chunk")], io.ErrUnexpectedEOF},
		"added trailer": {body + "x-amz-checksum-crc32:AAAAAA==\r\n", ErrMalformedTrailer},
		"long header":   {strings.Repeat("0", 4096), ErrMalformedChunk},
	} {
		reader := NewChunkedReader(iotest.HalfReader(strings.NewReader(test.body)), newStreamingAuthorization(StreamingPayload, exampleSeedSignature))
		data, err := io.ReadAll(reader)
		if !errors.Is(err, test.expected) || err == nil && string(data) != strings.Repeat("a", 66560) {
			t.Errorf("%s: %d bytes, error = %v, expected %v", name, len(data), err, test.expected)
		}
	}
}

func TestChunkedReaderAcceptsTrailerLineEndings(t *testing.T) {
	for _, ending := range []string{"\r\n\r\n", "\n\r\n", "\n\r\n\r\n", "\r\n"} {
		body := "3\r\nabc\r\n0\r\nX-Amz-Checksum-CRC32: NSRBwg==" + ending
		reader := NewChunkedReader(iotest.DataErrReader(strings.NewReader(body)), &Authorization{PayloadHash: StreamingUnsignedTrailer})
		data, err := io.ReadAll(reader)
		if name, value := reader.Trailer(); err != nil || string(data) != "abc" || name != "x-amz-checksum-crc32" || value != "NSRBwg==" {
			t.Errorf("ending %q: data %q, trailer %s:%s, error %v", ending, data, name, value, err)
		}
	}
}

// FuzzVerify checks that only the signed path, host and range verify.
func FuzzVerify(f *testing.F) {
	signed := newSignedRequest(f)
	f.Add(signed.Header.Get("Authorization"), exampleTimestamp, "/test.txt", "", "bytes=0-9")
	f.Add("", "", "/test.txt", newPresignedRequest(f, time.Hour).URL.RawQuery, "")
	var verifier Verifier
	f.Fuzz(func(t *testing.T, authorization, date, path, rawQuery, rangeHeader string) {
		request := &http.Request{Method: http.MethodGet, Host: signed.Host, URL: &url.URL{Path: path, RawQuery: rawQuery},
			Header: http.Header{"Authorization": {authorization}, "Range": {rangeHeader}, "X-Amz-Content-Sha256": {EmptyPayloadHash}}}
		if date != "" {
			request.Header.Set("X-Amz-Date", date)
		}
		if verifyRequest(&verifier, request, getExampleTime()) != nil {
			return
		}
		if path != "/test.txt" || authorization != "" && strings.Trim(rangeHeader, " \t") != "bytes=0-9" {
			t.Fatalf("path %q with range %q verified", path, rangeHeader)
		}
	})
}

// FuzzSignThenVerify checks that the signer and the verifier agree on any key, query and metadata.
func FuzzSignThenVerify(f *testing.F) {
	f.Add("a+b %2F/../é//", "prefix", "a b&c=d", "  x   y ")
	f.Fuzz(func(t *testing.T, key, name, value, metadata string) {
		if strings.HasPrefix(name, "X-Amz-") || name == "AWSAccessKeyId" {
			t.Skip("the name is part of a signature")
		}
		request := &http.Request{Method: http.MethodPut, Host: "localhost", Header: http.Header{"X-Amz-Meta-Note": {metadata}},
			URL: &url.URL{Path: "/bucket/" + key, RawQuery: url.Values{name: {value}}.Encode()}}
		if err := newExampleSigner().Sign(request, UnsignedPayload, getExampleTime()); err != nil {
			t.Fatal(err)
		}
		var err error
		if request.URL, err = url.ParseRequestURI(request.URL.RequestURI()); err != nil {
			t.Fatal(err)
		}
		if err := verifyRequest(new(Verifier), request, getExampleTime()); err != nil {
			t.Fatal(err)
		}
	})
}

// FuzzChunkedReader checks that the result is independent of read sizes, and
// that no body except the signed one decodes in signed mode.
func FuzzChunkedReader(f *testing.F) {
	f.Add([]byte("3\r\nabc\r\n1\r\nd\r\n0\r\nx-amz-checksum-crc32:NSRBwg==\r\n\r\n"))
	f.Add([]byte(getExampleChunkedBody()))
	signed := newStreamingAuthorization(StreamingPayloadTrailer, exampleSeedSignature)
	f.Fuzz(func(t *testing.T, body []byte) {
		unsigned := &Authorization{PayloadHash: StreamingUnsignedTrailer}
		expected, expectedErr := io.ReadAll(NewChunkedReader(bytes.NewReader(body), unsigned))
		actual, actualErr := io.ReadAll(iotest.OneByteReader(NewChunkedReader(iotest.OneByteReader(bytes.NewReader(body)), unsigned)))
		if !bytes.Equal(actual, expected) || (actualErr == nil) != (expectedErr == nil) {
			t.Fatalf("one-byte reads: %d bytes, %v; whole reads: %d bytes, %v", len(actual), actualErr, len(expected), expectedErr)
		}
		if data, err := io.ReadAll(NewChunkedReader(bytes.NewReader(body), signed)); err == nil && string(data) != strings.Repeat("a", 66560) {
			t.Fatalf("%d unsigned bytes verified", len(data))
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	var verifier Verifier
	request := newSignedRequest(b)
	b.ReportAllocs()
	for b.Loop() {
		if err := verifyRequest(&verifier, request, getExampleTime()); err != nil {
			b.Fatal(err)
		}
	}
}

func TestPresignedURLMayListItsHeadersInAnyOrder(t *testing.T) {
	request := httptest.NewRequest(http.MethodPut, exampleURL, nil)
	request.Header.Set("Content-Type", "image/jpeg")
	canonical := prepareCanonicalRequest(request, Query{
		{"X-Amz-Algorithm", Algorithm}, {"X-Amz-Credential", exampleAccessKeyID + "/" + exampleScope},
		{"X-Amz-Date", exampleTimestamp}, {"X-Amz-Expires", "60"}, {"X-Amz-SignedHeaders", "host;content-type"},
	}, UnsignedPayload)
	signature := newExampleSigner().getKey(exampleTimestamp).signRequest(exampleTimestamp, canonical.appendTo(nil))
	request.URL.RawQuery = fmt.Sprintf("%s&X-Amz-Signature=%x", appendCanonicalQuery(nil, canonical.query, false), signature[:])
	if err := verifyRequest(new(Verifier), request, getExampleTime()); err != nil {
		t.Error(err)
	}
}
