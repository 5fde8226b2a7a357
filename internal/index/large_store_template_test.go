package index_test

import (
	"context"
	"errors"
	"fmt"
	"hash/crc64"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/pebblestore"
	"github.com/tristore/tristore/internal/replication"
)

// The template is a Pebble database of object rows, whose tables nine stores share through hard links.
// Each past date has 0.5% of the entries, which are ingested in order. The current date has the other
// 15%, which are written in random order, so that the upper levels fill as they do in service.
const (
	pastDateCount     = 170
	entryShareDivisor = 200
)

// formatDate returns the date with the given index; the current date has the index pastDateCount.
func formatDate(dateIndex int) string {
	return time.Date(2027, 1, 8+dateIndex-pastDateCount, 0, 0, 0, 0, time.UTC).Format("2006/01/02")
}

// listTemplateNames returns the first count names that the template holds for a past date.
func listTemplateNames(dateIndex, count int) []string {
	names, nextName := make([]string, count), makePhotoNames(uint64(dateIndex), formatDate(dateIndex))
	for i := range names {
		names[i] = nextName()
	}
	return names
}

var versionTable = crc64.MakeTable(crc64.ECMA)

func computeTemplateVersion(name string) uint64 { return crc64.Checksum([]byte(name), versionTable) }

func encodeTemplateRow(name string) (key, row []byte) {
	object := makePhotoObject()
	object.VersionId = computeTemplateVersion(name)
	return rangestate.MakeObjectKey(indexkey.Encode(bucketID, name)), indexpb.EncodeRow(object)
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func makeOfflineOptions() *pebble.Options {
	options := pebblestore.MakeOptions(replication.MakeDatabaseConfig(replication.Config{}))
	options.Logger = silentLogger{pebble.DefaultLogger}
	options.EnsureDefaults()
	return options
}

func openOffline(b *testing.B, directory string) *pebble.DB {
	database, err := pebble.Open(directory, makeOfflineOptions())
	check(b, err)
	return database
}

// openTemplate builds the template unless directory exists.
func openTemplate(b *testing.B, directory string, entryCount int) *pebble.DB {
	if _, err := os.Stat(directory); errors.Is(err, os.ErrNotExist) {
		incompleteDirectory := directory + ".incomplete"
		check(b, os.RemoveAll(incompleteDirectory))
		database, pastCount := openOffline(b, incompleteDirectory), entryCount/entryShareDivisor
		ingestPastDates(b, database, incompleteDirectory, pastCount)
		writeCurrentDate(b, database, entryCount-pastDateCount*pastCount)
		fmt.Println(database.Metrics()) // A benchmark's log would truncate it.
		check(b, database.Close())
		check(b, os.Rename(incompleteDirectory, directory))
	}
	return openOffline(b, directory)
}

func ingestPastDates(b *testing.B, database *pebble.DB, directory string, countPerDate int) {
	const tableEntryCount = 200_000 // About the size of a table of the lowest level.
	var workers sync.WaitGroup
	var startedCount atomic.Int64
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for dateIndex := int(startedCount.Add(1)) - 1; dateIndex < pastDateCount; dateIndex = int(startedCount.Add(1)) - 1 {
				names := listTemplateNames(dateIndex, countPerDate)
				slices.Sort(names)
				for chunk := range slices.Chunk(names, tableEntryCount) {
					if err := ingestRows(database, filepath.Join(directory, fmt.Sprint("date", dateIndex)), chunk); err != nil {
						b.Error(err)
						return
					}
				}
			}
		})
	}
	if workers.Wait(); b.Failed() {
		b.FailNow()
	}
}

func ingestRows(database *pebble.DB, path string, sortedNames []string) error {
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), makeOfflineOptions().MakeWriterOptions(6, database.TableFormat()))
	for _, name := range sortedNames {
		err = errors.Join(err, writer.Set(encodeTemplateRow(name)))
	}
	if err := errors.Join(err, writer.Close()); err != nil {
		return err
	}
	return database.Ingest(context.Background(), []string{path})
}

func writeCurrentDate(b *testing.B, database *pebble.DB, count int) {
	const batchLength, maxSublevelCount = 10_000, 8
	nextName := makePhotoNames(pastDateCount, formatDate(pastDateCount))
	for ; count > 0; count -= batchLength {
		batch := database.NewBatch()
		for range min(count, batchLength) {
			key, row := encodeTemplateRow(nextName())
			check(b, batch.Set(key, row, nil))
		}
		check(b, errors.Join(batch.Commit(pebble.NoSync), batch.Close()))
		for database.Metrics().Levels[0].Sublevels > maxSublevelCount {
			time.Sleep(10 * time.Millisecond)
		}
	}
	check(b, database.Flush())
	for database.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(time.Second)
	}
}

// addTemplateRows gives the closed store in storeDirectory the rows of template, whose tables it links.
func addTemplateRows(b *testing.B, template *pebble.DB, storeDirectory string) {
	directory := filepath.Join(storeDirectory, "database")
	combinedDirectory := directory + ".combined"
	check(b, template.Checkpoint(combinedDirectory))
	original, combined := openOffline(b, directory), openOffline(b, combinedDirectory)
	iterator, err := original.NewIter(nil)
	check(b, err)
	for valid := iterator.First(); valid; valid = iterator.Next() {
		check(b, combined.Set(iterator.Key(), iterator.Value(), pebble.NoSync))
	}
	check(b, errors.Join(iterator.Close(), original.Close(), combined.Close(), os.RemoveAll(directory), os.Rename(combinedDirectory, directory)))
}
