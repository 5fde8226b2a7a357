# Proving that a store is current

The rule of release 0.5.0 is under [Two sites prove no store](#two-sites-prove-no-store). [Witnesses on other nodes](node-witnesses.md) end three of its waits, and [witnesses off the commit path](asynchronous-witnesses.md) narrow its limits. The sections before it describe 0.3.0 and 0.4.0.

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

## Two sites prove no store

Release 0.4.0 waited in the third pair, and served old data in the first two, for the same fault. "A restored site loses nothing" and "two sites restart unaided" contradict each other, so 0.5.0 gives up the second.
The plan was one sentence: a store is proved by witnesses in all three sites, or in two sites whose witnesses have kept running. With a site down, two voters had to be able to restart together.

That plan assumes a majority of several witnesses in each site. Today's witnesses are the eight other voters, and a commit needs no majority of a site. A model (`internal/replication/proof/model_test.go`) therefore came first.
It enumerates who ran together before the copies, who commits afterwards, and who is restored, up to a site and a machine: 89,485 scenarios in 0.1 s, with the production rule.

| Rule | Scenarios that lose a commit, besides the limit below | Example |
| --- | --- | --- |
| Six voters that have restarted prove each other, as in 0.4.0 | 34,717 | The unwitnessed restore |
| Seven do, which can be a majority of every site | 9,858 | A site commits with two other voters. It is restored, and those two are down. |
| Eight do, or any four witnesses that have kept running | 3,665 | Two voters commit with the third site, are restored, and meet the four that were cut off. |
| The same, but the four count only if the store had recorded a site as absent | 126 | The same, if the partition moves just after the copies |
| The same, and the store promises to commit nothing that those four can miss | 0 | Chosen |
| Only all nine | Not run | It would end the limit below, but one machine that does not survive a power loss would need an operator. |

**The first guess was that running witnesses need no protocol.** They cannot have been restored, but they can have been cut off. One wrong proof is tolerated, so this is harmless for one restarted voter, and loses writes for two.
The promise that the fourth pair had rejected closes it, and is much cheaper for two voters than for one. The store *pins* its five witnesses, and any two of them can release it. Two whole sites always contain two, so a partition can still move from one site to another.
Only a quorum of exactly five stops, if three of its voters were absent until the other four failed.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who knows that a witness has kept running? | The witness: release 0.4.0 would not say, and one that had restarted could learn the counter from a store that is itself restored. | The store records the witnesses' run IDs, and only while it is current. |
| When does a store pin? | Always: with eight pins it needs five peers, and a site plus a drive leaves four. | While it hears four or five. |
| How is the promise kept? | A lease alone: the store would commit with the returning site for the second until the others time out. | It ignores the Raft messages of a returning peer until its pinned witnesses have reported a counter from after the change. |
| What does it ignore? | Whole envelopes: a store whose pinned witnesses were replaced while it was down would never notice. | Only Raft messages. Five live voters besides four silent pins show such a replacement. At first any five peers did: a former voter that returned with its site then let two voters commit unwitnessed, and their restore lost the write (`TestFormerVoterReleasesNoPins`). |

The record of absent peers stays. It makes the restore of a site and a machine safe unless the copies are from the very moment of a failure. The two rules by which a majority of the present voters sufficed are gone, and so are the [birth times](bug-copied-files-were-proved.md).

One consequence was not foreseen. `attest --accept-data-loss` had relied on six witnesses to prove the stores of its new groups, and hung once contradicted witnesses no longer left enough. It now proves the stores that it abandons.
A recovery without a site needs an attestation if a node restarts during it.

About 40 tests had used a restart of two sites, most of them only to produce a fork. Those now prove or attest the stores falsely, and check the same things as before.

One of them then failed in 7 of 15 runs, and showed an older gap. Attested voters need more campaigns, so a PUT of the restored history got the index and the term of an election's empty entry in the lost one.
An empty entry had the proposal ID 0, which also meant "unknown", so a replica took the two for equal, and continued with the other history without being contradicted. Empty entries now have the ID 1.

The printed command was missing in the oldest case. With a site and a voter down, a survivor that restarted in under a second never deposed its leader, and health looked only at groups without one.
It now also looks at a leader that counts fewer than five voters.

### The voters of one group prove no other

Every release until 0.5.0 proved a whole store by the voters of any one of its groups, because the counter covers them all. The model has one group, so it could not object.
But a counter shows only what its witness has heard. While a range moves from cell A to cell B, the stores of B are its learners, and so have A's voters as witnesses.
Site Z and A's voters in Y failed during a move, X was copied, and B committed on X and Y. After a restore of X, all nine voters of A agreed with the copies. They proved B's stores in X and in Z, which elected a leader without the commit.
That is one restored site. `TestVotersOfAnotherGroupProveNoReplica` fails on 0.4.0 too.

| Option | Result |
| --- | --- |
| Apply the record of absent peers also when all nine agree | Not built. It misses copies from the moment of the failure. |
| Prove the store only if all its groups do | Safe, but one moving range then keeps all of B waiting for A (`TestGroupRestartsWithoutTheVotersOfAnotherGroup`). |
| The same for what the store tells its peers, and for pinning, while an election asks only the group's own voters | Chosen. Pins and attestations still cover the whole store. |

## Snapshots of memory

A process that resumes from a snapshot of its memory keeps its run ID, and the comparison accepted any counter of the present run.

| Attempt | Result |
| --- | --- |
| The witness refuses a lower counter, and the store fails if a witness has a higher one than its own | `counter_test.go` finds that the resumed store overtakes the witness while it is cut off, as a restored store once did with a single counter. |
| The store sends a silent witness no later counter, until that witness has reported its own | No miss and no false alarm in 8,631 states. It also works with witnesses of 0.4.0. |
| Nothing more | If the original had restarted since the snapshot, the resumed run released the witness's later counter with its first heartbeat. A release now names the run that was checked. |
| Keep the store, unproved, if its groups need it | Not built. A resumed leader writes other entries with the indexes and the term of the lost ones, and its log could win an election. The store is moved aside at once. |
| Any witness that has agreed, and then remembers a later run, shows a resumption | On real processes, all machines were restored from copies, and one then returned with its original disk. The other eight moved their stores aside at once, and with them every write since the restore; 0.4.0 kept serving. A restarted witness now counts only once it has found its own history intact. |

No test resumes a real virtual machine. The tests script the other side of the protocol.

## Limits

- A site and a machine are restored, the commit was on five voters, and the fifth is unreachable: 832 scenarios of the model. The copies must be from the moment at which the other four failed, or from before an attestation of the five.
  It looks like a power loss that one machine has not survived.
- A store pins all the peers that follow it, or none. A learner, or a former voter whose subscription has not ended, is a sixth one during the outage of a site, so the pins do not prove two voters that restart then. Real processes showed this 9 s after a former voter had returned.
  Pinning only the voters was not built: the store would ignore its learners, and a new leader that its descriptor lacks.
- The model has no lag, and assumes that the voters of a commit hear each other. In the code, witnesses lag by up to 2 s, and the longest log campaigns first.
- Simultaneous copies of more than a site and a machine look like a power loss.
- To voters that have heard nothing since the snapshot, a resumed machine looks like a paused one.
- The cluster cannot continue with a history that fewer than five voters hold. The intact stores are kept only as files.

### These limits in 0.6.0

The [asynchronous witnesses](asynchronous-witnesses.md) leave of each limit only what no running node can distinguish.

| Limit | State |
| --- | --- |
| Four of the last five voters are restored: 832 scenarios | Found if the gateway of a lost write answers, in every scenario of the model, or a storage node that has heard a later count. Otherwise it is the second of [the pairs that remain](asynchronous-witnesses.md#what-remains). |
| The copies lack only the lag of the witnesses | Found if the gateway of the write answers, which has no lag. Otherwise it is the third pair. |
| The copies precede `attest --without-witnesses` | The released registers confirmed such a copy before it had asked any other node. Every proof now waits for the survey (`TestRegistersConfirmNoStoreThatAnotherNodeContradicts`), so only the second pair remains. If a site is silent, the survey delays a voter that its group needs by up to 2 s. |
| The copies precede cluster version 7 | [Fixed](bug-copies-from-before-an-upgrade-were-proved.md). |
| Voters resume from snapshots of their memory | [Fixed for a gateway that has seen a later state](bug-resumed-voters-serve-old-rows.md). A gateway that has not can still get old rows for about a second. |
