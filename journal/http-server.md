# The HTTP server

## Problem

A small GET, HEAD or PUT spends little time on data, so the fixed cost of HTTP matters. `net/http` also has three
behaviors that S3 clients trip over, and one missing limit:

- It answers an unknown `Expect` with 417 before any handler runs. S3 ignores the header, and ceph/s3-tests checks that.
- It sends no `100 Continue` for an empty body. botocore waits for one.
- Its refusals (400, 431) are plain text, not S3 errors.
- Its body timeouts are totals. One value cannot both admit a 5 GiB upload and evict a client that sends a byte a minute.

## Options

1. `net/http`. It was built first, and is in history at commit `ed7c494`.
2. A small HTTP/1.1 server that keeps the `http.Handler` interface (`internal/http1`).
3. A server with its own request types and no header maps. Not built: see the profile below.

Option 2 runs one goroutine per connection and no background read, reuses the request and both header maps, makes one string
for the whole request head, and sends head and body in one system call. It joins TLS records, which `crypto/tls` writes one by one.

## Measurements

The server alone, with a handler that does nothing and a minimal client in the same process: 4 cores, 64 connections, wall
time per request, median (range) of three alternating runs on an otherwise idle AMD EPYC virtual machine.
`go test ./internal/http1 -run '^$' -bench Servers -cpu 4`.

| Request | `net/http`, µs | `http1`, µs | Ratio | Allocations |
| --- | --- | --- | --- | --- |
| HEAD | 15.1 (12.7–15.6) | 9.8 (8.6–10.7) | 1.54 | 28 → 5 |
| GET 4 KiB | 17.4 (14.2–19.8) | 10.6 (9.5–10.6) | 1.65 | 28 → 5 |
| PUT 4 KiB | 13.7 (13.5–17.1) | 9.5 (8.7–13.9) | 1.44 | 31 → 3 |
| GET 160 KB | 34.7 (33.6–44.8) | 28.0 (26.3–37.9) | 1.24 | 28 → 5 |
| PUT 160 KB | 40.3 (38.2–56.2) | 36.2 (36.2–37.1) | 1.11 | 31 → 3 |
| GET 4 KiB, TLS | 23.7 (22.4–23.7) | 13.8 (13.3–14.3) | 1.71 | 32 → 7 |
| GET 160 KB, TLS | 106.6 (104.3–108.2) | 80.9 (78.9–83.3) | 1.32 | 42 → 16 |

The whole development cluster, with only the server exchanged: CPU of all 12 nodes per operation, three alternating runs of
`tristore bench --workload W --size 4KiB --concurrency 256 --duration 3s`. The machine was heavily oversubscribed (load
average above 100), so rates are not reported and the CPU figures are high.

| Request | `net/http`, µs | `http1`, µs |
| --- | --- | --- |
| HEAD | 274, 276, 313 | 222, 245, 229 |
| GET 4 KiB | 390, 394, 479 | 357, 431, 316 |
| PUT 4 KiB | 1,918, 1,932, 1,890 | 1,777, 1,952, 1,991 |

HEAD gains 17%. GET gains about 9% by the medians, but the ranges overlap. PUT shows nothing: stripes and Raft dominate it.
The changes inside option 2 were not measured one by one.

In a profile of a gateway under 4 KiB GETs, the socket's read and write take 16%, and all of package `s3` about 10%, half of it
authentication. Option 3 could remove only a part of that 10%, and would cost the standard handler interface.

## Decision

Option 2. It wins clearly where HTTP is a large share, and it removes the four problems without wrapping the listener.

The costs: the project owns a request parser. It is therefore strict (CRLF only, no folded headers, one `Content-Length`), uses the standard
library for chunked coding, URLs and token validation, and is fuzzed against `http.ReadRequest` for agreement on where a request
ends. There is no HTTP/2; all nine tested clients use HTTP/1.1 when it is not offered. A request does not notice that its client has
left until it reads or writes; the object layer's timeouts bound that work.

## The main job and phones

The rule was to delete `http1` unless it gains 10% on the main job, or a required behavior needs it. For the comparison, `Serve` passed
its listener to an `http.Server` without rate limits. CPU of the gateway's node per operation at 500 PUT/s over HTTPS, three alternating
runs of 2 s, at a load average near 100:

| Clients | `net/http`, µs | `http1`, µs |
| --- | --- | --- |
| Main job | 1,815, 1,775, 1,771 | 1,809, 1,617, 1,531 |
| Phones, 160 KB at 400 KB/s | 2,505, 2,325, 2,912 | 2,708, 2,701, 2,692 |

The medians differ by 9% for `http1` on the main job, and by 7% for `net/http` with phones; the ranges overlap in both. On an idle machine:

| Clients | `net/http` | `http1` |
| --- | --- | --- |
| Main job, µs | 1,767, 1,690, 1,776 | 2,166, 1,565, 1,662 |
| Phones, 160 KB at 200 KB/s, µs | 3,668, 3,321, 3,377 | 3,509, 3,342, 3,421 |
| 4,000 phones with 3 MB: peak RSS, MiB | 894, 892, 888 | 829, 840, 854 |
| The same: p99 of fast PUTs, ms | 3,833, 178, 149 | 130, 125, 128 |

The first `net/http` run refused 498 requests for memory, but its virtual CPUs also waited longest for the host.
A gain of 6% on the main job does not justify `http1`. It stays because `net/http` answers an unknown `Expect` and a malformed request
before any handler runs, and has no hook for either.

## Listing pages

Responses are built by appending. A page of 1,000 keys takes 166 µs, against 1,746 µs with `encoding/xml`
(`go test ./internal/s3 -run '^$' -bench ListingPage`, one run). Request bodies still use `encoding/xml`.
