package drive

import (
	"fmt"

	"github.com/tristore/tristore/internal/drive/drivefs"
)

// pinnedFS refuses to modify a directory that no longer holds the drive that was opened there. Files are
// addressed by path, so between two periodic checks a fence would otherwise overwrite the superblock of
// a drive that was mounted over this one, and a deletion would remove that drive's shard file.
type pinnedFS struct {
	drivefs.FS
	identity identity
	// root distinguishes the drive from a copy of it.
	root drivefs.Volume
}

// checkDirectory returns an error unless the path still leads to the opened drive.
func (p pinnedFS) checkDirectory() error {
	root, err := p.Stat(".")
	if err == nil {
		err = checkIdentity(p.FS, p.identity)
	}
	if err == nil && (root.DeviceID != p.root.DeviceID || root.Inode != p.root.Inode) {
		err = fmt.Errorf("directory %s was replaced by a copy of drive %016x", p.Path(), p.identity.driveID)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errDirectoryChanged, err)
	}
	return nil
}

func (p pinnedFS) Open(name string, mode drivefs.Mode) (drivefs.File, error) {
	if mode == drivefs.ModeWrite || mode == drivefs.ModeCreate {
		if err := p.checkDirectory(); err != nil {
			return nil, err
		}
	}
	return p.FS.Open(name, mode)
}

func (p pinnedFS) MakeDirectory(name string) error {
	if err := p.checkDirectory(); err != nil {
		return err
	}
	return p.FS.MakeDirectory(name)
}

func (p pinnedFS) Remove(name string) error {
	if err := p.checkDirectory(); err != nil {
		return err
	}
	return p.FS.Remove(name)
}
