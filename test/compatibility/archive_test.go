package compatibility

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/testcluster"
)

// entry is a file or directory of a data directory, named by its absolute path in the cluster.
type entry struct {
	path        string
	isDirectory bool
	contents    []byte
	modifiedAt  time.Time // only in an archive of real processes
}

func encodeArchive(t *testing.T, entries []entry) []byte {
	var archive bytes.Buffer
	compressor, err := zstd.NewWriter(&archive, zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderConcurrency(1))
	requireNoError(t, err)
	writer := tar.NewWriter(compressor)
	for _, entry := range entries {
		header := &tar.Header{Name: strings.TrimPrefix(entry.path, "/"), Mode: 0o644, Size: int64(len(entry.contents))}
		if entry.isDirectory {
			header.Typeflag, header.Mode = tar.TypeDir, 0o755
		}
		requireNoError(t, writer.WriteHeader(header))
		_, err := writer.Write(entry.contents)
		requireNoError(t, err)
	}
	requireNoError(t, errors.Join(writer.Close(), compressor.Close()))
	return archive.Bytes()
}

func decodeArchive(t *testing.T, archive []byte) (entries []entry) {
	decompressor, err := zstd.NewReader(bytes.NewReader(archive), zstd.WithDecoderConcurrency(1))
	requireNoError(t, err)
	defer decompressor.Close()
	for reader := tar.NewReader(decompressor); ; {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return entries
		}
		requireNoError(t, err)
		contents, err := io.ReadAll(reader)
		requireNoError(t, err)
		entries = append(entries, entry{path.Join("/", header.Name), header.Typeflag == tar.TypeDir, contents, header.ModTime})
	}
}

// exportDisks returns the entries of a stopped cluster. A directory precedes its contents.
func exportDisks(t *testing.T, cluster *testcluster.Cluster) (entries []entry) {
	for index, member := range cluster.Config.Nodes {
		disks := cluster.Disks(index)
		entries = append(entries, exportIndexPath(t, disks.Index, member.IndexDirectory)...)
		for _, drive := range disks.Drives {
			entries = append(entries, exportDriveDirectory(t, drive, ".")...)
		}
	}
	return entries
}

func exportIndexPath(t *testing.T, filesystem vfs.FS, name string) []entry {
	info, err := filesystem.Stat(name)
	requireNoError(t, err)
	if !info.IsDir() {
		file, err := filesystem.Open(name)
		requireNoError(t, err)
		contents, err := io.ReadAll(file)
		requireNoError(t, errors.Join(err, file.Close()))
		return []entry{{path: name, contents: contents}}
	}
	entries := []entry{{path: name, isDirectory: true}}
	children, err := filesystem.List(name)
	requireNoError(t, err)
	slices.Sort(children)
	for _, child := range children {
		entries = append(entries, exportIndexPath(t, filesystem, path.Join(name, child))...)
	}
	return entries
}

func exportDriveDirectory(t *testing.T, drive *drivefs.Memory, directory string) (entries []entry) {
	children, err := drive.List(directory)
	requireNoError(t, err)
	for _, child := range children {
		name := path.Join(directory, child.Name)
		_, err := drive.List(name)
		exported := entry{path: path.Join(drive.Path(), name), isDirectory: !errors.Is(err, fs.ErrNotExist)}
		if exported.isDirectory {
			entries = append(append(entries, exported), exportDriveDirectory(t, drive, name)...)
			continue
		}
		file, err := drive.Open(name, drivefs.ModeReadCached)
		requireNoError(t, err)
		exported.contents = make([]byte, child.Size)
		_, err = file.ReadAt(exported.contents, 0)
		requireNoError(t, errors.Join(err, file.Close()))
		entries = append(entries, exported)
	}
	return entries
}

// importDisks writes those of entries that belong to member.
func importDisks(entries []entry, member *config.Node, disks testcluster.Disks) (err error) {
	for _, entry := range entries {
		if strings.HasPrefix(entry.path+"/", member.IndexDirectory+"/") {
			err = errors.Join(err, importIndexEntry(disks.Index, entry))
		}
		for _, drive := range disks.Drives {
			if name, found := strings.CutPrefix(entry.path, drive.Path()+"/"); found {
				err = errors.Join(err, importDriveEntry(drive, name, entry))
			}
		}
	}
	return err
}

func importIndexEntry(filesystem vfs.FS, entry entry) error {
	if entry.isDirectory {
		return filesystem.MkdirAll(entry.path, 0o755)
	}
	file, err := filesystem.Create(entry.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(entry.contents)
	return errors.Join(err, file.Close())
}

func importDriveEntry(drive drivefs.FS, name string, entry entry) error {
	if entry.isDirectory {
		return drive.MakeDirectory(name)
	}
	file, err := drive.Open(name, drivefs.ModeCreate)
	if err != nil {
		return err
	}
	return errors.Join(file.WriteAt([][]byte{entry.contents}, 0), file.Close())
}
