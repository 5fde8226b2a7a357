package drivefs

import (
	"testing"

	"github.com/prometheus/procfs"
)

func TestContainerVolumeOfPlainDirectoryIsNoMountPoint(t *testing.T) {
	const path = "/mnt/drive1"
	type mounts = []*procfs.MountInfo
	drive := &procfs.MountInfo{MajorMinorVer: "8:16", Root: "/", MountPoint: path}
	bare := &procfs.MountInfo{MajorMinorVer: "8:1", Root: path, MountPoint: path}
	subvolume := map[string]string{"subvol": "/@"}
	for name, test := range map[string]struct {
		mounts   mounts
		expected bool
	}{
		"mounted drive":                {mounts{drive}, false},
		"unmounted drive":              {mounts{{MajorMinorVer: "0:50", Root: "/", MountPoint: "/"}, bare}, true},
		"drive that was mounted later": {mounts{bare, drive}, false},
		"bind mount on the host":       {mounts{{MajorMinorVer: "8:1", Root: "/", MountPoint: "/disk"}, bare}, false},
		"btrfs subvolume":              {mounts{{Root: "/@", MountPoint: path, SuperOptions: subvolume}}, false},
		"directory in a subvolume":     {mounts{{Root: "/@" + path, MountPoint: path, SuperOptions: subvolume}}, true},
		"no mount table":               {nil, false},
	} {
		if actual := isPlainHostDirectory(test.mounts, path); actual != test.expected {
			t.Errorf("%s: isPlainHostDirectory is %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestContainerVolumeWithSpaceInItsPathIsNoMountPoint(t *testing.T) {
	mounts := []*procfs.MountInfo{{MajorMinorVer: "8:1", Root: `/mnt/drive\0401`, MountPoint: `/mnt/drive\0401`}}
	if !isPlainHostDirectory(mounts, "/mnt/drive 1") {
		t.Error("isPlainHostDirectory is false, expected true")
	}
}

func TestOnlyRootOfFilesystemIsMountPoint(t *testing.T) {
	for path, expected := range map[string]bool{"/dev": true, t.TempDir(): false, t.TempDir() + "/missing": false} {
		if actual := OS(path).IsMountPoint(); actual != expected {
			t.Errorf("IsMountPoint of %s is %t, expected %t", path, actual, expected)
		}
	}
}
