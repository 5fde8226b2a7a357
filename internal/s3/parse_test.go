package s3

import (
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/object"
)

func TestParseAddress(t *testing.T) {
	domains := []string{"example.com", "S3.example.com"}
	for _, test := range []struct{ host, path, bucket, key string }{
		{"127.0.0.1:9000", "/photos//a/", "photos", "/a/"},
		{"[::1]:9000", "/photos/", "photos", ""},
		{"s3.example.com", "/photos/a", "photos", "a"},
		{"Photos.s3.example.com:443", "/a/b", "photos", "a/b"},
		{"a.b.example.com", "/", "a.b", ""},
		{"notexample.com", "/photos", "photos", ""},
	} {
		if bucket, key := parseAddress(test.host, test.path, domains); bucket != test.bucket || key != test.key {
			t.Errorf("%s%s: bucket %q, key %q, expected %q, %q", test.host, test.path, bucket, key, test.bucket, test.key)
		}
	}
}

func TestStorageErrorsAreNeverClientErrors(t *testing.T) {
	for _, err := range []error{io.ErrUnexpectedEOF, os.ErrDeadlineExceeded, index.ErrOutcomeUnknown} {
		if response := translateError(fmt.Errorf("read /secret/path: %w", err)); response != errInternal {
			t.Errorf("%v: response %v, expected InternalError", err, response)
		}
	}
}

func TestBodyErrorsAreNeverServerErrors(t *testing.T) {
	for err, expected := range map[error]*apiError{
		io.ErrUnexpectedEOF: errIncompleteBody, errors.New("connection reset"): errIncompleteBody, os.ErrDeadlineExceeded: errRequestTimeout,
	} {
		if actual := translateBodyError(err); actual != expected {
			t.Errorf("%v: response %v, expected %v", err, actual, expected)
		}
	}
}

func TestCompletionAcceptsEveryClientSpelling(t *testing.T) {
	for _, document := range []string{
		`<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>ab</ETag></Part></CompleteMultipartUpload>`,
		"\ufeff<?xml version=\"1.0\" encoding=\"utf-8\"?>\r\n<CompleteMultipartUpload" + xmlNamespace + ">\r\n <Part>\r\n" +
			"<ETag>&quot;ab&#34;</ETag><PartNumber> 1 </PartNumber></Part></CompleteMultipartUpload>",
	} {
		if parts, err := parseCompletedParts([]byte(document)); err != nil || len(parts) != 1 || parts[0].Number != 1 || parts[0].ETag != "ab" {
			t.Errorf("%q: parts %v, error %v", document, parts, err)
		}
	}
}

func FuzzRangeStaysInsideObject(f *testing.F) {
	f.Add("bytes=0-9223372036854775807", uint32(10))
	f.Add("bytes=-0", uint32(10))
	f.Add("bytes=-5", uint32(0))
	f.Fuzz(func(t *testing.T, header string, size uint32) {
		selected, isPartial, _ := parseRange(header, int64(size))
		copied, _ := parseCopySourceRange(header, int64(size))
		for _, span := range []byteRange{selected, copied} {
			if span.offset < 0 || span.length < 0 || span.offset+span.length > int64(size) || isPartial && selected.length == 0 {
				t.Fatalf("range %+v of %d bytes", span, size)
			}
		}
	})
}

func FuzzXMLTextRoundTrips(f *testing.F) {
	f.Add("<a>&amp;]]>\r\n\t\"é\U0001f600\ufffd")
	f.Fuzz(func(t *testing.T, text string) {
		escaped := appendXMLText(nil, text)
		if !utf8.Valid(escaped) || strings.ContainsAny(string(escaped), "<>\r\x00") {
			t.Fatalf("escaped text %q", escaped)
		}
		var decoded string
		if xml.Unmarshal([]byte("<a>"+string(escaped)+"</a>"), &decoded) == nil && utf8.ValidString(text) && decoded != text {
			t.Fatalf("decoded %q, expected %q", decoded, text)
		}
	})
}

// FuzzDocumentErrorsAreClientErrors checks that no XML body or form policy causes a panic or a 5xx.
func FuzzDocumentErrorsAreClientErrors(f *testing.F) {
	f.Add(`<Delete><Quiet>true</Quiet><Object><Key>a</Key></Object></Delete>`)
	f.Add(`<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ChecksumCRC32>AAAAAA==</ChecksumCRC32></Part></CompleteMultipartUpload>`)
	f.Add(`<CORSConfiguration><CORSRule><AllowedOrigin>a*b</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>`)
	f.Add(`{"expiration": "2030-01-01T00:00:00Z", "conditions": [{"a": "b"}, ["eq", "$a", "b"], ["content-length-range", 1, "2"]]}`)
	f.Fuzz(func(t *testing.T, document string) {
		_, _, deleteErr := parseDeleteRequest([]byte(document))
		_, completionErr := parseCompletedParts([]byte(document))
		rules, corsErr := parseCORSRules([]byte(document))
		findCORSRule(rules, "ab", http.MethodGet, "a")
		_, policyErr := parseFormPolicy(base64.StdEncoding.EncodeToString([]byte(document)))
		for _, err := range []error{deleteErr, completionErr, corsErr, policyErr} {
			if err != nil && translateError(err).status != http.StatusBadRequest {
				t.Fatalf("error %v, expected status 400", err)
			}
		}
	})
}

// BenchmarkListingPage compares the two ways to encode a page of 1,000 keys.
func BenchmarkListingPage(b *testing.B) {
	type element struct {
		Key          string
		LastModified time.Time
		ETag         string
		Size         int64
		StorageClass string
	}
	var page object.ListPage
	var elements struct {
		XMLName  xml.Name `xml:"ListBucketResult"`
		Contents []element
	}
	for index := range maxPageEntries {
		entry := object.ListEntry{Key: fmt.Sprintf("2027/01/08/user%06d/0f8fad5b-d9cb-469f-a165-70867728950e.jpg", index),
			Size: 160_000, ETag: "d41d8cd98f00b204e9800998ecf8427e", Modified: time.UnixMilli(1799366400123)}
		page.Entries = append(page.Entries, entry)
		elements.Contents = append(elements.Contents, element{entry.Key, entry.Modified, entry.ETag, entry.Size, storageClass})
	}
	b.Run("append", func(b *testing.B) {
		for b.Loop() {
			l := listing{ListPage: page, xmlDocument: newXMLDocument("ListBucketResult", maxPageEntries*listEntryBytes)}
			l.addEntries("Contents", func(entry *object.ListEntry) { l.addObjectFields(entry, "") })
			l.storage.Release()
		}
	})
	b.Run("encoding-xml", func(b *testing.B) {
		for b.Loop() {
			if err := xml.NewEncoder(io.Discard).Encode(&elements); err != nil {
				b.Fatal(err)
			}
		}
	})
}

func TestDeeplyNestedXMLIsRefused(t *testing.T) {
	for depth, isValid := range map[int]bool{maxXMLDepth - 1: true, maxXMLDepth: false, 500_000: false} {
		document := "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule>" +
			strings.Repeat("<a>", depth) + strings.Repeat("</a>", depth) + "</CORSConfiguration>"
		if _, err := parseCORSRules([]byte(document)); (err == nil) != isValid || err != nil && translateError(err).code != "MalformedXML" {
			t.Errorf("depth %d below the root gave error %v, expected valid = %t", depth, err, isValid)
		}
	}
}
