package objects

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/maintenance/gc"
	"github.com/tristore/tristore/internal/maintenance/repack"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/filesearch/clustersearch"
)

// putRepackedPhotos returns once erasedKey and count other photos are in one repacked extent, and nowhere else.
func (f *fixture) putRepackedPhotos(count, size int) (photos map[string][]byte, extentID uint64) {
	f.changeHeader(func(header *clusterpb.Header) { header.Settings.RepackAgeMs = time.Hour.Milliseconds() })
	photos = f.putPhotos(count, size)
	photos[erasedKey] = generateBytes(1000, size)
	f.putObject(erasedKey, photos[erasedKey])
	return photos, f.repackIntoOneExtent(photos)
}

func (f *fixture) repackIntoOneExtent(photos map[string][]byte) (extentID uint64) {
	inputIDs := f.listExtentIDsOf(photos)
	f.changeHeader(func(header *clusterpb.Header) { header.Settings.RepackAgeMs = 1000 })
	f.WaitUntil(func() error {
		time.Sleep(2 * time.Second)
		extentIDs := f.listExtentIDsOf(photos)
		extentID = extentIDs[0]
		if len(extentIDs) > 1 || slices.Contains(inputIDs, extentID) {
			return fmt.Errorf("the photos are in the extents %x", extentIDs)
		}
		return nil
	})
	f.waitForNameTable(extentID)
	return extentID
}

func (f *fixture) listExtentIDsOf(photos map[string][]byte) []uint64 {
	extentIDs := map[uint64]bool{}
	for key := range photos {
		extentIDs[f.getFirstLocator(key).ExtentId] = true
	}
	return slices.Collect(maps.Keys(extentIDs))
}

// waitForNameTable waits until one other extent has blocks, and returns that.
func (f *fixture) waitForNameTable(extentID uint64) (table *clusterpb.Extent) {
	f.t.Helper()
	f.WaitUntil(func() error {
		others := slices.DeleteFunc(f.listExtents(), func(row *clusterpb.Extent) bool { return row.Id == extentID || row.BlockCount == 0 })
		if len(others) != 1 || others[0].State != clusterpb.Extent_SEALED || others[0].MeasuredMs == 0 {
			return fmt.Errorf("the other extents are %v, expected one measured name table", others)
		}
		table = others[0]
		return nil
	})
	return table
}

// attemptRecovery has the master key and every drive. It tries every envelope in any file or recovery extent on the
// first chunk of the record at locator, and searches the same bytes for erasedText.
func (f *fixture) attemptRecovery(locator *clusterpb.Locator) (isDecrypted, isNamed bool) {
	ctx, source := f.t.Context(), f.Node(0)
	recordReader := reader.New(reader.Config{Dependencies: extent.Dependencies{Source: source.Control, Table: source.Control, Drives: source.Drives}})
	defer recordReader.Close()
	record, err := recordReader.ReadRecord(ctx, format.RecordEntry{Locator: locator})
	requireError(f.t, err, nil)
	defer record.Data.Release()
	wrapped := source.Control.Map().KeyRing.Keys[0]
	clusterKey, err := f.MasterKey().UnwrapClusterKey(encryption.KeyID(wrapped.Id), wrapped.WrappedKey)
	requireError(f.t, err, nil)
	header := binary.BigEndian.AppendUint64([]byte{1}, wrapped.Id)
	examine := func(_ string, contents []byte) error {
		isNamed = isNamed || bytes.Contains(contents, []byte(erasedText))
		for _, rest := range bytes.Split(contents, header)[1:] {
			if dataKey, _, err := clusterKey.OpenEnvelope(slices.Concat(header, rest[:min(len(rest), encryption.EnvelopeOverhead-len(header))])); err == nil {
				chunk := record.Data.Bytes[:encryption.StoredChunkSize]
				_, err := dataKey.NewDecryptor(encryption.ChunkSize, 0, 1).Decrypt(nil, chunk)
				isDecrypted = isDecrypted || err == nil
			}
		}
		return nil
	}
	requireError(f.t, clustersearch.VisitFiles(f.Cluster, examine), nil)
	inventory := archive.ListInventory(ctx, source.Drives, f.ListNodeIDs(f.ListNodes()...), source.Control.Map().Header.ClusterId, 0, cluster.IndexLogExtent, cluster.CheckpointExtent)
	for _, shards := range inventory.Shards {
		requireError(f.t, archive.ScanMessages(ctx, source.Drives, shards, examine), nil)
	}
	return isDecrypted, isNamed
}

func (f *fixture) requireUnrecoverable(locator *clusterpb.Locator) {
	f.t.Helper()
	if isDecrypted, isNamed := f.attemptRecovery(locator); isDecrypted || isNamed {
		f.t.Fatalf("after the erasure, the drives yield the content: %v, and the name: %v", isDecrypted, isNamed)
	}
}

func TestErasureDestroysTheKeyAndTheNameAndRewritesNoPhoto(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		photos, extentID := f.putRepackedPhotos(99, 160_000)
		locator := f.getFirstLocator(erasedKey)
		f.deleteObject(erasedKey)
		delete(photos, erasedKey)
		if isDecrypted, isNamed := f.attemptRecovery(locator); !isDecrypted || !isNamed {
			t.Fatalf("just after the deletion, the drives yield the content: %v, and the name: %v", isDecrypted, isNamed)
		}
		var stripeCount, tableCount atomic.Int64
		f.setHook(func(_ context.Context, _ int, point fault.Point) {
			switch point {
			case repack.PointAfterStripe:
				stripeCount.Add(1)
			case repack.PointAfterNameTable:
				tableCount.Add(1)
			}
		})
		f.startErasure()
		f.waitForErasure()
		f.requireUnrecoverable(locator)
		row, err := f.Node(0).Control.GetExtent(t.Context(), extentID)
		requireError(t, err, nil)
		writtenBlocks := tableCount.Load() * int64(f.waitForNameTable(extentID).BlockCount)
		t.Logf("the erasure wrote %d blocks per drive, and the extent has %d", writtenBlocks, row.BlockCount)
		if stripeCount.Load() > 0 || 50*writtenBlocks > int64(row.BlockCount) {
			t.Errorf("the erasure rewrote %d stripes, expected none, and tables of at most 2%% of the extent", stripeCount.Load())
		}
		f.requireContents(photos)
	}, "audit_period=720h")
}

func TestNamesAreErasedWithinThePeriodAndSpaceIsStillReclaimed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		photos, extentID := f.putRepackedPhotos(19, 50_000)
		locator := f.getFirstLocator(erasedKey)
		for _, key := range []string{"photo0", erasedKey} { // The second replaces a table that is not the first.
			f.deleteObject(key)
			delete(photos, key)
			for range 12 {
				time.Sleep(5 * time.Second)
				if f.isErasureOverdue() {
					t.Fatalf("the erasure is overdue in %v", f.listRemainingLocations())
				}
			}
		}
		f.requireUnrecoverable(locator)
		for number := range 10 {
			f.deleteObject(fmt.Sprint("photo", number))
			delete(photos, fmt.Sprint("photo", number))
		}
		f.waitUntilDeleted(extentID)
		f.requireContents(photos)
		f.waitForNameTable(f.getFirstLocator("photo10").ExtentId)
		f.setHook(func(_ context.Context, _ int, point fault.Point) {
			if point == gc.PointBeforeSearch {
				t.Error("an extent has lost its name table")
			}
		})
		for key := range photos {
			f.deleteObject(key)
		}
		f.waitUntilDrivesAreEmpty()
	}, "erasure_period=60s", "audit_period=720h")
}

func TestErasureOfNamesSurvivesCrashAtEveryStep(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		photos, extentID := f.putRepackedPhotos(9, 50_000)
		locator := f.getFirstLocator(erasedKey)
		f.deleteObject(erasedKey)
		delete(photos, erasedKey)
		f.startErasure()
		for _, crashPoint := range []fault.Point{repack.PointAfterNameTable, gc.PointBeforeQuarantine, gc.PointBeforeDelete, gc.PointAfterDelete} {
			crashedNode := make(chan int, 1)
			var isUsed atomic.Bool
			f.setHook(func(_ context.Context, nodeIndex int, point fault.Point) {
				if point == crashPoint && !isUsed.Swap(true) {
					f.Crash(nodeIndex)
					crashedNode <- nodeIndex
				}
			})
			f.Start(<-crashedNode)
		}
		f.WaitUntilReady()
		f.waitForErasure()
		f.waitForNameTable(extentID)
		f.requireUnrecoverable(locator)
		f.requireContents(photos)
	}, "audit_period=720h")
}

func TestLostNameTableProvesNothing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		photos, extentID := f.putRepackedPhotos(9, 50_000)
		control := f.Node(0).Control
		table, err := cluster.ModifyExtent(t.Context(), control, f.waitForNameTable(extentID), func(current *clusterpb.Extent) bool {
			current.State = clusterpb.Extent_QUARANTINED
			return true
		})
		requireError(t, errors.Join(err, control.DeleteExtent(t.Context(), table)), nil)
		f.waitUntilDeleted(extentID)
		f.requireContents(photos)
	}, "audit_period=20s")
}

// A metadata recovery can return a deleted row. Here the test commits it again, at a later epoch.
func TestReturnedRowRestoresTheTableWithItsName(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		photos, extentID := f.putRepackedPhotos(9, 50_000)
		firstTableID := f.waitForNameTable(extentID).Id
		key := index.Key{BucketID: f.BucketID, Name: erasedKey}
		row, err := f.Node(0).Index.Get(t.Context(), key)
		requireError(t, err, nil)
		f.deleteObject(erasedKey)
		f.startErasure()
		f.waitForExtent(firstTableID, func(table *clusterpb.Extent) bool { return table.State == clusterpb.Extent_QUARANTINED })
		_, err = f.Node(0).Index.Put(t.Context(), key, f.Node(0).Control.Map().Header.Epoch, row, index.Conditions{})
		requireError(t, err, nil)
		time.Sleep(time.Minute)
		for key := range photos {
			if key != erasedKey {
				f.deleteObject(key)
			}
		}
		f.waitUntilDeleted(extentID)
		f.requireContents(map[string][]byte{erasedKey: photos[erasedKey]})
	})
}

// A copy of the index can be older than the quarantine. Here the test commits the row again before it accepts the loss.
func TestRowOfAnAcceptedLossSurvivesWithoutItsNameTable(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		photos, extentID := f.putRepackedPhotos(9, 50_000)
		firstTableID := f.waitForNameTable(extentID).Id
		key := index.Key{BucketID: f.BucketID, Name: erasedKey}
		row, err := f.Node(0).Index.Get(t.Context(), key)
		requireError(t, err, nil)
		f.deleteObject(erasedKey)
		f.startErasure()
		f.waitUntilDeleted(firstTableID)
		_, err = f.Node(0).Index.Put(t.Context(), key, f.Node(0).Control.Map().Header.Epoch, row, index.Conditions{})
		requireError(t, err, nil)

		var nodeNames []string
		for _, member := range f.Config.Nodes {
			nodeNames = append(nodeNames, member.Name)
		}
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err = client.AcceptDataLoss(t.Context(), nodeNames)
		requireError(t, err, nil)
		_, err = client.ReleaseHold(t.Context())
		requireError(t, err, nil)
		for key := range photos {
			if key != erasedKey {
				f.deleteObject(key)
			}
		}
		f.waitUntilDeleted(extentID)
		f.requireContents(map[string][]byte{erasedKey: photos[erasedKey]})
	})
}

// failIndexArchives makes every write to the log and to the checkpoints of the index fail, or ends that.
func (f *fixture) failIndexArchives(isFailing bool) {
	for _, nodeIndex := range f.ListNodes() {
		for _, filesystem := range f.Disks(nodeIndex).Drives {
			filesystem.InjectErrors(func(operation drivefs.Operation, name string) error {
				extentText, _, _ := strings.Cut(path.Base(name), ".")
				extentID, _ := strconv.ParseUint(extentText, 16, 64)
				kind := cluster.GetExtentKind(extentID)
				if isFailing && operation == drivefs.OperationWrite && (kind == cluster.IndexLogExtent || kind == cluster.CheckpointExtent) {
					return syscall.EMFILE
				}
				return nil
			})
		}
	}
}

// The log of the index stalls for longer than the quarantine, so an ordinary recovery returns a deleted row.
func TestRowOfAnOldRecoveryPointSurvivesWithoutItsNameTable(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		photos, extentID := f.putRepackedPhotos(9, 50_000)
		firstTableID := f.waitForNameTable(extentID).Id
		time.Sleep(cluster.MaxRecoveryPointAge)
		f.failIndexArchives(true)
		f.deleteObject(erasedKey)
		f.startErasure()
		f.waitUntilDeleted(firstTableID)
		time.Sleep(cluster.MaxRecoveryPointAge) // The log of control has that deletion.

		f.WipeIndexDisks(f.ListNodes()...)
		f.failIndexArchives(false)
		f.Start(f.ListNodes()...)
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err := client.Recover(t.Context())
		requireError(t, err, nil)
		f.getObject(erasedKey) // A read of its content would fill the gateway's cache.
		_, err = client.ReleaseHold(t.Context())
		requireError(t, err, nil)
		for key := range photos {
			if key != erasedKey {
				f.deleteObject(key)
			}
		}
		f.waitUntilDeleted(extentID)
		f.requireContents(map[string][]byte{erasedKey: photos[erasedKey]})
	})
}

func TestClearTextBesideEncryptedRecordsIsErasedByRewriting(t *testing.T) {
	runWithOptions(t, testcluster.Options{DrivesPerNode: 1, OmitsMasterKey: true}, func(t *testing.T, f *fixture) {
		oldContent := bytes.Repeat([]byte(erasedText), 100)
		f.putObject("old", oldContent)
		f.RotateMasterKey()
		f.WaitUntilMasterKeyActive()
		time.Sleep(time.Second)
		photos := f.putPhotos(10, 50_000)
		photos["old"] = oldContent
		f.repackIntoOneExtent(photos)
		f.deleteObject("old")
		delete(photos, "old")
		f.startErasure()
		f.waitForErasure()
		if paths := f.findErasedText(); len(paths) > 0 {
			t.Errorf("the deleted object remains in %v", paths)
		}
		f.requireContents(photos)
	}, "audit_period=720h")
}
