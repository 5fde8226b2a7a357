package bench

import (
	"bytes"
	"crypto/md5"
	"encoding/pem"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/s3/sigv4"
)

const testSecretKey = "secret"

// defect is a way in which fakeStore breaks a promise.
type defect int

const (
	noDefect defect = iota
	dropsPuts
	ignoresOverwrites
	ignoresDeletes
	flipsLastByte
	shortensBodies
	abortsBodies
	skipsKeyBetweenPages
	repeatsKeyBetweenPages
	refusesPuts
)

type fakeObject struct {
	body []byte
	etag string
}

// fakeStore is a linearizable S3 bucket in memory that verifies signatures.
type fakeStore struct {
	defect   defect
	verifier sigv4.Verifier

	mutex   sync.Mutex
	objects map[string]fakeObject
	// parts holds the parts of each upload ID, by ETag.
	parts map[string]map[string][]byte
}

func newFakeStore(defect defect) *fakeStore {
	return &fakeStore{defect: defect, objects: map[string]fakeObject{}, parts: map[string]map[string][]byte{}}
}

// serve returns a target with one http and one https endpoint of handler.
func serve(t testing.TB, handler http.Handler) Target {
	plain, secure := httptest.NewServer(handler), httptest.NewTLSServer(handler)
	t.Cleanup(plain.Close)
	t.Cleanup(secure.Close)
	bundle := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	return Target{Endpoints: []string{plain.URL, secure.URL}, Bucket: "photos", AccessKey: "access", SecretKey: testSecretKey, CABundle: bundle}
}

func writeError(writer http.ResponseWriter, status int, code string) {
	writer.WriteHeader(status)
	fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
}

func (s *fakeStore) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	query, _ := sigv4.ParseQuery(request.URL.RawQuery)
	authorization, err := sigv4.Parse(request, query, time.Now())
	if err != nil || s.verifier.Verify(&authorization, request, query, testSecretKey) != nil {
		writeError(writer, http.StatusForbidden, "SignatureDoesNotMatch")
		return
	}
	if s.defect == refusesPuts && request.Method == http.MethodPut {
		writeError(writer, http.StatusServiceUnavailable, "SlowDown")
		return
	}
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return
	}
	key, uploadID := strings.TrimPrefix(request.URL.Path, "/photos/"), query.Get("uploadId")
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case query.Has("list-type"):
		s.list(writer, query)
	case query.Has("uploads"):
		fmt.Fprintf(writer, "<InitiateMultipartUploadResult><UploadId>a+b/&amp;%d</UploadId></InitiateMultipartUploadResult>", len(s.parts))
		s.parts[fmt.Sprint("a+b/&", len(s.parts))] = map[string][]byte{}
	case query.Has("uploadId") && s.parts[uploadID] == nil:
		writeError(writer, http.StatusNotFound, "NoSuchUpload")
	case query.Has("partNumber"):
		etag := "part" + query.Get("partNumber")
		s.parts[uploadID][etag] = body
		writer.Header().Set("ETag", etag)
	case query.Has("uploadId"):
		fmt.Fprintf(writer, "<CompleteMultipartUploadResult><ETag>&#34;%s&#34;</ETag></CompleteMultipartUploadResult>", s.put(key, joinParts(s.parts[uploadID], body)))
	case request.Method == http.MethodPut:
		writer.Header().Set("ETag", strconv.Quote(s.put(key, body)))
	case request.Method == http.MethodDelete:
		if s.defect != ignoresDeletes {
			delete(s.objects, key)
		}
		writer.WriteHeader(http.StatusNoContent)
	default:
		s.get(writer, key)
	}
}

// joinParts returns the parts that a CompleteMultipartUpload document names, in its order.
func joinParts(parts map[string][]byte, document []byte) (body []byte) {
	var completion struct {
		ETags []string `xml:"Part>ETag"`
	}
	_ = xml.Unmarshal(document, &completion) // A malformed document gives a body that fails verification.
	for _, etag := range completion.ETags {
		body = append(body, parts[etag]...)
	}
	return body
}

func (s *fakeStore) put(key string, body []byte) (etag string) {
	etag = fmt.Sprintf("%x", md5.Sum(body))
	if _, exists := s.objects[key]; s.defect != dropsPuts && (!exists || s.defect != ignoresOverwrites) {
		s.objects[key] = fakeObject{body, etag}
	}
	return etag
}

func (s *fakeStore) get(writer http.ResponseWriter, key string) {
	object, exists := s.objects[key]
	if !exists {
		writeError(writer, http.StatusNotFound, "NoSuchKey")
		return
	}
	body, last := bytes.Clone(object.body), len(object.body)-1
	writer.Header().Set("ETag", strconv.Quote(object.etag))
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	switch s.defect {
	case flipsLastByte:
		body[last] ^= 1
	case shortensBodies:
		writer.Header().Set("Content-Length", strconv.Itoa(last))
		fallthrough
	case abortsBodies:
		body = body[:last]
	}
	_, _ = writer.Write(body)
}

func (s *fakeStore) list(writer http.ResponseWriter, query sigv4.Query) {
	type contents struct {
		Key, ETag string
		Size      int
	}
	var page struct {
		XMLName               xml.Name `xml:"ListBucketResult"`
		Contents              []contents
		IsTruncated           bool
		NextContinuationToken string
	}
	after := max(query.Get("start-after"), query.Get("continuation-token"))
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(s.objects)), func(key string) bool {
		return key < after || (key == after && s.defect != repeatsKeyBetweenPages) || !strings.HasPrefix(key, query.Get("prefix"))
	})
	if slices.Sort(keys); s.defect == skipsKeyBetweenPages && query.Has("continuation-token") && len(keys) > 0 {
		keys = keys[1:]
	}
	maxKeys, _ := strconv.Atoi(query.Get("max-keys"))
	for _, key := range keys[:min(len(keys), maxKeys)] {
		page.Contents = append(page.Contents, contents{key, strconv.Quote(s.objects[key].etag), len(s.objects[key].body)})
		page.IsTruncated, page.NextContinuationToken = len(keys) > maxKeys, key
	}
	_ = xml.NewEncoder(writer).Encode(page)
}
