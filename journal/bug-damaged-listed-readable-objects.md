# `damaged` listed readable objects

## Found

By a model that tested drive faults on real processes.

## Symptom

At a low repair rate its own reads timed out, and it listed those objects as unreadable.

## Cause

Every error of a read counted as damage.

## Fix

Only an undecodable record counts, or one that needs drives that are offline. Any other error fails the command and names the key.

## Test

`TestDamagedFailsIfItsOwnReadsTimeOut`

## Cost

One undecided key fails the whole listing.
