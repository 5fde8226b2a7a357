package rewrite

import (
	"cmp"
	"container/heap"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/erasure"
)

const (
	erase       = clusterpb.RepackReason_ERASE
	extentBytes = 1 << 30
	width       = 12
	day         = 24 * time.Hour
)

// fixture is an extent table with the default settings. Every group has the drives of the first 12 nodes.
type fixture struct {
	t     *testing.T
	queue *Queue
	view  View
	rows  map[uint32][]*clusterpb.Extent // By group, in the order of their IDs.
	// lastSequence is that of the last extent, and listedRowCount counts the rows that the queue has read.
	lastSequence, listedRowCount uint64
}

func runWithQueue(t *testing.T, nodeCount, groupCount uint32, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, queue: NewQueue(), rows: map[uint32][]*clusterpb.Extent{}}
		f.view = View{Summaries: map[uint32]*clusterpb.GroupSummary{}, ListExtents: f.listExtents}
		update := &clusterpb.MapUpdate{Version: 1, Header: &clusterpb.Header{Settings: cluster.DefaultSettings()}}
		var driveIDs []uint64
		for id := uint32(1); id <= nodeCount; id++ {
			update.Nodes = append(update.Nodes, &clusterpb.Node{Id: id, Site: (id - 1) % cluster.SiteCount, Roles: &clusterpb.Roles{Storage: true}})
			update.Drives = append(update.Drives, &clusterpb.Drive{Id: uint64(id), NodeId: id})
			driveIDs = append(driveIDs, uint64(id))
		}
		for id := uint32(1); id <= groupCount; id++ {
			update.Groups = append(update.Groups, &clusterpb.Group{Id: id, DriveIds: driveIDs[:width]})
			f.view.GroupIDs = append(f.view.GroupIDs, id)
			f.view.Summaries[id] = &clusterpb.GroupSummary{}
			for reason := range erase + 1 {
				class := &clusterpb.ExtentClass{Geometry: uint32(erasure.DefaultGeometry(width)), RepackReason: reason}
				f.view.Summaries[id].Classes = append(f.view.Summaries[id].Classes, class)
			}
		}
		var err error
		if f.view.Map, err = cluster.NewEmptyMap().Apply(update); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		test(f)
	})
}

func (f *fixture) listExtents(query cluster.ExtentQuery) ([]*clusterpb.Extent, error) {
	rows := f.rows[query.GroupIDs[0]]
	start, _ := slices.BinarySearchFunc(rows, query.AfterID+1, func(row *clusterpb.Extent, id uint64) int { return cmp.Compare(row.Id, id) })
	rows = rows[start:min(len(rows), start+query.Limit)]
	f.listedRowCount += uint64(len(rows))
	return rows, nil
}

// addToSummary gives the class of an absent reason a state that the queue ignores.
func (f *fixture) addToSummary(row *clusterpb.Extent, sign int64) {
	class := f.view.Summaries[cluster.ExtentGroupID(row.Id)].Classes[row.RepackReason]
	class.RecordBytes += uint64(sign) * row.RecordBytes
	if class.State = clusterpb.Extent_SEALED; class.RecordBytes == 0 {
		class.State = clusterpb.Extent_OPEN
	}
}

func (f *fixture) addExtents(groupID uint32, reason clusterpb.RepackReason, count int) {
	for range count {
		f.lastSequence++
		row := &clusterpb.Extent{
			Id: cluster.ExtentID(groupID, f.lastSequence), State: clusterpb.Extent_SEALED, Geometry: uint32(erasure.DefaultGeometry(width)),
			RepackReason: reason, RecordBytes: extentBytes, SealedMs: time.Now().UnixMilli(),
		}
		f.rows[groupID] = append(f.rows[groupID], row)
		f.addToSummary(row, 1)
	}
}

func (f *fixture) completeBatch(lease *controlpb.RewriteLease) {
	for _, row := range lease.Inputs {
		groupID := cluster.ExtentGroupID(row.Id)
		index := slices.Index(f.rows[groupID], row)
		if index < 0 {
			f.t.Fatalf("extent %x was rewritten twice", row.Id)
		}
		f.rows[groupID] = slices.Delete(f.rows[groupID], index, index+1)
		f.addToSummary(row, -1)
	}
}

func (f *fixture) leaseBatch(nodeID uint32, excludedReasons ...clusterpb.RepackReason) *controlpb.RewriteLease {
	f.view.NowMs = time.Now().UnixMilli()
	lease, err := f.queue.LeaseBatch(f.t.Context(), f.view, nodeID, excludedReasons)
	if err != nil {
		f.t.Fatal(err)
	}
	return lease
}

// requireOutputBytes asks for a batch after delay. An expected size of zero stands for no batch.
func (f *fixture) requireOutputBytes(delay time.Duration, nodeID uint32, expected uint64) {
	f.t.Helper()
	time.Sleep(delay)
	if actual := f.leaseBatch(nodeID).OutputBytes; actual != expected {
		f.t.Fatalf("node %d gets an output of %d bytes, expected %d", nodeID, actual, expected)
	}
}

func (f *fixture) renewFirstExtent(nodeID uint32) {
	f.queue.RenewLeases(nodeID, []uint64{f.rows[1][0].Id}, f.view.Map.Settings())
}

func TestExpiredLeaseGoesToAnotherNodeWithASmallerOutput(t *testing.T) {
	runWithQueue(t, width, 1, func(f *fixture) {
		f.addExtents(1, compact, 1)
		f.requireOutputBytes(0, 1, extentBytes)
		f.requireOutputBytes(59*time.Second, 2, 0)
		f.renewFirstExtent(1)
		f.requireOutputBytes(59*time.Second, 2, 0)
		f.requireOutputBytes(31*time.Second, 1, 0)
		f.requireOutputBytes(0, 2, extentBytes/4)
		f.requireOutputBytes(2*time.Minute, 2, extentBytes/16)
	})
}

// A long outage at a low rate leaves such extents.
func TestBacklogOfSmallExtentsIsSharedByTheNodes(t *testing.T) {
	const nodeCount = 30
	runWithQueue(t, nodeCount, 1, func(f *fixture) {
		f.addExtents(1, clusterpb.RepackReason_REENCODE, 1000)
		for _, row := range f.rows[1] {
			row.RecordBytes = 100_000
		}
		for nodeID := uint32(1); nodeID <= nodeCount; nodeID++ {
			if inputCount := len(f.leaseBatch(nodeID).Inputs); inputCount != maxUrgentInputCount {
				t.Fatalf("node %d gets %d inputs, expected %d", nodeID, inputCount, maxUrgentInputCount)
			}
		}
	})
}

func TestNewLeaderKeepsRunningBatches(t *testing.T) {
	runWithQueue(t, width, 1, func(f *fixture) {
		f.addExtents(1, compact, 1)
		f.queue = NewQueue()
		f.requireOutputBytes(ComputeRenewalInterval(f.view.Map.Settings()), 2, 0)
		f.renewFirstExtent(1)
		f.requireOutputBytes(50*time.Second, 2, 0)
	})
}

func TestFailingExtentsHideNoOthers(t *testing.T) {
	runWithQueue(t, width, maxCandidateCount/minCandidatesPerGroup, func(f *fixture) {
		for _, groupID := range f.view.GroupIDs {
			f.addExtents(groupID, erase, minCandidatesPerGroup)
			for _, row := range f.rows[groupID] {
				f.queue.RenewLeases(1, []uint64{row.Id}, f.view.Map.Settings())
			}
		}
		f.addExtents(1, erase, 1)
		time.Sleep(time.Minute)
		f.leaseBatch(2)
		if !slices.Contains(f.queue.candidates[erase], f.rows[1][minCandidatesPerGroup]) {
			t.Error("the extent after those that have failed is no candidate")
		}
	})
}

func TestEveryReasonHasAShareBesideALargeBacklog(t *testing.T) {
	runWithQueue(t, width, 1, func(f *fixture) {
		f.addExtents(1, erase, 3*maxCandidateCount)
		for _, reason := range []clusterpb.RepackReason{pack, reencode, compact} {
			f.addExtents(1, reason, 300)
		}
		batchCounts := map[clusterpb.RepackReason]int{}
		for range 240 {
			batchCounts[f.leaseBatch(1).Reason]++
			f.queue.nextGrantTime, f.queue.nextNodeTimes[1] = time.Time{}, time.Time{}
		}
		// The weights are 1.09 for the erasure, 1.01 for compaction, and 0.14 for the others.
		for reason, expected := range map[clusterpb.RepackReason]int{erase: 110, compact: 102, reencode: 14, pack: 14} {
			if actual := batchCounts[reason]; actual < expected-2 || actual > expected+2 {
				t.Errorf("%v has %d batches, expected %d", reason, actual, expected)
			}
		}
		if reason := f.leaseBatch(1, erase, compact, reencode).Reason; reason != pack {
			t.Errorf("the reason without the excluded ones is %v, expected PACK", reason)
		}
	})
}

func TestMinimumRateFollowsTheLargestBacklog(t *testing.T) {
	runWithQueue(t, width, 1, func(f *fixture) {
		f.addExtents(1, pack, 1200)
		expected := uint64(100 * extentBytes * 2 / (7 * day / time.Second))
		for range 3 {
			lease := f.leaseBatch(1)
			if lease.MinBytesPerSecond != expected {
				t.Fatalf("the minimum rate is %d, expected %d", lease.MinBytesPerSecond, expected)
			}
			f.completeBatch(lease)
			time.Sleep(time.Hour)
		}
		f.addExtents(1, erase, 10_000)
		if actual := f.leaseBatch(1).MinBytesPerSecond; actual != maxNodeRate {
			t.Errorf("the minimum rate is %d, expected %d", actual, maxNodeRate)
		}
	})
}

func TestDeadlineRaisesTheRateOfTheCluster(t *testing.T) {
	runWithQueue(t, width, 1, func(f *fixture) {
		f.addExtents(1, erase, 100)
		countGrants := func() (count int) {
			for time.Sleep(time.Hour); len(f.leaseBatch(uint32(1+count%width)).Inputs) > 0; count++ {
			}
			return count
		}
		if count := countGrants(); count != 23 {
			t.Errorf("%d batches are granted at once, expected the 23 of a minute at 400 MB/s", count)
		}
		f.view.Summaries[1].Classes[erase].RecordBytes = 200e12
		if count := countGrants(); count != 74 {
			t.Errorf("%d batches are granted at once, expected the 74 of a minute at 200 TB in 1.75 days", count)
		}
	})
}

// worker is one of the jobs of a node.
type worker struct {
	nodeID   uint32
	nextTime time.Time
	lease    *controlpb.RewriteLease
	endTime  time.Time
}

type workerHeap []*worker

func (h workerHeap) Len() int           { return len(h) }
func (h workerHeap) Less(i, j int) bool { return h[i].nextTime.Before(h[j].nextTime) }
func (h workerHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (*workerHeap) Push(any)            { panic("the number of workers is constant") }
func (*workerHeap) Pop() any            { panic("the number of workers is constant") }

// This is one of the four cells of 1,002 nodes. One hour of a day at 10,000 PUT/s is due at once, in groups of unequal size.
// Each node rewrites 4 to 8 MB/s.
func TestNodesShareABacklogEvenly(t *testing.T) {
	const nodeCount, groupCount, extentCount = 252, 125, 1375
	runWithQueue(t, nodeCount, groupCount, func(f *fixture) {
		random := rand.New(rand.NewPCG(1, 1))
		for range extentCount {
			f.addExtents(1+random.Uint32N(1+random.Uint32N(groupCount)), pack, 1)
		}
		f.view.Map.Cells = map[uint32]*clusterpb.Cell{1: {}}
		settings, startTime := f.view.Map.Settings(), time.Now()
		var workers workerHeap
		for index := range uint32(nodeCount) {
			workers = append(workers, &worker{nodeID: 1 + index, nextTime: startTime.Add(time.Duration(random.Int64N(int64(time.Minute))))})
		}
		heap.Init(&workers)
		batchCounts := make([]int, nodeCount+1)
		for remainingCount := extentCount; remainingCount > 0; heap.Fix(&workers, 0) {
			next := workers[0]
			time.Sleep(time.Until(next.nextTime))
			if next.lease != nil && !time.Now().Before(next.endTime) {
				f.completeBatch(next.lease)
				batchCounts[next.nodeID]++
				remainingCount, next.lease = remainingCount-1, nil
			}
			if next.lease != nil {
				f.queue.RenewLeases(next.nodeID, []uint64{next.lease.Inputs[0].Id}, settings)
			} else if lease := f.leaseBatch(next.nodeID); len(lease.Inputs) > 0 {
				next.lease, next.endTime = lease, time.Now().Add(time.Duration(extentBytes/(4e6+4e6*random.Float64()))*time.Second)
			} else {
				next.nextTime = time.Now().Add(cluster.Duration(settings.CollectionIntervalMs))
				continue
			}
			next.nextTime = time.Now().Add(ComputeRenewalInterval(settings))
		}
		share, duration := float64(slices.Max(batchCounts))*nodeCount/extentCount, time.Since(startTime)
		t.Logf("the busiest node has %.2f times the mean share; the backlog took %v, and the queue read %d rows", share, duration, f.listedRowCount)
		if share > 2 || duration < time.Hour || duration > 75*time.Minute {
			t.Error("expected at most twice the mean share, and one hour at the rate of one cell")
		}
	})
}

// The backlog would fill two batches of the default size.
func TestEndOfAnUrgentBacklogIsSharedByTheNodes(t *testing.T) {
	const nodeCount, extentCount, recordBytes = 30, 60, 30 << 20
	for _, reason := range []clusterpb.RepackReason{clusterpb.RepackReason_REENCODE, erase} {
		runWithQueue(t, nodeCount, 1, func(f *fixture) {
			f.addExtents(1, reason, extentCount)
			for _, row := range f.rows[1] {
				row.RecordBytes = recordBytes
			}
			for nodeID := uint32(1); nodeID <= nodeCount; nodeID++ {
				if inputCount := len(f.leaseBatch(nodeID).Inputs); inputCount != extentCount/nodeCount {
					t.Fatalf("node %d gets %d inputs for %v, expected %d", nodeID, inputCount, reason, extentCount/nodeCount)
				}
			}
		})
	}
}
