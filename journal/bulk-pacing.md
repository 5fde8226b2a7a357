# Pacing large objects

**Partly superseded:** the [link scheduler](link-scheduler.md) has replaced the pacers.

## Problem

On separate machines the main job missed its objective by its tail, with half of the cores idle: PUT p50 was
137 ms and p99 260 ms. Two percent of the objects hold 40% of the bytes. A part of 8 MiB leaves its gateway as
16 MiB of units, which occupies a link of 100 MB/s for 170 ms, and the window of the bulk stream allowed four of
those. Separate extents keep a small record from waiting for their acknowledgment, but not from waiting behind
their bytes.

`tristore dev --node-bandwidth 100MB` was added to test that on one machine. It sends all of a node's frames through
one FIFO queue. It does not limit what a node receives. With it, twelve nodes had the same symptom at 100 PUT/s
each, close to the 93 of the large cluster.

## Options

All pace only while the gateway also writes small records. The rate is a factor times the gateway's average payload
rate over 500 ms, with a minimum, and the units of a stripe are spread evenly over its time.

A first look, single runs on a busy machine, 20 ms between sites. Cells are PUT p99 / GET p99 in ms.

| Minimum, factor | 1,200 PUT/s | 1,700 PUT/s |
| --- | --- | --- |
| No pacing | 421 / 299 | 397 / 299 |
| 32 MB/s, 2 | 231 / 141 | 405 / 299 |
| 16 MB/s, 1.2 | 174 / 87 | 239 / 123 |

Then six alternating runs on an idle machine, with a minimum of 16 MB/s. Cells list the percentage of small PUTs that
took over 250 ms. "Falling" lowers the factor linearly as the queueing delay of small stripes rises to 20 ms.

| Factor | 100 MB/s, 800 PUT/s | 100 MB/s, 1,500 PUT/s | No limit, 4,500 PUT/s |
| --- | --- | --- | --- |
| No pacing | 0.5, 3.7, 7.6, 0.7, 0.8, 2.4 | 16, 25, 47, 30, 18, 3.5 | 40, 13, 40, 31, 65, 42 |
| Falling from 2.5 to 1.2 | 0, 7.0, 0, 0, 2.3, 0.2 | 0.1, 0.3, 6.1, 9.7, 0, 5.6 | 23, 5.5, 39, 96, 87, 48 |
| 1.2 | 0 in all | 0.3, 0.2, 7.4, 0, 0.1, 5.2 | 6.6, 26, 2.7, 100, 22, 2.2 |
| Falling from 2.5 to 0.8 | | 16, 0, 0, 0.1, 0, 0 | 9.3, 70, 38, 56, 70, 18 |

The falling factor reacts too late: the rate has doubled before the average delay rises. A factor below one can
throttle a steady load, and the saturated rate was 5,420 PUT/s with it against 6,150 without pacing (medians, with
overlapping ranges). At 4,500 PUT/s the one disk is nearly full, and its varying speed decides the result.

A fixed 1.2 looked best until I measured what it costs. One upload of 1 GiB, beside 100 small PUT/s on the same
gateway, two runs each on a busy machine:

| Factor | Seconds |
| --- | --- |
| No pacing | 2.2, 2.5 |
| 1.2 | 14.8, 14.8 (the small PUTs ended after 14 s) |
| 2, and 1.2 from a queueing delay of 5 ms | 6.4, 4.3 |

The last had no late PUT in three runs at 800 PUT/s.

The ramp was slower than the arithmetic predicted, which a unit test exposed. The average was sampled just before each
stripe was added, when it has decayed most, so with stripes of 4 MiB a factor of 1.2 was in effect below one. It is
now sampled halfway through the addition. The tables above predate that correction.

## Pacing and buffer memory

Review found that pacing made an idle cluster refuse requests. Paced records keep their buffer memory, objects below
16 MiB share theirs with small ones, and a gateway refuses new requests once memory takes 250 ms to obtain. None of the
loads above had such a burst. In a simulated cluster with unlimited bandwidth, beside 300 small PUTs at 50 per second on
the same gateway (single runs):

| Burst | No pacing | Pacing | Pacing suspended while a request waits for memory |
| --- | --- | --- | --- |
| 100 of 4 MiB in 2 s | none refused | 42 large and 42 small refused | none refused |
| 30 of 16 MiB in 1.5 s | none refused | 19 large refused | none refused |
| 40 of 8 MiB at once | none refused | 5 small refused | none refused |
| 10 of 8 MiB at once | slowest small PUT 102 ms | 335 ms | 104 ms |

A limit on the paced queue would also do, but it would have to follow the configured size of the buffers. The suspension
also wakes the stripe in flight, which could otherwise hold back those behind it for 260 ms.

## Decision

A minimum of 16 MB/s and a factor of 2, or 1.2 from a queueing delay of 5 ms. Large objects pay: under the main job
their median latency rises by tens of milliseconds, and a very large one needs seconds to reach full speed. The
objective covers only objects up to 1 MiB. `journal/performance-0.2.0.md` has the final figures.

Not built: a controller that learns the link's bandwidth from bulk stripes. Isolated stripes of 1 MiB cause too little
delay to limit its estimate, so the next video would leave as a burst. Large downloads are not paced.

## Pacing that caused pacing

Once small stripes were [paced too](stripe-sharing.md), that alone added about 10 ms to their latency. Every loaded gateway therefore counted as congested, and [paced the bodies](put-tail.md) of large uploads.
Half of the small stripes' send duration is now subtracted. Single runs on tmpfs, beside the main job at 2,000 PUT/s, in ms:

| | Before | After |
| --- | --- | --- |
| Twelve uploads of 36 MB: median and range | 1,410 (1,262–2,327) | 647 (455–729) |
| Small PUT p99; GET p99 in those runs | 203; 69 | 199; 67 |
| Links of 150 MB/s, without those uploads: large PUT p99; small PUT p99; GET p99 | 1,327; 215; 91 | 1,262; 219; 91 |

On links that really queue, the price stays. A video shares 40 MB/s with the other large uploads, and I had no separate machines to try a higher rate.
