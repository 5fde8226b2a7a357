package objects

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/object"
)

// latencyMaxima holds the longest PUT and GET of one period of load.
type latencyMaxima struct {
	mutex    sync.Mutex
	put, get time.Duration
}

func (m *latencyMaxima) measure(t *testing.T, maximum *time.Duration, request func() error) {
	startTime := time.Now()
	if err := request(); err != nil {
		t.Errorf("request failed after %v: %v", time.Since(startTime), err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	*maximum = max(*maximum, time.Since(startTime))
}

func (m *latencyMaxima) requireAtMost(t *testing.T, period string, putLimit, getLimit time.Duration) {
	t.Helper()
	t.Logf("%s: longest PUT %v, longest GET %v", period, m.put, m.get)
	if m.put > putLimit || m.get > getLimit {
		t.Errorf("%s: expected at most %v and %v", period, putLimit, getLimit)
	}
}

func (f *fixture) verifyThrough(store *object.Store, key string, expected []byte) error {
	current, err := store.GetForDownload(f.t.Context(), f.toAddress(key))
	if err != nil {
		return err
	}
	var actual bytes.Buffer
	err = store.WriteRange(f.t.Context(), &actual, current, 0, current.Size)
	if err == nil && !bytes.Equal(actual.Bytes(), expected) {
		return errors.New("object has other content")
	}
	return err
}

// offerLoad starts 50 PUTs and 50 GETs a second for duration, and calls event after the first second.
// Each GET reads an object that another gateway wrote 0.6 s before.
func (f *fixture) offerLoad(name string, gatewayIndexes []int, duration time.Duration, event func()) *latencyMaxima {
	const interval, readDistance = 20 * time.Millisecond, 31
	maxima := new(latencyMaxima)
	data := generateBytes(1, 20_000)
	makeKey := func(i int) string { return fmt.Sprint(i%3, "/", name, i) }
	var requests sync.WaitGroup
	for i := range int(duration / interval) {
		if i == int(time.Second/interval) {
			event()
		}
		requests.Go(func() {
			readTime := time.Now().Add(readDistance * interval)
			writer := f.Node(gatewayIndexes[i%len(gatewayIndexes)]).Store
			maxima.measure(f.t, &maxima.put, func() error { return f.putThrough(writer, makeKey(i), data) })
			time.Sleep(time.Until(readTime))
			reader := f.Node(gatewayIndexes[(i+1)%len(gatewayIndexes)]).Store
			maxima.measure(f.t, &maxima.get, func() error { return f.verifyThrough(reader, makeKey(i), data) })
		})
		time.Sleep(interval)
	}
	requests.Wait()
	return maxima
}

// The failed machine leads a range, and has drives of every extent.
func TestFailureAndReturnDelayNoRequestForLong(t *testing.T) {
	isolate := func(f *fixture, indexes []int) {
		f.Network.Partition(f.ListNodeIDs(indexes...), f.listOtherNodeIDs(indexes))
	}
	heal := func(f *fixture, _ []int) { f.Network.Heal() }
	start := func(f *fixture, indexes []int) { f.Start(indexes...) }
	for name, scenario := range map[string]struct {
		isWholeSite   bool
		fail, restore func(f *fixture, indexes []int)
	}{
		"paused machine": {
			fail:    func(f *fixture, indexes []int) { f.Network.Pause(f.ListNodeIDs(indexes...)[0]) },
			restore: func(f *fixture, indexes []int) { f.Network.Resume(f.ListNodeIDs(indexes...)[0]) },
		},
		"killed machine":   {fail: func(f *fixture, indexes []int) { f.Kill(indexes...) }, restore: start},
		"isolated machine": {fail: isolate, restore: heal},
		"isolated site":    {isWholeSite: true, fail: isolate, restore: heal},
		"crashed site":     {isWholeSite: true, fail: func(f *fixture, indexes []int) { f.Crash(indexes...) }, restore: start},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				splitKeys := []index.Key{{BucketID: f.BucketID, Name: "1"}, {BucketID: f.BucketID, Name: "2"}}
				requireError(t, f.Node(0).Index.Split(t.Context(), splitKeys), nil)
				route, err := f.Node(0).Index.Locate(t.Context(), splitKeys[0])
				requireError(t, err, nil)
				leaderIndex := slices.Index(f.ListNodeIDs(f.ListNodes()...), route.LeaderNodeId)
				failedIndexes := []int{leaderIndex}
				if scenario.isWholeSite {
					failedIndexes = f.ListSite(leaderIndex % 3)
				}
				gatewayIndexes := []int{(leaderIndex + 1) % 3, (leaderIndex + 2) % 3}

				maxima := f.offerLoad("failure", gatewayIndexes, 9*time.Second, func() { scenario.fail(f, failedIndexes) })
				maxima.requireAtMost(t, "failure", 500*time.Millisecond, 500*time.Millisecond)
				maxima = f.offerLoad("return", gatewayIndexes, 6*time.Second, func() { scenario.restore(f, failedIndexes) })
				maxima.requireAtMost(t, "return", 250*time.Millisecond, 150*time.Millisecond)
			})
		})
	}
}

// The gateway has no index request in flight when the leader's site fails, and notices the loss only by a read.
func TestSiteThatIsSilentToReadsCostsNoIndexTimeout(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		route, err := f.Node(0).Index.Locate(t.Context(), index.Key{BucketID: f.BucketID, Name: "before"})
		requireError(t, err, nil)
		failedSite := slices.Index(f.ListNodeIDs(f.ListNodes()...), route.LeaderNodeId) % 3
		store, data := f.Node((failedSite+1)%3).Store, generateBytes(1, 100_000)
		requireError(t, f.putThrough(store, "before", data), nil)
		stored := f.getObject("before")
		f.Network.Isolate(f.ListNodeIDs(f.ListSite(failedSite)...)...)
		requireError(t, store.WriteRange(t.Context(), new(bytes.Buffer), stored, 0, stored.Size), nil)
		time.Sleep(500 * time.Millisecond)
		maxima := new(latencyMaxima)
		maxima.measure(t, &maxima.put, func() error { return f.putThrough(store, "after", data) })
		maxima.requireAtMost(t, "after the election", 130*time.Millisecond, 0)
	})
}

func (f *fixture) listOtherNodeIDs(indexes []int) []uint32 {
	return f.ListNodeIDs(slices.DeleteFunc(f.ListNodes(), func(i int) bool { return slices.Contains(indexes, i) })...)
}
