package aged

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/pebblestore"
)

// A store of 100 billion objects in four cells.
const targetStoreBytes, targetTableCount = 3.6e12, 112_000

// measureStore times the purge of one store: once with tableCount tables of one row, and once after the deletion
// of 1% of rowCount rows in large tables.
func measureStore(ctx context.Context, directory string, tableCount, rowCount int) error {
	const rowsPerLargeTable = 200_000
	duration, _, err := purgeStore(ctx, directory, tableCount, 1)
	if err != nil {
		return err
	}
	log.Printf("purge of %d small tables: %.1f s; %.0f s for %d", tableCount, duration.Seconds(), duration.Seconds()*targetTableCount/float64(tableCount), targetTableCount)
	duration, byteCount, err := purgeStore(ctx, directory, max(1, rowCount/rowsPerLargeTable), rowsPerLargeTable)
	if err == nil {
		rate := float64(byteCount) / duration.Seconds()
		log.Printf("purge of %.0f MB: %.1f s, %.0f MB/s; %.1f h for 3.6 TB", float64(byteCount)/1e6, duration.Seconds(), rate/1e6, targetStoreBytes/rate/3600)
	}
	return err
}

func formatRowKey(number int) []byte {
	return fmt.Appendf(nil, "o2024/%012d/%016x.jpg", number, uint64(number)*0x9e3779b97f4a7c15)
}

func purgeStore(ctx context.Context, directory string, tableCount, rowsPerTable int) (duration time.Duration, byteCount int64, err error) {
	directory = filepath.Join(directory, "store")
	// A store that was opened with its tables has them in its MANIFEST, as after years.
	err = withStore(directory, func(store *pebblestore.Store) error {
		return ingestTables(ctx, store, directory, tableCount, rowsPerTable)
	})
	if err != nil {
		return 0, 0, err
	}
	err = withStore(directory, func(store *pebblestore.Store) (err error) {
		deletions := store.Database().NewBatch()
		// Deletions in the small tables would merge them.
		for number := 0; number < tableCount*rowsPerTable && rowsPerTable > 1 && err == nil; number += 100 {
			err = deletions.Delete(formatRowKey(number), nil)
		}
		if err := errors.Join(err, store.Commit(deletions, pebble.NoSync)); err != nil {
			return err
		}
		byteCount = sumTableBytes(directory)
		startTime := time.Now()
		err = store.Purge(ctx)
		duration = time.Since(startTime)
		return err
	})
	return duration, byteCount, errors.Join(err, os.RemoveAll(directory))
}

func withStore(directory string, use func(*pebblestore.Store) error) error {
	store, err := pebblestore.Open(pebblestore.Config{
		FS: vfs.Default, Directory: directory, CacheBytes: 128 << 20, MemTableBytes: 32 << 20, Logger: slog.New(slog.DiscardHandler),
	}, func(*pebblestore.Store) error { return nil })
	if err != nil {
		return err
	}
	return errors.Join(use(store), store.Close())
}

func ingestTables(ctx context.Context, store *pebblestore.Store, directory string, tableCount, rowsPerTable int) error {
	var paths []string
	for tableIndex := range tableCount {
		paths = append(paths, filepath.Join(directory, fmt.Sprintf("%d.ingested", tableIndex)))
		if err := writeTable(store.Database(), paths[tableIndex], tableIndex*rowsPerTable, rowsPerTable); err != nil {
			return err
		}
	}
	for chunk := range slices.Chunk(paths, 500) {
		if err := store.Database().Ingest(ctx, chunk); err != nil {
			return err
		}
	}
	return nil
}

func writeTable(database *pebble.DB, path string, firstNumber, rowCount int) error {
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: database.TableFormat()})
	source, row := rand.NewChaCha8([32]byte{byte(firstNumber)}), make([]byte, 120)
	for number := firstNumber; number < firstNumber+rowCount && err == nil; number++ {
		_, _ = source.Read(row) // ChaCha8 never fails.
		err = writer.Set(formatRowKey(number), row)
	}
	return errors.Join(err, writer.Close())
}
