package correctness

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestRestartWithClocksBehindRevivesNoExpiredURL(t *testing.T) {
	t.Parallel()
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

func TestNewURLWorksAfterCorrectionOfClocksThatWereFarAhead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, restartNodes := newFixtureWithClockOffset(t)
		f.requireSuccess(http.MethodPut, "key", "content")
		restartNodes(largeClockOffset)
		restartNodes(0)
		if status := f.sendPresignedGet(0, time.Now()); status != http.StatusOK {
			t.Errorf("the new URL got %d, expected 200", status)
		}
	})
}
