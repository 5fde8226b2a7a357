package drive

import (
	"errors"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/drive/drivefs"
)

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
