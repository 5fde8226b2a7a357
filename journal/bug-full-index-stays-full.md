# A full index stayed full after its objects were deleted during a site outage

## Found

By a model that tested the limits of release 0.5.0 on real processes.

## Symptom

A client filled the index, and deleted every object while one site was paused or stopped. PUTs still got `index_full`, also after the return of that site.

## Cause

1. If the deletions exceeded the retained Raft log, the returning voters needed a snapshot. A store that was low on space refused every snapshot, also an empty one that would replace all its rows.
2. Pebble flushes and compacts only as writes arrive, and a full range refuses the PUTs that would.
3. Each replica kept up to 64 MiB of log for the absent voters, so the deletions enlarged the stores.
4. The absent voters counted as full with their last reports, so no deletion could end the refusals during the outage.

## Fix

1. A store in its reserve takes one snapshot at a time for a voter, of up to half its free space.
2. Such a store flushes and compacts after deletions, at most half of the time, in spans of an eighth of its free space. It also replaces its recycled WALs. It does neither unless the largest compaction that this can start fits.
3. It truncates a log that it retains for absent voters once that is twice as large as the uncompressed rows of its range.
4. The voters of a site that is down do not count. Full drives cannot silence a site one after another, because the second stops the PUTs.

| Rejected | Reason |
| --- | --- |
| Delete the old rows before the snapshot arrives | The replica would lose acknowledged entries if the transfer failed. |
| The size of a snapshot in its offer | It needs a new field and an estimate. A store instead ends a transfer that exceeds its budget, and refuses that group for 10 s. |
| Call `Purge`, as an erasure does | It also flushes until the MANIFEST is replaced, which frees nothing. |
| Keep the recycled WALs, 188 MiB on real processes | Built first. The catch-up enlarged those of the returning voters beyond the deleted rows, and 7 of 18 runs of the test stayed full. |
| Below half of the reserve, take only a snapshot that is no larger than the stored rows | Built first, and the log was compared with the stored rows too. A model that tested it stopped all reads twice: stored rows are compressed and a snapshot is not, so a range of 1 MB did not fit into 124 MiB. |
| Bound a compaction only by its span | Built first. Pebble widens the span to whole tables, so a model that tested it failed six stores with ten deletions: they needed 19 MiB, and 15 were free. |
| Retain a sixteenth of the log | Built first. Each restart would need the snapshot of a large range, which may not fit. |

A voter whose range is still larger than its budget lags until more is deleted, or its drive gets space. A store with less free space than its tables, and than about 100 MiB or 24 of its largest tables, is not compacted, and needs space on its drive.

## What remains

**This part is open.** Rows can take the space of the freed WALs, and a burst of deletions then regrows those in the reserve. With 214 MiB free and no WALs, deleting 80 MB of keys during a site's outage exhausted one of six drives in one run, once the check of a compaction's space had stopped the flushes. Two runs without that check exhausted none.
Freeing the WALs only above 2.5 memtables was tried: deletions then failed in two of two runs, and the second had two exhausted drives. Flushing a large WAL although no compaction fits was not tried, and neither was this case on release 0.5.0.

## Test

`TestFullVotersCatchUpWithDeletions` and `TestIndexThatIsEmptiedDuringASiteOutageAcceptsPuts`, with and without the return of the site.
On real processes with 80,000 keys of 1,000 bytes, the tables of a voter shrank from 89 to 26 MiB during the outage, and PUTs succeeded. Paused voters caught up.

## Cost

Nothing while a store has space. In its reserve, it can rewrite all its tables once per round of deletions, on one thread. The WALs grow again with the next PUTs, so a filling index refuses them for seconds at a time before it is full for good.

Two attempts at an expected-failure test for what remains, with 300 objects and 700 or 200 KiB free, did not show it: the store shrank in 61 of 62 runs. The script that empties a full index now tests little, because its drives have 435 MiB free once the WALs are replaced.
