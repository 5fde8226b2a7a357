# A drive directory that was briefly absent under writes stayed failed

## Found

A model that tested the storage tier on real processes.

## Symptom

Three drive directories were renamed for 3 s during PUTs. They stayed failed until the node restarted.

## Cause

A write examined the free space before it examined the directory. Its `ENOENT` was classified as a failed write, after which a
process never opens the drive again.

## Fix

An error from examining the free space, and any `ENOENT`, now count as a changed directory. Neither leaves written data in doubt.

## Test

`TestDirectoryThatWasAbsentDuringAWriteIsOpenedAgain`.

## Cost

None.
