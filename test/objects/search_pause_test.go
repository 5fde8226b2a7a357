package objects

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/maintenance/gc"
	"github.com/tristore/tristore/internal/timing"
)

func TestStalledSearchDoesNotDelayTheEndOfAQuarantine(t *testing.T) {
	const stallDuration = 40 * time.Second
	runWithCluster(t, func(t *testing.T, f *fixture) {
		var hasStalled atomic.Bool
		f.setHook(func(ctx context.Context, _ int, point fault.Point) {
			if point == gc.PointBeforeSearch && !hasStalled.Swap(true) {
				timing.Sleep(ctx, stallDuration)
			}
		})
		f.putObject("key", generateBytes(1, 1000))
		damaged := f.getFirstLocator("key")
		f.waitForExtent(damaged.ExtentId, func(row *clusterpb.Extent) bool { return row.MeasuredMs != 0 })
		f.corruptStripe(damaged)
		f.Node(0).Control.ReportDamage(damaged.ExtentId, erasure.SlotSetOf(0))
		f.waitForExtent(damaged.ExtentId, (*clusterpb.Extent).GetUnrecoverable)
		f.deleteObject("key")
		f.waitForQuarantine(damaged.ExtentId)
		startTime := time.Now()
		f.waitUntilDeleted(damaged.ExtentId)
		if elapsed := time.Since(startTime); !hasStalled.Load() || elapsed > stallDuration {
			t.Errorf("hasStalled is %t and the extent was deleted after %v of virtual time, expected a stall and at most %v", hasStalled.Load(), elapsed, stallDuration)
		}
	}, "audit_period=1h")
}
