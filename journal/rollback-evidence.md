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

## Limits

- Copies of whole machines that were taken within about 2 s before their witnesses failed, and simultaneous copies of most
  running voters in two sites, look like a power loss. They are found only when an intact replica returns.
- The cluster cannot continue with a history that fewer than five voters hold. The intact stores are kept only as files.
- The evidence protocol is tested, not model-checked.
