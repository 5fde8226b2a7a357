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

// TestNewURLWorksAfterCorrectionOfClocksThatWereFarAhead sends the same request after the same step, and needs 200.
func TestLargeStepBackRevivesNoURLThatIsDatedAfterIt(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `after the restart, the expired URL got 200`})
	synctest.Test(t, func(t *testing.T) {
		const stepBack = 4 * time.Hour
		f, restartNodes := newFixtureWithClockOffset(t)
		f.requireSuccess(http.MethodPut, "key", "content")
		signingTime := time.Now().Add(-stepBack + 5*time.Minute)
		if status := f.sendPresignedGet(0, signingTime); status != http.StatusForbidden {
			t.Fatalf("the expired URL got %d, expected 403", status)
		}
		restartNodes(-stepBack)
		if status := f.sendPresignedGet(0, signingTime); status == http.StatusOK {
			t.Errorf("after the restart, the expired URL got %d", status)
		}
	})
}
