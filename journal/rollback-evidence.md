# Proving that a store is current

## Problem

The restart protocol masks one rolled-back replica, but restores are correlated. With one site down, a second
restored from snapshots and the third stopped, six voters elected a leader and answered `NoSuchKey` for every
acknowledged key. The intact site then returned and no log recorded an error: Raft ignores appends below its
commit index. The same six voters must restart unaided after a plain power loss, so they need evidence.

## Evidence

| Question | Rejected | Chosen |
| --- | --- | --- |
| What is counted? | One counter: a restored store that runs alone overtakes the witnessed value. Wall time: a clock would decide safety. | One row per run, with a random incarnation. A finished run never grows. |
| When does a witness sync? | Before the store acknowledges: a round trip and a sync per commit. Once a second: see below. | With each of its own log syncs. |
| Does an idle counter advance? | No: a week-old copy of an idle store then agrees with every witness. | One sync a second per store. No range wakes. |
| Who proves a store? | Any peer: a site that was down agrees with any copy. Any peer in another site: two restored stores prove each other. Five voters: after a commit on five, one lost drive would block the restart. | A majority of the voters not recorded as absent, at least three, in two sites. |
| When is a peer recorded as absent? | At any silence: a site that starts alone after a power loss would discard its witnesses. | Only while the store has a quorum. |
| What do data drives add? | Proof: they are restored together with a machine. | Only contradiction. One random drive is written per second. |
| What happens to a rolled-back store? | Always move it aside: nine copies of different ages would empty eight stores, and a site down plus one rollback would leave five voters. | Move it aside if six other voters are current. Otherwise it stays unproved, which elections treat like an empty store. |

## Contradictions

Comparing terms in appends was the first design. Four cases escape it.

- **A snapshot hides the fork.** Its position is later than the replica's in index and term. Snapshots now list the
  entries around the [changes of the term](bug-snapshot-hid-old-fork.md).
- **A removal hides it too.** In a test, spares replaced the intact site, which deleted its replicas on its return.
  The successors' replies now carry the same list.
- **The term repeats.** The restored voters can elect a second leader for a lost term. Appends carry the proposal ID of the
  previous entry, and a leader reports a commit index beyond its log.
- **The last commit is unknown to the intact replicas.** It looks like an uncommitted suffix. They keep their whole log once
  two voters report that they served before their rollback was found.

## What was wrong at first

**Witnesses synced once a second.** Two of five voters were restored from copies taken less than a second before a power loss.
They waited, correctly. Then the three intact voters returned, agreed with the copies, and so proved them; the six
stale voters elected a leader, and 10 of 10 objects were missing, with the intact three contradicted. The package's own tests
had slept 3 s before the power loss; the cluster test had not. Counters now go into every log sync. A lag of one
heartbeat remains between followers, so after a restart the longest reported log also gets the first campaign.

**Any late witness protected its log.** Simulation seed 52 restored a site, which was found at once and refilled. A deposed
leader returned later, contradicted those stores again, and kept an uncommitted entry as if it were lost. A store now
records that it knew of a rollback before it served. The other 59 of the first 60 schedules passed.

**Every leader of a later term than the entry's was expected to hold it.** Raft guarantees that only for terms after the
one that commits the entry. A replica that learned of the commit from a descriptor or a snapshot
lacked that term, and a deposed leader could contradict it. A tombstone has no term to send, so the replica polls the terms instead.

**A majority of the last quorum may no longer exist.** In simulation seeds 1047, 1086, 1159 and 2863, voters stopped at different
times, so that the last quorum was mostly the site that then lost its disks. Six intact voters ran, and at least one stayed unproved.
The witnesses below were inferred from the logs, and each case then became a scripted test.

| Seed | Surviving witnesses | Change |
| --- | --- | --- |
| 1086 | Two in its own site, which had never restarted | A witness that is current, and has no recorded rollback, was not restored with the store. It replaces the second site, and three that agree then suffice. |
| 2863 | Two in its own site, which had restarted and were proved by a site that had returned | The same. The first fix accepted only a witness that had not restarted, and missed this case. |
| 1159 | Some in both sites, but no majority | All must agree except those whose nodes have other stores. A wrong proof then needs five lost or restored voters. Only subtracting those from the majority was rejected: it errs with four. |
| 1047 | Two in its own site, both unproved | None. Had that site been restored from copies taken during the other's absence, every running node would hold the same kind of state, and a commit could be on the missing stores alone. Those may be only unmounted, so the group waits for `attest`. |

Seed 1508 looked alike, but was [a retirement that blocked a quorum](cluster-identity.md#a-retirement-that-blocked-a-quorum).

**The rule for replaced stores could not apply to control.** A node with an empty index directory opened no store until the control
leader had sent it a map, and the election waited for that store. The rule's test used bare replication hosts, which open at once.
Seeds 15084 and 17069 reproduced rarely, so a short schedule of random stops, followed by the loss of a site, was run instead: 14 of the first 77 never
recovered. The node needs only its cluster ID and its mount point from the map, and now takes them from the maps of five control nodes. All 17 schedules that had failed
by the 90th, and 110 new ones, then recovered.
Opening the store without them was rejected, because an unmounted drive would then count as replaced.

## Cost

`BenchmarkPropose` at 80,000 commands/s, with and without the counter, the witnessed counters and the check of appends.
Three alternating runs of 2 s on a 32-core machine with a load average near 40, so the tails are noise-bound.

| Groups | | CPU µs per command | Syncs/s | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | without | 81, 75, 75 | 982, 1027, 1055 | 32, 31, 31 | 61, 95, 55 |
| 1 | with | 77, 73, 72 | 1081, 903, 998 | 30, 35, 33 | 65, 165, 104 |
| 18 | without | 104, 99, 87 | 939, 932, 872 | 42, 42, 47 | 64, 80, 84 |
| 18 | with | 104, 96, 101 | 931, 929, 886 | 42, 43, 43 | 75, 62, 63 |

`scripts/check-mutations` removes 26 of these rules in turn, and a test fails for each. Two removals went unnoticed at first:
the release of a witnessed counter, and the absence of a peer that sends but receives nothing. Their tests were rewritten.

## Runs that no voter can distinguish

A rule sees only the disks and messages of the running voters. In each pair below they are the same, run A has no restore and should be served, and in run B
service returns an old value. Every run B is within the promised bound of a site and a drive, with crashes and partitions. The copies are snapshots of whole machines, so the data drives agree with them.
The argument does not hold for copies of files, which [a store recognizes](bug-copied-files-were-proved.md).
Sites are X, Y and Z.

| Case | Run A | Run B | Present rule |
| --- | --- | --- | --- |
| Unwitnessed restore | All nodes lose power. X and Z restart. | Z crashes, and X is copied at that instant. X and Y commit. X is restored, and restarts with Z, while Y is cut off. | Serves: wrong in B |
| The same, with stopped nodes | All nodes are stopped. X and Z start. | All are stopped, and X is copied. X and Y start and commit. X is restored, and starts with Z. | Serves: wrong in B |
| Staggered crashes | X crashes, and Y later. X returns and is confirmed. Z crashes. Y returns. | Y is copied while it is down. X is cut off, which looks like the crash of Z. Y starts, and commits with Z. Y is restored, and reaches only X. | Waits in A |
| Five voters left | Four voters are down. A fifth, V, restarts. | The four are only cut off. V is copied, loses the running four and reaches the other four, and commits with them. V is restored, and reaches the running four again. | Waits in A |
| Sequential stop | Z and one voter of Y stop, and then the other five. All return except V, one of the last two of Y. | The same stop, and the last five except V are copied. The five start, are attested, and commit. The copies are restored, and all return except V. | Waits in A |

The runs B are `TestUnwitnessedRestoreServesNoOldValue`, which is expected to fail, `TestConfirmedSiteThatWasAbsentDoesNotProveARestoredSite`, `TestFourConfirmedVotersAndARestoredOneElectNoLeader` and `TestAbsentVotersDoNotProveARestoredSiteAndVoter`.
`TestRestoreFromSnapshotsIsIndistinguishableFromRestart` runs all five pairs in the election's model. It checks that the reachable replicas have equal states in both runs, that the unreachable voters, the restored ones
and those that miss the commit are each at most a site and a drive, and that an election keeps the invariants in A and loses a commit in B. In B, each reachable replica is either restored or has received no message, so nothing that a rule could add to its state would differ.
A rule must therefore refuse both runs of a pair, serve both, or refuse the commit in B.

| Rule | What it breaks |
| --- | --- |
| Refuse the first two runs A | Any four restarted voters of one site and one more drive may be restored. Their number and that of the absent voters must then stay below five. After a power loss, one dead index drive would need `attest`, and so would two restarts during a site outage. |
| Refuse the commit in B, by larger quorums | A commit and an election must share five voters. With elections by six, a commit needs eight, so a site outage stops all writes, and all elections, which need a commit before the first read. |
| Shorten the lag, or sync a data drive before each acknowledgment | Nothing is gained for whole machines: the copy in B has no lag at all, and includes the data drives. |
| Accept a confirmed voter as a witness although it was absent | It is wrong in the third run B. Confirmation covers the commits before it, and none during a later partition. |
| Five proved voters elect if four are confirmed, or if V's data drives agree | It is wrong in the fourth run B, with one restored machine. A silent voter may be destroyed, in which case V's rollback is beyond the bound, or only cut off, in which case it is not. |
| V durably promises to join no quorum without one of the running four | It refuses the commit in the fourth run B. But up to that commit, B is the loss of a site and a drive just as another site and drive return, and reads stop there instead. |
| Eight voters that agree prove a store, always or after a clean stop | It is [wrong in the fifth run B](bug-sequential-stop-needs-the-last-voters.md). |

One rule would be within the bound: five proved voters could elect if the other four run and have new or rolled-back stores. It was not added, because it does nothing while a site is dark,
and gives up the tolerance of one wrong proof when there is most reason to expect one.

Evidence from outside the voters' directories separates only some variants of the pairs:

| Evidence | What it separates | What remains | State |
| --- | --- | --- | --- |
| The birth time of a file | Run B of every pair, if the files were copied | Snapshots. It proves no run A. | [Built](bug-copied-files-were-proved.md) |
| A sync counter on the data drives | Run B, if only the index directory was restored | Whole machines | Built; see [Evidence](#evidence) |
| A sync counter on tmpfs | Run A from run B, if only processes restarted. It would end the waits in that case. | Both runs of every pair can include a reboot, and a power loss always does. It proves a restored store wrongly if the copy includes that file. | Not built |
| Nodes without a vote as witnesses | The fourth pair, if V's site has four more nodes: a majority of them releases V from its promise. | In the first three pairs, those of each site are restored, down or cut off with its voters. In the fifth they need not start for the commit. | Not built |

The wrong answer of the first two pairs therefore has no fix that keeps the restart after a power loss without one site. The waits have none in general, but the last two rows could end some of them. Each needs a new way to prove a store, in which a mistake loses writes.

The search for restores within the bound found one that the evidence does distinguish, [a site and one more voter](bug-restored-site-and-voter-proved-each-other.md). It is fixed.

## Limits

- A witness that was already down, or failed within about 2 s, agrees with a copy unless the copy has recorded it as absent. Such a restore, and simultaneous copies of most
  running voters beyond a site and a drive, look like a power loss. They are found only when an intact replica returns.
- The cluster cannot continue with a history that fewer than five voters hold. The intact stores are kept only as files.
- The evidence protocol is tested, not model-checked.
