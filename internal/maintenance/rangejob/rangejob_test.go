package rangejob

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/timing"
)

const rangeCount = 60

type offsetClock struct{ offsetNs atomic.Int64 }

func (c *offsetClock) Now() time.Time { return time.Now().Add(time.Duration(c.offsetNs.Load())) }

func (*offsetClock) IsTimeKnown() bool { return true }

func TestBriefJumpOfTheClusterTimeReachesNoJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := indextest.NewSource(1)
		source.ModifyHeader(func(header *clusterpb.Header) { header.Settings = cluster.DefaultSettings() })
		clock := &offsetClock{}
		runner := maintenance.NewRunner(maintenance.Dependencies{Source: source, Clock: clock})
		roundCount := 0
		scheduleWithConfirmedTime(runner, "check the time", func(_ context.Context, now time.Time) error {
			roundCount++
			if age := time.Since(now); age < 0 || age > 2*time.Minute {
				t.Errorf("the job's time is %v at %v", now, time.Now())
			}
			return nil
		})
		for range 30 {
			clock.offsetNs.Store(int64(400 * 24 * time.Hour))
			time.Sleep(25 * time.Second)
			clock.offsetNs.Store(0)
			time.Sleep(2 * time.Minute)
		}
		runner.Close()
		if roundCount < 30 {
			t.Errorf("the job ran %d times, expected at least 30", roundCount)
		}
	})
}

// fixture runs one job on every store. A range is due until it has a pass.
type fixture struct {
	*indextest.Cluster
	client   *index.Client
	failures maintenance.JobFailures
	// runPass receives the start key of the range.
	runPass func(ctx context.Context, startKey string) error
	dueMs   int64
}

func newFixture(t *testing.T, version release.Version) *fixture {
	f := &fixture{Cluster: indextest.New(t, indextest.Options{Settings: func(settings *clusterpb.Settings) { settings.CollectionIntervalMs = 1000 }})}
	f.Source.ModifyHeader(func(header *clusterpb.Header) { header.ClusterVersion = uint32(version) })
	f.client, _ = f.NewClient(nil)
	var keys []index.Key
	for number := range rangeCount - 1 {
		keys = append(keys, index.Key{BucketID: 1, Name: fmt.Sprint(number)})
	}
	if err := f.client.Split(t.Context(), keys); err != nil {
		t.Fatal(err)
	}
	time.Sleep(5 * time.Second)
	return f
}

// runJob runs the job for duration, with runners that remember nothing of earlier calls.
func (f *fixture) runJob(duration time.Duration) {
	for _, nodeID := range f.ListNodeIDs() {
		runner := maintenance.NewRunner(maintenance.Dependencies{
			Source: f.Source, Index: f.client, Clock: &offsetClock{}, Logger: slog.New(slog.DiscardHandler), JobFailures: &f.failures,
			MinFailureDuration: 5 * time.Second,
		})
		defer runner.Close()
		Store{Runner: runner, GetHost: f.Server(nodeID).Host}.Start(Job{Task: fmt.Sprint("test ", nodeID), NewPlanner: func(time.Time) Planner {
			return func(led Range) (*Pass, error) {
				if led.LastPass.GetInputDigest() == 7 {
					return nil, nil
				}
				return &Pass{InputDigest: 7, DueMs: f.dueMs, Run: func(ctx context.Context) error { return f.runPass(ctx, string(led.Span.Start)) }}, nil
			}
		}})
	}
	time.Sleep(duration)
}

func TestRestartsAndSplitsRepeatNoCompletedPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, release.RangeJobs)
		var mutex sync.Mutex
		passCounts := map[string]int{}
		f.runPass = func(ctx context.Context, startKey string) error {
			if !timing.Sleep(ctx, 10*time.Second) {
				return ctx.Err()
			}
			mutex.Lock()
			defer mutex.Unlock()
			passCounts[startKey]++
			return nil
		}
		f.runJob(15 * time.Second)
		if count := len(passCounts); count < MaxConcurrentPasses || count == rangeCount {
			t.Fatalf("%d passes are complete, expected at least %d and not all", count, MaxConcurrentPasses)
		}
		f.Crash(f.ListNodeIDs()...)
		f.Start(f.ListNodeIDs()...)
		f.runJob(rangeCount / MaxConcurrentPasses * 12 * time.Second)
		if err := f.client.Split(t.Context(), []index.Key{{BucketID: 2}}); err != nil {
			t.Fatal(err)
		}
		f.runJob(15 * time.Second)
		if counts := slices.Collect(maps.Values(passCounts)); !slices.Equal(counts, slices.Repeat([]int{1}, rangeCount)) {
			t.Errorf("the ranges had %v passes, expected one in each of %d", counts, rangeCount)
		}
	})
}

func TestPassesAreNeitherStoredNorRepeatedBeforeTheUpgrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, release.Release040)
		var passCount atomic.Int32
		f.runPass = func(context.Context, string) error { passCount.Add(1); return nil }
		for _, expected := range []int32{rangeCount, 2 * rangeCount} {
			if f.runJob(10 * time.Second); passCount.Load() != expected {
				t.Fatalf("%d passes have run, expected %d", passCount.Load(), expected)
			}
		}
	})
}

func TestFailingAndHungPassesAreReportedAndStopNoOther(t *testing.T) {
	for expected, runPass := range map[string]func(context.Context) error{
		"unavailable":                func(context.Context) error { return index.ErrUnavailable },
		"1 ranges have been due for": func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, release.RangeJobs)
			f.dueMs = time.Now().Add(-PassDeadline).UnixMilli()
			var passCount atomic.Int32
			f.runPass = func(ctx context.Context, startKey string) error {
				if startKey == "" {
					return runPass(ctx)
				}
				passCount.Add(1)
				return nil
			}
			reported := make(chan string)
			time.AfterFunc(10*time.Second, func() { reported <- strings.Join(f.failures.List(), "; ") })
			f.runJob(11 * time.Second)
			if actual := <-reported; !strings.Contains(actual, expected) || passCount.Load() != rangeCount-1 {
				t.Errorf("the failures are %q after %d passes, expected %q after %d", actual, passCount.Load(), expected, rangeCount-1)
			}
		})
	}
}
