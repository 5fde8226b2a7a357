package s3

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/s3/sigv4"
)

// fixedSource has a cached map, and a current map that is nil if control is unreachable.
type fixedSource struct {
	cluster.Source
	cached, current *cluster.Map
}

func (s fixedSource) Map() *cluster.Map { return s.cached }

func (s fixedSource) RefreshMap(context.Context) (*cluster.Map, error) {
	if s.current == nil {
		return nil, errors.New("control is unreachable")
	}
	return s.current, nil
}

func buildAccessMap(t testing.TB) *cluster.Map {
	clusterMap, err := cluster.NewEmptyMap().Apply(&clusterpb.MapUpdate{
		Version: 1,
		Buckets: []*clusterpb.Bucket{{Id: 1, Name: "photos", Owner: "alice"}, {Id: 2, Name: "videos", Owner: "alice"}, {Id: 3, Name: "foreign", Owner: "bob"}},
		AccessKeys: []*clusterpb.AccessKey{
			{Id: "owner", Secret: "secret", Owner: "alice"},
			{Id: "admin", Secret: "secret", Owner: "root", Admin: true},
			{Id: "revoked", Secret: "secret", Owner: "alice", Revoked: true},
			{Id: "rotated", Secret: "new secret", Owner: "alice"},
			{Id: "reader", Secret: "secret", Owner: "alice", Scopes: []*clusterpb.Scope{{Read: true}}},
			{Id: "uploader", Secret: "secret", Owner: "alice", Scopes: []*clusterpb.Scope{
				{Bucket: "photos", Prefix: "in/", Write: true}, {Bucket: "photos", Prefix: "out/", Read: true}, {Bucket: "foreign", Read: true}}},
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	return clusterMap
}

// checkAdmission returns the error code of "METHOD TARGET", or "" if the request is admitted.
func checkAdmission(t *testing.T, source cluster.Source, accessKeyID, requestLine string) string {
	method, target, _ := strings.Cut(requestLine, " ")
	httpRequest := httptest.NewRequest(method, target, nil)
	if err := sigv4.NewSigner(accessKeyID, "secret", "any-region").Sign(httpRequest, sigv4.UnsignedPayload, time.Now()); err != nil {
		t.Fatal(err)
	}
	r := newRequest(newHandler(Options{Source: source}), httptest.NewRecorder(), httpRequest)
	if err := r.route(); err != nil {
		t.Fatalf("%s: %v", requestLine, err)
	}
	if err := r.admit(); err != nil {
		return translateError(err).code
	}
	return ""
}

func TestOwnershipAndScopes(t *testing.T) {
	clusterMap := buildAccessMap(t)
	for _, test := range []struct {
		accessKeyID, expectedCode string
		requestLines              []string
	}{
		{"owner", "", []string{"GET /photos/a", "PUT /videos/a", "DELETE /photos", "GET /"}},
		{"owner", "AccessDenied", []string{"GET /foreign/a", "HEAD /foreign", "GET /foreign?location", "PUT /foreign?cors", "POST /foreign?delete"}},
		{"owner", "NoSuchBucket", []string{"GET /absent/a"}},
		{"admin", "AccessDenied", []string{"GET /photos/a"}},
		{"revoked", "InvalidAccessKeyId", []string{"GET /photos/a", "GET /absent/a", "GET /"}},
		{"unknown", "InvalidAccessKeyId", []string{"GET /photos/a"}},
		{"rotated", "SignatureDoesNotMatch", []string{"GET /photos/a", "GET /absent/a"}},
		{"reader", "", []string{"GET /photos/a", "GET /videos", "GET /photos?versions", "HEAD /photos"}},
		{"reader", "AccessDenied", []string{"PUT /photos/a", "DELETE /photos/a", "POST /photos/a?uploads", "DELETE /photos/a?uploadId=1",
			"POST /photos/a?uploadId=1", "POST /photos?delete", "DELETE /photos", "PUT /photos?cors", "DELETE /photos?cors", "GET /foreign/a"}},
		{"uploader", "", []string{"PUT /photos/in/a", "GET /photos/in/a?uploadId=1", "GET /photos?uploads&prefix=in/",
			"GET /photos/out/a", "GET /photos?prefix=out/2027", "HEAD /photos", "GET /photos?location"}},
		{"uploader", "AccessDenied", []string{"GET /photos/in/a", "HEAD /photos/in/a", "GET /photos/in/a?attributes", "PUT /photos/out/a",
			"PUT /photos/in", "PUT /photos//in/a", "PUT /videos/in/a", "GET /photos", "GET /photos?prefix=out", "GET /photos?prefix=&prefix=out/",
			"GET /photos?uploads", "GET /photos?versions&prefix=in/", "DELETE /photos", "PUT /photos?cors", "HEAD /videos", "GET /foreign/a"}},
	} {
		for _, requestLine := range test.requestLines {
			if code := checkAdmission(t, fixedSource{cached: clusterMap, current: clusterMap}, test.accessKeyID, requestLine); code != test.expectedCode {
				t.Errorf("key %s, %s: code %q, expected %q", test.accessKeyID, requestLine, code, test.expectedCode)
			}
		}
	}
}

func TestRefusalIsConfirmedAgainstCurrentMap(t *testing.T) {
	clusterMap := buildAccessMap(t)
	for name, test := range map[string]struct {
		source                    fixedSource
		requestLine, expectedCode string
	}{
		"new key and bucket":         {fixedSource{cached: cluster.NewEmptyMap(), current: clusterMap}, "GET /photos/a", ""},
		"cache hit without control":  {fixedSource{cached: clusterMap}, "GET /photos/a", ""},
		"cache miss without control": {fixedSource{cached: clusterMap}, "GET /absent/a", "SlowDown"},
	} {
		if code := checkAdmission(t, test.source, "owner", test.requestLine); code != test.expectedCode {
			t.Errorf("%s: code %q, expected %q", name, code, test.expectedCode)
		}
	}
}

// TestScopesApplyInsideOperations has no store: an operation that reached it would panic.
func TestScopesApplyInsideOperations(t *testing.T) {
	clusterMap := buildAccessMap(t)
	h := newHandler(Options{Source: fixedSource{cached: clusterMap, current: clusterMap}})
	for _, test := range []struct{ method, target, copySource, body, expected, unexpected string }{
		{http.MethodPut, "/photos/in/a", "photos/private", "", "AccessDenied", "CopyObjectResult"},
		{http.MethodPut, "/photos/in/a", "photos/in/b", "", "AccessDenied", "CopyObjectResult"},
		{http.MethodPut, "/photos/in/a", "foreign/a", "", "AccessDenied", "CopyObjectResult"},
		{http.MethodPost, "/photos?delete", "", "<Delete><Object><Key>out/a</Key></Object></Delete>", "AccessDenied", "Deleted"},
		{http.MethodPut, "/created", "", "", "AccessDenied", "InternalError"},
		{http.MethodGet, "/", "", "", "<Name>photos</Name>", "videos"},
		{http.MethodGet, "/", "", "", "<Name>photos</Name>", "foreign"},
	} {
		request, recorder := httptest.NewRequest(test.method, test.target, strings.NewReader(test.body)), httptest.NewRecorder()
		if test.copySource != "" {
			request.Header.Set("X-Amz-Copy-Source", test.copySource)
		}
		if err := sigv4.NewSigner("uploader", "secret", defaultRegion).Sign(request, sigv4.UnsignedPayload, time.Now()); err != nil {
			t.Fatal(err)
		}
		h.ServeHTTP(recorder, request)
		if body := recorder.Body.String(); !strings.Contains(body, test.expected) || strings.Contains(body, test.unexpected) {
			t.Errorf("%s %s, copy source %q: body %s, expected %s and no %s", test.method, test.target, test.copySource, body, test.expected, test.unexpected)
		}
	}
}

func TestLossOfTheRightToReadAppliesToARequestInProgress(t *testing.T) {
	clusterMap := buildAccessMap(t)
	narrowedMap, err := clusterMap.Apply(&clusterpb.MapUpdate{BaseVersion: 1, Version: 2, AccessKeys: []*clusterpb.AccessKey{
		{Id: "owner", Secret: "secret", Owner: "alice", Scopes: []*clusterpb.Scope{{Bucket: "photos", Put: true}}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct{ name, value, expectedCode string }{
		{"If-None-Match", "*", ""},
		{"If-Match", `"0123456789abcdef0123456789abcdef"`, "AccessDenied"},
		{"X-Amz-Copy-Source", "videos/private", "AccessDenied"},
	} {
		source, httpRequest := &fixedSource{cached: clusterMap}, httptest.NewRequest(http.MethodPut, "/photos/a", nil)
		httpRequest.Header.Set(test.name, test.value)
		if err := sigv4.NewSigner("owner", "secret", defaultRegion).Sign(httpRequest, sigv4.UnsignedPayload, time.Now()); err != nil {
			t.Fatal(err)
		}
		r := newRequest(newHandler(Options{Source: source}), httptest.NewRecorder(), httpRequest)
		err := errors.Join(r.route(), r.admit())
		if err == nil && test.name == "X-Amz-Copy-Source" {
			_, _, err = r.authorizeCopySource()
		}
		if err != nil {
			t.Fatalf("%s: %v", test.name, err)
		}
		source.cached = narrowedMap
		code := ""
		if err := r.confirmAccess(); err != nil {
			code = translateError(err).code
		}
		if code != test.expectedCode {
			t.Errorf("%s: code %q, expected %q", test.name, code, test.expectedCode)
		}
	}
}
