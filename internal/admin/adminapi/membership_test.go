package adminapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

type transportFunc func(*http.Request) *http.Response

func (f transportFunc) RoundTrip(request *http.Request) (*http.Response, error) {
	return f(request), nil
}

func TestNodeWithAStaleMapDoesNotConfirmARemovedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := transportFunc(func(request *http.Request) *http.Response {
			recorder := httptest.NewRecorder()
			if request.URL.Host == "stale:1" {
				recorder.Header().Set(StaleMapHeader, "true")
				fmt.Fprint(recorder, `[{"targets": ["removed:1", "stale:1", "current:1"]}]`)
			} else {
				time.Sleep(time.Second)
				fmt.Fprint(recorder, `[{"targets": ["current:1"]}]`)
			}
			return recorder.Result()
		})
		client := &Client{HTTP: &http.Client{Transport: transport}, URLs: []string{"https://removed:1", "https://stale:1", "https://current:1"}}
		if client.checkMembership(t.Context(), 0) == nil {
			t.Error("the removed node passed the check")
		}
		client.URLs = client.URLs[1:]
		if err := client.checkMembership(t.Context(), 1); err != nil {
			t.Errorf("with only a stale answer, the check of a member returned %v", err)
		}
	})
}
