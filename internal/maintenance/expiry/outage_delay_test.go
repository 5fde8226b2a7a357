package expiry

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/lifecycle"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/rangejob"
	"github.com/tristore/tristore/test/knownissue"
)

type fixedSource struct {
	cluster.Source
	clusterMap *cluster.Map
}

func (s fixedSource) Map() *cluster.Map { return s.clusterMap }

// The test asks the planner once a minute, and evaluates the rule in each pass that it plans.
func TestShortOutageDelaysExpiryByLessThanAnHour(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `an outage of 3m0s delayed the expiry by 24h`})
	const outage = 3 * time.Minute
	rules := lifecycle.Rules{{Enabled: true, UploadDays: 1}}
	initiated, deadline := time.Date(2026, time.January, 1, 12, 0, 0, 0, time.UTC), time.Date(2026, time.January, 3, 0, 0, 0, 0, time.UTC)
	upload := &indexpb.ListedUpload{Upload: &indexpb.Upload{InitiatedMs: initiated.UnixMilli()}}
	outageStart := deadline.Add(-12 * time.Hour)
	history := &clusterpb.ClockHistory{ElapsedMs: outageStart.UnixMilli()}
	history.AddStep(outageStart.Add(outage).UnixMilli())

	clusterMap := cluster.NewEmptyMap()
	clusterMap.Header.ClockHistory = history
	clusterMap.Buckets = map[uint64]*clusterpb.Bucket{key.BucketID: {Id: key.BucketID, LifecycleRules: rules}}
	scheduler := &ruleScheduler{Runner: &maintenance.Runner{Dependencies: maintenance.Dependencies{Source: fixedSource{clusterMap: clusterMap}}}}
	var led rangejob.Range
	for now := deadline; now.Before(deadline.Add(3 * lifecycle.Day)); now = now.Add(time.Minute) {
		history.ElapsedMs = now.Add(-outage).UnixMilli()
		pass, err := scheduler.newPlanner(now)(led)
		if err != nil {
			t.Fatal(err)
		}
		if pass == nil {
			continue
		}
		led.LastPass = &indexpb.CompletedPass{StartMs: now.UnixMilli(), InputDigest: pass.InputDigest}
		evaluator := lifecycle.Evaluator{Rules: rules, Now: now, ClockHistory: history}
		if rule, _ := evaluator.EvaluateUpload(upload); rule != nil {
			if delay := now.Sub(deadline); delay >= time.Hour {
				t.Errorf("an outage of %v delayed the expiry by %v, expected less than an hour", outage, delay)
			}
			return
		}
	}
	t.Error("the upload has not expired within three days of its deadline")
}
