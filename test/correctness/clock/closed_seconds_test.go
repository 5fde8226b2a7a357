package clock

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// dateObservation is a response for an object, which its size identifies.
type dateObservation struct {
	key, size          string
	modified           time.Time
	isClosed           bool
	startTime, endTime time.Time
}

// dateHistory writes objects, reads their dates, and checks I20.
type dateHistory struct {
	*fixture.Fixture
	clients      sync.WaitGroup
	lastSize     atomic.Uint64
	mutex        sync.Mutex
	observations []dateObservation
}

// putRow commits an object without bytes, and abandons it after timeout.
func (h *dateHistory) putRow(gatewayIndex int, key string, modified time.Time, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(h.T.Context(), timeout)
	defer cancel()
	gateway, size := h.Node(gatewayIndex), h.lastSize.Add(1)
	row := &indexpb.Object{VersionId: size, Size: size, ModifiedMs: modified.UnixMilli()}
	startTime := time.Now()
	if _, err := gateway.Index.Put(ctx, index.Key{BucketID: h.BucketID, Name: key}, gateway.Control.Map().Header.Epoch, row, index.Conditions{}); err == nil {
		// The object need not have been current at any time, so only its date is recorded.
		h.addObservation(dateObservation{key: key, size: strconv.FormatUint(size, 10), modified: time.Unix(row.ModifiedMs/1000, 0), startTime: startTime})
	}
}

// readDate returns the status of a HEAD of key.
func (h *dateHistory) readDate(gatewayIndex int, key string) int {
	startTime := time.Now()
	read := h.SendRequest(gatewayIndex, http.MethodHead, key, "")
	if read.Status == http.StatusOK {
		modified, _ := http.ParseTime(read.Header.Get("Last-Modified")) // HasClosedDate reports the error.
		h.addObservation(dateObservation{key, read.Header.Get("Content-Length"), modified, read.HasClosedDate(h.T), startTime, time.Now()})
	}
	return read.Status
}

func (h *dateHistory) addObservation(observation dateObservation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.observations = append(h.observations, observation)
}

// startClient calls request until deadline, at random intervals of up to maxInterval.
func (h *dateHistory) startClient(deadline time.Time, maxInterval time.Duration, request func()) {
	h.clients.Go(func() {
		for ; time.Now().Before(deadline); time.Sleep(rand.N(maxInterval)) {
			request()
		}
	})
}

// checkDates waits for the clients. An object must have one date, and no other may have a closed date of its key, or a
// date before it, afterwards.
func (h *dateHistory) checkDates() {
	h.clients.Wait()
	dates, firstClosed := map[string]time.Time{}, map[string]dateObservation{}
	for _, observed := range h.observations {
		if date, found := dates[observed.size]; found && !date.Equal(observed.modified) {
			h.T.Fatalf("object %s has the dates %v and %v", observed.size, date, observed.modified)
		}
		dates[observed.size] = observed.modified
		if _, found := firstClosed[observed.size]; observed.isClosed && !found {
			firstClosed[observed.size] = observed
		}
	}
	if len(firstClosed) == 0 {
		h.T.Fatalf("none of %d responses has a Date after its Last-Modified", len(h.observations))
	}
	for _, closed := range firstClosed {
		for _, other := range h.observations {
			sharesClosedDate := other.isClosed && other.modified.Equal(closed.modified)
			isOutOfOrder := other.startTime.After(closed.endTime) && !other.modified.After(closed.modified)
			if other.key == closed.key && other.size != closed.size && (sharesClosedDate || isOutOfOrder) {
				h.T.Fatalf("the date of %+v does not distinguish it from %+v", closed, other)
			}
		}
	}
}

func TestClosedDatesIdentifyObjectsThroughStallsSplitsAndPartitions(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		h := &dateHistory{Fixture: fixture.New(t, testcluster.Options{Seed: 1, Hook: stallLogs(&isStalled), Log: io.Discard})}
		deadline := time.Now().Add(30 * time.Second)
		for _, gatewayIndex := range h.ListNodes() {
			key := fmt.Sprint("key", gatewayIndex%4)
			h.startClient(deadline, time.Second, func() { h.putRow(gatewayIndex, key, time.Now(), time.Millisecond+rand.N(3*time.Second)) })
			h.startClient(deadline, 300*time.Millisecond, func() { h.readDate(gatewayIndex, key) })
		}
		for step := 0; time.Now().Before(deadline); step++ {
			time.Sleep(time.Second + rand.N(time.Second))
			switch step % 4 {
			case 0, 2:
				isStalled.Store(true)
				time.Sleep(rand.N(3 * time.Second))
				isStalled.Store(false)
			case 1:
				fixture.RequireNoError(t, h.Node(0).Index.Split(t.Context(), []index.Key{{BucketID: h.BucketID, Name: fmt.Sprint("key", step/4)}}))
			case 3:
				h.Network.Isolate(h.ListNodeIDs(h.ListSite(rand.N(3))...)...)
				time.Sleep(rand.N(2 * time.Second))
				h.Network.Heal()
			}
		}
		h.checkDates()
	})
}

// The first object is dated ahead, as after a step back of the time. The overwrites continue until the time has passed it.
func TestHotKeyRepeatsNoClosedDateWhenTheTimeReachesTheFloor(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := &dateHistory{Fixture: fixture.New(t, testcluster.Options{Seed: 1})}
		h.putRow(0, "key", time.Now().Add(3*time.Second), time.Minute)
		deadline := time.Now().Add(5 * time.Second)
		h.startClient(deadline, 100*time.Millisecond, func() { h.putRow(0, "key", time.Now(), 30*time.Millisecond) })
		for _, gatewayIndex := range h.ListNodes() {
			h.startClient(deadline.Add(2*time.Second), 100*time.Millisecond, func() {
				if status := h.readDate(gatewayIndex, "key"); status != http.StatusOK {
					t.Errorf("HEAD returned %d", status)
				}
			})
		}
		h.checkDates()
	})
}

// A read takes at most two index reads and one commit, however often its key is overwritten meanwhile.
func TestReadsOfAnOftenOverwrittenKeyAreBoundedBetweenDistantSites(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const siteRTT = 400 * time.Millisecond
		h := &dateHistory{Fixture: &fixture.Fixture{Cluster: testcluster.New(t, testcluster.Options{Seed: 1, DrivesPerNode: 1, SiteRTT: siteRTT, Log: io.Discard}), T: t}}
		h.putRow(0, "key", time.Now(), time.Minute)
		for _, gatewayIndex := range h.ListNodes() {
			h.readDate(gatewayIndex, "key") // The gateway learns the route.
		}
		deadline := time.Now().Add(10 * time.Second)
		// The writes do not wait for each other. Those of the other key raise the time floor.
		for _, key := range []string{"key", "other"} {
			h.startClient(deadline, 200*time.Millisecond, func() {
				h.clients.Go(func() { h.putRow(rand.N(len(h.ListNodes())), key, time.Now(), time.Minute) })
			})
		}
		for _, gatewayIndex := range h.ListNodes() {
			h.startClient(deadline.Add(3*time.Second), 100*time.Millisecond, func() {
				startTime := time.Now()
				if status := h.readDate(gatewayIndex, "key"); status != http.StatusOK || time.Since(startTime) > 10*siteRTT {
					t.Errorf("HEAD returned %d after %v, expected 200 within 10 round trips", status, time.Since(startTime))
				}
			})
		}
		h.checkDates()
	})
}
