package node

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSessionsAreBoundedInNumberAndAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table sessionTable
		requireKey := func(token, expected string) {
			t.Helper()
			if actual := table.findAccessKeyID(token); actual != expected {
				t.Fatalf("the session has the access key %q, expected %q", actual, expected)
			}
		}
		oldest := table.createSession("oldest")
		second := table.createSession("second")
		for range maxSessionCount - 1 {
			table.createSession("other")
		}
		requireKey(oldest, "")
		time.Sleep(sessionLifetime)
		requireKey(second, "second")
		time.Sleep(time.Second)
		requireKey(second, "")
	})
}
