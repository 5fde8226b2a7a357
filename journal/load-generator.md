# The load generator

## Problem

The client shares cores with the servers on one machine, and has to offer 80,000 PUT/s from a few dozen small ones. The servers' floor is about 850 µs of CPU per PUT, so a client that costs as much would halve every single-machine figure.

## Choices

- **A purpose-built HTTP/1.1 client.** `net/http` runs two more goroutines per connection and hands each request between them, and on this virtual machine a thread wake-up costs more than signing a request. Here one goroutine writes header and body with one system call and reads the answer. No comparison with `net/http` or an SDK was measured.
- **AES-CTR bodies:** 26.5 µs per 160 KB (6.0 GB/s) on an idle core, with random access for parts. Slices of a shared random buffer would cost nothing, but a store could deduplicate or compress them.
- **ETags are compared with the MD5 for one PUT in 64.** MD5 takes 288 µs per 160 KB, more than the rest of the client. Every GET still verifies every byte, and its ETag against the PUT's.
- **Ten parts of an upload are in flight,** as in the AWS CLI. One at a time measured latency; see [read-path.md](read-path.md).
- **Operations are counted in the second in which they were scheduled.** A stall then appears where it began, and the results of many clients add up with no coordination.

## Measured cost

Against a server that discards bodies, on loopback, with history recording, while other work loaded the machine (load average 22 on 32 cores); one run of 2 s each.

| Load | CPU µs per PUT, `GOMAXPROCS=2` | `GOMAXPROCS=32` |
| --- | --- | --- |
| 160 KB at 5,000/s | 242 | 366 |
| 160 KB at 20,000/s | 176 (saturated) | 227 |
| 1 KiB at 40,000/s | 50 (saturated) | 92 |

A profile at 160 KB and 10,000/s: 31% `write`, 27% Go scheduler (mostly `futex`), 23% body generation. Idle threads that wake for single requests explain the gap between the columns, so the manual advises a small `GOMAXPROCS`.

Not built: generating bodies as the XOR of two windows of a cached random pool, which could save at most the 23%.

## Reads

Zipf ranks by recency alone shift with every PUT, so at thousands of PUTs a second no key is read more than a few times, and a cache would never be tested by a hot key. A quarter of the reads therefore use a fixed rank; the most read key gets about 1.5% of all reads.
