package correctness

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/knownissue"
)

func TestRestartWithClocksBehindRevivesNoExpiredURL(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `after the restart, the expired URL got 200`})
	synctest.Test(t, func(t *testing.T) {
		f, restartNodes := newFixtureWithClockOffset(t)
		f.requireSuccess(http.MethodPut, "key", "content")
		signingTime := time.Now().Add(-11 * time.Minute)
		if status := f.sendPresignedGet(0, signingTime); status != http.StatusForbidden {
			t.Fatalf("the expired URL got %d, expected 403", status)
		}
		restartNodes(-5 * time.Minute)
		if status := f.sendPresignedGet(0, signingTime); status == http.StatusOK {
			t.Errorf("after the restart, the expired URL got %d", status)
		}
	})
}

func TestRestartWithClocksBehindRepeatsNoLastModified(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `the date of the replaced object gave 304`})
	synctest.Test(t, func(t *testing.T) {
		f, restartNodes := newFixtureWithClockOffset(t)
		f.requireSuccess(http.MethodPut, "other", "raises the time floor")
		restartNodes(-55 * time.Second)
		f.requireSuccess(http.MethodPut, "key", "cached")
		modified := f.requireSuccess(http.MethodHead, "key", "").header.Get("Last-Modified")
		time.Sleep(2 * time.Second)
		f.requireSuccess(http.MethodPut, "key", "new")
		if actual := f.sendRequest(1, http.MethodHead, "key", "", "If-Modified-Since", modified); actual.status != http.StatusOK {
			t.Errorf("the date of the replaced object gave %d, expected 200", actual.status)
		}
	})
}

func TestWriteWhoseTimeWasNotConfirmedIsNotDatedByItsFirstRead(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `Last-Modified is \S+ after the write`})
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, DrivesPerNode: 1})
		f.requireSuccess(http.MethodPut, "other", "the gateway learns the route")
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1100 * time.Millisecond)))
		writeTime := time.Now()
		f.requireSuccess(http.MethodPut, "key", "old")
		// The context ends before the commit is answered, so the second commit is never sent.
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
		defer cancel()
		row := &indexpb.Object{VersionId: 1, ModifiedMs: time.Now().UnixMilli()}
		_, _ = f.Node(0).Index.Put(ctx, index.Key{BucketID: f.BucketID, Name: "key"}, f.Node(0).Control.Map().Header.Epoch, row, index.Conditions{})
		time.Sleep(20 * time.Second)
		response := f.requireSuccess(http.MethodHead, "key", "")
		modified, err := http.ParseTime(response.header.Get("Last-Modified"))
		requireNoError(t, err)
		if response.header.Get("Content-Length") != "0" {
			t.Fatal("the second write has not taken effect")
		}
		if delay := modified.Sub(writeTime); delay > 5*time.Second {
			t.Errorf("Last-Modified is %v after the write", delay)
		}
	})
}
