package encryption

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/maintenance/gc"
	"github.com/tristore/tristore/internal/maintenance/repack"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestErasureOfOnePercentOfTheObjectsRewritesNoPhoto(t *testing.T) {
	skipUnlessAllErasureTests(t)
	var stripeCount, tableCount, searchCount atomic.Int64
	options := makeKeyErasureOptions()
	counters := map[fault.Point]*atomic.Int64{repack.PointAfterStripe: &stripeCount, repack.PointAfterNameTable: &tableCount, gc.PointBeforeSearch: &searchCount}
	options.Hook = func(_ context.Context, _ int, point fault.Point) {
		if counter := counters[point]; counter != nil {
			counter.Add(1)
		}
	}
	runKeyErasureTest(t, options, func(t *testing.T, f *keyErasureFixture) {
		f.putPhotos(99, photoSize)
		f.repackRecords()
		f.waitForNameTable()
		stripeCount.Store(0)
		tableCount.Store(0)
		f.deleteErasedObjects()
		f.startErasure()
		f.requireErasure()
		output, err := f.Node(0).Control.GetExtent(t.Context(), f.outputID)
		fixture.RequireNoError(t, err)
		writtenBlockCount := tableCount.Load() * int64(f.waitForNameTable().BlockCount)
		t.Logf("the erasure wrote %d blocks per drive, and the extent has %d", writtenBlockCount, output.BlockCount)
		if stripeCount.Load() > 0 || 50*writtenBlockCount > int64(output.BlockCount) {
			t.Errorf("the erasure rewrote %d stripes, expected none, and tables of at most 2%% of the extent", stripeCount.Load())
		}
		f.requireContents(1)

		f.compactOutput("kept/0", "kept/1", "kept/2", "kept/3", "kept/4", "kept/5", "kept/6", "kept/7", "kept/8")
		f.outputID = f.GetExtentID("kept/0")
		tableID := f.waitForNameTable().Id
		f.compactOutput()
		f.WaitUntil(func() error { return f.CheckFilesDeleted(tableID) })
		if searchCount.Load() > 0 {
			t.Errorf("the collector searched the index %d times, expected that the name tables suffice", searchCount.Load())
		}
	})
}

func TestNamesAreErasedWithinThePeriodWithoutARequest(t *testing.T) {
	skipUnlessAllErasureTests(t)
	options := makeKeyErasureOptions()
	options.Settings["erasure_period"], options.Settings["quarantine_period"] = "60s", "2s"
	runKeyErasureTest(t, options, func(t *testing.T, f *keyErasureFixture) {
		f.putPhotos(19, photoSize)
		f.repackRecords()
		f.RequireSuccess(http.MethodDelete, "kept/0", "")
		delete(f.contents, "kept/0")
		f.waitForOutput(hasReplacedNameTable) // The next erasure replaces a table that is not the first.
		f.deleteErasedObjects()
		for range 12 {
			time.Sleep(5 * time.Second)
			if slices.Contains(f.ListFindingIDs(), "ERASURE_OVERDUE") {
				t.Fatal("the erasure is overdue")
			}
		}
		f.requireUnrecoverable()
		f.waitForNameTable()
		f.requireContents(1)
	})
}

func TestErasureKeepsVersionsCopiesAndPartsThatShareItsExtent(t *testing.T) {
	runKeyErasureTest(t, makeKeyErasureOptions(), func(t *testing.T, f *keyErasureFixture) {
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		f.putPhotos(29, photoSize)
		f.putVideo("kept/video")
		f.putVideo(erasedKeyPrefix + "video")
		copyOntoItself := func(key string) (sourceVersionID string) {
			return f.RequireSuccess(http.MethodPut, key, "", "X-Amz-Copy-Source", testcluster.Bucket+"/"+key, "X-Amz-Metadata-Directive", "REPLACE",
				"X-Amz-Meta-Caption", "new").Header.Get("X-Amz-Copy-Source-Version-Id")
		}
		copyOntoItself(erasedPhotoKey)
		deletedVersionID := copyOntoItself("kept/0")
		f.contents["kept/1?versionId="+readRow(f.Fixture, "kept/1").FormatVersionID()] = f.contents["kept/1"]
		f.putPhoto("kept/1", photoSize)
		uploadID, partContent := createUpload(f.Fixture, "kept/upload"), generateMarkedContent("kept/upload", photoSize)
		part := putPart(f.Fixture, "kept/upload", uploadID, 1, partContent)
		abortedID := createUpload(f.Fixture, erasedKeyPrefix+"upload")
		putPart(f.Fixture, erasedKeyPrefix+"upload", abortedID, 1, generateMarkedContent(erasedKeyPrefix+"upload", photoSize))
		f.changeSetting("compaction_garbage_percent", "99")
		f.repackRecords()

		f.RequireSuccess(http.MethodDelete, "kept/0?versionId="+deletedVersionID, "")
		fixture.RequireNoError(t, f.Node(0).Store.AbortUpload(t.Context(), f.ToAddress(erasedKeyPrefix+"upload"), abortedID))
		f.deleteErasedObjects()
		f.startErasure()
		f.requireErasure()
		f.waitForOutput(hasReplacedNameTable)
		completeUpload(f.Fixture, "kept/upload", uploadID, part)
		f.contents["kept/upload"] = partContent
		f.requireContents(1)
		f.changeSetting("compaction_garbage_percent", "1")
		f.WaitUntil(func() error { time.Sleep(time.Second); return f.CheckFilesDeleted(f.outputID) })
		f.requireContents(2)
	})
}

func TestErasureOfNamesSurvivesACrashAtEveryStep(t *testing.T) {
	skipUnlessAllErasureTests(t)
	var crashPoint atomic.Pointer[fault.Point]
	var crashNode func(nodeIndex int)
	options := makeKeyErasureOptions()
	options.Hook = func(_ context.Context, nodeIndex int, point fault.Point) {
		if expected := crashPoint.Load(); expected != nil && *expected == point && crashPoint.CompareAndSwap(expected, nil) {
			crashNode(nodeIndex)
		}
	}
	runKeyErasureTest(t, options, func(t *testing.T, f *keyErasureFixture) {
		crashedIndexes := make(chan int, 1)
		crashNode = func(nodeIndex int) {
			f.Crash(nodeIndex)
			crashedIndexes <- nodeIndex
		}
		f.putPhotos(9, photoSize)
		f.changeSetting("repack_age", "1s")
		crashPoint.Store(new(repack.PointAfterNameTable))
		f.Start(<-crashedIndexes)
		f.WaitUntilReady()
		f.repackRecords()
		f.waitForNameTable()
		f.deleteErasedObjects()
		f.startErasure()
		for _, point := range []fault.Point{repack.PointAfterNameTable, gc.PointBeforeQuarantine, gc.PointBeforeDelete, gc.PointAfterDelete} {
			crashPoint.Store(&point)
			f.Start(<-crashedIndexes)
		}
		f.WaitUntilReady()
		f.requireErasure()
		f.waitForNameTable()
		f.requireContents(1)
	})
}

func TestErasureOfNamesWaitsForASiteWithoutRewriting(t *testing.T) {
	skipUnlessAllErasureTests(t)
	runKeyErasureTest(t, makeKeyErasureOptions(), func(t *testing.T, f *keyErasureFixture) {
		f.putPhotos(9, photoSize)
		f.repackRecords()
		f.waitForNameTable()
		f.deleteErasedObjects()
		f.Crash(f.ListSite(2)...)
		time.Sleep(10 * time.Second)
		f.startErasure()
		f.waitForOutput(func(row *clusterpb.Extent) bool { return row.HasUnreferencedNames })
		f.Start(f.ListSite(2)...)
		f.requireErasure()
		f.waitForOutput(hasReplacedNameTable)
		f.requireContents(1)
	})
}

func TestLostNameTableProvesNothing(t *testing.T) {
	runKeyErasureTest(t, makeKeyErasureOptions(), func(t *testing.T, f *keyErasureFixture) {
		f.putPhotos(9, photoSize)
		f.repackRecords()
		control := f.Node(0).Control
		table, err := cluster.ModifyExtent(t.Context(), control, f.waitForNameTable(), func(current *clusterpb.Extent) bool {
			current.State = clusterpb.Extent_QUARANTINED
			return true
		})
		fixture.RequireNoError(t, errors.Join(err, control.DeleteExtent(t.Context(), table)))
		f.deleteErasedObjects()
		f.startErasure()
		f.requireErasure()
		fixture.RequireNoError(t, f.CheckFilesDeleted(f.outputID))
		f.requireContents(1)
	})
}

func TestNameTableWithWrongParityIsReplaced(t *testing.T) {
	skipUnlessAllErasureTests(t)
	runKeyErasureTest(t, makeKeyErasureOptions(), func(t *testing.T, f *keyErasureFixture) {
		f.putPhotos(9, photoSize)
		f.repackRecords()
		table, err := cluster.ModifyExtent(t.Context(), f.Node(0).Control, f.waitForNameTable(), func(current *clusterpb.Extent) bool {
			current.HasWrongParity, current.MeasuredMs = true, 0
			return true
		})
		fixture.RequireNoError(t, err)
		f.WaitUntil(func() error { return f.CheckFilesDeleted(table.Id) })
		f.waitForOutput(hasReplacedNameTable)
		f.compactOutput("kept/0")
	})
}

func TestClearTextBesideEncryptedRecordsIsErasedByRewriting(t *testing.T) {
	options := makeKeyErasureOptions()
	options.OmitsMasterKey = true
	runKeyErasureTest(t, options, func(t *testing.T, f *keyErasureFixture) {
		const clearTextKey = erasedKeyPrefix + "clear-text"
		f.putPhoto(clearTextKey, photoSize)
		f.RotateMasterKey()
		f.WaitUntilMasterKeyActive()
		time.Sleep(time.Second)
		f.putPhotos(19, photoSize)
		f.repackRecords()
		f.waitForNameTable()
		f.RequireSuccess(http.MethodDelete, clearTextKey, "")
		delete(f.contents, clearTextKey)
		f.deleteErasedObjects()
		f.startErasure()
		f.requireErasure()
		fixture.RequireNoError(t, f.CheckFilesDeleted(f.outputID))
		f.requireContents(1)
	})
}
