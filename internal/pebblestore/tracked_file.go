package pebblestore

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// tailBytes is how much of the synced part of a log is read again at its next sync. Every batch ends with its
	// ledger operand, so these bytes differ from a hole and from the earlier contents of a recycled WAL.
	tailBytes           = 256
	readBackBufferBytes = 32 << 10
)

// trackedFile is a file that Pebble writes sequentially, from one goroutine at a time. Each sync verifies that
// the path still leads to it.
type trackedFile struct {
	vfs.File
	fs   *trackingFS
	path string
	id   fileID
	// writtenBytes is the offset of the next write.
	writtenBytes int64
	// readBack is nil unless the file is a WAL or a MANIFEST.
	readBack *logReadBack
}

// newTrackedFile closes file if it returns an error.
func newTrackedFile(fs *trackingFS, path string, file vfs.File) (vfs.File, error) {
	info, err := fs.Stat(path)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	tracked := &trackedFile{File: file, fs: fs, path: path, id: getFileID(info)}
	if name := fs.PathBase(path); isWALName(name) || strings.HasPrefix(name, manifestPrefix) {
		reader, err := fs.Open(path)
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		tracked.readBack = &logReadBack{reader: reader, buffer: make([]byte, readBackBufferBytes)}
	}
	fs.setExpected(path, expectedFile{id: tracked.id})
	return tracked, nil
}

func (f *trackedFile) Write(data []byte) (int, error) {
	if f.readBack != nil {
		f.readBack.recordWrite(data) // vfs.File.Write may modify data.
	}
	f.writtenBytes += int64(len(data))
	return f.File.Write(data)
}

func (f *trackedFile) Sync() error     { return f.syncAndVerify(f.File.Sync) }
func (f *trackedFile) SyncData() error { return f.syncAndVerify(f.File.SyncData) }

func (f *trackedFile) syncAndVerify(syncFile func() error) error {
	if err := syncFile(); err != nil {
		return err
	}
	expected := expectedFile{f.id, f.writtenBytes}
	f.fs.setExpected(f.path, expected)
	err := f.fs.compareFile(f.path, expected)
	if err == nil && f.readBack != nil {
		err = f.readBack.verifyWrites(f.path, f.writtenBytes)
	}
	if err != nil {
		f.fs.reportFailure(f.path, err)
	}
	return nil
}

func (f *trackedFile) Close() error {
	if f.readBack == nil {
		return f.File.Close()
	}
	return errors.Join(f.File.Close(), f.readBack.reader.Close())
}

// logReadBack detects that a log was truncated or rolled back in place. Its size does not show that: the next
// write extends the file over a hole, and a recycled WAL is longer than its records. Either fault removes the
// bytes that were last written before it, so each sync reads the new bytes and the tail of the previous sync.
type logReadBack struct {
	reader vfs.File
	buffer []byte
	// tail holds the last tailBytes that were written.
	tail []byte
	// checksum covers the last byteCount bytes that were written.
	checksum  uint32
	byteCount int64
}

func (r *logReadBack) recordWrite(data []byte) {
	r.checksum = crc32.Update(r.checksum, crc32.IEEETable, data)
	r.byteCount += int64(len(data))
	r.tail = append(r.tail, data[max(len(data)-tailBytes, 0):]...)
	r.tail = append(r.tail[:0], r.tail[max(len(r.tail)-tailBytes, 0):]...)
}

func (r *logReadBack) verifyWrites(path string, endOffset int64) error {
	startOffset, hash := endOffset-r.byteCount, crc32.NewIEEE()
	if _, err := io.CopyBuffer(hash, io.NewSectionReader(r.reader, startOffset, r.byteCount), r.buffer); err != nil {
		return fmt.Errorf("read back %s: %w", path, err)
	}
	if hash.Sum32() != r.checksum {
		return fmt.Errorf("%w: bytes %d to %d of %s differ from those written", errFileChanged, startOffset, endOffset, path)
	}
	r.checksum, r.byteCount = crc32.ChecksumIEEE(r.tail), int64(len(r.tail))
	return nil
}
