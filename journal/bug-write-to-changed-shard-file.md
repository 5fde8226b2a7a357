# Drives acknowledged writes to deleted and rolled-back shard files

## Found

A model that tested the storage tier on real processes found the deleted and the rolled-back file. The model that fixed them found
the cases of rebuilds and fences by reading.

## Symptom

After the shard files of two drives were deleted, a PUT got 200 with 10 of 12 files, and a site plus a drive then destroyed the
object. After three drives were restored from copies, the writer extended their files with zeros. The margin was reported as 4,
and one site's outage made an object unreadable. A rebuild whose file was deleted midway was recorded as complete.

## Cause

A successful sync was taken as proof that a restart would find the blocks. It proves that only while the path names the open file.
Nothing checked that a file still had its earlier blocks, and a later write restored the length and the last block, which are all
that the inventory examines.

## Fix

The drive compares path, inode and size before each write and after its sync. A changed modification time makes it read its last
block. Appends and rebuilds name the last block that they know to be synced, and the drive reads that block after it opens the
file. The writer marks a refusing slot as missing, and no longer counts it for uncommitted uploads. The block travels in
`block_count`, which 0.3.0 ignores in a write, so it needs no cluster version.

Superblock, witness and quarantine files get the check of the path too. A repeated fence compares both superblock copies before it
answers. The inventory reads the last block of each file once after its seal, for a rollback that no append follows.

Rejected without a build: refusing every append after a gap, because units arrive out of order.

A copy of the same size that overwrites the file in place, entirely during one write, is not detected. Like bit rot, it is left to
reads and the scrub.

## Test

`TestAppendDetectsChangedShardFile` (12 cases), `TestRebuildIntoDeletedFileIsNotRecorded`,
`TestRebuildIsNotRecordedIfItsFileIsDeletedBetweenTimeSlices`, `TestRollbackBeforeTheSealIsFoundAfterIt`, and
`internal/drive/file_check_test.go`.

## Cost

Four `stat` calls per batch of writes. One block read when a file is opened again, as after 10 s without a write, and one per
shard file after its seal. The effect on throughput was not measured.
