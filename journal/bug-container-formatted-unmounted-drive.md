# A container formatted the mount point of an unmounted drive

## Found

By a model that tested the operator's tools on real processes, with bind mounts in a mount namespace. Docker itself was not run.

## Symptom

A node started while the host had not mounted a data drive and the index drive. It created a drive and both stores on the host's
system disk, and health was `ok`.

## Cause

A mount point was a directory on another device than its parent. In a container, that is true of every volume.

## Fix

The node also reads `/proc/self/mountinfo`. A subdirectory of a filesystem whose root is not mounted in the node's namespace is no
mount point. Formatted directories open as before, and correct the map. The first version missed paths with spaces, which that file has in octal.

A container without `/proc`, or one that also mounts the root of the host's system disk, still takes the bare directory for a mount point.

## Test

`TestContainerVolumeOfPlainDirectoryIsNoMountPoint`, `TestContainerVolumeWithSpaceInItsPathIsNoMountPoint`.

## Cost

One read of the mount table per attempt to open a directory. A container that passes a subdirectory, at a path where the map has a removed
drive, needs another path for its next empty drive.
