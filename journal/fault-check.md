# The fault check on separate machines

[durability.md](fault-evidence.md#separate-virtual-machines) has the method and the current results. The check was designed and run independently of the server code.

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
`TestSealKeepsAcknowledgedStripeAfterRollbackOfItsOtherSite` runs the sealer against drives in that state, and fails without each of the three parts of the fix.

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
