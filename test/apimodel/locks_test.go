package apimodel

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestLockModelBoundsTheEndOfARetention(t *testing.T) {
	success := response{status: http.StatusNoContent}
	refusal := response{status: http.StatusForbidden, errorCode: "AccessDenied"}
	for name, test := range map[string]struct {
		result        response
		timeAfterDate time.Duration
		isPossible    bool
	}{
		"deletion before the date":       {success, -time.Millisecond, false},
		"deletion at the date":           {success, 0, true},
		"refusal within the clock error": {refusal, defaultMaxClockError - time.Millisecond, true},
		"refusal beyond the clock error": {refusal, defaultMaxClockError, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			key := &keyHistory{}
			New(Config{}).changeLock(key, "delete-locked", deleteLockedVersion, func() response { return test.result })
			stored := lock{mode: "COMPLIANCE", retainUntilMs: time.Now().Add(-test.timeAfterDate).UnixMilli()}
			if isPossible, _ := key.steps[0].transition(stored.String()); isPossible != test.isPossible {
				t.Errorf("%s: the model accepts it: %t, expected %t", name, isPossible, test.isPossible)
			}
		})
	}
}
