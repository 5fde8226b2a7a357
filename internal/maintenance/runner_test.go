package maintenance

import (
	"context"
	"errors"
	"log/slog"
	"slices"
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

func TestScheduledJobIsReportedAfterFiveMinutesOfFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := &testClock{}
		clock.isKnown.Store(true)
		failures := new(JobFailures)
		runner := NewRunner(Dependencies{Source: drivetest.NewSource(), Clock: clock, Logger: slog.New(slog.DiscardHandler), JobFailures: failures})
		defer runner.Close()
		recoveryTime := time.Now().Add(7 * time.Minute)
		runner.Schedule("collect", func(context.Context) error {
			if time.Now().Before(recoveryTime) {
				return errors.New("timeout")
			}
			return nil
		})
		for _, step := range []struct {
			delay    time.Duration
			expected []string
		}{{4 * time.Minute, nil}, {150 * time.Second, []string{"collect: timeout"}}, {3 * time.Minute, nil}} {
			time.Sleep(step.delay)
			if actual := failures.List(); !slices.Equal(actual, step.expected) {
				t.Errorf("the failures after a further %v are %q, expected %q", step.delay, actual, step.expected)
			}
		}
	})
}
