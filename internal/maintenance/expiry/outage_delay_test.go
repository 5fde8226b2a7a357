package expiry

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/lifecycle"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/rangejob"
)

type fixedSource struct {
	cluster.Source
	clusterMap *cluster.Map
}

func (s fixedSource) Map() *cluster.Map { return s.clusterMap }

// planPasses asks the planner once a minute from start on, and returns an evaluator for each pass that it plans. outages
// has the length of an outage by the time of its start.
func planPasses(t *testing.T, rules lifecycle.Rules, outages map[time.Time]time.Duration, start time.Time, duration time.Duration) (passes []lifecycle.Evaluator) {
	history := &clusterpb.ClockHistory{}
	for _, outageStart := range slices.SortedFunc(maps.Keys(outages), time.Time.Compare) {
		history.ElapsedMs = outageStart.UnixMilli() - history.GetOffsetMs()
		history.AddStep(outageStart.Add(outages[outageStart]).UnixMilli())
	}
	clusterMap := cluster.NewEmptyMap()
	clusterMap.Header.ClockHistory = history
	clusterMap.Buckets = map[uint64]*clusterpb.Bucket{key.BucketID: {Id: key.BucketID, LifecycleRules: rules}}
	scheduler := &ruleScheduler{Runner: &maintenance.Runner{Dependencies: maintenance.Dependencies{Source: fixedSource{clusterMap: clusterMap}}}}
	var led rangejob.Range
	for now := start; now.Before(start.Add(duration)); now = now.Add(time.Minute) {
		history.ElapsedMs = now.UnixMilli() - history.GetOffsetMs()
		pass, err := scheduler.newPlanner(now)(led)
		if err != nil {
			t.Fatal(err)
		}
		if pass == nil {
			continue
		}
		if delay := now.Sub(time.UnixMilli(pass.DueMs)); led.LastPass != nil && delay > time.Minute {
			t.Errorf("the pass at %v has been due for %v, expected at most a minute", now, delay)
		}
		led.LastPass = &indexpb.CompletedPass{StartMs: now.UnixMilli(), InputDigest: pass.InputDigest}
		passes = append(passes, lifecycle.Evaluator{Rules: rules, Now: now, ClockHistory: history.CloneVT()})
	}
	return passes
}

var deadline = time.Date(2026, time.March, 3, 0, 0, 0, 0, time.UTC)

// measureExpiryDelay returns how long after deadline a pass first expires an upload of key that a rule of dayCount days selects.
func measureExpiryDelay(t *testing.T, passes []lifecycle.Evaluator, key string, dayCount int) time.Duration {
	upload := &indexpb.ListedUpload{Key: key, Upload: &indexpb.Upload{InitiatedMs: deadline.AddDate(0, 0, -dayCount).Add(-12 * time.Hour).UnixMilli()}}
	for _, evaluator := range passes {
		if rule, _ := evaluator.EvaluateUpload(upload); rule != nil {
			return evaluator.Now.Sub(deadline)
		}
	}
	t.Fatalf("no pass has expired the upload of key %q", key)
	return 0
}

func TestShortOutageDelaysExpiryByLessThanAnHour(t *testing.T) {
	const outage = 3 * time.Minute
	outages := map[time.Time]time.Duration{deadline.Add(-12 * time.Hour): outage}
	passes := planPasses(t, lifecycle.Rules{{Enabled: true, UploadDays: 1}}, outages, deadline, 3*lifecycle.Day)
	if delay := measureExpiryDelay(t, passes, "", 1); delay != outage {
		t.Errorf("an outage of %v delayed the expiry by %v", outage, delay)
	}
}

func TestEachRuleIsDelayedByItsOwnOutagesWithFewPasses(t *testing.T) {
	rules := lifecycle.Rules{
		{Enabled: true, Prefix: "day", UploadDays: 1}, {Enabled: true, Prefix: "week", UploadDays: 7},
		{Enabled: true, Prefix: "month", UploadDays: 30}, {Enabled: true, Prefix: "year", UploadDays: 365},
	}
	outages := map[time.Time]time.Duration{
		deadline.AddDate(0, 0, -4): 3 * time.Minute, deadline.AddDate(0, 0, -20): 10 * time.Minute, deadline.AddDate(0, 0, -100): 5 * time.Hour,
	}
	passes := planPasses(t, rules, outages, deadline.Add(-time.Minute), 2*lifecycle.Day)
	for i, expected := range []time.Duration{13 * time.Minute, 13 * time.Minute, 13 * time.Minute, 313 * time.Minute} {
		if delay := measureExpiryDelay(t, passes, rules[i].Prefix, int(rules[i].UploadDays)); delay != expected {
			t.Errorf("the rule of %d days was delayed by %v, expected %v", rules[i].UploadDays, delay, expected)
		}
	}
	if len(passes) != 5 {
		t.Errorf("two days had %d passes, expected a first one and two per day", len(passes))
	}
}
