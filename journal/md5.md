# MD5 for the ETag

**Partly superseded:** the first decision holds only without AVX2 or concurrent uploads; see [the last section](#eight-lanes-for-every-record).

## Problem

MD5 is the largest single user-space cost of a PUT: about 280 µs per 160 KB, and serial within an object.
Multi-buffer SIMD is reported to be 5 to 8 times faster.

## Options

An open loop hashed the photo mix for 3 s, one goroutine per object, on a busy 32-core AMD EPYC virtual
machine with AVX-512. Figures are process CPU per 160 KB, single runs.

| Objects per second in one process | `crypto/md5` | `minio/md5-simd` 1.1.2 |
| --- | --- | --- |
| 600 | 395 µs | 1,275 µs |
| 2,400 | 319 µs | 689 µs |
| 10,000 | 283 µs | 2,354 µs, and it took 59 s |

The guess that SIMD would save 200 µs per PUT was wrong. Sixteen lanes pay only when 16 streams have bytes
at the same moment. A gateway at full scale receives 200 PUT/s, or 32 MB/s, which keeps 0.06 of one lane
busy. Filling the lanes would need 80 ms of queueing, and the few large objects that hold most of the
bytes would still run alone. The library also passes every 32 KiB through channels.

## Decision

`crypto/md5`, overlapped with I/O: a record is queued for its stripe before it is hashed, and the next
record of a large body is read meanwhile. MD5 thus adds CPU time but no latency to a small PUT, and limits
one stream to about 570 MB/s on this machine.

## Two streams in one loop

MD5 is a chain of dependent instructions, so one core can run two streams in the time of one. That needs only two
records at a time, and a record waits for its stripe anyway. One core, blocks in cache, two to four runs each:

| Block function | MB/s |
| --- | --- |
| `crypto/md5` | 532–590 |
| Go, one stream | 451–467 |
| Go, two streams | 506–611 |
| Go, two streams, with stores that keep the compiler from reordering the steps | 585–777 |
| Go, three streams | 444–474 |
| Assembly, two streams | 1,001–1,123 |

MD5 is 16% of a saturated cluster's CPU time. The Go version would save at most 4% of the total, and the assembly
7%, if every byte found a second stream. Neither was adopted: the assembly would be a second MD5 for one
architecture, with a scheduler to pair the streams.

## Sixteen streams after the stripe: adopted

The first experiment failed because streams do not *arrive* together. They do *finish* together: no upload needs its digest before its
stripe is acknowledged. So under load the last record of an upload is queued unhashed, and the first upload that needs its digest hashes all
queued records, in the 16 lanes of AVX-512. That takes no goroutine, timer or waiting. `crypto/md5` still handles partial blocks, the
padding, records of 1 MiB and more, gateways with fewer than 12 uploads, and other processors.

| Records of 160 KB in a batch | 1 (`crypto/md5`) | 2 | 4 | 16 |
| --- | --- | --- | --- | --- |
| MB/s, one run of `go test ./internal/checksum/md5batch -bench .` | 699 | 673 | 1,282 | 5,212 |

On this processor a lane has half the speed of the scalar code, so two streams only break even, and the last lane of a batch finishes
in `crypto/md5`. MD5's share of a gateway's profile fell from 13.5% to 6.2% at 300 PUT/s, in one profile each. Two thirds of the rest is scalar.
The batch is on the PUT's critical path, for about 3 ms per MB of its second longest record. Between distant sites it [now overlaps the sync](many-gateways.md#commits).

## Eight lanes for every record

These figures were measured on the tree of commit `261b4f9`.

At full size a gateway still had 11% of its samples in scalar MD5, and 2% in the vector code. Many machines lack AVX-512, and records of 1 MiB and more,
41% of the bytes, were never batched. Each had its own goroutine, so the parts of one video could occupy all three processors of a gateway.

Sixteen lanes were also the wrong goal. A stripe has about ten records of very unequal size, so the speed of one lane decides. AVX2 code with eight lanes
has replaced the AVX-512 code (last in commit `4b64a3e`). One run of the benchmark each, in MB/s on a busy machine:

| Records of 160 KB | 1 (`crypto/md5`) | 2 | 4 | 16 |
| --- | --- | --- | --- | --- |
| AVX-512, 16 lanes | 588 | 846 | 1,666 | 6,558 |
| AVX2, 8 lanes | 668 | 1,108 | 2,129 | 3,041 |

Every record now enters the queue. A worker goroutine hashes up to 32 awaited digests in round-robin passes of at most 64 KiB, and fills its free lanes with
those that nobody awaits yet. A large record thus advances during the batches of small ones, and a small one never waits for more than a few passes.

`test/measure cost -rate 450`, with one gateway on three cores of its own, in three alternating runs of 10 s. Other jobs shared the host.

| | Before, without AVX-512 | Before | After |
| --- | --- | --- | --- |
| MD5, % of that gateway's samples | 12.6; 11.1; 12.7 | 7.4; 7.4; 7.5 | 5.7; 5.5; 6.0 |
| Gateway µs per PUT | 1,658; 1,716; 1,620 | 1,628; 1,570; 1,620 | 1,516; 1,654; 1,593 |
| PUT p50, ms | 89; 91; 87 | 89; 87; 87 | 95; 91; 87 |
| p99 of a request that needs no other node, ms | 3.7; 4.1; 2.6 | 3.4; 2.6; 3.0 | 6.2; 4.5; 3.5 |
| The client's send delay p99, ms | 4; 4; 3 | 4; 4; 5 | 9; 6; 4 |

With AVX-512 the gain in total time is within the noise. The latencies are worse in two runs, whose client was delayed too; I did not separate the causes.

One client that uploads videos of 48 MB over loopback without a pause, to such a gateway:

| | Before | After |
| --- | --- | --- |
| The node's ms per video | 250; 243; 234 | 217; 209; 210 |
| p99 of a request that needs no other node, ms | 11.9; 12.9; 9.6 | 7.4; 7.2; 7.4 |
| Its p99.9 | 28; 31; 27 | 20; 18; 19 |

## Eight lanes with AVX-512

A batch of the main job fills fewer than three lanes on average, so its time is the latency of one step. AVX-512 has one instruction for the rotation and one for each
round's function, also on 256-bit registers. That shortens a step from five or six dependent instructions to four. Three alternating runs on a busy Xeon, in MB/s:

| Records of 160 KB | 2 | 8 |
| --- | --- | --- |
| AVX2 | 674; 642; 633 | 2,649; 2,551; 2,730 |
| AVX-512 on 256 bits | 921; 988; 974 | 3,441; 3,669; 3,563 |
