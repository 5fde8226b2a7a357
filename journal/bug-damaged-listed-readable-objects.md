# `damaged` listed readable objects

## Found

By a model that tested drive faults on real processes.

## Symptom

At a low repair rate its own reads timed out, and it listed those objects as unreadable. After the first fix it still did so
if any slot of the group was offline, for example while a failed link hid other shards from the serving node. A later check found that it listed
every object of an extent with too few online shards without a read, although a small one may lie on a drive that remains.

## Cause

Every error of a read counted as damage.

## Fix

Every record of a suspect extent is read. Only an undecodable record counts, or one that the online drives could not decode even if all of them answered. Any other error
fails the command and names the key.

## Test

`TestDamagedFailsIfItsOwnReadsTimeOut`, `TestDamagedFailsIfAFailedLinkHidesShards`, `TestDamagedOmitsAnObjectWhoseUnitRemains`.

## Cost

One undecided key fails the whole listing. An extent with too few shards costs one read per record.
