# Checking histories

## Problem

A run at the target rate records about 120,000 operations a second, so a minute is 7 million. The check has to decide per-key linearizability with unknown outcomes, and has to treat a LIST page as a read of up to thousands of keys. It must also be sound: a false alarm in a fault test costs as much time as a real one, and teaches people to ignore the checker.

## Options for linearizability

| Option | Result |
| --- | --- |
| Search per key (Porcupine) | Exact, but exponential in the number of concurrent operations. A write that timed out stays concurrent with everything after it, and fault tests produce hundreds of those on one hot key. Not measured at that size; it is the reference in `TestRegisterAgreesWithExhaustiveSearch`. |
| Zones of Gibbons and Korach | O(n log n) and exact when every written value is unique. DELETE breaks that: every DELETE writes "absent", and a 404 does not say which one it saw. |
| Zones, with necessary conditions for 404 | Sound but incomplete. It misses a DELETE that takes effect twice, which is the failure that at-most-once commits exist to prevent. Not built. |
| **Zones for PUTs, a greedy sweep for DELETEs and 404s** | Exact and O(n log n). Chosen. |

The sweep keeps the key absent as long as possible and spends each DELETE as late as possible, earliest deadline first; `register.go` has the argument. It agreed with Porcupine on all 60,000 random histories of the test, which have many equal timestamps and unknown outcomes, on its first run.

Reading and checking 10 million operations, 10% of them on 100 keys with about 50 concurrent operations each, plus a listing of 6 million keys, took 10.1 s on 4 cores and 10.7 s on 32 (one run each, on a shared machine). So the serial parts and first-touch memory dominate; that was fast enough, and was not tuned. The file took 45 bytes per operation.

## Identifying versions

A body starts with its seed, so a GET identifies its PUT and is verified without any lookup. HEAD and LIST have only size and ETag. A metadata header would identify the version for HEAD but not for LIST, and would enlarge every index record of the benchmark. So the client computes the MD5 itself for an overwrite whose answer it did not get, which is the only case in which the ETag is both unknown and needed.

## LIST

Each page becomes one read of every known key in the span that it covers, present or absent, and goes through the same register check. That gives completeness, staleness and consistency between LIST and GET from one mechanism. The cursor of a page is recorded as the last key of the previous page, whatever token was sent, so repeats and skips across pages need no listing identity.

## Wrong first ideas

- **Treating 503 as "no effect".** S3 does not promise it. It is an option, `--refusals-have-no-effect`.
- **Widening every interval by the clock uncertainty.** With 100 ms, a read right after a write on the same machine would never be checked. Only operations from another machine than the key's first are widened.
- **Wall-clock timestamps in simulations.** Under `testing/synctest` a PUT's end and the next GET's start are the same instant, which means concurrent. `history.Clock` makes timestamps strictly increasing.
- **Assuming an empty bucket.** A second run would report the first run's keys as phantoms. Keys end with a tag of run and client, and the header declares it.

## Evidence that it finds real faults

On its first run against another store (MinIO 2025-01-20, three processes, no faults, 3 s of contended load), it reported a LIST that omitted a key which was being overwritten and had never been deleted. It also found a bug in this project's own test double, which mixed the parts of two concurrent uploads of one key.

## The checks in 0.4.0, and their cost

During every run: each byte of each GET; size and ETag of each GET and HEAD of a key that is written once; 404 after a delete and not before; the order of each LIST page; and that the ETag is the MD5 for one in 64 PUTs up to 1 MiB.

With `--history`, `tristore check` also finds:

| Promise | Violations |
| --- | --- |
| P1 | Wrong or partial bytes, a version that was never written, a lost object, an object that is unreadable at read-back |
| P2 | Any history of a key that is not linearizable. A write without an answer may take effect at any later time, or never. |
| P3 | An omitted, repeated, misordered, stale or invented entry, within and across pages. Each page counts as a read of every key in the span that it covers. |
| P4 | In each `--outage START,END,ENDPOINT...`: a failed read, or a write that fails other than with 503, on any endpoint not named |

`tristore bench read-back` reads and lists every key of a history, appends that to the file, and checks it. A history takes about 45 bytes per operation. Reading and checking 10 million operations takes 10 s on 4 cores of an AMD EPYC virtual machine (`go test ./internal/history -run '^$' -bench Check -cpu 4`).
