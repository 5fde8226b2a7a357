# The fault check on separate machines

[A later section](#separate-virtual-machines) has the method, and the results of 0.3.0. The check was designed and run independently of the server code.

## Release 0.4.0

At `a3cfa14`, no recorded answer violated P1 to P4 or a lock, and the erasure completed. **The run ended before the full read-back:** the machines' time ran out 89 s into the metadata recovery.

The topology, settings and load were those of [the first run](#the-first-run-of-040), except for gateways of 3 cores, 400 s of load, and 2 further PUT/s of 0.5 to 12 MB.
Without faults, index machines used 48 to 81% of their processors, gateways 28 to 64%, and storage machines 11 to 50%. The capacity was not measured.

| Second | Event |
| --- | --- |
| 80 to 107 | The sites are upgraded from `f194536`, each after `admin maintenance` has approved it. A master key follows. |
| 115 | Repacking, short periods, the model and the locks begin. 24 marked objects, half of them encrypted, are deleted, and an erasure starts. |
| 136, 319 | One site loses power, for 10 s and 8 s. |
| 171 | All servers lose power. |
| 206 | A third of the index and storage processes are starved for 30 s, and the master key is rotated. |
| 244 | One site is cut off for 33 s, and a drive of another is emptied. |
| 361 | For 15 s, whatever one site sends to the others is lost. |
| 940 | All servers lose power, every index and control directory is deleted, and `admin recover` starts. |

An unsynced file was shorter after 158 of 208 restarts.

| Promise | Result |
| --- | --- |
| P1 | 953,508 acknowledged PUTs, and 428,158 GETs with the right bytes. No violation, but **only the 80 keys of the contended client were read back** after the recovery. |
| P2 | 1,733,472 operations and 24,661 model requests. No violation. |
| P3 | 4.6 million observations of a key. No violation. |
| P4 | 1,026,840 operations, in intervals that cover every fault under load except the power loss of all servers. No violation. |
| `503 SlowDown` has no effect | None of 29,609 refused writes was read or listed. |
| A locked version cannot be deleted | Of 1,776 attempts, 1,691 got 403, 53 got 5xx, and 32 no answer. Before the recovery, all 888 versions had their bytes, lock and encryption header. |
| An erasure completes | After 676 s. The marker was in 76 files of two sites before it, and in none on the 72 machines with data afterwards. |
| A power loss damages no store | The only logged error was the emptied drive. |
| The metadata can be recovered | PUTs were acknowledged about 21 s after the command's start. **It had not returned after 89 s**; in the first run it took 94 s. The lost writes, the audit and `undelete` were not checked. |

From 290 s after its start, the erasure waited mostly for rewrites, which finished about one group at a time. The cause was not traced.
Two repacking rounds logged unreadable stripes after the faults had ended; by their unreachable slots, the reads date from the one-way partition.
Of the small PUTs, 8.7% took over 250 ms.

### Rehearsals on one machine

The schedule without the one-way partition ran to its end twice, on 27 processes with separate roles, the 6+6 code and 100 PUT/s, with SIGKILL for a power loss and SIGSTOP for the partition.
Every acknowledged key was read back after the recovery, and again without a site and a drive. There was no violation and no dangling entry, all locks held, and `undelete` restored 12 of 12 objects.

| Commit | Keys read back | Erasure | PUTs lost by the recovery, at 100 PUT/s |
| --- | --- | --- | --- |
| `4b64a3e` with `9730d34` | 39,063 | 87 s | 182 |
| `08446b4` | 38,763 | 71 s | 54 |

## The first run of 0.4.0

At `bfe106b`, P1 to P4 and the locks held, and **an erasure did not complete**.

### Method

78 virtual machines with 105 cores formed three sites, 20 ms apart. Each site had three index and control machines of 2 cores, 21 storage machines of one core and one drive,
and two gateways of 4 cores. The settings were `group_width=36`, `repack_group_width=63`, `range_write_limit=1000` and `extent_max_age=20s`.
All clients ran on one more machine, so timestamps were compared exactly. For 355 s it sent:

- the main job at 2,400 PUT/s with `--size-scale 0.15`, 5% of the requests on contended keys, paginated scans, and a new date every 100 s;
- 120 PUT/s and 480 reads per second on 40 keys, from one client for each site's gateways;
- from second 89, `test/apimodel`, and `curl` uploads with compliance retention or a legal hold, whose versions another loop tried to delete.

That is 24 PUT/s per server core, half of the operation rate of the reference cluster, but with 15% of its bytes. The capacity of this cluster was not measured.
Without faults, index machines used 47 to 53% of their processors, storage machines 27 to 33%, and gateways 31 to 37%.

| Second | Event |
| --- | --- |
| 16, 39, 62 | One site is upgraded from `f194536`, after `admin maintenance` has approved it. |
| 79 | A master key is distributed. The file came from `init`, not from `admin master-key create`. |
| By 91 | `repack_age=10s`, `quarantine_period=20s`, and 3 s for epochs and collection. Twelve marked objects, six of them from before encryption, are deleted, and an erasure starts. |
| 110, 291 | One site loses power, for 10 s and 8 s. |
| 142 | All servers lose power. |
| 178 | For 30 s, a third of the index and storage processes alternate between a stop of up to 0.4 s and a run of 0.1 to 0.3 s. |
| 215 | One site is cut off for 33 s, with its gateways still reachable by clients. A drive of another site is emptied. |
| 375 | All servers lose power during 100 PUT/s, and every index and control directory is deleted. `admin recover`, `audit`, `recover --release` and the read-backs follow. |

A file that each server appended to without syncing was shorter after all 130 restarts at which it was measured.

### Results

| Promise | Result |
| --- | --- |
| P1 | 885,851 acknowledged PUTs. After the recovery, 811,097 keys were read back. A third of them were read again with a site and one more storage machine cut off. No violation. |
| P2 | 1,541,761 operations under faults, and 24,177 model requests, checked before and after the recovery. No violation. |
| P3 | 3.9 million observations of a key, while one range split into 25. No violation. |
| P4 | 1,249,543 operations, in intervals that cover the load except seconds 135 to 165. No violation. |
| `503 SlowDown` has no effect | None of 3,500 refused writes was read or listed. |
| A locked version cannot be deleted | Of 938 attempts under faults, 896 got 403, one got 503, and 41 no answer. After the recovery, all 156 versions had their bytes, lock and encryption header, and refused deletion. |
| A recovery loses at most 10 s of writes | It lost 71 PUTs, acknowledged in about the last second. The command took 94 s, but PUTs were acknowledged within 14 s of its start. |
| No dangling entry | None among 784,326 keys, with about 3 GB repacked by then, and 10 GB before the second read-back. |
| A power loss damages no store | The only logged error was the emptied drive. Health was `ok` after the first read-back. |
| An erasure completes | **It had not after 560 s.** The drives were therefore not searched for the marked objects. |

The collector checks a catalog extent for cluster keys before it deletes it. That check, added in `d256934`, used `drive.ReadRecovery`, which a node with only the storage role could not call.
Eleven recovery extents stayed in quarantine, two of them for 440 s. `43f1f2e`, written independently during the run, grants the right. Some object extents also still awaited their rewrite or quarantine.

Latency was not a promise here, and missed the objective: 12% of the small PUTs took over 250 ms. Most came in bursts of 10 to 20 s, around seconds 95, 170, 245 and 305,
and 1,338 PUTs were refused with `range_overloaded`. The first burst coincides with the purge of the index stores, and the first and last with a new date. My guess is that relocations
competed with clients for the low `range_write_limit`; that was not traced.

Not run: wrong clocks, restored or damaged stores, one-way partitions, a rollback of the upgrade, key rotation, `undelete`, phones, and full-size objects.

### On one machine

The schedule also ran on 27 processes with the same separation of roles, the 6+6 code and 150 PUT/s, with SIGKILL for a power loss and SIGSTOP for the partition.
At `ca2d864` and `18ed23e`, which precede `d256934`, there was no violation, the recoveries lost the last 2 s or less, and the erasures completed in 98 and 90 s.
The marker was in 37 and 29 files before them, and in none afterwards.
At `8d59046`, with the fix, the erasure completed in 98 s, and the marker went from 43 files to none. That run was stopped there, and its history was not checked.

## The upgrade from 0.3.0

At `d0ca551`, P1 to P3 held, but one undelete was silently incomplete, and one repetition violated P4. Twelve processes ran on one machine, on tmpfs, with 20 ms between sites and
the `contended` workload at 200 PUT/s, so no unsynced write was lost. Each cluster was created by `f194536`, lost one drive, and followed the upgrade runbook.
`tristore check` then checked the history and a read-back, and `admin undelete` had to return the exact bytes of objects deleted at each stage.

| Schedule | Acknowledged PUTs | Operations | Undeleted |
| --- | --- | --- | --- |
| Node by node, version 5, master key; recovery from empty index directories after 10 idle seconds | 9,600 | 20,878 | 64 of 64 |
| That recovery while the version is held at 4 | 5,210 | 11,413 | 40 of 40 |
| That recovery after only two sites were upgraded | 4,652 | 10,190 | 40 of 40 |
| Site by site with a rollback; a paused and a partitioned site; SIGKILL of all nodes; old and empty index directories; a site plus a drive | 20,508 | 44,726 | 44 of 48 |

The four missing objects were deleted under 0.3.0, about 6 s after the cluster's start, and the command exited with status 0.
Inferred, not confirmed: they precede the first checkpoint. After each recovery, `undelete` reported a gap although every object returned.
A repetition of the last schedule undeleted all 48 objects, but two of its 10,915 operations in outages were writes that failed without `SlowDown`. The cause is unknown.

## Release 0.3.0

| Run | Commit | Result |
| --- | --- | --- |
| All phases, with 6 storage machines of 3 drives per site | `bcf135e` | 223,224 acknowledged PUTs, 1.24 million operations, 209,196 keys read back; no violation. The upgrade stopped after one node, and the power losses completed it. The model could not enable versioning, so it has no result. The recovery took 12 s and lost 76 PUTs at 100 PUT/s. |
| The upgrade alone | `df2fdda` and the next two fixes below | It stopped at the first storage machine. |
| All phases, with 13 machines of one drive per site | `99dc196` | 237,769 acknowledged PUTs, 1.32 million operations, 31,324 model requests, 221,988 keys read back, 191,725 operations in nine P4 intervals, 4 GB repacked; no violation. The recovery took 21 s and lost 162 PUTs at 100 PUT/s. |
| 5,040 simulation schedules | `99dc196` | Nine failed, none with a wrong answer or a lost object: six undecided searches of the model, two failed drives that were never removed, and one wrong oracle. [simulation.md](simulation.md#release-030) has the fixes. |
| All phases, and pauses and partitions under contended keys for quorum reads | `a151c7a` | On 39 machines: 330,802 acknowledged PUTs, 1.44 million operations, 45,188 model requests, 255,939 keys read back, 544,010 operations in 14 P4 intervals; no violation. The recovery took 14 s and lost 30 PUTs at 100 PUT/s. |
| Two rehearsals of the next run, with 66 processes on one machine, a third of its load, and SIGKILL for a power loss | `3abf507`, `3dea0c8` | No violation. The first logged a false disagreement of replicas during a split; see [code-review.md](code-review.md#third-review-before-030). |
| All phases, with seals after a site's restore and gateway faults, on 9 machines | `449ab5f` | The current results |
| That schedule on one machine, as in the rehearsals, after two later changes to pacing and admission | `43f19b6` | 150,880 operations and 21,181 model requests; no violation. The recovery lost 38 PUTs at 33 PUT/s. |

A process on each server appended to a file without syncing. The file was shorter after 298 of 302 restarts at `99dc196`, and after all 223 at `a151c7a`.
All clients ran on one machine, so the checker compared their timestamps exactly.

| Failure | Cause | Fix |
| --- | --- | --- |
| After the first node of the upgrade from `eb0c86b`, `safe-to-stop` refused every other one, with a margin of −18 | The ping response had gained the list of examined drives. An old node sends none, so none of its drives counted. The upgrade test runs one binary at two versions, and cannot see that. | The response says whether drives were examined. |
| `safe-to-stop` then refused every storage machine, with a margin of 0 | Inferred: its three drives shared a device, which health reports. An open extent counts as the weakest possible stripe, whose spare slot is less than one such device. | None. With one drive per machine, every step was approved. |
| `tristore admin capacity` failed with "bucket is deleted" | The index commits a deletion before the map shows it. | The bucket is skipped. The command still reads the buckets one at a time. |
| Random schedules 1002 and 1006 at `bcf135e`: `ERASURE_OVERDUE` for 3 minutes, with an `erasure_period` of 90 s. Seeds 1001 and 1003 to 1005 passed. | My first guess, a clock jump of 400 days, was wrong. In 1002, an output of 90 MB was two thirds relocated after 140 s: batches in key order go to one range at a time, whose limit was 150 writes per second. | A batch takes eight runs of keys from distant parts of the output. Both seeds pass at `99dc196`, which also has the erasure fixes of [simulation.md](simulation.md#release-030); the changes were not timed separately. |
| Random schedule 2005 at `99dc196`: 101 stale shard files on one node outlasted the 3 minutes | Inferred: all clocks had jumped 10 minutes ahead, so the files' quarantines began in the future. The sweeper restarted those only at every 15th sweep, after 5 minutes. | The next sweep restarts them. |
| Random schedule 2005 at `b2b2f82`: 85 recovery extents outlasted the 3 minutes | All were last written within 20 s of the same jump, and their retention waited for seal times in the future. | `628b7c0` resets such times. At `5f6d012` the seed passed, and the files were gone after 59 s. |

### The run at `449ab5f`

It upgraded from `eb0c86b`, and had 20 cores in all, so the load was a quarter of the previous run's. The busiest machines still used over 90% of their processors in both samples. The unsynced file was shorter after all 42 restarts.

| Fix | Evidence that the run reached it |
| --- | --- |
| A seal waits for a site that alone could decode a stripe (`3fafb32`) | With one site restored and the other without power, health showed `DATA_UNREADABLE`, and 29 provisional seals were logged. |
| A seal waits for former drives (`63e9c9c`) | With one site restored and slots of the other replaced, health showed `DATA_UNREADABLE` and `SEAL_WAITING`, and one provisional seal was logged. Health was `ok` 35 s after those nodes returned. |
| The same without a header (`e91f863`) | None: the logs do not distinguish that case. |
| A paused collector ends no later quarantine (`240f5e0`) | At least 1,274 extents were deleted with the conditional command, and collectors were paused for longer than a quarantine. No extent was restored, so the race itself did not occur. |

Both seal scenarios exceed a site plus a drive while they last, so P4 was not checked in them. The only errors in the logs concern the restored and damaged index directories.
The node whose WALs were deleted had just become a spare, so that fault tested nothing. Unlike the previous run, this one had no directory of another cluster.

### Two failed schedules at `a151c7a`

**Seed 312128 lost acknowledged stripes.** While a node of site 1 was down, writers used sites 2 and 3. Site 3 was restored from copies, data drives included,
so its slots answered "absent". A node of site 2 then crashed, which left nine units, too few to decode. The sealer waited for its three slots at first. Once they were
replaced it stopped waiting, and since its proof allows for only one rolled-back drive, it sealed the extent at length 0. It consulted former drives only when no slot had a header.

It now counts former and failed drives as unreachable before it drops any stripe. `TestSealWaitsForFormerAndFailedDrivesAfterSiteRollback` builds that survey and fails without
the change. The seed did not fail again in five runs without the fix, so it proves nothing about it.

A second case: if no reachable slot held the block, `findSeal` ended the extent although a whole site is unreachable, which is wrong if the stripe's other site was restored.
Waiting whenever the unreachable slots could decode a stripe closes it. The price is that no empty extent, and no two-site extent of that site, is sealed during a site's outage,
which two cases of `TestRecoverySealDecisions` required. They now expect the wait, and their former results once the site's drives are replaced.

**Seed 313002** crashed all nodes and wiped five index drives 0.4 s later. The recovery restored control after 3 s, and reached its timeout of 3 minutes without a result for the index,
whose ranges stayed unavailable. One more run of the seed passed. By the log, the five wiped nodes were control voters, but only four of them were index voters.
The five restarted survivors need an attestation, so the recovery rightly left them alone, but then waited without naming the remedy. Its progress line now does. The harness now attests the stores of a group that has exactly five voters left,
and `TestRecoveryOfControlWaitsForAttestationOfIndex` builds that state.

**Seed 400024** was the one failure among 64 further schedules. After a recovery, seven quarantined extents whose deletion control had lost were marked unrecoverable, and were still there
2 minutes after every key was deleted. No answer was wrong. My first guess, the pause after a search of the index, was wrong: a search of 102 ranges takes 0.8 s.
The recovery had restored 108 of 111 ranges, and the searching node had kept running. A route cache never removed an entry, so the route of a lost split hid the
recovered range, and no lookup could replace it. The search then retries silently for 30 minutes, and a gateway refuses the PUTs of those keys until its restart.
`TestRunningGatewayReachesKeysOfLostSplit` reproduced the latter; the seed itself did not fail again. A route now replaces those of earlier incarnations in its span.

## Release 0.2.0

This check replaced one of 250 s on 12 servers at `bc626e7`, which had 367,628 operations and no violation.

One cluster ran for 29 minutes: 21 servers in three sites 20 ms apart, each with 2 cores and 3 drives on one ext4 filesystem, with the 6+6 code and two index cells. `range_write_limit` was 200 or 800, `range_max_bytes` 6 MiB, and background periods 2 s to 5 minutes, so that splits, range moves, repair, scrubbing and compaction ran during the faults. Another machine ran `test/apimodel`, delimiter listings, and one client for each site's gateways.

A power loss kills the processes and discards the machine's unsynced writes.

| Phase | Commit | Faults |
| --- | --- | --- |
| 1 | `c8f9abe` | SIGKILL of the control leader; a paused site; power loss of a site, of all sites, and of all with only two restarted; a site cut off in both directions and in each one; one failed link; all sites separated |
| 2 | `c8f9abe` | At 2,000 PUT/s of 1 KiB, five power losses of all sites and two of one site, some during recovery |
| 3 | `c8f9abe` | 754 damaged shard files on 8 drives; index, control and data directories emptied, and rolled back by 35 s; a truncated MANIFEST; flipped bits in tables; an added row in one control replica; full disks in one site and in all; clock jumps of 10 minutes to 400 days; four nodes cut off until their drives were replaced, then power loss of a site before the rebuild |
| 4 | `c8f9abe` | One gateway overloaded, twice |
| 5 | `c8f9abe` | Every disk of a site destroyed, and a data drive and an index directory in the other two; a read-back from those two sites |
| 6 | `fbfc65a` | That site rebuilt; two power losses of all sites; full disks four times, three of them with two nodes killed; a site cut off |

| Promise | How it was checked | Result |
| --- | --- | --- |
| P1 durability | Every byte of every GET; read-backs after phase 2, in phase 5 and at the end | 535,027 acknowledged PUTs; 585,104 keys read back; no violation |
| P2 consistency | The merged histories, and the model of conditional writes, copies, range reads and bucket deletions | 2.8 million operations and 59,232 model requests; no violation |
| P3 listing | Paginated scans during 324 splits and 1,950 started range moves | 9.9 million observations of a key; no violation |
| P4 site outage | 22 intervals with a fault that must be masked | 622,234 operations; **five reports**, explained below; none in phase 6 |
| `503 SlowDown` has no effect | No refused write is read or listed | 69,695 refused writes; no violation |
| No service without two sites | The 8 s in which all sites were separated | None of 7,538 requests was answered before the partition ended |
| A power loss damages no store | The logs of 224 restarts after a power loss | No store was moved aside, and no replica diverged |
| A damaged store is replaced | The logs | The MANIFEST, the tables and the added control row were all detected |
| Former drives are read | P4 while the current drives of some extents had a margin of −2 | No read failed |
| Repair needs no operator | `tristore admin status`, `scrub` and `audit`, and every block on the drives | Nine voters everywhere; no dangling entry among 291,073 keys; 841 extents with 12 valid files each, and stray files of 7 more |
| Garbage is reclaimed | Deleting every object | No shard file remained after 132 s |
| Overload by the links | 500 photo PUT/s on a gateway whose links carry about 180, with a 10 s timeout | No timeout; 503 after 34 ms (p99 0.5 s) from the fifth second on; every GET succeeded, with a p99 of 2.2 s |
| Overload by CPU | 800 photo PUT/s on a gateway that writes about 260 | **1.9% of PUTs and 0.5% of GETs timed out**; 503 after 0.3 s (p99 7.8 s) |

One P4 report was a defect: in phase 3 a PUT got 500 instead of 503, because a leader that was low on space refused a retry with an unknown outcome. `fbfc65a` fixes it. The other four were LISTs that failed within 5 ms, just after a power loss of all sites, apparently on idle connections to the previous processes.

Phases 1 to 5 were not repeated on `fbfc65a`. The run had no wide code, no physical disks, and no `tristore admin attest`.

On 1,000 servers with the 18+18 code, 17.7 million recorded operations at up to 80,000 PUT/s had no violation of P1 to P3, through kills, pauses, 150 deleted drives and a site cut off. Each client's history was checked alone, and 2.3 million keys were read back during the outage. **P4 was violated**: the two remaining sites were overloaded, and requests timed out. The cause is fixed, but the fix ran on 57 machines only, where one of three overloaded runs still had 0.1% timeouts ([journal](scale-out.md#a-site-outage)).

### Evidence that each fault took effect

| Fault | Evidence |
| --- | --- |
| Power loss | A process on each server appended to a file without syncing. The file was shorter after all 224 restarts. |
| Kills, pauses, partitions | Requests to the affected gateways failed or waited. With one failed link no request failed, and the control leader handed off because it heard 5 voters instead of 8. |
| Rollbacks | "follower has lost acknowledged log entries" in the logs |
| Bit rot | 1,327 reports of a corrupt block by the end of phase 3, on exactly the eight damaged machines |
| Full disks | `NO_WRITABLE_GROUP`, and an index store that failed with ENOSPC |
| Replacement of absent drives | 73 slots were replaced. With repair limited to 20 KB/s, 1.1 GB was still missing when the site lost power, and the status showed a margin of −2. |

All client processes ran on one machine, so that the checker compared their timestamps exactly.

### A retry that a full leader refused

All disks of one site were filled. An index leader there failed with ENOSPC while a PUT was in flight, so the outcome of that attempt was unknown. The range then
answered "overloaded" to every retry for 10 s, and the client got 500. A leader that is low on space refuses PUTs, and a refusal cannot resolve an unknown
outcome. `20b1e50` had exempted such retries from the write limit, but not from this rule.

| Option | Verdict |
| --- | --- |
| Admit the retry | Chosen. Only requests in flight at a failure qualify, so they take little of the reserve of 256 MiB or more. |
| Propose a command that only looks up or cancels the attempt | It adds no object row, but needs a new command in the log format. Not built. |
| Move leaderships off a full store | It does not help when all stores are full. Not built. |

Phase 6 repeated the fault four times, and killed two nodes at the same moment in three of them to make unknown outcomes likely. No request got 500 during them.

### Four failed listings

In phase 1 all sites lost power and two restarted. The P4 interval began 4 s after the restart, and four LISTs of the delimiter client failed in its first 5 s: each
within 5 ms, without a status, and on a different gateway. That client sends five requests per second to 21 gateways, and the busy clients had no failure. A power loss closes no connection,
so the client's test for a closed socket passes, and the restarted machine resets the first request. The history does not record the error's text, so this is an inference.
The interval and the checker were left as they were.

### Overload

| Limit | Offered PUT/s | Acknowledged | Refused | Timed out | GETs that timed out |
| --- | --- | --- | --- | --- | --- |
| 160 Mbit/s to each other site | 500 | 4,483 | 8,002 | 0 | 0 of 2,572 |
| Two cores, shared with the machine's user-space network tunnel | 800 | 6,564 | 12,938 | 373 | 14 of 2,670 |

In the second case 38 of the timeouts were TCP connects, which the kernel completes without the gateway. My guess is therefore packet loss in the saturated tunnel:
a refused PUT's body still arrives. That was not confirmed, and it is not fixed. A requested scrub ran during both cases.

### Observed and not changed

- `DATA_UNREADABLE` counts only a group's current drives. It was raised while former drives served every read.
- `MARGIN_EXHAUSTED` appeared in one status sample at the end of a site's partition in phase 6. The cause was not traced. No read failed, and the next read-back passed.
- A site whose drives are all full stops PUTs everywhere, although the same site's outage would not: two-site codes are not used for lack of space.
- In a rehearsal on one machine, the control replica with the added row became the leader. A rolled-back replica, which needs a snapshot, then differed from the majority too. One comparison
  replaced both. Without the added row, three rollbacks with a comparison every 4 s showed no difference.

### Random schedules on real processes

| Commit | Seeds that pass | Coverage |
| --- | --- | --- |
| Before `test/apimodel` | 1 to 20; 101 and 102 with two index cells | 507 faults, 4.9 million operations, 952,000 keys read back |
| `22ea941`, `98ad011` | 424 with the 12+12 code; 436 to 438 with 18+18 | 806,000 operations |
| `014d5af` to `ba9c215` | 601 to 606; 701 to 705 with two index cells | 270 faults, 2.37 million operations, 458,000 keys read back |
| `54a529c` to `4bf93fb` | 601; 901 to 903 | Also part copies and bucket deletions |

Seeds 601, 704 and 903 passed only after fixes; [real-process-faults.md](real-process-faults.md#random-schedules) lists every run. A seed fixes the faults and not the timing, so it does not replay a run exactly. The harness is sensitive: seed 13 reports violations if the index's duplicate detection or its ReadIndex is removed.

## Methods and results up to 0.3.0

Unless a section names another commit, its results are from `a151c7a`. [fault-check.md](fault-check.md) and [simulation.md](simulation.md) record the failures that these tests have found.

| Harness | What is real | What it adds |
| --- | --- | --- |
| Separate virtual machines | Machines, network, filesystems, time | Loss of unsynced writes under a real kernel. |
| `test/faults` | Processes, sockets, files, signals, time | Random faults on real time. SIGKILL leaves the page cache intact, so it says nothing about power loss. |
| `test/simulation` | The server code, on a simulated network and disks | Loss of unsynced writes, and crashes and pauses at each step of PUT, split, seal, repair, repacking and collection. |
| Package tests | One mechanism | Each failure that an invariant names. `scripts/check-mutations` removes each safety mechanism in turn, and requires a test to fail. `scripts/check-races` runs them under the race detector. |

The first three record what clients send and receive, read every key back, and [check the history](../docs/benchmarking.md#what-is-verified). They also run `test/apimodel`, which checks competing conditional writes, copies, range reads, object versions, locks, lifecycle rules and bucket deletions against a linearizable model.

### Separate virtual machines

These results are from commit `449ab5f`. The cluster has three sites 20 ms apart, each of three machines with 2 cores. A machine runs a gateway, five storage nodes with one drive, and one or two nodes with the index and control roles: 66 nodes in all. Settings are the defaults, except `group_width = 36` (18+18) and those that a phase names. Another machine runs two clients for each site's gateways, one of them on 12 contended keys, 12 PUT/s of phones, 24 PUT/s into a versioned bucket, and `test/apimodel`:

```sh
tristore bench --endpoint SITE_URLS --client-index I --client-count 3 --start-at TIME --rate 90 --duration 2400s \
    --size-scale 0.15 --part-size 5MiB --mix put=450,get=400,head=50,delete=170,list=15 --date-change 100s \
    --contended-share 0.15 --contended-keys 100 --scan --page-size 300 --timeout 45s --history I.history
tristore bench --endpoint SITE_URLS --client-index I --client-count 3 --start-at TIME --rate 24 --duration 2400s --bucket hot --size 1KiB \
    --mix put=100,get=300,head=400,delete=20,list=30 --contended-share 1 --contended-keys 12 --scan --timeout 45s --history hot/I.history
tristore bench --endpoint URLS --phones --rate 12 --size 4KB-200KB --duration 2400s --timeout 45s --history phones.history
tristore bench read-back --endpoint URLS --clock-uncertainty 0s --refusals-have-no-effect *.history
tristore check [0-2].history --clock-uncertainty 0s --outage START,END,URLS ...
```

The phases run in this order, all but the last under that load, which is stopped after 14 minutes. A power loss kills the processes and discards the machine's unsynced writes.

| Phase | Faults |
| --- | --- |
| Upgrade | From cluster version 3 to 4, a site at a time |
| Seals | Twice: a site is cut off while the other two take writes, and all gateways are killed. The site returns, and a second one is restored from copies. The first time, only its data drives are restored and the third site loses power. The second time, three storage nodes of the third site are down until their slots are replaced, with a `rebuild_delay` of 10 s. |
| Gateways | For 35 s, one gateway is killed, one is paused, and the machine of a third is cut off |
| Sites | A one-way partition, a pause and a power loss of a site; all sites separated; power loss of all sites twice, once during the restart |
| Repacking | `repack_age` of 10 s, `quarantine_period` of 20 s, `range_max_bytes` of 1 MiB and short background periods. A site's storage nodes paused for 35 s; power loss of all sites |
| Damage | A site's index directories restored from 10 s earlier; then truncated MANIFESTs on one machine, and overwritten bytes on another. That site cut off, and all its drives and one of another site destroyed. A read-back precedes the rebuild. |
| Recovery | Power loss of all sites, every index directory destroyed, and `tristore admin recover` |

| Promise | How it was checked | Result |
| --- | --- | --- |
| P1 durability | Every byte of every GET. Read-backs without the destroyed site, after the recovery, and from the rebuilt site and one other | 108,620 acknowledged PUTs; 88,378 keys read back each time; no violation |
| P2 consistency | The merged histories, and the model | 488,327 operations and 22,462 model requests; no violation |
| P3 listing | Paginated scans, while one range split into 17 | 1.1 million observations of a key; no violation |
| P4 site outage | 8 intervals with faults that must be masked, including the upgrade. Phones are excluded, because they abandon requests. | 106,848 operations; no violation |
| `503 SlowDown` has no effect | No refused write is read or listed | 1,612 refused writes; no violation |
| A seal drops no acknowledged stripe | The read-backs, and `tristore admin progress` | The seals of 57 extents waited for drives, and all ended. |
| A power loss damages no store | The logs of 33 restarts of a machine | No store failed |
| A damaged or restored store gives no wrong answer | The histories, the logs, and health | Every restored voter was detected, as were the truncated MANIFESTs and the overwritten bytes. Health was `ok` after the rebuild. |
| Repacking loses nothing | The read-backs, and `tristore admin audit` | At least 0.8 GB rewritten and 1,274 extents deleted; no dangling entry among 60,932 keys |
| A recovery loses at most 10 s of writes | Two more clients: one stopped 11 s before the loss, and one wrote 100 PUT/s until it | It took 15 s. The first client lost nothing, and the second 96 PUTs, or about 1 s. |

The disks are virtual: they keep an `O_DIRECT` write that has completed, and tear no 4 KiB block. Only the simulation discards such writes. The cluster is too small for wide groups, and its load is low; [scaling.md](../docs/scaling.md) has faults at peak load.

### Simulation

```sh
go test ./test/simulation -run TestLongRun -long -first-seed SEED -seed-count 137 -timeout 0 -v   # SEED: 300000, 301000, ... 315000
```

A schedule runs a whole cluster in virtual time through 20 s of seeded faults, including damaged metadata or an operator who does whatever the guards approve. One in ten has the 12+12 or 18+18 code, and four in five repack. Then the history must pass, the cluster must return to full redundancy, no status may have been better than the stores' contents, no key may refer to a stripe that is reported as unrecoverable, and deleting every key must free the drives.

At commit `449ab5f`, all 200 schedules from seed 800000 pass. The largest run is of `a151c7a`.
Of its 2,162 schedules, at about 40 s of CPU each, **2,160 pass and 2 fail**. Another 30 had not finished when the run was stopped.

| Seed | Failure | State |
| --- | --- | --- |
| 312128 | **A seal dropped acknowledged stripes**, which left dangling entries. They were written to two sites. One site was then restored from copies, and three slots of the other were replaced while their node was down. | Fixed, as is a related case, with package tests. The whole run has not been repeated. |
| 313002 | After a crash of all nodes and the loss of five index drives, a metadata recovery restored control, but did not restore the index within 3 minutes. | Five index voters had survived, so the ranges awaited an [attestation](../docs/operations.md#five-voters-left). The command names that step, and the harness performs it. |

Thirteen of the passing schedules reported an unrecoverable stripe, although every key read back; see [Other limits](../docs/durability.md#other-limits).

A seed fixes the faults and not the order of goroutines, so a failure may not recur from its seed, and a run does not exclude defects that are rarer than one in some thousands of schedules.

### Real processes

```sh
go test ./test/faults -v -faults.full -timeout 0
go test ./test/faults -v -run Random -faults.schedules 4 -faults.seed 2001 -timeout 0
go test ./test/faults -v -run Random -faults.schedules 1 -faults.seed 2005 -faults.cells 2 -timeout 0
go test ./test/faults -v -run Random -faults.schedules 1 -faults.seed 2006 -faults.width 36 -timeout 0
```

By default a test runs 3 sites of 4 nodes with 3 drives each, the 6+6 code and 20 ms between sites. Besides the history, it requires that no node exits by itself, or logs diverged replicas, dangling entries or unrecoverable data. `-faults.directory DIR` keeps the logs, histories and data of a failed test.

A **random schedule** is 14 episodes of one to three overlapping faults at 300 PUT/s, with background periods of seconds, so that splits, rebuilds, scrubbing, repacking and collection run during the faults.

| Target | Faults |
| --- | --- |
| Processes | SIGKILL or SIGSTOP of 1 to all nodes or of a site; rolling restart; crashes at steps of background work; clock jumps of 10 s to 400 days in both directions |
| Network | Isolation of nodes or of a site; one-way partitions; failure of one inter-site link |
| Data drives | Slow, full, deleted, rolled back; flipped bits, misdirected blocks, truncated and removed files |
| Index and control directories | Emptied, rolled back, damaged, misplaced; a site restored from copies |

Permanent damage stays within one site plus one drive. When a fault that must be masked occurs alone, P4 is checked from its first instant. Afterwards the cluster must converge with no operator action except a request to scrub: nine voters everywhere, no dangling entry, and valid checksums in every shard file. Finally every object is deleted, and its shard files must disappear.

| Tests, on 8 cores with data in tmpfs | Result |
| --- | --- |
| 15 full-size scenarios: all nodes killed; a site plus a drive lost; two sites down; rolling restart; damaged, foreign, unmounted and restored index directories; a random operator; metadata recovery | All pass. The two hot-prefix scenarios were not run. |
| 8 random schedules: seeds 2001 to 2006, 1002, and 1006 with 18+18 | 2.9 million operations and 488,169 keys read back, with no violation. |

### Promise by promise

| Promise or invariant | Tests |
| --- | --- |
| P1: survives a site plus a drive | `TestDurableMeansSurvivingAnySitePlusAnyDrive`, `TestAcknowledgedRecordSurvivesPowerLossThenSitePlusDrive`, `TestWritesOfAnOutageSurviveAnotherSiteAndDrive` |
| P1, I9: exact bytes or an error | `TestRangesAreExactWithAndWithoutDataSlots`, `TestWrongBytesUnderValidTrailersAreDecodedAndReported` |
| P2, I8: linearizable keys | `TestDeposedLeaderServesNoStaleRead`, `TestSelfCopyDoesNotUndoAcknowledgedWrite` |
| P3, I6: complete listings, one owner per key | `TestListingsMatchTheModelAcrossRanges`, `TestParentRejectsKeysThatItNoLongerOwns`, `TestHotPrefixSplitsUnderLoad` |
| P4, I2: service in an outage, never below P1 | `TestWritesAreRefusedBelowDurabilityRule`, `TestOneSiteAcknowledgesNoWrite` |
| I1: no dangling entry | `TestCrashesAtRandomPointsLeaveNoObjectBytes` |
| I3: fencing and sealing | `TestPausedWriterCannotAcknowledgeInSealedExtent`, `TestRecoverySealDecisions` |
| I4, I5: collection is safe and complete | `TestGatewayPausedUntilItsExtentIsDeletedCannotCommit`, `TestOverwriteDuringRewriteWins`, `TestOneDivergedIndexReplicaLosesNoObject` |
| I7: at most once | `TestDuplicateHasNoEffectAcrossSplitsCheckpointsAndRestarts` |
| I10: empty, old and foreign disks | `TestEmptyStoresDoNotVote`, `TestRolledBackSiteLosesNoObject`, `TestIndexDirectoryOfAnotherClusterDeletesNoReplica` |
| I11: voters stay 3/3/3 | `TestDeadVoterIsSwappedWhileAnotherSiteIsDown`, `TestDesiredVotersThatUnbalanceSitesAreIgnored` |
| I12: full disks, bucket deletion | `TestDeleterCrashAtEveryStep`, `TestFullStoreRefusesPutsAndAcceptsDeletesAndFences` |
| Bit rot is found and repaired | `TestVerificationFindsSilentDamage` |
| Repacking loses nothing | `TestRepackingSurvivesCrashAtEveryStep`, `TestNoncurrentVersionsSurviveRepackingAndAreCollectedAfterDeletion` |
| Metadata can be recovered | `TestRecoveryFromTheLossOfAllMetadata`, `TestOldStoresThatReturnAfterARecoveryServeNothing` |
| Upgrades lose nothing | `TestRollingUpgradeUnderLoad`, `TestReleasedVersions` |

## Tolerated faults and limits in 0.4.0, case by case

### Faults that are tolerated

Any of these may hit every drive of one site and one more drive elsewhere. None causes a wrong answer or a loss.

| Fault | Response |
| --- | --- |
| A data drive is lost, emptied, rolled back or silently damaged | Reads decode around it, and it is rebuilt. |
| Any files of an index or control store are lost, truncated, rolled back or corrupted | The store [finds the gap](../docs/replication.md#verification) before it serves, is set aside, and is refilled. Shards are deleted only if replicas in two sites agree, before and after the quarantine. |
| Machines are restored from copies | Their stores are [contradicted by witnesses](../docs/replication.md#rollback-evidence), or wait for one. |
| An index directory is unmounted, swapped, or from another cluster | Only that store fails. No cluster is created while a reachable drive holds another's data. |
| A disk acknowledges a sync that it has not made durable | That is a rolled-back drive. |
| The clocks of a site are wrong | The [cluster time](../docs/s3-compatibility.md#time) ignores them. |

### Beyond a site plus a drive

| Case | What happens |
| --- | --- |
| More data drives are lost | A fully written extent tolerates a site plus 2, 4 or 6 of its drives (6+6, 12+12, 18+18), or any 4, 7 or 10 drives with all sites up. With 9,000 drives, if a site is down and 150 random drives of the others fail before any repair, the probability that any object is unreadable until the site returns is 0.26% for 18+18, and lower for repacked data. `tristore plan` computes it for a topology. Health is critical, and `tristore admin damaged` lists the keys. |
| One of three racks is down in every site at once | Up to 7% of the ingest groups, and up to 81% of the wide ones, are unreadable until one returns. With four racks per site, no ingest group is, and at most 1.1% of the wide ones. |
| A site is down, and so are the machines of two drives of a 6+6 group in one other site | Its fully written extents stay readable, but are not rebuilt until the site or one of the machines returns. |
| Five voters of a range, or of control, are destroyed | Its keys are unavailable, and health is critical, until an operator [recovers the metadata](../docs/recovery.md#recover-lost-metadata) from the data drives. That can lose the last 10 s of writes. |
| Voters are restored from copies while every voter with the later writes is down | The group normally waits. If [no running node can witness the restore](../docs/replication.md#rollback-evidence), it serves without those writes. When an intact replica returns, it keeps its rows, all deletions stop, and health is critical. |
| Every index drive and every data drive is unmounted at once | A new, empty cluster forms. The original directories are refused, unchanged, when they return. |
| The clocks of two sites are wrong | Gateways reject signatures, and quarantines and expiries can end early. |

### Other limits

| Case | What happens |
| --- | --- |
| A gateway's memory corrupts one unit of a stripe | Reads and repair decode around it, and the next scrub has the extent rewritten. Until then the margin is one drive smaller than reported. |
| An index node's memory corrupts a row before its checksum is computed | That replica can serve the row until a read before a deletion, or the comparison of replicas once per `audit_period`, finds it. No shard is deleted on its word. Use ECC memory. |
| A site and a drive are destroyed while a write is in flight | Its stripe, which was never acknowledged, can be reported as unrecoverable until the collector deletes the extent. No object refers to it, so `tristore admin damaged` lists none. |
| Up to four index drives of a cell are full | Its ranges keep accepting PUTs, so those followers can exhaust their reserve. Act on `INDEX_FULL`. |
| A client deletes or overwrites an object by mistake | A [versioned bucket](../docs/versioning.md) keeps the previous version. Otherwise a deletion can be [undone](../docs/recovery.md#undo-a-delete) within `quarantine_period`, and an overwrite cannot. |
| A listing is no snapshot | Each key is read linearizably at some instant of its page's request. Keys written during a listing may or may not appear. There is no order across keys. |
| Two writes of a key within one second | They have the same `Last-Modified`, as in Amazon S3. Use ETag conditions. |
| A compromised node | It has the [rights of its roles](../docs/deployment.md#certificates-and-rights) until it is removed. Gateways hold every secret key, and storage nodes can delete shards. |
