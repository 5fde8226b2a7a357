package pebblestore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/test/filesearch"
)

const erasedText = "ERASED-TEXT"

func commitChange(opened *testStore, change func(*pebble.Batch) error) error {
	batch := opened.database.NewBatch()
	return errors.Join(change(batch), opened.Commit(batch, pebble.Sync), batch.Close())
}

// writeErasedRows deletes, overwrites and replaces rows with erasedText, between rows that stay.
func (i *storeImage) writeErasedRows(opened *testStore, random *rand.Rand) (keptRowCount int) {
	keptRowCount = 5 + random.IntN(40)
	for index := range keptRowCount {
		key := fmt.Appendf(nil, "%c%s%d", "a~"[random.IntN(2)], erasedText, index)
		end := []byte(string(key) + "\x00")
		i.requireNoError(opened.setRow(key, []byte(erasedText)), opened.setRow(makeRowKey(index), []byte(strings.Repeat(erasedText, 300))))
		if random.IntN(4) == 0 {
			i.requireNoError(opened.database.Flush())
		}
		switch random.IntN(3) {
		case 0:
			i.requireNoError(commitChange(opened, func(batch *pebble.Batch) error { return batch.Delete(key, nil) }))
		case 1:
			i.requireNoError(commitChange(opened, func(batch *pebble.Batch) error { return batch.DeleteRange(key, end, nil) }))
		default:
			tables := opened.NewIngestion(1)
			tables.BeginSpan(key, end)
			i.requireNoError(tables.Commit())
		}
		i.requireNoError(writeRow(opened, index, writeMethod(random.IntN(int(writeMethodCount)))))
	}
	return keptRowCount
}

func (i *storeImage) findErasedText(disk vfs.FS) []string {
	paths, err := filesearch.FindText(disk, i.config.Directory, erasedText)
	i.requireNoError(err)
	return paths
}

func TestPurgeLeavesNoDeletedKeyOrValueInAnyFile(t *testing.T) {
	for seed := range uint64(12) {
		synctest.Test(t, func(t *testing.T) {
			image := newStoreImage(t)
			opened, err := image.open(image.disk)
			image.requireNoError(err)
			defer opened.Close()
			expectedCount := image.writeErasedRows(opened, rand.New(rand.NewPCG(seed, 0)))
			synctest.Wait()
			if len(image.findErasedText(image.disk)) == 0 {
				t.Fatalf("seed %d: no file has the text before the purge", seed)
			}
			image.requireNoError(opened.Purge(t.Context()))
			afterPowerLoss := image.disk.CrashClone(vfs.CrashCloneCfg{})
			if paths := image.findErasedText(afterPowerLoss); len(paths) > 0 {
				t.Errorf("seed %d: the text remains in %v", seed, paths)
			}
			reopened, err := image.open(afterPowerLoss)
			image.requireNoError(err)
			actualCount, err := countRows(reopened)
			image.requireNoError(err, reopened.Close())
			if actualCount != expectedCount {
				t.Errorf("seed %d: the store has %d rows, expected %d", seed, actualCount, expectedCount)
			}
		})
	}
}

// The table goes directly to the last level, and has too few tombstones for a compaction of Pebble's own.
func TestPurgeRewritesTableOfLastLevelWithTombstone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		image := newStoreImage(t)
		opened, err := image.open(image.disk)
		image.requireNoError(err)
		defer opened.Close()
		tables := opened.NewIngestion(1)
		tables.BeginSpan([]byte("y"+erasedText), []byte("~"))
		for index := range 1000 {
			tables.Set(makeRowKey(index), nil)
		}
		image.requireNoError(tables.Commit(), opened.Purge(t.Context()))
		synctest.Wait()
		if paths := image.findErasedText(image.disk); len(paths) > 0 {
			t.Errorf("the text remains in %v", paths)
		}
	})
}

func TestPurgeWaitsForIteratorThatKeepsReplacedTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		image := newStoreImage(t)
		opened, err := image.open(image.disk)
		image.requireNoError(err)
		defer opened.Close()
		image.requireNoError(opened.setRow([]byte("a"), []byte(erasedText)), opened.database.Flush())
		iterator, err := opened.database.NewIter(nil)
		image.requireNoError(err, opened.setRow([]byte("a"), nil))
		time.AfterFunc(time.Second, func() { _ = iterator.Close() })
		defer time.Sleep(2 * time.Second)
		image.requireNoError(opened.Purge(t.Context()))
		synctest.Wait()
		if paths := image.findErasedText(image.disk); len(paths) > 0 {
			t.Errorf("the text remains in %v", paths)
		}
	})
}
