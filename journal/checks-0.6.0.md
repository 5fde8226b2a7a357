# Checks for 0.6.0

## The unexplained failures of 0.5.0

[The checks of 0.5.0](checks-0.5.0.md) left these without a proven cause. Everything here ran on four cores.

### A PUT beside three emptied drives

One PUT got `drives_unavailable` 0.6 s after three drives of one site were emptied. At that commit, the check before the commit refused every upload whose stripe had fallen below the durability rule. The promises allow that refusal.
Such records are [now written again](bug-uploads-acknowledged-below-the-rule.md). A test of that case found that [empty objects were still refused](bug-empty-put-was-refused-after-drives-failed.md), which is fixed.

### Writes of a gateway that had been cut off

Seven writes got `lease_expired` from a gateway that had been without control for 19 s. That run had a `writer_lease` of 6 s and epochs of 2 s, so the collector had raised the ranges' floors above the epoch of the gateway's map.
A request that begins before the gateway has the new map carries the old epoch, and the range must reject it: its extent may have been collected. No promise is broken. The gateway was in the failed site, and the refusal has no effect.

`TestGatewayRefusesWritesOnlyBrieflyAfterItsLeaseHasExpired` produces that refusal in virtual time, and requires that it has no effect and that writes succeed 1 s after the partition ends. It passed 50 times under load.
With the simulated network, none of 200 PUTs that began within 5 s after such a partition was refused. Why the real gateway needed 2.9 s to reach control was not established; a site lost power during that time.

### `storage_overloaded` during a rolling restart

A gateway begins to refuse small writes only after an acknowledged record has taken 667 ms, and the estimated queue has exceeded its target for 0.5 s. A restart alone does not come near that.

| Run | Result |
| --- | --- |
| Virtual time, where processors are unlimited: 11 nodes restart in turn at 200 PUT/s | None of 3,073 PUTs failed, and the slowest took 238 ms. |
| `TestRollingRestartFailsNoRequestOnOtherGateways`, unchanged, alone on four cores, once | It passed without any `SlowDown` in 141,666 requests. The cores were 99% busy, and the 99.9th percentile of PUTs was 926 ms. |

The test alone thus saturates four cores, and comes close to the threshold. The failed run shared its cores with three other jobs, so its refusals were those of a real overload, which the promises allow.

### A lasting `ERASURE_OVERDUE`

Fault schedule 2 ran twice, unchanged, on real processes with the code shortly before `67980cb6`. **Both runs failed**, while other jobs shared their cores.

| Run | Result |
| --- | --- |
| The cores are shared with two simulations and two mutation checks during the first seven minutes of faults | The history had 1,881 violations of P4, and none of P1 to P3. The client itself sent requests up to 5 s late (p99), and 37% of the PUTs succeeded. |
| The cores are shared only from the end of the faults | The history of 274,586 operations passed, including P4. `ERASURE_OVERDUE` then outlasted the three minutes for convergence, as the only finding. |

The second run repeats the failure, and shows its cause in the number of extents that awaited a rewrite:

| Cores | Time | Extents to rewrite |
| --- | --- | --- |
| Shared | 111 s | 426, and then 444 |
| Unshared, and still fully busy without any client | The next 66 s | 444, and then 123 |

The erasure therefore lacked processor time. The schedule compares every extent with the index once a minute, and also scrubs every 20 s. The finding was true, and the promise is to erase in time or to report it.
The timeout ended that cluster, so the end of this backlog was not observed. Neither run reached the schedule's second phase.

### Seeds of the simulation

| Seed | Result |
| --- | --- |
| 710023, 710024, 710025, 710027 | Each passed completely, 710027 twice. The watchdog had ended them at 5% of a core; here they had about half of one or more. |
| 710090 | Passed twice. The mutation that restores [the reused segments](bug-retried-read-reused-its-segments.md) crashes its test. No node panicked in the two schedules above, but the logs of the three nodes that once exited remain lost. |
| 982085 | Passed once, so the cause of its late deletion remains inferred. |
| 740296 | One of six runs reached [the wait that the manual describes](bug-wait-after-a-crash-during-removals.md), and failed with the first version of the harness's attestation. The three runs with the final version passed without needing it. |
| 770001 to 770020 | All passed with `-long`, on successive states of the code up to `67980cb6`. |

At first, 710024, 710025 and 710090 failed before their first fault. Control now refuses settings that cut `feed_retention` as a side effect, and the harness's longer quarantine did that. It now sets the resulting retention itself.

## Mutations

Of the 507 mutations at `4cf728e3`, 126 ran: all 38 that were added since 0.5.0, 3 of the 17 that were changed since, and 85 of the 251 that had never run. 124 were detected, and so are now the two others:

| Mutation | Why it was not detected | Change |
| --- | --- | --- |
| relay of rights from peers | The announcements of storage nodes cause the same refusal as the relayed revocation. | The test also requires the revocation in the gateway's map. |
| copy of the segments of a retried read | It crashed outside the test's goroutine, so the output named no failed test. | `scripts/check-mutations` counts a panic, if the same tests pass without the mutation. |

These ran. **14 changed mutations and 166 older ones remain**: those that this table lacks, and that were changed since `b3efe3cf`, added between `c88408e0` and it, or already in 0.4.0. Most are in `replication` and its subpackages.
Of those added after `4cf728e3`, only "second marker of an empty object" ran here, and was detected.

| Package | Mutations |
| --- | --- |
| `cluster` | untrusted slots in the final seal; copy of a provisional seal; awaited slots of a provisional seal |
| `cluster/clusterpb` | untrusted slots of a provisional seal |
| `control/client` | age of the cached rights; relay of rights from peers |
| `control/rewrite` | compaction beside a full site; space of clients during re-encoding |
| `control/schedule` | former drives of a provisional seal; former drive of a move; retention of a draining former drive; withdrawal of a replaced certificate; slot sizes by site; space reserved for lost slots; space reserved for draining slots; space reserved for offline slots; cancellation of moves whose space is needed |
| `control/server` | confirmation of the time of a running site; delayed clock samples; lock: superseded measured time; lock: uncorrected jump of the leader |
| `control/state` | updates of a provisional seal; unknown fields of a control command; monotonic cluster version; bucket IDs after a recovery |
| `drive` | shard file sync; pinned drive directory; mount point of a removed drive; map of a fence without a spare drive |
| `drive/drivefs` | synced writes |
| `erasure` | the + 1 of the durability rule; dependent shards of a triple; worst order of losses in a margin; independence of the triples |
| `extent/durability` | missing slots of a sealed extent; damaged slots of an open extent; verification without control; slots that were replaced after the read of the row; replaced slots without control |
| `extent/packer` | damage in an output of the repacker |
| `extent/reader` | copy of the segments of a retried read |
| `extent/seal` | wait of a seal for a site; wait of a seal before it drops a stripe; wait of a seal for former drives; wait of a seal for failed drives; undecodable stripes in a provisional seal; no trim after a provisional seal; quarantine of empty extents; report of a destroyed last stripe |
| `extent/writer` | damage in the extents of a slow upload |
| `health` | store identity of a counted voter; readiness of a counted voter; former drives in the removal guard; worst stripe of an open extent; shared devices in a margin; maintenance as an approved stop; unreachable nodes in a guard; quorums for set-aside stores |
| `identity` | survey before the creation of a cluster |
| `index/rangestate` | epoch floor; time floor of a range; unknown fields of an index command; versioning state in a replacement of metadata; order of bucket configurations; versions written in the same batch; delete markers in the emptiness of a bucket; no delete marker in a closing bucket; configuration version of an expiry; position of an expired version; retained versions of an expiry; age of an expired version; restoration cancels an expiry; order of merged records |
| `maintenance` | quarantine of stray and stale files; cluster time before maintenance |
| `maintenance/backup` | checkpoint after a gap in the log; coverage of a later generation; retention of damaged checkpoints |
| `maintenance/gc` | tombstones before the deletion of the row |
| `maintenance/rangejob` | confirmed time of an expiry |
| `maintenance/repack` | verification of a repacked extent |
| `maintenance/repair` | block count of a completed rebuild; stale files of a provisional seal; verification before a stale file is deleted |
| `maintenance/scrub` | no trim of a provisional seal by the scrubber |
| `node` | directory lock |
| `pebblestore` | retention of corrupt stores; ledger of commits; ledger across streams; ledger entry for earlier tables; empty tables after a failed flush of a start; fingerprints of tables; rewrite of moved tables; retirement of WALs and MANIFESTs |
| `recovery` | report of a gap in the log; fork: discarded changes that need no warning; chain: rollback without changes; chain: future times show no fork at a gap; object of the time of an undelete above later versions; log of a discarded history; hold of the quarantine during an undelete; chain: times of a writer follow its positions; chain: time of the write of a link; chain: times across a reset |
| `replication` | cluster ID of a message; cluster ID of a descriptor; cluster ID of a snapshot; history poll after a restart; no view of an unverified replica; survey before a proof by voters; counters of the peers in a response; stop after a late report of a restore; accepted loss of counters that other nodes hold; no counter of a run that has joined no group |
| `replication/nodewitness` | published counters on the drives; survey that waits for witnesses in two sites; no register on a draining node; original witnesses of a copied store |
| `replication/proof` | witnesses beyond a site and a drive |
| `replicator` | key in the origin of a copy; record of a delete marker with an unknown outcome; new revision after a request with an unknown outcome; undone deletion; withdrawal of a restored version; all bytes after a corrupt sample |
| `s3` | final times: no old Date |

## Cost of the first fixes

43386c86 alternated three times with 0.5.0 on an idle 32-core machine, with drives in memory. The main job is `scripts/benchmark-main-job`, and the other rows are 2 s of `scripts/benchmark-single-machine`. No answer was wrong.
The host withheld 11 to 183 s of processor time in a run, most in the third run of 43386c86. The ranges of the two versions overlap in every row, so these runs show no cost above their noise of about 15%. Later fixes are not included.

| | 0.5.0 | 43386c86 |
| --- | --- | --- |
| Main job at 1,200 PUT/s: µs of CPU per operation | 3,301; 2,361; 2,759 | 2,544; 2,802; 2,475 |
| Its p50 / p99 of all operations, ms | 73 / 158; 64 / 101; 67 / 108 | 64 / 108; 67 / 105; 64 / 97 |
| Main job at 2,400 PUT/s: µs of CPU per operation | 2,176; 1,647; 1,805 | 1,676; 1,839; 1,939 |
| Its p50 / p99 of all operations, ms | 178 / 975; 73 / 126; 75 / 145 | 71 / 122; 83 / 211; 101 / 315 |
| PUT of 4 KiB, µs of CPU | 605; 603; 598 | 582; 593; 641 |
| GET of 4 KiB, µs of CPU | 262; 276; 257 | 240; 262; 280 |
| HEAD, µs of CPU | 134; 137; 144 | 122; 149; 155 |
