# The node-to-node transport

## Problem

A PUT sends twice its bytes to drives, and its commit crosses a Raft group of nine. The floor for a
160 KB PUT is about 850 µs of CPU in the whole cluster, so a transport that spends 90 µs on a small
message, or allocates its payloads, would be the largest single cost. The drives also need a
payload in a 4096-aligned buffer for `O_DIRECT`, and the index needs to know whether a failed
request was sent (I7).

## Options measured

2027-01-08, 32-core AMD EPYC virtual machine shared with other jobs, Go 1.26.8, `GOMAXPROCS=4`, both
ends in one process over loopback, the same mutual TLS 1.3 configuration. Three alternating runs of
0.6 s; CPU is user plus system time of both ends for one call with an empty response. The payload
ends in a pooled aligned buffer in every case. gRPC 1.86.0 had a raw `CodecV2`, 64 stream workers,
16 MiB windows and 256 KiB socket buffers. DRPC 1.1.1 carries one call at a time, so it had one
connection per caller.

| Case | Own transport | gRPC | DRPC |
| --- | --- | --- | --- |
| 100 B, 1 caller | 131–172 µs; 8,800–11,100/s | 338–481 µs; 3,100–4,700/s | 198–219 µs; 7,500–8,400/s |
| 100 B, 64 callers | 14–16 µs; 186,000–207,000/s | 82–96 µs; 36,000–42,000/s | 105–107 µs; 37,000/s |
| 160 KB, 16 callers | 438–441 µs; 5,800–6,000/s | 680–834 µs; 3,700–4,200/s | 428–473 µs; 8,500–9,300/s |

DRPC equals the own transport on bulk bytes, and its 16 connections use more cores, but a connection
per outstanding call does not suit 1,000 peers, and small calls cost seven times as much. gRPC costs
1.8 times as much on bulk bytes and six times on small calls. The own transport was written first,
because the other packages needed its interface, and this measurement kept it.
`go test ./internal/rpc -bench CallOverTLS` times the same calls without the two libraries.

A profile of the 160 KB case has 47% in system calls, 29% in AES-GCM, 6% in copies and 5% in futex
calls, so what remains is the kernel and the cipher. One connection carried about 0.95 GB/s,
because one goroutine encrypts and writes.

## Decisions

- **A buffer under `crypto/tls`.** TLS writes each 16 KiB record with its own system call. The
  writer takes every queued frame, packs small frames into shared records, and flushes up to
  256 KiB of ciphertext at once. The gain of this by itself was not measured.
- **No buffer on an idle connection.** The reader borrows its 256 KiB buffer inside
  `RawConn.Read` and returns it on `EAGAIN`. 1,000 idle connections that had each carried 160 KB
  held 92 KB each for both ends together, including four goroutine stacks and the input buffers of
  `crypto/tls`. Fixed read and write buffers would add 1 MiB.
- **Silence is counted in ticks, and only while something is outstanding.** A process that was
  stopped for a minute sees one tick and does not drop its peers. A ping can wait behind megabytes
  on a slow link, so a server that keeps receiving bytes sends pongs unasked.
- **Requests wait 500 ms for a redial, then fail at once.** Failing every request during a redial
  would lose the first request after each recovery. Waiting for the whole dial would add 3 s to
  every request to a site that is cut off.
- **Injected latency holds frames in the send queue.** The first plan wrapped the socket in a delay
  line, which costs a copy and a goroutine per connection and would have been counted in every
  benchmark with `--site-rtt`. A due time on each queued frame costs a clock read. Handshakes are
  not delayed.
- **Certificates never expire.** The fault model includes clock jumps, and an expiry would turn one
  into a partition. A node's key is withdrawn by replacing the authority.

## Timeouts and queues in 0.4.0

After 1 s of silence the dialer prefers other peers, and after 3 s it closes the connection and
fails its calls. It redials on demand, with a backoff from 20 ms to 1 s. A connection that carries
nothing for 10 minutes is closed. Each direction queues at most 32 MiB and 65,536 frames.
