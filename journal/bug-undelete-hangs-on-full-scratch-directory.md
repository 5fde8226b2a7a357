# `undelete` never ended when its scratch directory was full

## Found

By a model that reviewed the code and then ran the case on a small tmpfs.

## Symptom

The command printed `no space left on device` about 100 times per second, and did not exit. A node that sorts the log for `recover` ran the same code.

## Cause

The scratch database was a plain Pebble database. Pebble repeats a failed flush without a limit, and commits wait for it.

## Fix

The scratch database is a `pebblestore.Store`, which fails at the first I/O error. Each scan of it checks for that failure.

## Test

`TestHistoryFailsIfItsScratchDirectoryIsFull`.

## Cost

The scratch database also writes an unsynced write-ahead log. The effect on the duration of a large recovery was not measured.
