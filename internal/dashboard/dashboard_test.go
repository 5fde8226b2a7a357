package dashboard_test

import (
	"encoding/base64"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

const nodesPath = adminapi.PathPrefix + "nodes"

// listenerClient sends requests to the admin listener of a cluster's first node.
type listenerClient struct {
	*testcluster.Cluster
	t *testing.T
}

func (c listenerClient) requireStatus(method, path, authorization string, expectedStatus int) (http.Header, []byte) {
	c.t.Helper()
	request, err := http.NewRequest(method, "http://"+c.Config.Nodes[0].AdminAddress+path, strings.NewReader("{}"))
	if err != nil {
		c.t.Fatal(err)
	}
	request.Header.Set("Authorization", authorization)
	response, err := (&http.Transport{DialContext: c.Dial, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		c.t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatus {
		c.t.Fatalf("%s %s: status %d with %.200q and error %v, expected status %d", method, path, response.StatusCode, body, err, expectedStatus)
	}
	return response.Header, body
}

func encodeCredentials(accessKey, secretKey string) string {
	return "Basic " + base64.StdEncoding.EncodeToString([]byte(accessKey+":"+secretKey))
}

// signIn returns the Authorization header of a new session.
func (c listenerClient) signIn(accessKey, secretKey string) string {
	c.t.Helper()
	_, body := c.requireStatus(http.MethodPost, node.SessionPath, encodeCredentials(accessKey, secretKey), http.StatusOK)
	var session struct{ Token string }
	if err := json.Unmarshal(body, &session); err != nil {
		c.t.Fatal(err)
	}
	c.requireStatus(http.MethodGet, nodesPath, "Bearer "+session.Token, http.StatusOK)
	return "Bearer " + session.Token
}

func runListenerTest(t *testing.T, test func(listenerClient)) {
	synctest.Test(t, func(t *testing.T) {
		test(listenerClient{testcluster.New(t, testcluster.Options{DrivesPerNode: 1, Log: io.Discard}), t})
	})
}

func TestFilesHaveThePolicyAndDataNeedsCredentials(t *testing.T) {
	runListenerTest(t, func(c listenerClient) {
		for path, expectedType := range map[string]string{"/": "text/html", "/static/main.js": "text/javascript", "/static/style.css": "text/css"} {
			header, _ := c.requireStatus(http.MethodGet, path, "", http.StatusOK)
			if !strings.HasPrefix(header.Get("Content-Type"), expectedType) || !strings.HasPrefix(header.Get("Content-Security-Policy"), "default-src 'none'") {
				c.t.Errorf("%s has the headers %v", path, header)
			}
		}
		c.requireStatus(http.MethodGet, "/static/absent.js", "", http.StatusNotFound)
		for _, authorization := range []string{"", "Bearer ", "Bearer unknown", encodeCredentials(c.RootKey.AccessKey, "wrong")} {
			c.requireStatus(http.MethodPost, node.SessionPath, authorization, http.StatusUnauthorized)
			for _, path := range []string{"session", "status", "nodes", "ranges", "traffic", "buckets"} {
				c.requireStatus(http.MethodGet, adminapi.PathPrefix+path, authorization, http.StatusUnauthorized)
			}
		}
	})
}

func TestSessionOnlyReadsAndEndsAtSignOutOrRevocation(t *testing.T) {
	runListenerTest(t, func(c listenerClient) {
		session := c.signIn(c.RootKey.AccessKey, c.RootKey.SecretKey)
		otherSession := c.signIn(c.RootKey.AccessKey, c.RootKey.SecretKey)
		c.requireStatus(http.MethodPost, node.SessionPath, session, http.StatusForbidden)
		c.requireStatus(http.MethodPost, adminapi.PathPrefix+adminapi.CreateKey.Path, session, http.StatusForbidden)
		c.requireStatus(http.MethodGet, "/debug/pprof/", session, http.StatusForbidden)
		c.requireStatus(http.MethodDelete, node.SessionPath, session, http.StatusNoContent)
		c.requireStatus(http.MethodGet, nodesPath, session, http.StatusUnauthorized)
		c.requireStatus(http.MethodGet, nodesPath, otherSession, http.StatusOK)

		createKey := func(request adminapi.AccessKey) adminapi.AccessKey {
			key, err := adminapi.CreateKey.Call(c.t.Context(), c.NewAdminClient(0), request)
			if err != nil {
				c.t.Fatal(err)
			}
			return key
		}
		user := createKey(adminapi.AccessKey{Owner: "user", Unrestricted: true})
		c.requireStatus(http.MethodPost, node.SessionPath, encodeCredentials(user.ID, user.Secret), http.StatusUnauthorized)
		viewer := createKey(adminapi.AccessKey{Owner: "viewer", ReadOnlyAdmin: true})
		session = c.signIn(viewer.ID, viewer.Secret)
		if _, err := adminapi.RevokeKey.Call(c.t.Context(), c.NewAdminClient(5), adminapi.KeyRequest{ID: viewer.ID}); err != nil {
			c.t.Fatal(err)
		}
		time.Sleep(2 * time.Second)
		c.requireStatus(http.MethodGet, nodesPath, session, http.StatusUnauthorized)
	})
}
