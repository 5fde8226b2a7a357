package correctness

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/test/knownissue"
)

func TestUnrecordedStepBackRevivesNoExpiredURL(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `after the restart, the expired URL got 200`})
	synctest.Test(t, func(t *testing.T) {
		f, restartNodes := newFixtureWithClockOffset(t)
		f.requireSuccess(http.MethodPut, "key", "content")
		signingTime := time.Now().Add(-10*time.Minute - time.Second)
		restartNodes(-55 * time.Second)
		if status := f.sendPresignedGet(0, signingTime); status == http.StatusOK {
			t.Errorf("after the restart, the expired URL got %d", status)
		}
	})
}

func TestOverwriteInARepeatedSecondChangesLastModified(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `the date of the replaced object gave 304`})
	synctest.Test(t, func(t *testing.T) {
		const stepBack = 55 * time.Second
		f, restartNodes := newFixtureWithClockOffset(t)
		f.requireSuccess(http.MethodPut, "key", "cached")
		header := f.requireSuccess(http.MethodHead, "key", "").header.Get("Last-Modified")
		modified, err := http.ParseTime(header)
		requireNoError(t, err)
		restartNodes(-stepBack)
		f.requireSuccess(http.MethodHead, "key", "")
		time.Sleep(time.Until(modified.Add(stepBack - 500*time.Millisecond)))
		f.requireSuccess(http.MethodPut, "key", "")
		if actual := f.sendRequest(1, http.MethodHead, "key", "", "If-Modified-Since", header); actual.status != http.StatusOK {
			t.Errorf("the date of the replaced object gave %d, expected 200", actual.status)
		}
	})
}
