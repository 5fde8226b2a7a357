# Jobs that visit every key

## Problem

Lifecycle rules, the audit and the expiry of uploads ran on nine storage nodes, each with a fixed share of the ranges or buckets, and one range at a time.
From the limits in the code, a lifecycle pass over 100 billion objects took 62 hours, and a restart began it again. `admin audit`, and the audit that ends
`recover`, ran in one process with 8 streams of 34,500 keys/s: four days, which one page that timed out began again. The target is 12 hours for each.

## Options

| Option | Result |
| --- | --- |
| More shares, with their progress in control's header | Not built. Every completed range would change the map of 1,000 nodes, and each share lists all routes every minute. |
| Progress in objects of the system bucket | Not built. A full cluster could not record the expiry that frees it. |
| The leader scans its local rows | Not built. It saves the RPC and the second replica's digest, but needs a second path for long histories and large uploads, and trusts one replica. |
| A cursor within each range | Designed, and dropped. A range of 1.8 million keys takes 36 s, and a cursor is the key of an object, which must leave the store when that is erased. |
| The leader runs the pass through the index client, and the range stores its completion | Chosen. |

- **Leadership only divides the work.** An expiry is the same mutation as before, so every replica still checks the rules, the age and Object Lock.
- **The row is group-local.** A split copies it, and it is true for both children. Recovery points omit it, so it costs no change log, and a recovery repeats every pass.
- **A range without work is not woken.** The leader reads its local rows to see whether it has uploads, and compares its span with the rules' prefixes.
- **A requested audit has a coordinator**, because its counts must add up. If the coordinator only collected stored results, a split would give one
  count to two children. It sends each span to its leader, which stores a clean result under the digest of the span and of the audit's ID.
  The ID of `admin audit` is in the header. That of a recovery is the digest of its incarnation and of the extents that it counts as deleted,
  so its second audit, after the repairs, reads only the ranges that had dangling entries.
- **Deadlines are checked by a second task**, from the stored rows, so a pass that hangs is reported too.

Index nodes gain three rights in control: garbage hints, the audit's counts, and an update that leaves an extent sealed and unmeasured.
They could already delete any row of the index.

## Measurements

`test/measure aged -subject rows`: 12 processes, sites 20 ms apart, tmpfs. One run on each machine; the old code was not run.

| | 900,000 rows, 90 ranges, 4 busy cores | 7.2 million rows, 72 ranges, 32 idle cores | Extrapolated from the second: 100 billion on 36 stores |
| --- | --- | --- | --- |
| Lifecycle pass, keys/s per store | 13,000 | 71,000, at 20.5 µs of CPU each | 10.9 h |
| `admin audit`, keys/s per store | 29,000 | 102,600, at 7.5 µs | 7.5 h |
| Keys audited after a kill of all nodes at half of an audit | 46% | 33% | |
| Keys examined for lifecycle rules after that kill | 0% | 0% | |

The limit is 200,000 keys/s per store. The lifecycle run took 11.3 s, of which up to 2 s wait for two collection intervals. The store that leads most ranges
decides the rest: the leaders of idle ranges are not balanced. A run with a tenth of the rows on the idle machine took 2.9 s and 1.9 s, most of them fixed
delays, which would extrapolate to 27 and 19 hours.

The first test of a resumed audit interrupted it after 50 ms of virtual time, before any leader had the request. The second waited for a stored result,
and failed under load because both ranges had finished. It now fails the audit's last change of the header.

## What stands in the way

- All measured rows share one extent. An audit reads each distinct extent of a range from control's leader: about 9,000 for 1.8 million keys that start
  with a date. With random keys it needs a row per key, and control then limits it to weeks. A copy of the table on each store would remove that.
- The rows were in memory. 71,000 keys/s are 10 MB/s of tables, read on two replicas.
- A lifecycle pass reads every key every day. A stored earliest due time would skip the ranges that have not changed.
- The rate of expiries was not measured. Its limit is 1,000 per second in a range, and 4,000 on a store.
