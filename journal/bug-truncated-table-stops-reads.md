# A truncated table stopped reads, and the store kept leading

## Found
By a model that tested the index on real processes. A model that read the code noted that Pebble's `Fatalf` returns.

## Symptom
After one table of a running leader was truncated, reads of its uncached blocks got `503 range_unavailable` for 160 s and more, with health `ok`.

## Cause
A read error failed the store unless it was `io.EOF`. Pebble does not report a short read of a table as corruption, so only the request failed.

The return from `Fatalf` loses nothing, because a failed store discards all writes. But after a fatal commit error, the next commit blocked inside Pebble forever.

## Fix
`io.EOF` in a table fails the store, and so does the [periodic check of its size](bug-store-acknowledges-on-deleted-files.md). The next open sets it aside.
A failed store starts no commit, and waits for no flush.

## Test
`TestReadOfTruncatedTableFailsStore` and `TestStoreRefusesCommitsAfterFatalErrorOfPebble`.

## Cost
None. A commit that is already inside Pebble at a fatal commit error can still block. Only a malformed batch is known to cause such an error.
