package index_test

import (
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// countingFS counts the I/O of table files, which the page cache hides from a benchmark's times.
type countingFS struct {
	vfs.FS
	writtenBytes, readBytes, readCount atomic.Int64
}

func (fs *countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return fs.wrapTable(name, file, err)
}

func (fs *countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	return fs.wrapTable(name, file, err)
}

func (fs *countingFS) wrapTable(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return countingFile{file, fs}, nil
}

type countingFile struct {
	vfs.File
	fs *countingFS
}

func (f countingFile) Write(data []byte) (int, error) {
	f.fs.writtenBytes.Add(int64(len(data)))
	return f.File.Write(data)
}

func (f countingFile) ReadAt(data []byte, offset int64) (int, error) {
	f.fs.readCount.Add(1)
	f.fs.readBytes.Add(int64(len(data)))
	return f.File.ReadAt(data, offset)
}
