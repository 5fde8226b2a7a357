// Package storedamage copies index directories, and damages any subset of their files. Both fault
// harnesses use it, on in-memory and on real filesystems.
package storedamage

import (
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Image holds the contents of the files under a directory, by relative path.
type Image map[string][]byte

// Read copies the files under directory. It skips those that a running node removes meanwhile.
func Read(filesystem vfs.FS, directory string) (Image, error) {
	image := make(Image)
	return image, image.readEntry(filesystem, directory, "")
}

func (image Image) readEntry(filesystem vfs.FS, directory, name string) (err error) {
	defer func() {
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	}()
	fullPath := path.Join(directory, name)
	info, err := filesystem.Stat(fullPath)
	if err != nil {
		return err
	}
	if info.IsDir() {
		children, err := filesystem.List(fullPath)
		for _, child := range children {
			err = errors.Join(err, image.readEntry(filesystem, directory, path.Join(name, child)))
		}
		return err
	}
	file, err := filesystem.Open(fullPath)
	if err != nil {
		return err
	}
	image[name], err = io.ReadAll(file)
	return errors.Join(err, file.Close())
}

// Write durably replaces the contents of directory by the image.
func (image Image) Write(filesystem vfs.FS, directory string) error {
	if err := errors.Join(filesystem.RemoveAll(directory), filesystem.MkdirAll(directory, 0o700)); err != nil {
		return err
	}
	parents := make(map[string]bool)
	for name, contents := range image {
		fullPath := path.Join(directory, name)
		if err := writeFile(filesystem, fullPath, contents); err != nil {
			return err
		}
		for parent := path.Dir(fullPath); !parents[parent]; parent = path.Dir(parent) {
			parents[parent] = true
		}
	}
	for parent := range parents {
		handle, err := filesystem.OpenDir(parent)
		if err != nil {
			return err
		}
		if err := errors.Join(handle.Sync(), handle.Close()); err != nil {
			return err
		}
	}
	return nil
}

func writeFile(filesystem vfs.FS, fullPath string, contents []byte) error {
	if err := filesystem.MkdirAll(path.Dir(fullPath), 0o700); err != nil {
		return err
	}
	file, err := filesystem.Create(fullPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(slices.Clone(contents)) // A vfs.File may modify its argument.
	return errors.Join(err, file.Sync(), file.Close())
}
