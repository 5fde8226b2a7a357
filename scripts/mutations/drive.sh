check_mutation 'shard file sync' internal/drive/file_writer.go \
  'err := w.file.Sync(); err != nil' 'err := error(nil); err != nil' ./internal/drive
check_mutation 'synced writes' internal/drive/drivefs/os.go \
  'unix.O_DSYNC | unix.O_CREAT' 'unix.O_CREAT' ./internal/drive/drivefs
check_mutation 'pinned drive directory' internal/drive/pinned_filesystem.go \
  'mode == drivefs.ModeWrite || mode == drivefs.ModeCreate' 'false' ./internal/drive -run MountedOver
check_mutation 'mount point of a removed drive' internal/drive/directory.go \
  'known.MountPoint' 'known.State != clusterpb.Drive_REMOVED' ./internal/drive -run RemovedDrive
