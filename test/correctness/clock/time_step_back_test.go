package clock

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/test/correctness/fixture"
	"github.com/tristore/tristore/test/knownissue"
)

func TestRestartWithClocksBehindRevivesNoExpiredURL(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, restartNodes := fixture.NewWithRestarts(t)
		f.RequireSuccess(http.MethodPut, "key", "content")
		signingTime := time.Now().Add(-11 * time.Minute)
		if status := sendPresignedGet(f, 0, signingTime); status != http.StatusForbidden {
			t.Fatalf("the expired URL got %d, expected 403", status)
		}
		restartNodes(-5 * time.Minute)
		if status := sendPresignedGet(f, 0, signingTime); status == http.StatusOK {
			t.Errorf("after the restart, the expired URL got %d", status)
		}
	})
}

func TestUnrecordedStepBackRevivesNoExpiredURL(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, restartNodes := fixture.NewWithRestarts(t)
		f.RequireSuccess(http.MethodPut, "key", "content")
		signingTime := time.Now().Add(-10*time.Minute - time.Second)
		restartNodes(-55 * time.Second)
		if status := sendPresignedGet(f, 0, signingTime); status != http.StatusForbidden {
			t.Errorf("after the restart, the expired URL got %d, expected 403", status)
		}
	})
}

func TestLargeStepBackRevivesNoURLThatIsDatedAfterIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const stepBack = 4 * time.Hour
		f, restartNodes := fixture.NewWithRestarts(t)
		f.RequireSuccess(http.MethodPut, "key", "content")
		signingTime := time.Now().Add(-stepBack + 5*time.Minute)
		if status := sendPresignedGet(f, 0, signingTime); status != http.StatusForbidden {
			t.Fatalf("the expired URL got %d, expected 403", status)
		}
		restartNodes(-stepBack)
		if status := sendPresignedGet(f, 0, signingTime); status != http.StatusForbidden {
			t.Errorf("after the restart, the expired URL got %d, expected 403", status)
		}
	})
}

func TestRestartWithClocksBehindRepeatsNoLastModified(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, restartNodes := fixture.NewWithRestarts(t)
		f.RequireSuccess(http.MethodPut, "other", "raises the time floor")
		restartNodes(-55 * time.Second)
		f.RequireSuccess(http.MethodPut, "key", "cached")
		modified := waitForClosedDate(f, "key")
		time.Sleep(2 * time.Second)
		f.RequireSuccess(http.MethodPut, "key", "new")
		if actual := f.SendRequest(1, http.MethodHead, "key", "", "If-Modified-Since", modified); actual.Status != http.StatusOK {
			t.Errorf("the date of the replaced object gave %d, expected 200", actual.Status)
		}
	})
}

func TestNewURLWorksAfterCorrectionOfClocksThatWereFarAhead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, restartNodes := newFixtureWithClockOffset(t)
		f.RequireSuccess(http.MethodPut, "key", "content")
		restartNodes(fixture.LargeClockOffset)
		restartNodes(0)
		if status := sendPresignedGet(f, 0, time.Now()); status != http.StatusOK {
			t.Errorf("the new URL got %d, expected 200", status)
		}
	})
}

func TestURLWorksUntilItsExpiryAfterARestartWithRightClocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, restartNodes := newFixtureWithClockOffset(t)
		f.RequireSuccess(http.MethodPut, "key", "content")
		restartNodes(0)
		for _, remaining := range []time.Duration{5 * time.Second, time.Minute} {
			if status := sendPresignedGet(f, 0, time.Now().Add(remaining-10*time.Minute)); status != http.StatusOK {
				t.Errorf("a URL that expires in %v got %d, expected 200", remaining, status)
			}
		}
	})
}

func TestOverwriteInARepeatedSecondChangesLastModified(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const stepBack = 55 * time.Second
		f, restartNodes := newFixtureWithClockOffset(t)
		f.RequireSuccess(http.MethodPut, "key", "cached")
		header := waitForClosedDate(f, "key")
		modified, err := http.ParseTime(header)
		fixture.RequireNoError(t, err)
		restartNodes(-stepBack)
		f.RequireSuccess(http.MethodHead, "key", "")
		time.Sleep(time.Until(modified.Add(stepBack - 500*time.Millisecond)))
		f.RequireSuccess(http.MethodPut, "key", "")
		if actual := f.SendRequest(1, http.MethodHead, "key", "", "If-Modified-Since", header); actual.Status != http.StatusOK {
			t.Errorf("the date of the replaced object gave %d, expected 200", actual.Status)
		}
	})
}

// The two slow sites are behind the record, so the cluster time continues from that, and loses the outage.
func TestURLThatExpiredDuringAnOutageIsRefusedByTheClockOfTheThirdSite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const outage = 5 * time.Minute
		var siteOffsets [cluster.SiteCount]atomic.Int64
		f := newFixtureWithSiteClocks(t, &siteOffsets)
		f.RequireSuccess(http.MethodPut, "key", "content")
		signingTime := time.Now().Add(-9 * time.Minute)
		f.Crash(f.ListNodes()...)
		time.Sleep(outage)
		siteOffsets[0].Store(int64(-time.Hour))
		siteOffsets[1].Store(int64(-2 * time.Hour))
		f.Start(f.ListNodes()...)
		f.WaitUntilReady()
		leaderIndex, _ := f.FindLeader(node.ControlStoreDirectory)
		gatewayIndex := (leaderIndex + 1) % len(f.ListNodes())
		for round := range 30 {
			if round == 10 {
				f.Crash(leaderIndex)
			}
			if status := sendPresignedGet(f, gatewayIndex, signingTime); status != http.StatusServiceUnavailable {
				t.Fatalf("in round %d, the expired URL got %d, expected 503", round, status)
			}
			time.Sleep(500 * time.Millisecond)
		}
		if status := sendPresignedGet(f, gatewayIndex, time.Now()); status != http.StatusOK {
			t.Errorf("a new URL got %d, expected 200", status)
		}
	})
}

func TestOneSiteThatRestartsAheadEndsNoURL(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var siteOffsets [cluster.SiteCount]atomic.Int64
		f := newFixtureWithSiteClocks(t, &siteOffsets)
		f.RequireSuccess(http.MethodPut, "key", "content")
		f.Crash(f.ListNodes()...)
		siteOffsets[0].Store(int64(time.Hour))
		f.Start(f.ListNodes()...)
		f.WaitUntilReady()
		time.Sleep(3 * time.Second)
		if status := sendPresignedGet(f, 0, time.Now()); status != http.StatusOK {
			t.Errorf("a valid URL got %d, expected 200", status)
		}
	})
}

// No clock shows the length of the outage. See journal/bug-url-outlived-an-outage.md.
func TestURLThatExpiredDuringAnOutageIsRefusedIfAllClocksAreBehind(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `the expired URL got 200`})
	synctest.Test(t, func(t *testing.T) {
		f, restartNodes := fixture.NewWithRestarts(t)
		f.RequireSuccess(http.MethodPut, "key", "content")
		signingTime := time.Now().Add(-9 * time.Minute)
		f.Crash(f.ListNodes()...)
		time.Sleep(5 * time.Minute)
		restartNodes(-time.Hour)
		if status := sendPresignedGet(f, 0, signingTime); status == http.StatusOK {
			t.Errorf("the expired URL got %d, expected a refusal", status)
		}
	})
}
