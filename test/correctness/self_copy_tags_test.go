package correctness

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/testcluster"
)

// A self-copy replaces the tags by their current values, while another client deletes them. A reader that sees
// no tags with the old metadata proves that the copy came last, so the tags of the copy must remain.
func TestSelfCopyThatReplacesTagsKeepsNoConcurrentChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		gatewayID := f.ListNodeIDs(0)[0]
		overlapCount := 0
		for delay := time.Duration(0); delay < 80*time.Millisecond; delay += 2 * time.Millisecond {
			f.sendRequest(1, http.MethodPut, "key", "content", "X-Amz-Tagging", "a=1")
			copied := make(chan response)
			go func() {
				copied <- f.sendRequest(0, http.MethodPut, "key", "", "X-Amz-Copy-Source", testcluster.Bucket+"/key",
					"X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-Copied", "yes", "X-Amz-Tagging-Directive", "REPLACE", "X-Amz-Tagging", "a=1")
			}()
			time.Sleep(delay)
			f.Network.Pause(gatewayID)
			f.sendRequest(1, http.MethodDelete, "key?tagging", "")
			during := f.sendRequest(1, http.MethodGet, "key", "").header
			f.Network.Resume(gatewayID)
			if (<-copied).status != http.StatusOK || during.Get("X-Amz-Meta-Copied") != "" || during.Get("X-Amz-Tagging-Count") != "" {
				continue
			}
			overlapCount++
			if actual := f.sendRequest(1, http.MethodGet, "key", "").header.Get("X-Amz-Tagging-Count"); actual != "1" {
				t.Errorf("delay %v: the object has %q tags after the copy, expected 1", delay, actual)
			}
		}
		if overlapCount == 0 {
			t.Error("no copy overlapped the deletion of the tags")
		}
	})
}
