# Idle read-only drives counted as working

## Found

By a model that tested the operator's tools on real processes.

## Symptom

Three drives of an object became read-only. Health stayed `ok`, and `safe-to-stop` approved another site. The first writes after
the stop failed the three drives, and the object was unreadable.

## Cause

The periodic check and the guards' probe only read. The only periodic write, that of a store's witness, ignored its errors.

## Fix

The check and the probe also open the superblock for writing, and fail the drive on `EROFS`. It is opened again once it is writable.
An error of a witness write is treated like that of a shard write, which covers media that answer writes with `EIO`. On a node
that writes no witness, such a medium is still found only by the next write.

At first the failure was permanent if a witness or a fence met `EROFS` before the check did. A refused `open`, `mkdir` or `remove`
modifies nothing, and now permits reopening too.

## Test

`TestIdleDriveIsFailedWhileItIsReadOnly` and `TestWitnessWriteErrorFailsDriveLikeShardWriteError`.

## Cost

One `open` per drive every 2 s. A read-only drive stops serving reads within 2 s, instead of at its next write.
