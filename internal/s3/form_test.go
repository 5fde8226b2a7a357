package s3

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
)

func TestFileOfATruncatedFormNeverEnds(t *testing.T) {
	const content = "first\r\n--BOUNDARY42 second"
	const form = "--BOUNDARY\r\nContent-Disposition: form-data; name=file\r\n\r\n" + content +
		"\r\n--BOUNDARY\r\nContent-Disposition: form-data; name=submit\r\n\r\nUpload\r\n--BOUNDARY--"
	readFile := func(body io.Reader) ([]byte, error) {
		r := &request{http: httptest.NewRequest(http.MethodPost, "/photos", body)}
		r.http.Header.Set("Content-Type", "multipart/form-data; boundary=BOUNDARY")
		_, file, err := r.readForm()
		if err != nil {
			return nil, err
		}
		return io.ReadAll(file)
	}
	for length := range len(form) {
		if actual, err := readFile(io.MultiReader(strings.NewReader(form[:length]), iotest.ErrReader(io.ErrUnexpectedEOF))); err == nil {
			t.Errorf("a disconnection after %d bytes gave the file %q, expected an error", length, actual)
		}
		if actual, err := readFile(strings.NewReader(form[:length])); err == nil && string(actual) != content {
			t.Errorf("a body of %d bytes gave the partial file %q", length, actual)
		}
	}
	for _, epilogue := range []string{"", "\r\n", "\r\ntext"} {
		if actual, err := readFile(strings.NewReader(form + epilogue)); err != nil || string(actual) != content {
			t.Errorf("the file is %q with error %v, expected %q", actual, err, content)
		}
	}
}

func TestFormIsAdmittedByTheLengthOfItsRequest(t *testing.T) {
	const length = 50_000
	httpRequest := httptest.NewRequest(http.MethodPost, "/photos", strings.NewReader(strings.Repeat("x", length)))
	r := newRequest(newHandler(Options{Source: fixedSource{cached: buildAccessMap(t)}}), httptest.NewRecorder(), httpRequest)
	r.accessKey = r.clusterMap.AccessKeys["owner"]
	content, err := r.openPayload(httpRequest.Body, nil, checksumRequest{})
	if actual := content.EstimateSize(); err != nil || actual != length {
		t.Errorf("the estimated size is %d with error %v, expected %d", actual, err, length)
	}
}
