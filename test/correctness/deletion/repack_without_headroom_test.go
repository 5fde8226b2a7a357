package deletion

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
	"golang.org/x/sync/errgroup"
)

// nearlyFullFS reports 6% of available space: less than the headroom of packing, and more than the reserve of clients.
type nearlyFullFS struct{ drivefs.FS }

func (f nearlyFullFS) Stat(directory string) (drivefs.Volume, error) {
	volume, err := f.FS.Stat(directory)
	volume.CapacityBytes, volume.AvailableBytes = 1000<<30, 60<<30
	return volume, err
}

func newFixtureWithoutHeadroom(t *testing.T) *fixture.Fixture {
	return fixture.New(t, testcluster.Options{
		Seed:     1,
		Settings: map[string]string{"extent_max_age": "6s", "epoch_interval": "1s", "collection_interval": "1s", "writer_lease": "6s", "repack_age": "1s"},
		ModifyEnvironment: func(_ int, environment *node.Environment) {
			for driveIndex, filesystem := range environment.Drives {
				environment.Drives[driveIndex] = nearlyFullFS{filesystem}
			}
		},
	})
}

// writeSparseExtent fills one extent that follows afterID in its group with objectCount objects, and deletes every second one.
func writeSparseExtent(f *fixture.Fixture, afterID uint64, objectCount, size int) (keptKeys []string, extentID uint64) {
	putObject := func(key string, size int) uint64 {
		content := object.Content{Body: fixture.Body{Reader: bytes.NewReader(make([]byte, size))}, Size: int64(size)}
		_, err := f.Node(0).Store.Put(f.T.Context(), f.ToAddress(key), content, object.Metadata{}, object.Conditions{})
		fixture.RequireNoError(f.T, err)
		return f.GetExtentID(key)
	}
	extentID = putObject("probe", 1)
	f.WaitUntil(func() error {
		previousID := extentID
		extentID = putObject("probe", 1)
		if extentID == previousID || extentID <= afterID || cluster.ExtentGroupID(extentID) != cluster.ExtentGroupID(afterID) {
			return fmt.Errorf("the gateway writes extent %#x, expected a new one after %#x in that group", extentID, afterID)
		}
		return nil
	})
	var deletedKeys []string
	for number := range objectCount {
		if key := fmt.Sprint("object", number); putObject(key, size) == extentID && number%2 == 0 {
			keptKeys = append(keptKeys, key)
		} else {
			deletedKeys = append(deletedKeys, key)
		}
	}
	f.DeleteKeys(deletedKeys)
	return keptKeys, extentID
}

func TestCompactionWithoutHeadroomWritesOneOutput(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithoutHeadroom(t)
		packableID := f.GetExtentID(f.PutObjects(0, "small", 10)[0])
		time.Sleep(25 * time.Second) // Control refuses the output of that extent in each round.
		keptKeys, inputID := writeSparseExtent(f, packableID, 30, 900_000)
		outputIDs := map[uint64]bool{}
		for _, key := range keptKeys {
			f.WaitUntil(func() error {
				if f.GetExtentID(key) == inputID {
					return fmt.Errorf("key %q is in the input", key)
				}
				return nil
			})
			outputIDs[f.GetExtentID(key)] = true
		}
		if len(outputIDs) != 1 {
			t.Errorf("the compaction of %d objects of 900 kB wrote %d extents, expected 1 with an extent_max_bytes of 1 GiB", len(keptKeys), len(outputIDs))
		}
	})
}

// The rows with the reason PACK have no blocks. They stand for the extents that accumulate while packing is paused.
func TestPausedPackingBacklogDoesNotStopCompaction(t *testing.T) {
	t.Parallel()
	for _, backlogCount := range []int{4000, 4096} {
		t.Run(fmt.Sprint("backlog_count=", backlogCount), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFixtureWithoutHeadroom(t)
				packableID := f.GetExtentID(f.PutObjects(0, "small", 10)[0])
				time.Sleep(20 * time.Second) // Control refuses the output of that extent in each round.
				lastID := addPackingBacklog(f, cluster.ExtentGroupID(packableID), backlogCount)
				keptKeys, inputID := writeSparseExtent(f, lastID, 4, 100_000)
				time.Sleep(40 * time.Second)
				if f.GetExtentID(keptKeys[0]) == inputID {
					t.Errorf("the extent {%v} was not compacted", f.GetExtentRow(inputID))
				}
			})
		})
	}
}

// addPackingBacklog returns the highest of the new extent IDs.
func addPackingBacklog(f *fixture.Fixture, groupID uint32, extentCount int) (lastID uint64) {
	client, ctx := f.Node(0).Control, f.T.Context()
	setCollectionInterval := func(interval time.Duration) {
		fixture.RequireNoError(f.T, client.ModifyHeader(ctx, func(header *clusterpb.Header) { header.Settings.CollectionIntervalMs = interval.Milliseconds() }))
	}
	setCollectionInterval(time.Hour)
	defer setCollectionInterval(2 * time.Second)
	request := cluster.AllocationRequest{WriterID: 1, Count: 1}
	for _, otherID := range client.Map().ListGroupIDs() {
		if otherID != groupID {
			request.AvoidedGroups = append(request.AvoidedGroups, otherID)
		}
	}
	extentIDs := make([]uint64, extentCount)
	var updates errgroup.Group
	updates.SetLimit(256)
	for position := range extentIDs {
		updates.Go(func() error {
			rows, err := client.AllocateExtents(ctx, request)
			if err != nil {
				return err
			}
			extentIDs[position] = rows[0].Id
			row, err := client.SealExtent(ctx, cluster.Seal{ExtentID: rows[0].Id})
			if err != nil {
				return err
			}
			_, err = cluster.ModifyExtent(ctx, client, row, func(row *clusterpb.Extent) bool {
				row.RepackReason, row.RecordBytes, row.MeasuredMs = clusterpb.RepackReason_PACK, 100<<20, time.Now().UnixMilli()
				return true
			})
			return err
		})
	}
	fixture.RequireNoError(f.T, updates.Wait())
	for _, extentID := range extentIDs {
		lastID = max(lastID, extentID)
	}
	return lastID
}
