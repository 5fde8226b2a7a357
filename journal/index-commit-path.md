# The cost of an index commit

## Problem

Every PUT is applied by nine replicas, so each microsecond of apply costs nine, against a floor of
850 µs for the whole PUT.

`internal/index/benchmark_test.go` runs nine stores and 12 clients in one process on a 32-core AMD
EPYC virtual machine, with real sockets, mutual TLS, syncs to one disk and 20 ms between sites. CPU
time is that of the whole process, load generator included.

## Decisions made before measuring

- **Followers do not read.** The previous row of an unconditional PUT serves only the hint of released
  bytes, so only the proposer looks it up. The stored result is a status, and holds no hint.
- **One row of writer results per log entry.** A row per mutation would double the memtable inserts
  and need a delete each. A row per writer is rewritten whole, which is quadratic while one stuck
  mutation holds the watermark back. The table lives in memory; its stored form is a journal with
  reused slots and an amortized checkpoint.
- **The gateway encodes the row.** Replicas copy the bytes.

## Profile

At 20,000 commits/s on 20 ranges with nine leaders, on a machine shared with other work:

| Share | Where |
| --- | --- |
| 23% | System calls: messages and syncs, which cost the same whatever a round holds |
| 14% | Memtable inserts, 7 µs each, in the skiplist search |
| 4% | The proposer's lookup of the previous row |
| 2% | Decoding commands |

With 3 million entries, compaction is the largest item, at 21 to 26%.

A quarter of the lookup was reading data blocks for absent keys: Pebble's `Get` skips the bloom filters
of the lowest level, where most rows are. With a large store that is a disk read per PUT.
`Batch.PeekCommitted` uses them; the lookup fell from 9.1% to 5.5% of the large-store profile.

## Each change by itself

40,000 commits/s on about 20 ranges, on an otherwise idle machine, three runs each. Each row changes
one thing in commit 8100073.

| Variant | CPU µs per commit | p99, ms |
| --- | --- | --- |
| Unchanged | 260, 189, 187 | 107, 1,428, 1,458 |
| Raft batch interval fixed at 2 ms, not a third of the commit latency | 206, 283, 192 | 2,670, 456, 1,680 |
| Nine leaders, not five | 209, 149, 198 | 584, 2,290, 815 |
| `Get` for the previous row | 247, 200, 193 | 387, 816, 1,893 |
| Client batches every 2 ms, not 8 ms | 276, 196, 171 | 258, 1,156, 2,736 |
| Memtable of 8 MiB, not 32 MiB | 172, 156, 169 | 643, 2,481, 1,284 |
| MinLZ, not Snappy | 259, 188, 176 | 145, 530, 1,302 |
| One range, increasing keys, no write limit | 73, 75, 71 | 109, 196, 196 |

**No gain is shown.** The runs of one variant differ by more than the variants do. Most runs queued,
and a queue makes larger batches, so a slow run has the lower CPU time. They queued with about 7 of 32
cores busy, while increasing keys, which need no compaction, did not. The one disk under nine stores'
compactions is the likely cause, but that was not confirmed. The first four changes were kept because
they reduce counts of messages or reads; the last two were not adopted.

Increasing keys reach 40,000 commits/s on one range within the objective over each whole run; one run
had a 100 ms window that missed it.

A queue per range in the index server, which merged gateways' batches into one command, was removed
(commit 40042ee). Its timers were not aligned between ranges, so it added delay without saving rounds
of the store. Its effect on CPU time was within the noise.

## A large store

`BenchmarkLargeStore -entries 3000000 -site-rtt 0`, twice, on a machine shared with other work:

| Measure | First run | Second run |
| --- | --- | --- |
| Table bytes per entry per replica | 147 | 148 |
| Idle CPU per store with 10,041 ranges | 3.5% | 2.5% |
| CPU µs per commit, empty and then large | 185, 524 | 167, 197 |
| Commits/s, empty and then large | 42,600, 17,300 | 36,900, 31,100 |

The machine's load average rose from about 50 to 350 during the first run, and `Get` was still in use,
so only the second says much about throughput: 84% of the empty store's. The write-ahead logs add a
constant 173 MiB per store. Keys have 61 bytes, and rows a CRC32 and one locator.

[large-index.md](large-index.md) has the later measurement with 200 million entries, which replaced that benchmark.
