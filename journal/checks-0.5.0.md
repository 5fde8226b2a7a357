# Checks of the redesigns of 0.5.0

Each redesign went to a model that had not written it. The machine had a load average of 50 to 300 on 32 cores, except for the main job below.

## Finds

Aimed faults found every bug, and the random histories none. Each fix has its own entry, or a section in that of its design.

| Subject | Finds | Outcome |
| --- | --- | --- |
| Dates and the cluster time | An SDK adopted an old `Date`. A date that a reset had undone gave a false 304. A new leader's clock jump moved the time forward. | Fixed |
| Restarts | A former voter released a pin. The voters of a moving range proved other groups. One original disk displaced eight restored stores. Health named no command while a leader remained. | Fixed |
| | Two voters that restart together during a change of voters wait for an attestation. | Open |
| Cross-checks | An uncompared learner confirmed a write. Two slow peers in one site stalled reads for 6 s. | Fixed |
| Recovery | A future time looked like a fork. `undelete` restored other bytes in three cases. | Fixed |
| Storage | Three regressions at a held cluster version 5. A reclamation ignored a late log. | Fixed |
| Bucket configurations | Bursts of 512 KiB exceeded `memory_limit`, and the buffer of the change log. | Fixed |

No second model has tested these fixes by aimed faults. The last two histories below include them all.

## Histories

A checker that shares no code with the product read the histories of real processes with 20 ms between sites. Power losses dropped unsynced writes on loop filesystems.
Each run ended by reading every key without a site and a drive. None had a violation of durability, linearizability or listing.

| Commit | Faults | Requests |
| --- | --- | --- |
| `fa2d6caa` | Power loss, kills, a pause, a partition, a lost drive | 31,756 |
| `fa2d6caa` | Upgrade from 0.4.0, rollback, version 6 | 94,273 |
| `c61f404c` | 15 kinds, overlapping | 44,808 |
| `4f5bd2ab` | 12 power losses, splits | 55,544 |
| `4f5bd2ab` | Faults with 17 moved ranges | 43,447 |
| `4f5bd2ab` | Upgrade with a power loss while both releases ran | 60,781 |
| `699d6941` | 10 kinds | 28,836 |
| `699d6941` | Upgrade, rollback, version 6 | 48,119 |

The checker's rule for `Date` had to change, because a response may now have the `Date` of its `Last-Modified`. While a node of 0.4.0 ran, a few dates still moved by a second.
Only the eight cold starts without a site needed an attestation. At `c61f404c`, all 305 ceph/s3-tests in scope passed.

## The main job

The README's cluster and load (200 PUT/s, 20 ms between sites) for 20 s, on an idle 32-core machine, in three alternating runs. Every history passed `tristore check`.

| | 0.4.0 | `699d6941` |
| --- | --- | --- |
| PUT p50, ms | 83, 83, 83 | 79, 79, 79 |
| PUT p99, ms | 190, 190, 186 | 182, 178, 182 |
| PUT p99.9, ms | 227, 227, 223 | 190, 190, 190 |
| GET p99, ms | 57, 55, 57 | 54, 58, 55 |
| Server CPU per operation, µs | 9,591, 9,227, 9,601 | 9,310, 9,374, 9,632 |

The saved second commit and the added cross-checks therefore about cancel in CPU time at this rate. The peak rate is unmeasured.

## Untried leads

- Tombstones and the log without control have met only their author's tests and a review. The guards count a written spare log extent as empty until its seal.
- A false fork remains possible with two elections around a reset of the time.
- A jump of the monotonic clock of a gateway or an index leader puts time floors ahead until a reset, and no finding names it.
- Every move or replacement of a voter now scans the range on all replicas. The cost for large stores is unmeasured.
- On drives of 32 MiB, rebalancing filled a drive to 94 to 98%, against 83% in 0.4.0. Stale heartbeats are the suspected cause.
- A development cluster reports `SPACE_LOW` once its host's filesystem has under 15% available, which fails every test that waits for a healthy cluster on that filesystem.

## Repair and stalled machines

One find gave a wrong margin, and three delayed the weakest extents; [backfill-prefix.md](backfill-prefix.md) has them. No check lost an object. All ran on four busy cores, on real processes unless the row says otherwise.

| Check | Result |
| --- | --- |
| 18+18 on 12 and 18 machines; one to three are paused at a time for 0.1 to 4 s, at 60 PUT/s. Then a site and a drive are destroyed. | Seven runs, three of them without waiting for the backfill. Every object was read back. |
| The backfill after such pauses, on 18 machines | It ended 4, 9 and 7 s after the last pause could begin, and read 4.0, 5.9 and 5.8 bytes per byte. Reads sent 12 to 39 damage reports for 80 to 180 shards. |
| PUTs are acknowledged without four slots of one site. Those machines and the writer are killed, and a second site and a drive destroyed. | Twice, the seal kept the stripes on 19 slots, and every object was readable. Without six slots, no PUT was acknowledged in that half second. |
| An upgrade from 0.4.0 under load, with pauses, a killed gateway and deleted drives in both halves | Three runs without a violation. In the last, no sampled key of an extent with absent files was located there: they were aborted stripes. |
| Relayed rebuilds with damaged sources, cut links and restarting sources | Twice, the backlog ended while the links were cut, and the files equalled the originals. |
| Partitions of a relay in one or both directions, and a paused relay, in virtual time | Each costs about 10 s once. A source with wrong bytes and valid trailers in half of its file made a rebuild of 7 s take 53. |
| 54+42 under load, with a site down | Preloading and repacking 1.5 GB took 72 s, which alone exceeds the timeout of the [runs without a result](relayed-triples.md#against-040). The rebuild then took 12.5 s for 88 MB, at 43 bytes read per byte, and no PUT was late. |

Nothing was repeated at full size, and no run raised the round trip between sites.

## Encryption with Object Lock and recoveries

Finds: [a write under a lost key](bug-gateway-encrypted-under-a-lost-key.md), [versions that `undelete` left out](bug-undelete-lost-versions-of-a-recreated-bucket.md),
and [an outdated backup that passed `verify`](bug-verify-accepted-an-outdated-backup.md). These found nothing:

- At `449b61bc`, all 358 ceph/s3-tests in scope, with the 53 of locks and encryption, on nine processes.
- One cluster of nine processes from 0.4.0: a multipart upload across `master-key create` with a replaced, a copied and an empty part, self-copies, range reads at chunk boundaries, `undelete`,
  `repack_age` of 1 s, locks, rotations with a node and with a site down, a refused recovery with the former key file, and two recoveries of all metadata, one without a site.
  Every object was read after each stage, and the locks held. `grep` found no new content, metadata or secret on the drives or in the logs.
- 16 simulated clusters under load, each with three rotations that a crash of a site, the loss of control, or both followed within 3.5 s, and then the loss of all metadata. Half started without a master key.

A jump of the monotonic clock on a node that is gateway and control leader was only reviewed, because virtual time cannot move one node's clock. So were repeated starts with clocks that are slightly ahead.
Each could shorten a retention by up to two minutes, and repetitions added up, until [the measured time](bug-small-clock-steps-ended-retentions.md) replaced the elapsed time.
## Repeated tests and bulk deletions

[Four tests were intermittent](intermittent-tests-0.5.0.md). In virtual time, DeleteObjects [failed most of its keys beside a DeleteBucket](bug-bulk-deletions-exceed-memory.md#the-shared-wait-made-a-closing-bucket-sequential),
and kept every hidden version while versioning was being enabled. The completion of an upload with recent parts was only reviewed: it ignores damage that control has recorded in the last 2 s and that the map does not show.

## Operating without a site

A model that had not written this part checked it on four cores that other work shared. It found no loss and no wrong answer, and three defects:
[provisional seals](bug-provisional-seal-forgot-its-proof.md), [concurrent maintenance](bug-maintenance-requests-exchanged-votes.md) and [moves to an approved node](bug-moves-voided-an-approved-stop.md).

| Check, one run each | Result |
| --- | --- |
| `measure outage -ending return` on 21 processes at 15 PUT/s, before the fixes | Converged in 64 s. 24,166 operations had no violation, also without another site and a drive. The latency objective was **missed** in two minutes: 96.6% and 94.9%. |
| 42 nodes in virtual time: 17 ranges spread over four cells and 27 machines patched in the outage, then the return | Nine voters after 14 s, and healthy after 29 s, with a correct history. It had one drive per node and no wide groups. The slow return on 42 processes is therefore probably load. |
| 21 nodes in virtual time: another site fails 2 s or 6 s after the return | Every key was readable at once. |
| The same after 0.2 s, twice | Readable after 2 s in one run. The other waited for the second site with `EVIDENCE_MISSING`, as documented. |
| `site-lost` after every live slot of a provisionally sealed extent had moved | No loss, and no false finding on the row. |

The schedules had stopped replacing a single absent voter, so their delay is shorter now. Seed 1 on real processes then changed the cell at least 9 times, and its 254,680 operations had no violation.
It failed afterwards, because its check of the shard files did not know tombstones. That check is corrected, and **the schedule's later phases have not run since**.
A site that flaps between an approval and the stop was only read in the code.
## Follower commits, the leader's sync and the hold-down

No acknowledged write was lost or missed. Two overload bugs were fixed: [planned transfers delayed a failover](bug-planned-transfers-delayed-a-failover.md), and
[the overload of a distant range did not end](bug-overload-of-a-distant-range-did-not-end.md).

With the wait of a leader's read removed, `TestHistoryIsLinearizableUnderFaults` passed 4 of 4 seeds. `TestAcknowledgedWriteIsReadWhileItsLeaderIsDelayed` is new, and failed 4 of 4.
It reads each write from all sites at once, as an object, in both listings and as references. Meanwhile acknowledgments and syncs are delayed, ranges split and move, and the leader,
its site or all stores lose power. It passed 60 seeds, and 60 more in which one store also loses its rows.

The independent checker read four histories of real processes, with 20 ms between sites. Each run blocked the links from other sites to a leader, and transferred leaderships. Followers gave results in each.

| Further faults | Requests | Result |
| --- | --- | --- |
| Kills of all nodes, pauses, partitions, a restored site | 62,040 | Two GETs got `drives_unavailable`. One site was cut off 10 s after another had been restored from old copies, which exceeds P4. |
| Kills, crash points, damaged stores, 24 moved ranges | 54,817 | No violation |
| An upgrade from 0.4.0, four nodes at a time | 48,996 | No violation |
| Pauses, with the race detector in every node | 18,152 | No violation and no race |

| Test | Runs | Result | Limit |
| --- | --- | --- | --- |
| `TestGrowingCommitLatencyIsRefused`, 350 ms | 114 | 1,094 to 1,114 PUT/s, at most 782 ms | 847 PUT/s, 1,400 ms |
| The same, 20 ms | 75 | 1,084 to 1,109 PUT/s, at most 318 ms | 847 PUT/s, 700 ms |
| `TestOverloadOfTheLeadersLinkEnds`, both factors | 110 | 248 to 270 PUT/s; all recovered | 224 PUT/s |

I only read the code for the epoch floor, a bucket's emptiness, the change log's confirmations and the acknowledgments of a store with pins. Unsynced writes were lost only in virtual time.

## The data path's scheduling and transport

No loss and no wrong answer was found. An overload with large objects had [four causes](link-overload.md#large-objects-on-such-links); with all fixed, its test on real TCP passed nine of nine runs, and 75 to 98% of the small PUTs succeeded in the first 10 s.
An upload also kept the sent units of all its stripes from the garbage collector. That was found by reading, and a test shows it; 100 slow uploads for 50 s showed no clear difference in memory.

Each of these ran once, on real processes:

- A build that overwrites every released buffer served a tenfold burst with an MTU of 1,500, in which a site was cut off. Every answer was right, and every request succeeded from 10 s after the burst.
- That build stored 327 sizes around the boundaries of blocks, chunks, segments and records. Their ETags equalled Python's MD5, and their bytes and ranges were right, also with a site killed. After 900 aborted transfers the same PUTs all succeeded, in 2.9 s against 1.5 s on a busy machine.
- With every node on one processor, an ext4 drive was frozen for 10 s. No PUT below 1 MiB took over 62 ms. A step from 20 to 400 PUT/s then had no refusal, and none took over 146 ms.
- Sites that receive 400, 100 and 200 Mbit/s, 70 ms apart, caused no `SITE_SLOW` and no failure at 35 PUT/s.

**Large transfers are slower than in 0.4.0.** These are three alternating runs on an idle 32-core machine, with 20 ms between sites, objects of 32 MiB and steps of 2 s:

| | 0.4.0 | `f6860880` |
| --- | --- | --- |
| One GET at a time, MB/s | 449, 461, 451 | 348, 334, 354 |
| Eight GETs, MB/s | 3,320, 3,315, 3,341 | 2,852, 2,841, 2,783 |
| One PUT at a time, MB/s | 175, 260, 282 | 192, 189, 139 |
| Eight PUTs, MB/s | 1,327, 2,028, 2,129 | 1,908, 2,170, 2,123 |
| PUT p99 of the main job beside 2,000 phones for 10 s, ms | 130, 141, 158 | 101, 105, 95 |
| Its GET p99, ms | 50, 54, 50 | 65, 62, 57 |
| Peak RSS of that gateway, MiB | 859, 823, 803 | 838, 826, 825 |

No phone's request failed. On four busy cores, a fixed `GOMAXPROCS` raised the single PUT from 141 and 156 to 172 and 174 MB/s, and did not help the GET. Each waited for the link's scheduler for about 0.1 s in 3 s.
The decryption of a download is the next suspect, and is unmeasured.
## Calls that visit every range

Twelve processes served PUTs, each followed by a listing, paginated listings of objects and uploads across 300 mostly empty ranges,
changes of versioning followed by PUTs to random ranges, splits, and DeleteBucket of 60 ranges against two PUTs.
A checker required every acknowledged key once and in order, the acknowledged versioning state, and no acknowledged PUT in a deleted bucket.
It found no violation in one run of each schedule:

| Schedule | Listings | Changes of versioning | DeleteBucket calls |
| --- | --- | --- | --- |
| Upgrade from 0.4.0, one site at a time | 441 | 127 | 71 |
| Three kills and one pause of a site, 15 s each | 604 | 99 | 78 |

Reading the code found that [each request during DeleteBucket visited every range](bug-requests-during-bucket-deletion-visit-every-range.md).
Not tried on real processes: moves between cells, a slow drive during a scan, more than five concurrent listings, changes of Object Lock,
the expiry of uploads and `EXPIRY_FAILING`.

## Histories with follower commits and encryption

No run had a violation of durability, linearizability, listing, final dates or Object Lock. All used real processes on four saturated cores, with 20 ms between sites, and ended by reading every key without a site and a drive.
Power losses dropped the unsynced writes of one loop filesystem per node. The checker found all 41 planted violations.

| Commit | Faults | Requests |
| --- | --- | --- |
| `d1c6f021` | 11 kinds, with two total power losses | 39,173 |
| `d1c6f021` | 11 kinds on two cells, with 9 moved ranges, damaged stores and a power loss during a key rotation | 34,299 |
| `d1c6f021` | Upgrade from 0.4.0, rollback, version 6, first master key | 58,946 |
| `d1c6f021` | The same with a key created too early and kills of all nodes; then rotations, `recover` and `undelete` | 77,274 |
| `df31bf78` | 13 kinds, overlapping | 57,854 |
| `df31bf78` | Upgrade, rollback, version 6, and the key copied node by node | 93,520 |

The new rule for dates reported 170 reads after `undelete`, which dates its copies anew as documented, so it now ends there. Multipart uploads that spanned the upgrade and the first key returned their exact bytes.

One observation is unexplained. Directly after the restart of a site at a held version 5, `status` said once that the weakest object survives two drives but not a site, with only `REPAIR_PENDING`.
Twelve restarts at version 6 did not repeat that. The guess is an open two-site extent with missing slots, which `computeGroupMargin` evaluates as 6+6. No site was destroyed in that state.
The guess was wrong: [bug-status-stated-a-lower-bound-as-fact.md](bug-status-stated-a-lower-bound-as-fact.md) has the cause.

## Starved machines, against 0.4.0

`test/measure starved` with its defaults (900 PUT/s for 60 s), at 65b2f13b, alternated three times with 0.4.0 on an idle 32-core machine. No request failed.

| | 65b2f13b | 0.4.0 |
| --- | --- | --- |
| PUTs in time, % (target 99.9) | 99.97; 99.98; **99.79** | 97.66; 97.51; 97.85 |
| PUT p50 / p99, ms | 82 / 141; 80 / 141; 80 / 149 | 141 / 290; 141 / 315; 137 / 290 |
| GET p99, ms (target 100) | 89; 84; 89 | 133; 123; 141 |
| µs of CPU per PUT | 7,628; 7,361; 7,429 | 7,768; 6,014; 5,697 |

The commit has 78 to 83% of the slow time. At this low rate, shorter stripes and more hedges nearly triple the shard syncs and double the shard reads.

## Range jobs and the search of undelete

| Check | Result |
| --- | --- |
| Two rolling upgrades from 0.4.0 on nine processes, with 785 random draws of a write, a tagging or a deletion on 200 keys each, half of them versioned, and then `undelete` back to a time under 0.4.0 | 146 deleted keys, 42 of them overwritten first. Each had the object of a model, and no gap was reported. |
| Three lifecycle rules in those runs, put with three, seven and nine nodes upgraded | No other object expired. With mixed releases, 1 to 4 of 10 keys had not expired after 7 s, as the changelog allows. The last rule expired all. |
| A new rule with full data drives, and with full index drives | It is applied; `test/fullness` now checks that. |
| Restored versions around `--time` | [One bug](bug-undelete-took-a-restored-version-for-the-original.md) |
| Reused results of an audit | [One bug](bug-resumed-audit-hid-dangling-entries.md) |
| The intermittent test of a failed link | [One bug](bug-health-dropped-voters-that-probe.md); it then passed 50 runs on busy cores. |

Only read, without a find: the merged links and gaps of `undelete`; the audit's ID across splits and recoveries; a deposed leader, old rules, Object Lock and clock steps in a
pass; and the summaries of manifests, which keep every field and extent ID that retention uses. Deleting the current version by its ID makes `undelete` read a chunk that it does not need.
## Rewrites, listings and repair in an outage

Checked in virtual time, apart from the [long outage](working-without-a-site.md). No check lost an object or gave a wrong answer.

| Check | Result |
| --- | --- |
| A GET just after a partition | It was [refused](bug-read-refused-after-partition.md), and now waits. |
| All nodes compact a cluster that is 96% full | PUTs are accepted again. |
| Control's leader restarts while batches hold leases | No running batch is granted again. |
| A shard file of an open extent is deleted | A read reports it within 10 s. That delay had made `TestStragglerIsNotReportedAsDamage` end before any report was possible. It now waits long enough. |
| Files of a large group are truncated | Health counts them as intact until a listing finds them, which is now [sooner for many](shard-file-listings.md). |
| The decode of both live sites, with a wrong source and each of 16 nodes cut off in turn | The shards are right. Release 0.4.0 was only read: it accepts secondary slots of any site, and verifies their units. |
| The changed `TestRebuildProceedsDuringSiteOutageAtZeroMargin` | It accepted two byte counts, and now computes the one that applies. |
| The changed `TestRebuildTimeCountsSharedSourceReadsOnce` | It is as strict. The model ignores that one decode yields at most six shards, so it is too optimistic for a group that lacks more. |

## Subscriptions, the completion from a peek, and large downloads

No loss and no wrong answer was found. The intermittent failures had causes in the product: [the burst window](bug-overload-reopened-the-burst-window.md), [split votes](bug-simultaneous-campaigns-split-the-votes.md),
[tombstones on former drives](extent-tombstones.md#drives-that-leave-the-group) and [peeks during an overload](follower-commit.md#subscriptions).

| Check | Result |
| --- | --- |
| 1,104 completions on 12 processes, each racing a replacement or an abort through random gateways, with paused nodes, a low write limit and 952 collected extents. Followers answered 68% of the remote mutations. | No conflicting pair succeeded, and every key read back as its responses implied. |
| Completions from frozen replicas, in `TestCompletionFromAStalePeekCommitsOnlyTheCurrentParts` | Correct in five cases |
| The recovery fence of a subscription, at the store and at the client | Each has a test and a mutation now. |
| Upgrade from 0.4.0, rollback and version 6 under load, once | 78,716 operations without a violation |
| Bulk deletion of 1,500 objects and 900 versions on real processes, and `undelete` | All returned with their bytes. |
| 306 range downloads of multipart objects in virtual time, with pauses, cancellations, a crashed node and, in 11 of 17 runs, a relocation midway | No wrong byte, and no reservation remained. |
| 300 connections with requests pipelined after refused bodies, without TLS | Every request had exactly one response. |

The pacing, the reports of slow nodes and the worker pool were read and run under the race detector, without aimed faults. No range moved between cells under subscriptions.
A completion checks the durability of the locators that it has peeked at. If a replica lags for longer than it takes to relocate a part and then lose its new extent, the completion would not notice that loss. I did not reproduce it.

## Policies and temporary credentials

[Background jobs bypassed a Deny](bug-jobs-bypassed-a-deny.md), and [a session policy occupied a gateway](bug-session-policy-occupied-a-gateway.md). These ran once each on nine processes, and found nothing:

| Check | Result |
| --- | --- |
| The same keys before and after a rolling upgrade from 0.4.0 (24 keys, 6,936 answers) and from `31724c54` (44 keys, 12,716 answers) | No refusal changed, apart from operations that had answered 501. |
| Policies, roles, sessions and anonymous reads while 0.4.0 runs | Nodes of both releases refused each. |
| Seven condition keys through forms and presigned URLs, with repeated, empty and unsigned values | Every `Deny` held. |
| Revoked sessions under clock steps of −1 h, +13 h and −50 s, and a kill of all nodes | They stayed revoked. An expired session stayed expired after a step back and a restart. |
| 930 denied requests per second on one gateway, with 20 ms between sites | Each other node used 2% more of a core. A gateway has one read of control in flight. |
| ceph/s3-tests at `b1fd5aae`, before the fixes | 305 of 305, 53 of 53, and the same 17 of 18 on policies |

Eight simulated tests that depend on timing and the tests of `internal/session` passed 50 times under load. Recoveries ran only in virtual time.

## Earlier reproductions

The 98 scripts ran six at a time on four busy cores: 91 passed at `b1fd5aae`, and 85 at `1d857408`.

- Four expect behavior that has changed by design, and pass when adapted: a PUT on a full index store, `maintenance` before `safe-to-stop` in an outage, the delay before a single voter is replaced, and `attest` after two sites were killed.
- The download rate behind HAProxy still fails, with 2.1 to 2.2 of 5 MB/s. The age of noncurrent versions is still undecided.
- Seven scripts on overload and memory failed at `1d857408` beside seven processes of repeated tests, and the one on a slow site also at `b1fd5aae`. Five passed with at most four scripts running.
  Those on a burst and on re-encoding failed once more, the latter with a p99 of 1,008 ms, and passed with two. They need a run on an idle machine.
## Erasure by key, duplicate rewrites and retentions

No check lost an object. [Three locations kept names](bug-erasure-left-names-behind.md), [a large search never began](bug-large-index-search-never-began.md), and
[a retention ended 0.57 s early](bug-small-clock-steps-ended-retentions.md#a-retention-that-begins-during-a-step).

**The intermittent test of a second erasure was no loss.** It fails the writes of the index's log, and a node avoids drives on which its writes fail. The node that led both stores therefore sometimes stopped the log of
control too. The recovered row then named a deleted table, the search of the index moved all records, and the extent was deleted before a second table. In all 6 such runs of 26, every object read back.
The first guess, the failing checkpoints of control, was wrong: 5 of 17 runs took that path without them. With separate leaders, 18 of 18 passed, and both mutations of the incarnation are detected.

In virtual time, these passed, each with a compaction or a read after the deletion of the extent: a repacker that is paused until its output has lost names; two repackers of one input, with an erasure and with a recovery
of their lost relocations; a paused maintainer with an older table; control restored during and after the replacement of a table; a rewrite that spans a recovery; tables of a site outage. Each ran only one to three times.

Twelve tests of the default run passed 10 to 12 times each, on four cores of a machine with a load above 200. Fifty runs did not fit. Only the search for names with a feed, a replication and an inventory ran on real processes.

## Witnesses on other nodes, and the replacement of voters

Reading the code gave four finds, each first shown in virtual time or in control's model:

- [A deposed leader acknowledged a lost write](bug-delegated-snapshot-acknowledged-another-entry.md) after a delegated snapshot.
- A wait of two minutes for witnesses restarted every blocked store, and a clean restart could block where SIGKILL served; see [node-witnesses.md](node-witnesses.md).
- [A machine that kept failing was never replaced](voter-return-delay.md#a-voter-that-returns-later).

| Check | Result |
| --- | --- |
| Six voters restored from a random moment of a change of witnesses, with stale and restarted witnesses | No leader in 100 seeds. With a read quorum of one, 17 of 30 seeds elect one. The first two versions of this test missed that mutation: delayed writes updated the stale registers. |
| A site and a rack fail, for each site in turn, with 9, 12 and 42 machines | Writes resume within 0.5 s |
| A rolling restart in that state, with 9, 12, 15, 18 and 42 machines | Only 12 blocked, which is fixed |
| Real processes, 9 voters without drives and 12 storage nodes: SIGTERM one by one, then all or all but one voter start; a power loss in an outage; six voters restart in an outage | Service resumed unaided each time. The model of Object Lock then failed on a refusal 12.9 s after a retention date, so the history was not checked. [That refusal is now `SlowDown`](bug-ended-retention-was-refused-as-locked.md). |
| The same cluster with `permanent_witnesses` at 150 PUT/s, and staggered crashes of two sites' voters | Ready 1.3 and 0.9 s after the second crash; the history is correct |
| Upgrade from 0.4.0 and rollback under load | Pass |
| Fault schedule 2, twice on overloaded cores | Correct histories, but `ERASURE_OVERDUE` outlasted the three minutes for convergence. A third run on less loaded cores converged there, which suggests overload. Its time limit ended it in the last convergence. |

A default `voter_replacement_delay` for every third seed had removed the replacement of voters from half of the default schedules, and from the only one with erasure. It is now a further schedule.

Only read, and not run: stop records beside hung, unmounted or corrupt drives, and a delegate with a wrong row. One hung drive silences its node as a stop witness, and so does one corrupt record on a node with one or two drives.

## Feeds, replication and inventories

In virtual time, these found [five bugs of replication and two bad defaults](bug-replication-order-and-failures.md): a restoration after a metadata recovery, a second
verification, a lasting 500 for one key, deletions that arrive after their timeout, a full cluster, and new settings at cluster version 5.

These found nothing:

- Deletions without a delay that race with an upload, an undelete and the removal of a marker; a source whose versioning is enabled and suspended in turn; a gap and a reset of the feed during replication.
- The feed after the loss of either of two index cells, with an archiver that is cut off from each site in turn, and with one node of the previous cluster version. That node ran this binary, not 0.4.0's.
- An index that was rolled back under a false attestation, once. The feed's job failed and the cursor waited until the fork was detected, and then it got `FeedReset`.
- OpenTofu 1.11.5 with the AWS provider 6.46.0 on nine processes: queue, topic and Lambda rules, three replication configurations and two inventories were applied and changed, and each following plan was empty.

The tests of backups spend their CPU time on the idle cluster. Four gateways in place of nine took two of them from 9.1 to 6.4 s. `GOGC=400` saved another 10%, and was not adopted.

## Histories with the feed, locks and replication

These ran on real processes with 20 ms between sites, on four saturated cores. Power losses dropped the unsynced writes of one loop filesystem per node. Each run ended by reading every key and every feed without a site and a drive.

The independent checker now requires the feed of each key to be the write order of a linearization of that key. It also checks watermarks, a second read in partitions, a webhook that fails 10% of its requests,
deletions that race with locks, a session's policy, inventories, and the final contents of a replication's target, which was a bucket of the same cluster. It found 11 of 12 planted violations. The other removed the event of a deletion that overlapped two PUTs and another deletion.

| Commit | Faults | Requests | Feed events | Result |
| --- | --- | --- | --- | --- |
| `882d4722` | 16 kinds on two cells, 20 moved ranges | 55,380 | 11,894 | [A version was not replicated](bug-replication-forgot-a-skipped-version.md). |
| `6a4a7032` | Upgrade from 0.4.0, rollback, version 6, first master key; four total power losses, one with both releases | 151,837 | 3,330 | No loss or wrong answer |
| `d532010a` | 14 kinds on two cells, with two total power losses | 69,701 | 12,280 | No loss or wrong answer |

The checker reported twelve more requests, all correct refusals. Nine `SlowDown` messages of locks and sessions lacked the wording that it expected, and two retention dates passed while their PUT waited.
One completion got `SlowDown` during the upgrade, 2 s after slots of the stopped site were replaced: the harness had a `rebuild_delay` of 20 s and omitted `maintenance`, and the part was written while another site was stopping. 64 completions aimed at such a restart succeeded.

An erasure at `882d4722`, without a master key so that `grep` sees the system bucket, removed 110 of 120 names. The other ten were the failed keys of a replication whose target was down, which [the manual now excludes](../docs/erasing.md#not-covered).

**The long runs are incomplete.** Seeds 710001 to 710022 of `TestSchedules` passed at `882d4722`, of a planned 300. Seeds 710023, 710024, 710025 and 710027 were ended by the watchdog while the schedules got about 5% of a core.
A repetition of 710023 on the saturated cores ended the same way, at virtual second 26 instead of 135. No dump had a goroutine waiting for a mutex, and all four seeds passed once they had more CPU, so starvation is the likely cause.
Of the scenarios with `-faults.full`, 15 finished at `6355fd9d`, with the replication's fix, and 14 passed. `TestRollingRestartFailsNoRequestOnOtherGateways` **failed**: 8 of 191,189 requests
got `SlowDown` with `storage_overloaded`, at 2,000 PUT/s on cores shared with another scenario, a history and the schedules. Its history was correct. It needs a run on an idle machine.

## The test of two repackers depended on the placement

`TestErasureCoversTheNameTablesOfTwoRepackers/repack.before_relocate` failed in 3 of 7 traced runs. It pauses a repacker's goroutine, and isolates its node for a minute so that another node takes the lease.
An output needs every drive of its group. In the failed runs no node got a batch during that minute. The paused node renewed its lease within 1.1 s of the heal, and then every 5 s for ten minutes.
In eight further runs, the four with one group that had no drive of that node relocated during the isolation, and the four without such a group did not.

The product is right: a stopped process renews nothing, and every step of a rewrite has a timeout, which the test's hook ignores. The test now also pauses the renewals, at the point `gc.before_renewal`,
until the second repacker has relocated. Its other steps and its assertions are the same, and those eight runs passed. `TestRecoveryFindsTheCopiesOfTwoRepackers` has the same steps, and the same change. The two tests then passed 40 and 10 times under load.

## Earlier releases, reproductions and other implementations

All of these ran on real processes on four cores, once unless stated otherwise. None found a loss or a wrong answer.

**Of the 98 reproduction scripts, 92 pass unchanged.** The 14 on overload and memory ran two at a time on otherwise idle cores at `d4641ada`, and all passed. The others ran four at a time at `c387cb96`.
Four of the other six expect a promise that this release has changed on purpose. Their adapted copies ran at `bd0436a4`.

| Script's subject | Why it fails unchanged | Adapted copy |
| --- | --- | --- |
| `safe-to-stop` with two full index drives | The range now refuses PUTs from its second full voter on. | Passes: the PUT gets `index_full`, a DELETE succeeds, and `safe-to-stop` refuses the third site. It also passes with one full voter. |
| Guards in an outage | `maintenance` must now precede `safe-to-stop`. | Passes for a machine without a vote, an index voter and a control voter, with a PUT and a GET during each stop. |
| Retirement of a removed replica | The only absent voter is replaced after 5 minutes, and the script waits for 80 s. | Passes with `voter_replacement_delay=2s`. |
| Return of one of two killed sites | That needs an attestation now. | Passes with the command that health prints. If only the voters are killed, it passes unaided with `permanent_witnesses`, and **still needs the attestation by default**, as the README says. |
| Age of noncurrent versions | The script steps only the wall clocks by a day, and the cluster time ignores such steps. Its setup therefore timed out before the check. | Passes with `boot_clock_offset_ms`, which simulates elapsed time. |
| Download rate behind HAProxy 2.6 | **It is still 2.2 MB/s without the sysctl.** | Passes with the sysctl, and a download at 8.2 KB/s then completes. [HAProxy 3.2 needs none](bug-haproxy-cuts-slow-download.md#cost), and passes. |

| Check | Result |
| --- | --- |
| `scripts/run-long-tests upgrade` at `d4641ada` | Both tests pass, with 75,381 operations in the history. The latency objective was missed at 300 PUT/s on these cores; the test does not require it. |
| 0.4.0 writes a checkpoint and a log. All index directories are deleted, and this release recovers them. It then runs `undelete`, reaches version 6, encrypts, and recovers again. | Every object, version and listing, and an access key of 0.4.0, was right after each step. |
| The same data is upgraded first. `undelete` reverses deletions of 0.4.0, and a recovery without a site follows. | The same |
| The seven archives of 0.1.0 to 0.4.0, and the new one that `b6e265d1` wrote, in virtual time | All open; the new one in 50 of 50 runs under load. |
| ceph/s3-tests at `bd0436a4` and at `c3759d37`, on nine processes | 305 of 305, 53 of 53, and 17 of 18 on policies, both times |

`test_head_object_404_with_policy_prefix` stays failing. A 404 would disclose nothing that a listing does not. But the gateway would have to execute a request that no policy allows, and
`TestNoRequestGainsARightThatAPolicyWithholds` requires 403 for exactly that request. One more passing test does not justify an exception in the authorization.

**Formats.** The record of a job had no version, and has one now. The table of formats lacked feeds, jobs, name tables, the origin of a copy, and version 2 of the index's commands.
The test of the new archive detects a changed version of envelopes and of name tables, and a changed prefix of feeds and of jobs. It first missed the last one, because a job without its record finds its copies at the target.
A name table is written only for 1.2 MB of encrypted records, which take 2.6 MB with parity. The archive has 4.3 MB. A first attempt had 7.5 MB, because that ciphertext shared its parity with 5 MiB of zeros.

**No real Kafka broker was tested**, because neither Debian 12 nor conda-forge offered one. The mock cluster of librdkafka 2.14.1, which shares no code with the product's client, took its place with three brokers and six partitions.
One broker stopped and its leaderships moved, all stopped for 40 s, and five Produce requests then got errors. librdkafka's consumer read all 1,091 events in the order of their keys, and 3 duplicates.
The mock refuses ApiVersions 3 and 4 with a malformed response, so a proxy corrected that one frame. TLS, SASL and a broker's storage were not part of this check.
## Two seeds that failed for the test's assumptions

Seed 720058 of `TestSchedules` [timed rebalancing](bug-simulation-timed-rebalancing.md). In seed 721015 of `TestMetadataRecovery`, `recover` refused because one survivor alone had an entry of one range.
The test assumed that ten seconds without clients leave no entry in flight, but the neighboring range had split 0.8 s before the loss. That refusal is the documented one. The test now follows the runbook if
the replicas' applied indexes show such a survivor, as the schedules do, and still requires a linearizable history without any lost write.

## Mutations and input files

Of the 215 mutations added since 0.4.0, 198 ran on the product code of `c88408e0`, and 193 were detected. [The five others](test-layout.md#surviving-mutations) are detected by new tests.
The remaining 17, and the 251 that 0.4.0 already had, were not run.

The readers of the cluster file, the key files, policies and PEM files got 131 variants of their samples, such as other line ends, spacing and spellings. None crashed or misread one, and 45 were refused with a message.
A [byte order mark](bug-byte-order-mark-in-security-files.md), tried separately, was refused in the root key and in PEM files. `deadcode` found two functions that neither a program nor a test reached, both in `test/harness`.

## A review of the last changes

A reviewer who had written none of them read the product's changes after `c387cb96`, and found two defects. Both are fixed, each with a test that failed before.

- A survey [counted a voter that had failed during it](bug-health-was-critical-after-a-site-returned.md#a-retained-report-counted-a-voter-that-had-failed). Only a unit test showed that.
- `keys revoke --created-since` listed nothing if the revocation was in effect but not archived, and a repeated command has nothing left to list. It showed on nine processes whose drives were deleted. The error now has the list.

| Check on nine processes, with sites 20 ms apart | Result |
| --- | --- |
| 140 retentions, each tried every 0.3 s with DeleteObject, DeleteObjects or the removal of the retention, and the bypass header in compliance mode. The control leader, two sites or all nodes were paused eight times, for 3 to 7 s. | None ended less than 2.06 s after its date, half within 2.16 s, and the last after 13.9 s. No request that began over 0.3 s after the date got 403. |
| All nodes are killed, and serve again after 10.4 s | Two running retentions, and one that was set right after the start, ended 11 s after their dates, as `SlowDown` had advised. |
| `keys revoke --created-since`, four times, while the stolen key creates keys on six nodes | It listed exactly the 248 keys that had been acknowledged, and each destination. No such key remained active. |
| Every file of the security directory has a byte order mark and CRLF | The nodes start, and `init`, `health` and the rotation of the master key work. |
| The output of `init`, `master-key`, `maintenance`, and `status` with four of nine nodes | Correct |

A first run showed retentions that ended 1.1 s after their date. That was the client: boto3 truncates the date in the header to whole seconds.
Lifecycle rules on locked versions, locks beside nodes of 0.4.0, the version of a job's record, and the omission of `.system` after a recovery were only read.
The 76 bytes that `plan` adds for an envelope agree with its format, which has 73 bytes before its field's header. They were not measured, and nine of them are the same in every row.

| Changed test | As strict as before? |
| --- | --- |
| The lock model | Yes, but the new margin hid 2 s of any error. A success now needs the margin too. The model does not bound `SlowDown`. |
| The end of moves in the simulation | No: a slot that moved during the check of the blocks was not verified on its new drive. Fixed. |
| `acl` among the unsupported requests | No: nothing checked that `PUT` or `DELETE` with `?acl` leaves the object unchanged. Restored. |
| The two tests of two repackers; the single survivor in `TestMetadataRecovery` | Yes. Their assertions are the same, and the recovery is repeated only if the replicas confirm the refusal. |
| The stripe intervals of 28 ms | Yes. Both equal the new default, and the limit on the stripes fell from 56 to 42. |
| The shortage of descriptors in `pebblestore` | Yes. The next test still starts the real monitor. |
| The shortened tests of a retention after a step, and of failing passes | Yes. The first fails if the date is ignored. The default of five minutes has its own test. |
| The erasure of 1% of the objects; backups with four gateways | The assertions are the same, but the first now runs only in `scripts/run-long-tests`. |

## Random fault schedules after the fix of the retried read

Each schedule ran once on four cores, beside other tests at the lowest priority, and passed completely. The last column is the time from the check of the first history until convergence, which has two stages of at most three minutes.

| Seed | Operations in the history | Convergence |
| --- | --- | --- |
| 2 | 431,121 | 67 s |
| 1 | 417,949 | 57 s |
| 3, with `-faults.keep-voters` | 370,388 | 56 s |
| 4 | 390,694 | 66 s |
| 2, beside other tests at the same priority | 475,065 | 105 s, and 140 s after the second phase |

The last run was an attempt to repeat the lasting `ERASURE_OVERDUE`. After the faults, `erase status` listed extents in all 24 groups for 85 s, and no location was left about a minute later.
That fits a backlog that depends on processor time, but the failure did not repeat, so its cause is not proven.

## The last histories, and an erasure with a master key

The extended checker of ["Histories with the feed, locks and replication"](#histories-with-the-feed-locks-and-replication) was not kept, so it was written again. It shares no code with the product.
**Nine histories with 1,047,758 requests showed no loss and no wrong answer.** Of those requests, 77,919 found their gateway down and were never sent. All ran on real processes, with 20 ms between sites, on four saturated cores.

| Page | Promises that the checker verifies |
| --- | --- |
| Durability | P1 to P4. A write that got 4xx or `SlowDown` has no effect, and any other failed write has at most one. A truncated body is a correct prefix. One site alone acknowledges nothing. |
| Feed | The events of a key are exactly the changes of a linearization of that key. A live reader, a later one and three partitions agree. No watermark passes an unread change, and there is no gap. A webhook that fails 13% of its requests gets every event, signed and in order per key. |
| Versioning | Versions, markers and expiry by a tag. No deletion removes a version under a retention or a hold, also in a race. No retention is shortened or lost. |
| Backup | The target has every version with its bytes and tags, by the reported recovery point. Replicated deletions arrive, and `restore` gives the source's order. An inventory has each lasting version once, and its `feedCursor` precedes what it misses. |
| Security | Objects are reported as encrypted, and stay readable after a rotation of the master key. A revoked key is refused. |
| Erasing | See [the search of the drives](#the-search-of-the-drives). |

| Commit | Faults | Requests | Feed events | Keys and versions read back |
| --- | --- | --- | --- | --- |
| `c387cb96` | 17 kinds; no deletions replicated | 110,190 | 27,344 | 12,534 |
| `c387cb96` | Upgrade; no deletions replicated | 163,656 | 7,282 | 18,270 |
| `2029ed22` | 20 kinds on two cells; 193 ranges, 81 of them moved | 93,873 | 18,970 | 9,438 |
| `2029ed22` | Power losses, leader changes, missed splits and wrong clocks; 272 ranges | 107,089 | 24,508 | 12,031 |
| `2029ed22` | Upgrade | 114,421 | 7,611 | 11,572 |
| `0c660628` | 19 kinds with the 18+18 code | 115,808 | 24,470 | 11,705 |
| `7e3908e5` | 30 power losses, 11 of them of all nodes, and crash points; 174 ranges | 120,886 | 19,974 | 12,267 |
| `7e3908e5` | Upgrade | 112,892 | 5,114 | 11,611 |
| `7e3908e5` | 19 kinds | 108,943 | 23,224 | 10,858 |

An upgrade goes from 0.4.0 site by site, rolls back, upgrades again to cluster version 6, creates the master key, enables the features, and continues with faults. All nodes lose power once with both releases, and once just after the hold of the version is released.

| Promise | Evidence |
| --- | --- |
| P1 durability | 252,709 acknowledged writes, and 269,496 bodies compared with what was sent. 66 power losses of a node, a site or all nodes; emptied drives, bit rot, damaged indexes and restored sites. Each run read everything back without a site and a data drive, and six read it again after the loss of an index drive too. |
| P2 consistency | Every key had a linearization, and no search reached its limit. That includes 2,774 writes with an unknown outcome. None of 75,046 refused writes took effect. |
| P3 listing | 87,955 pages, each key of which is a read in that linearization, while one range split into as many as 272. No page repeated or skipped a key. |
| P4 site outage | 264,587 requests during single faults that must be masked, including 8 power losses, 3 partitions, 2 pauses and 27 upgrades or rollbacks of a site. On the unaffected gateways no read failed, and five writes got the documented refusals below. With two sites down, 1,202 requests included no acknowledged write. |

### Checks of the checker

It found all 71 planted violations. One was missed at first: the removed event of an expiry that a PUT followed without a read between them, which no client can observe. The plant now removes the last event of a key.

**The first model of a power loss was too weak.** It shut down one loop filesystem per node, as the earlier histories did. A binary without `O_DSYNC` and `fdatasync` on the data drives *passed* a power loss of all nodes, because a completed `O_DIRECT` write was already in the image.
Now each drive and index has its own image on an outer filesystem, whose page cache acts as the disk's volatile cache, and the outer one is shut down first. That binary then lost acknowledged objects, and the checker reported it. Only the three runs at `7e3908e5` had this model. Neither model tears a write.

It raised 18 false alarms. After each correction, the same record passed.

| Count | Alarm | Cause |
| --- | --- | --- |
| 12 | `Date` was up to 10 s old. | It equals `Last-Modified` [until that date is final](final-write-times.md). The checker now verifies that no later write has a final date. |
| 4 | The deletion of a version with a retention got `SlowDown`. | The gateway could not confirm that the retention had ended, as the manual states. |
| 1 | A copy got `SlowDown` with `concurrent_change`. | It raced with two changes of the bucket's versioning, and with overwrites. |
| 1 | A key had no linearization. | An unknown PUT took effect and expired. The search took later reads first, and so passed the time in which the rule was enabled. |

### The search of the drives

Two erasures ran at `c387cb96` with a master key, two feeds, a failing webhook, a replication to a second cluster, and two inventories, whose files were deleted as the runbook says. The objects were small, large, multipart, aborted, overwritten, copied and hidden by markers.
The second run added objects that 0.4.0 wrote in clear text, and 150 MB of other objects, so that repacked extents had name tables. A site was down during its deletions, and pairs of nodes were killed during its erasure, which took 118 s.
`test/filesearch/forensics` searched every file of every node, with the master key.

| Searched for | Found before | Found after |
| --- | --- | --- |
| 40 names and 40 tags, in each run | All | None |
| 46 wrapped keys, in each run | All | None |
| The bytes of 44 encrypted objects and parts, in each run | 43 with the master key, none in clear text | None |
| Their 40 values of user metadata | None in clear text | None |
| 20 objects of 0.4.0: names, tags and metadata; the bytes of their 22 writes | All; 21 | None |
| 7 and 6 secrets: access keys, destinations and the master key | None | None |
| A secret key from before the master key | In clear text, as the manual warns | None |
| 40 objects and uploads that were kept: names, and bytes with the master key | All | All |

The one missing body of each kind was not examined; the workload overwrites some objects long before the search.

The histories did not cover Kafka, policies and sessions, default retentions, the bypass of governance, Parquet, gaps in a feed, overload, or a metadata recovery.

## A second check of replication, policies and undelete

There were two finds: [a late request reverts replicated tags](bug-late-request-reverts-replicated-tags.md), which is open, and [a replication ignored a `Deny` of two actions](bug-jobs-bypassed-a-deny.md).
Each row ran once at `7e3908e5`, on clusters of nine processes without added latency, on six busy cores.

| Check | Result |
| --- | --- |
| About 3,000 writes, changes of tags and deletions in two buckets, of which one replicated its deletions. The target was down, slow, failing at random, late, and failing for single keys. Gateways were killed, once all of them, and `undelete` ran twice. | Of 1,688 versions, one had outdated tags. Only the ten keys that were listed as failed lacked versions. |
| Then all metadata was lost under load and recovered, and the target began to accept the older versions that it had refused. | The restoration of the next row had all 2,207 versions of the source in their order, with their tags and metadata. The recovery's verification had also corrected the outdated tags. |
| Then two sites were destroyed under load, and "After the loss of two sites" was followed, without repeating deletions. The restoration was killed once, and so was its gateway, while a fifth of the backup's answers were errors. | It also had the 94 later versions from before the reported recovery point. A new target was accepted, but so was the old one, and the runbook now says why not to use it. |
| Ten `Deny` statements, each in a key, a session and a bucket policy, against the feed, listening, notifications, inventories and replication | The find above. A lifecycle rule needs no right to delete, which the manual now states. |
| Random writes and deletions, an `undelete` to an earlier time, more writes, the deletion of all keys, and a second `undelete`; with versioning, without it, and with it enabled in between | All 176 keys that had an object at `--time` got it back. |
| A private authority in `SSL_CERT_FILE`, for a target, a webhook, an identity provider and `restore` | All four worked. Without it, the target, the provider and `restore` failed with the cause in the message or the log; `restore` took 69 s to say so. The system's store and Kafka were not tried. |
| The manual's example of OpenID Connect with the AWS CLI, its thumbnail worker, and `mc watch` | All worked. |
| OpenTofu 1.11.5 with the AWS provider 6.46.0: a tagged, encrypted and locked bucket with a policy, a notification, a replication and an inventory | The next plan was empty. |

The new target had 1,404 versions for the 1,398 of its source. The six were not examined; concurrent scans can copy a version twice if its predecessor has the same ETag.
A review of the fix of delegated snapshots found nothing. At `647cd4c3`, ceph/s3-tests passed 53 of 53 on locks and encryption, and the same 17 of 18 on policies.

## Thirty days without a site, at full size

`test/measure outage` ran once with each ending, on 12 cores. All six checks of the history and read-backs passed. **Neither run met all targets**; [the entry](working-without-a-site.md#the-full-benchmark) has the misses and two fixes.

## A review of the changes after `7195e46d`

No change lost data or gave a wrong answer. There was one regression: [the shorter erasure cycle delayed recovery extents at a period of 30 s](erasure-period.md#the-shorter-cycle-delayed-recovery-extents-at-a-period-of-30-s). With the fix, the oldest lived at most 28.26 s in 27 runs.
Each of these ran once, on nine processes and four busy cores.

| Check | Result |
| --- | --- |
| `erasure_period=60s` and `quarantine_period=20s`, a node killed every 13 s, and a search of all files every few seconds | Each of 110 deleted objects was last found within 56 s. Three runs of `undelete`, 16 s into the quarantine, restored all 45 objects. |
| 629 MB written during a site outage, and re-encoded with overwrites, deletions and four kills | No two-site extent remained after 59 s, and all 600 keys were right without another site. The re-encoding may have ended before the first kill. |
| A replication of 619 changes of 60 keys, in which 107 writes to the target got 504 and arrived 2 to 45 s later | The current version of one key differed 55 s after the last change, and none after 125 s. |

In virtual time, the fourth recheck corrected tags that a request had reverted after 14 minutes and 50 s. The health survey, the rights of jobs and the pause between index searches were only read, and their tests repeated.
The new tests of those, and of batches, rechecks, revocations, set-aside stores, timeouts in a range's queue and the lock model each passed 50 times under load.

The changed tests of locks, two repackers, timeouts and set-aside stores are as strict as before. The simulation's limit on moves is looser since it applies only after two minutes, but still detects a stuck move and an oscillation.

The history checker's four corrections accept nothing that P1 to P4 forbid. Two excuse only a `SlowDown`, whose lack of effect is still checked; that for a retention has no bound in time. One only widens the search.
The correction for `Date` accepted more than the manual said: in the records, it equalled a `Last-Modified` of up to 47 s earlier, during a fault. That is the design, and the manual now says so.

## The last checks of the release

| Check | Commit | Result |
| --- | --- | --- |
| `-faults.full`, in two halves | `c387cb96`, `918ff5b5` | 14 and 12 scenarios passed, and none failed. |
| `go test ./...` on two cores, without root, from an empty cache | `32f1abf7` | It passed in 33 minutes. |
| ceph/s3-tests | `333fddce` | 358 of 358, and 17 of 18 on policies |
| The independent search after an erasure | `333fddce` | No name and no wrapped key remained. |
| Independent histories, with faults and with an upgrade | `333fddce` | 56,053 and 109,467 requests had no loss and no wrong answer. **Both runs failed the checker's rule that no write is refused during a single fault.** |

The checker was not changed, and the runs were not repeated. All eight refusals were `SlowDown`, which has no effect, and the promises allow it.

- One PUT got `drives_unavailable` 0.6 s after three drives on three machines of one site were emptied. Only the check of the durability rule before the commit returns that so soon, so its shards were presumably on those drives.
- Seven writes on one gateway got `lease_expired` when a site lost power 2.5 s after a partition had ended. That gateway had been without control for 19 s, and reached it within 0.4 s of the first refusal. So two faults overlapped.

Of the seeds 740001 to 740300 of `TestSchedules` at `aa6764b3`, 297 passed. Two failed with the refusal of `recover` below. In seed 740296, all nodes crashed while the simulated operator was replacing several voters, and control then waited for an attestation, which the harness did not give.
With a harness that attests, one of eight runs needed that, and all passed. Whether the manual's conditions for that wait held was not established. None of the three showed a loss or a wrong answer before it stopped.

The long simulations found [a delayed collection](bug-restored-extent-waited-for-the-search-pause.md), which is fixed, and [a needless refusal of `recover`](bug-recovery-refuses-survivors-after-gaps.md), which is open.
