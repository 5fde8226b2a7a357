# Undelete, recovery and manifests at 100 billion objects

## Problem

Probes of release 0.4.0 on busy cores found three costs that follow the size of the index:

| | Measured | Extrapolated to 100 billion objects |
| --- | --- | --- |
| `undelete` scans every checkpoint, and sorts every change | 14 s for 20 million rows; 161 bytes of scratch per change, 720 of heap per link | 43 hours |
| The plan of `recover` searches all replicas and manifests for each range | 1.1, 30 and 143 s at 1,000, 5,000 and 10,000 ranges | 75 minutes |
| A manifest has two keys per chunk | 1,616 MiB in control's leader | The same, and in each command |

## Undelete

A range writes a row again before it deletes it, so the log has the value. A checkpoint only supplies the object that a key had at `--time`, if that was
overwritten before the deletion.

| Option | Result |
| --- | --- |
| A second log of deletions, indexed by time | Not built. It needs its own chain of digests to show gaps and forks, and the logs of 0.4.0 lack it. |
| Read only the log extents after `--time` | Rejected. The first link of a range would show a gap, unless its predecessor is read, which can be days older. |
| Mark the deleted keys in a bit filter, and sort all their changes | Rejected. With 10 million deletions in 32 MB, 4% are false positives, and each reads a chunk of 4 MiB. |
| Sort only the deletions; read the log again, and single chunks, for rewritten rows | Chosen. |

A row is rewritten if its deleted object is newer than `--time`, or if two objects left it. The other rows of a chunk must be ignored: their later
overwrites were not sorted, so the checkpoint could pass an outdated object off as that of `--time`. Consecutive links from before `--time` are merged.

Copies were limited to 8 per gateway, about 100 objects/s each. The limit is now 64 MiB of records per gateway, or 256 small objects.

## Recovery and manifests

An interval tree replaces the linear searches, and the replicas of a group share one descriptor. A manifest is read as a summary with its extent IDs and
its location; whoever needs the chunks reads that one message again. A node of 0.4.0 would take a summary for an empty checkpoint, so each node says in its
survey whether it reads them, and the command restores the chunks for the others. The cluster version would not do, because a recovery of control has no trusted map.

## Measurements

One run each. The first three are Go benchmarks in `internal/recovery` on an idle machine, with 56,000 ranges and two checkpoints of 70 chunks for each.

| | Time | Live heap |
| --- | --- | --- |
| Plan, with five stores of one cell lost | 2.7 s | 256 MiB, with the surveys |
| Plan, with every store lost | 0.6 s | 184 MiB, with the 112,000 manifests, which is what control's leader caches |
| Search of 2 million relocations, each in its own link, for 10,000 deletions, on one goroutine | 52 s, with building the log | 471 MiB, and 32 MiB of scratch |
| `admin undelete` of 30,000 small objects in one range; 12 processes on 4 busy cores | 6.0 s before the first object, then 5,900 objects/s, at 526 µs of server CPU each | 166 MiB RSS |
| The same for 100,000 objects in 72 ranges with 720,000 other rows; 32 idle cores | 8.5 s before the first object, then 14,300 objects/s, at 988 µs each | 273 MiB RSS |

The first 4 s of `undelete` wait for the log. With that wait and the search, the second run restored 6,500 objects/s, against a target of 10,000.
Its search also read the log of the 820,000 writes just before. No run compared two sizes of the index with the same log.

## What stands in the way

- `undelete` still decodes the whole retained log, about eight days of writes, at some 20 µs of CPU per link. That follows the traffic, and not the index.
- A real `undelete` holds the manifests twice, and the list of shard files. By estimate that is 0.9 GB of heap at 100 billion objects, and the command's soft limit is 847 MiB, which only makes it collect earlier.
  In the benchmark of the search, that limit lowered the peak RSS from 1,571 to 923 MiB, and raised the time from 84 to 104 s (one run each, side by side on busy cores).
- Nothing holds the quarantine while `undelete` runs.

## Control's snapshot and the purge of a store

`test/measure aged -subject control` and `-subject store`, on tmpfs:

| | Measured | Extrapolated to 100 billion objects |
| --- | --- | --- |
| An empty store of control gets its rows | 4.2 s for 500,000 extents in 24 MB, with the node's start | At most 135 s, and 0.8 GB |
| A purge rewrites a store after the deletion of 1% of its rows | 119 MB/s for 1.5 GB | 8.4 hours for 3.6 TB |
| The end of a purge, before | 114 s for 1,000 tables | Over 10 hours, at one flush per second |
| The same, now | 0.6 s for 1,000 tables on the same busy cores; 13.1 s for 28,000 on the idle machine | 52 s |

The last was the worst. Pebble starts a MANIFEST only after edits that name as many tables as it has, so a purge flushes until then, and it paused
for up to a second, and listed every file, after each flush. It now flushes once per 32 tables between two pauses. The first version of the measurement
showed 0.2 s with either code, because its deletions had merged the small tables.
