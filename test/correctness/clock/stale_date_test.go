package clock

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
	"github.com/tristore/tristore/test/knownissue"
)

// An SDK that ignores Age signs its next request with the time of Date. The error grows with the time since the PUT.
func TestDateIsCurrentWhileARangeCannotCommit(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `Date is \S+ behind the cluster time`})
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		f := fixture.New(t, testcluster.Options{Seed: 1, Hook: stallLogs(&isStalled)})
		putAtTheStartOfASecond(f, 0, "content")
		time.Sleep(90 * time.Second)
		isStalled.Store(true)
		defer isStalled.Store(false)
		read := f.SendRequest(0, http.MethodHead, "key", "")
		date, err := http.ParseTime(read.Header.Get("Date"))
		fixture.RequireNoError(t, err)
		if age := time.Since(date); age > time.Minute {
			t.Errorf("Date is %v behind the cluster time in a response with status %d, expected at most a minute", age, read.Status)
		}
	})
}
