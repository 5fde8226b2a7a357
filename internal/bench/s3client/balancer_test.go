package s3client

import (
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestChoiceAvoidsStalledAndEjectedEndpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, err := New(Config{Endpoints: []string{"http://a", "http://b", "http://c"}, Timeout: time.Minute})
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		expectChoices := func(expected ...string) {
			t.Helper()
			chosen := map[string]bool{}
			for range 1000 {
				chosen[client.chooseEndpoint().host] = true
			}
			if actual := slices.Sorted(maps.Keys(chosen)); !slices.Equal(actual, expected) {
				t.Errorf("chose %v, expected %v", actual, expected)
			}
		}
		a, b, c := client.endpoints[0], client.endpoints[1], client.endpoints[2]
		for _, busy := range []*endpoint{a, a, b, b, b, c, c} {
			busy.beginRequest(time.Now())
		}
		time.Sleep(2 * stallTimeout)
		b.endRequest()
		expectChoices("b")
		b.ejected.Store(true)
		expectChoices("a", "c")
		a.ejected.Store(true)
		c.ejected.Store(true)
		expectChoices("a", "b", "c")
	})
}

// A request on a connection of a server's previous process would be recorded as a failure of the running one.
func TestIdleConnectionIsReusedUnlessTheServerHasClosedIt(t *testing.T) {
	var connectionCount atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	client, err := New(Config{Endpoints: []string{server.URL}, Bucket: "photos", Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	expectSuccess := func(expectedConnectionCount int32) {
		t.Helper()
		time.Sleep(maximumUncheckedIdleTime)
		if err := client.EnsureBucket(); err != nil || connectionCount.Load() != expectedConnectionCount {
			t.Fatalf("error %v after %d connections, expected none after %d", err, connectionCount.Load(), expectedConnectionCount)
		}
	}
	expectSuccess(1)
	expectSuccess(1)
	server.CloseClientConnections()
	expectSuccess(2)
}
