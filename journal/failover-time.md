# Failover time

## After a process ends

Killing the leader of the only busy range, at 1,500 PUT/s with 20 ms between sites, gave a PUT p99 of 1.6 to 1.7 s for the
requests of that second. The logs showed that every node's redial was refused within 50 ms, and that the stores
nevertheless waited for the full second of silence.

The highest PUT p99 of any second, in ms, on a machine shared with other work. No request failed.

| A store that refuses connections counts as dead | Runs |
| --- | --- |
| After 10 ticks, like any other | 1,720; 1,654; 1,622 |
| After 2 ticks, for candidates and voters alike | 1,024; 1,261; 598 |
| **After 3 ticks for a candidate, and 1 for a voter** | 581; 630; 598; 598 |

With equal thresholds the stores' ticks are out of phase, so the first candidate often asked before the voters had
given up the leader, and lost. The ordinary timeouts already have that asymmetry, 10 against 5.

A shorter general timeout was not tried then: silence of 300 ms also occurs on a loaded machine, and a refusal does not.
The change does not help when a machine loses power, is paused or is cut off, because nothing answers the dial.

## After silence

One paused index machine, or a site cut, stopped nearly all PUTs for 1.4 s. Three timeouts of about a second ran side by side, so
shortening one gains nothing: the stores' liveness, the gateway's attempt (1.3 s), and the extent writer's stall timeout.

| Question | Rejected, by reasoning | Chosen |
| --- | --- | --- |
| How is silence found? | Faster heartbeats between all stores cost an idle cell five times its messages. | A busy leader's appends are its heartbeats. One ping follows the last of them. |
| Which groups react? | All: a false suspicion would wake 10,000 idle ranges. | Those with a request in the last 2 s, or with a doubting client |
| Which timeout? | A fixed one deposes every starved leader in turn. | Twice the decaying peak round trip of that peer, plus 50 ms. Heartbeats measure the stalls of stores that do not lead, too. |
| What does the gateway do? | A shorter attempt timeout repeats the writes of an overloaded store. | It asks other replicas, and repeats only what has a new leader. |
| When is a site gone? | A shorter drive timeout skips every slow disk. | When it lags behind both other sites on two nodes |

`TestFailureAndReturnDelayNoRequestForLong` has 12 nodes in virtual time, 20 ms between sites, and 50 PUTs and GETs a second.
A healthy PUT takes at most 70 ms there. The longest PUT and GET, in ms, one run each:

| Mechanisms | Leader paused | Its site cut off |
| --- | --- | --- |
| **All three** | 346, 266 | 261, 252 |
| Without pings between stores | 1,214, 1,134 | 1,223, 1,202 |
| Without the gateway's monitor | 1,420, 1,354 | 1,591, 1,357 |
| Without the site monitor | 307, 277 | 1,138, 281 |

No request failed. In an earlier run of all five cases, after the return, the longest PUT took 71 ms and the longest GET 50 ms.

Elections in 20 s of `TestAdverseConditionsCauseNoElectionStorm`, five runs: none at 70 ms between sites; none when 1% of the
writes to a connection take 220 ms; one when some store is always stalled for 50 to 350 ms.

With real processes (`test/cost -pause-site`, as in [raft-batching.md](raft-batching.md#deferring-what-no-request-waits-for)), the second of the pause
had a PUT p99 of 381, 365 and 373 ms, and a GET p99 of 307, 299 and 324 ms. On a machine with a load average near 100 the timeouts grow, and PUT p99 was 365 to 664 ms.

### The return

Virtual time hid a stall, because computation takes none. With real processes, the second of the site's return had a PUT p99 of 991, 381 and 631 ms, and two leaders
were once silent for 2.5 s. Their stacks showed the event loop reading and encoding old entries. Raft answers every heartbeat response of a follower in the probe state
with up to 1 MiB of entries, and a resumed follower answers hundreds of queued read rounds.

| Remedy | Result |
| --- | --- |
| Pass Raft one such response per tick (commit 70e8bed) | With the budget below, the leader read 7.9 MB and not 8.9 MB for a backlog of 5 MB. Removed. |
| **A budget of 1 MiB per 20 ms for all catch-up reads of a store** | It also bounds the first burst after a long outage, which is 8 MiB for each follower and group. At 1,800 PUT/s on a loaded machine, the return of a site had a PUT p99 of 215 ms (one run), and 860 and 844 ms without it. |

### What was wrong at first

- **Ranking candidates by group alone.** After a site cut, a candidate needs five of six votes, so nearly the longest log. If the leader's
  last entries had missed the first candidates, a leader took 318 to 358 ms, and in one of 12 runs 1.7 s, probably because of a split vote and the ordinary
  retry. Followers now report their positions when they suspect the leader, and retries count round trips: 197 to 238 ms in 80 runs.
- **The same rule for control.** A control leader that arriving nodes had slowed by 150 ms was deposed, which makes all nodes arrive at the next one.
  No object request waits for control, so it keeps the liveness timeout.

### Reads without a leader

Quorum reads were at first designed and not built; [quorum-reads.md](quorum-reads.md) has the later design. A replica would ask five confirmed voters for their last positions, and wait until it has applied the
highest. Under writes that entry is uncommitted, so the read waits for a commit, and without a leader for the election. Avoiding that needs each voter
to check the read's keys against its unapplied entries. Nine stores would also run read rounds, where three do now and share them with their appends.
The gain would be one round trip for two thirds of the GETs, and 0.2 s in a failover.

## Timeouts that stalls had raised

On separate machines, a site cut still gave a PUT p99 of 680 to 713 ms. The logs of real processes on one machine showed the leader's silence detected after about 175 ms,
and an election of 66 ms. The stripe writers were later: they left the site after about 190 to 300 ms in one run, and after about 490 ms in another.

| Cause | Change | Its own gain |
| --- | --- | --- |
| The writer checked the site's timeout every 100 ms | A timer at the deadline | 50 ms on average (derived) |
| That timeout was 100 ms plus twice a peak lag, which hardly decayed for the local site | 50 ms plus 1.25 times a peak that decays for all sites | Not separated |
| The stripe that was written again waited for its interval, was paced, and carried bulk records | None of these | Not separated |
| One stall of a leader raised its ping timeout, also for the loss of its site | The base timeout if all stores of the site are silent | A leader after 192 ms in virtual time, where a stall of 400 ms had raised the timeout |
| A stall counted twice in that timeout | Once | 40 ms at a peak of 60 ms (derived) |
| Gateways learned of a leader after its first append | Voters name the candidate, which holds requests | Longest PUT in virtual time: 300, 312 and 308 ms before; 274, 284 and 279 after |

`test/cost -gateways-per-site 10 -index-nodes-per-site 3 -nodes-per-site 4 -drives-per-node 1 -size-scale 0.02 -rate 100` on an otherwise idle 32-core machine, with
commits b88bd0c and 10e3ca3 alternated three times. Entries are the p99 of the worst second, in ms. The host withheld processors in the runs marked *.

| Event | PUT before | After | GET before | After |
| --- | --- | --- | --- | --- |
| A site is paused | 614, 582, 582 | 406, 406, 397 | 332, 332, 340 | 307, 283, 307 |
| It returns | 170, 166, 170 | 170, 170, 170 | 59, 59, 59 | 64, 61, 63 |
| A leader is paused | 1,425*, 422, 430 | 373, 414, 406 | 1,622*, 340, 332 | 274, 248, 223 |

**The slow return of a site on separate machines was not reproduced.** There it delayed PUTs and no GETs, which points to the writer: it switched as soon as just enough
nodes were reachable, possibly on another lane. It now opens its connections and waits 2 s. That is an inference, without a measured gain.

A result from a site resets its lag, so a cut in the middle of a stripe is noticed only with the next stripe. A writer that has no next stripe still waits 1.1 s.
[site-outage.md](site-outage.md) has the later changes.

## Starved leaders

`test/cost -starve-node -rate 60` pauses the busiest leader for half of the time. PUT p99 of each second, in ms:

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Before | 291 to 664 throughout* | 389, then at most 182 | 291 to 365 throughout |
| **With the hand-off by jitter** | 291 to 389 for 3 s, then at most 158 | 365, then at most 186 | 381, then at most 182 |

A recovery within the first second is probably an election after a long first pause, and not the hand-off. `TestStarvedLeaderHandsOffToAStoreThatIsNotStarved` has only shorter pauses.

The first version averaged the excess of every round trip. Under 1% packet loss it changed the leader three times in 20 s, because a leader's connections carry the most packets.
A delay now counts only as far as no peer at all was heard meanwhile.

## Timeouts in 0.4.0

A follower pings an index leader that has had requests and is then silent for 60 ms, or that a gateway asks about.
The timeout is 50 ms plus the lowest and the highest recent round trip to that store, and at least 100 ms. The survivor with the
longest log then campaigns, and wins only if a majority finds the leader silent too, so a lost packet causes no election.
Gateways send their requests to a candidate once it has won its pre-vote. A store that stalls raises its own timeout, by up to 0.5 s for about a minute; if most stores stall, all timeouts rise.
If the other stores of its site are silent too, the timeout is 60 ms, or about 120 ms for sites that are 70 ms apart. No safety rule depends on a timeout.

A gateway finds a site silent when its drives lag at least 100 ms behind those of both other sites. It then reads and writes without that site,
and looks for new index and control leaders without a further timeout. It writes to the site again 2 s after its return at the earliest, on connections that have left TCP's slow start.
