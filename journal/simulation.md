# The whole-cluster simulation

## Problem

Each package tests its own invariants against fakes of its neighbors. Defects that need three
packages and two overlapping faults were tested nowhere. `test/simulation` runs real nodes under
`testing/synctest`, over a simulated network and crashable in-memory disks.

## Design

- **Requests are S3 over the simulated network.** A direct call into a crashed node's object store
  could still return success after its disks were copied. A connection is cut before the copy, so
  that cannot happen.
- **Transient faults are unlimited, and destructive faults have a budget:** one site plus one drive,
  and one rollback. Any loss of an acknowledged object is then a defect. The only operator action is
  the attestation of I10, in schedules that destroy four voters' disks.
- **Each schedule uses a few kinds of fault,** so that some repeat one kind many times. One in five
  has only a site outage and one damaged drive, and is checked against P4.
- **Convergence does not trust control.** Every block of every slot is verified on its drive. Then
  all keys are deleted and the drives must become empty, which finds every orphan.
- **The log is checked too.** The cluster heals a failed Raft assertion or a diverged replica, which
  would hide the defect.
- **The long mode runs one process per schedule,** so that a panic or a hang names its seed.

A seed does not fix the order of goroutines. Seed 619 failed once and then passed eight times, so a
failure prints the map, the extent rows and the replicas, and the log matters more than the seed.

## Cost

The target was 2 s of CPU per schedule, and it was missed.

| Version | CPU per schedule |
| --- | --- |
| First: memtables of 4 and 8 MiB, extents sealed after 2 or 6 s, 16 schedules, 3 of which waited 4 virtual minutes to fail | 64 s |
| Memtables of 256 KiB, extents sealed after 6 or 12 s, 400 schedules on an overloaded machine | 14 s |
| The same on separate machines, 1,920 schedules | 8.4 s |

Pebble's crashable filesystem copies a whole file at each sync, and the write-ahead log grows to the
size of a memtable: that was 37% of the first profile and 6% of the second. The changes were not
timed separately. The remaining profile is flat; the Raft event loops are the largest item, at 15%.

## Defects found

About 3% of the first 200 schedules failed. After these fixes, 1,920 passed. One machine's 40 others
did not finish within 280 s and passed when they were repeated; the cause is unknown, and the long
mode has since had a real-time limit for each schedule that prints every stack.

| Faults | Defect | Fix |
| --- | --- | --- |
| A partition outlasts `rebuild_delay`, then a site is wiped | Five slots of a group were replaced while their drives were merely cut off. Their shards were kept and never read again, and an acknowledged object was unreadable. | A former drive copies its blocks to the slot's current drive while the extent cannot be decoded or is still open. |
| A stripe reaches 6 to 8 of 12 slots and is never acknowledged, then a site is wiped | Recovery had kept the stripe because it was decodable. Afterwards its directory was unreadable, so the extent could never be collected. | The collector raises every epoch floor, scans the whole index for the extent's locators, and moves those records out. |
| The same | Control would not replace the group's emptied drives, in case they returned to save that stripe, so every other extent of the group stayed degraded. | A drive whose directory holds another drive is replaced. It is not removed while any extent is undecodable. |
| A site, one drive and one replaced slot, on an unwritten extent | The seal waited forever although no drive was unreachable, which blocked the group's moves. | The sealer decides when nothing is unreachable. |
| A clock jumps 400 days ahead for 3 s | Shard files were never deleted. The inferred cause was a quarantine time in the future; the times of judgment and scrubbing had the same weakness. | A time more than its period ahead is due, and a quarantine starts again. |
| A site outage under `range_write_limit` | A refused commit was retried until its deadline. The attempt in flight then turned `SlowDown` into a 500, against P4. | No retry of a refused mutation starts in the last 1.3 s. |
| An open shard file is deleted from outside | Deleting the same file later failed the whole drive. | A missing file is deleted already. |
| A busy collector | A stray shard file outlived the check once. Sweeps were counted in rounds, which long rounds postpone; that cause is inferred and was not reproduced. | Sweeps follow the elapsed time. |

One failure was the test's own: it deleted all keys at once and repeated all of them after any
refusal, which cannot succeed at 10 writes per second. It now repeats only the refused ones.

## Mutations

`scripts/check-mutations` removes the shard sync, the Raft log sync, the `+ 1` of the durability
rule, the epoch floor and each of the two descriptor checks, and requires a test to fail. The
descriptor check of a read survived at first: it matters only if a split applies between the choice
of a range and its snapshot, and no test forced that. It has a direct test now.

## Two defects at the boundary with Pebble, from 10,000 schedules at 34c60c6

| Seeds | Faults | Defect | Fix |
| --- | --- | --- | --- |
| 27641 | A directory sync fails while a store opens, then the node loses power | Pebble creates a MANIFEST and its marker before one directory sync. Only the marker survived, and every later open failed. A power loss alone reproduces it in a unit test. | The directory is synced before and after a marker is created. |
| 21042, 27207, 23944 | Every read of an index disk fails while a compaction is due | An error from opening a table did not fail the store, and Pebble retried the compaction without a delay: a million log lines at one virtual instant. On a real disk it would be a busy loop. | Any error from `Open`, except a missing file, fails the store. |

A store whose MANIFEST was deleted from outside was still reopened forever; see `store-recovery.md`.

## Conditional writes, copies, range reads and delimiters

| Option | Verdict |
| --- | --- |
| Record a conditional PUT in package `history` as a HEAD and a PUT | It would accept two swaps that both win, which is the defect to look for. |
| Extend that checker with compare-and-swap | Its O(n log n) bound needs unconditional writes of unique bodies. A copy repeats a body. |
| **A second, small workload, checked by porcupine** | Exponential in the unresolved requests of a key, so a key is replaced when it has six. |

`test/apimodel` has its own bucket and random source, so a seed's faults and its other requests are drawn as before. A copy names
its source's ETag, because the model must know what a copy without a response may have written. Delimiters needed only the
client: the checker already understood common prefixes.

Each of three mutants failed all three default seeds: the index ignores the ETag of `If-Match`; a range starts at the even
offset below; a listing drops some common prefixes. The new requests found no defect in the server, in 410
schedules at three commits. The three default schedules took 28 to 35 s of CPU with them and 23 to 29 s without, in three alternating
runs on a busy machine.

## Bucket deletion, part copies and full index drives

| Addition | Design |
| --- | --- |
| Bucket deletion | `test/apimodel` creates, fills, empties, reads and deletes a bucket with one key. The bucket is one more register: absent, empty, or the key's ETag. A PUT that is acknowledged into a deleted bucket is then not linearizable. |
| Its two-phase commit | Up to two splits put the key and the deletion's record in different ranges. One schedule in three crashes or pauses the deleter at one of its steps. |
| `UploadPartCopy` | A random range of a model key becomes the only part of an upload. The completion is conditional, and names the ETag that the expected bytes have. |
| Full index drives | In one schedule in five, a node, a site or all nodes have only their reserve left. On a third of those disks, writes then fail with `ENOSPC`. |

The requests have their own random sources, and the faults are drawn last, so a seed keeps its earlier faults. Schedules that are checked
against P4 get no new fault. `test/faults` sends the new requests too, but cannot fill an index drive.

The third default seed found a defect at once. CreateBucket was refused because the name was in use, the bucket was deleted, and the gateway then
found no owner and answered `BucketAlreadyExists`. It now tries again. A mutant that deletes a bucket although a range reported an object fails 13
of seeds 1 to 19, and one that copies a part from the even offset below fails all of seeds 1 to 3.

After the fix, seeds 70000 to 70599 pass at `54a529c`, as do 554 schedules of the variant that `sealing.md` describes. That file also traces the
stripes that were logged as unrecoverable. The long mode now keeps the log of such a schedule.

## Long runs

All 10,000 schedules pass at commit `8bd661d`, in one run. The same seeds had seven failures at `34c60c6`, one of which left acknowledged objects unreadable; [last-shard.md](last-shard.md) and the sections above describe them and their fixes. That failure did not recur from its seed, so a passing run does not exclude defects of the same rarity.

That run precedes `test/apimodel` and the delimiter listings. With both, all of these pass:

| Commit | First seed | Schedules |
| --- | --- | --- |
| `f64c82c` | 40000 | 120 |
| `e0cb4f1` | 41000 | 150 |
| `014d5af` | 50000 | 900 |
| `ba9c215` | 51000 | 170 |
| `54a529c` | 70000 | 600 |

In the 900, nodes logged a stripe or record as unrecoverable five times, although every key read back. In the cases that were traced, acknowledged objects were unreadable for up to 19 s, because they needed shards on drives that had been replaced while absent. `4c4c57d` reads those drives ([sealing.md](sealing.md#former-drives)), and none of the 600 logged such a report.

## Metadata faults, an operator and a health oracle

10,000 passing schedules had missed the loss of files in one store, foreign directories, restored sites and untruthful health.
The schedules had no such faults, and nothing compared health with the stores. The one fault that was meant to damage index
tables listed the wrong directory, and had never flipped a bit.

Every schedule now has a metadata fault or a random operator. Independent damage to each file nearly always gives a store that
does not open, which is the harmless case, so `test/storedamage` mostly rolls back whole classes of files. Two thirds of the
schedules have 32 KiB memtables, because the default hardly flushes in 20 s.

| Commit | Schedules | Failures |
| --- | --- | --- |
| `15a9648`, before the fixes | 96 | 49: two histories that were not linearizable, and otherwise statuses that were better than the stores, or a final check that was too strict |
| `e1db17a` | about 750 | 16 |
| `4958ca1` | about 700 | 8 |
| `5d322b6` | about 5,150 | at least 10 |

| Failure | Cause |
| --- | --- |
| **An acknowledged object was lost** (seed 12366, one in 5,150) | `safe-to-stop` took drive states from the map, which lags by seconds, and approved ten drives in 0.7 s. The guard now makes each node examine its drives. |
| No recovery with one site wiped | Witness rules that were too strict. One case does need `attest`, and the harness now derives it from its own knowledge. |
| An intact replica was contradicted | A late witness of a restore that was already detected protected an uncommitted suffix. |
| The drives did not empty | The round trips of two-site proofs made collection slower than the churn of empty extents. |
| A hang | Pebble repeats the compactions of a failed store without a pause. |
| A panic | The control leader exported a status before its node had a map. |

Four failures were the harness's own. A correction that a slow start had delayed never ran. The oracle took a foreign descriptor
for the newest. A restore brought back a drive that had been removed, which needs an operator. And the model took an error in
the body of a 200 for a successful copy, which looked like a violation of linearizability.

## Release 0.3.0

The last runs of release 0.2.0 were 500 schedules from seed 80000 at `c8f9abe`, and 200 from 81000 at `0120cbf`. All passed.

| Commit | First seed | Schedules | Failures |
| --- | --- | --- | --- |
| `bcf135e` | 100000 | 4,142 of 5,040, when the run was stopped | 131 |
| `99dc196` | 200000 | 5,040 | 9 |
| `a151c7a` | 300000 | 2,162 of 2,192, when the run was stopped | [2](fault-check.md#two-failed-schedules-at-a151c7a) |

In the second run, seed 202099 was still running when its machine was released, and passed on another. Four schedules that passed logged an unrecoverable stripe; [none of those that recurred was acknowledged](sealing.md#the-case-that-remains).

| Run | Count | Failure | Fix |
| --- | --- | --- | --- |
| First | 116 | The limit of 2 minutes of real time. 114 had ranges of 4 KiB, and the sampled ones were progressing; 60 were waiting for health with an `erasure_period` of 30 s. | A watchdog fails a schedule whose virtual clock stops for 30 s. No virtual timeout changed. |
| First | 12 | `ERASURE_OVERDUE` did not end. | The commits up to `fc949cc` |
| First | 1 | A quarantined extent with unrecorded damage was never deleted (seed 104914). | `7210920` |
| First | 2 | Control had no leader (seeds 100185 and 104314). In the first, the harness had copied the index directories during a graceful shutdown, and so rolled back all nine stores. | `4cd75c0` |
| Second | 6 | The watchdog ended porcupine's search (seeds 200306, 201841, 202074, 203442, 203834, 204415). | `a125757`, below |
| Second | 2 | A failed drive whose successor was drained first was never removed (seeds 200056, 202538). | `f07bb79` |
| Second | 1 | The oracle counted the stores of a node in its graceful shutdown as stopped (seed 203019). | `ddb5e24` |

A long search can also mean a history that is not linearizable, so the six could not be dismissed. Every order of a key's versions is another state, and
an unacknowledged version can take any later position. The model now rejects a position at once if a listing contradicts it, and
ignores an unacknowledged version that no listing shows. Its verdicts equal those of the plain model on 5,000 random histories. Seed 202074
searched for over 6 minutes again without that pruning. With it, all six seeds pass. The original histories were not kept.

## Release 0.4.0

The deletions, operator commands, prolonged faults and final recovery come from the [unreleased tree](unapplied-work.md), whose `journal/simulation.md` explains their design.
These checks are stricter than in either tree:

| Before | Now |
| --- | --- |
| The harness attested every store whenever a check failed after the loss of a site and a voter. | Status must ask for it for 5 s, and the store must be one of five undamaged voters or lack a witness. |
| A read-back could fail for 2 minutes. | 20 s after the faults or an attestation, and never in a healthy cluster |
| A refused write could take effect, and an outage could refuse every write. | Both fail. |
| A report of unrecoverable data passed. | It [fails](bug-log-reported-unreferenced-stripes-as-unrecoverable.md). |
| The first loss of metadata waited for a recent recovery point, and later did not read it. | The first status must show at most 10 s, unless the change buffers are small. Its point bounds the loss. |
| Any refusal for a single survivor was overridden. | One survivor must be ahead of all others. That also happens with four survivors under load (seed 20). |

Of 174 schedules, 167 passed, while the other fixes of the release were landing. Most had seeds below 110 or from 900000, and 16 had seeds that had failed in the unreleased tree.
5 showed an [open bug](bug-checkpoints-of-many-ranges-delay-erasure.md). The operator beside damage passed 12 seeds, the masked faults 24, and the undelete with an erasure 6.

Seeds 20 and 36 each failed once through errors of the harness: it replaced `root-key.json` 0.5 s before the loss, and ignored the remedy of nodes without a cluster map.
The tests of the unreleased tree for its seed 1907 showed [two delays of repair](bug-lost-stripe-delayed-repair.md).

The upgrade from the 0.3.0 binary (`TestUpgradeFromPreviousReleaseUnderLoad`) passed one of two runs, on a machine with a load average of 600 to 1,100. In the other, eight DELETEs
ended with 500 after 10 s while a site restarted, and 19% of the PUTs were refused as overloaded. The history had no other violation. The cause was not isolated.

One random schedule on real processes (seed 2001) ran under that load too. Its history of 723,137 operations passed, but it did not converge within 3 minutes:
the host's disk was 85% full, a scrub pass took 105 s instead of 20 s, and 342 extents still had two sites. Its later phases, with the failed link, the second site and the operator, therefore did not run;
the scenarios with the same faults passed once each.
