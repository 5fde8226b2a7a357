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
	clusterIDFileName = "incarnation"
	clusterIDFormat   = "tristore incarnation v1 %016x %08x\n"
)

func computeClusterIDChecksum(clusterID uint64) uint32 {
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%016x", clusterID))
}

// readClusterID returns the cluster ID recorded in directory, or zero if there is none.
func readClusterID(fileSystem vfs.FS, directory string) (uint64, error) {
	path := fileSystem.PathJoin(directory, clusterIDFileName)
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, fmt.Errorf("open %s: %w", path, err)
	}
	defer file.Close()
	var clusterID uint64
	var checksum uint32
	if _, err := fmt.Fscanf(io.LimitReader(file, 1024), clusterIDFormat, &clusterID, &checksum); err != nil {
		return 0, fmt.Errorf("parse %s (delete it to rejoin the running cluster): %w", path, err)
	}
	if expected := computeClusterIDChecksum(clusterID); checksum != expected {
		return 0, fmt.Errorf("parse %s (delete it to rejoin the running cluster): checksum %08x, expected %08x", path, checksum, expected)
	}
	return clusterID, nil
}

// writeClusterID records clusterID in directory, atomically and durably.
func writeClusterID(fileSystem vfs.FS, directory string, clusterID uint64) error {
	path := fileSystem.PathJoin(directory, clusterIDFileName)
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return fmt.Errorf("create %s: %w", directory, err)
	}
	file, err := fileSystem.Create(path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("create %s.tmp: %w", path, err)
	}
	_, err = fmt.Fprintf(file, clusterIDFormat, clusterID, computeClusterIDChecksum(clusterID))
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
