# A gateway's processor time

**Partly superseded:** the [link scheduler](link-scheduler.md) has replaced the joining and pacing of stripes.

## Problem

A gateway took 2,440 µs per PUT of the main job, reads included. Its work on bytes has a roofline of about 690 µs: MD5 288, AES-GCM 150
for 2.4 passes, the gateway's ends of the sockets 155, encoding 44, and CRC32C 50. Batched MD5 lowers that to about 530.

One profile before and one after the first four changes below, in percent of the samples, at 300 PUT/s in `test/cost`. The machine was
saturated in the first, which makes wake-ups rarer.

| Part | Before | After |
| --- | --- | --- |
| MD5 | 13.5 | 6.2 |
| Writes to node sockets | 12.0 | 10.0 |
| AES-GCM | 7.4 | 6.4 |
| Copies | 7.2 | 6.9 |
| Receiving bodies, with their copy | 5.9 | 3.1 |
| CRC32C | 5.2 | 4.0 |
| Encoding | 2.8 | 1.7 |
| Scheduler | 6.2 | 19.1 |

## Changes

- Large records join small stripes, the interval is extended, and small stripes are paced ([stripe-sharing.md](stripe-sharing.md)).
- The uploads of a stripe are hashed together ([md5.md](md5.md)).
- A fast client's body is read in pieces of up to 256 KiB. It had taken one system call for each 16 KiB, the buffer of a slow client.
- HTTP sockets use raw system calls, as node sockets do ([wake-ups.md](wake-ups.md)). The runtime's monitor had 10% of the second profile.

## Measurements

`test/cost -rate 230` on tmpfs, in µs of gateway time per PUT. Other jobs overloaded the machine, so only the versions of one row, which ran
at the same time, can be compared.

| Change | Before | After |
| --- | --- | --- |
| Batched MD5 | 2,120; 1,618; 1,638 | 1,952; 1,463; 1,456 |
| Extension | 1,870; 1,643; 1,133 | 1,753; 1,287; 1,110 |
| Raw system calls | 2,031; 1,437; 1,498 | 1,898; 1,380; 1,505 |
| All six | 2,071; 1,532; 1,977 | 1,898; 1,380; 1,505 |

A default development cluster on tmpfs, without added latency, in alternating closed loops of 2 to 3 s before and after all six changes:

| Case, connections | Machine | PUT/s before | After |
| --- | --- | --- | --- |
| 4 KiB, 512 | nearly idle, then busy | 49,884; 47,599; 26,742; 35,238 | 51,418; 53,270; 23,215; 29,098 |
| Photo mix, 512 | the same | 10,870; 6,524; 4,587; 7,913 | 10,722; 11,000; 4,544; 7,713 |
| 4 KiB, 512 | overloaded | 7,651; 8,367; 8,232 | 6,358; 6,784; 8,215 |
| Photo mix, 512 | overloaded | 1,693; 2,058; 1,222 | 1,634; 1,462; 1,726 |
| 160 KB, 1 | overloaded | 189; 200; 190 | 190; 179; 200 |
| 4 MiB, 32 | overloaded | 94; 108; 103 | 111; 115; 149 |
| 1 GiB, 2 (MB/s) | overloaded | 373; 382; 451 | 498; 416; 534 |

In the second row, a PUT took 2,031 to 2,256 µs of all roles before, and 1,759 to 1,960 after. PUTs of 4 KiB were slower in four of the five pairs on a contended machine,
and two overloaded photo runs had 492 and 74 refusals, against none before. I did not find the cause of either.

## Counts per PUT

One second of tracepoints in `test/cost`, at 167 PUT/s per gateway, with 18+18, a stripe every 100 ms and no injected delay. A PUT had 2.4 units and 1.5 drive reads.

| | Gateway | Storage |
| --- | --- | --- |
| `write` and `writev` | 6.3 | 4.0 |
| `read` | 13.4 | 7.1 |
| `epoll_pwait`; `futex`; `nanosleep` | 14.6; 12.5; 1.6 | 15.8; 14.3; 6.3 |
| Context switches | 14.7 | 24.5 |
| Page faults | 0.1 | 0.4 |

A unit, a read and each of their replies already take one write. On separate machines with an MTU of 60,000, a gateway sent 16.8 packets per PUT, for 7.9 writes and 420 KB.
So only fewer messages, which means fewer and fuller stripes, can remove many packets.

The rest of a gateway's profile is flat: sockets 19%, the scheduler 17%, MD5 10%, AES-GCM 7%, copies 7% and CRC32C 4%. In a process's first seconds, page faults
add up to 17% on these virtual machines, while buffer pools and the record cache fill.

An upload's slow-client timer kept firing every 50 ms while the upload waited for its stripe. It now stops when the body has arrived.
Together with `pread` for cached reads, in three runs side by side with 20 ms between sites, gateways went from 20.1, 19.9 and 19.8 context switches per PUT to 18.0, 19.0 and 17.9.
Their 1,956, 1,841 and 1,629 µs became 1,738, 1,868 and 1,585, and storage went from 2,442, 2,266 and 1,996 to 2,188, 2,365 and 1,896. Those times follow the units per PUT, so they show no gain.

## Built and removed

- A custom TLS record layer and cipher ([node-encryption.md](node-encryption.md)).
- CRC32C with 512-bit multiplication (commit `1d4313c`). It reached 17.4 against 15.5 GB/s on blocks and 27.8 against 14.5 on chunks. In one profile each, checksums
  fell from 4.4 to 1.8% of a gateway and from 3.8 to 2.1% of a storage node. That did not justify assembly beside `hash/crc32`, until [separate machines](#checksums-on-separate-machines) showed more.

## Not built

| Idea | Share that it could save, from the profile |
| --- | --- |
| Unit checksums combined from those of the blocks | about 1% |

The largest remaining part is waking threads, once or more for each request, drive response and index response.

## Checksums on separate machines

These figures were measured on the tree of commit `261b4f9`.

On the reference cluster at 14,000 PUT/s, CRC32C had 5 and 10% of the samples of two gateways, and 8 and 10% of two storage nodes. MD5 had 4.8% of those gateways, and 7.7% in 0.3.0.
Block trailers alone took twice as long as the parity, so I guessed that the units had left the cache. `BenchmarkEncodeStripe` now rotates its buffers.
Three alternating runs with 18+18 on a busy development machine, in MB/s:

| Change | Before | After |
| --- | --- | --- |
| Rejected: copy, encode and checksum 300 KiB of all units at a time | 1,747; 2,178; 1,822 | 1,591; 1,594; 1,411 |
| The same with 600 KiB | the same | 1,806; 1,787; 1,504 |
| Adopted: CRC32C with 512-bit multiplication, restored | 1,989; 1,873; 1,761 | 2,364; 2,298; 2,305 |

Short passes made the checksums cheaper, and the copies more expensive. With the multiplication, CRC32C fell from 2.1 to 1.1% and from 2.1 to 0.8% of a development cluster
under the main job, and from 3.6 to 2.1% for PUTs of 4 MiB. Processors without AVX-512 keep `hash/crc32`.

## Parity and trailers by bands

The rejected variant above also divided the copy. Copying whole records first, and then computing parity and trailers for a few blocks of all units at a time, keeps the
long sequential copies. Three alternating runs of `BenchmarkEncodeStripe` on a busy Xeon with 2 MB of L2 cache, in MB/s:

| Blocks of each unit in a band | 6+6 | 18+18 |
| --- | --- | --- |
| All, as before | 1,278; 1,389; 1,292 | 1,147; 1,152; 984 |
| 1 | 1,417; 1,424; 1,383 | 1,046; 1,026; 1,063 |
| 2 | 1,495; 1,551; 1,388 | 1,161; 1,160; 1,172 |
| 4 | 1,588; 1,632; 1,536 | 1,224; 1,245; 1,137 |
| 8 | 1,625; 1,562; 1,333 | 1,322; 1,267; 1,168 |

A band now has 896 KiB, which is 6 blocks for 18+18 and fits an L2 cache of 1 MB. The gain is about 12% of the encoding, or 17 µs per PUT.

The last 252 bytes of each block went through the scalar instruction. Folding 192 of them in vectors took a block from 118, 119 and 130 ns to 94, 102 and 109.
