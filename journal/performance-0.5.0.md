# Release 0.5.0 against 0.4.0 on one machine

Unless a section says otherwise, the versions alternated three times on an otherwise idle virtual machine with 32 AMD EPYC cores, and used the client of 0.5.0. Semicolons separate runs.
[Performance](../docs/performance.md#the-main-job) has the main job. Its highest rate was 3,000; 3,600; 3,000 PUT/s at `6e02318d` on another host, where 0.4.0 also reached 600 more in two runs.

## The cost of a feature

The budgets are 2 to 5% of the CPU time, but consecutive runs of one commit differ by 4%. The hosts' speed varies, and so does the load: 8 s of the photo mix have about five videos, which are a tenth of its bytes.

| Method | Result |
| --- | --- |
| Alternating runs, or windows on one cluster | [Unresolved](change-feed.md#cost-and-latency) |
| Shares of one profile | It omits indirect costs, such as those of longer rows. |
| **Two clusters share the processors, and get the same keys and sizes at the same time. Their ratio is measured before and after one enables the feature.** | A standard deviation of 1.6 to 1.9% for a pair, which takes 30 s |

`go run ./test/measure overhead -feature NAME` ran with 1,200 PUT/s for each cluster, as two pairs on 16 cores each.

| Feature | Budget | Mean and 95% interval, % | Pairs, % |
| --- | --- | --- | --- |
| A federation token with a policy | 2% | 0.4 ± 1.0 | -2.9; 3.1; -0.3; 0.4; 0.6; 1.9; -1.0; 2.1; 1.1; -1.0; 0.1; 0.9 |
| A feed and one webhook | 5% | 2.7 ± 1.2 | -0.5; 3.2; 5.4; 1.0; 3.0; 0.8; 1.8; 2.2; 3.9; 4.0; 4.4 |
| Encryption | 3% | 1.4 ± 1.3 | 1.0; 3.1; 1.6; 3.4; 2.3; 2.1; 2.7; -3.7; 1.7; 1.1; 0.5 |
| Encryption at 2,400 PUT/s, one pair on 24 cores | 3% | 3.0 ± 1.1 | 0.4; 2.6; 3.8; 0.9; 3.7; 5.8; 4.6; 1.4; 2.5; 5.2; 2.9; 2.4 |

Encryption costs about 65 to 95 µs per PUT, so its share rises with the rate, at which the other costs per PUT fall. Near the highest rate it is at its budget, and not shown to be below.
The delivery p99 was 474 to 584 ms. All requests of a run used one session. The first two pairs on the new machine ended with 503s before they enabled a feature, and have no result.

## Peak rates

`scripts/benchmark-single-machine --seconds 2 --preload-seconds 3 --disk-budget 55` at `d4641ada`, on one disk and without added latency. No other store ran.

| Case | 0.5.0, per second | 0.4.0 | 0.5.0, median µs of CPU | 0.4.0 |
| --- | --- | --- | --- | --- |
| Photo PUT | 5,760; 5,136; 5,096 | 6,438; 4,729; 4,433 | 1,570 | 1,696 |
| 4 KiB PUT | 64,888; 60,467; 59,627 | 75,600; 70,735; 80,683 | 306 | 276 |
| One PUT at a time | 192; 180; 180 | 243; 212; 233 | 16,694 | 14,807 |
| 4 KiB GET | 94,842; 79,047; 78,104 | 139,504; 145,486; 134,474 | 276 | 152 |
| 160 KB GET | 30,458; 29,414; 27,185 | 34,140; 36,558; 35,074 | 854 | 698 |
| HEAD | 147,433; 143,768; 128,220 | 202,297; 214,828; 183,337 | 141 | 90 |
| DELETE | 33,085; 33,658; 26,559 | 40,478; 35,337; 32,381 | 606 | 570 |
| LIST of 1,000 keys | 4,809; 4,212; 4,526 | 6,847; 6,109; 7,240 | 3,214 | 1,852 |
| 4 MiB PUT | 227; 222; 218 | 221; 240; 247 | 39,367 | 38,072 |
| 4 MiB GET | 1,590; 1,630; 1,650 | 1,759; 1,730; 1,758 | 15,366 | 14,403 |

**This is a regression in every case but the photo PUT,** although the ranges of DELETE and of the large PUT overlap. I suspected the envelopes of encryption, but they are not prominent in profiles on two busy cores. Those show the [cross-checks](cross-checks.md):
a second replica reads every page of a listing again, which is 14% of the samples, and the index's read handler has 12% of a HEAD in place of 6.5%. The rest is spread over messages and wake-ups, and no run without cross-checks has separated it.
They prevent wrong answers, so they stay. A batch of checks for several ranges was not tried.

A new cluster stored the photo mix in 2.06; 2.07; 2.06 bytes per byte. After other cases on the same cluster, that case gave meaningless values in both versions, down to -1.33. Run it alone if the disk budget exceeds the default.

## Failovers

`measure cost -rate 300 -warm-up 3s -window 8s`, with the three faults side by side on 10 or 11 cores each. Cells are the p99 of the worst second, in ms. No request failed, and no history had a violation. No link was cut.

| Fault | PUT | PUT, 0.4.0 | GET | GET, 0.4.0 |
| --- | --- | --- | --- | --- |
| `-pause-node` | 356; 365; 356 | 455; 446; 438 | 122; 99; 170 | 236; 219; 231 |
| `-kill-node` | 348; 332; 340 | 463; 479; 446 | 162; 170; 141 | 67; 315; 93 |
| `-pause-site` | 291; 299; 307 | 422; 414; 430 | 231; 231; 178 | 231; 227; 227 |

From the return on, no second had a PUT p99 above 114 ms.

## A hot prefix

The [command of 0.3.0](single-machine-0.3.0.md#a-hot-prefix), with a step to 40,000 PUT/s of 1 KiB. No request failed.

| | 0.5.0 | 0.4.0 |
| --- | --- | --- |
| p99 of the first 2 s, ms | 844; 1,098; 1,131 | 909; 762; 729 |
| p99 of the next 4 s | 101; 95; 93 | 154; 150; 145 |
| µs of CPU per PUT in those | 459; 459; 476 | 316; 334; 329 |
| p99 after the date change | 126; 126; 126 | 154; 154; 158 |
| p99 of increasing keys without a limit, from 2 s on | 89; 89; 89 | 170; 170; 170 |

The CPU time has **risen by 40%.** The profiles show no single cause. System calls took 19 s in place of 14, and compression 2.5 s in place of 1.5, of 74 and 59 s. Shorter stripes and longer rows would explain that, but were not varied.

## Phones and stalled machines

These ran side by side on 16 cores each: `DURATION=22s scripts/bench-phones` with `--phone-stall 3s`, and `measure starved`.

| | 0.5.0 | 0.4.0 |
| --- | --- | --- |
| Fast PUT p99 beside the photo mix, ms | 116; 120; 130 | 154; 150; 154 |
| Fast GET p99 | 77; 77; 79 | 69; 63; 73 |
| Fast PUT p99 beside objects of 3 MB | 112; 105; 126 | 145; 137; 141 |
| Fast GET p99 | 73; 65; 81 | 73; 58; 64 |
| The gateway's largest RSS, MiB | 876 | 842 |
| Stalled machines: PUTs in time, % | 99.71; 99.84; 99.98 | 97.46; 97.35; 96.73 |
| Their GET p99, ms | 91; 82; 89 | 125; 119; 128 |

Two runs with stalled machines miss the target of 99.9%. The phones' summaries of the photo mix had no error or refusal.

## CompleteMultipartUpload

`curl` completed nine uploads of one recent part through a gateway of each site, with 20 ms between sites. The medians were 25 to 27 ms, and the slowest of nine took 45 to 69.
In 0.4.0 the medians were 69 ms in one site, and 132 to 134 in the others.

## Space at rest and the index

These are single runs of `measure repack -duration 100s`, on a host that withheld much processor time.

| After repacking | 102 nodes, photo mix | Development cluster, photo mix | The same, 10 KB |
| --- | --- | --- | --- |
| Object bytes, MB | 4,826 | 578 | 35 |
| Bytes per byte | 1.799 | 2.027 | **2.319** |
| Drive reads per GET | 1.18 | 1.05 | 1.01 |
| The same with a site down | No result before my timeout | 1.37 | 1.33 |

The objects of 10 KB miss the target of 2.1, as in 0.4.0. One more run of each version, side by side on busy cores, gave 2.316 and 2.259. Object extents took 2.03 in both. Recovery extents took 9.6 and 7.7 MB, which a run of 36 MB does not dilute.

`BenchmarkLargeStore` with 10 million entries took 145 bytes for each in both versions, so its rows have no envelopes. At that size it reported no ranges, and its GETs did not end within 75 s in either version. The large cell therefore has no new figure.
