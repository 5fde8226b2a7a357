# A drive that corrupted every block kept its slots

## Found

By a model that reviewed the fixes of the storage tier on real processes.

## Symptom

Repair rewrote its shards in place after each scrub. Health was `ok` at a margin of 4, while `verify` found them corrupt.

## Cause

Only an I/O error made a drive [read repairs back](bug-unreadable-drive-is-never-failed.md), and nothing compared the bytes.

## Fix

A corrupt block does so too, and the drive fails if the bytes differ from those written. Zeros count as absent, and
needed [another fix](bug-zeroed-drive-is-never-failed.md).

## Test

`TestDriveFailsIfARepairedBlockStaysCorrupt`.

## Cost

One more read per repair write on a drive that has had a corrupt block, until its node restarts.
