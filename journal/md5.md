# MD5 for the ETag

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
