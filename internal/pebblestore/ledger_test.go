package pebblestore

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tristore/tristore/test/storedamage"
)

var crashSeedCount = flag.Int("crash.seed-count", 3, "number of seeds of TestCrashedStoreIsNeverTakenForCorrupt")

const testDatabasePath = "/store/" + databaseDirectory

// A writeMethod is one of the ways in which a row reaches Pebble.
type writeMethod int

const (
	writeUnsynced writeMethod = iota
	writeSynced
	writeLargeBatch // Bypasses the memtable.
	ingestDirectly
	ingestOverMemTable // Its span has unflushed rows.
	writeMethodCount
)

func makeRowKey(index int) []byte { return fmt.Appendf(nil, "z%06d", index) }

// writeRow writes the row with index, and overwrites a shared row so that compactions have work.
func writeRow(opened *testStore, index int, method writeMethod) error {
	sharedKey, key := []byte("y"), makeRowKey(index)
	if method == ingestDirectly || method == ingestOverMemTable {
		tables := opened.NewIngestion(uint64(index))
		defer tables.Discard()
		if method == ingestOverMemTable {
			tables.BeginSpan(sharedKey, []byte("z"))
		}
		tables.BeginSpan(key, makeRowKey(index+1))
		tables.Set(key, nil)
		return tables.Commit()
	}
	valueSize := map[writeMethod]int{writeUnsynced: 10_000, writeSynced: 500, writeLargeBatch: 150_000}[method]
	batch := opened.database.NewBatch()
	defer batch.Close()
	if err := errors.Join(batch.Set(key, nil, nil), batch.Set(sharedKey, slices.Repeat([]byte{1}, valueSize), nil)); err != nil {
		return err
	}
	return opened.Commit(batch, &pebble.WriteOptions{Sync: method != writeUnsynced})
}

var errMissingRow = errors.New("a row is missing")

// countRows fails if a row is missing before the last one.
func countRows(opened *testStore) (rowCount int, err error) {
	err = scanKeys(opened.Store, makeRowKey(0), func(key []byte) error {
		if expected := makeRowKey(rowCount); !slices.Equal(key, expected) {
			return fmt.Errorf("%w: found row %s, expected %s", errMissingRow, key, expected)
		}
		rowCount++
		return nil
	})
	return rowCount, err
}

// crashedDisk is what a crash leaves of a store that has acknowledged durableRowCount rows.
type crashedDisk struct {
	disk            *vfs.MemFS
	durableRowCount int
}

// An ioFault selects the operations that return EIO once a disk has failed. With nil, it never fails.
type ioFault func(errorfs.Op) bool

var ioFaults = map[string]ioFault{
	"none":  nil,
	"syncs": func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpFileSyncData },
	"reads": func(operation errorfs.Op) bool { return operation.Kind.ReadOrWrite() == errorfs.OpIsRead },
	"all":   func(errorfs.Op) bool { return true },
}

// crashRecorder copies a disk before random operations, as a power loss or a killed process would leave
// it. The disk fails after remainingWriteCount write operations other than removals.
type crashRecorder struct {
	vfs.FS
	fault               ioFault
	remainingWriteCount int
	t                   *testing.T
	mutex               sync.Mutex
	random              *rand.Rand
	current             crashedDisk
	removedPaths        []string
	crashes             []crashedDisk
}

func (r *crashRecorder) recordOperation(operation errorfs.Op) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isWrite := operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpLock
	if isWrite {
		switch r.random.IntN(24) {
		case 0, 1, 2:
			r.crashes = append(r.crashes, crashedDisk{r.copyAfterPowerLoss(), r.current.durableRowCount})
		case 3:
			r.crashes = append(r.crashes, crashedDisk{r.copyAfterKill(), r.current.durableRowCount})
		}
		if operation.Kind != errorfs.OpRemove {
			r.remainingWriteCount--
		}
	}
	if r.fault != nil && r.remainingWriteCount <= 0 && r.fault(operation) {
		return syscall.EIO
	}
	if operation.Kind == errorfs.OpRemove {
		r.removedPaths = append(r.removedPaths, operation.Path)
	}
	return nil
}

func (r *crashRecorder) copyAfterPowerLoss() *vfs.MemFS {
	retainedPercent := []int{0, 30, 70, 100}[r.random.IntN(4)]
	disk := r.current.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: retainedPercent, RNG: r.random})
	for _, removedPath := range r.removedPaths { // CrashClone undoes every unsynced removal.
		if r.random.IntN(100) < retainedPercent {
			_ = disk.Remove(removedPath) // It is absent if the removal was synced.
		}
	}
	return disk
}

// copyAfterKill keeps every write, and leaves unsynced the directory and the appends to its synced
// entries, so that a later power loss can still undo them.
func (r *crashRecorder) copyAfterKill() *vfs.MemFS {
	disk := r.current.disk.CrashClone(vfs.CrashCloneCfg{})
	syncedNames, syncedErr := disk.List(testDatabasePath)
	names, err := r.List(testDatabasePath)
	errs := []error{syncedErr, err}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(syncedNames, names)))) {
		filePath := path.Join(testDatabasePath, name)
		source, err := r.Open(filePath)
		if err != nil {
			_ = disk.Remove(filePath) // It is absent if its creation was unsynced.
			continue
		}
		contents, readErr := io.ReadAll(source)
		file, err := disk.OpenReadWrite(filePath, vfs.WriteCategoryUnspecified)
		if err == nil {
			if _, err = file.WriteAt(contents, 0); !slices.Contains(syncedNames, name) {
				errs = append(errs, file.Sync())
			}
			errs = append(errs, file.Close())
		}
		errs = append(errs, readErr, err, source.Close())
	}
	if err := errors.Join(errs...); err != nil {
		r.t.Error(err)
	}
	return disk
}

// Link and ReuseForWrite exclude CrashClone, because those of MemFS take its read lock twice.
func (r *crashRecorder) Link(oldName, newName string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.FS.Link(oldName, newName)
}

func (r *crashRecorder) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.FS.ReuseForWrite(oldName, newName, category)
}

// runStore opens the store, writes rows until it has added newRowCount or has failed, and closes it.
func (r *crashRecorder) runStore(image *storeImage, random *rand.Rand, newRowCount int) error {
	opened, err := image.open(injectErrors(r, r.recordOperation))
	if err != nil {
		return err
	}
	rowCount, err := countRows(opened)
	for index := rowCount; err == nil && index-rowCount < newRowCount; index++ {
		method := writeMethod(random.IntN(int(writeMethodCount)))
		if random.IntN(3) > 0 {
			method = []writeMethod{writeUnsynced, writeSynced}[random.IntN(2)]
		}
		if err = writeRow(opened, index, method); err == nil && method != writeUnsynced {
			r.mutex.Lock()
			r.current.durableRowCount = index + 1
			r.mutex.Unlock()
		}
	}
	return errors.Join(err, opened.failure.get(), opened.Close())
}

// A seed fixes the random choices but not the goroutine schedule.
func TestCrashedStoreIsNeverTakenForCorrupt(t *testing.T) {
	for faultName, fault := range ioFaults {
		for seed := range uint64(*crashSeedCount) {
			t.Run(fmt.Sprintf("EIO=%s/seed=%d", faultName, seed), func(t *testing.T) {
				t.Parallel()
				runCrashSequence(t, fault, seed)
			})
		}
	}
}

// runCrashSequence continues each start from a crash or the failure of the previous one, so crashes
// and I/O errors also interrupt recoveries.
func runCrashSequence(t *testing.T, fault ioFault, seed uint64) {
	const startCount = 8
	image, random := newStoreImage(t), rand.New(rand.NewPCG(seed, 0))
	image.config.Logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelError})) // It names the cause of a corruption.
	current, crashCount := crashedDisk{disk: image.disk}, 0
	for start := range uint64(startCount) {
		recorder := &crashRecorder{FS: current.disk, fault: fault, t: t, current: current, random: rand.New(rand.NewPCG(seed, start+1))}
		if fault == nil {
			image.requireNoError(recorder.runStore(image, random, random.IntN(2)*random.IntN(80)))
		} else {
			recorder.remainingWriteCount = random.IntN([]int{40, 1000}[random.IntN(2)])
			if err := recorder.runStore(image, random, math.MaxInt); !errors.Is(err, syscall.EIO) {
				t.Fatalf("start %d: error %v, expected EIO", start, err)
			}
		}
		for _, crash := range append(recorder.crashes, recorder.current) {
			opened, err := image.open(crash.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random}))
			image.requireNoError(err)
			rowCount, err := countRows(opened)
			if err = errors.Join(err, opened.Close()); err != nil || opened.id != image.storeID || rowCount < crash.durableRowCount {
				t.Fatalf("start %d: store %x has %d rows and error %v, expected store %x with at least %d rows",
					start, opened.id, rowCount, err, image.storeID, crash.durableRowCount)
			}
		}
		crashCount += len(recorder.crashes)
		if current = recorder.current; len(recorder.crashes) > 0 && (fault == nil || random.IntN(2) == 0) {
			current = recorder.crashes[random.IntN(len(recorder.crashes))]
		}
	}
	t.Logf("opened %d crashed disks", crashCount)
}

// A process is killed after it has created a marker, whose directory entry is not yet durable. Its successor
// removes the previous marker, and a power loss then keeps only that removal.
func TestPowerLossAfterAKillLeavesAMarker(t *testing.T) {
	image := newStoreImage(t)
	// openAndCopy returns the result of copyDisk just after the first operation of that kind on a marker.
	openAndCopy := func(disk *vfs.MemFS, kind errorfs.OpKind, copyDisk func(markerPath string) *vfs.MemFS) (copied *vfs.MemFS) {
		var mutex sync.Mutex
		var markerPath string
		opened, err := image.open(injectErrors(disk, func(operation errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			if markerPath != "" && copied == nil {
				copied = copyDisk(markerPath)
			} else if operation.Kind == kind && strings.HasPrefix(path.Base(operation.Path), markerPrefix) {
				markerPath = operation.Path
			}
			return nil
		}))
		image.requireNoError(err)
		image.requireNoError(opened.Close())
		return copied
	}
	killed := openAndCopy(image.disk, errorfs.OpCreate, func(string) *vfs.MemFS {
		return (&crashRecorder{FS: image.disk, t: t, current: crashedDisk{disk: image.disk}}).copyAfterKill()
	})
	crashed := openAndCopy(killed, errorfs.OpRemove, func(markerPath string) *vfs.MemFS {
		disk := killed.CrashClone(vfs.CrashCloneCfg{})
		image.requireNoError(disk.Remove(markerPath))
		return disk
	})
	opened, err := image.open(crashed)
	image.requireNoError(err)
	image.requireNoError(opened.Close())
	if opened.id != image.storeID {
		t.Errorf("the store has ID %x, expected %x", opened.id, image.storeID)
	}
}

// recordHistory writes rows in every way, and ends with two closed WALs whose flush has not begun. If
// needsRecycling, they reuse the files of earlier WALs.
func (i *storeImage) recordHistory(needsRecycling bool) {
	var flushMutex sync.RWMutex
	opened, err := i.open(errorfs.Wrap(i.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && path.Dir(operation.Path) == testDatabasePath && path.Ext(operation.Path) == ".sst" {
			flushMutex.RLock()
			defer flushMutex.RUnlock()
		}
		return nil
	})))
	i.requireNoError(err)
	rowCount := 0
	writeRows := func(methods ...writeMethod) {
		for _, method := range methods {
			i.requireNoError(writeRow(opened, rowCount, method))
			rowCount++
		}
	}
	if needsRecycling {
		writeRows(writeSynced, writeLargeBatch, writeSynced, ingestOverMemTable, writeSynced, writeSynced, writeSynced)
		i.requireNoError(opened.database.Flush())
	}
	writeRows(ingestDirectly)
	flushMutex.Lock()
	for range 2 {
		writeRows(writeSynced, writeSynced)
		_, err := opened.database.AsyncFlush()
		i.requireNoError(err)
	}
	writeRows(writeSynced)
	i.disk = i.disk.CrashClone(vfs.CrashCloneCfg{})
	flushMutex.Unlock()
	i.requireNoError(opened.Close())
}

func (i *storeImage) listFiles(pattern string) []string {
	names, err := i.disk.List(testDatabasePath)
	i.requireNoError(err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { isMatch, _ := path.Match(pattern, name); return !isMatch })
}

func (i *storeImage) requireNoMissingRow(description string, disk vfs.FS) {
	opened, err := i.open(disk)
	i.requireNoError(err)
	if _, err := countRows(opened); err != nil {
		i.t.Errorf("%s: %v", description, err)
	}
	i.requireNoError(opened.Close())
}

func TestStoreThatLostSyncedDataHasNoMissingRow(t *testing.T) {
	for _, needsRecycling := range []bool{false, true} {
		image := newStoreImage(t)
		image.recordHistory(needsRecycling)
		manifests, logs := image.listFiles("MANIFEST-*"), image.listFiles("*.log")
		for _, name := range slices.Concat(manifests[len(manifests)-1:], logs[len(logs)-3:len(logs)-1]) {
			t.Run(fmt.Sprintf("recycling=%t/%s", needsRecycling, name), func(t *testing.T) {
				image.t = t
				filePath, contents := image.readFile(name)
				_, oldestWAL := image.readFile(logs[0]) // Stands for the earlier contents of a recycled file.
				step := 1
				if path.Ext(name) == ".log" {
					step = 97
				}
				for length := 0; length < min(len(contents), 2048); length += step {
					zeroed := append(slices.Clone(contents[:length]), make([]byte, len(contents)-length)...)
					image.requireNoMissingRow(fmt.Sprint("truncated to ", length), image.cloneWithFile(filePath, contents[:length]))
					stale := append(slices.Clone(contents[:length]), oldestWAL[min(length, len(oldestWAL)):]...)
					image.requireNoMissingRow(fmt.Sprint("stale from ", length), image.cloneWithFile(filePath, stale))
					image.requireNoMissingRow(fmt.Sprint("zeroed from ", length), image.cloneWithFile(filePath, zeroed))
				}
				disk := image.cloneWithFile(filePath, nil)
				image.requireNoError(disk.Remove(filePath))
				image.requireNoMissingRow("removed", disk)
			})
		}
	}
}

func TestLossOfNewestWALLeavesNoMissingRowBeforeIngestion(t *testing.T) {
	image := newStoreImage(t)
	opened, err := image.open(image.disk)
	image.requireNoError(err)
	image.requireNoError(writeRow(opened, 0, writeSynced), writeRow(opened, 1, ingestDirectly), opened.Close())
	newestWAL, _ := image.readFile(".log")
	image.requireNoMissingRow("emptied", image.cloneWithFile(newestWAL, nil))
}

func TestLedgerRequiresExactlyTheCommitsThatHadReturned(t *testing.T) {
	// The commits a and b are concurrent, and c follows both.
	writer := ledger{commitWeight: 1}
	firstStream, a := writer.beginCommit()
	secondStream, b := writer.beginCommit()
	writer.endCommit(firstStream)
	writer.endCommit(secondStream)
	_, c := writer.beginCommit()
	operands := map[rune][]byte{'a': a, 'b': b, 'c': c}
	for survivors, expected := range map[string]error{
		"": nil, "a": nil, "b": nil, "ba": nil, "abc": nil, "c": ErrCorrupt, "ac": ErrCorrupt, "bc": ErrCorrupt, "abbc": ErrCorrupt,
	} {
		database, err := pebble.Open("", MakeOptions(Config{FS: vfs.NewMem()}))
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range survivors {
			err = errors.Join(err, database.Merge([]byte(batchLedgerKey), operands[name], nil))
		}
		_, actual := new(ledger).load(database)
		if err := errors.Join(err, database.Close()); err != nil || !errors.Is(actual, expected) {
			t.Errorf("commits %q: result %v, expected %v (database error %v)", survivors, actual, expected, err)
		}
	}
}

func TestLedgerCoversTablesThatPredateIt(t *testing.T) {
	image := newStoreImage(t)
	var olderFiles storedamage.Image
	for index := range 2 { // Two runs of a release without a ledger.
		var err error
		olderFiles, err = storedamage.Read(image.disk, testDatabasePath)
		image.requireNoError(err)
		database, err := pebble.Open(testDatabasePath, MakeOptions(Config{FS: image.disk}))
		image.requireNoError(err)
		image.requireNoError(database.DeleteRange([]byte{0}, []byte{MinKeyByte}, nil), database.Set(makeRowKey(index), nil, nil))
		image.requireNoError(database.Flush(), database.Close())
	}
	opened, err := image.open(image.disk)
	image.requireNoError(err)
	image.requireNoError(writeRow(opened, 2, writeSynced), opened.Close())
	newestWAL, contents := image.readFile(".log")
	olderFiles[path.Base(newestWAL)] = contents
	image.requireNoError(olderFiles.Write(image.disk, testDatabasePath))
	image.requireNoMissingRow("older tables with the newest WAL", image.disk)
}
