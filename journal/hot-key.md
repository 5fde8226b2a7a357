# A hot key

## Problem

At 4,000 operations/s on one key (70% PUT, 29% GET, 1% DELETE), the whole range failed, with most voter CPU in `seekRow`.

A memtable keeps every version of a row. When the newest is a tombstone, Pebble's iterator steps over all older ones before it
reports the absence. The proposer looked up the previous row once per mutation, on an iterator that is pinned to the start of the
batch. A batch that began just after a DELETE therefore paid for all versions once per mutation, and the delay made the next batch larger.

## Options

| Option | Outcome |
| --- | --- |
| `DB.Get` in place of a seek | The first guess, and wrong: Pebble's source shows the same loop behind `Get`. |
| A range deletion for the key | Not built. Each one makes the next read rebuild the memtable's tombstone fragments. |
| An empty value in place of a tombstone | No steps at all, but a format change that every scan, snapshot and digest must know, and a second pass to delete it. Not built. |
| A cache of deleted keys | Must follow snapshots and splits to stay linearizable, and does not help LIST. Not built. |
| An iterator remembers the absences that were expensive | Chosen. An iterator is pinned, so this cannot be stale. One pass per batch replaces one per mutation. |
| `NextPrefix` in place of `Next` | Chosen. A scan of 3 live rows with 50,000 versions takes at most 6 steps. |
| A flush after 2^20 skipped entries, at most once a second | Chosen. A lookup under 50,000 versions, and a scan over 50,000 tombstones of a bulk delete, fall to at most 64 steps. In the second case the flush lets Pebble compact the tombstones away. |

A lookup of a deleted hot key thus still steps over the versions since the last flush. The step counts of each mechanism are in
`internal/replication/logstore/iterator_test.go`; the latencies below are for all three together.

## Measurement

Nine processes with 20 ms between sites, 1 KiB objects, 30 s, alternating runs. The 32 cores were shared with other work, at a load average of 42 to 100.

```sh
tristore bench --workload contended --contended-keys 1 --contended-share 1 --mix put=70,get=29,delete=1 --size 1KiB --rate 2800 --duration 30s
tristore bench --workload put --mix put=60,get=30,list=10 --size 1KiB --rate 100 --duration 30s    # other keys, at the same time
```

| | p99 of the hot key, ms | Its errors and 503s, of 120,000 | p99 of other keys, ms | Their errors and 503s, of 5,000 |
| --- | --- | --- | --- | --- |
| Before | 18,612; 19,137; 17,564 | 40,188; 67,856; 46,406 | 1,327; 9,830; 9,830 | 1,824; 1,723; 276 |
| After | 145; 195; 166 | 0; 0; 0 | 145; 190; 162 | 0; 0; 0 |
