# An I/O error during the first start after 0.1.0 occupied a core

## Found
By a model that read Pebble's source for the [failed store that never closed](store-recovery.md#a-failed-store-that-never-closed).

## Symptom
The store never opened, and occupied a core until its node was restarted, also after the drive had recovered.

## Cause
Release 0.1.0 can leave a queued ingestion in its WAL. `pebble.Open` repeats its flush until it succeeds, and the flush reads tables that the failed store has discarded or cannot read.

## Fix
After a failed attempt, that `Open` gets an empty table for each that it opens, and waits 10 ms. It returns at once, or when the drive answers again for a table that is already open, and the store is reopened.
Serving empty tables from the first error on was wrong: Pebble panics if the ingested table is empty while it replays the WAL.

One case remains. A damaged block of a table that the flush has opened fails every attempt, so the store does not open until its directory is emptied. It no longer occupies a core.
Abandoning that `Open` would leak its memtables and its lock.

## Test
`TestStartWithAQueuedIngestionReturnsAfterIOErrors`, and `TestStartWithAQueuedIngestionOverADamagedTableReturns`, which is expected to fail.

## Cost
None.
