package drive

import "github.com/tristore/tristore/internal/drive/drivefs"

// pinnedFS refuses to modify a directory that no longer holds the drive that was opened there. Files are
// addressed by path, so between two periodic checks a fence would otherwise overwrite the superblock of
// a drive that was mounted over this one, and a deletion would remove that drive's shard file.
type pinnedFS struct {
	drivefs.FS
	// checkDirectory is that of the drive.
	checkDirectory func() error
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
