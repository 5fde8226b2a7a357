# Checks of the fixes of 0.4.0

Everything ran on one machine. Models that had not written a fix read it and tried to break it on real processes; their finds are among the [bugs](README.md#bugs).

| Check | Commit | Result |
| --- | --- | --- |
| A history under 24 faults, checked by a program that shares no code with `tristore check` | `302a82c` | No violation in 107,162 requests and 11,141 listing pages. All 10,075 keys were read back, also without a site and a drive. |
| A rolling upgrade from the 0.3.0 binary under load: held version, rollback, second upgrade, recovery | `302a82c` | No violation in 108,547 requests, apart from the self-copy bugs of 0.3.0 before cluster version 5 |
| A recovery from the recovery points of 0.3.0 | `302a82c` | Likewise, in 10,613 requests |
| The 305 ceph/s3-tests in scope | `3648a29` | All pass. |
| 96 simulation schedules: 16 each from the seeds 900000, 900100, ... 900500 | `7bcc1e7` | All pass. Three reported an unrecoverable stripe, although every key read back. |
| The 19 scenarios of `-faults.full`, without the random schedules | `aa56812` | 17 passed. The crash points showed [lost log lines](bug-killed-node-lost-log-lines.md), and pass since that fix. `TestHotPrefixSplitsUnderLoad` could not send its 25,000 requests per second at a load average above 100, with a correct history; at `302a82c`, it passed twice on the idle machine. |
| `recover` and then `admin audit`, under 300 PUT/s whose date changed every 7 s, on 9 nodes | Just before `bb267aa` | Both finished while the load ran: in 169 s on an overloaded machine, and in 3 s for 40,208 keys in 203 ranges. |
| Twelve histories under power loss, disk faults, restores and runbooks, with the independent checker | `08119d6` | About 611,000 requests. No loss; [one wrong header](bug-copy-named-wrong-source-version.md) and [one ineffective revocation](bug-revocation-through-node-without-secrets.md). Three runs did not finish. |
| Five rolling upgrades from the 0.3.0 binary under load and faults, with rollbacks | Between `0eb5f5c` and `582e375` | No violation. The machine was saturated, so they do not show that no request fails. |
| 174 schedules of the extended simulation | Up to `7f0520f` | 167 passed. Five missed a very short `erasure_period`, and two had errors of the test. None lost data or answered wrongly. |
| A history with power loss and disk faults, with the independent checker | `ce51fde` | In 111,609 requests, [one late `Last-Modified`](bug-unconfirmed-time-is-that-of-the-first-read.md) and no other violation. All 11,216 keys were read back without each site. |
| A rolling upgrade from the 0.3.0 binary: held version, rollback, second upgrade, recovery, a site plus a drive | `ce51fde` | No violation in 107,666 requests |
| 15 histories with 287 faults, seven layouts and power loss, with the independent checker | `05f30ba` (13), `2d54890` (2) | 682,574 requests. No loss. [One wrong error](bug-paused-gateway-blamed-the-client.md), and [late dates](bug-unconfirmed-time-is-that-of-the-first-read.md) during faults. |
| Under load, with splits, moves and restarts, the loss of every index directory, then `recover` and `undelete` | `05f30ba` | In 16 recoveries and 32 undeletions, nothing older than the printed point differed. The oldest lost write was 7 s old. |
| 149 simulation schedules from seed 960000 | `05f30ba` | 138 passed. Nine [missed an `erasure_period` of 30 s](bug-checkpoints-of-many-ranges-delay-erasure.md), one [waited for repair](bug-retry-delay-outlasted-the-final-seal.md), and one had [an error of the test](bug-simulation-counted-deleted-voters.md). None lost data or answered wrongly. |
| All 243 mutations of `scripts/check-mutations` | `7023e3c` | 232 were detected, and four more in a repetition after failed builds. [Seven needed better tests](bug-tests-missed-mutations.md). |
| Four histories with faults and power loss, with the independent checker | `d3089a4` to `5da21ed` | No violation in 232,459 requests |
| The loss of every index directory under load, then `recover` and `undelete` | `8618c91` | Three recoveries passed. At `af44982`, one after an upgrade from 0.3.0 restored the right rows, and `undelete` missed three keys within its reported gaps. Two more such upgrades, at `3149fc6`, had no gap and missed none. |
| The three promised failures, with two checkers that share no code with `tristore check` | `5b6ccbd` | No violation in 367,020 requests, at a few hundred per second on a saturated machine. [One completion](bug-completion-ignored-lost-shards.md) was accepted below the durability rule in a separate test. |
| A rolling upgrade and a rollback from the 0.3.0 binary; data from the binaries of 0.1.0, 0.2.0 and 0.3.0; recovery points of 0.3.0 | `5b6ccbd` | No wrong answer in 103,676 requests. All 787 old entries matched, also after a recovery and without a site and a drive. |
| The 21 scenarios of `-faults.full` | `5b6ccbd`, and `0c03a35` for the repetitions | 18 passed on a saturated machine. The two hot prefixes missed their rates there, with correct histories, and passed on the idle machine. One scenario put back copies instead of remounting, and passes with a rename. A later run of the undelete scenario timed out while syncs took seconds, and passed without the other load. |
| Two random fault schedules, seeds 4001 and 4002 | `abfb5f0` | No violation in 905,529 operations |
| 510 simulation schedules: 130 from seed 980000, 190 from 981000 and 190 from 982000 | `5b6ccbd`, `3149fc6`, `0c03a35` | 507 passed, and none lost data or answered wrongly. Seeds 980034 and 980054 showed [two](bug-restart-kept-the-previous-root-key.md) [bugs](bug-failed-store-never-closed.md), both fixed. Seed 982085 is among the leads. |
| Two histories with faults and power loss, with the independent checker | `0c03a35` | No violation in 93,549 requests |
| `scripts/run-long-tests upgrade`, and the 305 ceph/s3-tests in scope | `0c03a35` | All pass. |
| The 77 first reproductions on real processes | `0c03a35` | 74 pass. Two are known issues: staggered crashes, and the space for a rebuild. One sets no boot clock, and is undecided. |
| The README's commands on a fresh clone; its tests on 2 cores without root | `2465a03`; `abfb5f0` | They pass. The tests took 39 minutes, with downloads and builds. |

## Leads that were not bugs

Each ran once on the in-process cluster.

| Lead | Result |
| --- | --- |
| A seal that ends before a lost tail hides its objects. | Eleven drives of an open extent were destroyed, and the twelfth lacked the last stripe. The seal omitted that stripe, repair marked the extent, and `damaged` listed the object. Drives that lack an acknowledged stripe are too few to decode an earlier one, so repair always marks it. |
| A drain of two sites' slots of an unused open extent raises `STRIPES_UNDECODABLE`. | After eight moves in one group and a restart of all nodes, no extent was marked. A move waits until its group has no open extent. |
| An extent's fence fails on a completely full drive. | With `ENOSPC` for the superblock of one drive, the extent was sealed. With it on all drives, the seal waited until space returned, and the objects stayed readable. |
| A repeated completion gets `NoSuchUpload` although its version exists. | It does once the key has a newer version, also on real processes. No data is affected and the manual promised no other answer; it now lists this [difference](../docs/s3-compatibility.md#differences-from-amazon-s3). |

## Leads

These were seen once or only read, and have no test.

- On links of 1 MB/s with 100 ms between sites, 1,500 concurrent PUTs made control unavailable until at least 40 s after the load, also with 0.3.0.
- After repeated power losses and emptied index directories, `recover --confirm` did not return within 150 s on a saturated machine. Likewise, eight DELETEs got 500 during a site's restart in an upgrade.
- `MARGIN_EXHAUSTED` appeared for 40 s after a power loss without damage, and `DATA_UNRECOVERABLE` once while drives were only absent.
- Before cluster version 5, an open extent that loses all its drives is found only by the audit. At any version, so is a last stripe whose header is corrupt on all its drives, which looks like a torn write.
- A permanent error before a recovery has reconciled the buckets would block DeleteBucket and the release. A reading of those steps found only one: the limit of 32 MiB for all bucket configurations, if control adopts a versioning state. Deleting a configuration should end it.
- `attest --accept-data-loss` writes no list of unindexed uploads.
- A gateway that was cut off from its own site needed 5 to 26 s for a large map.
- Routine repacking may keep moves for balance waiting. `damaged` takes about 0.25 s for each key that it lists.
- The simulation excuses any lost stripe of a quarantined recovery extent after a loss of metadata, and no mutation checks the advance of bucket IDs below cluster version 5.
- After a fork in which the minority has removed the majority's replicas, the majority can be the one that is contradicted. No row is deleted, and the runbook covers it. Two histories that each keep a leader are [not compared](bug-minority-was-never-contradicted.md).
- A full cluster with a site down, and its upgrade, were not tested.
- Ten concurrent DeleteObjects clients with 1,000 keys each got `SlowDown` for 18 of 48 requests, and none with 0.3.0.
- The retention logs nothing when it records a fork.
- The list of lost uploads can count the bytes of an overwritten object twice if the repacker has merged its records.
- In simulation seed 982085, two quarantined extents with an undecodable stripe were not deleted within the 2 minutes that the test allows. By the timing, the search of the index was in its pause of four times its last duration. Six repetitions passed. That pause was [shortened](bug-stalled-search-delayed-deletion.md) since.
- The repacker checks for suspended deletions and erasure requests before a call that can block for 30 s, so one batch of relocations might follow a stale check.
- With a time floor that is ahead, a hidden version may keep its predecessor's date. A periodic purge with a stale map may not wait for the change log.
- No test fails without the sync of a trim, or covers the paging of incomplete uploads in `recover`. The model of forks does not include idle copies.
- `audit` counted three suspect extents after the loss of one. After an upgrade from 0.3.0, `undelete` missed seven keys and reported gaps; whether those cover the keys was not checked.
