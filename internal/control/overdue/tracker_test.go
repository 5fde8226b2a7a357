package overdue

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

const (
	width     = 12
	day       = 24 * time.Hour
	sealBound = 51*time.Minute + 50*time.Second
	weekBound = 7*day + 30*time.Minute
)

// fixture is one group with the default settings, and one extent that needs no work yet. Node and drive i+1 hold slot i.
type fixture struct {
	*cluster.Map
	t       *testing.T
	tracker *Tracker
	row     *clusterpb.Extent
	rows    []*clusterpb.Extent
}

func runWithExtent(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		group := &clusterpb.Group{Id: 1}
		update := &clusterpb.MapUpdate{Version: 1, Header: &clusterpb.Header{Settings: cluster.DefaultSettings()}, Groups: []*clusterpb.Group{group}}
		for id := uint32(1); id <= width; id++ {
			update.Nodes = append(update.Nodes, &clusterpb.Node{Id: id, Site: (id - 1) % cluster.SiteCount})
			update.Drives = append(update.Drives, &clusterpb.Drive{Id: uint64(id), NodeId: id})
			group.DriveIds = append(group.DriveIds, uint64(id))
		}
		clusterMap, err := cluster.NewEmptyMap().Apply(update)
		if err != nil {
			t.Fatal(err)
		}
		row := &clusterpb.Extent{
			Id: cluster.ExtentID(1, 1), State: clusterpb.Extent_SEALED, Geometry: uint32(erasure.DefaultGeometry(width)), BlockCount: 1,
			RecordBytes: 100, SealedMs: time.Now().Add(-day).UnixMilli(), MeasuredMs: time.Now().UnixMilli(),
		}
		test(&fixture{Map: clusterMap, t: t, tracker: NewTracker(), row: row, rows: []*clusterpb.Extent{row}})
	})
}

// requireOverdueAfter waits for delay, scans the group, and compares the kinds of the overdue work with expected.
func (f *fixture) requireOverdueAfter(delay time.Duration, expected string) {
	f.t.Helper()
	time.Sleep(delay)
	f.tracker.ScanGroup(NewConditions(f.Map, nil, time.Now().UnixMilli()), f.Groups[1], f.rows)
	var names []string
	for _, total := range f.tracker.ListOverdueWork() {
		names = append(names, total.Kind.String())
	}
	if actual := strings.Join(names, " "); actual != expected {
		f.t.Fatalf("the overdue work after %v is %q, expected %q", delay, actual, expected)
	}
}

func (f *fixture) openExtent() { f.row.State = clusterpb.Extent_OPEN }

func (f *fixture) damageFirstSlot() { f.row.InvalidateSlots(erasure.SlotSetOf(0)) }

func (f *fixture) clearMeasurement() { f.row.MeasuredMs = 0 }

func (f *fixture) requirePacking() { f.row.RepackReason = clusterpb.RepackReason_PACK }

func TestWorkIsOverdueJustAfterItsBound(t *testing.T) {
	for name, test := range map[string]struct {
		modify   func(*fixture)
		bound    time.Duration
		expected string
	}{
		"open":        {(*fixture).openExtent, sealBound, "SEAL"},
		"damaged":     {(*fixture).damageFirstSlot, weekBound, "REPAIR"},
		"unmeasured":  {(*fixture).clearMeasurement, sealBound, "COLLECTION"},
		"quarantined": {func(f *fixture) { f.row.State = clusterpb.Extent_QUARANTINED }, sealBound, "COLLECTION"},
		"unpacked":    {(*fixture).requirePacking, weekBound, "REWRITE"},
		"two-site":    {func(f *fixture) { f.row.RepackReason = clusterpb.RepackReason_REENCODE }, weekBound, "REWRITE"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithExtent(t, func(f *fixture) {
				original := f.row.CloneVT()
				test.modify(f)
				f.requireOverdueAfter(0, "")
				f.requireOverdueAfter(test.bound, "")
				f.requireOverdueAfter(time.Second, test.expected)
				f.rows[0] = original
				f.requireOverdueAfter(0, "")
			})
		})
	}
}

func TestWorkThatCannotProceedIsNotOverdue(t *testing.T) {
	stopSite := func(f *fixture) {
		for _, node := range f.Nodes {
			node.Down = node.Site == 0
		}
	}
	suspendDeletions := func(f *fixture) { f.Header.DeletionsSuspendedReason = "test" }
	for name, steps := range map[string][2]func(*fixture){
		"seal without a site":    {(*fixture).openExtent, stopSite},
		"spare extent":           {(*fixture).openExtent, func(f *fixture) { f.row.IsSpare = true }},
		"repair without a site":  {(*fixture).damageFirstSlot, stopSite},
		"packing without a site": {(*fixture).requirePacking, stopSite},
		"suspended packing":      {(*fixture).requirePacking, suspendDeletions},
		"suspended collection":   {(*fixture).clearMeasurement, suspendDeletions},
		"renewed extent":         {(*fixture).clearMeasurement, func(f *fixture) { f.row.Epoch++ }},
	} {
		t.Run(name, func(t *testing.T) {
			runWithExtent(t, func(f *fixture) {
				steps[0](f)
				f.requireOverdueAfter(0, "")
				steps[1](f)
				f.requireOverdueAfter(8*day, "")
			})
		})
	}
}

func TestShortenedBoundStartsAtTheChange(t *testing.T) {
	runWithExtent(t, func(f *fixture) {
		f.damageFirstSlot()
		f.requireOverdueAfter(0, "")
		f.Settings().RebuildDeadlineMs = time.Hour.Milliseconds()
		f.requireOverdueAfter(day, "")
		f.requireOverdueAfter(90*time.Minute, "")
		f.requireOverdueAfter(time.Second, "REPAIR")
	})
}

// Half of the backlog is complete at the deadline, in the order of the IDs.
func TestSlowBacklogIsReportedFromABoundedSample(t *testing.T) {
	runWithExtent(t, func(f *fixture) {
		const rowCount = 10_000
		f.requirePacking()
		for sequence := uint64(2); sequence <= rowCount; sequence++ {
			f.rows = append(f.rows, f.row.CloneVT())
			f.rows[sequence-1].Id = cluster.ExtentID(1, sequence)
		}
		f.requireOverdueAfter(0, "")
		for _, row := range f.rows {
			if row.Id <= cluster.ExtentID(1, rowCount/2) {
				row.RepackReason = clusterpb.RepackReason_NONE
			}
		}
		f.requireOverdueAfter(8*day, "REWRITE")
		for _, result := range f.tracker.groups[1] {
			if len(result.waits) > maxSampleSize {
				t.Errorf("%d extents are tracked, expected at most %d", len(result.waits), maxSampleSize)
			}
		}
	})
}
