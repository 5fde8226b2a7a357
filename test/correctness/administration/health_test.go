package administration

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// listExportedFindings returns the IDs whose tristore_cluster_findings gauge is positive on the control leader.
func listExportedFindings(f *fixture.Fixture) (findingIDs []string) {
	leaderIndex, _ := f.FindLeader(node.ControlStoreDirectory)
	families, err := f.Node(leaderIndex).Gather()
	fixture.RequireNoError(f.T, err)
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == "tristore_cluster_findings" && metric.Gauge.GetValue() > 0 {
				findingIDs = append(findingIDs, metric.Label[0].GetValue())
			}
		}
	}
	return findingIDs
}

func TestCellWithoutQuorumOrReplicasIsReported(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, IndexCells: 2})
		keys := f.PutObjects(0, "photo", 1)
		boundary := index.Key{BucketID: f.BucketID, Name: "p"}
		fixture.RequireNoError(t, f.Node(0).Index.Split(t.Context(), []index.Key{boundary, {BucketID: f.BucketID, Name: "q"}}))
		fixture.RequireNoError(t, f.Node(0).Index.Move(t.Context(), boundary, 2))
		time.Sleep(10 * time.Second)
		var cellIndexes []int
		for _, nodeID := range f.Node(0).Control.Map().Cells[2].NodeIds {
			cellIndexes = append(cellIndexes, f.FindNodeIndex(nodeID))
		}
		checkReports := func(expectedState, expectedFinding string) {
			time.Sleep(15 * time.Second)
			if result := f.ReadObjects(0, keys); result.ErrorCount != 1 {
				t.Fatalf("%s: the read gives %+v, expected an error", expectedState, result)
			}
			status, err := fixture.CallAdmin(f, 0, adminapi.GetStatus, adminapi.Empty{})
			fixture.RequireNoError(t, err)
			if exported := listExportedFindings(f); status.Health != adminapi.SeverityCritical || status.Index.VotersUp != 0 || !slices.Contains(exported, expectedFinding) {
				t.Errorf("%s: the status is %+v, and the metrics have %v", expectedState, status, exported)
			}
			list, err := fixture.CallAdmin(f, 0, adminapi.ListRanges, adminapi.Empty{})
			fixture.RequireNoError(t, err)
			if ranges := list.Ranges; len(ranges) != 3 || ranges[0].State != adminapi.RangeServing || ranges[2].State != adminapi.RangeServing ||
				ranges[1].State != expectedState || ranges[1].Start.Key != "p" || ranges[1].End.Key != "q" {
				t.Errorf("%s: the ranges are %+v", expectedState, ranges)
			}
			if report, err := fixture.CallAdmin(f, 0, adminapi.ListDamaged, adminapi.Empty{}); err == nil {
				t.Errorf("%s: the damage report is %+v, expected an error", expectedState, report)
			}
			safety, err := fixture.CallAdmin(f, 0, adminapi.CheckStop, adminapi.TargetRequest{Targets: f.ListNodeNames(1)})
			if safety.Safe || err != nil {
				t.Errorf("%s: safe-to-stop returned %+v and error %v", expectedState, safety, err)
			}
		}
		emptyStores := func(nodeIndexes []int) {
			f.Kill(nodeIndexes...)
			for _, nodeIndex := range nodeIndexes {
				f.ReplaceDisks(nodeIndex, testcluster.Disks{Index: f.NewEmptyDisks(nodeIndex).Index})
			}
			f.Start(nodeIndexes...)
		}
		emptyStores(cellIndexes[:5])
		checkReports(adminapi.RangeLeaderless, "INDEX_UNAVAILABLE")
		emptyStores(cellIndexes[5:])
		checkReports(adminapi.RangeLost, "INDEX_LOST")
	})
}

func TestDanglingEntryIsReportedUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		key := index.Key{BucketID: f.BucketID, Name: f.PutObjects(0, "photo", 1)[0]}
		row, err := f.Node(0).Index.Get(t.Context(), key)
		fixture.RequireNoError(t, err)
		row = row.CloneVT()
		row.Locators[0].ExtentId += 1 << 20
		_, err = f.Node(0).Index.Put(t.Context(), key, f.Node(0).Control.Map().Header.Epoch, row, index.Conditions{})
		fixture.RequireNoError(t, err)
		for _, expectedCount := range []int{1, 0} {
			_, err = fixture.CallAdmin(f, 0, adminapi.Audit, adminapi.Empty{})
			fixture.RequireNoError(t, err)
			time.Sleep(6 * time.Second)
			report, err := fixture.CallAdmin(f, 0, adminapi.ListDamaged, adminapi.Empty{})
			fixture.RequireNoError(t, err)
			if exported := listExportedFindings(f); len(report.Objects) != expectedCount || slices.Contains(exported, "DANGLING_ENTRIES") != (expectedCount > 0) {
				t.Errorf("with %d dangling entries, the damage report is %+v, and the metrics have %v", expectedCount, report, exported)
			}
			f.PutObjects(0, "photo", 1)
		}
	})
}

func TestStoppedSiteIsOneFinding(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.PutObjects(0, "before", 2)
		f.Kill(f.ListSite(2)...)
		time.Sleep(15 * time.Second)
		f.PutObjects(0, "after", 2)
		time.Sleep(10 * time.Second)
		status, err := fixture.CallAdmin(f, 0, adminapi.GetStatus, adminapi.Empty{})
		fixture.RequireNoError(t, err)
		if len(status.Findings) != 1 || !strings.Contains(status.Findings[0].Affected[0], "reads and writes continue") {
			t.Errorf("the findings are %+v", status.Findings)
		}
	})
}

func TestOnlyOneOfConcurrentSiteMaintenancesIsApproved(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// The latency makes all requests take their snapshots before the first commit.
		f := fixture.New(t, testcluster.Options{Seed: 1, SiteRTT: 20 * time.Millisecond})
		time.Sleep(5 * time.Second)
		var approvedCount, approvedSite atomic.Int32
		var requests sync.WaitGroup
		for site := range 3 {
			requests.Go(func() {
				_, err := fixture.CallAdmin(f, 0, adminapi.SetMaintenance, adminapi.MaintenanceRequest{Targets: f.ListNodeNames(f.ListSite(site)...), Seconds: 3600})
				if err == nil {
					approvedCount.Add(1)
					approvedSite.Store(int32(site))
				}
			})
		}
		requests.Wait()
		if approvedCount.Load() != 1 {
			t.Fatalf("%d sites are in maintenance, expected 1", approvedCount.Load())
		}

		f.Kill(f.ListSite(int(approvedSite.Load()))[3])
		time.Sleep(15 * time.Second)
		if exported := listExportedFindings(f); !slices.Equal(exported, []string{"NODE_IN_MAINTENANCE"}) {
			t.Errorf("with a node down for maintenance, the metrics have the findings %v", exported)
		}
	})
}
