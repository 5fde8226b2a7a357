package pebblestore

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// storeImage is a closed store with a table for each of its keys but the last, which is in the WAL.
type storeImage struct {
	t       *testing.T
	config  Config
	disk    *vfs.MemFS
	storeID uint64
	keys    []string
}

func newStoreImage(t *testing.T) *storeImage {
	image := &storeImage{t: t, disk: vfs.NewCrashableMem(), keys: []string{"first", "second", "third"}}
	image.config = Config{Directory: "/store", CacheBytes: 1 << 20, MemTableBytes: 256 << 10}
	for _, key := range image.keys {
		opened, err := image.open(image.disk) // Flushes and deletes the previous WAL.
		image.requireNoError(err)
		image.storeID = opened.id
		image.requireNoError(opened.setRow([]byte(key), nil), opened.Close())
	}
	return image
}

func (i *storeImage) requireNoError(errs ...error) {
	i.t.Helper()
	if err := errors.Join(errs...); err != nil {
		i.t.Fatal(err)
	}
}

func (i *storeImage) open(disk vfs.FS) (*testStore, error) {
	config := i.config
	config.FS = disk
	return openTestStore(config)
}

// readFile returns the last file of the database whose name contains part.
func (i *storeImage) readFile(part string) (path string, contents []byte) {
	names, err := i.disk.List("/store/database")
	i.requireNoError(err)
	path = "/store/database/" + slices.Max(slices.DeleteFunc(names, func(name string) bool {
		return !strings.Contains(name, part) || strings.HasPrefix(name, markerPrefix)
	}))
	file, err := i.disk.Open(path)
	i.requireNoError(err)
	contents, err = io.ReadAll(file)
	i.requireNoError(err, file.Close())
	return path, contents
}

// cloneWithFile returns a copy of the disk in which path has contents.
func (i *storeImage) cloneWithFile(path string, contents []byte) vfs.FS {
	disk := i.disk.CrashClone(vfs.CrashCloneCfg{})
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	i.requireNoError(err)
	_, err = file.Write(slices.Clone(contents))
	i.requireNoError(err, file.Close())
	return disk
}

// readKeys opens the store on disk, lets Pebble read the statistics of every table, and scans it.
func (i *storeImage) readKeys(disk vfs.FS) (storeID uint64, keys []string, err error) {
	opened, err := i.open(disk)
	if err != nil {
		return 0, nil, err
	}
	opened.waitForTableStatistics()
	err = scanKeys(opened.Store, []byte("a"), func(key []byte) error {
		keys = append(keys, string(key))
		return nil
	})
	return opened.id, keys, errors.Join(err, opened.failure.get(), opened.Close())
}

func TestStoreWithInvertedBitIsCompleteOrReplaced(t *testing.T) {
	for part, step := range map[string]int{"MANIFEST-": 1, "OPTIONS-": 17, ".sst": 7} {
		t.Run(part, func(t *testing.T) {
			image := newStoreImage(t)
			path, contents := image.readFile(part)
			for offset := 0; offset < len(contents); offset += step {
				damaged := slices.Clone(contents)
				damaged[offset] ^= 1 << (offset % 8)
				disk := image.cloneWithFile(path, damaged)
				storeID, keys, err := image.readKeys(disk)
				if err != nil { // The node opens a failed store again.
					storeID, keys, err = image.readKeys(disk)
				}
				if err != nil || storeID == image.storeID && !slices.Equal(keys, image.keys) {
					t.Errorf("offset %d: the store has keys %q and error %v, expected keys %q or a new identity", offset, keys, err, image.keys)
				}
			}
		})
	}
}

// encodeRecords returns a log in the format of a MANIFEST, with one record of each size.
func encodeRecords(t *testing.T, sizes ...int) []byte {
	var encoded bytes.Buffer
	writer := record.NewWriter(&encoded)
	for _, size := range sizes {
		if _, err := writer.WriteRecord(slices.Repeat([]byte{1}, size)); err != nil {
			t.Fatal(err)
		}
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	return encoded.Bytes()
}

func TestStoreSurvivesInterruptedAppendToManifest(t *testing.T) {
	const sectorSize = 512 // The smallest unit that a power loss can leave unwritten.
	image := newStoreImage(t)
	path, contents := image.readFile("MANIFEST-")
	complete := append(slices.Clone(contents), encodeRecords(t, 3*sectorSize)...)
	var variants [][]byte
	for length := len(contents); length < len(complete); length += 97 {
		variants = append(variants, complete[:length])
	}
	for start := 0; start < len(complete); start += sectorSize {
		if start+sectorSize > len(contents) {
			variant := slices.Clone(complete)
			clear(variant[max(start, len(contents)):min(start+sectorSize, len(complete))])
			variants = append(variants, variant)
		}
	}
	for index, variant := range variants {
		if storeID, keys, err := image.readKeys(image.cloneWithFile(path, variant)); err != nil || storeID != image.storeID || !slices.Equal(keys, image.keys) {
			t.Errorf("variant %d: store %x has keys %q and error %v, expected store %x with keys %q", index, storeID, keys, err, image.storeID, image.keys)
		}
	}
}

func TestLockedStoreWithDamagedManifestIsNotMovedAside(t *testing.T) {
	image := newStoreImage(t)
	path, contents := image.readFile("MANIFEST-")
	contents[len(contents)/2] ^= 1
	disk := image.cloneWithFile(path, contents)
	lock, err := pebble.LockDirectory("/store/database", disk)
	image.requireNoError(err)
	defer lock.Close()
	if _, err := image.open(disk); err == nil || errors.Is(err, ErrCorrupt) {
		t.Errorf("error %v, expected that of the lock", err)
	}
	_, err = disk.Stat(path)
	image.requireNoError(err)
}
