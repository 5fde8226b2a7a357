package usagemeter

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/replication"
)

// Run has ended, so the later reports are those of a store whose scan outlasts the request.
func TestReportOmitsAnOldMeasurementOfAChangedRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stores := indextest.New(t, indextest.Options{Seed: 1})
		client, _ := stores.NewClient(nil)
		putObject := func(name string) {
			_, err := client.Put(t.Context(), index.Key{BucketID: 1, Name: name}, stores.Source.Map().Header.Epoch, &indexpb.Object{VersionId: 1}, index.Conditions{})
			if err != nil {
				t.Fatal(err)
			}
		}
		putObject("first")
		time.Sleep(10 * time.Second)
		var host *replication.Host
		for _, nodeID := range stores.ListNodeIDs() {
			if candidate := stores.Server(nodeID).Host(); candidate.ListReplicas()[0].IsLeader {
				host = candidate
			}
		}
		meter := New(slog.New(slog.DiscardHandler))
		requireRangeCount := func(state string, expected int) {
			t.Helper()
			if report := meter.Report(t.Context(), host); len(report.Ranges) != expected {
				t.Fatalf("the report with %s is %v, expected %d ranges", state, report, expected)
			}
		}
		ctx, stop := context.WithCancel(t.Context())
		go meter.Run(ctx)
		requireRangeCount("a new measurement", 1)
		stop()
		synctest.Wait()
		putObject("second")
		requireRangeCount("a recent measurement of a changed range", 1)
		time.Sleep(time.Minute)
		requireRangeCount("an old measurement of a changed range", 0)
	})
}
