package deletion

import (
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestConcurrentBulkDeletionsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount, keyCount = 12, 1000
		f := fixture.New(t, testcluster.Options{Seed: 1})
		document := "<Delete>" + strings.Repeat("<Object><Key>key</Key><VersionId>null</VersionId></Object>", keyCount) + "</Delete>"
		initialCount := runtime.NumGoroutine()
		responses := make(chan fixture.Response, requestCount)
		for range requestCount {
			go func() { responses <- f.SendRequest(0, http.MethodPost, "?delete", document) }()
		}
		peakCount := 0
		for ; len(responses) < requestCount; time.Sleep(5 * time.Millisecond) {
			peakCount = max(peakCount, runtime.NumGoroutine()-initialCount)
		}
		if peakCount > 5*keyCount {
			t.Errorf("the requests ran %d goroutines at once, expected at most %d", peakCount, 5*keyCount)
		}
		for range requestCount {
			if actual := <-responses; actual.Status != http.StatusServiceUnavailable && strings.Count(actual.Body, "<Deleted>") != keyCount {
				t.Errorf("the response is %d %.300s, expected %d deletions or 503", actual.Status, actual.Body, keyCount)
			}
		}
	})
}

// With distant sites, the requests wait for each other's commits for longer than other requests may wait for memory.
func TestThirtyConcurrentBulkDeletionsSucceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, requestsPerClient, keyCount = 30, 2, 1000
		f := fixture.New(t, testcluster.Options{Seed: 1, SiteRTT: 200 * time.Millisecond, ModifyConfig: func(file *config.Cluster) {
			file.MemoryLimit = 1 << 30 // The default.
		}})
		var clients sync.WaitGroup
		for clientIndex := range clientCount {
			var document strings.Builder
			for keyIndex := range keyCount {
				fmt.Fprintf(&document, "<Object><Key>%d/%d</Key></Object>", clientIndex, keyIndex)
			}
			clients.Go(func() {
				for range requestsPerClient {
					if actual := f.SendRequest(0, http.MethodPost, "?delete", "<Delete>"+document.String()+"</Delete>"); strings.Count(actual.Body, "<Deleted>") != keyCount {
						t.Errorf("the response is %d %.300s, expected %d deletions", actual.Status, actual.Body, keyCount)
					}
				}
			})
		}
		clients.Wait()
	})
}
