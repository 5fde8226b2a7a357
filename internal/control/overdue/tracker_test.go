package overdue

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/release"
)

const (
	width = 12
	day   = 24 * time.Hour
)

// fixture is one group with the default settings, and one extent that needs no work yet. Node and drive i+1 hold slot i.
type fixture struct {
	*cluster.Map
	t       *testing.T
	tracker *Tracker
	row     *clusterpb.Extent
	class   *clusterpb.ExtentClass
}

func runWithExtent(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		group := &clusterpb.Group{Id: 1}
		header := &clusterpb.Header{ClusterVersion: uint32(release.WorkBounds), Settings: cluster.DefaultSettings()}
		update := &clusterpb.MapUpdate{Version: 1, Header: header, Groups: []*clusterpb.Group{group}}
		for id := uint32(1); id <= width; id++ {
			update.Nodes = append(update.Nodes, &clusterpb.Node{Id: id})
			update.Drives = append(update.Drives, &clusterpb.Drive{Id: uint64(id), NodeId: id})
			group.DriveIds = append(group.DriveIds, uint64(id))
		}
		clusterMap, err := cluster.NewEmptyMap().Apply(update)
		if err != nil {
			t.Fatal(err)
		}
		nowMs := time.Now().UnixMilli()
		test(&fixture{Map: clusterMap, t: t, tracker: NewTracker(), class: &clusterpb.ExtentClass{}, row: &clusterpb.Extent{
			Id: cluster.ExtentID(1, 1), State: clusterpb.Extent_SEALED, Geometry: uint32(erasure.DefaultGeometry(width)), BlockCount: 1,
			RecordBytes: 100, SealedMs: nowMs, MeasuredMs: nowMs, ErasedBeforeMs: nowMs,
		}})
	})
}

// requireOverdueAfter waits for delay, scans the group, and compares the names of the overdue work with expected.
func (f *fixture) requireOverdueAfter(delay time.Duration, expected string) {
	f.t.Helper()
	time.Sleep(delay)
	summaries := map[uint32]*clusterpb.GroupSummary{1: {Classes: []*clusterpb.ExtentClass{f.class}}}
	f.tracker.ScanGroup(NewConditions(f.Map, summaries, time.Now().UnixMilli()), f.Groups[1], []*clusterpb.Extent{f.row})
	var names []string
	for _, total := range f.tracker.ListOverdueWork() {
		names = append(names, cluster.Work(total.Work).String())
	}
	if actual := strings.Join(names, " "); actual != expected {
		f.t.Fatalf("the overdue work after %v is %q, expected %q", delay, actual, expected)
	}
}

func (f *fixture) sealProvisionally() {
	f.row.State = clusterpb.Extent_OPEN
	f.row.HasProvisionalSeal = true
	f.row.SealedMs = 0
}

func (f *fixture) quarantineExtent() {
	f.row.State = clusterpb.Extent_QUARANTINED
	f.row.QuarantinedMs = time.Now().UnixMilli()
}

func (f *fixture) damageFirstSlot() { f.row.InvalidateSlots(erasure.SlotSetOf(0)) }

func (f *fixture) addGarbage() { f.row.GarbageBytes = 30 }

func TestWorkIsOverdueJustAfterItsBound(t *testing.T) {
	const sealBound = 51*time.Minute + 50*time.Second
	for name, test := range map[string]struct {
		modify   func(*fixture)
		bound    time.Duration
		expected string
	}{
		"open":         {func(f *fixture) { f.row.State = clusterpb.Extent_OPEN }, sealBound, "seal"},
		"provisional":  {(*fixture).sealProvisionally, sealBound, "seal"},
		"unscrubbed":   {func(*fixture) {}, 28*day + 2*time.Minute, "scrub"},
		"damaged":      {(*fixture).damageFirstSlot, 30 * time.Minute, "repair"},
		"unmeasured":   {func(f *fixture) { f.row.MeasuredMs = 0 }, sealBound, "collection"},
		"sparse":       {(*fixture).addGarbage, sealBound, "collection"},
		"wrong parity": {func(f *fixture) { f.row.HasWrongParity = true }, sealBound, "collection"},
		"quarantined": {func(f *fixture) {
			f.quarantineExtent()
			f.requireOverdueAfter(0, "")
			time.Sleep(day)
		}, sealBound, "collection"},
		"damaged among 400 MiB at a low repair rate": {func(f *fixture) {
			f.damageFirstSlot()
			f.class.BlockCount = 400 << 20 / drive.BlockSize
			f.Settings().RepairBytesPerSecond = 4 << 20
		}, 30*time.Minute + 400*time.Second, "repair"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithExtent(t, func(f *fixture) {
				test.modify(f)
				f.requireOverdueAfter(0, "")
				f.requireOverdueAfter(test.bound, "")
				f.requireOverdueAfter(time.Second, test.expected)
			})
		})
	}
}

func TestAgeStartsWhenTheNeededDriveReturns(t *testing.T) {
	for expected, modify := range map[string]func(*fixture){
		"seal": (*fixture).sealProvisionally, "repair": (*fixture).damageFirstSlot, "collection": (*fixture).addGarbage,
	} {
		runWithExtent(t, func(f *fixture) {
			modify(f)
			f.Nodes[1].Down = true
			f.requireOverdueAfter(0, "")
			f.requireOverdueAfter(day, "")
			f.Nodes[1].Down = false
			f.requireOverdueAfter(time.Minute, "")
			f.requireOverdueAfter(time.Hour, expected)
		})
	}
}

func TestCollectionWaitsForRenewalsAndSuspensions(t *testing.T) {
	runWithExtent(t, func(f *fixture) {
		f.row.MeasuredMs = 0
		f.requireOverdueAfter(0, "")
		f.row.Epoch++
		f.requireOverdueAfter(time.Hour, "")
		f.requireOverdueAfter(time.Hour, "collection")
		f.Header.DeletionsSuspendedReason = "a replica is contradicted"
		f.requireOverdueAfter(time.Hour, "")
	})
}

// Extents of release 0.2.0 have no erased_before_ms, and a wrong clock can write one in the future.
func TestUnknownAgeStartsWithTheFirstScan(t *testing.T) {
	for _, erasedBeforeMs := range []int64{0, 1 << 50} {
		runWithExtent(t, func(f *fixture) {
			f.row.ErasedBeforeMs = erasedBeforeMs
			f.requireOverdueAfter(0, "")
			f.requireOverdueAfter(30*day, "scrub")
			f.requireOverdueAfter(time.Second, "scrub erasure")
		})
	}
}

func TestShortenedBoundStartsWithTheChangeAndHidesNoOtherWork(t *testing.T) {
	runWithExtent(t, func(f *fixture) {
		setScrubPeriod := func(period time.Duration) {
			previous := f.Header.CloneVT()
			f.Settings().ScrubPeriodMs = period.Milliseconds()
			cluster.RecordShortenedBounds(previous, f.Header, time.Now().UnixMilli())
		}
		f.damageFirstSlot()
		f.requireOverdueAfter(0, "")
		f.requireOverdueAfter(10*day, "repair")
		setScrubPeriod(day)
		f.requireOverdueAfter(0, "repair")
		f.tracker = NewTracker() // The control leader changes.
		f.requireOverdueAfter(2*day, "")
		setScrubPeriod(day + time.Minute)
		f.requireOverdueAfter(time.Hour, "scrub repair")
	})
}
