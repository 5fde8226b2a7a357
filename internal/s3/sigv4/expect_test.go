package sigv4

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestProxyMayRemoveSignedExpectHeader(t *testing.T) {
	const signedHeaders = "expect;host;x-amz-content-sha256;x-amz-date"
	timestamp := getExampleTime().Format(TimeFormat)
	canonical := "PUT\n/key\n\nexpect:100-continue\nhost:localhost\nx-amz-content-sha256:" + UnsignedPayload +
		"\nx-amz-date:" + timestamp + "\n\n" + signedHeaders + "\n" + UnsignedPayload
	for value, isValid := range map[string]bool{"100-continue": true, "": true, "other": false} {
		request := httptest.NewRequest(http.MethodPut, "http://localhost/key", nil)
		request.Header.Set("X-Amz-Date", timestamp)
		request.Header.Set("X-Amz-Content-Sha256", UnsignedPayload)
		request.Header.Set("Authorization", string(newExampleSigner().AppendAuthorization(nil, timestamp, signedHeaders, []byte(canonical))))
		if value != "" {
			request.Header.Set("Expect", value)
		}
		if err := verifyRequest(&Verifier{}, request, getExampleTime()); (err == nil) != isValid {
			t.Errorf("Expect %q: the error is %v, expected validity %t", value, err, isValid)
		}
	}
}
