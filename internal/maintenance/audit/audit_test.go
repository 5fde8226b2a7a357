package audit

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/maintenance/rangejob"
)

func TestPartitionCoversTheKeysOfUnlistedRanges(t *testing.T) {
	buildRoute := func(startKey, endKey string, leaderID uint32) *indexpb.Route {
		return &indexpb.Route{StartKey: []byte(startKey), EndKey: []byte(endKey), LeaderNodeId: leaderID}
	}
	for expected, ranges := range map[string][]*indexpb.Route{
		"map[0:[{[] []}]]":                         nil,
		"map[1:[{[] [2]}] 2:[{[2] []}]]":           {buildRoute("", "\x02", 1), buildRoute("\x02", "", 2)},
		"map[0:[{[] [2]}] 1:[{[2] [4]} {[4] []}]]": {buildRoute("\x02", "\x03", 1), buildRoute("\x04", "\x05", 1)},
	} {
		if actual := fmt.Sprintf("%v", partitionKeySpace(ranges)); actual != expected {
			t.Errorf("the spans are %s, expected %s", actual, expected)
		}
	}
}

func TestConcurrentAuditsReportTheLowestDanglingKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spanCount, entriesPerSpan = 20, 600
		spans := map[uint32][]indexkey.Span{}
		for bucketID := range uint64(spanCount) {
			spans[uint32(bucketID%2)] = append(spans[uint32(bucketID%2)], indexkey.BucketSpan(bucketID))
		}
		running := make(chan struct{}, spanCount)
		report, err := auditSpans(t.Context(), spans, func(_ context.Context, span indexkey.Span) (Report, error) {
			running <- struct{}{}
			defer func() { <-running }()
			if len(running) > 2*rangejob.MaxConcurrentPasses {
				t.Errorf("%d audits run at once, expected at most %d", len(running), 2*rangejob.MaxConcurrentPasses)
			}
			bucketID := indexkey.BucketID(span.Start)
			time.Sleep(time.Duration(spanCount-bucketID) * time.Second)
			report := Report{KeyCount: 1, ReferencedBytes: 2, DanglingCount: entriesPerSpan}
			for i := range entriesPerSpan {
				report.Dangling = append(report.Dangling, DanglingEntry{BucketID: bucketID, Key: fmt.Sprintf("%03d", i)})
			}
			return report, nil
		})
		if err != nil || report.KeyCount != spanCount || report.ReferencedBytes != 2*spanCount || report.DanglingCount != spanCount*entriesPerSpan || len(report.Dangling) != maxReportedEntries {
			t.Fatalf("error %v, %d keys, %d bytes, %d of %d entries", err, report.KeyCount, report.ReferencedBytes, len(report.Dangling), report.DanglingCount)
		}
		for i, actual := range report.Dangling {
			if expected := (DanglingEntry{BucketID: uint64(i / entriesPerSpan), Key: fmt.Sprintf("%03d", i%entriesPerSpan)}); actual != expected {
				t.Fatalf("entry %d is %v, expected %v", i, actual, expected)
			}
		}
	})
}

func TestFailedAuditCancelsTheOthers(t *testing.T) {
	_, err := auditSpans(t.Context(), map[uint32][]indexkey.Span{1: {{End: []byte("b")}, {Start: []byte("b")}}}, func(ctx context.Context, span indexkey.Span) (Report, error) {
		if span.End == nil {
			return Report{}, index.ErrUnavailable
		}
		<-ctx.Done()
		return Report{}, ctx.Err()
	})
	if !errors.Is(err, index.ErrUnavailable) {
		t.Errorf("the error is %v, expected %v", err, index.ErrUnavailable)
	}
}
