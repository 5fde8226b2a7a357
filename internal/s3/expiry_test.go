package s3

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/s3/sigv4"
)

func TestStepBackRevivesNoExpiredURLOrForm(t *testing.T) {
	const minute, hour, year = time.Minute, time.Hour, 365 * 24 * time.Hour
	now := time.Now()
	// Times are relative to now. The steps have just happened, from each of times to the next.
	for name, test := range map[string]struct {
		times              []time.Duration
		signedAt, lifetime time.Duration
		isExpired          bool
	}{
		"no step":                          {[]time.Duration{0}, -minute, 2 * minute, false},
		"step forward":                     {[]time.Duration{-hour, 0}, -minute, 2 * minute, false},
		"small step":                       {[]time.Duration{5 * minute, 0}, -minute, 2 * minute, true},
		"small step, dated after it":       {[]time.Duration{5 * minute, 0}, minute, minute, true},
		"small step, after the last entry": {[]time.Duration{5 * minute, 0}, -minute, 6*minute + 30*time.Second, true},
		"small step, later expiry":         {[]time.Duration{5 * minute, 0}, -minute, 10 * minute, false},
		"large step":                       {[]time.Duration{8 * hour, 0}, -minute, hour, true},
		"large step, later expiry":         {[]time.Duration{8 * hour, 0}, -minute, 9 * hour, false},
		"step that the map lacks":          {[]time.Duration{8 * hour}, -minute, hour, true},
		"correction":                       {[]time.Duration{-hour, year, -5 * time.Second}, 0, minute, false},
		"correction in several steps":      {[]time.Duration{year, year - 5*minute, hour, -5 * time.Second}, 0, minute, false},
	} {
		history := &clusterpb.ClockHistory{ElapsedMs: now.Add(test.times[0]).UnixMilli()}
		for _, offset := range test.times[1:] {
			history.AddStep(now.Add(offset).UnixMilli())
		}
		clusterMap, err := buildAccessMap(t).Apply(&clusterpb.MapUpdate{BaseVersion: 1, Version: 2, Header: &clusterpb.Header{ClockHistory: history}})
		if err != nil {
			t.Fatal(err)
		}
		signer, httpRequest := sigv4.NewSigner("owner", "secret", defaultRegion), httptest.NewRequest(http.MethodGet, "/photos/key", nil)
		if err := signer.Presign(httpRequest, test.lifetime, now.Add(test.signedAt)); err != nil {
			t.Fatal(err)
		}
		fields, err := signer.PresignForm("photos", "key", test.lifetime, now.Add(test.signedAt))
		if err != nil {
			t.Fatal(err)
		}
		h := newHandler(Options{Source: fixedSource{cached: clusterMap, current: clusterMap}, Now: func() time.Time { return now }})
		urlRequest := newRequest(h, httptest.NewRecorder(), httpRequest)
		formRequest := newRequest(h, httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/photos", nil))
		for _, r := range []*request{urlRequest, formRequest} {
			if err := r.route(); err != nil {
				t.Fatal(err)
			}
		}
		_, formErr := formRequest.admitForm(fields)
		for kind, err := range map[string]error{"URL": urlRequest.admit(), "form": formErr} {
			if (err != nil) != test.isExpired || err != nil && translateError(err).code != "AccessDenied" {
				t.Errorf("%s: the %s got the error %v, expected isExpired=%t", name, kind, err, test.isExpired)
			}
		}
	}
}
