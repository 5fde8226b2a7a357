package drivefs

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tristore/tristore/internal/buffer"
)

func isFirstPageCached(t *testing.T, path string) bool {
	file, err := os.Open(path)
	requireSuccess(t, err)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	requireSuccess(t, err)
	var residency byte
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), 1, uintptr(unsafe.Pointer(&residency))); errno != 0 {
		t.Fatal(errno)
	}
	requireSuccess(t, unix.Munmap(mapping), file.Close())
	return residency&1 != 0
}

func TestReadOfMediumWithoutDirectIOEvictsCachedPages(t *testing.T) {
	filesystem := OS(t.TempDir())
	file, err := filesystem.open("shard", ModeCreate, 0)
	requireSuccess(t, err)
	write := func() { requireSuccess(t, file.WriteAt([][]byte{makePage(1)}, 0), file.Sync()) }
	write()
	requireSuccess(t, unix.Fadvise(file.(*osFile).descriptor, 0, 0, unix.FADV_DONTNEED))
	if isFirstPageCached(t, filesystem.resolve("shard")) {
		t.Skip("the filesystem of $TMPDIR cannot evict pages, as on tmpfs")
	}
	write()
	requireSuccess(t, file.Close())
	for _, mode := range []Mode{ModeReadCached, ModeRead} {
		file, err := filesystem.open("shard", mode, 0)
		requireSuccess(t, err)
		if actual, expected := isFirstPageCached(t, filesystem.resolve("shard")), mode == ModeReadCached; actual != expected {
			t.Errorf("after an open in mode %d, the page is cached: %t, expected %t", mode, actual, expected)
		}
		requireSuccess(t, file.Close())
	}
}

func TestBlockCountsAreInUnitsOfFragmentSize(t *testing.T) {
	if actual := getBlockSize(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096}); actual != 4096 {
		t.Errorf("block size %d, expected 4096", actual)
	}
}

func TestWritableFilesAreOpenedForSyncedWrites(t *testing.T) {
	filesystem := OS(t.TempDir())
	for _, mode := range []Mode{ModeCreate, ModeWrite} {
		for _, flag := range []int{directFlag, 0} {
			file, err := filesystem.open("shard", mode, flag)
			requireSuccess(t, err)
			flags, err := unix.FcntlInt(uintptr(file.(*osFile).descriptor), unix.F_GETFL, 0)
			requireSuccess(t, err, file.Close())
			if flags&unix.O_DSYNC == 0 {
				t.Errorf("mode %d has flags %#x, expected O_DSYNC", mode, flags)
			}
		}
	}
}

func TestConcurrentTransfersReceiveTheirOwnResults(t *testing.T) {
	filesystem := OS(t.TempDir())
	var transfers sync.WaitGroup
	for _, pageCount := range []int{1, 2, 3, 5, 8, 13, 21, maxWriteParts + 1} {
		transfers.Go(func() {
			for round := range 4 {
				if err := writeAndCompare(filesystem, strconv.Itoa(pageCount), pageCount, byte(pageCount+round), false); err != nil {
					t.Errorf("%d pages, round %d: %v", pageCount, round, err)
				}
			}
		})
	}
	transfers.Wait()
}

func TestBlockingWriteStoresAllPartsAndReportsErrors(t *testing.T) {
	filesystem := OS(t.TempDir())
	requireSuccess(t, writeAndCompare(filesystem, "shard", maxWriteParts+1, 1, true))
	file, err := filesystem.Open("shard", ModeRead)
	requireSuccess(t, err)
	defer file.Close()
	file.SetBlockingWrites(true)
	if err := file.WriteAt([][]byte{makePage(2)}, 0); !errors.Is(err, unix.EBADF) {
		t.Errorf("write to a read-only file: error %v, expected EBADF", err)
	}
}

func writeAndCompare(filesystem FS, name string, pageCount int, value byte, isBlocking bool) error {
	writer, err := filesystem.Open(name, ModeCreate)
	if err != nil {
		return err
	}
	writer.SetBlockingWrites(isBlocking)
	aligned := buffer.Get(Alignment).Bytes
	copy(aligned, makePage(value))
	parts := slices.Repeat([][]byte{aligned}, pageCount)
	if err := errors.Join(writer.WriteAt(parts, 0), writer.Close()); err != nil {
		return err
	}
	reader, err := filesystem.Open(name, ModeRead)
	if err != nil {
		return err
	}
	actual := buffer.Get((pageCount + 1) * Alignment).Bytes
	byteCount, err := reader.ReadAt(actual, 0)
	if err == nil && !bytes.Equal(actual[:byteCount], bytes.Join(parts, nil)) {
		err = errors.New("read other bytes than were written")
	}
	return errors.Join(err, reader.Close())
}

func TestTransferReportsErrorsOfSubmissionAndOfCompletion(t *testing.T) {
	sealed, err := unix.MemfdCreate("sealed", unix.MFD_ALLOW_SEALING)
	requireSuccess(t, err)
	defer unix.Close(sealed)
	_, err = unix.FcntlInt(uintptr(sealed), unix.F_ADD_SEALS, unix.F_SEAL_WRITE)
	requireSuccess(t, err)
	for descriptor, expected := range map[int]error{-1: unix.EBADF, sealed: unix.EPERM} {
		if _, err := transferVector(aioWriteVector, descriptor, [][]byte{makePage(1)}, 0); !errors.Is(err, expected) {
			t.Errorf("descriptor %d: error %v, expected %v", descriptor, err, expected)
		}
	}
}
