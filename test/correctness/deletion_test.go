package correctness

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/maintenance/gc"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/internal/timing"
)

// deletionFixture is a cluster that collects within seconds, with objects in one extent.
type deletionFixture struct {
	*fixture
	keys     []string
	extentID uint64
	// beforeDelete, if set, runs when the collector is about to delete the row of an extent.
	beforeDelete atomic.Pointer[func()]
}

func runDeletionTest(t *testing.T, quarantinePeriod, auditPeriod string, test func(*testing.T, *deletionFixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &deletionFixture{}
		f.fixture = newFixture(t, testcluster.Options{
			Seed: 1,
			Settings: map[string]string{
				"extent_max_age": "10s", "epoch_interval": "2s", "collection_interval": "1s", "writer_lease": "6s",
				"quarantine_period": quarantinePeriod, "audit_period": auditPeriod,
			},
			Hook: func(_ context.Context, _ int, point fault.Point) {
				if run := f.beforeDelete.Load(); run != nil && point == gc.PointBeforeDelete {
					(*run)()
				}
			},
		})
		f.keys = f.putObjects(0, "photo", 3)
		row, err := f.Node(0).Index.Get(t.Context(), index.Key{BucketID: f.BucketID, Name: f.keys[0]})
		requireNoError(t, err)
		f.extentID = row.Locators[0].ExtentId
		time.Sleep(time.Second)
		test(t, f)
	})
}

func (f *deletionFixture) removeLeaderRows(storeName string, span replication.Span) {
	leaderIndex, _ := f.findLeader(storeName)
	requireNoError(f.t, f.findHost(leaderIndex, storeName).InjectRowLoss(span))
}

func (f *deletionFixture) removeLeaderObjectRows() {
	keys := indexkey.BucketSpan(f.BucketID)
	f.removeLeaderRows(node.IndexStoreDirectory, replication.Span{Start: rangestate.MakeObjectKey(keys.Start), End: rangestate.MakeObjectKey(keys.End)})
}

func (f *deletionFixture) deleteAllObjects() {
	for _, key := range f.keys {
		requireNoError(f.t, f.Node(0).Store.Delete(f.t.Context(), f.toAddress(key), object.Conditions{}))
	}
}

func (f *deletionFixture) checkFileCount(expected int) error {
	actual := 0
	for _, nodeIndex := range f.ListNodes() {
		for _, file := range f.Disks(nodeIndex).Drives[0].ListFiles() {
			if strings.Contains(file.Name, fmt.Sprintf("/%016x.", f.extentID)) {
				actual++
			}
		}
	}
	if actual != expected {
		return fmt.Errorf("the extent has %d shard files, expected %d", actual, expected)
	}
	return nil
}

func (f *deletionFixture) requireObjectsIntact() {
	f.t.Helper()
	requireNoError(f.t, f.checkFileCount(12))
	if result := f.readObjects(1, f.keys); result.IntactCount != len(f.keys) {
		f.t.Fatalf("reads of %d keys: %+v", len(f.keys), result)
	}
}

func (f *deletionFixture) waitForRow(isExpected func(*clusterpb.Extent) bool) (row *clusterpb.Extent) {
	f.t.Helper()
	start := time.Now()
	f.WaitUntil(func() (err error) {
		row, err = f.Node(0).Control.GetExtent(f.t.Context(), f.extentID)
		requireNoError(f.t, err)
		if time.Since(start) > time.Minute {
			f.t.Fatalf("the extent still has row %v after a minute", row)
		}
		if !isExpected(row) {
			return fmt.Errorf("the extent has row %v", row)
		}
		return nil
	})
	return row
}

func isMeasured(row *clusterpb.Extent) bool {
	return row.State == clusterpb.Extent_SEALED && row.MeasuredMs != 0
}

func (f *deletionFixture) setSuspensionReason(reason string) {
	requireNoError(f.t, f.Node(0).Control.ChangeMap(f.t.Context(), func(current *cluster.Map) (*clusterpb.MapUpdate, error) {
		header := current.Header.CloneVT()
		header.DeletionsSuspendedReason = reason
		return &clusterpb.MapUpdate{Header: header}, nil
	}))
}

func TestIndexLeaderWithoutRowsQuarantinesNothingAndIsRepaired(t *testing.T) {
	runDeletionTest(t, "2s", "720h", func(_ *testing.T, f *deletionFixture) {
		f.removeLeaderObjectRows()
		f.waitForRow(isMeasured)
		f.requireObjectsIntact()
	})
}

func TestReferencesAreFoundAlthoughTheLeaderLacksThem(t *testing.T) {
	runDeletionTest(t, "2s", "720h", func(t *testing.T, f *deletionFixture) {
		f.removeLeaderObjectRows()
		references, err := f.Node(0).Index.GetReferences(t.Context(), []index.Key{{BucketID: f.BucketID, Name: f.keys[0]}})
		if err != nil || len(references[0].Locators) != 1 {
			t.Fatalf("the references are %v, expected one; the error is %v", references, err)
		}
	})
}

func TestSearchFindsReferencesThatTheLeaderLacks(t *testing.T) {
	runDeletionTest(t, "2s", "720h", func(t *testing.T, f *deletionFixture) {
		f.removeLeaderObjectRows()
		keys, _, err := f.Node(0).Index.ScanReferences(t.Context(), nil, 100, f.extentID)
		if err != nil || len(keys) != len(f.keys) {
			t.Fatalf("the search found %d keys, expected %d; the error is %v", len(keys), len(f.keys), err)
		}
	})
}

func TestIndexLeaderWithoutRowsDeletesNoBucket(t *testing.T) {
	runDeletionTest(t, "2s", "720h", func(t *testing.T, f *deletionFixture) {
		f.removeLeaderObjectRows()
		if err := f.Node(0).Store.DeleteBucket(t.Context(), f.BucketID); !errors.Is(err, object.ErrBucketNotEmpty) {
			t.Fatalf("the error is %v, expected %v", err, object.ErrBucketNotEmpty)
		}
		f.requireObjectsIntact()
	})
}

func TestControlLeaderWithoutExtentRowsDeletesNoFile(t *testing.T) {
	runDeletionTest(t, "2s", "720h", func(t *testing.T, f *deletionFixture) {
		f.waitForRow(isMeasured)
		f.removeLeaderRows(node.ControlStoreDirectory, replication.Span{Start: []byte("e"), End: []byte("f")})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if state, err := f.Node(0).Control.ReadDeletionState(ctx, cluster.ExtentGroupID(f.extentID), []uint64{f.extentID}); err == nil && len(state.Extents) == 0 {
			t.Fatal("control reports that the extent does not exist")
		}
		time.Sleep(40 * time.Second)
		f.requireObjectsIntact()
		f.waitForRow(isMeasured)
	})
}

func TestReferenceFoundAfterTheQuarantineRestoresTheExtent(t *testing.T) {
	t.Parallel()
	for name, isUnrecoverable := range map[string]bool{"by its directory": false, "by a search": true} {
		t.Run(name, func(t *testing.T) {
			runDeletionTest(t, "2s", "720h", func(t *testing.T, f *deletionFixture) {
				_, err := cluster.ModifyExtent(t.Context(), f.Node(0).Control, f.waitForRow(isMeasured), func(row *clusterpb.Extent) bool {
					row.State = clusterpb.Extent_QUARANTINED
					row.Unrecoverable = isUnrecoverable
					return true
				})
				requireNoError(t, err)
				f.waitForRow(func(row *clusterpb.Extent) bool { return row.State == clusterpb.Extent_SEALED })
				f.requireObjectsIntact()
			})
		})
	}
}

func TestCollectionProceedsWithoutSiteAndQuarantinesItsStrayFiles(t *testing.T) {
	runDeletionTest(t, "50s", "720h", func(t *testing.T, f *deletionFixture) {
		f.Kill(f.ListSite(2)...)
		f.deleteAllObjects()
		f.WaitUntil(func() error { return f.checkFileCount(4) })
		f.Start(f.ListSite(2)...)
		time.Sleep(45 * time.Second)
		requireNoError(t, f.checkFileCount(4))
		f.WaitUntil(func() error { return f.checkFileCount(0) })
	})
}

func TestSuspensionStopsDeletionsThatAreAlreadyProved(t *testing.T) {
	runDeletionTest(t, "2s", "720h", func(t *testing.T, f *deletionFixture) {
		f.deleteAllObjects()
		row := f.waitForRow(func(row *clusterpb.Extent) bool { return row.State == clusterpb.Extent_QUARANTINED })
		delay := func() { time.Sleep(10 * time.Second) }
		f.beforeDelete.Store(&delay)
		time.Sleep(5 * time.Second)
		f.setSuspensionReason("a replica is contradicted")
		f.beforeDelete.Store(nil)
		time.Sleep(15 * time.Second)
		client := f.Node(0).Control
		if client.DeleteExtent(t.Context(), row) == nil {
			t.Fatal("control deleted the row")
		}
		if _, err := client.ReadDeletionState(t.Context(), cluster.ExtentGroupID(f.extentID), nil); !errors.Is(err, cluster.ErrDeletionsSuspended) {
			t.Fatalf("the error is %v, expected %v", err, cluster.ErrDeletionsSuspended)
		}
		requireNoError(t, f.checkFileCount(12))
		f.setSuspensionReason("")
		f.WaitUntil(func() error { return f.checkFileCount(0) })
	})
}

func TestPausedCollectorDoesNotEndALaterQuarantine(t *testing.T) {
	runDeletionTest(t, "30s", "720h", func(t *testing.T, f *deletionFixture) {
		reached, resumed := make(chan struct{}, 1), make(chan struct{})
		pause := func() {
			timing.Notify(reached)
			<-resumed
		}
		f.beforeDelete.Store(&pause)
		f.deleteAllObjects()
		row := f.waitForRow(func(row *clusterpb.Extent) bool { return row.State == clusterpb.Extent_QUARANTINED })
		<-reached
		time.Sleep(time.Until(time.UnixMilli(row.QuarantinedMs).Add(35 * time.Second)))
		f.beforeDelete.Store(nil)
		_, err := cluster.ModifyExtent(t.Context(), f.Node(0).Control, row, func(current *clusterpb.Extent) bool {
			current.QuarantinedMs = 0 // Control starts a new quarantine.
			return true
		})
		close(resumed)
		requireNoError(t, err)
		time.Sleep(20 * time.Second)
		requireNoError(t, f.checkFileCount(12))
		f.WaitUntil(func() error { return f.checkFileCount(0) })
	})
}

func TestAuditThatIsDueDuringRestartRecordsDanglingEntries(t *testing.T) {
	runDeletionTest(t, "2s", "24h", func(t *testing.T, f *deletionFixture) {
		row := &indexpb.Object{Size: 1, Etag: make([]byte, 16), Locators: []*clusterpb.Locator{{ExtentId: cluster.ExtentID(1, 1<<40), Length: 1}}}
		key := index.Key{BucketID: f.BucketID, Name: f.keys[0]}
		_, err := f.Node(0).Index.Put(t.Context(), key, f.Node(0).Control.Map().Header.Epoch, row, index.Conditions{})
		requireNoError(t, err)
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
			f.deleteAllObjects()
		}
	})
}
