# Verifying a restarted replica

## The problem

Pebble opens a store whose second-newest WAL is missing, or whose MANIFEST is older than its newest WAL. The store then has
current applied indexes and lacks rows below them. [Sync markers](store-recovery.md#lost-synced-data) found that unless the
marker was lost too. With both gone, a leader reported acknowledged keys as absent, the collector deleted their shards, and a
range move copied the damage to nine replicas. Any evidence in a separate file has that weakness.

A store has up to 0.9 TB and 10,000 ranges, and must serve within a minute, so the check cannot scan rows.

## What the drive holds

The first five options were rejected by reasoning, without a prototype.

| Option | Verdict |
| --- | --- |
| A running digest, written with `Set` | The newest batch restores it over the gap. |
| A digest of the live rows | Every overwrite must read the old row, and followers only write. |
| A merged digest of each range's effects | Effects depend on where batches end. It also misses dependencies between ranges: a child whose parent lost a batch before the split, a snapshot over a lost deletion, and a lost vote or tombstone. |
| One merged counter for the store | Concurrent commits reach the WAL in any order, so a crash leaves a false gap. A lock around them would serialize memtable insertion, which is 27% of the CPU. |
| That counter with a watermark of completed commits | No false gap, but one slow commit holds the watermark back and hides the loss of later ones. |
| **One merged counter for each stream of serial commits, and in every commit the values that it has seen** | It is a vector clock. The store is corrupt exactly if a commit survived and one that had returned before it did not. |

It needs no peer, so replicas that were damaged alike cannot confirm each other. It covers the Raft log and hard state too, and it made
the sync markers and the parser of the MANIFEST unnecessary. Its cost is granularity: one gap replaces the whole store, as a corrupt table does.

What the tests with random damage found:

| Finding | Fix |
| --- | --- |
| WALs from before and after a rollback share sequence numbers, and the flush inside `Open` panics. | The ledger is checked in a read-only `Open` first. That also keeps Pebble from deleting the tables of a store that is about to be moved aside. |
| Without the MANIFEST's marker, the read-only `Open` finds no database, and the writable one replays the WALs and panics. | A WAL without a MANIFEST is corruption. |
| Two such WALs in one memtable fail every `Open` with an error that is not marked as corruption. | That error counts as damage. |

Tables from earlier releases have no ledger, so their MANIFEST could be rolled back under the first new WAL unnoticed. The first
start therefore makes an empty ingestion, which only the MANIFEST records.

## Agreement with peers

Given a complete store, the rows follow from the log, so replicas compare a hash chain over its entries.

The first plan compared digests at the entry that confirms a restarted replica. It can deadlock: after a power loss with a site down, two
survivors can be current while four need snapshots. No entry commits before the snapshots, and no snapshot is sent before the
verification. Requiring five equal digests at one index deadlocks in the same way. The poll therefore runs without a leader, and a voter
that is behind agrees if the history that it shares is equal. One that shares none counts as agreeing, so in that case the ledger is the only evidence.

Wrong guess: that a replica with another history should be refilled. Damage cannot produce another history with valid checksums. Only a
majority that lost committed entries can, and the refill would destroy their last copy. Such a replica is contradicted instead.

## Rows from earlier releases

| Option | Verdict |
| --- | --- |
| Serve at once, and compare in the background | A store that was damaged before or during the upgrade gives wrong answers until then. |
| **Compare each range once before it serves** | The upgrade takes one scan of each store. 1,000 empty ranges took 3.1 s of virtual time at a round trip of 20 ms. Large ranges were not measured. |

The consistency check changed for this. The leader sends the majority's digest instead of a verdict for each replica, because a slow replica
was otherwise never compared. The result also marks children that split off during the check, and the check no longer waits for dead stores.

## Measurements

All ran on 32 cores that other tests kept busy, once each.

| Test | Result |
| --- | --- |
| 200 seeds of 100 random subsets of files | No store opened with a missing row, and none failed to open. |
| 20 seeds of the crash test for each of four kinds of disk | All 27,865 copies opened with their identity and acknowledged rows. |
| CPU profile of `BenchmarkPropose/groups=18/rate=80000` | The hash chain takes 0.25% and building operands 0.15%. The memtable insertion of one more key in each batch cannot be separated in the profile. |
| 1,000 ranges restart on six of nine stores | All are verified after 60 ms of virtual time, before any election. |
| `BenchmarkLargeStore/large/idle` with 10,071 ranges and 200,000 entries | All replicas are ready after 11.2 s, and after 17.7 s in 0.2.0. The load differed between the runs, so this shows no gain. |

## A first comparison that waited for ten minutes

A check waited for the replicas that were live at its start, and its grace period began only with a majority of results.
A replica that restarts after it has durably applied the request never reports. The leader then started no other check
until the timeout, and an upgraded group served nothing meanwhile. The check now stops waiting for replicas that are
down or have restarted. A first reproduction passed, because replicas that crash before the apply repeat it and report.

## Cost of all the metadata safeguards

Three alternating runs of `403234c` and `eb0c86b` on an otherwise idle 32-core AMD EPYC virtual machine. The later commit has
the ledger, the history poll, rollback evidence, cluster IDs, the second election round, the check for unknown fields, and also
the fixes for hot keys and readiness, so no share is known alone.

| | `403234c` | `eb0c86b` |
| --- | --- | --- |
| Main job, 2,500 PUT/s, 20 ms: server CPU per operation, µs | 2,194; 2,099; 2,038 | 2,276; 2,198; 2,161 |
| The same: PUT p99, ms | 145; 141; 145 | 162; 150; 150 |
| Opening a store with 200 million entries and 10,071 ranges, s | 1.14; 0.85; 0.83 | 1.07; 1.25; 1.11 |
| Restart of nine such stores, until every replica is confirmed (and verified), s | 12.3; 9.3; 9.2 | 13.6; 14.9; 14.7 |

The main job costs about 5% more, and the restart takes 1.6 times as long. A single earlier run on a busy machine had suggested that it was faster.

## Verification in 0.4.0

A restarted replica is *unverified*. It votes, appends and applies, but serves no read, accepts no proposal and
sends no snapshot, and neither do the children of its splits. Two checks verify it, and neither scans its rows:

1. **The store is complete.** Every write adds to a [ledger](../docs/formats/replication.md#ledger) in the same atomic
   batch. A store that holds a write but lacks an earlier one is corrupt, whichever files were lost. This check
   needs no peer, so it also finds several stores that were damaged alike.
2. **A majority has the same history.** The replica compares a hash chain over its log entries with the other
   voters', as far as each has them. This takes one round trip and needs no leader. A leader hands off until it passes.
   If a majority disagrees, the replica is [contradicted](../docs/operations.md#a-contradicted-replica) and keeps its rows.

No ledger covers rows that release 0.1.0 or 0.2.0 wrote. After the upgrade, each group therefore runs one consistency check, which
reads all its rows, before it serves. That needs five voters that can catch up without a snapshot. A replica that
differs is logged, counted in `diverged_replicas_total` and refilled.

Block checksums find later damage inside a table when it is read. Only the consistency check finds rows that are wrong but have valid
checksums, such as those that another program wrote. It runs periodically, and within seconds if such a row makes a replica compute another change.
