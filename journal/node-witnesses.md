# Witnesses on other nodes

## Problem

[Voters alone](rollback-evidence.md#runs-that-no-voter-can-distinguish) left three stops of service, each with a test that was expected to fail:

1. With a site and a voter down, another voter restarts.
2. With a site down, two voters restart while a former voter or a learner is still a peer.
3. The nodes stop one by one, and one of the last five voters does not return.

Each run has a twin with a restore, in which the voters hold the same bytes.

## The plan, and why it was not built as it stood

The plan gave every store six storage nodes per site, which sync its counter once a second, and replaced the voters' counters with them. Below seven voters, a store would also wait after each sync for four local witnesses.

| Part | Objection |
| --- | --- |
| A store acknowledges nothing more than 2 s after its last record | Every commit of a healthy cluster then depends on storage nodes, and the bound is a clock. |
| Durable counters with a lag of a second | The twin of stop 3 with copies of running machines waits today. With lagging witnesses, it loses the commits of that second. |
| Four of six, fixed | It needs seven machines per site, and three failures in a live site stop the store. |
| Synced records before each acknowledgment, in two sites | Safe, and it would also cover a power loss. It adds a round trip between sites and six syncs to each commit of an outage. Not built. |

Stops 1 and 2 need no disk at all, and stop 3 needs a disk only once per start. So there are two small protocols, and a healthy cluster runs neither.

## Registers

While three voters of a group are absent, a store keeps its counter in registers in the memory of other machines, and acknowledges a sync when a write quorum has it. After a restart, a read quorum
shows that the store has lost nothing that it acknowledged. That is what an operator attests, so the store confirms its own replicas, and the election rules did not change.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What identifies a witness that has kept running? | Its run ID: it could then never forget a store. | A random ID per register. A restart, a deletion and an eviction are then the same event. A lost register proves nothing, and so counts towards a write quorum. |
| Where is the wait? | In each kind of message: a follower's commit is a second path, and more will come. | In the log syncer, before any response of the sync is released. |
| Which nodes? | Only the store's site: the loss of half of them would stop it. | Up to six there and three in another site, which are written after 5 ms. |
| Which nodes are preferred? | Those without the index role, at first. In `dev` every node has it, and the crash of a site's voters took too many registers with it. | Those without a vote |
| The write quorum in `dev` | Three, which would let a whole site's voters restart together. But if the other site and one local node fail, the store then stays blocked after the third site has returned. | Two |
| A new set of witnesses | Delete the old one, then create the new one: a crash in between needs an operator. | A joint state, as in Raft |
| Does `attest` end a wait for witnesses? | Yes: the twin of stop 1 is an attested commit followed by a restore. | Only with `--without-witnesses` |

### The model

`nodewitness/model_test.go` searches the production code of a register, of the store's view of it and of the quorums, with restarts, restores, the return of the original disk, a delayed write and changes of the set.
It has one kind of acknowledgment, because those for a leader and for a committing follower leave through the same queue. Four searches, with up to three runs and three syncs, visit 900,000 states and find no loss.
The first bounds, with three registers in the old set and all steps at once, had not finished after 200 s. The searches of the quorums and of the changes are therefore separate.

| Rule removed | Steps to a lost entry |
| --- | --- |
| The size of the read quorum | 6 |
| A restarted store records a sync before any acknowledgment. Raft would otherwise acknowledge entries from its disk that the last run had synced but not recorded. | 6 |
| A write names the run that it replaces | 7 |
| A register that contradicts the store is deleted, and not only ignored | 11 |
| Only a confirmed store changes its sets | 14 |
| Both sets of a joint state must agree | 8 |
| The old set records the joint state | 8 |
| A set is deleted before it leaves the state | 5 |

The model starts with a set. A copy from before the first one makes no promise, so it can run unrecorded, and a later copy can then be restored. The voters' counters cover that, with their lag: a store confirms itself only once five voters agree.

## Stop records

A store that last served with five voters writes a stop record at a clean stop, which needs no message. Its next run acknowledges nothing until the storage nodes of the record have its resumption on their drives.
Three must remain without any one site: one may be restored, one silent, and one answers. An enumeration finds no hidden resumption with four or five witnesses per site, and finds one with a witness fewer.

The record replaces only the record of absent peers in the old rule, so eight voters must still agree. Writing it at each loss of the quorum would also cover nodes that are killed one by one.
That was rejected, because a running store would then depend on storage nodes in two sites whenever its quorum returns.

**The first version made a clean restart worse than SIGKILL.** With four machines per site, and a site and a rack down, a voter wrote a record whose resumption needed three machines of a site that had two.
A store that still has a quorum now writes no record if its probes show that. Omitting a record is always safe. In a stop of the whole cluster, the four voters that follow have no quorum and write theirs, and a proved store is an intact witness of the fifth.
Omitting it at every stop with a quorum would be simpler, but five voters that get SIGTERM together would then write none.

## What could not be deleted

**The first version deleted the pins, and no test lost a write.** Only the count in the log of the voters' model showed the loss: its documented limit grew from 832 scenarios to 896. In the other 64, a site returns from a partition,
commits with two voters while the other four are cut off, and is restored with one of the two. The registers contradict that voter, but the site had none, and seven voters elect a leader.
Pins therefore keep their promise, which `TestPinsNarrowTheDocumentedLimit` and `TestReturningSiteCommitsNothingWithOnlyTwoOtherVoters` check.

The second version deleted only their proof, about 25 lines. `TestColdStartsAndRestartsWithoutASite` then failed at cluster version 5, which has no registers: two voters that restart together would have waited during an upgrade.
The proof also serves a voter that restarts together with too many of its registers. It stays.

The voters' counters and the record of absent peers stay too. They prove a restart after a power loss, which no register survives.

## Results

On `dev` with real processes, from the restart to the first correct GET:

| Fault | Before | Now |
| --- | --- | --- |
| A site and a voter are down, and each other voter restarts, by SIGKILL or SIGTERM | waits | 0.4; 0.8; 0.8; 0.9 s |
| A site is down, and two voters restart together | serves | 1.0; 0.5; 0.8 s |
| SIGTERM one by one, and all but one of the last five voters start | waits | 2.2 s |
| The first, but the voter is restored from a copy that lacks one PUT | waits | waits |
| The third, but the five were attested and wrote, and a site and a voter were restored | waits | waits |

The main job at 1,200 PUT/s, with 42 processes on 8 of the 32 cores of an idle machine and 20 ms between sites. Each of three alternating runs measured 7 s, killed a site, and measured 7 s more.

| | PUT p50, ms | PUT p99, ms | GET p99, ms | CPU µs per operation |
| --- | --- | --- | --- | --- |
| Healthy, before | 85; 67; 67 | 133; 83; 97 | 71; 54; 56 | 3,384; 2,142; 2,500 |
| Healthy, now | 67; 67; 69 | 87; 87; 89 | 53; 54; 55 | 2,448; 2,422; 2,498 |
| A site down, before | 75; 67; 67 | 128; 85; 87 | 61; 40; 44 | 2,922; 2,001; 2,239 |
| A site down, now | 67; 67; 67 | 85; 87; 87 | 41; 43; 45 | 2,229; 2,274; 2,270 |

The difference is within the noise. Relative to the healthy half of its own run, the outage took 86 to 93% of the CPU time before, and 91 to 94% now.
The round trip within a site was that of loopback. On real links it is added to each sync in an outage.

## Limits

- A store has registers about 1.5 s after the failure, and replaces lost ones within a second. A restart in the first window waits as before.
- A store that crashes in a healthy cluster has no registers. If the voters of two sites crash and those of only one return, the group therefore waits for `attest`, although the storage nodes have kept running.
  Lagging registers would serve that run, and lose the last second in its twin. The setting `permanent_witnesses` keeps the registers at all times, which is safe and serves it.
  It is off, because it puts a local round trip and other machines into every commit of a healthy cluster, and no test has had real links within a site.
- If five voters lose power or are killed, all five must return. The twin of that run has copies of the running machines, and only synced records in two sites would find it.
- With three machines per site there is no stop record.
- A store is blocked if a read quorum of its witnesses fails at once: six of nine, in a large cluster that has already lost a site. After two minutes it fails, so that a spare can take its vote, unless a group needs it.
  The first version failed every blocked store as hung. Witnesses that then returned from a crash could confirm none of the six restarted voters, so a temporary stop needed an operator.
- A witness that resumes from a snapshot of its memory has old registers. It takes a read quorum without a current one, and four voters that agree, to confirm a restored store.
- A store confirms all its replicas, also a voter that a snapshot has just created. That is wrong only if an earlier restore had removed that replica, unnoticed by every voter.
