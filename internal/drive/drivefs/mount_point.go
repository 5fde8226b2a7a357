package drivefs

import (
	"cmp"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// IsMountPoint implements FS.
func (o OS) IsMountPoint() bool {
	path, linkErr := filepath.EvalSymlinks(string(o))
	path, absoluteErr := filepath.Abs(path)
	var self, parent unix.Stat_t
	if cmp.Or(linkErr, absoluteErr, unix.Stat(path, &self), unix.Stat(path+"/..", &parent)) != nil || self.Dev == parent.Dev {
		return false
	}
	mounts, _ := procfs.GetMounts() // Without /proc, the device numbers are the only evidence.
	return !isPlainHostDirectory(mounts, path)
}

// isPlainHostDirectory reports whether the mount at path is a subdirectory of a filesystem whose root is
// mounted only outside this namespace. That is how a container sees the bare mount point of an unmounted drive.
func isPlainHostDirectory(mounts []*procfs.MountInfo, path string) bool {
	// The mount table has these characters in octal.
	path = strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`).Replace(path)
	for _, mount := range slices.Backward(mounts) { // A later mount covers an earlier one.
		if mount.MountPoint == path {
			return !slices.ContainsFunc(mounts, func(other *procfs.MountInfo) bool {
				isRoot := other.Root == "/" || other.Root == other.SuperOptions["subvol"]
				return isRoot && other.MajorMinorVer == mount.MajorMinorVer
			})
		}
	}
	return false
}
