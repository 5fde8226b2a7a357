package deletion

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/maintenance/gc"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func runDeletionTest(t *testing.T, quarantinePeriod, auditPeriod string, test func(*testing.T, *fixture.DeletionFixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture.DeletionFixture{}
		f.Fixture = fixture.New(t, testcluster.Options{
			Seed: 1,
			Settings: map[string]string{
				"extent_max_age": "10s", "epoch_interval": "2s", "collection_interval": "1s", "writer_lease": "6s",
				"quarantine_period": quarantinePeriod, "audit_period": auditPeriod,
			},
			Hook: func(_ context.Context, _ int, point fault.Point) {
				if run := f.BeforeDelete.Load(); run != nil && point == gc.PointBeforeDelete {
					(*run)()
				}
			},
		})
		f.Keys = f.PutObjects(0, "photo", 3)
		row, err := f.Node(0).Index.Get(t.Context(), index.Key{BucketID: f.BucketID, Name: f.Keys[0]})
		fixture.RequireNoError(t, err)
		f.ExtentID = row.Locators[0].ExtentId
		time.Sleep(time.Second)
		test(t, f)
	})
}

func isMeasured(row *clusterpb.Extent) bool {
	return row.State == clusterpb.Extent_SEALED && row.MeasuredMs != 0
}

func TestIndexLeaderWithoutRowsQuarantinesNothingAndIsRepaired(t *testing.T) {
	runDeletionTest(t, "2s", "720h", func(_ *testing.T, f *fixture.DeletionFixture) {
		f.RemoveLeaderObjectRows()
		f.WaitForRow(isMeasured)
		f.RequireObjectsIntact()
	})
}

func TestReferencesAreFoundAlthoughTheLeaderLacksThem(t *testing.T) {
	runDeletionTest(t, "2s", "720h", func(t *testing.T, f *fixture.DeletionFixture) {
		f.RemoveLeaderObjectRows()
		references, err := f.Node(0).Index.GetReferences(t.Context(), []index.Key{{BucketID: f.BucketID, Name: f.Keys[0]}})
		if err != nil || len(references[0].Locators) != 1 {
			t.Fatalf("the references are %v, expected one; the error is %v", references, err)
		}
	})
}

func TestSearchFindsReferencesThatTheLeaderLacks(t *testing.T) {
	runDeletionTest(t, "2s", "720h", func(t *testing.T, f *fixture.DeletionFixture) {
		f.RemoveLeaderObjectRows()
		keys, _, err := f.Node(0).Index.ScanReferences(t.Context(), nil, 100, f.ExtentID)
		if err != nil || len(keys) != len(f.Keys) {
			t.Fatalf("the search found %d keys, expected %d; the error is %v", len(keys), len(f.Keys), err)
		}
	})
}

func TestIndexLeaderWithoutRowsDeletesNoBucket(t *testing.T) {
	runDeletionTest(t, "2s", "720h", func(t *testing.T, f *fixture.DeletionFixture) {
		f.RemoveLeaderObjectRows()
		if err := f.Node(0).Store.DeleteBucket(t.Context(), f.BucketID); !errors.Is(err, object.ErrBucketNotEmpty) {
			t.Fatalf("the error is %v, expected %v", err, object.ErrBucketNotEmpty)
		}
		f.RequireObjectsIntact()
	})
}

func TestControlLeaderWithoutExtentRowsDeletesNoFile(t *testing.T) {
	runDeletionTest(t, "2s", "720h", func(t *testing.T, f *fixture.DeletionFixture) {
		f.WaitForRow(isMeasured)
		f.RemoveLeaderRows(node.ControlStoreDirectory, replication.Span{Start: []byte("e"), End: []byte("f")})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if state, err := f.Node(0).Control.ReadDeletionState(ctx, cluster.ExtentGroupID(f.ExtentID), []uint64{f.ExtentID}); err == nil && len(state.Extents) == 0 {
			t.Fatal("control reports that the extent does not exist")
		}
		time.Sleep(40 * time.Second)
		f.RequireObjectsIntact()
		f.WaitForRow(isMeasured)
	})
}

func TestReferenceFoundAfterTheQuarantineRestoresTheExtent(t *testing.T) {
	t.Parallel()
	for name, isUnrecoverable := range map[string]bool{"by its directory": false, "by a search": true} {
		t.Run(name, func(t *testing.T) {
			runDeletionTest(t, "2s", "720h", func(t *testing.T, f *fixture.DeletionFixture) {
				_, err := cluster.ModifyExtent(t.Context(), f.Node(0).Control, f.WaitForRow(isMeasured), func(row *clusterpb.Extent) bool {
					row.State = clusterpb.Extent_QUARANTINED
					row.Unrecoverable = isUnrecoverable
					return true
				})
				fixture.RequireNoError(t, err)
				f.WaitForRow(func(row *clusterpb.Extent) bool { return row.State == clusterpb.Extent_SEALED })
				f.RequireObjectsIntact()
			})
		})
	}
}

func TestCollectionProceedsWithoutSiteAndQuarantinesItsStrayFiles(t *testing.T) {
	runDeletionTest(t, "50s", "720h", func(t *testing.T, f *fixture.DeletionFixture) {
		f.Kill(f.ListSite(2)...)
		f.DeleteAllObjects()
		f.WaitUntil(func() error { return f.CheckFileCount(4) })
		f.Start(f.ListSite(2)...)
		time.Sleep(45 * time.Second)
		fixture.RequireNoError(t, f.CheckFileCount(4))
		f.WaitUntil(func() error { return f.CheckFileCount(0) })
	})
}

func TestSuspensionStopsDeletionsThatAreAlreadyProved(t *testing.T) {
	runDeletionTest(t, "2s", "720h", func(t *testing.T, f *fixture.DeletionFixture) {
		f.DeleteAllObjects()
		row := f.WaitForRow(func(row *clusterpb.Extent) bool { return row.State == clusterpb.Extent_QUARANTINED })
		delay := func() { time.Sleep(10 * time.Second) }
		f.BeforeDelete.Store(&delay)
		time.Sleep(5 * time.Second)
		f.SetSuspensionReason("a replica is contradicted")
		f.BeforeDelete.Store(nil)
		time.Sleep(15 * time.Second)
		client := f.Node(0).Control
		if client.DeleteExtent(t.Context(), row) == nil {
			t.Fatal("control deleted the row")
		}
		if _, err := client.ReadDeletionState(t.Context(), cluster.ExtentGroupID(f.ExtentID), nil); !errors.Is(err, cluster.ErrDeletionsSuspended) {
			t.Fatalf("the error is %v, expected %v", err, cluster.ErrDeletionsSuspended)
		}
		fixture.RequireNoError(t, f.CheckFileCount(12))
		f.SetSuspensionReason("")
		f.WaitUntil(func() error { return f.CheckFileCount(0) })
	})
}

func TestPausedCollectorDoesNotEndALaterQuarantine(t *testing.T) {
	runDeletionTest(t, "30s", "720h", func(t *testing.T, f *fixture.DeletionFixture) {
		reached, resumed := make(chan struct{}, 1), make(chan struct{})
		pause := func() {
			timing.Notify(reached)
			<-resumed
		}
		f.BeforeDelete.Store(&pause)
		f.DeleteAllObjects()
		row := f.WaitForRow(func(row *clusterpb.Extent) bool { return row.State == clusterpb.Extent_QUARANTINED })
		<-reached
		time.Sleep(time.Until(time.UnixMilli(row.QuarantinedMs).Add(35 * time.Second)))
		f.BeforeDelete.Store(nil)
		_, err := cluster.ModifyExtent(t.Context(), f.Node(0).Control, row, func(current *clusterpb.Extent) bool {
			current.QuarantinedMs = 0 // Control starts a new quarantine.
			return true
		})
		close(resumed)
		fixture.RequireNoError(t, err)
		time.Sleep(20 * time.Second)
		fixture.RequireNoError(t, f.CheckFileCount(12))
		f.WaitUntil(func() error { return f.CheckFileCount(0) })
	})
}

func TestAuditThatIsDueDuringRestartRecordsDanglingEntries(t *testing.T) {
	runDeletionTest(t, "2s", "24h", func(t *testing.T, f *fixture.DeletionFixture) {
		row := &indexpb.Object{Size: 1, Etag: make([]byte, 16), Locators: []*clusterpb.Locator{{ExtentId: cluster.ExtentID(1, 1<<40), Length: 1}}}
		key := index.Key{BucketID: f.BucketID, Name: f.Keys[0]}
		_, err := f.Node(0).Index.Put(t.Context(), key, f.Node(0).Control.Map().Header.Epoch, row, index.Conditions{})
		fixture.RequireNoError(t, err)
		time.Sleep(5 * time.Second)
		for _, expected := range []uint64{1, 0} {
			f.Kill(f.ListNodes()...)
			time.Sleep(24 * time.Hour)
			f.Start(f.ListNodes()...)
			f.WaitUntilReady()
			time.Sleep(20 * time.Second)
			if actual := f.Node(0).Control.Map().CountDanglingEntries(); actual != expected {
				t.Fatalf("the map has %d dangling entries, expected %d", actual, expected)
			}
			f.DeleteAllObjects()
		}
	})
}
