package encryption

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/maintenance/gc"
	"github.com/tristore/tristore/internal/maintenance/repack"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// pauseRequest pauses the next goroutine that reaches point.
type pauseRequest struct {
	point       fault.Point
	nodeIndexes chan int
	resumed     chan struct{}
}

// renewalPause blocks the lease renewals of the repacker of one node.
type renewalPause struct {
	nodeIndex int
	resumed   chan struct{}
}

type pauseHook struct {
	request  atomic.Pointer[pauseRequest]
	renewals atomic.Pointer[renewalPause]
}

// pauseRenewals keeps a paused repacker from regaining its lease. If every placement group has a drive of that node,
// a second repacker can start only after the node's isolation has ended.
func (h *pauseHook) pauseRenewals(nodeIndex int) (resumeRenewals func()) {
	pause := &renewalPause{nodeIndex, make(chan struct{})}
	h.renewals.Store(pause)
	return func() { close(pause.resumed) }
}

func (h *pauseHook) requestPause(point fault.Point) *pauseRequest {
	request := &pauseRequest{point, make(chan int, 1), make(chan struct{})}
	h.request.Store(request)
	return request
}

func (h *pauseHook) handlePoint(ctx context.Context, nodeIndex int, point fault.Point) {
	var resumed chan struct{}
	if pause := h.renewals.Load(); pause != nil && point == gc.PointBeforeRenewal && nodeIndex == pause.nodeIndex {
		resumed = pause.resumed
	} else if request := h.request.Load(); request != nil && request.point == point && h.request.CompareAndSwap(request, nil) {
		request.nodeIndexes <- nodeIndex
		resumed = request.resumed
	} else {
		return
	}
	select {
	case <-resumed:
	case <-ctx.Done():
	}
}

func runKeyErasureTestWithPauses(t *testing.T, options testcluster.Options, test func(*testing.T, *keyErasureFixture, *pauseHook)) {
	hook := &pauseHook{}
	options.Hook = hook.handlePoint
	runKeyErasureTest(t, options, func(t *testing.T, f *keyErasureFixture) { test(t, f, hook) })
}

// expireLeases isolates a node until its leases have ended and its groups have other maintainers.
func (f *keyErasureFixture) expireLeases(nodeIndex int) {
	f.Network.Isolate(f.ListNodeIDs(nodeIndex)...)
	time.Sleep(time.Minute)
	f.Network.Heal()
	f.WaitUntilReady()
}

// waitForRelocation sets outputID once erasedPhotoKey has left the extent inputID.
func (f *keyErasureFixture) waitForRelocation(inputID uint64) {
	f.T.Helper()
	f.WaitUntil(func() error {
		if f.outputID = f.GetExtentID(erasedPhotoKey); f.outputID == inputID {
			return fmt.Errorf("the photo is in the input %x", inputID)
		}
		return nil
	})
}

// The output loses the names of the records that are not relocated yet. No erasure request ends the plan of the repacker.
func TestPausedRepackerCannotRelocateToAnErasedName(t *testing.T) {
	skipUnlessAllErasureTests(t)
	options := makeKeyErasureOptions()
	options.Settings["compaction_garbage_percent"], options.Settings["extent_max_age"] = "99", "30s"
	runKeyErasureTestWithPauses(t, options, func(t *testing.T, f *keyErasureFixture, hook *pauseHook) {
		pause := hook.requestPause(repack.PointAfterRelocate)
		f.putPhotos(199, 10_000)
		inputIDs := f.listReferencedExtents()
		f.changeSetting("repack_age", "1s")
		repackerIndex := <-pause.nodeIndexes
		f.changeSetting("repack_age", "24h")
		outputIDs := slices.DeleteFunc(f.listReferencedExtents(), func(id uint64) bool { return slices.Contains(inputIDs, id) })
		if len(outputIDs) != 1 {
			t.Fatalf("the outputs are %x, expected one", outputIDs)
		}
		f.outputID = outputIDs[0]
		listOutputKeys := func() (keys []string) {
			for key := range f.contents {
				if f.GetExtentID(key) == f.outputID {
					keys = append(keys, key)
				}
			}
			return keys
		}
		relocatedKeys := listOutputKeys()
		f.expireLeases(repackerIndex)
		f.WaitUntil(func() error {
			row, err := f.Node(0).Control.GetExtent(t.Context(), f.outputID)
			if err != nil || row.GarbageBytes == 0 {
				return errors.Join(fmt.Errorf("the output has the row {%v}, expected garbage", row), err)
			}
			row.ErasedBeforeMs, row.MeasuredMs = 1, 0 // Only its erasure is due.
			_, err = f.Node(0).Control.UpdateExtent(t.Context(), row)
			return err
		})
		f.waitForOutput(hasReplacedNameTable)
		close(pause.resumed)
		time.Sleep(10 * time.Second)
		if keyCount := len(listOutputKeys()); keyCount != len(relocatedKeys) || keyCount == len(f.contents) {
			t.Errorf("%d of %d keys refer to the output, expected the %d that did before the pause", keyCount, len(f.contents), len(relocatedKeys))
		}
		for _, key := range relocatedKeys {
			f.RequireSuccess(http.MethodDelete, key, "")
			delete(f.contents, key)
		}
		f.WaitUntil(func() error { time.Sleep(time.Second); return f.CheckFilesDeleted(f.outputID) })
		f.requireContents(1)
	})
}

// The first repacker is paused with a verified table that has the name. A second one rewrites the same input.
func TestErasureCoversTheNameTablesOfTwoRepackers(t *testing.T) {
	skipUnlessAllErasureTests(t)
	for _, point := range []fault.Point{repack.PointAfterNameTable, repack.PointBeforeRelocate} {
		t.Run(string(point), func(t *testing.T) {
			runKeyErasureTestWithPauses(t, makeKeyErasureOptions(), func(t *testing.T, f *keyErasureFixture, hook *pauseHook) {
				pause := hook.requestPause(point)
				f.putPhotos(99, 20_000)
				inputID := f.GetExtentID(erasedPhotoKey)
				f.changeSetting("repack_age", "1s")
				repackerIndex := <-pause.nodeIndexes
				resumeRenewals := hook.pauseRenewals(repackerIndex)
				f.expireLeases(repackerIndex)
				f.waitForRelocation(inputID)
				resumeRenewals()
				f.deleteErasedObjects()
				f.startErasure()
				time.Sleep(10 * time.Second)
				close(pause.resumed)
				f.requireErasure()
				f.compactOutput("kept/0")
			})
		})
	}
}

// The paused maintainer has a successor of the first table, with a name that another maintainer then erases.
func TestPausedMaintainerCannotRestoreAnErasedName(t *testing.T) {
	skipUnlessAllErasureTests(t)
	runKeyErasureTestWithPauses(t, makeKeyErasureOptions(), func(t *testing.T, f *keyErasureFixture, hook *pauseHook) {
		f.putPhotos(19, photoSize)
		f.repackRecords()
		f.waitForNameTable()
		f.RequireSuccess(http.MethodDelete, "kept/1", "")
		delete(f.contents, "kept/1")
		pause := hook.requestPause(repack.PointAfterNameTable)
		f.startErasure()
		f.expireLeases(<-pause.nodeIndexes)
		f.deleteErasedObjects()
		f.startErasure()
		time.Sleep(20 * time.Second)
		close(pause.resumed)
		f.requireErasure()
		f.waitForNameTable()
		f.requireContents(1)
		f.compactOutput("kept/0")
	})
}

// The index is intact, and the restored row of the output refers to a table that is replaced.
func TestRestoredControlKeepsTheObjectsOfAReplacedNameTable(t *testing.T) {
	skipUnlessAllErasureTests(t)
	for name, deletesFirstTable := range map[string]bool{"during the replacement": false, "after the erasure": true} {
		t.Run(name, func(t *testing.T) {
			options := fixture.MakeOptionsWithRoles([]config.Role{config.RoleControl, config.RoleGateway}, fixture.ControlRole, fixture.ControlRole, fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.RolesWithoutControl)
			options.Settings = makeKeyErasureOptions().Settings
			runKeyErasureTestWithPauses(t, options, func(t *testing.T, f *keyErasureFixture, hook *pauseHook) {
				f.putPhotos(99, 20_000)
				inputID := f.GetExtentID(erasedPhotoKey)
				f.changeSetting("repack_age", "1s")
				f.waitForRelocation(inputID)
				firstTableID := f.waitForNameTable().Id
				voters := f.ListReplicaHolders(node.ControlStoreDirectory)
				copies := f.CopyNodeDisks(voters...)
				f.deleteErasedObjects()
				pause := hook.requestPause(repack.PointAfterNameTable)
				f.startErasure()
				if <-pause.nodeIndexes; deletesFirstTable {
					close(pause.resumed)
					f.WaitUntil(func() error { return f.CheckFilesDeleted(firstTableID) })
				}
				f.Crash(voters...)
				for nodeIndex, disks := range copies {
					f.ReplaceDisks(nodeIndex, disks)
				}
				f.Start(voters...)
				time.Sleep(20 * time.Second)
				f.AcceptDataLoss(voters...)
				f.releaseHold()
				if !deletesFirstTable {
					close(pause.resumed)
				}
				f.requireContents(1)
				f.startErasure()
				f.requireErasure()
				f.compactOutput("kept/0")
			})
		})
	}
}

func makeOptionsWithStorageOnlyNodes() testcluster.Options {
	storageRole := []config.Role{config.RoleStorage}
	metadataRoles := []config.Role{config.RoleControl, config.RoleIndex, config.RoleGateway}
	options := fixture.MakeOptionsWithRoles(metadataRoles, metadataRoles, metadataRoles, storageRole, storageRole, storageRole)
	options.Settings = makeKeyErasureOptions().Settings
	return options
}

// The repacker keeps running through a recovery whose logs lack its output and its name table.
func TestRewriteThatSpansARecoveryLosesNothing(t *testing.T) {
	skipUnlessAllErasureTests(t)
	for _, point := range []fault.Point{repack.PointAfterNameTable, repack.PointBeforeRelocate} {
		t.Run(string(point), func(t *testing.T) {
			runKeyErasureTestWithPauses(t, makeOptionsWithStorageOnlyNodes(), func(t *testing.T, f *keyErasureFixture, hook *pauseHook) {
				f.putPhotos(99, 20_000)
				inputID := f.GetExtentID(erasedPhotoKey)
				time.Sleep(2 * fixture.MaxLostWrites)
				f.FailRecoveryExtentWrites()
				pause := hook.requestPause(point)
				f.changeSetting("repack_age", "1s")
				<-pause.nodeIndexes
				metadataIndexes := f.ListNodes()[:9]
				f.Crash(metadataIndexes...)
				f.FailReads()
				f.LoseAndRecoverMetadata(metadataIndexes...)
				f.releaseHold()
				close(pause.resumed)
				f.changeSetting("repack_age", "1s")
				f.WaitUntil(func() error { time.Sleep(time.Second); return f.CheckFilesDeleted(inputID) })
				f.outputID = f.GetExtentID(erasedPhotoKey)
				f.requireContents(1)
				f.deleteErasedObjects()
				f.startErasure()
				f.requireErasure()
				f.compactOutput("kept/0")
			})
		})
	}
}

// Each output has won some of the records, and has lost the names of the others. The log lacks all relocations.
func TestRecoveryFindsTheCopiesOfTwoRepackers(t *testing.T) {
	skipUnlessAllErasureTests(t)
	options := makeOptionsWithStorageOnlyNodes()
	options.Settings["compaction_garbage_percent"], options.Settings["extent_max_age"] = "99", "30s"
	runKeyErasureTestWithPauses(t, options, func(t *testing.T, f *keyErasureFixture, hook *pauseHook) {
		f.putPhotos(199, 10_000)
		inputIDs := f.listReferencedExtents()
		failIndexArchives(f.Fixture)
		first := hook.requestPause(repack.PointBeforeAllocate)
		f.changeSetting("repack_age", "1s")
		firstIndex := <-first.nodeIndexes
		second := hook.requestPause(repack.PointAfterRelocate)
		resumeRenewals := hook.pauseRenewals(firstIndex)
		f.expireLeases(firstIndex)
		<-second.nodeIndexes
		resumeRenewals()
		f.changeSetting("repack_age", "24h")
		close(first.resumed)
		time.Sleep(10 * time.Second)
		close(second.resumed)
		time.Sleep(10 * time.Second)
		outputIDs := f.listReferencedExtents()
		if len(outputIDs) != 2 || slices.ContainsFunc(outputIDs, func(id uint64) bool { return slices.Contains(inputIDs, id) }) {
			t.Fatalf("the records are in the extents %x, expected two outputs in place of %x", outputIDs, inputIDs)
		}
		f.startErasure()
		for _, f.outputID = range outputIDs {
			f.waitForOutput(hasReplacedNameTable)
		}
		time.Sleep(fixture.MaxLostWrites)
		f.FreeExtentsOfFullCluster(inputIDs...)
		if report := f.CrashAndRecover(); len(report.DeletedKeys)+len(report.DanglingKeys) > 0 {
			t.Errorf("the deleted keys are %v and the dangling ones %v, expected none", report.DeletedKeys, report.DanglingKeys)
		}
		f.requireContents(1)
		f.releaseHold()
		f.changeSetting("compaction_garbage_percent", "1")
		for _, outputID := range outputIDs {
			f.WaitUntil(func() error { time.Sleep(time.Second); return f.CheckFilesDeleted(outputID) })
		}
		f.requireContents(2)
	})
}

// The output ends before its first encrypted record, so no record refers to the table that was written for it.
func TestErasureCoversATableWhoseOutputHasOnlyClearText(t *testing.T) {
	skipUnlessAllErasureTests(t)
	options := makeKeyErasureOptions()
	options.OmitsMasterKey = true
	runKeyErasureTestWithPauses(t, options, func(t *testing.T, f *keyErasureFixture, hook *pauseHook) {
		f.putPhoto("clear-text", 1000)
		f.RotateMasterKey()
		f.WaitUntilMasterKeyActive()
		time.Sleep(10 * time.Second)
		f.putPhotos(99, 20_000)
		time.Sleep(20 * time.Second)
		clearTextID, inputIDs := f.GetExtentID("clear-text"), f.listReferencedExtents()
		pause := hook.requestPause(repack.PointAfterNameTable)
		f.changeSetting("repack_age", "1s")
		<-pause.nodeIndexes
		f.changeSetting("repack_age", "24h")
		f.FailExtentReads(func(id uint64) bool { return id != clearTextID && slices.Contains(inputIDs, id) })
		close(pause.resumed)
		f.WaitUntil(func() error { return f.CheckFilesDeleted(clearTextID) })
		f.FailReads()
		if extentID := f.GetExtentID(erasedPhotoKey); !slices.Contains(inputIDs, extentID) {
			t.Fatalf("the photo is in extent %x, expected one of the inputs %x", extentID, inputIDs)
		}
		f.deleteErasedObjects()
		f.startErasure()
		f.requireErasure()
		f.requireContents(1)
	})
}

// The output and both of its tables are written without a site, and are encoded again after its return.
func TestErasureReplacesANameTableOfASiteOutage(t *testing.T) {
	skipUnlessAllErasureTests(t)
	runKeyErasureTest(t, makeKeyErasureOptions(), func(t *testing.T, f *keyErasureFixture) {
		f.Crash(f.ListSite(2)...)
		time.Sleep(20 * time.Second)
		f.putPhotos(19, photoSize)
		for number := range 20 {
			key := fmt.Sprint("garbage/", number)
			f.RequireSuccess(http.MethodPut, key, string(generateRandomContent(2*photoSize)))
			f.RequireSuccess(http.MethodDelete, key, "")
		}
		f.waitForRelocation(f.GetExtentID(erasedPhotoKey))
		f.deleteErasedObjects()
		f.startErasure()
		f.waitForOutput(hasReplacedNameTable)
		f.Start(f.ListSite(2)...)
		f.requireErasure()
		f.WaitUntil(func() error { time.Sleep(time.Second); return f.CheckFilesDeleted(f.outputID) })
		f.Crash(f.ListSite(1)...)
		time.Sleep(10 * time.Second)
		f.requireContents(2)
	})
}
