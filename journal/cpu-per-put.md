# What a PUT still costs

## Target and result

The target was half of 0.4.0's processor time per PUT, and twice its highest rate. **Both are missed.** Two clusters ran side by side, each with 42 processes on 8 of 32 AMD EPYC
processors, three gateways, 18+18, drives in memory and 20 ms between sites. Each window had 6 s. The first run overloaded all four clusters, probably because the machine had not touched that memory yet.

| | 0.4.0 | With the changes below |
| --- | --- | --- |
| 2,000 PUT/s: µs per PUT | 3,809; 3,375; 3,322 | 3,876; 3,185; 3,033 |
| PUT p50 / p99, ms | 266 / 1,819; 178 / 307; 166 / 260 | 260 / 713; 97 / 150; 91 / 133 |
| 2,800 PUT/s: µs per PUT | 3,073; 2,834; 2,689 | 3,067; 2,800; 2,546 |
| PUT p50 / p99, ms | 406 / 2,261; 324 / 745; 203 / 422 | 446 / 1,982; 174 / 496; 108 / 203 |

In the two later runs 0.4.0 missed the objective at 2,000 PUT/s. The new code met it there, and once at 2,800, while a profiler ran. A cluster at its limit uses all its processors, so its time per offered PUT says little.
The new code also does more: it encrypts at rest, which took 114 µs in one profile, confirms each index result on a second replica, and closes stripes sooner.

| Change | Its own gain per PUT | Evidence |
| --- | --- | --- |
| [GOMAXPROCS follows the load](adaptive-gomaxprocs.md) | 250 to 430 µs at 1,200 PUT/s; 190 at 2,400 | Three runs; one run |
| [Payloads outside TLS](sealed-payloads.md) | 60 to 110 µs | Three runs |
| [MD5 lanes with AVX-512](md5.md#eight-lanes-with-avx-512) | About 30 µs | Microbenchmark |
| [Reused handler goroutines](storage-path.md#what-was-kept) | About 25 µs | Profiles |
| [Encoding by bands, and a shorter CRC32C tail](gateway-cpu.md#parity-and-trailers-by-bands) | About 20 µs | Microbenchmarks |
| Two `stat` calls fewer | About 8 µs | One profile |
| [io_uring, cached descriptors, fewer checks](storage-path.md) | None measurable; not kept | Two runs |

By the code, an uploaded byte is now copied 6 times in place of 15: from the client's socket, into the units, and twice each into and out of the nodes' sockets. The other moves are passes of AES-GCM.
A drive in memory adds two. The five passes of CRC32C remain. One covers the records, two the units at the gateway, and two the units that reach the drives. All but the first now follow another pass over the same bytes.

## Profile

The last run at 2,800 PUT/s, in µs per PUT, reads included:

| Cause | µs | What would lower it |
| --- | --- | --- |
| Scheduler, monitor thread and interrupts | 460 | Fewer messages and timers. The simulated delay adds a timer to two thirds of the frames. |
| Sockets, in the kernel | 406 | Sending without a copy: about 60 by the profile, and only with buffers that are held until the peer has read them |
| AES-GCM | 342 | See below |
| Pebble, Raft and the index | 266 | Fewer envelopes; a cheaper memtable insert |
| Shard files, in the kernel | 274 | Mostly the page allocation of tmpfs, which a disk does not have |
| RPC and TLS framing | 202 | No function has more than a tenth. A PUT has 7.4 frames at 1,000 PUT/s, and each runs with cold caches. |
| HTTP, S3, object, extent and drive code | 167 | |
| CRC32C; MD5; copies; erasure coding | 79; 66; 59; 47 | |
| Allocation, GC, stacks and page faults | 100 | |
| Other | 78 | |

The sockets, the cipher, the shard files and the four passes take 1,270 µs here, mostly in proportion to the bytes. Half of 0.4.0's total in that run is 1,345, so work on the rest alone cannot reach the target on this machine.
The floor of 735 µs assumed a cipher of 10 GB/s and copies between warm caches.

## A second attempt

The target is still missed. Side by side on 8 AMD EPYC processors each, a PUT takes 1.08 to 1.14 times the time of 0.4.0 at 1,200 PUT/s. At 3,000 PUT/s it takes 0.84 to 0.89 times,
but both versions were then overloaded, because three clusters shared the machine.

| Change | Its own gain | Evidence |
| --- | --- | --- |
| [A shortest stripe interval of 28 ms](stripe-interval.md#a-shortest-interval-of-28-ms) | 7 to 13% at 1,200 PUT/s, for 4 to 6 ms | Three runs |
| [Reused goroutines for shard files](storage-path.md#what-was-kept) | 2.3% without a simulated delay, and at most 0.7% with it. It is not in the ratios above. | Profiles |
| Decrypting a verified record without copying it first | One copy of each small GET; not timed | |
| Not kept: small stripes of up to 8 MiB on 18+18 | At 2,400 PUT/s: 3,015, 2,889 and 3,060 µs, against 3,072, 2,972 and 3,083. At 3,000 PUT/s it was worse in two of three runs. | Three runs |
| Not kept: prefetching the cipher's input or output | None | Microbenchmark |

Signed payloads and twelve gateways ran only at a small scale: the 42 processes and the client shared four cores of a very busy Xeon. The versions alternated, for 5 s each, and every run met the objective.

| | | PUT p50 / p99, ms | GET p50 / p99, ms | µs per PUT |
| --- | --- | --- | --- | --- |
| Signed, 450 PUT/s on one gateway | 0.4.0 | 116 / 207; 118 / 190; 126 / 195 | 35 / 91; 35 / 64; 36 / 87 | 3,354; 3,262; 3,738 |
| | Now | 77 / 122; 79 / 166; 75 / 128 | 33 / 71; 33 / 101; 33 / 73 | 3,565; 3,670; 3,622 |
| Twelve gateways, 300 PUT/s in all | 0.4.0 | 124 / 207; 128 / 223; 126 / 219 | 30 / 51; 31 / 55; 31 / 60 | 8,408; 8,387; 8,735 |
| | Now | 73 / 170; 75 / 199; 79 / 162 | 34 / 97; 35 / 150; 37 / 124 | 9,975; 9,562; 10,129 |

The shorter median of PUTs holds in both. With twelve gateways the GETs are slower than in 0.4.0, and their p99 is at least twice as long. The four cores were nearly full, and I did not establish the cause.

Outside the cipher, the kernel, copies and MD5, no function has more than 2% of the profile. I found no redesign that keeps both the two passes of `crypto/cipher` on the wire and the 36 units of a stripe, and halves the total.

## The next bottleneck

**AES-GCM** is the largest item in user space. `crypto/cipher` uses 128-bit instructions, and seals 2.8 to 3.2 GB/s on a Xeon, whether the input is cached or not. Two ways remain, and neither was taken:

- A cipher with VAES was [2.8 times as fast](node-encryption.md). The project maintains no primitive, so this waits for the standard library.
- Units are now mostly ciphertext. Encrypting only the columns that hold the record table, and passing the rest as associated data, would run at 7.1 to 7.4 GB/s, and save about 170 µs by arithmetic.
  But a recording of the network would then stay readable to anyone who later obtains an object's key, and objects of earlier releases are stored in clear text.

Skipping the preallocation on tmpfs would improve this benchmark and no real drive, so it was not tried.

A PUT still takes 28 packets at an MTU of 60,000, as in 0.4.0, by one run each at 600 PUT/s. Its bytes need 9, and 9 others are bare acknowledgments.
