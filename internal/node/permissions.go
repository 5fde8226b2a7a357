package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// NonOwnerPermissions are the mode bits that no file of a node may have: the control store and the
// map cache hold every secret key. The process must use them as its umask.
const NonOwnerPermissions = 0o077

// restrictToOwner removes NonOwnerPermissions from everything below directory. The directory itself
// is usually a mount point, and keeps its mode.
func restrictToOwner(directory string) error {
	entries, err := os.ReadDir(directory)
	// The node has written nothing to a directory that it cannot read, such as lost+found.
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		info, statErr := os.Stat(path)
		err = errors.Join(err, statErr)
		if statErr == nil && info.Mode()&NonOwnerPermissions != 0 {
			err = errors.Join(err, os.Chmod(path, info.Mode()&^NonOwnerPermissions))
		}
		if entry.IsDir() {
			err = errors.Join(err, restrictToOwner(path))
		}
	}
	return err
}
