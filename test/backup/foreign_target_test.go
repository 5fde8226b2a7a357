package backup_test

import (
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/tristore/tristore/internal/s3/sigv4"
)

// foreignTarget makes the target bucket behave as those of other services do. The first group was observed at MinIO 2025-01-20.
type foreignTarget struct {
	// treatsKeysAsPaths drops leading slashes, takes __XLDIR__ for a slash, refuses "//", "." and "..", and does not list a/b while a exists.
	treatsKeysAsPaths bool
	// isStrict refuses Unicode white space in a header, a listing's marker without its prefix, and the download of an empty part.
	// It counts the prefix of each name toward the limit of user metadata.
	isStrict          bool
	ignoresConditions bool

	// cleansPaths drops empty segments without an error, and does not name its software.
	cleansPaths     bool
	encodesMetadata bool
	dropsHeaders    bool
	// hasProxy removes the header Server, as nginx does.
	hasProxy bool
}

func writeError(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

// parseTargetKey returns false for a request to another bucket.
func parseTargetKey(r *http.Request) (key string, isTarget bool) {
	bucket, key, _ := strings.Cut(r.URL.Path[1:], "/")
	return key, bucket == target
}

// signAgain follows a change of the request.
func signAgain(r *http.Request, signer *sigv4.Signer, now time.Time) {
	r.URL.RawPath = ""
	r.Header.Del("Content-Length")
	_ = signer.Sign(r, r.Header.Get("X-Amz-Content-Sha256"), now) // It fails only for a malformed query.
}

func (f *fixture) newSigner() *sigv4.Signer {
	return sigv4.NewSigner(f.RootKey.AccessKey, f.RootKey.SecretKey, f.Config.Region)
}

func (f *fixture) useForeignTarget(foreign foreignTarget) {
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) { foreign.serve(f, w, r, next) })
}

func (t foreignTarget) serve(f *fixture, w http.ResponseWriter, r *http.Request, next http.Handler) {
	key, isTarget := parseTargetKey(r)
	if !isTarget {
		next.ServeHTTP(w, r)
		return
	}
	query := r.URL.Query()
	if t.treatsKeysAsPaths {
		key = strings.Replace(strings.TrimLeft(key, "/"), "__XLDIR__", "/", 1)
	}
	if t.cleansPaths {
		key = strings.Join(slices.DeleteFunc(strings.Split(key, "/"), func(segment string) bool { return segment == "" }), "/")
	}
	hasUnicodeSpace := slices.ContainsFunc(slices.Concat(slices.Collect(maps.Values(r.Header))...), func(value string) bool {
		return strings.ContainsFunc(value, func(r rune) bool { return r > unicode.MaxASCII && unicode.IsSpace(r) })
	})
	metadataBytes := 0
	for name := range r.Header {
		if strings.HasPrefix(name, "X-Amz-Meta-") {
			metadataBytes += len(name) + len(r.Header.Get(name))
		}
	}
	switch {
	case t.treatsKeysAsPaths && regexp.MustCompile(`//|(^|/)\.\.?(/|$)`).MatchString(key+query.Get("prefix")):
		writeError(w, http.StatusBadRequest, "XMinioInvalidObjectName")
		return
	case t.isStrict && metadataBytes > 2048:
		writeError(w, http.StatusBadRequest, "MetadataTooLarge")
		return
	case t.isStrict && hasUnicodeSpace:
		writeError(w, http.StatusForbidden, "SignatureDoesNotMatch")
		return
	case t.isStrict && query.Has("key-marker") && !strings.HasPrefix(query.Get("key-marker"), query.Get("prefix")):
		writeError(w, http.StatusNotImplemented, "NotImplemented")
		return
	}
	if key != "" {
		r.URL.Path = "/" + target + "/" + key
	}
	if t.ignoresConditions {
		r.Header.Del("If-Match")
		r.Header.Del("If-None-Match")
	}
	if t.dropsHeaders {
		r.Header.Del("Content-Language")
		r.Header.Del("X-Amz-Meta-Dropped")
		r.Header.Del("X-Amz-Website-Redirect-Location")
	}
	signAgain(r, f.newSigner(), time.Now())
	response := httptest.NewRecorder()
	next.ServeHTTP(response, r)
	body := response.Body.Bytes()
	if t.isStrict && query.Has("partNumber") && r.Method == http.MethodGet && len(body) == 0 {
		writeError(w, http.StatusRequestedRangeNotSatisfiable, "InvalidRange")
		return
	}
	if t.treatsKeysAsPaths && query.Has("versions") {
		body = hideNestedKeys(r, body, next, f.newSigner())
		response.Header().Del("Content-Length")
	}
	for name, values := range response.Header() {
		if t.encodesMetadata && strings.HasPrefix(name, "X-Amz-Meta-") && strings.ContainsFunc(values[0], func(r rune) bool { return r > unicode.MaxASCII }) {
			values = []string{"=?UTF-8?B?" + base64.StdEncoding.EncodeToString([]byte(values[0])) + "?="}
		}
		if !strings.HasPrefix(name, "X-Tristore-") {
			w.Header()[name] = values
		}
	}
	if t.treatsKeysAsPaths && !t.hasProxy {
		w.Header().Set("Server", "MinIO")
	}
	w.WriteHeader(response.Code)
	_, _ = w.Write(body) // The client may have left.
}

var listedEntryPattern = regexp.MustCompile(`<(?:Version|DeleteMarker)><Key>(.*?)</Key>.*?</(?:Version|DeleteMarker)>`)

// hideNestedKeys removes the keys that have an object as a directory below the one in which the listing starts, or as that one.
// With an object that ends in "/" beside it, such a key is still listed under its whole name.
func hideNestedKeys(listing *http.Request, page []byte, next http.Handler, signer *sigv4.Signer) []byte {
	request := listing.Clone(listing.Context())
	request.URL.RawQuery = "encoding-type=url&versions="
	signAgain(request, signer, time.Now())
	response := httptest.NewRecorder()
	next.ServeHTTP(response, request)
	decodeKey := func(entry []byte) string {
		var key string
		_ = xml.Unmarshal(slices.Concat([]byte("<Key>"), listedEntryPattern.FindSubmatch(entry)[1], []byte("</Key>")), &key) // The gateway has encoded it.
		key, _ = url.QueryUnescape(key)
		return key
	}
	exists := map[string]bool{}
	for _, entry := range listedEntryPattern.FindAll(response.Body.Bytes(), -1) {
		exists[decodeKey(entry)] = true
	}
	prefix := listing.URL.Query().Get("prefix")
	start := max(strings.LastIndex(prefix, "/"), 0)
	return listedEntryPattern.ReplaceAllFunc(page, func(entry []byte) []byte {
		key := decodeKey(entry)
		for index := start; index < len(key); index++ {
			isNamed := index == start && exists[key[:index+1]] && (key == key[:index+1] || key == prefix)
			if key[index] == '/' && exists[key[:index]] && !isNamed {
				return nil
			}
		}
		return entry
	})
}

// sendRequest sends the header's values as they are, and requires a success.
func (f *fixture) sendRequest(method, bucket, key, query, content string, header http.Header) (_ http.Header, body string) {
	f.t.Helper()
	return f.sendRequestTo(f.Config.Nodes[stableNodeIndex].S3Address, method, bucket, key, query, content, header)
}

func (f *fixture) sendRequestTo(host, method, bucket, key, query, content string, header http.Header) (_ http.Header, body string) {
	f.t.Helper()
	address := &url.URL{Scheme: "http", Host: host, Path: "/" + bucket + "/" + key, RawQuery: query}
	request := require(http.NewRequestWithContext(f.ctx, method, address.String(), strings.NewReader(content)))(f)
	maps.Copy(request.Header, header)
	require(0, f.newSigner().Sign(request, sigv4.UnsignedPayload, time.Now()))(f)
	response := require(f.http.Do(request))(f)
	defer response.Body.Close()
	if body = string(require(io.ReadAll(response.Body))(f)); response.StatusCode/100 != 2 {
		f.t.Fatalf("%s %q: status %d: %s", method, key, response.StatusCode, body)
	}
	return response.Header, body
}

func (f *fixture) putWithHeader(bucket, key, content string, header http.Header) (versionID string) {
	f.t.Helper()
	response, _ := f.sendRequest(http.MethodPut, bucket, key, "", content, header)
	return response.Get("X-Amz-Version-Id")
}
