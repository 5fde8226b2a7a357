# A store acknowledged writes to files that a restart would not find

## Found
By a model that tested disk faults on real processes.

## Symptom
The WALs of four running voters were deleted, one at a time. Health stayed `ok`, and PUTs succeeded with five durable copies of nine.
After the loss of one more store and a restart, the index was unavailable, and `recover` lost an acknowledged PUT.

## Cause
A successful `fdatasync` was taken for proof. It also succeeds on a file that is unlinked, renamed over, truncated, rolled back or hidden by a mount.
Only the inode of `LOCK` was checked, once a second. Open tables stay readable too, so their loss showed only at the next start.

## Fix
`pebblestore.trackingFS` records the inode and the synced size of every WAL, MANIFEST, table and marker, in index and control stores alike.

- After each sync, and before its acknowledgment, the path must lead to that inode.
- A WAL or MANIFEST is also read back, from 256 bytes before the end of its previous sync. A size check cannot replace that: the next write
  extends a truncated file over a hole, and a recycled WAL has a constant size. Modification times were rejected because they race with the store's own writes.
- Every second, up to 1,024 of the files are checked in turn.

A mismatch fails the store, and the next open decides whether it is corrupt, so an identical copy of a file costs no data.
For a WAL the store first flushes its memtables, which still hold every acknowledged row. The first version lost those rows if all WALs were deleted:
the flush tried to recycle a deleted one, and failed the store too early. It now creates one.

## Test
`internal/pebblestore/changed_files_test.go`, on real files. `TestStoreWithChangedWALAcknowledgesNothingAndKeepsItsRows`,
`TestStoreWithChangedManifestAcknowledgesNoIngestion`, `TestStoreInMovedDirectoryAcknowledgesNothing` and `TestIdleStoreFailsWhenItsFilesChange` fail without the fix.

## Cost
One `stat` and one read from the page cache for each log sync, and at most 1,024 `stat` calls a second; the time was not measured.
Bytes that are overwritten in place, in a table or before the tail of a log, are still found only by their checksums, when they are read.
