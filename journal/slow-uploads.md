# Slow uploads and garbage collection

## Problem

An upload's lease held the cluster's collectable epoch at the epoch of its first extent, so one slow upload stopped all collection.
`TestSlowUploadHoldsBackOnlyItsOwnExtent` waited ten virtual minutes, 300 epochs, for another extent's deletion in vain.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Skip the leased extents, and collect newer ones | That raises floors above the upload's epoch, and its commit fails. |
| Floors with exceptions, or a floor per extent | Unbounded state in each range, copied at every split. |
| Commit the records so far as hidden parts | Needs a new kind of row, and its expiry after a crash. |
| Write the old records again | The bytes written grow with the square of the upload's duration. |
| Control moves the upload's sealed extents to the current epoch | Chosen. The index does not change, and an upload under ten epochs old costs nothing. |

## Why it is safe

I4 needs two facts: a commit carries at most the epoch of each of its extents' rows, and an extent is quarantined only with a proof
under floors above its row's epoch. A renewal only raises the row's epoch, and the gateway uses the new one after control has stored it.
The quarantine is a compare-and-swap that requires the epoch of the proof, and control renews no quarantined extent. Both orders of
that race are tests in `test/objects/slow_upload_test.go`, and `scripts/check-mutations` removes each of the two checks.

The epoch is final before the first attempt of the commit, so a mutation keeps one identity (I7).

## A renewal between the listing and the measurement

`TestRenewalVoidsProofOfPausedCollector` failed in 6 of 68 runs. The collector lists extents at or below the collectable epoch, and then reads each row again
from two sites. If the renewal fell between the two, it measured the extent at the current epoch, and raised the floor above that. No data was at risk, but the
slow upload failed, and that floor also rejects every other commit to the range until the writers have newer extents. The collector now compares the
epoch of the row that it has read. The test then passed 129 of 129 runs.

## Cost

Computed, not measured: one control row per held extent every ten epochs, in commands of up to 256 extents. If uploads of an hour held every
extent of a cluster that seals 12 per second, that would be about 140 rows per second.
