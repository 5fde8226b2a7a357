# Calls that visit every range

## Problem

Ranges never merge, so a bucket of 100 billion objects has about 56,000. Listings, changes of a bucket's configuration,
DeleteBucket and the epoch floor sent one request per range, 32 at a time: 1.9 ms per range with sites 20 ms apart.
At 20,000 ranges a page of uploads exceeded the 30 s of the expiry job, and at 36,000 PutBucketVersioning got 500. Health said `ok`.

## Options

| Option | Result |
| --- | --- |
| A new method with which a store scans a span and merges its ranges' results | Not built. It needs its own digests, relays, retries and failover, and the Raft work per range is the same. |
| More than 32 separate requests | Not built. Nothing bounds the queue in a store, and a listing would read a whole page ahead in every range. |
| Empty pages | Not built. They move the round trips to the client, and only ListObjectsV2 can express them. |
| Batches of the existing reads and commands | Chosen. Each range keeps its linearizable, cross-checked read and its digest, and stores of 0.4.0 serve the batches. |

The parts:

- **Routes.** One lookup per cell returns the routes of a span. A result that ends at an unknown boundary reloads them.
- **Batches.** A leader gets 128 ranges per request, under a window of 2 to 32 requests that halves when one takes over 200 ms.
- **Coverage.** The client uses a result only from its cursor to the end that the range itself reports.
- **Probes.** A listing reads 8 ranges ahead with the limit 1 for each empty range that it has crossed. Only empty results are used,
  because a limit of 1 can end within the versions of a key. Listings of full ranges send no probe.
- **Range listings** ask the leaders, and the followers only about a span that the leaders' reports do not cover.
  This sends a ninth of the reports, but `admin ranges` took as long as before at 5,000 ranges.
- **No stored progress** for a configuration. A repeated change takes seconds of its 60, and a pending one has a finding.

## The first version was slower than what it replaced

At 5,000 ranges, ListMultipartUploads took 8.3 s in one run and 28 s in the next, and PutBucketVersioning 31 s and 24 s. At 2,500 they took 1.3 s and 3.0 s.
The first guess, a quadratic loop, was wrong: the profile was flat. The metrics had **55,569 elections** in one listing.
The burst made a leader slow, a slow store handed off every group that was awake, and the scan had woken all of them.
The elections then made the next leader slow. One slow drive would have done the same during any long listing.

With more than 128 awake replicas, a slow store now hands off only groups that had requests in three recent ticks.
That change alone gave 1.3 s with 25 elections for the listing, and 3.7 s for the configuration.
Suspending all hand-offs while many groups are awake was rejected: reads of old photos can keep them awake for good.

## Measurements

`test/measure aged` with one cell, sites 20 ms apart, and 12 processes on 4 processors of a busy machine. Runs are not alternated. In seconds:

| Operation | 0.4.0, 5,000 ranges | 5,000 ranges, two runs | CPU of the busiest process | 10,000 ranges |
| --- | --- | --- | --- | --- |
| Listing, no cached routes | 9.4 | 1.7, 2.1 | 0.7 | 4.5 |
| Listing | 9.3 | 1.3, 1.3 | 0.4 | 2.9 |
| ListMultipartUploads | 9.3 | 1.3, 1.1 | 0.4 | 2.7 |
| `admin ranges` | 0.5 | 0.9, 0.5 | 0.2 | 3.8 |
| PutBucketVersioning | 7.8 | 3.7, 3.4 | 1.3 | 16.2 |
| PutBucketLifecycleConfiguration | 7.4 | 2.5, 1.8 | 1.0 | 13.1 |
| DeleteBucket | 36.1 | 9.1, 7.2 | 3.5 | 29.2 |

0.4.0 waits for round trips, and the new code for the four processors. At 10,000 ranges, work left by the splits still took 2.6 of them.
In virtual time, 1,000 ranges take 0.29 s for a listing, 0.12 s for a configuration and 0.57 s for DeleteBucket.

## 56,000 ranges

Four cells, 39 processes with 2 GiB each, sites 20 ms apart, on an idle machine with 32 cores. Two runs, in seconds.
The estimate was made beforehand, from the CPU time of the busiest process at 5,000 ranges.

| Operation | Estimate | Duration | CPU of the busiest process | CPU of all | Raft messages, millions | Elections |
| --- | --- | --- | --- | --- | --- | --- |
| Listing, no cached routes | 2.0 | 2.08, 2.04 | 2.2, 1.8 | 31, 32 | 1.3, 1.3 | 4, 0 |
| Listing | 1.1 | 1.91, 1.44 | 1.3, 1.0 | 32, 22 | 1.8, 1.0 | 0, 0 |
| ListMultipartUploads | 1.1 | 2.14, 1.66 | 1.6, 1.2 | 31, 26 | 1.3, 1.2 | 0, 0 |
| `admin ranges` | 2 to 6 | 4.29, 4.01 | 3.2, 1.9 | 17, 13 | 0, 0 | 0, 0 |
| PutBucketVersioning | 3.6 | 5.44, 4.66 | 5.1, 4.6 | 162, 136 | 7.4, 6.2 | 489, 274 |
| PutBucketLifecycleConfiguration | 3.6 | 4.10, 2.90 | 4.0, 2.6 | 118, 79 | 6.8, 5.2 | 0, 0 |
| DeleteBucket | 9.8 | 10.25, 10.15 | 10.2, 9.3 | 275, 262 | 17.3, 15.4 | 0, 768 |

The commands keep 26 to 30 of the 32 cores busy. `admin ranges` misses its target of 2 s by a factor of two, and was not profiled.
The listing without routes and DeleteBucket miss theirs by 2 to 4%.

An earlier attempt to create 20,000 ranges, on the busy machine, was ended at about 17,000. A follower had fallen behind the splits,
and each snapshot that it received made the change log copy the notes of all its groups (`ImportState`, `takeWrites`):
2,009 allocations with 1,000 groups. The tracker now keeps a set of the changed groups. Writing only the imported note was rejected,
because an import can evict the batches of other groups, whose notes must be written with the deletion of their records.
The 56,000 ranges were then created in 27 s and 24 s. The old code was not run on the idle machine, so that is not the change's own gain.

### Each split listed once

Every range repeated up to eight splits of its ancestors in the JSON of `admin ranges`. The response now has each split once. One later run took
1.26 s, with 1.0 s of CPU in the busiest process. The listings took 1.95, 1.94 and 1.54 s, the two configurations 5.6 and 3.7 s, and DeleteBucket 9.0 s.
Nothing was changed for those, so the listings and DeleteBucket are at their targets, without a margin.

## What stands in the way

- Every range costs a Raft round: at least 16 messages per read, and 50 to 70 when the processors are saturated.
  Confirming all of a leader's quiescent groups with one message per peer would remove them.
- DeleteBucket makes four passes, two of them commands.
- The window belongs to one call, so concurrent scans add up in a store.
- A listing with a delimiter still takes a round trip for each common prefix that spans several ranges.
