package maintenance

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/drive/drivetest"
)

type testClock struct{ isKnown atomic.Bool }

func (*testClock) Now() time.Time { return time.Now() }

func (c *testClock) IsTimeKnown() bool { return c.isKnown.Load() }

func TestNoJobRunsBeforeTheClusterTimeIsKnown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := &testClock{}
		runner := NewRunner(Dependencies{Source: drivetest.NewSource(), Clock: clock})
		defer runner.Close()
		var hasRun atomic.Bool
		runner.Schedule("test", func(context.Context) error {
			hasRun.Store(true)
			return nil
		})
		for _, isKnown := range []bool{false, true} {
			clock.isKnown.Store(isKnown)
			time.Sleep(time.Hour)
			if hasRun.Load() != isKnown {
				t.Fatalf("hasRun is %t while IsTimeKnown is %t", hasRun.Load(), isKnown)
			}
		}
	})
}
