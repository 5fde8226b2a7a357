# One design for flow control

**Partly superseded:** the [link scheduler](link-scheduler.md) has replaced the pacers of stripes and bodies. The limiter holds.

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

## On an idle machine

The [first runs](performance-0.2.0.md#overload) had a busy machine. These are medians of three alternating runs, unless they list each run.

| Operations/s | 0.2.0 | With flow control |
| --- | --- | --- |
| Photo PUT, 2,048 connections | 7,113 (6,229–7,720) | 6,723 (6,425–7,436) |
| Photo PUT, 4,096 connections | 6,681 (5,345–6,688) | 5,728 (5,473–5,809) |
| One PUT at a time | 225 | 225 |
| LIST | 6,694 | 6,700 |
| PUT 4 KiB; DELETE | 63,287; 42,001 | 80,067; 55,854 |
| GET 4 KiB; GET 160 KB; HEAD | 66,823; 29,563; 88,653 | 68,335; 32,758; 119,944 |
| PUT 4 MiB; 1 GiB | 207; 0.70 | 220; 0.71 |
| GET 4 MiB; 1 GiB | 1,665; 5.22 | 1,839; 5.80 |

In the last four rows, 0.2.0's virtual CPUs waited three times as long for the host, so they prove no gain. LIST first seemed to cost 34% more CPU.
Its profile was flat, and on a new cluster both versions were equal.

| Change | Before | After |
| --- | --- | --- |
| A margin at the onset: refusals of 2,048 connections in 2 s | 0, 0, 658 | 0, 0, 0 |
| The same with 4,096 connections, of which 0.2.0 refuses none | 5,931, 2,190, 4,665 | 6,905, 6,914, 1,485; up to 74,537 on a slower disk |
| Increasing keys are reported after 0.5 s: refusals after the shard writes | 2,033, 1,547 (busy machine) | 120, 289, 131 (4,410 on a starved machine) |
| Every read is hedged after 1 s, in place of up to 3 s: slowest request on slow drives, s | 20.7, 3.1, 6.9, 16.6, 17.6, 26.0 | 4.7, 5.2, 4.9, 4.4, 5.0, 5.3 |

The margin did less than I expected: 4,096 connections queue for a second at times, and their immediate retries then prolong the overload.
Only the hedging pair alternated. That change also deletes two constants.

| Window of large records that have waited 1 s | Slowest large PUT on slow drives, s | Slowest request on a slow link, s |
| --- | --- | --- |
| 4 MiB (busy machine) | 3.0, 6.4, 7.7 | 2.0, 4.3 |
| 32 MiB | 2.5 to 6.1; over 5 in 2 of 12 runs | 4.8, 3.6, 10.1, 4.7, 4.3, 5.3 |
| **11 MiB** | 5.7, 2.4, 3.8 | 4.7, 3.5, 4.4 |

With 32 MiB, goodput was 88% in one of six processor runs, and 83% in a link run whose measured peak rate was half the usual one.

## Refusals by a nearly idle gateway

A test of `test/s3` once got `gateway_overloaded` on two busy cores. Requests trigger the samples of the run queue's delay, so on an idle gateway two samples
began an overload if other processes had delayed both. One part of 5 MiB then used the minimum rate for 1.6 s. A unit test shows that sequence; the original failure was not reproduced.

Refusals cannot shorten a delay that the gateway's own requests do not cause. With fewer than 16 requests of its class in progress, a processor limiter now
records no delay and refuses nothing. Slow clients count as requests in progress, so a starved gateway with many of them still refuses.

On a busy machine, `overload -resource cpu -duration 25s` missed its goodput of 90% before this change (81%), and after it (79%, and 86 and 77% on later builds).
It was not repeated on an idle machine.

## An oscillation with slow bodies

With bodies of up to 4 s, the model's delay oscillated up to 2.1 s at 1.5 and 1.8 times the capacity, which the test had not tried. Each undershoot triggered the fast increase that is meant
for a returning capacity. That increase now also needs a throughput that has risen by 5%. The delay then stays below 0.6 s at nine loads from 1.2 to 8.
[photo-put-regression.md](photo-put-regression.md#false-overloads) has the cause of the refusals at 4,096 connections.

## Open

- Large uploads exceeded 5 s in two of the twelve final runs. [videos-in-an-overload.md](videos-in-an-overload.md) has the cause.
- On a slow link, GET p50 is 647 ms with either larger window, against 283 ms in the tuning runs. The cause was not isolated.
- Reads alone at twice the drives' capacity: no error, but p99 was 8 to 9 s and large GETs took 24 s. My guess is that the gateway's one backlog hides the few hottest drives.
- A closed loop whose delay exceeds the target is refused and retries at once: 320 connections to a gateway on one shared core lost up to 42% of their PUTs in some runs.
- Gateways share a resource only by each holding its own delay. Nothing equalizes their rates.

## Targets and their check in 0.4.0

### Overload

A resource is overloaded when its queue delay has stayed well above its target for 0.5 s without falling. A burst or a failover is
no overload, because its backlog shrinks. The gateway then admits about the measured throughput, until 2 s pass without a refusal.

| Resource | Queue | Target | Refuses |
| --- | --- | --- | --- |
| `write_cpu` | Runnable goroutines | 50 ms | Other requests than GET and HEAD |
| `read_cpu` | The same | 250 ms | GET and HEAD |
| `small_writes` | Unacknowledged bytes | 500 ms | Uploads below 1 MiB |
| `bulk_writes` | The same, beside small uploads | 1 s | Other uploads |
| `reads` | Awaited bytes | 1 s | GETs of object bytes |
| `index_range`, one for each range | Commits | 40 ms | Uploads and deletes in that range, unless a [split](../docs/index.md#when-ranges-split) helps within 3 s |

- **Fairness.** Active access keys are guaranteed equal shares, and may use what others leave. A range is shared between top-level prefixes, or
  between keys if one takes nearly all writes. One name in 64 shares the refusals of a hot one.
- **Admitted work** fails only at the onset, if it waits 1 s longer than the target.
- **Buffer memory.** New requests are refused while others wait 250 ms for it. Large objects leave half of the small buffers to small ones.

### Limits

- Under an overload of processors, links or drives, admitted PUTs take about a second and GETs up to 2 s, which is outside the latency objective.
  A video can take more than 5 s to download, or to upload if it arrives before the overload is detected.
- The scheduler does not see the traffic between a gateway and its clients. On a link of 15 MB/s, the guaranteed share of large objects delays small ones by 0.2 s.
- In an overload, nearly every multipart upload has a part refused, and succeeds only if the client retries.
- A client that retries `SlowDown` without a backoff spends the gateway's processors on refusals.
- If reads alone overload the drives, the excess is refused, but admitted GETs can take more than 5 s.

### Checking it

```sh
go build -o /tmp/tristore ./cmd/tristore
go run ./test/measure overload -executable /tmp/tristore -data-dir /dev/shm/overload -resource link   # or cpu, drives, range, reads
```

The command limits one resource, measures its peak, and offers twice that for 60 s, with each node's memory capped at 1 GiB. It fails unless
goodput is 90% of the peak, 99% of small GETs succeed, no request fails other than with `SlowDown`, and none that succeeds takes over 5 s.
It needs `taskset`, `prlimit` and up to 25 GB of space.
