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
