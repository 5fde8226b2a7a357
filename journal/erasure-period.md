# Erasure with a bound

## Problem

An extent was rewritten only at 30% garbage, so a deleted photo could stay for ever, with its key in the record directory.
Its row stayed in Pebble's tables, and in the last 32 KiB of an idle range's log.

## The cost of rewriting

All figures are calculated, for 4 PB on 9,000 drives at 2 bytes per byte. An extent holds 6,700 photos. If only 1% of them
are deleted per year, 99% of the extents have garbage after a cycle of 24.5 days. So everything is rewritten: 1.9 GB/s.

| Resource | Rewriting | For comparison |
| --- | --- | --- |
| A drive | 0.42 MB/s written; 0.21 MB/s read, and up to 0.42 read back | The scrubber reads 0.73 MB/s |
| A link, each way | 7 to 8.4 Gbit/s | Ingest at 40,000 PUT/s: 11; at the target of 80,000: 23 |
| Index | 11,800 relocations/s, over all cells | 80,000 PUT/s |
| CPU | 35 cores of 1,000 machines, if a photo costs a PUT's 3 ms | |

Drives and CPU are no obstacle. The links are the real price: a third of what the target needs, all the time, and 74 times
the mean ingest in object bytes. It is idle capacity outside the peak, and the repack class yields to clients.

| Option | Verdict |
| --- | --- |
| Rewrite | Built. It adds nothing to a PUT, keeps every proof, and covers existing data. |
| A key per object in its row | Not built. It avoids the traffic, but the collector finds rows through the keys in the record directory, which would have to be encrypted too. That needs a second index or whole-index scans. It is the next step if links are paid by the byte. |
| Zero a record in place, and update the parity | Not built. A crash between two slots damages the neighbors, and nothing is quarantined. |

## One time per location

Every extent and store has one time before which it holds no deletion. Scheduling, the command and health all compare it with a
cutoff. The times of the seal and of the last measurement did not suffice on paper: an old extent would be overdue at its first
garbage hint, and one that was open at a request would escape it. A rewrite that was planned before a request is abandoned.

The collector's sweep already read all rows of a group, so control needed no new work index. The quarantines of stray and moved
files are now in a file on each drive of the sweeping node. Those of stray files still restart if the group's maintainer changes.

## What Pebble keeps after a compaction

- A table that is moved or ingested into the last level keeps its tombstones. A deletion of an unused key forces its rewrite.
- Recycled WALs keep their old tails. A purge makes the present ones unrecyclable, so commits keep the benefit of recycling.
- The MANIFEST has the bounds of all past tables, and no call rotates it. With `MaxManifestFileSize` 1, Pebble rotates once the edits
  outnumber the tables, so a purge flushes until then. On a store of 14,000 tables that could take hours; it was not measured.

## A wrong guess

The first version passed the tests of the store, and failed the search of a cluster's drives: the deleted key was back in
the WALs. The collector had raised the range's epoch floor with a mutation that was addressed by that key. The entry now has the range's start key.

## Recovery extents missed a period of 30 s

In one simulation run of 4,142 schedules, 12 ended with overdue recovery extents, and 60 more ran out of real time while they waited for health.
The first failure message began with `RANGE_CANNOT_SPLIT`, so endless splits were suspected. The splits had ended, and the check tolerates that finding.

An extent is open, waits 5 s for clock errors, then for a checkpoint of every group, and then for its quarantine. There were two causes.

| Cause | Change | Gain |
| --- | --- | --- |
| Checkpoints were requested only when an extent was due, and started 11 s later. | Their period is at most a third of the erasure cycle. The default of 7 days is below that. The oldest checkpoint is replaced first. | With one range, the oldest extent lived 25 s instead of 39 s. |
| A store wrote one checkpoint at a time. Each took 0.4 to 0.9 s with 70 ms between sites, and a store led up to 21 ranges. | Up to 16 groups with about 4 MiB in all are written concurrently. Large groups keep their pace. | With 61 ranges offered to one store and a period of 45 s, it lived 34 s instead of 55 s. With both changes, seeds 11, 100259 and 101031 pass. |

## The shortest period

Any period of three quarantines was accepted: 3 minutes, for example, although an extent is open for 10. The minimum is now the sum of the
delays that the settings impose. A test deletes an object from a new extent at that minimum, and searches the drives.

| Attempt | Period | Time until the object was gone, three runs |
| --- | --- | --- |
| Seal, three epochs, four rounds, two quarantines | 30 s; 52 s; 86 s | 36 to 40 s; 54 to 56 s; 70 to 80 s |
| The same, with at least 10 s for the quarantines | 34 s; 66 s | Within the period |

The first formula missed that an extent's quarantine lasts 10 s even if the setting is 0. The cycle had the same error: an eighth of a short
period is less than those 10 s and the rounds, so the cycle now leaves at least their sum.

## The rounds of collection used the time for rewrites

The cycle left the larger of two amounts: two quarantines plus an eighth of the rest, or the delay of the collection. With the period of 120 s in the [outage benchmark](working-without-a-site.md#the-full-benchmark),
four rounds took 12 of that eighth's 12.5 s. An idle cluster hides that, because the second quarantine is rarely needed. Behind the 2 GB of a peak day, deleted objects stayed for 123 s.

The cycle is now 7/8 of what the whole delay leaves: 77 s instead of 87.5 there, and 3.5 minutes less by default. With [smaller batches](rewrite-queue.md#the-end-of-a-backlog) as well, the objects stayed for 99 s.
The cycle explains 10.5 s of that by calculation; the two changes were not measured apart. `TestSetAsideStoreIsErasedOnlyWhileDeletionsAreAllowed` waited 30 s for a deadline of 18.5 s that follows from the cycle. It now waits 10 s beyond the deadline.

## The shorter cycle delayed recovery extents at a period of 30 s

`TestRecoveryExtentsExpireWithinShortErasurePeriod` had a cycle of 10.5 s instead of 12 s. The oldest recovery extent then exceeded 29 s in 15 of 76 runs, and never exceeded 28.3 s in 45 runs with the former cycle.
No run failed, but the latest start of a quarantine (18.0 s) and the longest quarantine (12.4 s) add up to more than the period. The likely cause is that requested checkpoints shift the phase of the periodic ones; it was not established.
A period below one minute, which only release 0.3.0 has accepted, therefore keeps the former cycle. The test is unchanged.

## Not done

Boundaries cannot move, so they are only shortened. A large store's purge and the throughput of rewrites at scale were not measured.
