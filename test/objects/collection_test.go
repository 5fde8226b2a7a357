package objects

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/maintenance/gc"
	"github.com/tristore/tristore/internal/maintenance/repack"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/timing"
)

func TestGatewayPausedUntilItsExtentIsDeletedCannotCommit(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const pausedGateway = 11
		reached, resume := f.pauseAt(object.PointBeforeCommit)
		result := make(chan error, 1)
		go func() { result <- f.putThrough(f.Node(pausedGateway).Store, "late", generateBytes(1, 100_000)) }()
		<-reached
		if f.countShardBytes() == 0 {
			t.Fatal("no shard was written before the commit")
		}
		f.Network.Isolate(f.ListNodeIDs(pausedGateway)...)
		time.Sleep(30 * time.Second)
		f.Network.Heal()
		f.waitUntilDrivesAreEmpty()
		resume()
		requireError(t, <-result, index.ErrBelowEpochFloor)
		f.requireAbsent("late")
		f.requireNoDanglingEntry()
	})
}

func TestLeaseOfSlowUploadHoldsTheCollectorBack(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		reached, resume := f.pauseAt(object.PointAfterFirstRecord)
		data, result := generateBytes(1, 2<<20), make(chan error, 1)
		go func() { result <- f.putThrough(f.store(), "slow", data) }()
		<-reached
		time.Sleep(30 * time.Second)
		resume()
		requireError(t, <-result, nil)
		f.waitUntilCollected()
		f.requireContent(1, "slow", data)
	})
}

// writeSparseExtent stores "kept" in an extent whose other records are deleted.
func (f *fixture) writeSparseExtent() (kept []byte, extentID uint64) {
	kept = generateBytes(1, 50_000)
	f.putObject("kept", kept)
	f.putObject("deleted", generateBytes(2, 500_000))
	extentID = f.getFirstLocator("kept").ExtentId
	if other := f.getFirstLocator("deleted").ExtentId; other != extentID {
		f.t.Fatalf("the objects are in extents %x and %x, expected one extent", extentID, other)
	}
	f.deleteObject("deleted")
	return kept, extentID
}

func TestCompactionReturnsSpaceAndStaleReaderResolvesTheKeyAgain(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		kept, extentID := f.writeSparseExtent()
		stale := f.getObject("kept")
		f.waitUntilDeleted(extentID)
		f.waitUntilCollected()
		if total := f.countShardBytes(); total > 3*int64(len(kept)) {
			t.Fatalf("the drives hold %d bytes for an object of %d bytes", total, len(kept))
		}
		var actual bytes.Buffer
		requireError(t, f.Node(1).Store.WriteRange(t.Context(), &actual, stale, 0, stale.Size), nil)
		if !bytes.Equal(actual.Bytes(), kept) {
			t.Fatal("the stale reader returned other bytes")
		}
		f.deleteObject("kept")
		f.waitUntilDrivesAreEmpty()
		requireError(t, f.Node(2).Store.WriteRange(t.Context(), &actual, stale, 0, stale.Size), object.ErrConflict)
	})
}

func TestOverwriteDuringRewriteWins(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		reached, resume := f.pauseAt(repack.PointBeforeRelocate)
		_, extentID := f.writeSparseExtent()
		<-reached
		replacement := generateBytes(3, 50_000)
		f.putObject("kept", replacement)
		resume()
		f.waitUntilDeleted(extentID)
		f.waitUntilCollected()
		f.requireContent(1, "kept", replacement)
	})
}

func TestSelfCopyOfStaleRowKeepsRewrittenLocators(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		kept, extentID := f.writeSparseExtent()
		stale := f.getObject("kept")
		f.waitUntilDeleted(extentID)
		_, err := f.store().ReplaceMetadata(t.Context(), stale, object.Metadata{ContentType: "image/heic"}, object.Conditions{})
		requireError(t, err, nil)
		f.requireNoDanglingEntry()
		f.requireContent(1, "kept", kept)
	})
}

func TestCollectorCutOffDuringItsScanDeletesNothing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		reached, resume := f.pauseAt(gc.PointAfterFloor)
		kept, _ := f.writeSparseExtent()
		collector := <-reached
		f.Network.Isolate(f.ListNodeIDs(collector)...)
		resume()
		time.Sleep(45 * time.Second)
		f.Network.Heal()
		f.waitUntilCollected()
		f.requireNoDanglingEntry()
		f.requireContent(1, "kept", kept)
	})
}

func TestPartsSurviveCollectionAndRepeatedCompletion(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		address, data := f.toAddress("video"), generateBytes(1, object.MinPartSize+1000)
		uploadID, err := f.store().CreateUpload(t.Context(), address, object.Upload{})
		requireError(t, err, nil)
		completion := object.Completion{Size: -1}
		for i, partData := range [][]byte{data[:object.MinPartSize], data[object.MinPartSize:], generateBytes(2, 900_000)} {
			part, err := f.store().PutPart(t.Context(), address, uploadID, i+1, newContent(partData))
			requireError(t, err, nil)
			completion.Parts = append(completion.Parts, part)
		}
		completion.Parts = completion.Parts[:2]
		f.waitUntilCollected()
		results := make(chan error)
		for gatewayIndex := range 3 {
			go func() {
				_, err := f.Node(gatewayIndex).Store.CompleteUpload(t.Context(), address, uploadID, completion)
				results <- err
			}()
		}
		for range 3 {
			requireError(t, <-results, nil)
		}
		requireError(t, f.store().AbortUpload(t.Context(), address, uploadID), object.ErrNoSuchUpload)
		f.waitUntilCollected()
		f.requireContent(1, "video", data)
	})
}

func TestAbandonedUploadIsAbortedAndReclaimed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		address := f.toAddress("video")
		uploadID, err := f.store().CreateUpload(t.Context(), address, object.Upload{})
		requireError(t, err, nil)
		_, err = f.store().PutPart(t.Context(), address, uploadID, 1, newContent(generateBytes(1, 100_000)))
		requireError(t, err, nil)
		time.Sleep(25 * time.Second)
		_, _, _, err = f.store().GetUpload(t.Context(), address, uploadID, 0, 1)
		requireError(t, err, nil)
		f.waitUntilDrivesAreEmpty()
		_, _, _, err = f.store().GetUpload(t.Context(), address, uploadID, 0, 1)
		requireError(t, err, object.ErrNoSuchUpload)
	}, "abandoned_upload_age=30s")
}

func TestExtentOfSiteOutageIsReencodedAfterTheSiteReturns(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		f.Kill(f.ListSite(2)...)
		data := generateBytes(1, 200_000)
		f.putObject("outage", data)
		time.Sleep(30 * time.Second)
		twoSite := f.getFirstLocator("outage")
		if _, lacksSite := erasure.Geometry(twoSite.Geometry).ExcludedSite(); !lacksSite {
			t.Fatalf("geometry is %v during the outage", erasure.Geometry(twoSite.Geometry))
		}
		f.Start(f.ListSite(2)...)
		f.waitUntilDeleted(twoSite.ExtentId)
		if actual := erasure.Geometry(f.getFirstLocator("outage").Geometry); actual != erasure.DefaultGeometry(12) {
			t.Fatalf("geometry is %v after the outage", actual)
		}
		f.requireContent(2, "outage", data)
	})
}

func TestAuditReportsDanglingEntryByKey(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		f.putObject("intact", generateBytes(1, 1000))
		row := &indexpb.Object{Size: 1, Etag: make([]byte, 16), Locators: []*clusterpb.Locator{{ExtentId: cluster.ExtentID(1, 1<<40), Length: 1}}}
		_, err := f.Node(0).Index.Put(t.Context(), index.Key{BucketID: f.BucketID, Name: "dangling"}, f.Node(0).Control.Map().Header.Epoch, row, index.Conditions{})
		requireError(t, err, nil)
		if report := f.audit(); report.KeyCount != 2 || report.DanglingCount != 1 || report.Dangling[0].Key != "dangling" {
			t.Fatalf("report is %+v, expected the key dangling out of 2", report)
		}
	})
}

func TestAuditRestoresWronglyQuarantinedExtent(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		data := generateBytes(1, 1000)
		f.putObject("key", data)
		f.waitUntilCollected()
		row, err := f.Node(0).Control.GetExtent(t.Context(), f.getFirstLocator("key").ExtentId)
		requireError(t, err, nil)
		_, err = cluster.ModifyExtent(t.Context(), f.Node(0).Control, row, func(row *clusterpb.Extent) bool {
			row.State, row.QuarantinedMs = clusterpb.Extent_QUARANTINED, time.Now().UnixMilli()
			return true
		})
		requireError(t, err, nil)
		time.Sleep(15 * time.Second)
		f.requireNoDanglingEntry()
		time.Sleep(time.Minute)
		f.requireContent(1, "key", data)
	}, "quarantine_period=30s", "audit_period=10s")
}

func TestDeletedBucketReleasesIncompleteUploads(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		for i := range 3 {
			address := f.toAddress(fmt.Sprint("video", i))
			uploadID, err := f.store().CreateUpload(t.Context(), address, object.Upload{})
			requireError(t, err, nil)
			_, err = f.store().PutPart(t.Context(), address, uploadID, 1, newContent(generateBytes(1, 10_000)))
			requireError(t, err, nil)
		}
		f.putObject("photo", generateBytes(2, 10))
		requireError(t, f.store().DeleteBucket(t.Context(), f.BucketID), object.ErrBucketNotEmpty)
		f.deleteObject("photo")
		requireError(t, f.store().DeleteBucket(t.Context(), f.BucketID), nil)
		requireError(t, f.putThrough(f.Node(1).Store, "photo", generateBytes(3, 10)), object.ErrNoSuchBucket)
		f.waitUntilDrivesAreEmpty()
	})
}

// corruptStripe flips a bit in every unit of the stripe of locator.
func (f *fixture) corruptStripe(locator *clusterpb.Locator) {
	time.Sleep(time.Second)
	for _, index := range f.ListNodes() {
		for slot := range 12 { // Each drive has the file of one slot.
			_ = f.Disks(index).Drives[0].FlipBit(drive.ShardFilePath(locator.ExtentId, slot), int64(locator.StripeBlock)*drive.BlockSize+500)
		}
	}
}

func TestUnrecoverableExtentsShareOneScanOfTheIndex(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		var damaged []*clusterpb.Locator
		for gatewayIndex := range 6 {
			key := fmt.Sprint("lost", gatewayIndex)
			requireError(t, f.putThrough(f.Node(gatewayIndex).Store, key, generateBytes(1, 1000)), nil)
			damaged = append(damaged, f.getFirstLocator(key))
		}
		f.waitUntilCollected()
		f.setCollectionInterval(time.Hour)
		for _, locator := range damaged {
			f.corruptStripe(locator)
			f.Node(0).Control.ReportDamage(locator.ExtentId, erasure.SlotSetOf(0))
		}
		waitForRows := func(isExpected func(*clusterpb.Extent) bool) {
			for _, locator := range damaged {
				f.WaitUntil(func() error {
					if row, err := f.Node(0).Control.GetExtent(t.Context(), locator.ExtentId); err != nil || !isExpected(row) {
						return errors.Join(fmt.Errorf("the row is %v", row), err)
					}
					return nil
				})
			}
		}
		waitForRows(func(row *clusterpb.Extent) bool { return row.Unrecoverable && row.MeasuredMs == 0 })
		var scanCount atomic.Int32
		f.setHook(func(_ context.Context, _ int, point fault.Point) {
			if point == gc.PointBeforeSearch {
				scanCount.Add(1)
			}
		})
		f.setCollectionInterval(2 * time.Second)
		waitForRows(func(row *clusterpb.Extent) bool { return row.MeasuredMs != 0 && row.State == clusterpb.Extent_SEALED })
		if actual := scanCount.Load(); actual != 1 {
			t.Errorf("%d unrecoverable extents caused %d scans, expected 1", len(damaged), actual)
		}
	}, "audit_period=1h")
}

func (f *fixture) setCollectionInterval(interval time.Duration) {
	f.changeHeader(func(header *clusterpb.Header) { header.Settings.CollectionIntervalMs = interval.Milliseconds() })
}

func TestExtentWithUndecodableStripeIsCollectedOnlyOnceUnreferenced(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		kept := generateBytes(1, 1000)
		f.putObject("kept", kept)
		f.putObject("lost", generateBytes(2, 1000))
		damaged := f.getFirstLocator("lost")
		if f.getFirstLocator("kept").ExtentId != damaged.ExtentId {
			t.Fatal("the two objects are in different extents")
		}
		f.corruptStripe(damaged)
		time.Sleep(15 * time.Second)
		f.Node(0).Control.ReportDamage(damaged.ExtentId, erasure.SlotSetOf(0))
		f.WaitUntil(func() error {
			if f.getFirstLocator("kept").ExtentId == damaged.ExtentId {
				return errors.New("the readable record is still in the damaged extent")
			}
			return nil
		})
		time.Sleep(15 * time.Second)
		if row, err := f.Node(0).Control.GetExtent(t.Context(), damaged.ExtentId); err != nil || row.State != clusterpb.Extent_SEALED {
			t.Fatalf("the referenced extent has row %v, error %v", row, err)
		}
		f.deleteObject("lost")
		f.waitUntilDeleted(damaged.ExtentId)
		f.requireContent(2, "kept", kept)
	})
}

func TestExtentThatBecomesUndecodableInQuarantineIsDeleted(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		f.putObject("key", generateBytes(1, 1000))
		locator := f.getFirstLocator("key")
		f.deleteObject("key")
		f.waitForExtent(locator.ExtentId, func(row *clusterpb.Extent) bool { return row.State == clusterpb.Extent_QUARANTINED })
		f.corruptStripe(locator)
		f.waitUntilDeleted(locator.ExtentId)
	})
}

func TestQuarantineStampedByClockInTheFutureEnds(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		f.putObject("key", generateBytes(1, 1000))
		extentID := f.getFirstLocator("key").ExtentId
		var row *clusterpb.Extent
		f.WaitUntil(func() (err error) {
			if row, err = f.Node(0).Control.GetExtent(t.Context(), extentID); err == nil && row.State == clusterpb.Extent_OPEN {
				err = errors.New("the extent is open")
			}
			return err
		})
		f.deleteObject("key")
		_, err := cluster.ModifyExtent(t.Context(), f.Node(0).Control, row, func(row *clusterpb.Extent) bool {
			row.State, row.QuarantinedMs = clusterpb.Extent_QUARANTINED, time.Now().AddDate(1, 0, 0).UnixMilli()
			return true
		})
		requireError(t, err, nil)
		f.waitUntilDeleted(extentID)
	})
}

func TestUploadInitiatedInTheFutureIsAbortedAfterItsMaximumAge(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		node, address := f.Node(0), f.toAddress("video")
		row := &indexpb.Upload{UploadId: bytes.Repeat([]byte{1}, 20), InitiatedMs: time.Now().AddDate(1, 0, 0).UnixMilli()}
		key := index.Key{BucketID: address.BucketID, Name: address.Key}
		requireError(t, node.Index.CreateUpload(t.Context(), key, node.Control.Map().Header.Epoch, row), nil)
		time.Sleep(25 * time.Second)
		_, _, err := node.Index.GetUpload(t.Context(), key, row.UploadId, 0, 1)
		requireError(t, err, nil)
		time.Sleep(25 * time.Second)
		_, _, err = node.Index.GetUpload(t.Context(), key, row.UploadId, 0, 1)
		requireError(t, err, index.ErrNoSuchUpload)
	}, "abandoned_upload_age=30s")
}

func TestDeletedBucketsLeaveTheMapOfEveryNode(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const laggingNode, deletionCount = 11, 200
		client := f.Node(0).Control
		first, err := client.CreateBucket(t.Context(), "first", "owner")
		requireError(t, err, nil)
		_, err = f.Node(laggingNode).Control.RefreshMap(t.Context())
		requireError(t, err, nil)
		f.Network.Isolate(f.ListNodeIDs(laggingNode)...)
		requireError(t, client.MarkBucketDeleted(t.Context(), first.Id), nil)
		for range deletionCount {
			bucket, err := client.CreateBucket(t.Context(), "temporary", "owner")
			requireError(t, err, nil)
			requireError(t, client.MarkBucketDeleted(t.Context(), bucket.Id), nil)
		}
		time.Sleep(5 * time.Second)
		f.Network.Heal()
		f.WaitUntil(func() error {
			for _, nodeIndex := range f.ListNodes() {
				if m := f.Node(nodeIndex).Control.Map(); m.Buckets[first.Id] != nil || m.CountBuckets() != 1 || len(m.Buckets) > deletionCount*3/4 {
					return fmt.Errorf("node %d has %d buckets, of which %d are live", nodeIndex, len(m.Buckets), m.CountBuckets())
				}
			}
			return nil
		})
	})
}

func TestNewUnrecoverableExtentIsSearchedWithoutPause(t *testing.T) {
	const scanDuration = 15 * time.Second
	runWithCluster(t, func(t *testing.T, f *fixture) {
		f.setHook(func(ctx context.Context, _ int, point fault.Point) {
			if point == gc.PointBeforeSearch {
				timing.Sleep(ctx, scanDuration)
			}
		})
		for gatewayIndex := range 2 {
			key := fmt.Sprint("lost", gatewayIndex)
			requireError(t, f.putThrough(f.Node(gatewayIndex).Store, key, generateBytes(1, 1000)), nil)
			damaged := f.getFirstLocator(key)
			f.waitForExtent(damaged.ExtentId, func(row *clusterpb.Extent) bool { return row.MeasuredMs != 0 })
			f.corruptStripe(damaged)
			f.Node(0).Control.ReportDamage(damaged.ExtentId, erasure.SlotSetOf(0))
			f.waitForExtent(damaged.ExtentId, (*clusterpb.Extent).GetUnrecoverable)
			startTime := time.Now()
			f.waitForExtent(damaged.ExtentId, func(row *clusterpb.Extent) bool { return row.MeasuredMs != 0 })
			if elapsed := time.Since(startTime); elapsed > scanDuration*5/2 {
				t.Errorf("extent %d was searched after %v of virtual time, expected a running scan and its own, of %v each", gatewayIndex, elapsed, scanDuration)
			}
		}
	}, "audit_period=1h")
}
