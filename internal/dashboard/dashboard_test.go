package dashboard_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tristore/tristore/internal/testcluster"
)

func TestEveryFileNeedsCredentialsAndHasThePolicy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := testcluster.New(t, testcluster.Options{Log: io.Discard})
		transport := &http.Transport{DialContext: c.Dial, DisableKeepAlives: true}
		get := func(path, secretKey string) *http.Response {
			request, err := http.NewRequest(http.MethodGet, "http://"+c.Config.Nodes[0].AdminAddress+path, nil)
			if err != nil {
				t.Fatal(err)
			}
			request.SetBasicAuth(c.RootKey.AccessKey, secretKey)
			response, err := transport.RoundTrip(request)
			if err != nil {
				t.Fatal(err)
			}
			response.Body.Close()
			return response
		}
		for path, expectedType := range map[string]string{"/": "text/html", "/static/main.js": "text/javascript", "/static/style.css": "text/css"} {
			if status := get(path, "wrong").StatusCode; status != http.StatusUnauthorized {
				t.Errorf("%s with a wrong key: status %d", path, status)
			}
			response := get(path, c.RootKey.SecretKey)
			if response.StatusCode != http.StatusOK || !strings.HasPrefix(response.Header.Get("Content-Type"), expectedType) ||
				!strings.HasPrefix(response.Header.Get("Content-Security-Policy"), "default-src 'none'") {
				t.Errorf("%s: status %d and headers %v", path, response.StatusCode, response.Header)
			}
		}
		if status := get("/static/absent.js", c.RootKey.SecretKey).StatusCode; status != http.StatusNotFound {
			t.Errorf("an absent file: status %d", status)
		}
	})
}
