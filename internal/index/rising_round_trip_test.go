package index_test

import (
	"testing"
	"time"

	"github.com/tristore/tristore/test/knownissue"
)

// It is TestOverloadOfADistantRangeEndsWithItsCause, except that the round trip rises only during the overload.
func TestOverloadEndsAlthoughTheRoundTripHasRisen(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `\d+ PUTs were refused 10 s after the links had recovered`, IsIntermittent: true})
	runWithOneRange(t, func(f *fixture, offerPuts func(int, time.Duration, time.Duration) *admissionReport) {
		offerPuts(100, 0, 2*time.Second)
		f.Network.SetBandwidth(120_000, f.listFollowerIDs()...)
		if offerPuts(1000, 0, 8*time.Second).countRefusals() == 0 {
			f.t.Skip("no PUT was refused on the slow links, so there is no overload to end")
		}
		f.setSiteRoundTrip(func() time.Duration { return 450 * time.Millisecond })
		f.Network.SetBandwidth(0, f.ListNodeIDs()...)
		if refusalCount := offerPuts(1000, 10*time.Second, 2*time.Second).countRefusals(); refusalCount > 0 {
			f.t.Errorf("%d PUTs were refused 10 s after the links had recovered, expected none", refusalCount)
		}
	})
}
