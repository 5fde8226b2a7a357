# A rollback in a provisionally sealed extent waited for the scrub

## Found

By a model that read the [fix for changed shard files](bug-write-to-changed-shard-file.md).

## Symptom

A drive was restored from a copy that lacked the last stripes of such an extent. Its slot counted as complete until the next scrub.

## Cause

The preallocated space of the copy hid the loss from the comparison of lengths. The inventory read the last block only of files with a new
final seal, and of exactly the sealed length.

## Fix

Every inventory reads the last block of a provisional seal in each complete slot.

## Test

`TestRollbackInProvisionalSealIsFoundByTheInventory`.

## Cost

One block read per such file and inventory, until the final seal.
