package control

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	incarnationFileName = "incarnation"
	incarnationFormat   = "tristore incarnation v1 %016x %08x\n"
)

func computeIncarnationChecksum(incarnation uint64) uint32 {
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%016x", incarnation))
}

// readIncarnation returns the incarnation recorded in directory, or zero if there is none.
func readIncarnation(fileSystem vfs.FS, directory string) (uint64, error) {
	path := fileSystem.PathJoin(directory, incarnationFileName)
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, fmt.Errorf("open %s: %w", path, err)
	}
	defer file.Close()
	var incarnation uint64
	var checksum uint32
	if _, err := fmt.Fscanf(io.LimitReader(file, 1024), incarnationFormat, &incarnation, &checksum); err != nil {
		return 0, fmt.Errorf("parse %s (delete it to rejoin the running cluster): %w", path, err)
	}
	if expected := computeIncarnationChecksum(incarnation); checksum != expected {
		return 0, fmt.Errorf("parse %s (delete it to rejoin the running cluster): checksum %08x, expected %08x", path, checksum, expected)
	}
	return incarnation, nil
}

// writeIncarnation records incarnation in directory, atomically and durably.
func writeIncarnation(fileSystem vfs.FS, directory string, incarnation uint64) error {
	path := fileSystem.PathJoin(directory, incarnationFileName)
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return fmt.Errorf("create %s: %w", directory, err)
	}
	file, err := fileSystem.Create(path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("create %s.tmp: %w", path, err)
	}
	_, err = fmt.Fprintf(file, incarnationFormat, incarnation, computeIncarnationChecksum(incarnation))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("write %s.tmp: %w", path, err)
	}
	if err := fileSystem.Rename(path+".tmp", path); err != nil {
		return fmt.Errorf("rename to %s: %w", path, err)
	}
	for _, parent := range []string{directory, fileSystem.PathDir(directory)} {
		handle, err := fileSystem.OpenDir(parent)
		if err == nil {
			err = errors.Join(handle.Sync(), handle.Close())
		}
		if err != nil {
			return fmt.Errorf("sync %s: %w", parent, err)
		}
	}
	return nil
}
