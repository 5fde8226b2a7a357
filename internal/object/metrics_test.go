package object_test

import (
	"io"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
)

func TestStagesOfSlowUploadAddUpToItsLatency(t *testing.T) {
	const siteRTT = 20 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.New(t, testcluster.Options{Seed: 1, Log: io.Discard, SiteRTT: siteRTT})
		client := slowClient{content: make([]byte, 1000), burstBytes: 1000}
		address := object.Address{BucketID: cluster.BucketID, Key: "photo"}
		startTime := time.Now()
		_, err := cluster.Node(0).Store.Put(t.Context(), address, object.Content{Body: &client, Size: 1000}, object.Metadata{}, object.Conditions{})
		if err != nil {
			t.Fatal(err)
		}
		latency := time.Since(startTime)

		families, err := cluster.Node(0).Gather()
		if err != nil {
			t.Fatal(err)
		}
		stageSeconds := map[string]float64{}
		totalSeconds := 0.0
		for _, family := range families {
			if family.GetName() != "tristore_slow_upload_stage_seconds_total" {
				continue
			}
			for _, metric := range family.Metric {
				stageSeconds[metric.Label[0].GetValue()] = metric.Counter.GetValue()
				totalSeconds += metric.Counter.GetValue()
			}
		}
		if math.Abs(totalSeconds-latency.Seconds()) > 1e-6 {
			t.Errorf("stages %v total %v s, expected %v", stageSeconds, totalSeconds, latency)
		}
		if stageSeconds["receive"] != 1 || min(stageSeconds["sync"], stageSeconds["commit"]) < siteRTT.Seconds() {
			t.Errorf("stages are %v, expected 1 s for receive, and at least %v for sync and for commit", stageSeconds, siteRTT)
		}
	})
}
