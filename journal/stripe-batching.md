# When to close a stripe

**Partly superseded:** the interval of a stripe now follows its latency; see [units-per-put](units-per-put.md).

## Problem

A stripe costs one message and one sync on every drive of its group, and half a block of padding in each unit. On a development
cluster at 0 ms, one photo per stripe took 12,400 µs of server CPU per PUT and 2.17 bytes per byte; 12 per stripe took 2,700 µs and
2.02 (single runs on a busy machine). Waiting for more records costs latency. It also costs throughput for clients that await each
answer, because nobody else may be coming.

## Method

- **Simulation:** the real writer and drive service in virtual time, with no CPU cost and no bandwidth limit on the network. The photo
  mix arrives at random gateways, and the index commit is a sleep of one round trip plus 1 ms. 6+6 on 36 drives (12 with one gateway).
  "SSD" is 0.3 ms per sync and 500 MB/s; "HDD" is 10 ms and 150 MB/s. The simulation and all policies are in commit c2d959e.
- **Cluster:** `tristore dev` (12 nodes, 36 drives on one virtual disk) and `tristore bench --workload put`, 4 s after 1 s of warm-up,
  on an otherwise idle 32-core EPYC machine, three alternating runs of each version.

Latency is that of PUTs of at most 1 MiB, in ms. "Bytes" is bytes written to drives per payload byte.

## Policies

`L` is the average latency of a stripe. `B` is its recent minimum, so `L − B` is time spent in queues.

| Name | A stripe closes |
| --- | --- |
| None | At once |
| Half-Nagle | When none is in flight, or `L`/2 after the last, at most 50 ms |
| Nagle | When none is in flight |
| Queueing | When none is in flight, or min(`B`, 25 ms) + `L − B` after the last |
| All uploads | When it holds as many records as the recent peak of concurrent uploads, or min(2`B`, 40 ms) + `L − B` after the last |
| **Half of the uploads** | The same, at half of that peak |

Simulation, open loop, 12 gateways. Each cell is p50 / p99, syncs per PUT, bytes.

| Policy | SSD, 20 ms, 2,000 PUT/s | HDD, 20 ms, 1,000 PUT/s | SSD, 70 ms, 1,000 PUT/s |
| --- | --- | --- | --- |
| None | 42 / 44, 11.9, 2.170 | 111 / 151, 3.4, 2.164 | |
| Half-Nagle | 46 / 52, 6.4, 2.095 | 127 / 173, 3.4, 2.056 | |
| Nagle | 52 / 62, 3.6, 2.055 | 89 / 129, 3.4, 2.049 | 177 / 212, 2.3, 2.034 |
| Queueing | 52 / 62, 3.6, 2.055 | 94 / 149, 3.4, 2.051 | 154 / 167, 5.6, 2.079 |
| All uploads | 62 / 82, 2.0, 2.032 | 85 / 124, 2.9, 2.041 | 162 / 182, 3.7, 2.054 |
| Half of the uploads | 59 / 82, 2.2, 2.034 | 86 / 144, 2.9, 2.043 | 162 / 182, 3.8, 2.055 |
| A third of the uploads | 54 / 81, 2.6, 2.039 | 88 / 148, 3.1, 2.047 | 160 / 182, 3.9, 2.057 |

Simulation, closed loop on SSD. Each cell is PUT/s, syncs per PUT. CPU is free here, so these are the worst cases for waiting.

| Policy | 8 clients, 1 gateway, 0 ms | 32 clients, 1 gateway, 20 ms | 64 clients, 12 gateways, 20 ms |
| --- | --- | --- | --- |
| None | 4,275, 4.9 | 769, 7.5 | 1,538, 11.7 |
| Half-Nagle | 4,011, 6.5 | 652, 2.0 | 1,399, 8.2 |
| Nagle | 4,124, 4.6 | 533, 1.3 | 1,232, 5.7 |
| Queueing | 4,045, 4.9 | 524, 1.3 | 1,224, 5.8 |
| All uploads | 3,449, 3.4 | 400, 1.0 | 945, 4.1 |
| Half of the uploads | 4,112, 3.6 | 654, 1.0 | 1,062, 4.0 |

Half of the uploads keeps nearly all the saving of the longest wait, and loses much less in a closed loop. It still costs 64 clients
spread over 12 gateways 31% against no batching. The main job is an open loop with a budget of 250 ms, so that is accepted.

## The chosen policy on the cluster

Half-Nagle (c2d959e) against half of the uploads (9464f77). Each cell lists the three runs.

| Load | Policy | CPU per PUT, µs | Records per stripe | p99 | PUT/s |
| --- | --- | --- | --- | --- | --- |
| 20 ms, 2,000 PUT/s | Half-Nagle | 5,172; 4,510; 4,411 | 2.6–2.8 | 128; 118; 116 | |
| | Half of the uploads | 3,153; 3,347; 3,191 | 7.2–7.3 | 137; 133; 133 | |
| 20 ms, 4,000 PUT/s | Half-Nagle | 2,903; 2,549; 2,432 | 8.1–10.7 | 207; 283; 356 | |
| | Half of the uploads | 2,202; 2,177; 2,246 | 16.6–21.2 | 211; 582; 582 | |
| 0 ms, 2,000 PUT/s | Half-Nagle | 6,415; 5,995; 6,195 | 1.7–2.0 | 83; 110; 73 | |
| | Half of the uploads | 5,065; 4,986; 5,044 | 2.4–2.9 | 77; 67; 89 | |
| 0 ms, 512 clients | Half-Nagle | 2,566; 2,388; 2,538 | 8.8–9.7 | 166; 178; 190 | 4,590; 4,449; 4,108 |
| | Half of the uploads | 2,282; 2,253; 2,105 | 13.7–15.1 | 190; 203; 182 | 4,299; 4,035; 4,322 |

CPU falls by 11% to 29%. The peak rate does not rise: at 4,000 to 4,500 PUT/s the one disk is writing about 1.4 GB/s, whatever the stripe size.
Bytes were 2.01 to 2.07 with the chosen policy, and up to 2.10 before. After a run with 256 clients and the seals, `du` of the data drives
showed 2.03 bytes per payload byte.

## Later changes

**Wider groups wait longer, and the pieces of a large object share stripes** (272db5a). A unit costs the same on any group, so a stripe on 18+18 costs three times
as much as on 6+6. The interval became min(3`B`, 45 ms + 0.5 ms per slot) + `L − B`, and the share of uploads width / (width + 12). The wider groups were not measured. Objects
below 16 MiB arrive as 1 MiB records, and each had been a stripe of its own. The machine was noisy in these runs:

| Load | Before | After |
| --- | --- | --- |
| 20 ms, 2,000 PUT/s: CPU per PUT, µs | 4,880; 4,262; 2,969 | 3,605; 3,136; 3,021 |
| 4 MiB objects, 16 clients, 0 ms: syncs per record | 4.6; 4.6; 4.5 | 2.9; 2.8; 2.9 |
| 4 MiB objects, 16 clients, 0 ms: PUT/s | 154; 144; 136 | 104; 118; 151 |

Sharing saves 38% of the syncs of large objects, but their write no longer overlaps their upload, which slows a few clients. Pieces now share stripes only
while the gateway has five or more concurrent uploads; below that they are sent as before. That combination was not measured separately.

**Drives slowed to hard-disk speed**, same commit, 12 gateways at 1,000 PUT/s:

| Case | p50 | p99 | Syncs per record | Bytes |
| --- | --- | --- | --- | --- |
| 0 ms | 81; 73; 73 | 162; 178; 141 | 2.6–2.7 | 2.04 |
| 20 ms | 124; 118; 118 | 186; 178; 178 | 2.5 | 2.04 |
| 20 ms, one drive at 300 ms and 5 MB/s | 154; 145; 145 | 252; 307; 274 | 2.2 | 2.03 |

No PUT waits for the slow drive, but the third case misses the objective. The cause was not isolated. A 6+6 stripe that skips one drive needs all 11 others,
and writers that leave the slow drive's groups crowd the remaining hard disks.
Two later pairs of runs, with the main job at 600 PUT/s, point to the second. The slow drive caused no failover and only four skipped
units, so the writers left it at once. But the mean write on a drive rose from 33 to 43 ms, and the mean stripe from 100 to 144 ms. On 36 drives,
a third of the groups contain any one drive; on 9,000 it is 0.4%.

**Limit on the interval, 500 ms to 80 ms** (9528384). The p99 of 582 ms above suggested that an interval which follows the queueing delay doubles
that delay when the disk is out of bandwidth. The measurement did not confirm it: p99 at 4,000 PUT/s was 274, 332 and 324 before, and 283, 315 and
582 after, with equal CPU. The outliers come from running at the disk's limit. The lower limit stays, because it bounds the policy's share of the 250 ms.

## Wrong guesses and options that were dropped

- **Pipelining always lowers latency.** On hard disks it raises it. A drive syncs its open files in turn, so a stripe sent during its file's sync
  waits for nearly two turns. With all 12 gateways' extents on the same 12 drives, p50 was 225 ms for Nagle, 272 ms without batching, and 291 to 323 ms for
  every policy with a fixed limit of 50 to 125 ms on its interval.
- **A minimum interval** of 10 or 25 ms at 0 ms between sites lowers bytes from 2.17 to 2.10 or 2.05 at 2,000 PUT/s on SSD. It also takes 8 clients on 12
  gateways from 3,132 PUT/s to 1,515 or 756, because a gateway cannot tell them from an open loop. Without it, a lightly loaded cluster stores 2.17 bytes per
  byte of the photo mix; two records per stripe are enough for 2.1.
- **A separate extent for large records helps on hard disks.** It does not: one stream gave 82 / 131 ms and two gave 86 / 142 ms, because the second file costs seeks.
  It stays because acknowledgment is in order: with one stream, a thumbnail waits for the whole window of large stripes whenever bandwidth is short.
  `TestSmallRecordDoesNotWaitBehindLargeOnes` shows that on slow drives. The gain on a slow network was not measured.

## Fewer writers

On hard disks the number of open files per drive matters more than the policy. In simulation at 1,000 PUT/s, 3 gateways in place of 12 gave 78 / 110 ms with
1.0 syncs per PUT, against 86 / 144 ms with 2.9. Forwarding small bodies to a few writers would have the same effect, plus one more hop for every byte. It was
not built: sending traffic to fewer gateways gives the gain for free.

[stripe-sharing.md](stripe-sharing.md) continues this with longer intervals, and with large records in small stripes.

## Padding in 0.4.0

A stripe wastes half a block in each of its units on average: 24 KiB on disk for 6+6 and 72 KiB for 18+18. Trailers
add 0.1%. A lone small PUT therefore occupies one block on every drive of the group.
