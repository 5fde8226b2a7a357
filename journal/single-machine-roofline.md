# The main job on one machine

## Problem

`tristore dev --site-rtt 20ms` used 8 cores at 1,000 PUT/s and collapsed at 4,000 PUT/s, with 12 of 32
cores busy and 1.1 GB/s on the disk. The targets were 6,000 PUT/s of the photo mix and 1,700 µs of server
CPU per PUT.

All figures are from an otherwise idle 32-core AMD EPYC virtual machine with one virtio disk (ext4 without
a journal). Steps last 1 to 3 s. Compare figures only within a table: each table had a machine of its own.

## The disk has two rooflines

I blamed the collapse on syncs, and that was wrong. Thirty-six threads that append 704 KiB with `O_DIRECT`
and `fdatasync`, without tristore, write this many MB in consecutive seconds:

    2230 2993 3101 2975 2276 467 467 503 486 526 488 503 481 472 469 504
    2405 2373 3101 3095 2644 483 511 522 516 532 555 495 503 498 518 511

The disk takes 13.6 GB at up to 3.1 GB/s and then 0.5 GB/s, presumably when a cache of the host is full.
Deleting the files restores the speed, and later runs showed that it can also return by itself. At 2.0 bytes per byte that is 9,700 and 1,560 PUT/s. The run that
collapsed had written 10 GB when its step of 4,000 PUT/s began. Every later measurement starts on an empty
directory and writes less than 13 GB, unless it says otherwise.

## Huge pages: kept

The same 36 appenders in C, one run of 1 s each, in MB/s. Files are preallocated unless noted.

| Unit | 4 KiB pages | Huge pages | and `O_DSYNC` | and no preallocation | and no sync |
| --- | --- | --- | --- | --- | --- |
| 64 KiB | 940 | 986 | 861 | | 1,950 |
| 256 KiB | 1,540 | 1,962 | 2,164 | 2,375 | |
| 700 KiB | 2,201 | 3,179 | | | 3,885 |
| 2 MiB | | 4,001 | | | |

A direct write from 4 KiB pages is one DMA segment per page. The kernel gave huge pages only on request,
and the Go runtime never asks. A separate arena for buffers would need its own free lists and would turn a
missed `Release` into a leak. The server instead allocates its heap limit once, advises it, and frees it.

| Three alternating runs | Before | After |
| --- | --- | --- |
| Photo PUT/s, 512 connections | 4,187; 4,292; 5,111 | 4,459; 4,873; 5,718 |
| Photo PUT/s, 2,048 connections | 4,969; 5,199; 5,318 | 4,907 (it wrote 13.5 GB); 6,529; 6,774 |
| CPU µs per PUT, 2,048 connections | 1,926; 1,934; 2,255 | 1,749; 1,805; 2,125 |
| GET/s, 4 KiB | 49,537; 63,731; 67,900 | 67,342; 73,336; 80,411 |
| RSS of the largest node after the PUTs, MiB | 244–257 | 280–305 |

`O_DSYNC` and dropping `fallocate` were not built: one short run each does not show a gain. Units above
700 KiB would help the disk, but a gateway needs 90 ms to fill even that at 500 PUT/s.

## Processors per development node: kept

One run each, before huge pages. Cells are operations per second; CPU µs per operation.

| `GOMAXPROCS` | Photo PUT | PUT 4 KiB | GET 4 KiB |
| --- | --- | --- | --- |
| 32 | 4,801; 2,607 | 28,088; 559 | 43,985; 522 |
| 8 | 4,956; 2,043 | 36,840; 421 | 65,282; 347 |
| **4** | 4,887; 1,927 | 36,887; 402 | 77,347; 288 |
| 3 | 4,996; 1,803 | 36,005; 385 | 77,757; 266 |
| 2 | 5,397; 1,579 | 35,177; 369 | 71,754; 274 |

Two would be cheapest, but one client on one endpoint, or a listing on one range leader, uses one process.

## Timer slack of development nodes: kept

`runtime.sysmon` had 10% of the samples at saturation and 24% at 1,000 PUT/s, on a busy machine. It sleeps
20 µs at a time, and every timer interrupt is expensive in a virtual machine. Go has no setting for it, but
Linux rounds sleeps up by the process's timer slack. Two runs each:

| Slack | CPU µs per photo PUT, saturated | at 1,000 PUT/s | CPU µs per GET 4 KiB | Serial PUT/s, 160 KB |
| --- | --- | --- | --- | --- |
| 50 µs (default) | 1,786; 1,802 | 9,416; 10,202 | 301; 322 | 226; 226 |
| **200 µs** | 1,400; 1,584 | 7,965; 8,008 | 259; 281 | 234; 247 |
| 1 ms | 1,347; 1,458 | 6,394; 6,608 | 240; 252 | 220; 221 |

Only `tristore dev` sets it. The monitor also takes the processor from a thread that blocks in `fdatasync`,
so on a machine with two cores and one node a slower monitor should leave a core idle. That was not measured.

## Tiled encoding: dropped

Encoding and checksumming a stripe in columns of 384 KiB should keep them in the L2 cache.
`BenchmarkEncodeStripe`, two alternating runs on a busy machine, fell from 4,089 and 4,948 MB/s to 3,155 and
3,661 on 6+6, and from 2,346 and 3,669 to 1,184 and 2,259 on 18+18. The benchmark's buffers are warm, which
favors the untiled code, but the pass that tiling saves is under 4% of the profile.

## Overload

At 10,000 offered PUT/s the median latency rose to 4.3 s and p99 to 11 s, because each record waited up to
5 s for memory. A shorter timeout would turn every failover into errors, and a limit on the queue's length
would refuse a fast gateway's many clients. The queue now distinguishes the cases: if the last request that
obtained memory had waited 250 ms, new requests that find none are refused at once. During a failover none
obtains memory, so all keep waiting. [performance-0.2.0.md](performance-0.2.0.md) has the result: goodput mostly holds, and
latency is still seconds, because the full buffers alone take over a second to drain. The gain of this change by
itself was not measured: the first comparison relied on the disk's slow regime, which ended during most runs.

Counting successful requests overstates goodput while the buffers still fill: one run showed 825 MB/s on drives that can take 720.
[performance-0.2.0.md](performance-0.2.0.md) therefore uses the writers' payload counter. The buffers are sized in bytes, so a slower gateway has a longer
queue. With drives of 10 MB/s and twice their capacity offered for 30 s, the median latency was 7.4 s, 8% of the requests
exceeded the client's timeout of 10 s, and the successful ones carried 91% of the peak (one run). Refusing requests once the
queue holds two seconds of work would bound that. It was not built, because it must not refuse the backlog of a failover.

With drives of 40 MB/s, the median latency was 3.9 to 5.8 s at `bd0d7e1`, and 7.8 to 10.6 s at `bee39df` on another host. To look for a
regression, I alternated the two servers on one machine with 22 cores and the same client. The difference is smaller there, but the
newer one refused fewer requests in one pair, and two runs cannot exclude a regression.

| | `bd0d7e1` | `e6a1242` |
| --- | --- | --- |
| p50, s | 5.0; 3.0 | 4.5; 5.6 |
| Send delay in the client, p99, s | 3.5; 1.6 | 3.1; 4.4 |
| Refused, % | 28; 39 | 32; 20 |
| Goodput, % of the peak | 96; 98 | 86; 100 |

## Short steps overstate the gains

The tables above have a warm-up and reached 6,500 to 8,600 photo PUT/s. The comparison at `3a500ff`, on another host
and without a warm-up, gave 4,919 against 3,782 for `v0.1.0`, and 6,186 against 4,617 with one. It did not
reproduce the gain for small requests: those were up to 23% slower than in `v0.1.0`, within overlapping ranges.

At `52608be`, with a warm-up and more connections, photo PUT gave 5,529 (5,522–5,552) against 4,831 (4,658–6,085). The 6,085 came in the round
in which plain appenders wrote 3,736 MB/s; before the runs of `52608be` they wrote 1,774 to 2,047. The disk's speed of the minute decides
this case more than the version does. PUT 4 KiB was equal, and HEAD 44% faster. [performance-0.2.0.md](performance-0.2.0.md) has the table.

## One PUT at a time

It misses its target of twice the fastest peer. Two runs on 22 cores, p50 in ms:

| Size | Disk | tmpfs |
| --- | --- | --- |
| 160 KB | 5.2; 4.7 | 2.6; 2.7 |
| 4 KiB | 4.2; 3.8 | 2.3; 2.1 |

The disk accounts for nearly half, and the object's size for a fifth. The rest was not profiled.

## What remains

A profile of photo PUTs before the timer slack, in percent of the servers' samples on a busy machine:

| Part | % |
| --- | --- |
| Sending to nodes: TLS, copies, sockets | 16 |
| Receiving from nodes | 15 |
| Drives: trailers, `pwritev`, `fdatasync` | 12 |
| MD5 | 11 |
| `sysmon` | 11 |
| HTTP and S3, without MD5 | 8 |
| Stripe encoding and queueing | 8 |
| Scheduler | 7 |
| Raft and Pebble | 7 |

No part is large. Within the first two, AES-GCM is 7%; Go's implementation does not use the processor's
512-bit AES instructions, and a cipher of our own is not worth that.
