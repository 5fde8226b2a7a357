package peerhealth

import (
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/erasure"
)

// congestSites appends to every slot each 100 ms. The appends to sites wait in a queue. It returns whether a site became slow.
func (f *fixture) congestSites(duration time.Duration, sites ...int) (hasSlowSite bool) {
	const interval, queueDelay = 100 * time.Millisecond, 200 * time.Millisecond
	for range duration / interval {
		for slot := range groupWidth {
			request, latency := f.startRequest(ClientAppend, slot), normalLatency
			if slices.Contains(sites, erasure.SlotSite(slot)) {
				latency += queueDelay
			}
			time.AfterFunc(latency, func() { f.FinishRequest(request, nil) })
		}
		time.Sleep(interval)
		hasSlowSite = hasSlowSite || len(f.ListSlowSites()) > 0
	}
	return hasSlowSite
}

func TestSiteIsSlowOnlyIfItsCongestionOutlastsOtherCauses(t *testing.T) {
	for cause, disturb := range map[string]func(f *fixture){
		"none":             nil,
		"general overload": func(f *fixture) { f.congestSites(3*time.Second, 1, 2) },
		"large object": func(f *fixture) {
			request := f.startRequest(ClientRead, 1)
			request.IsLarge = true
			f.FinishRequest(request, nil)
		},
	} {
		runWithView(t, func(f *fixture) {
			f.congestSites(time.Second)
			if disturb != nil {
				disturb(f)
			}
			f.congestSites(3 * time.Second)
			if actual, expected := f.congestSites(3*time.Second, 1), disturb == nil; actual != expected {
				f.t.Errorf("cause %s: the assessment after 3 s is %v, expected %v", cause, actual, expected)
			}
			if !f.congestSites(2*time.Second, 1) {
				f.t.Errorf("cause %s: no site is slow after 5 s, expected site 1", cause)
			}
			f.congestSites(minAvoidanceDuration)
			if disturb != nil {
				disturb(f)
			}
			f.congestSites(3 * time.Second)
			if !f.congestSites(2*time.Second, 1) {
				f.t.Errorf("cause %s: no site is slow 2 s after a retry, expected site 1", cause)
			}
		})
	}
}
