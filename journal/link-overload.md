# An overload of the links that did not end

## Problem

Nine nodes in network namespaces, real TCP with BBR, 20 ms between sites. Each site receives 60 Mbit/s through a drop-tail queue of 50 ms. The base load is 39 PUT/s and 18 GET/s
of 160 KB, under half of the links. After 15 s of five times that, almost no PUT succeeded again. The [link scheduler](link-scheduler.md) alone did not help.

The failure sustained itself in three steps:

1. Each gateway kept at least 4 MiB of small stripes in flight. Nine gateways thus had seconds of data before a queue of 375 KB, and most connections were in TCP's retransmission backoff.
2. Such a connection looks like a stalled drive or a silent site. The writer wrote its stripes again, while the old units stayed in the send queues.
3. Without a site, 6+6 becomes 2+6, which puts **three times the bytes** on each remaining link. The base load alone then exceeded the links, and caused step 1.

The development link could not show this: its queue was unbounded and lost nothing.

## Decision

- **A window for the links** (`flow.LinkWindow`). Small stripes have in flight what the network delivers in its round trip plus 120 ms, down to one record. The backlog waits in the gateway, whose limiter refuses it.
  Drives report their own time with each append, and the window ignores it: on hard disks smaller stripes would only add seeks.
- **No two-site geometry while a remaining site is congested,** unless control has recorded the outage. The writer waits, so the congestion ends by itself, and a site that has really failed is left about 2 s later.
- **The units of an aborted stripe leave the send queues.** Bytes that a socket has taken cannot be recalled, but the window keeps them few.
- **The limiter samples the oldest stripe** once nothing has completed for 4 s. With 2 s, `TestUploadsOutlastAStallOfAllDrives` had 61 refusals in a stall of 3 s.
- The development link queues 50 ms. Further frames wait in their connections, where a cancellation frees their bandwidth.

| One run each | PUTs in the burst | GETs in the burst | PUTs 0 to 30 s after | 30 to 50 s after; p99 | Failovers |
| --- | --- | --- | --- | --- | --- |
| With the link scheduler | 292 of 2,862 | 605 of 1,363 | 63 of 1,172 | 32 of 756 | 153 |
| All of the above | 834 of 2,902 | 1,331 of 1,331 | 1,205 of 1,210 | 793 of 793; 422 ms | 29 |
| The same, again | 697 of 2,850 | 1,289 of 1,339 | 1,145 of 1,156 | 810 of 810; 223 ms | 10 |

By their mean sizes, the PUTs and GETs of those two bursts used 93 and 84% of the links. After a burst of ten times the base load, 1,193 of 1,194 PUTs succeeded in the next 30 s, and then all, with a p99 of 195 ms.

The test in virtual time then failed in one of ten runs. At the start of a burst, the last answers to an earlier stripe counted as proof that the other sites were alive, although
they then answered nothing either. A site is now silent only while no other has been waiting just as long.

## A wrong guess about the base latency

The first window let its base latency drift upward with stripes of at most 64 KiB. Under a constant latency of 1 s, its test left the window at 138 KiB: the drift ended as soon as the
window left its minimum, with a growth of a few percent for each round trip. Taking the stripes' own latency at the minimum as the new base would let several gateways raise each other's targets without limit.
The base is now the fastest unit to the most distant site, which a drop-tail queue delays by at most its length, and four stripes at the minimum replace it.

## The queues of the data path

| Queue | Bound | Abandoned work |
| --- | --- | --- |
| Memory of a request | 5 s, and refusals from 250 ms | Leaves with its context |
| Records before a stripe | The limiter; 1.5 s in an overload | Leaves at the upload's release |
| Stripes in flight | 4 or 8, the throughput of 200 ms, and the link window | An aborted stripe sends no further unit |
| The link's scheduler | The windows of its callers | Leaves with its context |
| A connection's send queue | 32 MiB | Calls leave at their timeout, and units when their stripe is aborted |
| A drive's writes | 64 MiB | **Is written.** A gateway has at most one window there |
| A drive's reads | The limiter of reads | Is cancelled by a message |

## Large objects on such links

With large objects the overload ended more slowly, and the burst wasted much of the links. The link's scheduler let each gateway have 2 MiB of them in flight in each direction, which is again
more than these links queue. One run each; the base load is 35 PUT/s of the photo mix, and the burst five times that.

| Least window of large objects | Small PUTs in the burst | Small GETs in the burst | Small PUTs in the next 10 s | In the 15 s after that; p99 |
| --- | --- | --- | --- | --- |
| 2 MiB | 287 of 2,553 | 796 of 1,147 | 196 of 365 | 490 of 499; 3.4 s |
| 128 KiB | 413 of 2,620 | 1,068 of 1,177 | 285 of 317 | 473 of 473; 3.0 s |

Before the burst, p99 was already 0.8 and 0.5 s, because one video occupies these links for seconds. The smaller window was not kept as it was: that window also yields to the queues of drives, and it was not tried on hard disks.
I expected a window that falls below 2 MiB only for a delay in the network to be the whole fix. It was one of four, and alone it changed little. The nodes' counters showed the next two:

1. **The least window of large objects** now falls to 128 KiB while transfers spend 60 ms, and three round trips, more in the network than the fastest one. Responses to client reads carry the time
   at the drive for that, so the queue of a hard disk does not lower it. A node of 0.4.0 reports no such time, and its transfers leave the least window as it is.
2. **The least admitted rate** was 1 MB/s for each of three limiters in each of nine gateways, which is more than these links carry. After the burst, a gateway's 0.45 MB/s of small PUTs was never refused. A backlog is shed only beside
   refusals, so admitted PUTs waited for a median of 6 to 7 s. That rate is now multiplied by the target delay over the measured one, and returns after a second without a completion.
3. **False verdicts of [a slow site](slow-sites.md).** On equal links, gateways gave up stripes for a slow site 5 to 11 times in a run, and blamed all three sites. A large object, or TCP's backoff at the start and end of the burst,
   congests one site for more than 0.6 s. Each verdict then put three times the bytes on the other links for 15 s. Within 30 s of a large object or of congestion in another site, a first verdict now needs 4 s,
   throughout which both others must be without a queue. A site that is really slow is thus avoided 3.4 s later under the photo mix; the retries still end after 0.6 s.

The same load, on four cores of a busy machine, one run for each row. The last three columns count small PUTs.

| Changes | Two-site stripes | In the burst | In the next 10 s; p50 | In the 10 s after that; p50 |
| --- | --- | --- | --- | --- |
| None | 187 | 335 of 2,590 | 168 of 349; 7.3 s | 294 of 337; 2.3 s |
| 1 | 123 | 323 of 2,560 | 229 of 376; 6.0 s | 331 of 355; 291 ms |
| 1, and a constant least rate of 100 KB/s | 253 | 270 of 2,596 | 161 of 356; 1.2 s | 333 of 351; 141 ms |
| That, without any verdict on a slow site | 25 | 393 of 2,567 | 299 of 373; 463 ms | 345 of 348; 69 ms |
| 1, no verdicts, and a link window of at least 512 KiB for small stripes | | 463 of 2,550 | 132 of 373; 5.4 s | 271 of 339; 2.1 s |
| 2 and 3 | | 340 of 2,592 | 145 of 351; 1.5 s | 282 of 331; 455 ms |
| **1, 2 and 3** | 50 | 359 of 2,587 | 263 of 361; 1.0 s | 351 of 351; 83 ms |
| The same, another seed | 8 | 310 of 2,597 | 257 of 352; 471 ms | 348 of 349; 77 ms |

The constant 100 KB/s was not kept: one aborted transfer of 8 MiB would leave a debt of 80 s, during which nothing completes that could raise the rate.

Those three were not enough: the test on real TCP failed in one of three runs, with 308 of 320 PUTs from 10 s after the burst. Large uploads still got more than their share, 26 of 54 and 49 of 55 against an eighth of the
small ones. They are too rare for their limiter to sample, and once admitted they keep their guaranteed share for up to 12 s.

4. **Large uploads also pass the limiter of small ones,** at no cost, while that limiter is active and the link window is below 1 MiB. An overload of drives alone does not shrink that window, and is unchanged.

| All four changes | Two-site stripes | Large PUTs in the burst | Small PUTs in the burst | In the next 10 s; p50 | In the 10 s after that; p50 |
| --- | --- | --- | --- | --- | --- |
| Seed 1 | 27 | 21 of 53 | 648 of 2,591 | 322 of 380; 455 ms | 326 of 326; 77 ms |
| Seed 2 | 12 | 22 of 54 | 383 of 2,594 | 298 of 322; 97 ms | 347 of 347; 75 ms |
| Seed 3 | 30 | 12 of 53 | 410 of 2,660 | 327 of 339; 199 ms | 333 of 333; 93 ms |

Two of those runs still showed `SITE_SLOW` for a while. Admitted PUTs took up to 14 s during the burst, because connections in TCP's backoff delay whole stripes.

## Links that idled in an overload

`TestOverloadOfTheLinksWaitsInTheGateway` completed 121 uploads, for a minimum of 120. I suspected the limiter, but the gateway's queue was never empty. The window's samples showed a cycle of one stripe, and then two.

Two stripes that closed together were acknowledged together. The first then has twice the latency for its bytes, which halves the window, and the links idle for a round trip.

| Change | Uploads | Result |
| --- | --- | --- |
| A sample counts the bytes in flight once the stripe is sent | 132 | A third stripe could start, and the test's read exceeded its 300 ms in some runs. |
| That, only to shrink the window | 125 to 133 | It still failed in some runs. |
| Small stripes are sent in order | 121 | Overtaking was a wrong guess. |
| **Stripes that the window limits close at least 28 ms apart** | 125 | Units occupy 88% of each link, in place of 86%. |

The rest belongs to the simulated network, where a node's two directions share one queue. A response waits there for the next stripe's unit, so two stripes in flight always leave a round trip idle, and three delay the read too long.

On real TCP with the photo mix, 328 of 337 and 318 of 346 small PUTs succeeded in the 10 s after the burst with the first two changes, and 307 of 329 with the last. That is no better than before. In the only run with a timeline, all refusals were in the first second.

**Open:** on links of 60 Mbit/s, a large object of a few MB still makes small requests late for a second or two, also without a burst.
