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

## Still open: large objects on such links

The overload also ends with large objects, but more slowly, and the burst wastes much of the links. The link's scheduler lets each gateway have 2 MiB of them in flight in each direction, which is again
more than these links queue. One run each; the base load is 35 PUT/s of the photo mix, and the burst five times that.

| Least window of large objects | Small PUTs in the burst | Small GETs in the burst | Small PUTs in the next 10 s | In the 15 s after that; p99 |
| --- | --- | --- | --- | --- |
| **2 MiB** | 287 of 2,553 | 796 of 1,147 | 196 of 365 | 490 of 499; 3.4 s |
| 128 KiB | 413 of 2,620 | 1,068 of 1,177 | 285 of 317 | 473 of 473; 3.0 s |

Before the burst, p99 was already 0.8 and 0.5 s, because one video occupies these links for seconds. The smaller window was not kept: that window also yields to the queues of drives, and it was not tried on hard disks.
It should fall below 2 MiB only for a delay in the network, which needs the time at the drive in the responses to client reads. Admitted large uploads also keep their guaranteed share, and are never shed once they have a stripe.
