package s3

import (
	"net/http"
	"net/netip"
	"testing"
)

func TestOnlyTrustedProxiesNameTheClient(t *testing.T) {
	trustedProxies := []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}
	for _, test := range []struct {
		peer      string
		forwarded []string
		expected  string
	}{
		{"198.51.100.1:5", []string{"203.0.113.1"}, "198.51.100.1:5"},
		{"192.0.2.1:5", nil, "192.0.2.1:5"},
		{"192.0.2.1:5", []string{"forged"}, "192.0.2.1:5"},
		{"192.0.2.1:5", []string{"203.0.113.1", "198.51.100.1"}, "198.51.100.1"},
		{"192.0.2.1:5", []string{"203.0.113.1, 2001:db8::1, 192.0.2.2"}, "2001:db8::1"},
	} {
		request := &http.Request{RemoteAddr: test.peer, Header: http.Header{"X-Forwarded-For": test.forwarded}}
		if actual := findClientAddress(request, trustedProxies); actual != test.expected {
			t.Errorf("peer %s with X-Forwarded-For %q: the client is %s, expected %s", test.peer, test.forwarded, actual, test.expected)
		}
	}
}
