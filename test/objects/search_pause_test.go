package objects

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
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
		extentID := f.putUnrecoverableObject("key")
		f.deleteObject("key")
		f.waitForQuarantine(extentID)
		startTime := time.Now()
		f.waitUntilDeleted(extentID)
		if elapsed := time.Since(startTime); !hasStalled.Load() || elapsed > stallDuration {
			t.Errorf("hasStalled is %t and the extent was deleted after %v of virtual time, expected a stall and at most %v", hasStalled.Load(), elapsed, stallDuration)
		}
	}, "audit_period=1h")
}

// Between distant sites, the search of many small ranges takes two round trips for each.
func TestSearchOfManyRangesDoesNotDelayTheEndOfAQuarantine(t *testing.T) {
	const searchDuration = 15 * time.Second
	runWithCluster(t, func(t *testing.T, f *fixture) {
		var splitKeys []index.Key
		for keyIndex := range int(searchDuration / time.Second) {
			splitKeys = append(splitKeys, index.Key{BucketID: f.BucketID, Name: fmt.Sprint(keyIndex)})
		}
		requireError(t, f.Node(0).Index.Split(t.Context(), splitKeys), nil)
		var searchCount atomic.Int32
		f.setHook(func(ctx context.Context, _ int, point fault.Point) {
			if point == gc.PointBeforeSearch {
				searchCount.Add(1)
				timing.Sleep(ctx, searchDuration)
			}
		})
		extentID := f.putUnrecoverableObject("key")
		f.deleteObject("key")
		f.waitForQuarantine(extentID)
		startTime := time.Now()
		searchCount.Store(0)
		f.waitUntilDeleted(extentID)
		if elapsed := time.Since(startTime); searchCount.Load() != 1 || elapsed > 3*searchDuration {
			t.Errorf("the extent was deleted after %d searches and %v of virtual time, expected 1 and at most %v", searchCount.Load(), elapsed, 3*searchDuration)
		}
	}, "audit_period=1h")
}

func TestStalledSearchDoesNotDelayTheCollectionOfNewGarbage(t *testing.T) {
	const stallDuration = 40 * time.Second
	runWithCluster(t, func(t *testing.T, f *fixture) {
		var hasStalled atomic.Bool
		f.setHook(func(ctx context.Context, _ int, point fault.Point) {
			if point == gc.PointBeforeSearch && !hasStalled.Swap(true) {
				timing.Sleep(ctx, stallDuration)
			}
		})
		extentID := f.putUnrecoverableObject("key")
		f.waitForExtent(extentID, func(row *clusterpb.Extent) bool { return row.MeasuredMs != 0 })
		startTime := time.Now()
		f.deleteObject("key")
		f.waitForQuarantine(extentID)
		if elapsed := time.Since(startTime); !hasStalled.Load() || elapsed > stallDuration {
			t.Errorf("hasStalled is %t and the extent was quarantined after %v of virtual time, expected a stall and at most %v", hasStalled.Load(), elapsed, stallDuration)
		}
	}, "audit_period=1h")
}

// putUnrecoverableObject stores key, destroys its stripe, and returns the ID of its extent once that is marked.
func (f *fixture) putUnrecoverableObject(key string) uint64 {
	f.putObject(key, generateBytes(1, 1000))
	damaged := f.getFirstLocator(key)
	f.waitForExtent(damaged.ExtentId, func(row *clusterpb.Extent) bool { return row.MeasuredMs != 0 })
	f.corruptStripe(damaged)
	f.Node(0).Control.ReportDamage(damaged.ExtentId, erasure.SlotSetOf(0))
	f.waitForExtent(damaged.ExtentId, (*clusterpb.Extent).GetUnrecoverable)
	return damaged.ExtentId
}
