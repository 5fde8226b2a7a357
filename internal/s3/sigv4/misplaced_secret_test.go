package sigv4

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestErrorOfMalformedHeaderOmitsMisplacedSecret(t *testing.T) {
	const secret = "misplaced0secret"
	for _, header := range []string{
		Algorithm + " Credential=" + secret + "/20270101/us-east-1//s3/aws4_request",
		Algorithm + " Credential=KEY/" + secret + "/us-east-1/s3/aws4_request",
		"KEY:" + secret,
	} {
		request := &http.Request{Header: http.Header{"Authorization": {header}, "X-Amz-Date": {"20270101T000000Z"}}}
		if _, err := parseHeader(request, header, time.Now()); !errors.Is(err, ErrMalformedHeader) || strings.Contains(err.Error(), secret) {
			t.Errorf("error %v, expected ErrMalformedHeader without the secret", err)
		}
	}
}
