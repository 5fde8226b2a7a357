# An open extent that had lost all its drives was sealed as empty

## Found

By a model that tested the reassignment of groups with removed drives on real processes.

## Symptom

After `remove --accept-data-loss` of every drive of an open extent, its objects got 500, but health was `ok` and `damaged` listed nothing.
If the extent held the change log, no checkpoint closed the gap, and a later `recover` lost 50 of 60 keys.

## Cause

Once such a group could be reassigned, the sealer found no header and recorded zero blocks. Nothing distinguished that from an extent that was never written.

## Fix

If lost slots may have held an acknowledged first stripe, the seal also marks the row unrecoverable. The existing paths then apply: `damaged` and the
collector search the index, and retention requests checkpoints. Only a reference in the index raises `DATA_UNRECOVERABLE`.

## Test

`TestLostOpenExtentIsReportedUntilItsObjectsAreReplaced`, `TestLogExtentThatWasLostBeforeItsSealRequestsCheckpoints`,
`TestEmptySealMayBeLostOnlyBeyondASiteAndOneDrive`.

## Cost

An unused extent on the same drives looks the same, so it costs a search of the index or new checkpoints, with `STRIPES_UNDECODABLE` until then.
The search waits for the collectable epoch, and so for the other open extents, up to `extent_max_age`.
The mark needs cluster version 5. Before that, only an audit finds the objects.
