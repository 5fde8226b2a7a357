package drivefs

import (
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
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
