package administration

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/maintenance/audit"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
	"github.com/tristore/tristore/test/harness"
	"golang.org/x/sync/errgroup"
)

// newSeparateCellsFixture has two cells of nodes with only the index role. The keys from "m" on are in secondCell.
func newSeparateCellsFixture(t *testing.T) (f *fixture.Fixture, secondCell []int) {
	const firstIndexOnly = 9
	f = fixture.New(t, testcluster.Options{
		Seed: 1, NodesPerSite: 10, DrivesPerNode: 2, Settings: map[string]string{"audit_period": "10s", "collection_interval": "2s", "extent_max_age": "4s"},
		ModifyConfig: func(file *config.Cluster) {
			for nodeIndex := range file.Nodes {
				member := &file.Nodes[nodeIndex]
				member.Roles = []config.Role{config.RoleGateway, config.RoleStorage, config.RoleControl}
				if nodeIndex >= firstIndexOnly {
					member.Roles, member.S3Address, member.Drives = []config.Role{config.RoleIndex}, "", nil
				}
			}
		},
	})
	time.Sleep(10 * time.Second)
	for _, nodeID := range f.Node(0).Control.Map().Cells[2].GetNodeIds() {
		secondCell = append(secondCell, f.FindNodeIndex(nodeID))
	}
	key := index.Key{BucketID: f.BucketID, Name: "m"}
	fixture.RequireNoError(t, f.Node(0).Index.Split(t.Context(), []index.Key{key}))
	fixture.RequireNoError(t, f.Node(0).Index.Move(t.Context(), key, 2))
	time.Sleep(15 * time.Second)
	return f, secondCell
}

func putDanglingRow(f *fixture.Fixture, key string) error {
	row := &indexpb.Object{Size: 1, Etag: make([]byte, 16), Locators: []*clusterpb.Locator{{ExtentId: cluster.ExtentID(1, 1<<40), Length: 1}}}
	_, err := f.Node(0).Index.Put(f.T.Context(), index.Key{BucketID: f.BucketID, Name: key}, f.Node(0).Control.Map().Header.Epoch, row, index.Conditions{})
	return err
}

func countAuditedKeys(f *fixture.Fixture, nodeIndexes ...int) float64 {
	totals := map[string]float64{}
	for _, nodeIndex := range nodeIndexes {
		request, err := http.NewRequestWithContext(f.T.Context(), http.MethodGet, "http://"+f.Config.Nodes[nodeIndex].AdminAddress+"/metrics", nil)
		fixture.RequireNoError(f.T, err)
		response, err := f.NewHTTPClient().Do(request)
		fixture.RequireNoError(f.T, err)
		harness.AddMetrics(totals, response.Body)
		fixture.RequireNoError(f.T, response.Body.Close())
	}
	return totals["tristore_gc_audited_keys_total"]
}

func TestIndexNodesAuditAndExpireWithoutTheStorageRole(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, secondCell := newSeparateCellsFixture(t)
		f.RequireSuccess(http.MethodPut, "quarantined", "content")
		row, err := f.Node(0).Index.Get(t.Context(), index.Key{BucketID: f.BucketID, Name: "quarantined"})
		fixture.RequireNoError(t, err)
		readExtent := func() *clusterpb.Extent {
			rows, err := f.Node(0).Control.GetExtents(t.Context(), []uint64{row.Locators[0].ExtentId})
			fixture.RequireNoError(t, err)
			return rows[0]
		}
		fixture.RequireNoError(t, putDanglingRow(f, "n"))
		f.Crash(secondCell...)
		time.Sleep(12 * time.Second)
		_, err = cluster.ModifyExtent(t.Context(), f.Node(0).Control, readExtent(), func(current *clusterpb.Extent) bool {
			current.State = clusterpb.Extent_QUARANTINED
			return true
		})
		fixture.RequireNoError(t, err)
		f.Start(secondCell...)
		time.Sleep(25 * time.Second)
		if count, state := f.Node(0).Control.Map().CountDanglingEntries(), readExtent().State; count != 1 || state != clusterpb.Extent_SEALED {
			t.Fatalf("the map has %d dangling entries and the referenced extent is %v, expected 1 and SEALED", count, state)
		}
		f.PutRules("", "<Expiration><Days>1</Days></Expiration>")
		f.RunWithClocksAhead(2, f.ListNodes()...)
		f.RequireEntries("")
	})
}

// interruptedControl fails the change that ends an audit.
type interruptedControl struct{ audit.Control }

func (c interruptedControl) ModifyHeader(ctx context.Context, modify func(*clusterpb.Header)) error {
	if c.Map().Header.AuditRequestedMs != 0 {
		return context.Canceled
	}
	return c.Control.ModifyHeader(ctx, modify)
}

func TestRepeatedAuditReadsOnlyTheRangesWithoutACleanResult(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, DrivesPerNode: 1, Settings: map[string]string{"audit_period": "8760h", "collection_interval": "1s"}})
		first := f.Node(0)
		fixture.RequireNoError(t, first.Index.Split(t.Context(), []index.Key{{BucketID: f.BucketID, Name: "m"}}))
		f.PutObjects(0, "n", 5)
		fixture.RequireNoError(t, putDanglingRow(f, "a"))
		time.Sleep(5 * time.Second)
		coordinator := audit.Coordinator{Transport: first.Transport, Index: first.Index, Control: interruptedControl{first.Control}}
		if _, err := coordinator.RunAll(t.Context(), first.Control.Now()); !errors.Is(err, context.Canceled) {
			t.Fatalf("the error of the audit is %v, expected %v", err, context.Canceled)
		}
		f.Crash(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		f.WaitUntilReady()
		time.Sleep(5 * time.Second)
		for _, expectedReadCount := range []float64{1, 6} { // The second audit is a new one.
			previousCount := countAuditedKeys(f, f.ListNodes()...)
			report, err := fixture.CallAdmin(f, 1, adminapi.Audit, adminapi.Empty{})
			readCount := countAuditedKeys(f, f.ListNodes()...) - previousCount
			if err != nil || report.KeyCount != 6 || report.DanglingCount != 1 || readCount != expectedReadCount {
				t.Fatalf("the audit read %v keys and returned %+v, %v; expected %v of 6 keys, and 1 dangling entry", readCount, report, err, expectedReadCount)
			}
		}
	})
}

// hookedControl calls beforeChange before the change that starts an audit, and before the one that ends it.
type hookedControl struct {
	audit.Control
	beforeChange func()
}

func (c hookedControl) ModifyHeader(ctx context.Context, modify func(*clusterpb.Header)) error {
	c.beforeChange()
	return c.Control.ModifyHeader(context.WithoutCancel(ctx), modify)
}

func TestOlderCleanResultHidesNoDanglingEntry(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, DrivesPerNode: 1, Settings: map[string]string{"audit_period": "3s", "collection_interval": "1s"}})
		first := f.Node(0)
		f.PutObjects(0, "n", 1)
		// The periodic audit records the entry.
		addDanglingEntry := func(key string) {
			fixture.RequireNoError(t, putDanglingRow(f, key))
			time.Sleep(8 * time.Second)
		}
		coordinator := audit.Coordinator{Transport: first.Transport, Index: first.Index, Control: interruptedControl{first.Control}}
		if _, err := coordinator.RunAll(t.Context(), first.Control.Now()); !errors.Is(err, context.Canceled) {
			t.Fatalf("the error of the audit is %v, expected %v", err, context.Canceled)
		}
		addDanglingEntry("a")
		if report, err := fixture.CallAdmin(f, 1, adminapi.ListDamaged, adminapi.Empty{}); err != nil || len(report.Objects) != 1 {
			t.Errorf("after an interrupted audit, the damaged objects are %+v, %v; expected the key \"a\"", report, err)
		}

		f.RequireSuccess(http.MethodDelete, "a", "")
		callCount := 0
		coordinator.Control = hookedControl{first.Control, func() {
			if callCount++; callCount == 2 {
				addDanglingEntry("b")
			}
		}}
		report, err := coordinator.RunAll(t.Context(), first.Control.Now())
		if count := first.Control.Map().CountDanglingEntries(); err != nil || report.DanglingCount != 0 || count != 1 {
			t.Errorf("the audit returned %+v, %v and left %d dangling entries; expected a clean report, and the entry that was found later", report, err, count)
		}
	})
}

func TestAuditOfARecoveryListsMoreEntriesThanALeaderReturns(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const danglingCount = 1010
		f := fixture.New(t, testcluster.Options{Seed: 1})
		var puts errgroup.Group
		for number := range danglingCount {
			puts.Go(func() error { return putDanglingRow(f, fmt.Sprint(number)) })
		}
		fixture.RequireNoError(t, puts.Wait())
		f.RequireSuccess(http.MethodPut, "stored", "content")
		row, err := f.Node(0).Index.Get(t.Context(), index.Key{BucketID: f.BucketID, Name: "stored"})
		fixture.RequireNoError(t, err)
		fixture.RequireNoError(t, f.Node(0).Index.Split(t.Context(), []index.Key{{BucketID: f.BucketID, Name: "s"}}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		coordinator := audit.Coordinator{Transport: f.Node(0).Transport, Index: f.Node(0).Index, Control: f.Node(0).Control}
		for absentCount, absentIDs := range [][]uint64{nil, {row.Locators[0].ExtentId}} {
			if entries, err := coordinator.ListDangling(ctx, 1, absentIDs); err != nil || len(entries) != danglingCount+absentCount {
				t.Errorf("the audit listed %d entries with error %v, expected %d", len(entries), err, danglingCount+absentCount)
			}
		}
	})
}
