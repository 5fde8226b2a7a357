package index_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/index/splitpolicy"
)

// burstInterval makes PUTs share Raft rounds, which cost most of a simulation's CPU time.
const burstInterval = 50 * time.Millisecond

func limitWrites(writeLimit uint32, disablePresplit bool) indextest.Options {
	return indextest.Options{SiteRoundTrip: 20 * time.Millisecond, Settings: func(settings *clusterpb.Settings) {
		settings.RangeWriteLimit, settings.DisablePresplit = writeLimit, disablePresplit
	}}
}

func (f *fixture) runLoad(nextName func() string, rate int, duration time.Duration) *loadReport {
	f.t.Helper()
	report := runOpenLoop(f.ctx, []*index.Client{f.client}, nextName, rate, duration, burstInterval)
	if errorCount := report.errorCount.Load(); errorCount > 0 {
		f.t.Fatalf("%d PUTs failed", errorCount)
	}
	return report
}

func (f *fixture) expectListed(prefix string, names []string) {
	f.t.Helper()
	actual, err := listAll(f.ctx, f.client, index.ListQuery{BucketID: bucketID, Prefix: prefix, Limit: 1000})
	if err != nil || !slices.Equal(actual, slices.Sorted(slices.Values(names))) {
		f.t.Fatalf("listing has %d keys and error %v, expected exactly the %d written keys", len(actual), err, len(names))
	}
}

func countDistinct[Value comparable](ranges []*indexpb.RangeStatus, getValue func(*indexpb.RangeStatus) Value) int {
	values := make(map[Value]bool)
	for _, status := range ranges {
		values[getValue(status)] = true
	}
	return len(values)
}

func getLeaderID(status *indexpb.RangeStatus) uint32 { return status.Route.LeaderNodeId }

// A hot prefix at a tenth of the full rates, in virtual time.
func TestHotPrefixSplitsAndSplitsAgainOnANewDate(t *testing.T) {
	options := limitWrites(400, true)
	options.Configure = useFastStore
	verifyHotPrefixRecovery(t, options, 4000)
}

// A hot prefix at a fortieth of the full rates, where a split has few sampled keys.
func TestHotPrefixAtLowWriteLimit(t *testing.T) {
	verifyHotPrefixRecovery(t, limitWrites(100, true), 1000)
}

func verifyHotPrefixRecovery(t *testing.T, options indextest.Options, putRate int) {
	runFixture(t, options, func(f *fixture) {
		for _, date := range []string{"2027/01/08", "2027/01/09"} {
			report := f.runLoad(makePhotoNames(1, date), putRate, 2200*time.Millisecond)
			if recoveryTime := report.measureRecoveryTime(); recoveryTime == 0 || recoveryTime > 2*time.Second {
				t.Errorf("the objective held again after %v on %s, expected a miss for at most 2s", recoveryTime, date)
			}
			t.Log(date, "recovered after", report.measureRecoveryTime())
			f.expectListed(date, report.names)
		}
		ranges := f.listRanges()
		t.Log(len(ranges), "ranges")
		if leaderCount := countDistinct(ranges, getLeaderID); len(ranges) < 20 || len(ranges) > 80 || leaderCount < 3 {
			t.Errorf("%d ranges have %d leaders, expected 20 to 80 ranges and at least 3 leaders", len(ranges), leaderCount)
		}
		if history := ranges[len(ranges)-1].Splits; len(history) < 2 || history[0].Reason != indexpb.SplitRecord_LOAD || history[0].RangeCount < 10 {
			t.Errorf("the last range has the history %v, expected two multi-way splits by load", history)
		}
	})
}

func TestPresplitMakesTheDateChangeFree(t *testing.T) {
	runFixture(t, limitWrites(200, false), func(f *fixture) {
		f.runLoad(makePhotoNames(1, "2027-02-28"), 500, 5*time.Second)
		report := f.runLoad(makePhotoNames(2, "2027-03-01"), 500, time.Second)
		if slowest := slices.Max(report.latencies); slowest > latencyObjective {
			t.Errorf("the slowest PUT on the new date took %v, expected at most %v", slowest, latencyObjective)
		}
		for _, status := range f.listRanges() {
			if strings.Contains(string(status.Route.StartKey), "2027-03-03") {
				t.Errorf("range at %q follows a date that had no writes", status.Route.StartKey)
			}
		}
	})
}

func TestPresplitMovesNoRangeToACellWithADownNode(t *testing.T) {
	runFixture(t, indextest.Options{CellCount: 3}, func(f *fixture) {
		f.Source.MarkDown(indextest.CellSize + 1)
		for _, test := range []struct {
			name                   string
			cellID, expectedCellID uint32
		}{{"b", 2, 1}, {"n", 3, 3}} {
			name, cellID, expectedCellID := test.name, test.cellID, test.expectedCellID
			f.expectSuccess(f.client.Presplit(f.ctx, indexkey.Encode(bucketID, name), cellID))
			for _, status := range f.listRanges() {
				if status.Route.RangeId == f.locate(name).RangeId && status.CellId != expectedCellID {
					t.Errorf("after a pre-split for cell %d, the range has cell %d, expected %d", cellID, status.CellId, expectedCellID)
				}
			}
		}
	})
}

// runReads offers Gets of the names that nextName returns, from many clients that cannot batch them.
func (f *fixture) runReads(nextName func() string, rate int, duration time.Duration) {
	f.t.Helper()
	clients := make([]*index.Client, 30)
	for i := range clients {
		clients[i], _ = f.NewClient(nil)
	}
	report := runOperations(nextName, rate, duration, burstInterval, func(i int, name string) error {
		if _, err := clients[i%len(clients)].Get(f.ctx, makeKey(name)); !errors.Is(err, index.ErrNotFound) {
			return fmt.Errorf("Get of an absent key: %w", err)
		}
		return nil
	})
	if errorCount := report.errorCount.Load(); errorCount > 0 {
		f.t.Fatalf("%d Gets failed", errorCount)
	}
}

// limitRequests makes a range's capacity 128 request messages per second.
var limitRequests = indextest.Options{Configure: func(_ uint32, config *indexserver.Config) { config.TargetRequestRate = 100 }}

func TestReadOnlyLoadSplitsAndSpreads(t *testing.T) {
	runFixture(t, limitRequests, func(f *fixture) {
		const readRate = 400
		f.runReads(makePhotoNames(1, "album"), readRate, 5*time.Second)
		ranges := f.listRanges()
		if leaderCount := countDistinct(ranges, getLeaderID); leaderCount < 4 || len(ranges) > 20 {
			t.Errorf("%d ranges have %d leaders, expected at most 20 ranges and at least 4 leaders", len(ranges), leaderCount)
		}
		for _, status := range ranges {
			if status.ReadsPerSecond > readRate/3 {
				t.Errorf("a range has %v of the %d reads per second", status.ReadsPerSecond, readRate)
			}
		}
	})
}

func TestReadsOfOneKeyDoNotSplit(t *testing.T) {
	runFixture(t, limitRequests, func(f *fixture) {
		f.runReads(func() string { return "popular" }, 400, 4*time.Second)
		if ranges := f.listRanges(); len(ranges) != 1 || ranges[0].SplitBlockedReason != splitpolicy.BlockedBySingleKey {
			t.Errorf("ranges are %v, expected one that reports a single key", ranges)
		}
	})
}

func TestIncreasingKeysDoNotSplit(t *testing.T) {
	runFixture(t, limitWrites(500, false), func(f *fixture) {
		report := f.runLoad(makeIncreasingNames(), 600, 4*time.Second)
		if ranges := f.listRanges(); len(ranges) != 1 || ranges[0].SplitBlockedReason != splitpolicy.BlockedByMonotonicKeys {
			t.Errorf("ranges are %v, expected one that reports monotonic keys", ranges)
		}
		// The limit admits 500 of the 600 writes of each second.
		if slowest := slices.Max(report.latencies); slowest < 500*time.Millisecond {
			t.Errorf("the slowest PUT took %v, expected the write limit to delay it", slowest)
		}
	})
}

func TestRefusedMutationReportsOverload(t *testing.T) {
	runFixture(t, limitWrites(1, true), func(f *fixture) {
		f.put("a", 1)
		ctx, cancel := context.WithTimeout(f.ctx, 300*time.Millisecond)
		defer cancel()
		_, err := f.client.Put(ctx, makeKey("a"), epoch, makeObject(2), index.Conditions{})
		f.expectError(err, index.ErrOverloaded)
		time.Sleep(2 * time.Second)
		f.expectVersion("a", 1)
	})
}

func TestLargeRangeSplitsBySize(t *testing.T) {
	const maxBytes = 128 << 10
	options := indextest.Options{Settings: func(settings *clusterpb.Settings) { settings.RangeMaxBytes = maxBytes }}
	runFixture(t, options, func(f *fixture) {
		nextName := makePhotoNames(1, "album")
		names := f.runLoad(nextName, 10_000, 400*time.Millisecond).names
		f.WaitUntil("the range has split", func() bool {
			names = append(names, nextName())
			f.put(names[len(names)-1], 1)
			return len(f.listRanges()) > 1
		})
		time.Sleep(time.Second)
		for _, status := range f.listRanges() {
			if status.Splits[0].Reason != indexpb.SplitRecord_SIZE || status.SizeBytes < maxBytes/8 {
				t.Errorf("range is %v, expected a split by size into ranges of at least %d bytes", status, maxBytes/8)
			}
		}
		f.expectListed("", names)
	})
}

// runBackgroundLoad offers 200 PUTs per second until the returned function, which lists them, is called.
func (f *fixture) runBackgroundLoad() (stop func() []string) {
	ctx, cancel := context.WithCancel(f.ctx)
	var load sync.WaitGroup
	var names []string
	load.Go(func() {
		for nextName := makePhotoNames(1, "album"); ctx.Err() == nil; {
			report := runOpenLoop(f.ctx, []*index.Client{f.client}, nextName, 200, time.Second, burstInterval)
			if names = append(names, report.names...); report.errorCount.Load() > 0 {
				f.t.Errorf("%d PUTs failed", report.errorCount.Load())
			}
		}
	})
	return func() []string {
		cancel()
		load.Wait()
		return names
	}
}

func TestRangesMoveToAnIdleCellUnderLoad(t *testing.T) {
	options := limitWrites(80, true)
	options.CellCount = 2
	runFixture(t, options, func(f *fixture) {
		stopLoad := f.runBackgroundLoad()
		f.WaitUntil("a store of the second cell leads a busy range", func() bool {
			return slices.ContainsFunc(f.listRanges(), func(status *indexpb.RangeStatus) bool {
				return status.CellId == 2 && getLeaderID(status) > indextest.CellSize && status.AdmittedWritesPerSecond > 0
			})
		})
		f.expectListed("", stopLoad())
	})
}

func TestRangesMoveToAnEmptyCellBySize(t *testing.T) {
	options := indextest.Options{CellCount: 2, Settings: func(settings *clusterpb.Settings) { settings.RangeMaxBytes = 128 << 10 }}
	runFixture(t, options, func(f *fixture) {
		f.split("album/u2", "album/u4", "album/u6", "album/u8", "album/ua", "album/uc", "album/ue")
		names := f.runLoad(makePhotoNames(1, "album"), 10_000, 400*time.Millisecond).names
		f.WaitUntil("a store of the second cell leads a range", func() bool {
			time.Sleep(time.Second)
			return slices.ContainsFunc(f.listRanges(), func(status *indexpb.RangeStatus) bool { return getLeaderID(status) > indextest.CellSize })
		})
		f.expectListed("", names)
	})
}

func (f *fixture) gatherLeaderships(nodeID uint32) {
	f.assignLeaders(func(int) uint32 { return nodeID })
}

func (f *fixture) assignLeaders(chooseLeader func(rangeIndex int) uint32) {
	f.WaitUntil("every range has its chosen leader", func() bool {
		isAssigned := true
		for i, status := range f.listRanges() {
			if leaderID := getLeaderID(status); leaderID != 0 {
				f.Server(leaderID).Host().TransferLeadership(status.Route.RangeId, chooseLeader(i))
			}
			// The followers of a new range name its first leader even if that replica is unconfirmed, and never leads.
			isAssigned = isAssigned && getLeaderID(status) == chooseLeader(i) && status.ReporterNodeId == chooseLeader(i)
		}
		return isAssigned
	})
}

// A store that returns leads nothing, so the balancer prefers it. A transfer to it would hold the
// range's writes until it has caught up.
func TestReturningSiteDoesNotStallWrites(t *testing.T) {
	runFixture(t, limitWrites(150, true), func(f *fixture) {
		f.split("album/u4", "album/u8", "album/uc")
		f.gatherLeaderships(2)
		site, others := []uint32{1, 4, 7}, []uint32{2, 3, 5, 6, 8, 9}
		f.Network.Partition(site, others)
		nextName := makePhotoNames(1, "album")
		f.runLoad(nextName, 200, 1500*time.Millisecond)
		// The site's heartbeats arrive before the connections to it work again.
		f.Network.Heal()
		f.Network.PartitionOneWay(others, site)
		if slowest := slices.Max(f.runLoad(nextName, 200, 4*time.Second).latencies); slowest > 2*latencyObjective {
			t.Errorf("the slowest PUT took %v, expected at most %v", slowest, 2*latencyObjective)
		}
	})
}

func TestLeadersOfBusyRangesSpread(t *testing.T) {
	runFixture(t, limitWrites(150, true), func(f *fixture) {
		f.split("album/u4", "album/u8", "album/uc")
		f.gatherLeaderships(1)
		stopLoad := f.runBackgroundLoad()
		f.WaitUntil("three stores lead ranges", func() bool { return countDistinct(f.listRanges(), getLeaderID) >= 3 })
		f.expectListed("", stopLoad())
	})
}

// fullFS reports a full drive.
type fullFS struct{ vfs.FS }

func (fullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, UsedBytes: 1 << 40}, nil
}

// I12.
func TestFullStoreRefusesPutsAndAcceptsDeletesAndFences(t *testing.T) {
	isFull := false
	options := indextest.Options{Configure: func(_ uint32, config *indexserver.Config) {
		if isFull {
			config.FS = fullFS{config.FS}
		}
	}}
	runFixture(t, options, func(f *fixture) {
		f.put("a", 1)
		isFull = true
		f.restartAllStores()
		f.expectSuccess(f.client.Relocate(f.ctx, makeKey("a"), epoch, makeRelocation(1, 2)))
		ctx, cancel := context.WithTimeout(f.ctx, 20*time.Millisecond)
		defer cancel()
		if _, err := f.client.Put(ctx, makeKey("b"), epoch, makeObject(2), index.Conditions{}); err == nil {
			t.Fatal("a full store accepted a PUT")
		}
		_, err := f.client.Delete(f.ctx, makeKey("a"), epoch, index.Conditions{})
		f.expectSuccess(err)
		f.expectSuccess(f.client.RaiseEpochFloorEverywhere(f.ctx, 2))
		f.expectVersion("b", 0)
	})
}

func TestIndexIsNotCreatedAgainAfterAllDisksAreLost(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.put("a", 1)
		f.Wipe(f.ListNodeIDs()...)
		f.Start(f.ListNodeIDs()...)
		ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
		defer cancel()
		_, err := f.client.Get(ctx, makeKey("a"))
		f.expectError(err, index.ErrUnavailable)
	})
}
