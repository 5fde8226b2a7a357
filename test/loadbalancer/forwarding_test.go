//go:build haproxy

package loadbalancer

import (
	"net/http"
	"testing"
)

func TestOnlyUnsignedReadOfReadyPathIsAProbe(t *testing.T) {
	c := startBalancedCluster(t)
	transport, err := c.NewTransport()
	c.requireSuccess(err)
	for _, test := range []struct {
		method, query, authorization string
		isProbe                      bool
	}{
		{http.MethodGet, "", "", true},
		{http.MethodHead, "", "", true},
		{http.MethodGet, "", "signature", false},
		{http.MethodGet, "?X-Amz-Signature=0", "", false},
		{http.MethodPut, "", "signature", false},
		{http.MethodDelete, "", "signature", false},
		{http.MethodOptions, "", "", false},
	} {
		request, err := http.NewRequestWithContext(t.Context(), test.method, c.endpoint+"/_ready"+test.query, nil)
		c.requireSuccess(err)
		if test.authorization != "" {
			request.Header.Set("Authorization", test.authorization)
		}
		response, err := transport.RoundTrip(request)
		c.requireSuccess(err)
		response.Body.Close()
		isForwarded := response.Header.Get("X-Amz-Request-Id") != ""
		if isForwarded == test.isProbe || (response.StatusCode == http.StatusOK) != test.isProbe {
			t.Errorf("%+v: status %d, forwarded %t", test, response.StatusCode, isForwarded)
		}
	}
}
