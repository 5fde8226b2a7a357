package encryption

import (
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestErasedObjectStaysErasedAfterAKeyRotationAndARecovery(t *testing.T) {
	skipUnlessAllErasureTests(t)
	runKeyErasureTest(t, makeKeyErasureOptions(), func(t *testing.T, f *keyErasureFixture) {
		f.putPhotos(9, photoSize)
		f.repackRecords()
		f.deleteErasedObjects()
		f.startErasure()
		f.RotateMasterKey()
		f.WaitUntilMasterKeyActive()
		f.requireErasure()
		time.Sleep(fixture.MaxLostWrites)
		if report := f.LoseAndRecoverMetadata(f.ListNodes()...); len(report.DanglingKeys) > 0 {
			t.Errorf("the dangling keys are %v, expected none", report.DanglingKeys)
		}
		f.releaseHold()
		f.RequireKeys(0, nil, []string{erasedPhotoKey})
		f.requireUnrecoverable()
		f.compactOutput("kept/0", "kept/1")
	})
}

// failIndexArchives makes every write to the log of the index fail, and thereby its checkpoints. Those of control succeed.
func failIndexArchives(f *fixture.Fixture) {
	// A node avoids the drives on which its writes fail, also for the log of control.
	indexLeader, _ := f.FindLeader(node.IndexStoreDirectory)
	voters := f.ListReplicaHolders(node.ControlStoreDirectory)
	f.EnsureLeader(voters[slices.IndexFunc(voters, func(nodeIndex int) bool { return nodeIndex != indexLeader })], node.ControlStoreDirectory)
	time.Sleep(fixture.MaxLostWrites)
	for _, filesystem := range f.ListDrives() {
		filesystem.InjectErrors(func(operation drivefs.Operation, name string) error {
			extentText, _, _ := strings.Cut(path.Base(name), ".")
			extentID, _ := strconv.ParseUint(extentText, 16, 64)
			if operation == drivefs.OperationWrite && cluster.GetExtentKind(extentID) == cluster.IndexLogExtent {
				return syscall.EMFILE
			}
			return nil
		})
	}
}

// The recovery returns the row of an object whose name no table has any more.
func TestRowOfAnOldRecoveryPointOutlivesItsErasedName(t *testing.T) {
	for name, failArchives := range map[string]func(*fixture.Fixture){
		"control has the next table": failIndexArchives, "control has the deleted table": (*fixture.Fixture).FailRecoveryExtentWrites,
	} {
		t.Run(name, func(t *testing.T) {
			if strings.HasSuffix(name, "deleted table") {
				skipUnlessAllErasureTests(t)
			}
			runKeyErasureTest(t, makeKeyErasureOptions(), func(t *testing.T, f *keyErasureFixture) {
				f.putPhotos(9, photoSize)
				f.repackRecords()
				firstTableID, content := f.waitForNameTable().Id, f.contents[erasedPhotoKey]
				time.Sleep(fixture.MaxLostWrites)
				failArchives(f.Fixture)
				f.deleteErasedObjects()
				f.startErasure()
				f.waitForOutput(hasReplacedNameTable)
				time.Sleep(fixture.MaxLostWrites)
				f.FreeExtentsOfFullCluster(firstTableID)
				if report := f.CrashAndRecover(); len(report.DeletedKeys)+len(report.DanglingKeys) > 0 {
					t.Errorf("the deleted keys are %v and the dangling ones %v, expected none", report.DeletedKeys, report.DanglingKeys)
				}
				f.releaseHold()
				f.contents[erasedPhotoKey] = content
				f.compactOutput()
			})
		})
	}
}

// The returned row has no name when a later erasure replaces the table again.
func TestSecondErasureKeepsTheDoubtAboutAnEarlierName(t *testing.T) {
	skipUnlessAllErasureTests(t)
	runKeyErasureTest(t, makeKeyErasureOptions(), func(t *testing.T, f *keyErasureFixture) {
		f.putPhotos(9, photoSize)
		f.repackRecords()
		firstTableID, content := f.waitForNameTable().Id, f.contents[erasedPhotoKey]
		failIndexArchives(f.Fixture)
		f.deleteErasedObjects()
		f.startErasure()
		f.waitForOutput(hasReplacedNameTable)
		time.Sleep(fixture.MaxLostWrites)
		f.FreeExtentsOfFullCluster(firstTableID)
		f.CrashAndRecover()
		f.releaseHold()
		output, err := f.Node(0).Control.GetExtent(t.Context(), f.outputID)
		fixture.RequireNoError(t, err)
		if !hasReplacedNameTable(output) {
			t.Fatalf("the recovered output has the row {%v}, expected its second name table", output)
		}
		f.RequireSuccess(http.MethodDelete, "kept/0", "")
		delete(f.contents, "kept/0")
		f.startErasure()
		f.waitForOutput(func(row *clusterpb.Extent) bool { return row.NameTableId != output.NameTableId })
		f.contents[erasedPhotoKey] = content
		f.compactOutput()
	})
}

func TestRowOfAnAcceptedLossOutlivesItsErasedName(t *testing.T) {
	skipUnlessAllErasureTests(t)
	runKeyErasureTest(t, makeKeyErasureOptions(), func(t *testing.T, f *keyErasureFixture) {
		f.putPhotos(9, photoSize)
		f.repackRecords()
		f.waitForNameTable()
		content := f.contents[erasedPhotoKey]
		copies := f.CopyNodeDisks(f.ListNodes()...)
		for nodeIndex, disks := range copies {
			copies[nodeIndex] = testcluster.Disks{Index: disks.Index}
		}
		f.deleteErasedObjects()
		f.startErasure()
		f.requireErasure()
		f.CrashAndRestore(copies)
		f.Start(f.ListNodes()...)
		time.Sleep(fixture.MaxLostWrites)
		f.AcceptDataLoss(f.ListNodes()...)
		f.releaseHold()
		f.contents[erasedPhotoKey] = content
		f.compactOutput()
	})
}

// The log lacks the relocations, the inputs are deleted, and only a second table has the names of the copies.
func TestRecoveryFindsUnnamedAndMergedCopies(t *testing.T) {
	runKeyErasureTest(t, makeKeyErasureOptions(), func(t *testing.T, f *keyErasureFixture) {
		f.putPhotos(9, photoSize)
		f.putVideo("kept/video")
		locatorCount := len(readRow(f.Fixture, "kept/video").Locators)
		time.Sleep(2 * fixture.MaxLostWrites)
		f.FailRecoveryExtentWrites()
		inputIDs := f.repackRecords()
		if actual := len(readRow(f.Fixture, "kept/video").Locators); actual >= locatorCount {
			t.Fatalf("the video has %d locators after repacking, expected fewer than %d", actual, locatorCount)
		}
		f.deleteErasedObjects()
		f.startErasure()
		f.waitForOutput(hasReplacedNameTable)
		time.Sleep(fixture.MaxLostWrites)
		for _, row := range f.ListExtents(func(row *clusterpb.Extent) bool {
			return row.State == clusterpb.Extent_QUARANTINED && !cluster.IsRecoveryExtent(row.Id)
		}) {
			inputIDs = append(inputIDs, row.Id) // The first table is one of them.
		}
		f.FreeExtentsOfFullCluster(inputIDs...)
		f.RequireReportedKeys(f.CrashAndRecover(), []string{erasedPhotoKey}, nil)
		f.requireContents(1)
		f.releaseHold()
		f.compactOutput("kept/0")
	})
}

func TestRecoveryListsLostUploadsThatWereRepacked(t *testing.T) {
	skipUnlessAllErasureTests(t)
	runKeyErasureTest(t, makeKeyErasureOptions(), func(t *testing.T, f *keyErasureFixture) {
		time.Sleep(fixture.MaxLostWrites)
		f.FailRecoveryExtentWrites()
		f.putPhotos(9, photoSize)
		f.FreeExtentsOfFullCluster(f.repackRecords()...)
		f.WipeIndexDisks(f.ListNodes()...)
		f.FailReads()
		f.Start(f.ListNodes()...)
		client := f.NewRecoveryClient()
		defer client.Close()
		report, err := client.Recover(t.Context())
		fixture.RequireNoError(t, err)
		objects, skippedCount, err := client.ListUnindexed(t.Context(), report.IndexPoint)
		fixture.RequireNoError(t, err)
		isUnexpected := func(listed *recovery.UnindexedObject) bool {
			return f.contents[listed.Key] == nil || listed.Bucket != testcluster.Bucket
		}
		if len(objects) != len(f.contents) || slices.ContainsFunc(objects, isUnexpected) {
			t.Errorf("%d objects are listed and %d extents skipped, expected the %d lost uploads", len(objects), skippedCount, len(f.contents))
		}
	})
}

func TestUndeleteRestoresAnObjectWhoseNameTableIsReplaced(t *testing.T) {
	skipUnlessAllErasureTests(t)
	options := makeKeyErasureOptions()
	options.Settings["quarantine_period"] = "1m"
	runKeyErasureTest(t, options, func(t *testing.T, f *keyErasureFixture) {
		f.putPhotos(9, photoSize)
		f.repackRecords()
		request := recovery.UndeleteRequest{Bucket: testcluster.Bucket, Since: time.Now(), ScratchFS: vfs.NewMem(), ScratchDirectory: "scratch"}
		time.Sleep(2 * time.Second)
		content := f.contents[erasedPhotoKey]
		f.deleteErasedObjects()
		f.startErasure()
		f.waitForOutput(hasReplacedNameTable)
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err := client.Undelete(t.Context(), request, func(recovery.UndeletedObject) {})
		fixture.RequireNoError(t, err)
		f.contents[erasedPhotoKey] = content
		f.requireContents(1)
		if f.GetExtentID(erasedPhotoKey) == f.outputID {
			t.Fatal("the restored row refers to the record whose name is erased, expected a copy")
		}

		f.changeSetting("quarantine_period", "2s")
		f.deleteErasedObjects() // Its data key also decrypts the record that stays in the output.
		f.startErasure()
		f.requireErasure()
		f.compactOutput("kept/0")
	})
}
