package deletion

import (
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// A request begins every 10 ms while the ranges, one after another, and then the gateway's map learn of the versioning.
func TestBulkDeletionsWhileVersioningIsEnabledKeepEveryHiddenVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount, requestInterval = 40, 10 * time.Millisecond
		f := fixture.New(t, testcluster.Options{Seed: 1})
		fixture.RequireNoError(t, f.Node(0).Index.Split(t.Context(), []index.Key{{BucketID: f.BucketID, Name: "b"}}))
		lowKeys, highKeys := f.PutObjects(0, "a", requestCount), f.PutObjects(0, "b", requestCount)
		var results [requestCount]struct {
			Deleted []struct {
				Key          string
				DeleteMarker bool
			}
		}
		var requests sync.WaitGroup
		var mustCreateMarkers [requestCount]bool
		isEnabled := make(chan struct{})
		time.AfterFunc(3*requestInterval, func() {
			defer close(isEnabled)
			const document = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
			if actual := f.SendRequest(1, http.MethodPut, "?versioning", document); actual.Status != http.StatusOK {
				t.Errorf("PutBucketVersioning gives %d %s", actual.Status, actual.Body)
			}
		})
		for i := range requestCount {
			if i == requestCount-1 {
				<-isEnabled
			}
			select {
			case <-isEnabled:
				mustCreateMarkers[i] = true
			default:
			}
			requests.Go(func() {
				document := fmt.Sprintf("<Delete><Object><Key>%s</Key></Object><Object><Key>%s</Key></Object></Delete>", lowKeys[i], highKeys[i])
				actual := f.SendRequest(i%3, http.MethodPost, "?delete", document)
				if err := xml.Unmarshal([]byte(actual.Body), &results[i]); err != nil || len(results[i].Deleted) != 2 {
					t.Errorf("request %d gives %d %s, expected 2 deletions", i, actual.Status, actual.Body)
				}
			})
			time.Sleep(requestInterval)
		}
		requests.Wait()

		listing, markerCount := f.SendRequest(2, http.MethodGet, "?versions", "").Body, 0
		for i, result := range results {
			for _, deleted := range result.Deleted {
				expectedStatus, expectedEntryCount := http.StatusNotFound, 0
				if deleted.DeleteMarker {
					expectedStatus, expectedEntryCount = http.StatusOK, 2
					markerCount++
				} else if mustCreateMarkers[i] {
					t.Errorf("key %s was removed after PutBucketVersioning had succeeded", deleted.Key)
				}
				_, err := f.Node(2).Store.Get(t.Context(), f.ToAddress(deleted.Key))
				status, entryCount := f.SendRequest(2, http.MethodGet, deleted.Key+"?versionId=null", "").Status, strings.Count(listing, ">"+deleted.Key+"<")
				if !errors.Is(err, object.ErrNoSuchKey) || status != expectedStatus || entryCount != expectedEntryCount {
					t.Errorf("key %s gives %v, status %d for its null version and %d entries, expected no object, %d and %d",
						deleted.Key, err, status, entryCount, expectedStatus, expectedEntryCount)
				}
			}
		}
		if markerCount == 0 || markerCount == 2*requestCount {
			t.Errorf("%d of %d deletions created a marker, expected some before the change and some after it", markerCount, 2*requestCount)
		}
	})
}
