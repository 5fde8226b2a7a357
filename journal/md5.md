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
