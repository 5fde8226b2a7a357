# Slow storage machines

**Measured on commit 261b4f9,** a line of development beside release 0.4.0. The design was ported in 0.5.0. The commits of rejected variants were not kept.

**Decision.** One `peerhealth.View` per node judges drives, storage nodes and sites. A node is slow if it answers late more often than the others of its site.
Readers ask the triple as soon as a slot is late, and any slots after twice that time, within a hard budget. A durable stripe waits at most 30 ms for further units.
Writers rate a group by how many slow nodes it takes to delay a stripe, and in an
outage may use a mirrored 9+15. Whatever costs bytes stops when the whole site has queues.

**Problem.** With a third of the machines starved, GET p99 was 111 ms, and with a site down 89% of the PUTs were in time. The writer, the reader, each
background user, the hedger and a site monitor kept their own state, and none knew a machine that stalls often but briefly.

**Method.** `test/outage -run Starved`, 20 s with a rotation every 10 s, one run per cell unless stated. Repeats differ by up to 10 ms in GET p99 and by half a
percent in PUTs, mostly through index elections. The batcher and the index changed meanwhile, so compare within a table.

## What is slow

A request's delay is its latency beyond its site's limit. A node's mean delay, with a memory of 2 s, is compared with the lower tercile of its site.
Starved nodes showed 3 to 17 ms, and the others 0. The median failed for 5 s after each rotation, when six of nine nodes had recent delays.
Without hysteresis, an outage used 43 extents in place of 18.

The index client's choice of stores and the pings between index stores stay outside the view. They measure other requests to other machines, and the pings decide
elections without I/O. The index and control clients take the view's verdict on a site.

## Reads

With only storage nodes starved. Undisturbed, GET p99 was 56 ms and a record read requested 75 KB.

| Variant | GET p99, ms | KB |
| --- | --- | --- |
| Decode a slow slot from a triple without slow nodes, and do not ask it | 99 | 89 |
| Ask a slow slot and its triple at once | 99 | 101 |
| Ask the triple of a slow slot at the latency limit, or at once if its node is silent | 97 | 85 |
| **Ask the triple of any slot at the latency limit** | 76 | 82 |

I expected avoidance to win. But a starved node answers two thirds of its requests on time, over half of the triples have another starved node, and the tail came
from nodes that were not yet known to be slow. Knowing them now only reserves half of the budget, and orders the sources of a full decoding.
A full decoding after twice the limit gave 87 ms against 84, for 5% more bytes.

### A feedback loop

The first version hedged against slow nodes for free, and an early hedge also paid for a full decoding. On separate machines with saturated storage processors,
it hedged 16% of the record reads at 12,000 PUT/s, against 1.6% in release 0.3.0, and read 31% more bytes. `-message-cost 2500us -bandwidth-factor 0.45`
without starvation reproduced that: 1.77 bytes read per byte returned, and 1.05 with a budget. PUTs in time rose from 73 to 78%, but GET p99 from 364 to 548 ms.

| Budget of early hedges, with starved storage nodes | GET p99, ms |
| --- | --- |
| None | 97 |
| A fifth of the requests | 91 |
| That, halved at a queue delay of 6 ms | 121 |
| That, with a limit that is a third later | 121 |
| That, without the immediate hedge of silent nodes | 99 |
| **A fifth up to 7 ms and nothing from 14 ms, without the immediate hedge** | 97 |

## Writes in an outage

Nine machines per site hold twelve slots, so every group has every machine, and three with two slots. One of those can stop a 10+14 stripe alone.

| Code | PUTs in time, % | GET p99, ms | Bytes per byte |
| --- | --- | --- | --- |
| 10+14, which skips one slot per site | 89.4 | 107 | 2.42 |
| Reed-Solomon 9+15, which skips two | 98.9 | 137 | 2.69 |
| **9+15 as the same 9+3 in both sites** | 98.3 | 103 | 2.69 |

The mirrored code accepts the same sets of slots as the Reed-Solomon one, so the durability rule, fences and seals are unchanged.

Saturation also made nodes look slow, and the further bytes then did harm. Without starvation, on 14 machines per site and 55% of the bandwidth, 86.8% were in time
with the switch to 9+15, and 95.8% without it. The read queue delay was 3 to 9 ms under starvation and mostly 8 to 20 ms under saturation, so it now gates the verdict.
That run then kept 10+14, and had 95.8%.

The choice of groups gains little. On nine machines, 99.4% were in time with it and 99.6% without. On 18 machines with 24 slots:

| Groups that a writer accepts | Mean sync, ms | Share of sync in slow PUTs, % | In time, % | Extents |
| --- | --- | --- | --- | --- |
| Any | 51.4 | 70 | 99.56 | 0 |
| The best | 47.8 | 61 | 99.65 | 44 |
| **The best quarter** | 48.3 | 34 | 99.34 | 20 |

Index elections decided the third column. I chose the quarter because all gateways see the same slow nodes, and would overload a single best group.
Resending a late stripe was not built: on nine machines its new group would have the same stalled ones.

## Other conditions

Before the budget, against the same code without early hedges and stall risk. Cells are PUTs in time, and GET p99 in ms.

| Condition | Without | With |
| --- | --- | --- |
| Halved links | 99.6%; 206 | 99.0%; 141 |
| Stalls of about 60 ms every 200 ms | | 99.99%; 91 |
| The same, a site down | | 99.99%; 84 |
| Median 8 ms, sigma 1.8, up to 600 ms, every 100 ms | 98.9%; 141 | 98.3%; 99 |
| The same, a site down | 78.6%; 145 | 97.9%; 133 |

With halved links and a site down, 900 PUT/s exceed the links of the starved machines, and both versions refuse uploads.

## First result

The first version, with the changes to the index and the batcher. Cells are as above.

| Condition | All sites | A site down |
| --- | --- | --- |
| 60 s, rotation every 30 s, seeds 1 to 3 | 99.95%, 99.94%, 99.78%; 93, 89, 91 | 99.49%, 99.80%, 99.51%; 99, 91, 93 |
| Median 40 ms, sigma 0.6, every 120 ms, not used before | 99.97%; 97 | 99.81%; 93 |
| Median 8 ms, sigma 1.8, up to 600 ms | 98.85%; 123 | 99.15%; 111 |
| Halved links | 99.25%; 145 | |
| Halved links and load | 99.87%; 111 | 98.84%; 115 |

The last three rows miss 99.9% and 100 ms. With long stalls, sync has two thirds of the slow time. The likely cause is a machine with two slots that stalls together
with another of its site, which the limit of two skipped slots does not allow for.

Real processes on a quiet machine, `test/measure starved -site-down -duration 30s -rotation-interval 15s`, in three alternating pairs:

| | In time, % | GET p99, ms | µs of CPU per PUT |
| --- | --- | --- | --- |
| Without early hedges and stall risk | 91.95; 95.12; 94.85 | 119; 97; 99 | 8,459; 4,740; 4,390 |
| With them | 99.75; 99.96; 99.98 | 95; 76; 95 | 6,380; 5,070; 5,585 |

The host withheld processors during the first pair. In the others, faster stripes were also 55% more frequent, and reads sent 19% more requests.

With encryption, the scenario's sparse contents took 700 MB per simulated second, and three runs exhausted the machine's memory. It now runs in clear text.

## Thresholds

Each was disabled alone, against the tests of `extent`, `flow` and `peerhealth`.

| Threshold | Result |
| --- | --- |
| A site's timeout is at least the average latency; 125% of its peak lag | Deleted. No test failed. With stalls of 60 ms, 1% loss and 70 ms between sites, two runs had 1 two-site stripe without them, and 15 with. |
| The peak lag; the factor of the stall timeout | No test failed. They serve a distant site and uniformly slow drives, and now have tests. |
| The second timeout and the spare sources of a full decoding; the delay per block | Tests failed. |
| The minimum lag of a site | No test failed, and the two runs had 20 two-site stripes. Kept. |
| The delay of a site's return; the demand period of the pool | No test failed. Kept: they concern handshakes and idle gateways, which the simulation does not charge. |

A second pass disabled 21 thresholds. Those that failed no test then ran in `test/outage` with a site down, once starved and once near saturation.
The second case gave 93.6 to 97.8% in time even for a threshold that it never reaches, so it shows only large effects.

| Threshold | Without it | Kept |
| --- | --- | --- |
| The cap of one request's delay; the cap of a sample of the average of all drives; the queue delay as a floor of the slowness limit; the exclusion of slow nodes from the typical latency | No change | **No** |
| Hysteresis | 18 extents for 9 | Yes |
| The quarter in the latency limit | 0.11 hedges per GET for 0.08 | Yes |
| The handshake's requests, the cap of a sample of a site's average, the growth of the error backoff, the stragglers of all drives | No change, but the model has no handshakes, errors or drives that take seconds. Each now has a test. | Yes |
| The end of a site's silence after 3 s | No change. It bounds a wrong verdict from two hung drives. | Yes |

## Reads in an outage with a rebuild

`-fault site -starved -mean-stall 0 -rate 200 -bandwidth-factor 2 -failed-drives 7 -outage-seconds 12`, in which half of the GETs are for objects from before the outage.
A temporary trace of each slow read showed the cause: without its triple, a stalled slot needs k others, and that hedge came after three hedge delays, about 230 ms.

| Cumulative; seeds 2 and 3 | GET p99, ms | Bytes read per byte |
| --- | --- | --- |
| Before | 174; 202 | 1.23; 1.37 |
| Two-site extents are read from the local mirror, unless its node is slow | 161, with 127 hedges for 311 | 1.19 |
| A second early hedge, from any slots, after twice the latency limit | 223 | 1.48 |
| **The early delay doubles as the budget is used, whose burst is 512 requests** | 130; 157 | 1.39; 1.41 |
| A budget of a third of the requests | 115 | 1.31 |

In the third row, the first reads of a stall spent the budget, and those that waited longest got none. I left the budget at a fifth because of the feedback loop above.

- **A floor of 30 ms, and no early hedges for large objects.** With 512 GETs of 160 KB in flight on one saturated machine, 2.9% of the reads were hedged, against 16%; one pair of runs.
- **Reads avoid slow nodes under saturation too,** because the choice of a mirror is free. GET p99 went from 462, 157 and 141 ms to 348, 161 and 117 in three saturated cases.
- **Rejected: avoiding a node that has just stopped answering.** With long stalls, GET p99 fell from 111 and 115 ms to 101 and 109. It did not fall with the usual stalls or halved links.
- **Rejected: leaving 9+15 once a site is congested.** On starved storage machines with `-message-cost 700us` and 65 and 80% of the bandwidth, 73.0 and 94.7% were in time,
  against 78.2 and 95.4% without that rule, and 74.4 and 87.7% with 10+14 only.


## The limit of two skipped slots

With long stalls, sync had two thirds of the slow time even on 15 machines per site, so my guess about machines with two slots was only part of it. Any three stalled machines of one site
stopped a stripe that was already durable: 18+18 may lack five slots in any two sites together. Fences, seals and the check before the commit assume only the durability rule, and
a test enumerates those cases for the code's rank. So a durable stripe now waits 30 ms for the two-slot limit, and is then acknowledged if the missing units are still in flight.

The price is a margin of one drive after the loss of a site, in place of two, until those units arrive. That is the margin of every stripe of 12+12 that skips three slots.
A two-site stripe gains nothing, because the durability rule is already its limit.

| PUTs in time over 30 s, % | Before, two runs | After | With 5 ms |
| --- | --- | --- | --- |
| Median 8 ms, sigma 1.8, up to 600 ms | 96.98; 96.54 | 99.60 | 99.03 |
| The same on 15 machines per site | 98.99; 98.76 | 99.82 | |
| Halved links | 99.41; 99.13 | 99.83 | 99.76 |

On 15 machines the commit then had 80% of the slow time. A repeat with another change to the reads had 99.11%, with 87% in the commit. In two runs with only the index starved,
every late PUT was in the first two seconds, before the leader had found itself slow.

**Long stalls with a site down still miss the objective.** The 99.15% under "First result" was a run of 20 s. Over 60 s, that version had 90.8%, and three builds with these changes 92.0, 94.6 and 94.3%.
On 15 machines per site they had 98.1 and 98.4%. Only a code with more parity, or writing a late stripe again in another group, would help; neither was built.

Behind HAProxy, with one of 12 gateways starved too, the first version had 99.15% in time and a GET p99 of 111 ms, in one run on a busy machine.

## Machines that lack throughput (0.5.0)

At [full size](where-the-time-goes.md), a tenth of the storage machines had standing queues for minutes. Such machines are late all at once, but the stall risk only considered one or two of them.
A 9+15 stripe with three in one site therefore had no risk, and its writer stayed. All slow nodes together now count as the lowest risk.

`-run Starved -starved-seconds 10 -index-share 0 -storage-share 0 -storage-nodes 40 -drives-per-node 4 -gateways 4 -total-rate 1200 -storage-factor 0.2 -slow-share 0.1 -slow-factor 0.25 -site-down`, seeds 1 to 3.
The percentages omit the failed requests, whose counts include the warm-up.

| Rule | In time, % | Failed requests |
| --- | --- | --- |
| One or two slow nodes | 92.06; 98.83; 100.00 | 194; 0; 0 |
| **Also all of them together** | 98.59; 100.00; 99.37 | 0; 0; 0 |
| That, and a node that is 60 ms later than its peers is slow even in a busy site | 99.22; 99.86; 100.00 | 0; 54; 130 |

The runs are not deterministic. Two more of the second rule had 99.87% with failures, and 100.00% without. So it is no cure: a writer needs seconds to find another group, and its link window meanwhile
follows the slow machines. The allocator does not know them, so nothing bounds the number of writers that share one.

With all sites up, half of that bandwidth and `-slow-factor` 1, 0.3 and 0.17, every PUT was in time under the first rule, with a p99 of 137, 157 and 169 ms. GET p99 was 62, 182 and 105 ms.
