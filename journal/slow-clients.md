# Slow clients

## Problem

A request reserved up to 1 MiB before it read a byte, and a download kept its segments until the client had taken them.
With 100 uploads and 100 downloads of 3 MB at 50 KB/s, a fast client's PUTs were refused 513 times (now 0).
Listings were not metered: 1,000 phones that list 1,000-byte keys of `&` had the gateway killed in a cgroup of 1 GiB
(now a peak RSS of 899 MiB, and `SlowDown` for the excess).

## Options

Only the last one was built.

1. Buffer each body. 2,000 uploads of 3 MB need 6 GB.
2. Spool to a local disk. A gateway need not have one.
3. Always use short records. Every fast client pays in locators and reads.
4. A pool that nobody queues for, with short records as the fallback. Stalled clients fill it, and fast ones pay.
5. Take memory back. Sockets use a separate buffer, so a timer can act while the request blocks. After 50 ms the
   transfer's bytes move to a pool that slow transfers divide equally. The excess is written early, or discarded and read again.

Short records would overflow the row of a large object. Parts, and objects from 16 MiB, therefore read them back and merge
them span by span, which writes those bytes twice. A slow upload counts as batching concurrency only while it has a record pending.
`TCP_NOTSENT_LOWAT` bounds the kernel's buffers. The default connection limit follows `memory_limit`, since connections have buffers too.

## Measurements

A 32-core virtual machine with a load average of 70 to 100 from other work, so latencies are upper bounds. Single runs of
`scripts/bench-phones --size 3MB`, with the gateway in a version 1 cgroup of 1 GiB, which does not count socket buffers. No phone failed.

| Phones | Fast PUT/s | Fast PUT p50 / p99 | Fast GET p99 | Peak RSS |
| --- | --- | --- | --- | --- |
| 2,000 + 2,000, mean 82 KB/s, 30 s | 100 | 97 / 713 ms | 446 ms | 864 MiB |
| The same for 16 s, no cgroup | 100 | 101 / 479 ms | 324 ms | 877 MiB |
| Another gateway, without phones, during that run | 100 | 101 / 340 ms | 274 ms | |
| 2,500 + 2,500 at 8 to 40 KB/s, 60 s (none completes) | 50 | 83 / 299 ms | 112 ms | 841 MiB |

Two fast clients, 32 MiB, HTTP, three alternating runs, MB/s:

| | Before | After |
| --- | --- | --- |
| GET | 2,771, 1,975, 2,735 | 2,908, 2,743, 2,406 |
| PUT | 972, 1,037, 1,055 | 825, 997, 1,004 |

PUT loses about 4%, probably to reads of 16 KiB and one more copy. Fast clients are now read in larger pieces, which this table predates.
The changes were not measured one by one.

Gateway CPU per PUT of 160 KB at 400 PUT/s, in µs:

| Connection | Three alternating runs |
| --- | --- |
| Persistent HTTPS | 2,414, 2,380, 1,798 |
| Phone, ECDSA P-256 | 4,092, 2,942, 3,135 |
| Phone, resumed session | 3,766, 3,035, 2,895 |
| Phone, RSA 2048 | 4,781, 3,881, 3,800 |

Resumption gains nothing measurable over ECDSA: TLS 1.3 repeats the key exchange, and the signature is cheap.

## The rules in 0.4.0

The minimum rate is 2 KiB/s, and a transfer may fall 30 s behind it. Only time spent waiting for the client counts.
TCP reports a download's progress in steps of up to about 128 KB, so a downloader should read at least 8 KB/s.

Slow transfers divide a fixed share of the gateway's memory equally. A slow upload that exceeds its share is stored in shorter records,
and a slow download is read from the drives in smaller pieces. A transfer that has stored or sent a byte is never refused for lack of memory.
While slow clients hold the memory for listings, a page can have fewer keys than `max-keys`, with `IsTruncated` set.

## The shares of memory in 0.4.0

`memory_limit` sizes the node's buffers and caches, and 85% of it is the Go runtime's soft limit.
A lower limit of the process's cgroup replaces it. Socket buffers are kernel memory and come in addition: up to about 100 KB for each slow download.
The environment variables `GOMEMLIMIT` and `GOGC` take precedence over the runtime's share.

| Use | Share | Role |
| --- | --- | --- |
| Object bytes that wait for the cluster | 1/4 | gateway |
| Object bytes that wait for [slow clients](../docs/s3-compatibility.md#slow-clients) | 1/4 | gateway |
| Listings being read, listings being sent, and XML request bodies | 1/16 each | gateway |
| Cache of repeatedly read objects of at most 1 MiB | 1/16 | gateway |
| The repacker's stripe; its plan | 1/4, at most 128 MiB; 1/16, at most 48 MiB | storage |
| Stripes that are read from all slots, after damage | up to 128 MiB per reader | gateway, storage |
| Block cache | 1/8 | index |
| Each memtable | 1/32, at most 256 MiB | index |
| Block cache; each memtable | 64 MiB; 8 MiB | control |

With wide groups, give storage nodes at least 512 MiB. With less, the repacker writes smaller stripes: at 128 MiB, a 54+42 extent of photos
takes 1.803 bytes per byte in place of 1.785, and a GET reads 1.67 drives in place of 1.19.
