# Versioning and lifecycle rules

## Problem

A DELETE was final. Versions had to be added without slowing unversioned buckets, without a request whose cost grows
with a key's history, and without trusting a gateway's cached map. In each table below only the last option was built.
The others were rejected by argument, so they have no numbers.

## Rows

| Option | Outcome |
| --- | --- |
| All versions in the object row | Unbounded rows. |
| One row per version, sorted under the key | GET becomes a seek without a bloom filter, a listing walks over every delete marker, and existing rows must move. |
| The object row stays the current object; the history is in a span of its own | GET and LIST are unchanged, and the first PUT of a key still writes one row. An overwrite copies the previous row. |

The collector asks which rows of a key refer to one extent. With a million versions that would scan all of them, for each
of their extents. A history row therefore has a lookup row per extent, and one for its version ID.

A copy onto itself in a versioned bucket writes the bytes again. Shared locators would be within I5, but the garbage
hints, the audit's sums and the merging of records assume one row per record.

## Version IDs

A range stores one status byte per mutation. An ID that the range assigned would be lost with the first response. So the
gateway's random ID is the version ID, and the status tells whether the range used it. Order comes from a counter of
the range. `NextVersionIdMarker` carries that number, because clients delete a page before they ask for the next.

## Who knows that a bucket is versioned

| Option | Outcome |
| --- | --- |
| The gateway's map | A stale gateway destroys versions. |
| A lease on the map | Writes would depend on control, and a delayed commit outlives any lease. |
| Each range, as for bucket deletion | PutBucketVersioning commits in control, then in every range, then records that it is complete. |

A reader that finds an incomplete change completes it first, so GetBucketVersioning never reports a protection that is
not in effect. An expiry carries the same configuration version, which stops a removed rule at its acknowledgment.
Control and the ranges can be recovered to different points, so a recovery copies each configuration to the ranges again.

## Expiry

Everything expires at midnight, so one scan a day suffices. A queue ordered by expiry time would cost a write for every PUT,
and a rebuild for every change of the rules. The scan stores no progress: a restart repeats the day's ranges in random order.
Its limit of 50,000 versions per second on each of nine nodes would cover 25 billion in 15.4 hours. That rate was not measured.

The first scanner remembered each version's time as the start of the next one's noncurrent period. Between two pages, a client
can restore that next version and delete it again, and the scanner would have used the old marker's time. The range now reports the
time from the page's snapshot.

### What an expiry trusted

| Suspicion | Result | Change |
| --- | --- | --- |
| A wrong wall clock of a gateway, an index leader or a scanner | Refuted. They use the cluster time, which one site cannot move. | |
| A wrong monotonic clock of the scanner or the control leader | Real, by reading: it carries the cluster time until the votes correct it. | Jobs use the earlier time of two rounds, and need an answer from control. The node's own wall clock was rejected as a second opinion: one slow clock would stop a share's expiry. |
| A paused scanner applies a removed rule | Refuted. The range compares the configuration version, also after a split. | |
| One replica's listing, or one copy of the rules, is wrong | Nothing checked either. | The expiry carries a digest of the rules and an age cutoff. The listed time itself would not do: it changes when the same scan expires the successor. |
| A deletion during the scan defeats `NewerNoncurrentVersions` | Real. | The expiry names the retained versions. Counting them in the range would scan any number of delete markers. |
| After a failed configuration request, no rule runs | Real. | A gateway completes the change. A finding would have left that work to an operator, and storage nodes may not change buckets. |

## Undelete of versions

Copying a deleted version on top would give it a new ID and make it current. `RESTORE_VERSION` inserts it by its number instead.
The change log has rows and not commands, and a version that moves between the object row and the history is logged as a deletion too.
Undelete therefore treats every deleted row as a candidate, and asks the index whether the version still exists.

A purge removes delete markers too. Without them, objects that users deleted long ago would become visible; with all of them, undelete
would hide what an operator has just restored. A marker returns only above a restored version. The first implementation forgot such a
marker in a second run, and copied the hidden object on top.

With real processes, undelete failed for three of four requests just after a site was killed, because the map still listed that site's gateways.
It now tries the next one.

## Cost

In a versioned bucket, all nine replicas read the previous row, where otherwise only the proposer does. For a new key they use the
committed store's bloom filters and a set of the keys that the batch has written, which avoids indexing the batch.

Three interleaved rounds on a 32-core machine with a load average of about 50 to 110. Medians, with ranges:

| | Before | Unversioned | Versioned |
| --- | --- | --- | --- |
| Main job, all roles: µs of CPU per PUT | 8,141 (7,734–8,729) | 7,929 (7,701–8,943) | 8,205 (7,989–9,532) |
| Index alone, nine replicas: µs of CPU per PUT | 121 (121–126) | 122 (118–125) | 200 (196–216) |
| Index alone: allocations per PUT | 115 | 115 | 124 |
| Index alone: PUT/s | 18,280 | 18,262 | 14,733 |

The first row is `test/cost -nodes-per-site 4 -drives-per-node 3 -rate 100`, with and without `-versioning`. Within its rounds,
versioning added 3.5%, 3.7% and 6.6%, which is less than the spread between rounds. At 300 PUT/s, fixed costs dominate that row.
The others are 60,000 new keys from 1,024 writers into one range, with `GOMAXPROCS=4`. A store that exceeds its cache was not measured.

### On an idle machine

The limits were 3% for an unversioned bucket and 10% with versioning. The baseline is the same commit without the stores' observers,
the expiry jobs and `logDeletion`, with `HasErasurePeriod` and `isBucketVersioned` false, and without GET's lookup of a delete marker.
The command is in [the docs](manual-measurements.md#cost-of-versioning). Each round ran the columns from left to right, in µs of CPU per PUT:

| Round | Baseline: total (gateway, index, storage) | Versioned | Unversioned |
| --- | --- | --- | --- |
| 1 | 4,823 (1,353, 613, 2,857) | 3,695 (1,371, 710, 1,614) | 3,265 (1,297, 570, 1,398) |
| 2 | 3,249 (1,300, 564, 1,385) | 3,442 (1,323, 711, 1,408) | 3,175 (1,271, 569, 1,335) |
| 3 | 3,119 (1,257, 538, 1,324) | 3,407 (1,297, 674, 1,435) | 3,150 (1,260, 558, 1,331) |
| 4 | 3,141 (1,260, 528, 1,354) | 3,443 (1,323, 681, 1,440) | 3,141 (1,258, 543, 1,340) |
| 5 | 3,139 (1,264, 535, 1,340) | 3,406 (1,313, 698, 1,395) | 3,311 (1,311, 589, 1,412) |
| Median, against the baseline | 3,141 | 3,442: +9.6% | 3,175: +1.1% |

Round 1 was the machine's first use of its memory, which probably explains its storage times. Within rounds 2 to 5, the unversioned bucket
differs by −2.3% to +5.5%, so the runs alone cannot resolve 3%; versioning adds 5.9% to 9.6%. The PUT p99 was 174 ms in all runs but the first.

CPU profiles of all processes, for 9 s at 1,800 PUT/s, agree. The features' functions have 0.3% of the samples with an unversioned bucket,
nearly all in `ObserveChanges`. That omits the drives' writes of the log. With versioning they have 4.5%, of which 2.9 points are memtable seeks in
`PeekCommitted`. A filter of the memtable's keys could avoid those seeks; it was not built. The margin is small, and an index that exceeds its cache may use it up.
