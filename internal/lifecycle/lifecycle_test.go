package lifecycle

import (
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
)

func TestRulesExpireExactlyTheirVersions(t *testing.T) {
	now := time.Date(2030, 1, 20, 0, 0, 0, 0, time.UTC)
	// makeVersion returns a version that was written at noon on the given day of now's month.
	makeVersion := func(key string, day int, size uint64, tags ...*clusterpb.Tag) *indexpb.ListedVersion {
		modified := time.Date(2030, 1, day, 12, 0, 0, 0, time.UTC)
		return &indexpb.ListedVersion{Key: key, Object: &indexpb.Object{ModifiedMs: modified.UnixMilli(), Size: size, IsDeleteMarker: size == 0, Tags: tags}}
	}
	temporary, raw := &clusterpb.Tag{Key: "kind", Value: "temporary"}, &clusterpb.Tag{Key: "raw"}
	listing := []*indexpb.ListedVersion{
		0: makeVersion("a", 15, 10, temporary),
		1: makeVersion("a", 10, 0),
		2: makeVersion("a", 5, 20, temporary, raw),
		3: makeVersion("a", 1, 30),
		4: makeVersion("b", 19, 0),
		5: makeVersion("b", 1, 10),
		6: makeVersion("c", 1, 20, &clusterpb.Tag{Key: "kind", Value: "other"}),
	}
	for name, test := range map[string]struct {
		rule     *clusterpb.LifecycleRule
		expected []int
	}{
		"days elapsed":          {&clusterpb.LifecycleRule{ExpirationDays: 4}, []int{0, 6}},
		"days rounded up":       {&clusterpb.LifecycleRule{ExpirationDays: 5}, []int{6}},
		"largest day count":     {&clusterpb.LifecycleRule{ExpirationDays: 1<<31 - 1, NoncurrentDays: 1<<31 - 1}, nil},
		"prefix":                {&clusterpb.LifecycleRule{ExpirationDays: 1, Prefix: "c"}, []int{6}},
		"date reached":          {&clusterpb.LifecycleRule{ExpirationDateMs: new(now.UnixMilli())}, []int{0, 6}},
		"future date":           {&clusterpb.LifecycleRule{ExpirationDateMs: new(now.Add(Day).UnixMilli())}, nil},
		"age of the successor":  {&clusterpb.LifecycleRule{NoncurrentDays: 5}, []int{2, 3}},
		"noncurrent marker":     {&clusterpb.LifecycleRule{NoncurrentDays: 1}, []int{1, 2, 3}},
		"newer versions remain": {&clusterpb.LifecycleRule{NoncurrentDays: 1, NewerNoncurrentVersions: 1}, []int{3}},
		"tag":                   {&clusterpb.LifecycleRule{ExpirationDays: 1, NoncurrentDays: 1, Tags: []*clusterpb.Tag{temporary}}, []int{0, 2}},
		"all tags":              {&clusterpb.LifecycleRule{ExpirationDays: 1, NoncurrentDays: 1, Tags: []*clusterpb.Tag{temporary, raw}}, []int{2}},
		"exclusive sizes":       {&clusterpb.LifecycleRule{ExpirationDays: 1, NoncurrentDays: 1, SizeGreaterThan: new(uint64(10)), SizeLessThan: new(uint64(30))}, []int{2, 6}},
		"current marker":        {&clusterpb.LifecycleRule{ExpiresDeleteMarkers: new(true)}, []int{4}},
		"uploads":               {&clusterpb.LifecycleRule{UploadDays: 1, ExpiresDeleteMarkers: new(false)}, nil},
	} {
		for isEnabled, expected := range map[bool][]int{true: test.expected, false: nil} {
			test.rule.Enabled = isEnabled
			evaluator := Evaluator{Rules: Rules{test.rule}, Now: now}
			var actual []int
			for i, listed := range listing {
				listed.IsLatest = i == 0 || listing[i-1].Key != listed.Key
				if !listed.IsLatest {
					listed.NoncurrentSinceMs = listing[i-1].Object.ModifiedMs
				}
				if rule, _ := evaluator.EvaluateNext(listed); rule != nil {
					actual = append(actual, i)
				}
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("%s, enabled %t: the rule expires the versions %v, expected %v", name, isEnabled, actual, expected)
			}
		}
	}
}

// The range refuses an expiry if one of its retained versions is gone, and the expiries of a scan run in any order.
func TestNoExpiryRetainsAVersionThatTheSameScanExpires(t *testing.T) {
	now := time.Date(2030, 1, 20, 0, 0, 0, 0, time.UTC)
	retainTwo := &clusterpb.LifecycleRule{Enabled: true, NoncurrentDays: 1, NewerNoncurrentVersions: 2}
	for name, test := range map[string]struct {
		secondRule *clusterpb.LifecycleRule
		expected   []uint64
	}{
		"all versions":   {&clusterpb.LifecycleRule{Enabled: true, NoncurrentDays: 1}, []uint64{4, 3, 2, 1}},
		"fewer retained": {&clusterpb.LifecycleRule{Enabled: true, NoncurrentDays: 1, NewerNoncurrentVersions: 1}, []uint64{3, 2, 1}},
		"newest version": {&clusterpb.LifecycleRule{Enabled: true, NoncurrentDays: 1, SizeGreaterThan: new(uint64(3))}, []uint64{4, 1}},
	} {
		evaluator := Evaluator{Rules: Rules{retainTwo, test.secondRule}, Now: now}
		var expired []uint64
		for number := uint64(5); number > 0; number-- {
			rule, expiry := evaluator.EvaluateNext(&indexpb.ListedVersion{
				Key: "a", IsLatest: number == 5, NoncurrentSinceMs: now.Add(-10 * Day).UnixMilli(),
				Object: &indexpb.Object{VersionNumber: number, Size: number},
			})
			if rule == nil {
				continue
			}
			if slices.ContainsFunc(expiry.RetainedVersionNumbers, func(retained uint64) bool { return slices.Contains(expired, retained) }) {
				t.Errorf("%s: the expiry of version %d retains %v, but %v expire", name, number, expiry.RetainedVersionNumbers, expired)
			}
			expired = append(expired, number)
		}
		if !slices.Equal(expired, test.expected) {
			t.Errorf("%s: versions %v expire, expected %v", name, expired, test.expected)
		}
	}
}

func TestOutageDelaysExpiryByItsDurationInWholeDays(t *testing.T) {
	const ruleDayCount = 30
	initiated := time.Date(2026, time.January, 1, 12, 0, 0, 0, time.UTC)
	upload := &indexpb.ListedUpload{Upload: &indexpb.Upload{InitiatedMs: initiated.UnixMilli()}}
	outageStart := initiated.Add(10 * Day)
	for outage, expectedDayCount := range map[time.Duration]int{0: 0, 3 * time.Minute: 1, 23 * time.Hour: 1, 25 * time.Hour: 2, 108 * time.Hour: 5} {
		history := &clusterpb.ClockHistory{ElapsedMs: outageStart.UnixMilli()}
		history.AddStep(outageStart.Add(outage).UnixMilli())
		for dayCount := -1; dayCount <= expectedDayCount; dayCount++ {
			passTime := addDays(initiated, ruleDayCount).AddDate(0, 0, dayCount)
			history.ElapsedMs = passTime.Add(-outage).UnixMilli()
			evaluator := Evaluator{Rules: Rules{{Enabled: true, UploadDays: ruleDayCount}}, Now: passTime, ClockHistory: history}
			if rule, _ := evaluator.EvaluateUpload(upload); (rule != nil) != (dayCount == expectedDayCount) {
				t.Errorf("after an outage of %s, the pass %d days after the deadline returned rule %v, expected the first expiry after %d days",
					outage, dayCount, rule, expectedDayCount)
			}
		}
	}
}
