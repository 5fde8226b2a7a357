// Package poll waits for conditions, in real or virtual time. It imports no other package of the module, so that
// every test can use it.
package poll

import (
	"fmt"
	"testing"
	"time"
)

// Retry calls check every interval until it returns nil. After timeout, it returns the last error.
func Retry(timeout, interval time.Duration, check func() error) error {
	deadline := time.Now().Add(timeout)
	for {
		err := check()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("timeout after %v: %w", timeout, err)
		}
		time.Sleep(interval)
	}
}

// WaitUntil fails t unless condition becomes true within timeout.
func WaitUntil(t testing.TB, timeout, interval time.Duration, description string, condition func() bool) {
	t.Helper()
	err := Retry(timeout, interval, func() error {
		if !condition() {
			return fmt.Errorf("wait until %s", description)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
