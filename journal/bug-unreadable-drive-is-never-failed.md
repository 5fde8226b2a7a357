# A drive whose reads all failed kept its slots

## Found

A model that tested the storage tier on real processes, with a FUSE filesystem.

## Symptom

Every read of a shard file on one drive gave `EIO`. Repair rewrote the shards in place after each scrub, and health was `ok` at a
margin of 4.

## Cause

A read error counts as one corrupt block, because a write remaps a bad sector. Nothing checked that the write had helped.

## Fix

After a read error, the drive reads back every repair write, and fails if that gives an error too.

## Test

`TestDriveFailsOnlyIfARepairedBlockStaysUnreadable`.

## Cost

One more read per repair write on such a drive, until its node restarts.
