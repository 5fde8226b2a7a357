package drive

import (
	"errors"
	"fmt"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/drive/drivefs"
)

// WriteRootFile overwrites a file in the root of a drive that need not be open. It refuses the directory
// unless that holds a drive of nodeID in the cluster clusterID.
func WriteRootFile(filesystem drivefs.FS, clusterID uint64, nodeID uint32, name string, contents []byte) error {
	loaded, _, err := loadSuperblock(filesystem)
	if err != nil {
		return err
	}
	if loaded.clusterID != clusterID || loaded.nodeID != nodeID {
		return fmt.Errorf("directory %s holds no drive of node %d in cluster %016x", filesystem.Path(), nodeID, clusterID)
	}
	return overwriteFile(filesystem, name, contents)
}

// ReadRootFile returns a file in the root of a drive, with its padding.
func ReadRootFile(filesystem drivefs.FS, name string) ([]byte, error) {
	return readWholeFile(filesystem, name)
}

func readWholeFile(filesystem drivefs.FS, name string) ([]byte, error) {
	file, err := filesystem.Open(name, drivefs.ModeReadCached)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	contents := make([]byte, size)
	byteCount, readErr := file.ReadAt(contents, 0)
	return contents[:byteCount], errors.Join(err, readErr)
}

// overwriteFile durably writes contents, padded to whole blocks, at the start of a file in the drive's root.
func overwriteFile(filesystem drivefs.FS, name string, contents []byte) error {
	blocks := buffer.Get((len(contents) + BlockSize - 1) / BlockSize * BlockSize)
	defer blocks.Release()
	clear(blocks.Bytes[copy(blocks.Bytes, contents):])
	file, err := filesystem.Open(name, drivefs.ModeCreate)
	if err != nil {
		return err
	}
	previousSize, err := file.Size()
	err = errors.Join(err, file.WriteAt([][]byte{blocks.Bytes}, 0), file.Sync())
	if err == nil && previousSize == 0 {
		err = filesystem.SyncDirectory(".")
	}
	if err == nil {
		_, err = file.Stat()
	}
	return errors.Join(err, file.Close())
}
