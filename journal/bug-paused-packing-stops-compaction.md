# Paused packing stopped compaction on nearly full drives

## Found

A model that reviewed the code, with tests on virtual time.

## Symptom

On drives that were 94% full, 4,096 extents that waited for packing stopped compaction. With fewer, compaction wrote extents of 2
to 3 MB.

## Cause

One query returned the first 4,096 due rows of all reasons. Each refused output of packing also shrank the output limit that all
reasons shared.

## Fix

Each reason has its own output limit, and a failure ends the round only for its reason. If the first query is full, the urgent
rows are listed separately. From cluster version 5, control selects them; before, the node reads all due rows.

## Test

`TestPausedPackingBacklogDoesNotStopCompaction`, `TestCompactionWithoutHeadroomWritesOneOutput`.
On real processes whose drives were 94% full, 0.3.0 compacted one extent with 13.5 MB of live data into five, and the fixed binary into one. The backlog of 4,096 extents ran only on virtual time.

## Cost

One more listing per round on a node with a backlog.
