# The second in which a site fails

**Partly superseded:** the [link scheduler](link-scheduler.md) has replaced the rules for large records in an outage.

## Problem

On 201 cores of separate machines, the worst second after the loss of a site had a PUT p99 of 631 to 844 ms, against a target of 500. The return gave 307 to 549 ms.
With drives rebuilding, 95.6 to 98.8% of the PUTs were in time, and drives read 1.52 to 1.55 bytes per byte returned.

**None of the changes below ran on separate machines.** They shorten the loss of a site by 60 to 120 ms in simulation. They do not bring an outage with a rebuild to 99%.

## Method

**Simulated:** `test/outage` has the reference cluster's 42 storage and 9 index machines in virtual time, and four gateways at 300 PUT/s each. Storage links have a fifth
of the estimated real bandwidth, and every machine stalls for a mean of 20 ms twice a second.

The model gave 405 to 614 ms for the loss of a site, so **it does not reproduce the measured 631 to 844**. It lacks processor time, TLS and TCP. Slower links made the steady outage
far worse than measured (71 to 91% in time), and the first second no worse. A video is also five times as large a share of the links as in the real cluster, so videos are evenly spread and never read.
Without any fault, 96.8 to 99.6% of its PUTs are in time. It can therefore compare versions, but cannot show 99%.

**Real processes:** 57 processes on 12 shared cores with drives on tmpfs, at 800 PUT/s of full size. Each site had a network namespace, and a temporary packet forwarder delayed
frames by 10 ms or dropped them. TCP with an MTU of 1,500, BBR and TLS were real.

## Where the time goes

Times after the cut, from single traced runs:

| Step | Before, ms | After |
| --- | --- | --- |
| The oldest affected PUT began (simulated) | −180 | −180 |
| Writers leave the site (simulated) | 107 to 201 | 89 to 128 |
| The first rewritten stripe then takes (simulated) | 112 to 138 | 81 to 101 |
| A gateway without a commit in flight sends one to the lost leader, and waits | 100 and a lookup | a lookup |
| Followers give up the leader | 170 (derived) | 111 to 125 (real) |
| The successor is elected (real) | not traced | 191 |
| The first mutations complete (real) | 335, 364 | 271 to 283; 373 in a disturbed run |

The index and the stripes recover in parallel, and finish at about the same time. A GET spends about 50 ms in the index. The rest is its hedge delay, or the queue of rewritten stripes at a storage machine.

## Each change

Simulated, `-fault site -outage-seconds 2 -return-seconds 0`. Cells are the worst second's p99 in ms, as the mean and range of eight seeds. A mean is uncertain by 10 to 20 ms,
so only the sum is a clear gain.

| Version | PUT | GET |
| --- | --- | --- |
| No change | 507 (430 to 581) | 268 (210 to 290) |
| **All changes** | 384 (348 to 413) | 234 (190 to 290) |
| Without one verdict for reader, writer, index client and control client | 424 (339 to 512) | 223 |
| Without it for the index client only | 412 (364 to 454) | 237 |
| Without pings of the leader's whole site, and their shorter timeout | 404 (372 to 430) | 250 |
| Without slower large records during a backlog | 415 (331 to 487) | 278 |
| Without the limit of 2 MiB on rewritten small stripes | 405 (364 to 462) | 227 |
| Without a waiting read's check for a silent site | 396 (348 to 503) | 249 |

Three further changes came from traces, and were not measured alone:

- A gateway opens connections to all stores of a range when its leader is silent. The handshake takes three round trips.
- The queue for a new leader had no measured latency, and sent each waiting mutation as a batch of its own. With 30 gateways, those beyond 33 would wait for a further commit.
- **A new control leader allocated no extent for 3 s.** It first compares its sequences with a replica in another site, and chose the lost one half of the time.
  A gateway whose spare extents then lost drives stopped for up to 1.7 s. I first blamed the gateway's call to the old leader, which also waited 3 s and is fixed too. The stall then stayed away for 12 runs, and recurred later.

## Old and new

`b96223a` alternated with the final code. Simulated, `-fault site -failed-drives 7 -outage-seconds 11 -return-seconds 7`, seeds 4 to 9:

| | Old | New |
| --- | --- | --- |
| The cut: PUT p99, ms | 462, 495, 405, 495, 487, 479 | 430, 380, 380, 380, 421, 454 |
| GET p99 | 227, 307, 223, 282, 323, 239 | 227, 202, 227, 227, 274, 290 |
| Outage and rebuild: PUTs in time, % | 91.0, 81.3, 94.7, 89.0, 93.7, 98.0 | 92.8, 97.6, 94.0, 93.9, 94.4, 97.7 |
| Worst GET p99 | 421, 413, 299, 647, 495, 202 | 1,007, 194, 251, 251, 239, 299 |
| Bytes requested per byte returned | 1.44, 1.37, 1.28, 1.48, 1.64, 1.18 | 1.55, 1.17, 1.52, 1.33, 1.45, 1.38 |
| The return, during the rebuild: PUT p99 | 413, 487, 405, 348, 348, 307 | 421, 462, 331, 260, 413, 315 |

Real processes, without failed drives, and before the change to the control leader. No history had a violation.

| | Old | New |
| --- | --- | --- |
| The cut: PUT p99, ms | 446, 455, 1,294*, 582 | 565, 365, 414, 406 |
| GET p99 | 150, 141, 1,327*, 166 | 381, 162, 118, 114 |
| The 7 s after the return: PUT p99 | 397, 291, 365*, 266 | 365, 373, 211, 219 |

The first two pairs had seconds above 300 ms without any fault too. The run marked * was overloaded from its first second and refused 770 requests. So were two earlier runs
with the changes switched off, and two with them on. The cause was not found; the machine had other load.

## The return

The simulation shows no cost of the return itself. With real TCP, the second in which the writers switch to three sites was slow, because the first stripes pass through slow start.
A writer now sends 256 KiB of padding on each new connection while it waits to switch. In undisturbed runs that second had a p99 of 227 to 266 ms without padding (six runs), and 203 to 219 with it (five).

The same padding on Raft connections did not shorten the failover: mutations resumed after 282 ms with it and 283 without. It was removed; commit `bd1d415` has it.

## False suspicion

Simulated, `-fault none`, sums of four runs of 9 s with about 2,200 stripes. Cells are old / new.

| Condition | Extents abandoned | Two-site stripes | Elections |
| --- | --- | --- | --- |
| `-site-rtt 70ms` | 2 / 1 | 26 / 21 | 0 / 0 |
| `-loss-percent 1` | 0 / 0 | 0 / 14 | 0 / 0 |
| `-mean-stall 60ms -rate 200` | 5 / 6 | 83 / 81 | 3 / 3 |

Both versions here have one further change: a site's timeout is at least the time that the other sites took to answer. Saturated drives had made whole sites look silent.

## Machines and gateways

Simulated, new code, three seeds; the worst second around the fault. Gateways share no stripes, so the loss of one delays no other.

| Fault | PUT p99, ms | GET p99 |
| --- | --- | --- |
| None | 223, 219, 239 | 145, 107, 137 |
| A gateway is cut off | 227, 231, 227 | 141, 133, 149 |
| A gateway is killed | 215, 290, 223 | 115, 198, 117 |
| A storage machine is cut off | 315, 239, 215 | 210, 149, 141 |
| An index leader is cut off | 438, 356, 348 | 115, 121, 109 |
| An index leader is killed | 389, 364, 389 | 133, 157, 113 |

After the returns, two seeds stayed at or below 239 ms, except for one 299. The third had 356 to 495 ms, and 454 ms without any fault.

## Large records

Simulated share of PUTs in time during an outage without a rebuild, four seeds:

| While small stripes are late | In time, % | Verdict |
| --- | --- | --- |
| No change | 91.2, 91.7, 94.0, 96.9 | |
| No large stripe for up to 0.8 s | 97.3, 98.7, 91.2, 97.4 | In other runs, admission took that wait for an overload and refused uploads. |
| **Large stripes at half of the recent rate** | 91.9, 98.2, 97.6, 94.3 | Only in two sites or after a failover, because it [throttles a saturated cluster](bulk-pacing.md). |

Keeping the 24 units that a failed stripe already has would need 14 more, or 0.8 bytes per byte in place of 2.4. That needs a new stripe format, and was not built.

## Bytes read

`TestReadAmplificationWithoutASite`, 18+18 with 20 records at once, in bytes requested per byte returned:

| A site is down, and | Before | After |
| --- | --- | --- |
| no slot is rebuilding | 1.23 | 1.19, because no block is read twice |
| a rebuilding slot already has the extent | as in the next row | 1.19, because the slot is asked first |
| it does not | not measured | 2.06, and a further round trip |

With one record per stripe, the last two rows went from 1.40 to 1.06 and 1.47. The 1.47 includes the blocks that the slot lacks, which no drive reads.
In the simulated rebuild the mean stayed at 1.40, because little is rebuilt within 9 s. Hedges were 3% of the bytes of its 18-source decodings. The rest had two unavailable slots in a triple, which only repair can change.

## A negative round trip

Simulation seed 727035 never became healthy. Its first finding was `RANGE_CANNOT_SPLIT`, which the harness allows; the failure was `VOTER_DOWN` for a site that had restarted
within 306 ms. Its followers kept abandoning responsive leaders for more than three minutes.

Until a peer notices a restart, its heartbeats echo the uptime of the earlier run. The new run took that for a round trip of minus 15 s, and made it the base, which rises by at most 78 ms
per second. The ping timeout stayed at its minimum of 100 ms, for 13 times as long as the earlier run had lasted. That defect was older, but 100 ms had covered the 70 ms between sites, and
the 60 ms for a silent site did not. Such an echo is now ignored. The seed passed four repeats without the fix; `TestRestartedSiteDoesNotSuspectADistantLeader` failed 10 of 10 runs without it, and none of 40 with it.

## Pings between two ticks

`TestRequestsPassThroughTheThirdSite` began to fail in 7 of 1,118 runs, against none of 1,346 before these changes: with one link cut, a PUT was late, and in three runs the leader had changed.
A candidate's doubt sends a ping between two ticks, and the next tick counted as a whole 20 ms. All three pings to the leader's site could then be overdue within one round trip.

| Variant | Failures |
| --- | --- |
| No shorter timeout for a silent site | 6 of 845 |
| A doubt pings only the leader | 0 of 876 |
| **A ping's age is at most the time since it was sent** | 0 of 854 |

The last can delay a suspicion by one tick. The failover times above were measured without it.

## The return under a high rate

Two of three simulated returns had missed the objective in some second. That was the model, and not the return: each of its four gateways stalls twice a second, and seconds
in the middle of the outage miss equally. With `-mean-stall 0`, no PUT was late after the return of an index leader or a storage machine, in three seeds each, nor after that of
a site of 75 storage machines of which a third were starved.

The real cost appears only with a large backlog in the index. `measure starved -rate 10000 -size-scale 0.005 -node-bandwidth 80MB -nodes-per-site 12 -outage-duration 50s` gives one cell the load that it has at full size.
Nearly every PUT was late for two seconds after the return. The [budget of 1 MiB per 20 ms](failover-time.md) admitted a second read whenever the first was a little smaller than that,
so a leader sent 100 MB/s. Snapshots had no limit.

A busy store now sends 16 MiB/s of stored entries, in reads of 256 KiB, plus three times its new entries, and 32 MiB/s of snapshots. The limits end when a quorum needs the follower,
and the leader keeps its log meanwhile. I did not use the link scheduler: the event loop cannot wait for it, and a stalled recipient would hold its window.

| One run each; the machine had other load | Outage, s | Highest PUT p99 of a second, ms | Late requests in the 10 s after the return |
| --- | --- | --- | --- |
| Before | 50 | 877 | 20,400 |
| Paced | 45 | 844 | 24,700 |
| Paced | 40 | 236 | 142 |
| Paced, with later changes to the data path and the index | 40 | 199 | 0 |
| Before | 40 | 1,360 | 75,700 |

In the second run, the first 4 s were within the objective, and then several stores of both the index and control found themselves slow at once. I assume that the 14 shared cores were saturated:
in the third run, which sampled them, about one was idle while the returned stores applied their backlog. That limit does not exist on separate machines, but the gain is not shown there either.
The uplinks of this benchmark are also FIFO queues. In virtual time, where connections share a link equally, the unpaced catch-up delayed no write.

**Wrong guess:** the first three runs had another stall of 0.7 s, and I blamed the transfer of leaderships to the returned stores. It came 63 to 67 s after the start whenever the site returned, and with a peak of the
client's processor time. The likely cause is the growth of its history in memory.

## The verdict of a starved gateway

On the reference cluster, the pause of a site gave a PUT p99 of 794 ms. Seventeen gateways left the site after 66 to 193 ms. The last took 700 ms, while its host withheld half of its processors.
Two terms of its timeout can have caused that, and I could not tell which: its own stalls count as lags of a site, and one late answer from another site counted as that site's latency.
The peak lag now counts for at most the latency limit plus 150 ms, and the other sites' fastest answers replace their first ones. A limit on the whole timeout failed `TestSuddenSlowdownOfAllSitesIsNoOutageOfTheSlowest`.

With starved real processes and deleted drives, one run before this change had 520 ms, and three after it 307 to 397. Their gateways were not starved, so that may be chance.
Needless failovers rose from 3 to 6 with `-mean-stall 60ms`, and from 1 to 5 with starved gateways and 1% loss, in about 1,000 stripes each.

**Still open:** the verdict ends after 3 s, and control records the outage after about 5 s. A writer that changes its extent in between can choose three sites again. In a simulation with 75 machines per site, such a second had a p99 of 389 ms.

## Two judges of a silent site

Gateways judge a site by their drive requests, and index stores by their pings. I tried to delete the second. With `-starved -mean-stall 30ms -rate 100`, seeds 1 to 6:

| | Highest PUT p99 of a second, ms |
| --- | --- |
| **With the stores' verdict** | 471, 446, 438, 372, 389, 356 |
| Without | 565, 565, 495, 479, 413, 421 |

Stalls raise the ping timeout of single stores, so the verdict gains 78 ms here, against 20 ms above. It stays. An index machine sends no drive requests, so its own view knows nothing,
and a gateway's verdict would have to reach five stores before an election can succeed.
