package objects

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
	"github.com/tristore/tristore/internal/maintenance/repack"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/rpc"
)

// putPhotos writes each object in a stripe of its own, and returns the contents by key.
func (f *fixture) putPhotos(count, size int) map[string][]byte {
	photos := map[string][]byte{}
	for i := range count {
		key := fmt.Sprint("photo", i)
		photos[key] = generateBytes(uint64(i), size)
		f.putObject(key, photos[key])
	}
	return photos
}

func (f *fixture) requireContents(expected map[string][]byte) {
	f.t.Helper()
	f.requireNoDanglingEntry()
	for key, data := range expected {
		f.requireContent(1, key, data)
	}
}

func (f *fixture) changeHeader(modify func(*clusterpb.Header)) {
	requireError(f.t, f.Node(0).Control.ChangeMap(f.t.Context(), func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		header := m.Header.CloneVT()
		modify(header)
		return &clusterpb.MapUpdate{Header: header}, nil
	}), nil)
}

func (f *fixture) requireExtent(key string, expectedID uint64) {
	f.t.Helper()
	if actualID := f.getFirstLocator(key).ExtentId; actualID != expectedID {
		f.t.Fatalf("key %q is in extent %x, expected %x", key, actualID, expectedID)
	}
}

func TestRepackingRemovesPaddingOnceAndNotBeforeItsAge(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const count, size = 100, 10_000
		photos := f.putPhotos(count, size)
		inputID := f.getFirstLocator("photo0").ExtentId
		time.Sleep(25 * time.Second)
		f.requireExtent("photo0", inputID)
		f.WaitUntil(func() error {
			if ratio := float64(f.countShardBytes()) / (count * size); ratio > 2.1 {
				return fmt.Errorf("the drives hold %.2f bytes per byte", ratio)
			}
			return nil
		})
		outputID := f.getFirstLocator("photo0").ExtentId
		time.Sleep(45 * time.Second)
		f.requireExtent("photo0", outputID)
		f.requireContents(photos)
	}, "repack_age=15s")
}

func TestRepackingMergesConsecutiveRecords(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		address, data := f.toAddress("slow"), generateBytes(1, 5<<20)
		uploadID, err := f.store().CreateUpload(t.Context(), address, object.Upload{})
		requireError(t, err, nil)
		pieces := slices.Collect(slices.Chunk(data, 100_001))
		parts := make([]*indexpb.PartVersion, len(pieces))
		for i, piece := range slices.Backward(pieces) { // The order on the drives is not that of the object.
			_, err = f.store().PutPart(t.Context(), address, uploadID, i+1, newContent(piece))
			requireError(t, err, nil)
		}
		// The index, unlike the gateway, accepts parts as small as the records of a slow upload.
		client, key := f.Node(0).Index, index.Key{BucketID: f.BucketID, Name: "slow"}
		keys, _, err := client.ScanReferences(t.Context(), nil, 1)
		requireError(t, err, nil)
		storedID := keys[0].Uploads[0].UploadId
		_, partRows, err := client.GetUpload(t.Context(), key, storedID, 0, len(parts))
		requireError(t, err, nil)
		completed := &indexpb.Object{Size: uint64(len(data)), Etag: make([]byte, 16)}
		for i, row := range partRows {
			completed.Parts = append(completed.Parts, &indexpb.ObjectPart{Number: row.Number, Size: row.Size, Envelope: row.Envelope})
			parts[i] = &indexpb.PartVersion{Number: row.Number, VersionId: row.VersionId}
		}
		_, err = client.CompleteUpload(t.Context(), key, f.Node(0).Control.Map().Header.Epoch, storedID, completed, parts, index.Conditions{})
		requireError(t, err, nil)
		f.WaitUntil(func() error {
			row, err := client.Get(t.Context(), key)
			if len(row.GetLocators()) != 2 {
				return errors.Join(fmt.Errorf("the object has %d records, expected 2", len(row.GetLocators())), err)
			}
			return nil
		})
		f.requireContent(1, "slow", data)
	}, "repack_age=5s")
}

func TestRepackingSurvivesCrashAtEveryStep(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		photos := f.putPhotos(10, 10_000)
		inputID := f.getFirstLocator("photo0").ExtentId
		for _, crashPoint := range repack.FaultPoints {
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
		f.waitUntilDeleted(inputID)
		f.requireContents(photos)
		for key := range photos {
			f.deleteObject(key)
		}
		f.waitUntilDrivesAreEmpty()
	}, "repack_age=1s")
}

// The damaged block keeps a valid trailer, as after a fault in the writer's memory, or loses it, as after one in the drive.
func TestDamagedOutputIsNeverReferenced(t *testing.T) {
	geometry := erasure.DefaultGeometry(12)
	for _, slot := range []int{geometry.DataSlot(1), slices.Max(slices.Collect(geometry.ParitySlots().All()))} {
		for _, hasValidTrailer := range []bool{false, true} {
			t.Run(fmt.Sprintf("slot=%d,trailer=%v", slot, hasValidTrailer), func(t *testing.T) {
				runWithCluster(t, func(t *testing.T, f *fixture) {
					reached, resume := f.pauseAt(repack.PointAfterSeal)
					photos := f.putPhotos(10, 10_000)
					inputID := f.getFirstLocator("photo0").ExtentId
					<-reached
					output := f.findNewOutput()
					f.damageBlock(drive.LocateShard(f.Node(0).Control.Map(), output.Id, slot), 1, hasValidTrailer)
					resume()
					f.waitUntilDeleted(inputID)
					if f.getFirstLocator("photo0").ExtentId == output.Id {
						t.Fatal("the index refers to the damaged output")
					}
					f.requireContents(photos)
				}, "repack_age=1s")
			})
		}
	}
}

func (f *fixture) damageBlock(shard drive.Shard, block uint32, hasValidTrailer bool) {
	if !hasValidTrailer {
		for _, nodeIndex := range f.ListNodes() { // Only one drive has the file.
			_ = f.Disks(nodeIndex).Drives[0].FlipBit(drive.ShardFilePath(shard.ExtentID, shard.Slot), int64(block)*drive.BlockSize+500)
		}
		return
	}
	contents, err := f.Node(0).Drives.Read(f.t.Context(), drive.ClassRepair, shard, block, 1)
	requireError(f.t, err, nil)
	contents.Bytes[500] ^= 1
	drive.WriteTrailers(contents.Bytes, shard.ExtentID, shard.Slot, block)
	requireError(f.t, f.Node(0).Drives.WriteRepair(f.t.Context(), drive.ClassRepair, shard, block, rpc.Payload{Buffer: contents, Bytes: contents.Bytes}), nil)
}

// I4: the collector has deleted the output by the time the repacker continues.
func TestRepackerPausedUntilItsOutputIsDeletedCannotRelocate(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		reached, resume := f.pauseAt(repack.PointBeforeRelocate)
		photos := f.putPhotos(10, 10_000)
		inputID := f.getFirstLocator("photo0").ExtentId
		repacker := <-reached
		f.changeHeader(func(header *clusterpb.Header) { header.Settings.RepackAgeMs = time.Hour.Milliseconds() })
		f.Network.Isolate(f.ListNodeIDs(repacker)...)
		time.Sleep(time.Minute)
		f.Network.Heal()
		f.WaitUntilReady()
		resume()
		time.Sleep(10 * time.Second)
		f.requireExtent("photo0", inputID)
		f.requireContents(photos)
	}, "repack_age=1s")
}

// The header changes while the repacker waits for control or for the index, after its check of the cached map.
func TestRepackerSendsNoRelocationAfterAChangeOfTheHeader(t *testing.T) {
	for name, change := range map[string]func(*clusterpb.Header){
		"deletions are suspended": func(header *clusterpb.Header) { header.DeletionsSuspendedReason = "test" },
		"an erasure is requested": func(header *clusterpb.Header) { header.ErasureRequestedMs = time.Now().UnixMilli() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				reached, resume := f.pauseAt(repack.PointBeforeRelocate)
				f.putPhotos(10, 10_000)
				repacker := <-reached
				outputID := f.findNewOutput().Id
				f.Network.Isolate(f.ListNodeIDs(repacker)...)
				resume()
				time.Sleep(time.Second)
				requireError(t, f.Node((repacker+1)%len(f.ListNodes())).Control.ModifyHeader(t.Context(), change), nil)
				f.Network.Heal()
				for range 100 {
					time.Sleep(100 * time.Millisecond)
					if f.getFirstLocator("photo0").ExtentId == outputID {
						t.Fatal("the index refers to the output that preceded the change")
					}
				}
			}, "repack_age=1s")
		})
	}
}

func TestRepackingPausesWithoutSiteAndWhileDeletionsAreSuspended(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		var outputCount atomic.Int32
		f.setHook(func(_ context.Context, _ int, point fault.Point) {
			if point == repack.PointAfterAllocate {
				outputCount.Add(1)
			}
		})
		photos := f.putPhotos(10, 10_000)
		inputID := f.getFirstLocator("photo0").ExtentId
		f.Kill(f.ListSite(2)...)
		time.Sleep(40 * time.Second)
		f.changeHeader(func(header *clusterpb.Header) { header.DeletionsSuspendedReason = "test" })
		f.Start(f.ListSite(2)...)
		time.Sleep(20 * time.Second)
		if count := outputCount.Load(); count > 0 {
			t.Fatalf("%d outputs were allocated, expected none", count)
		}
		f.changeHeader(func(header *clusterpb.Header) { header.DeletionsSuspendedReason = "" })
		f.waitUntilDeleted(inputID)
		f.requireContents(photos)
	}, "repack_age=1s")
}

func TestExtentMeasuredByEarlierReleaseIsRepacked(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		photos := f.putPhotos(10, 10_000)
		f.waitUntilCollected()
		row, err := f.Node(0).Control.GetExtent(t.Context(), f.getFirstLocator("photo0").ExtentId)
		requireError(t, err, nil)
		_, err = cluster.ModifyExtent(t.Context(), f.Node(0).Control, row, func(row *clusterpb.Extent) bool {
			row.RepackReason = clusterpb.RepackReason_UNASSESSED
			return true
		})
		requireError(t, err, nil)
		f.changeHeader(func(header *clusterpb.Header) { header.Settings.RepackAgeMs = 1 })
		f.waitUntilDeleted(row.Id)
		f.requireContents(photos)
	}, "audit_period=720h")
}

func TestOutputThatLacksSlotIsNeverReferenced(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		reached, resume := f.pauseAt(repack.PointAfterSeal)
		photos := f.putPhotos(10, 10_000)
		inputID := f.getFirstLocator("photo0").ExtentId
		<-reached
		output, err := cluster.ModifyExtent(t.Context(), f.Node(0).Control, f.findNewOutput(), func(row *clusterpb.Extent) bool {
			row.SetMissingSlots(erasure.SlotSetOf(3))
			return true
		})
		requireError(t, err, nil)
		resume()
		f.waitUntilDeleted(inputID)
		if f.getFirstLocator("photo0").ExtentId == output.Id {
			t.Fatal("the index refers to the incomplete output")
		}
		f.requireContents(photos)
	}, "repack_age=1s")
}

// findNewOutput returns the only extent with data that the collector has not measured.
func (f *fixture) findNewOutput() *clusterpb.Extent {
	rows := f.listExtents()
	return rows[slices.IndexFunc(rows, func(row *clusterpb.Extent) bool { return row.BlockCount > 0 && row.MeasuredMs == 0 })]
}
