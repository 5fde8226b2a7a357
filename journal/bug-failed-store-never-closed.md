# A store that failed at the start of a snapshot was never reopened

## Found

By simulation seed 980054, which did not end.

## Symptom

After a read error, a node logged that its index store would be reopened, but it never was. The node's shutdown then hung too.

## Cause

The sender of a snapshot opened its view, and then read the [archive of terms](bug-snapshot-hid-old-fork.md). A failure of that read left the view open, and a host closes only after its views.

## Fix

The view is opened after that read. No other code on the event loop reads the store between opening a view and arranging for its close.

## Test

`TestStoreThatFailsAtTheStartOfASnapshotCloses`

## Cost

None.
