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

A damaged block of a table that the flush had already opened still failed every attempt, because Pebble keeps the table in its file cache. In a store without a ledger, that `Open` now gets a table only after
all its blocks have been read. Damage then fails the opening of the table, the next attempt gets an empty one, and the store is moved aside. Abandoning the `Open` would have leaked its memtables and its lock.

## Test
`TestStartWithAQueuedIngestionReturnsAfterIOErrors`, and `TestStartWithAQueuedIngestionOverADamagedTableReturns`.

## Cost
The first start after 0.1.0 or 0.2.0 reads the tables that Pebble opens during it in full. Other starts do not.
