package correctness

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/knownissue"
)

func TestClusterWithEveryDriveUnmountedDeniesNoObject(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `GET gave status 404, expected 503`})
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		keys := f.putObjects(0, "photo", 1)
		f.Crash(f.ListNodes()...)
		for _, nodeIndex := range f.ListNodes() {
			f.ReplaceDisks(nodeIndex, f.NewEmptyDisks(nodeIndex))
		}
		f.Start(f.ListNodes()...)
		time.Sleep(20 * time.Second)
		if status := f.sendRequest(0, http.MethodGet, keys[0], "").status; status != http.StatusServiceUnavailable {
			t.Errorf("GET gave status %d, expected 503", status)
		}
	})
}
