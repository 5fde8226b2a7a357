# The fault harnesses, and their results before release 0.5.0

The manual of release 0.4.0 had this account. [checks-0.5.0.md](checks-0.5.0.md) has the later results, and `internal/node/doc.go` the invariants I1 to I12.

Unless a section names another commit, its results are from `a151c7a`. [fault-check.md](fault-check.md) and [simulation.md](simulation.md) record the failures that these tests have found.

| Harness | What is real | What it adds |
| --- | --- | --- |
| Separate virtual machines | Machines, network, filesystems, time | Loss of unsynced writes under a real kernel. |
| `test/faults` | Processes, sockets, files, signals, time | Random faults on real time. SIGKILL leaves the page cache intact, so it says nothing about power loss. |
| `test/simulation` | The server code, on a simulated network and disks | Loss of unsynced writes, and crashes and pauses at each step of PUT, split, seal, repair, repacking and collection. |
| `test/feed` | The same simulation | Compares a [feed](../docs/feed.md) and a failing webhook with the history, under splits, moves, crashes and a site outage. |
| Package tests | One mechanism | Each failure that an invariant names. `scripts/check-mutations` removes each safety mechanism in turn, and requires a test to fail. `scripts/check-races` runs them under the race detector. |

The first three record what clients send and receive, read every key back, and [check the history](../docs/benchmarking.md#what-is-verified). They also run `test/apimodel`, which checks competing conditional writes, copies, range reads, object versions, lifecycle rules and bucket deletions against a linearizable model.

## Separate virtual machines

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
| Upgrade | From the previous release, a site at a time |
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

## Simulation

```sh
go test ./test/simulation -run TestLongRun -long -first-seed SEED -seed-count 100 -timeout 0 -v
scripts/run-long-tests simulation    # The same for every seeded test
```

A schedule runs a whole cluster in virtual time through 20 s of seeded faults, including damaged metadata or an operator who does whatever the guards approve. One in ten has the 12+12 or 18+18 code, and four in five repack.
Some add unneeded recoveries, attestations, undeletes and key rotations, or an outage or partial partition that outlasts the scrub period. Each ends with the loss of all metadata, a recovery and an undelete;
without `-long`, those with ranges of 4 KiB end before the prolonged fault.

| After the faults | Requirement |
| --- | --- |
| Requests | The history passes, no refused write took effect, and every key reads back within 20 s. |
| Redundancy | It returns in full. The harness runs `attest` only when status asks for it, and only with five voters left, without a witness, or for a recovery without a site. |
| Reports | No status, margin or scrub age was better than the stores and drives. Nothing was reported as unrecoverable, and no key refers to an undecodable stripe. |
| Recovery | Nothing is lost from before the reported recovery point, and undelete restores every deletion since the given time. |
| Space | Deleting every key frees the drives. |

Of 510 schedules on commits from `5b6ccbd` to `0c03a35`, **507 passed**. Two showed bugs that are fixed, and in one, space was [released late](checks-0.4.0.md#leads).
None lost an object or gave a wrong answer. A schedule takes about 2.5 minutes of CPU.

Further tests in virtual time check P4 under a failed link, successive outages of two sites, a site plus an index drive and wrong clocks, and run the operator beside destroyed machines.

A seed fixes the faults and not the order of goroutines, so a failure may not recur from its seed, and a run does not exclude defects that are rarer than one in some thousands of schedules.

## Real processes

```sh
go test -tags processes ./test/faults    # The short versions
scripts/run-long-tests upgrade           # From the binary of the previous release, with a rollback
go test -tags processes ./test/faults -v -faults.full -timeout 0
go test -tags processes ./test/faults -v -run Random -faults.schedules 4 -faults.seed 2001 -timeout 0
go test -tags processes ./test/faults -v -run Random -faults.schedules 1 -faults.seed 2005 -faults.cells 2 -timeout 0
go test -tags processes ./test/faults -v -run Random -faults.schedules 1 -faults.seed 2006 -faults.width 36 -timeout 0
```

By default a test runs 3 sites of 4 nodes with 3 drives each, the 6+6 code and 20 ms between sites. Besides the history, it requires that no node exits by itself, or logs diverged replicas, dangling entries or unrecoverable data. `-faults.directory DIR` keeps the logs, histories and data of a failed test.

A **random schedule** is 14 episodes of one to three overlapping faults at 300 PUT/s, with background periods of seconds, so that splits, rebuilds, scrubbing, repacking and collection run during the faults.

| Target | Faults |
| --- | --- |
| Processes | SIGKILL or SIGSTOP of 1 to all nodes or of a site; rolling restart; crashes at steps of background work; clock jumps of 10 s to 400 days in both directions |
| Network | Isolation of nodes or of a site; one-way partitions; failure of one inter-site link |
| Data drives | Slow, full, deleted, rolled back; flipped bits, misdirected blocks, truncated and removed files |
| Index and control directories | Emptied, rolled back, damaged, misplaced; a site restored from copies |

Permanent damage stays within one site plus one drive. When a fault that must be masked occurs alone, P4 is checked from its first instant, and a PUT must be acknowledged if it lasts 5 s. Afterwards the cluster must converge with no operator action except a request to scrub: nine voters everywhere, no dangling entry, and valid checksums in every shard file. Then a link and another site fail, and an operator acts beside a destroyed machine and drive. Finally every object is deleted, and its shard files must disappear.

| Tests, on one machine with 32 cores | Result |
| --- | --- |
| The 21 full-size scenarios, at `5b6ccbd` or `0c03a35`: a hot prefix; all nodes killed; a site plus a drive lost; two sites down; rolling restart; damaged, foreign, unmounted and restored index directories; a random operator; metadata recovery | All pass. Three [missed a rate or a deadline](checks-0.4.0.md) while other tests saturated the machine. |
| 2 random schedules at `abfb5f0`: seeds 4001 and 4002 | 905,529 operations and 149,589 keys read back, with no violation. |

## Promise by promise

| Promise or invariant | Tests |
| --- | --- |
| P1: survives a site plus a drive | `TestDurableMeansSurvivingAnySitePlusAnyDrive`, `TestAcknowledgedRecordSurvivesPowerLossThenSitePlusDrive`, `TestWritesOfAnOutageSurviveAnotherSiteAndDrive` |
| P1, I9: exact bytes or an error | `TestRangesAreExactWithAndWithoutDataSlots`, `TestWrongBytesUnderValidTrailersAreDecodedAndReported` |
| P2, I8: linearizable keys | `TestDeposedLeaderServesNoStaleRead`, `TestSelfCopyDoesNotUndoAcknowledgedWrite` |
| P3, I6: complete listings, one owner per key | `TestListingsMatchTheModelAcrossRanges`, `TestParentRejectsKeysThatItNoLongerOwns`, `TestHotPrefixSplitsUnderLoad` |
| P4, I2: service in an outage, never below P1 | `TestWritesAreRefusedBelowDurabilityRule`, `TestOneSiteAcknowledgesNoWrite`, `TestReadsAndWritesContinueDuringMaskedFaults` |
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
| Upgrades lose nothing | `TestRollingUpgradeUnderLoad`, `TestUpgradeFromPreviousReleaseUnderLoad`, `TestReleasedVersions` |
