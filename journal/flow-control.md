# One design for flow control

## Problem

Eleven controllers acted on a request, and none noticed an overloaded index range or processor. At 6,000 PUT/s of increasing keys against a
limit of 4,000, 17,546 requests timed out and 2 got `SlowDown`, all after their shards were written. Eight causes of `SlowDown` shared one counter.

## Method

Real processes: `test/overload`, 15 nodes on tmpfs, 20 ms between sites, four clusters side by side. Builds and tests kept the machine's load average
at 50 to 160 on 32 cores, so the pinned gateway's capacity varied by a factor of two. Tuning runs were single and lasted 20 s.
Virtual time: the models in `internal/flow`, `internal/extent` and `internal/index`.

## The limiter

| Option | Verdict |
| --- | --- |
| A limit on requests in progress | Not built. Admission precedes the body, so a phone would hold a share for 40 s. |
| A limit on the backlog, as [before](admission.md) | Exact for stripes. A range's backlog forms 70 ms after admission, and must stay near zero to keep the objective. |
| **A rate: throughput × (1 + (target − delay) / drain time)** | One type for six resources. |

A range's write limit is a token bucket, and refused attempts retry in no order, so the minimum delay is always zero and any real wait is a long one. The
leader now reports its missing tokens as the delay of a virtual queue. Gateways hold that at 40 of the bucket's 100 ms, and nothing waits. In virtual
time, 18 gateways that offer 1.5 times a limit of 1,000 get 1,001 PUT/s, none late. The leader also reports whether a split can help. Without that, every
range would need the 3 s that a split may take.

## What failed

| First version | Result | Change |
| --- | --- | --- |
| The delay of acknowledged stripes | Known too late: on slow drives, large PUTs took 9.8 s and 5 failed. | Backlog divided by throughput: 2.7 s and none. The bulk window's minimum doubled in the same run. |
| Commit latency measured at the gateway | A full link caused 2,773 refusals for `range_overloaded`. | The store measures it: none. |
| Independent limiters for small and large uploads | On one link, 63% of small and 10% of large uploads were refused. | The bulk delay includes the small one: 58% and 39%, with the other changes. |
| A client's tokens had to cover the request | Admitted PUTs averaged 47 KB in place of 95, which inflated PUT/s. | The test uses the mean cost, and goodput counts bytes. |
| Reads and writes as two clients of one processor limiter | 4 to 42% of GETs were refused in five of six runs. | A limiter for reads with five times the target: none. |
| A small window of at least 2 MiB | Link goodput of 80% | 4 MiB: 101% |
| A drain time of 1 or 1.5 s | With bodies that take up to 4 s, the delay oscillated up to 2.0 s. | 2 s: 0.6 s at twice the capacity, 1.2 s at eight times. |
| A processor target of 20 ms | 320 connections in a closed loop had 75% of their PUTs refused. | 50 ms. The write limiters therefore often refuse first on a slow gateway. |
| Outliers are always hedged | Twice the drives' read capacity: 6,437 errors. | Not while reads are overloaded, which their backlog now shows: none. |

## Each controller's own effect

| Removed by itself | Benchmark | With | Without | Decision |
| --- | --- | --- | --- | --- |
| Pacing of index batches after refusals | Recovery from a cold step, 432 gateways | 1.4, 1.4 s | 1.4, 1.4 s | Deleted. It slowed a store's other ranges. |
| Suspension of prefetches | The same | 1.4, 1.4 s | 1.7, 1.6 s | Kept |
| Smaller write windows in an overload | Link: GET p50 | 283 ms | 729 ms, and 4% refused | Kept |
| | Processor: PUTs that time out | 0 | 339 | |
| No hedging in a slow site | Further hedges of 20 reads while all drives are slow | 0 | 19 | Kept |

Stripe batching, drive health and the index windows were not measured again; their own entries have the comparisons.

Bulk pacing, in virtual time: the photo mix at 100 PUT/s with one video, on drives that take 50 MB/s, three seeds.

| Pacer | Small records over 200 ms, % |
| --- | --- |
| None | 5.7, 4.4, 3.0 |
| Before: two factors, suspended while a request waits for memory | 2.0, 3.2, 0.3 |
| One factor of 1.5, at most 0.75 s and 32 MiB | 5.9, 5.0, 1.5 |
| One factor of 1.5, no bounds | 2.9, 3.6, 1.4 |
| Two factors, at most 2 s and 32 MiB | 4.2, 4.0, 0.3 |
| **Two factors, at most 2 s and 56 MiB** | 0.4, 1.4, 0.3 |

I had expected one factor to suffice, and that version was little better than none. The bounds replace the suspension, which had coupled the pacer to the memory queue.

## Count

| | Before | After |
| --- | --- | --- |
| Kinds of controller | 11 | 9 |
| Resources with admission control, beside memory | 1 | 6 |
| Definitions of overload that refuse requests | 2 | 2: the limiter, and the memory queue's |
| Constants | 54 | 83, of which 18 are three for each resource |

The constants grew. All but those of drive health and memory, and 13 structural ones, are in `flow.Config`.

## Increasing keys

The detector compared adjacent windows of 100 ms, which look alike when delays reorder keys, and then asked whether keys had left the span of an
earlier window, which 2% of other keys prevent. It now compares with the first window of its sample, and asks whether an earlier split would divide
the present load. Reordering by 0.8 s still splits such keys: one real run, whose starved processes took 1.5 s per PUT, split once.

## Open

`docs/performance.md` has the final runs. The first of each pair predates the final pacer and the memory pools for slow clients.

- One of two runs on slow drives had a large upload of 6.4 s, against a bound of 5 s.
- At 6,000 PUT/s against a limit of 4,000, the verdict on increasing keys takes a second, so 2,033 of 56,264 refusals came after the shard writes and after more than 1 s.
- Reads alone at twice the drives' capacity: no error, but p99 was 8 to 9 s and large GETs took 24 s. My guess is that the gateway's one backlog hides the few hottest drives.
- A closed loop whose delay exceeds the target is refused and retries at once: 320 connections to a gateway on one shared core lost up to 42% of their PUTs in some runs.
- Gateways share a resource only by each holding its own delay. Nothing equalizes their rates.
