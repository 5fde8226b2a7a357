# A drive that returned only zeros kept its slots

## Found

By a model that read the [fix for corrupting drives](bug-corrupting-drive-is-never-failed.md).

## Symptom

Repair rewrote the shards in place after each scrub, and counted them as complete.

## Cause

A block of zeros counts as absent, so it did not make the drive read its repairs back.

## Fix

A drive reads back every repair write that starts inside its file, and fails if the bytes differ. Treating zeros like a corrupt block
was rejected on paper: preallocated space is zero too, so nearly every drive would read back all its rebuilds.

## Test

`TestDriveFailsIfARepairedBlockStaysZero`.

## Cost

One more read per repair in place. A rebuild on a new drive appends, and reads nothing back.
