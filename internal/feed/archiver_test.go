package feed

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/timing"
)

var runCount = flag.Int("runs", 40, "runs of the randomized test")

func delayNothing() error { return nil }

// followFeed returns a function that reads one more page, and checks it against the commits of m.
func followFeed(t *testing.T, m *model, service *Service) (readPage func() (eventCount int)) {
	cursor := Cursor{feed: feedKey{testBucketID, testFeedID}, segmentNumber: 1}
	isDelivered, lastEvents, completeCount := map[int64]bool{}, map[string]Event{}, 0
	return func() int {
		page, err := service.Read(t.Context(), testBucketID, cursor, 1+rand.IntN(20), time.Second)
		if err != nil {
			t.Errorf("read at %+v: %v", cursor, err)
			time.Sleep(time.Second)
			return len(isDelivered)
		}
		for _, event := range page.Events {
			if last, found := lastEvents[event.Key]; isDelivered[event.Size] || found && (event.Size < last.Size || event.Sequence <= last.Sequence) {
				t.Errorf("the event %+v is repeated, or belongs before %+v", event, last)
			}
			isDelivered[event.Size], lastEvents[event.Key] = true, event
		}
		m.mutex.Lock()
		defer m.mutex.Unlock()
		for cursor = page.Next; completeCount < len(m.commitTimes) && m.commitTimes[completeCount].Before(page.Watermark); completeCount++ {
			if !isDelivered[int64(completeCount)] {
				t.Errorf("the watermark %v precedes event %d of %v", page.Watermark, completeCount, m.commitTimes[completeCount])
			}
		}
		return len(isDelivered)
	}
}

// Three archivers compete, with failing calls, unknown outcomes, and pauses that outlast the retention.
func TestConcurrentArchiversStoreEachEventOnceAndInOrder(t *testing.T) {
	for range *runCount {
		synctest.Test(t, func(t *testing.T) {
			m := newModel(5 * time.Second)
			var hasFaults atomic.Bool
			hasFaults.Store(true)
			delay := func() error {
				time.Sleep(rand.N(60 * time.Millisecond))
				switch draw := rand.IntN(100); {
				case hasFaults.Load() && draw == 0:
					return errors.New("injected failure")
				case hasFaults.Load() && draw < 3:
					time.Sleep(rand.N(20 * time.Second))
				}
				return nil
			}
			ctx, cancel := context.WithCancel(t.Context())
			var workers sync.WaitGroup
			defer workers.Wait()
			defer cancel()
			repeat := func(maxInterval time.Duration, step func()) {
				workers.Go(func() {
					for timing.Sleep(ctx, rand.N(maxInterval)) {
						step()
					}
				})
			}
			for range 3 {
				service := m.newService(delay, rand.IntN(2) == 0)
				repeat(time.Second, func() { _ = service.Archive(ctx, testBucketID, discardingReporter{}) })
				repeat(3*time.Second, func() { _, _ = service.DeleteExpiredSegments(ctx) })
			}
			drawKey := func() string { return fmt.Sprintf("%02d", rand.IntN(40)) }
			repeat(100*time.Millisecond, func() {
				if key := drawKey(); hasFaults.Load() && rand.IntN(40) == 0 {
					m.splitAt(key)
				} else if hasFaults.Load() {
					m.commitKeys([]string{key, key}[:1+rand.IntN(2)]...)
				}
			})
			reader := m.newService(delayNothing, false)
			defer reader.Close()
			readPage := followFeed(t, m, reader)
			for startTime := time.Now(); ; {
				eventCount := readPage()
				hasFaults.Store(time.Since(startTime) < time.Minute)
				if time.Since(startTime) > 2*time.Minute {
					if pending := m.listPendingOutboxes(); eventCount != len(m.commitTimes) || len(pending) > 0 {
						t.Errorf("the feed has %d of %d events, and the outboxes %v are pending", eventCount, len(m.commitTimes), pending)
					}
					return
				}
			}
		})
	}
}

func TestSegmentThatWasCreatedAgainAfterItsExpiryIsNotServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(5 * time.Second)
		service := m.newService(delayNothing, false)
		defer service.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
		defer cancel()
		_ = service.Archive(ctx, testBucketID, discardingReporter{})
		key := feedKey{testBucketID, testFeedID}
		store := service.openStore(key)
		segment, err := store.readSegment(t.Context(), 1)
		if err == nil {
			_, err = service.DeleteExpiredSegments(t.Context())
		}
		if err != nil {
			t.Fatal(err)
		}
		for _, description := range []string{"deleted", "created again"} {
			if _, err := service.Read(t.Context(), testBucketID, Cursor{feed: key, segmentNumber: 1}, 1, 0); !errors.Is(err, ErrCursorExpired) {
				t.Errorf("the read of a segment that was %s gave the error %v, expected %v", description, err, ErrCursorExpired)
			}
			_ = store.createSegment(t.Context(), 1, segment)
		}
	})
}

func TestConsumerThatIsBehindReadsSegmentsConcurrently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const eventCount, callDuration = 300, 140 * time.Millisecond
		m := newModel(time.Hour)
		ctx, cancel := context.WithCancel(t.Context())
		var archiver sync.WaitGroup
		archiver.Go(func() { _ = m.newService(delayNothing, false).Archive(ctx, testBucketID, discardingReporter{}) })
		for range eventCount {
			m.commitKeys("key")
			time.Sleep(time.Second)
		}
		cancel()
		archiver.Wait()
		reader := m.newService(func() error { time.Sleep(callDuration / 2); return nil }, false)
		defer reader.Close()
		startTime := time.Now()
		for readPage := followFeed(t, m, reader); readPage() < eventCount && !t.Failed(); {
		}
		if elapsed := time.Since(startTime); elapsed > eventCount*callDuration/8 {
			t.Errorf("%d segments took %v, with %v for each call", eventCount, elapsed, callDuration)
		}
	})
}

// BenchmarkArchiver reports the CPU time per event of the archiver, and of a reader.
// It includes the encoding of outbox pages, and excludes the network and the storage of segments.
func BenchmarkArchiver(b *testing.B) {
	const rangeCount, eventsPerRow, eventCount = 20, 4, 400_000
	measureProcessorTime := func(action func()) time.Duration {
		var before, after syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
		action()
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
		return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
	}
	var archiverTime, readerTime time.Duration
	for range b.N {
		m := newModel(time.Hour)
		for i := range rangeCount {
			m.splitAt(fmt.Sprintf("2027/01/08/%02d", i))
		}
		for i := range eventCount / eventsPerRow {
			keys := make([]string, eventsPerRow)
			for j := range keys {
				keys[j] = fmt.Sprintf("2027/01/08/%02d%06x/%016x.jpg", i%rangeCount, rand.IntN(1<<24), rand.Uint64())
			}
			m.commitKeys(keys...)
		}
		service := m.newService(delayNothing, false)
		archiverTime += measureProcessorTime(func() {
			ctx, cancel := context.WithCancel(b.Context())
			go func() {
				defer cancel()
				for len(m.listPendingOutboxes()) > 0 {
					time.Sleep(50 * time.Millisecond)
				}
			}()
			_ = service.Archive(ctx, testBucketID, discardingReporter{})
		})
		readerTime += measureProcessorTime(func() {
			cursor, err := service.GetOldestCursor(b.Context(), testBucketID)
			for readCount := 0; readCount < eventCount && err == nil; {
				var page Page
				page, err = service.Read(b.Context(), testBucketID, cursor, 1000, 0)
				cursor, readCount = page.Next, readCount+len(page.Events)
			}
			if err != nil {
				b.Fatal(err)
			}
		})
		service.Close()
	}
	b.ReportMetric(float64(archiverTime)/float64(b.N*eventCount), "archiver-ns/event")
	b.ReportMetric(float64(readerTime)/float64(b.N*eventCount), "reader-ns/event")
}
