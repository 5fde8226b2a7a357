# Where the time goes at full size

## Question

One machine has no network, no slow hosts and only nine index stores. At 500 machines and 9,000 drives: which stage of a PUT holds the
typical time and which the slowest 1%, are the machines busy or waiting, and why are the last ones last? The same is asked
beyond the design rate, and with a site paused while 150 drives rebuild.

## Method

498 virtual machines, which is near the most that were available, in three sites 20 ms apart. Each site has 75 storage machines of 3 cores with 40 drives on one disk, 13 index and
control machines of 6 cores, 52 gateways of 4 cores and 26 clients of 3 cores: 1,533 server cores and 9,000 drives. `range_write_limit` is 4,000 and `memory_limit` 2 GiB. Each client sends
the main job to eight gateways of its site, and no load balancer avoids a slow one. All traffic passes through a user-space tunnel on each machine, which is most of the column "Kernel and other
processes". No machine was selected or replaced. Each figure is from one run.

```sh
tristore bench --endpoint GATEWAY_URLS --client-index I --client-count 78 --start-at TIME --timeout 5s --date-change 80s \
    --rate 3000:10s,10000:10s,40000:20s,60000:15s,80000:35s,100000:15s --history I.history --output I.result
scripts/profile-machines sample --role ROLE --pid PID --metrics URL   # On every machine; then `report` for a window.
```

The 52 clients of two sites then sent 40,000 PUT/s for 85 s. 150 drives of those sites were deleted at 10 s, and the third site was paused from 20 to 65 s. Every client's history was checked alone.

**The limit.** A PUT needs one round trip for its shards and one for its commit, so 42 ms with the syncs. A GET needs one, 21 ms. The processes need about 735 µs per PUT, by the costs of their
copies, checksums and ciphers. These machines add about 5,300 µs in the kernel and the tunnel at 80,000 PUT/s, and their hosts withheld about 245 of the server cores. The other 1,288 therefore allow about 210,000 PUT/s.

## Before the speed work: 975ff35a

No history had a violation.

| PUT/s | Seconds | In time | PUT p50 / p99, ms (limit 42) | GET p50 / p99, ms (limit 21) | Refused; timed out |
| --- | --- | --- | --- | --- | --- |
| 10,000 | 10 | 97.9% | 141 / 299 | 50 / 195 | 0; 0 |
| 40,000 | 15 | 96.3% | 158 / 324 | 55 / 219 | 0; 0 |
| 60,000 | 10 | 85.3% | 178 / 1,040 | 77 / 893 | 0; 1,102 |
| 80,000, with the date change | 30 | 61.8% | 223 / 1,393 | 93 / 1,196 | 5,350; 6,183 |
| 100,000 | 10 | 23.4% | 348 / 2,916 | 145 / 2,458 | 94,748; 13,451 |
| 40,000, from 10 s after the pause | 35 | 73.9% | 199 / 696 | 67 / 504 | 9,464; 191 |
| 40,000, the site returns | 20 | 83.2% | 170 / 1,098 | 71 / 696 | 0; 179 |

At 80,000 PUT/s. The quantiles of the stages are interpolated in coarse histograms. "Waiting for a core" is the sum over the threads of the process.

| Stage, ms | Requests: p50 / p90 / p99 | Means of gateways: half / 90% / last | Share of slow uploads, % |
| --- | --- | --- | --- |
| receive | 1 / 6 / 229 | 4 / 32 / 274 | 14 |
| batch | 34 / 71 / 196 | 36 / 47 / 106 | 14 |
| send | 16 / 24 / 44 | 13 / 18 / 30 | 4 |
| sync | 73 / 205 / 473 | 94 / 150 / 269 | 44 |
| commit | 66 / 111 / 239 | 73 / 87 / 200 | 24 |

| Half / 90% / last | Machines | Process, % | Kernel and other processes, % | Withheld, % | Idle, % | Waiting for a core, % of one | Disk busy, % | Sent, MB/s | µs per upload: process; machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| client | 78 | 14 / 15 / 21 | 23 / 26 / 43 | 10 / 38 / 57 | 50 / 61 / 67 | 57 / 103 / 174 | 0 / 0 / 0 | 174 / 190 / 251 | 410; 1097 |
| gateway | 156 | 20 / 23 / 29 | 30 / 34 / 39 | 10 / 34 / 68 | 38 / 47 / 58 | 103 / 139 / 162 | 0 / 0 / 0 | 205 / 233 / 259 | 1596; 3889 |
| index | 39 | 25 / 30 / 32 | 14 / 17 / 19 | 16 / 43 / 61 | 44 / 59 / 100 | 97 / 179 / 214 | 13 / 30 / 36 | 6 / 10 / 10 | 701; 1060 |
| storage | 225 | 17 / 21 / 27 | 32 / 37 / 50 | 11 / 40 / 71 | 38 / 51 / 60 | 107 / 274 / 361 | 34 / 53 / 70 | 26 / 31 / 37 | 1503; 4123 |

| Means | ms | Withheld, % | Busy, % | Sent, MB/s |
| --- | --- | --- | --- | --- |
| gateway, by upload: first 90% | 232.7 | 12.7 | 49.6 | 205.0 |
| gateway, by upload: last 10% | 418.3 | 27.1 | 41.8 | 157.8 |
| storage, by synced write: first 90% | 3.4 | 13.1 | 48.5 | 26.2 |
| storage, by synced write: last 10% | 37.5 | 45.0 | 42.2 | 22.5 |
| index, by log sync: first 90% | 1.8 | 14.4 | 36.4 | 6.1 |
| index, by log sync: last 10% | 6.9 | 51.4 | 27.7 | 4.5 |

| Share of the time of slow uploads, % | receive | batch | send | sync | commit |
| --- | --- | --- | --- | --- | --- |
| 10,000 PUT/s | 1 | 19 | 5 | 9 | 66 |
| 40,000 | 6 | 18 | 9 | 27 | 41 |
| 80,000 | 14 | 14 | 4 | 44 | 24 |
| 40,000 without a site | 4 | 16 | 5 | 53 | 21 |

- **The machines mostly wait.** At 80,000 PUT/s the median server is idle for 38 to 44% of its time, and tristore takes 17 to 25% of it. The median PUT is 3.4 times the limit even at 10,000 PUT/s, where
  the machines are 75 to 80% idle: 43 ms in the stripe's batch, 11 in its paced send, and 57 in a commit that crosses between sites twice.
- **The last machines are last because their hosts withhold their processors,** not because they have more work. The slowest tenth of the storage and index machines lost 45 and 51% of their time, against 13 and 14%, and sent less.
  These hosts were busier than those of the run of 0.3.0, which had 94.8% in time at this rate.
- **Up to 40,000 PUT/s the tail is the commit,** whose leader is such a machine. **Above that it is the stripe's sync, and the time is not spent on the drive:** the median sync takes 73 ms, of which 20 are the round trip,
  and the mean write on a drive 6. The rest is presumably the queue in front of starved storage machines. Every stripe has 36 machines, so nearly every stripe has one of the slowest tenth. Writers waited for them:
  they skipped 88 of 125,000 units per second, and changed no group.
- **Hedges of reads ran out:** 2,600 per second were sent, and 3,350 denied.
- **The timeouts are probably those of starved gateways,** which the clients kept using. The last gateway needed 274 ms on average to receive a body.
- **Backfilling did not keep up, and that nearly cost availability.** Repair read 386 MB/s and wrote 4.6. It left 9 GB of skipped shards in 535 extents, while the scrubber read 587 MB/s. After the loss of 150 drives and the site,
  **two extents had a margin of 0,** ten of 1 and 45 of 2, and they still had it 35 s into the outage. Critical and urgent rebuilds then read 859 MB/s and wrote 11; the scrubber read 620 MB/s.

## After the first speed work

**Question.** Do follower commits, shorter stripes, the avoidance of slow machines and repair from triples remove those tails on real, uneven hosts, and do the margins hold? Both versions run on one set of machines.

This is f8b36951, with encryption, on a new set of 498 machines. Their hosts withheld about 200 cores at 80,000 PUT/s, against 280 in the first run. 975ff35a followed on the same machines, once. Two mistakes limit the results:

- **The results of 23 of the 78 clients were lost,** because their files exceeded a size limit when I gathered them. The whole load ran: the gateways counted 78,456 small uploads per second. A wide spread of latencies makes a larger file, so the
  lost clients may have been the slower ones. The table has the other 55, and 29 of the 52 in the outage. Their histories had no violation.
- **975ff35a got only 86% of the load,** because 11 clients started before its gateways listened. Its column has 44 clients.

| Offered PUT/s | In time | PUT p50 / p99, ms (limit 42) | GET p50 / p99, ms (limit 21) | Refused; timed out | 975ff35a at 86% of that rate: in time; PUT p50 / p99 |
| --- | --- | --- | --- | --- | --- |
| 10,000 | 99.88% | 91 / 170 | 44 / 114 | 0; 0 | 98.5%; 137 / 274 |
| 40,000 | 99.67% | 101 / 195 | 48 / 120 | 0; 0 | 99.2%; 150 / 240 |
| 60,000 | 97.8% | 110 / 926 | 50 / 1,065 | 319; 1,446 | 98.2%; 141 / 299 |
| 80,000, with the date change | 97.4% | 124 / 827 | 53 / 795 | 2; 5,352 | 97.8%; 141 / 307 |
| 100,000 | 95.8% | 154 / 795 | 64 / 664 | 0; 973 | 96.5%; 150 / 365 |
| 40,000, the 10 s after the pause of a site | 96.1% | 120 / 1,008 | 50 / 170 | 0; 0 | |
| 40,000, the next 35 s | 99.3% | 110 / 227 | 45 / 137 | 0; 0 | |
| 40,000, the site returns | 99.1% | 108 / 240 | 46 / 141 | 0; 0 | |

Every timeout in the first five rows belongs to one client, whose host withheld 62% of its processors and whose send delay had a p99 of 729 ms. Its bodies are the 86% of `receive` below. Without that client, 99.5, 99.07 and 97.4% were in time at 60,000, 80,000
and 100,000 PUT/s, with a PUT p99 of 211, 248 and 307 ms and a GET p99 of 133, 158 and 231.

At 80,000 PUT/s:

| Stage, ms | Requests: p50 / p90 / p99 | Means of gateways: half / 90% / last | Share of slow uploads, % |
| --- | --- | --- | --- |
| receive | 1 / 4 / 37 | 1 / 4 / 230 | 86 |
| batch | 19 / 43 / 49 | 20 / 22 / 27 | 2 |
| send | 14 / 23 / 25 | 13 / 15 / 15 | 1 |
| sync | 30 / 49 / 76 | 28 / 38 / 74 | 4 |
| commit | 58 / 74 / 121 | 56 / 62 / 89 | 7 |

| Half / 90% / last | Machines | Process, % | Kernel and other processes, % | Withheld, % | Idle, % | Waiting for a core, % of one | Disk busy, % | Sent, MB/s | µs per upload: process; machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| client | 55 | 12 / 14 / 17 | 23 / 25 / 31 | 7 / 27 / 62 | 56 / 60 / 65 | 46 / 74 / 177 | 0 / 0 / 0 | 168 / 175 / 204 | 263; 738 |
| gateway | 156 | 18 / 19 / 23 | 31 / 34 / 37 | 7 / 26 / 59 | 44 / 48 / 54 | 71 / 102 / 125 | 0 / 0 / 0 | 205 / 220 / 246 | 1403; 3748 |
| index | 37 | 24 / 28 / 33 | 13 / 16 / 17 | 6 / 24 / 39 | 53 / 74 / 100 | 64 / 110 / 131 | 13 / 24 / 30 | 8 / 12 / 15 | 618; 961 |
| storage | 225 | 13 / 15 / 19 | 32 / 36 / 42 | 8 / 33 / 67 | 44 / 51 / 57 | 63 / 113 / 260 | 31 / 44 / 59 | 25 / 29 / 35 | 1124; 3822 |

| Means | ms | Withheld, % | Busy, % | Sent, MB/s |
| --- | --- | --- | --- | --- |
| gateway, by upload: first 90% | 119.6 | 8.8 | 47.9 | 204.3 |
| gateway, by upload: last 10% | 235.5 | 29.1 | 40.0 | 170.7 |
| storage, by synced write: first 90% | 1.5 | 10.0 | 45.7 | 25.5 |
| storage, by synced write: last 10% | 9.5 | 46.4 | 33.2 | 20.1 |
| index, by log sync: first 90% | 0.9 | 7.5 | 33.9 | 7.9 |
| index, by log sync: last 10% | 1.9 | 29.4 | 34.0 | 5.6 |

- **The median is 2.4 times the limit at 40,000 PUT/s, and 2.9 times at 80,000.** The batch fell from 34 to 19 ms. The servers are idle for about half of their time, so they still mostly wait.
- **Follower commits do nothing at this size.** Followers answered 376 of 10,000 commits per second, and 144 of 78,000. The commit's median is 58 ms, as before, against 28 on one machine. A store leaves the answer to the leader above about
  625 requests per second, and 156 gateways exceed that at any of these rates, because each sends its own small batches. **This is the next bottleneck:** 30 ms of every PUT, and half of the slow time at 40,000 PUT/s.
- **A GET takes 44 to 53 ms,** against 32 on one machine. I did not measure its stages. With many gateways, the same cause is likely.
- **The paced send returns at 80,000 PUT/s:** 14 ms, against 2 at 40,000.
- **The queue in front of slow storage machines did not appear in either version on these hosts,** so this run does not show that leaving slow groups removes it. Hedges are no longer denied.
- **The processes take 3,145 µs per PUT,** 4.3 times their floor, and the kernel and the tunnel 5,390 more. 975ff35a took 3,317 at its lower rate, without encryption.
- **The lowest margin in the outage was 2,** against 0. Critical and urgent rebuilds wrote 281 MB/s, against 11, but read 19 bytes per byte, because no triple is whole without a site. Seven extents stayed at that margin for at least 20 s
  while higher ones were finished. One extent of 6 MB stayed at a margin of 5 for over a minute with all sites up; I did not find out why.

## The reference cluster

**Question.** Followers now send their results by subscription, which was measured only in virtual time. Do they answer the commits of 30 separate gateways, and what rate does the reference cluster hold against 0.4.0,
healthy and with a site paused while drives rebuild?

**Method.** Each site has 10 gateways of 3 cores, 14 storage machines of 2 with nine drives on one disk, 3 index machines of 3, and 10 clients of 2. 0e0c8ea5 and 0.4.0 alternated three times on one set of machines, each on a new cluster.
The steps were `3000:10s,7000:10s,9000:10s,11000:15s,14000:15s`. The clients of two sites then sent 9,000 PUT/s for 60 s. Six of their 252 drives were deleted at 5 s, and the third site was paused from 10 to 45 s. No history had a violation.

| PUT/s | 0e0c8ea5: in time, % | PUT p50 | GET p50 / p99 | 0.4.0: in time, % | PUT p50 | GET p50 / p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 3,000 | 100, 99.53, 99.99 | 69–73 | 35–36 / 71–130 | 99.51, 99.62, 99.84 | 150–154 | 35 / 83–101 |
| 7,000 | 98.86, 97.78, 99.99 | 75–77 | 37–39 / 87–207 | 99.28, 97.74, 95.38 | 150–154 | 38–39 / 85–110 |
| 9,000 | 99.98, 98.59, 99.99 | 77–81 | 38–41 / 91–299 | 99.54, 99.79, 98.83 | 141–150 | 39 / 71–108 |
| 14,000 | 99.97, 98.10, 99.43 | 93–101 | 46–53 / 120, 274, 162 | 98.69, 99.08, 99.12 | 137 | 44 / 95–122 |
| 9,000, the 10 s after the pause | 97.88, 93.22, 96.09 | 101–114 | 46–50 / 124–274 | 87.54, 91.50, 89.46 | 154–162 | 48 / 199–487 |
| 9,000, the next 25 s | 99.98, 97.05, 99.94 | 99–114 | 40–45 / 75–745 | 96.88, 99.14, 97.67 | 141–145 | 47 / 93–356 |
| 9,000, the site returns | 99.98, 97.06, 99.98 | 85–91 | 39–45 / 75–958 | 97.53, 98.10, 99.34 | 133–137 | 42 / 116–266 |

- **The objective at 14,000 PUT/s held in one run of three,** against two for 0.4.0. The third run missed only its GET p99. With a site down it held in two, against one.
  The hosts disturbed the second run of 0e0c8ea5 and the outage of 0.4.0's first: the clients' send delay had a p99 of 8 to 65 ms, against under 4 otherwise.
- **Followers answered 89% of the commits** whose leader is in another site. The commit's median is 44 ms at 14,000 PUT/s, where the index machines are 70% busy.
- **The late PUTs at 7,000 are those of the first second,** in which the only range splits.
- **The lower latency is paid for with CPU.** At 9,000 PUT/s the processes take 4,270 to 4,370 µs per PUT, against 3,210 to 3,310, because the gateways write 1,590 stripes per second instead of 490. At 14,000 it is 3,220 against 2,910.
  The machines are then 60 to 70% busy, and two thirds of that is the kernel and the tunnel. GETs wait behind this work, which is probably why their p99 is worse than in 0.4.0.

## At full size, with subscriptions

**Question.** With 156 gateways and four cells, do followers answer the commits, and is the paced send shorter? Does the objective now hold at 80,000 PUT/s, and for 60 s without a site while 150 drives rebuild?

This is ca3c8205, once, on a new set of 498 machines whose hosts withheld 120 to 280 of their 1,767 cores. There was no baseline on these hosts. The steps were `10000:10s,40000:15s,60000:10s,80000:35s,100000:15s`, and the site was paused for 70 s.
All 78 clients are included, and none of their histories had a violation.

| Offered PUT/s | In time | PUT p50 / p99, ms (limit 42) | GET p50 / p99, ms (limit 21) | Refused; timed out |
| --- | --- | --- | --- | --- |
| 10,000, from one range | 98.30% | 97 / 307 | 53 / 227 | 0; 0 |
| 40,000 | 99.10% | 105 / 244 | 52 / 174 | 0; 0 |
| 60,000 | 98.85% | 114 / 256 | 53 / 178 | 0; 0 |
| 80,000, with the date change | 97.54% | 126 / 324 | 58 / 252 | 0; 5 |
| 100,000 | 94.74% | 154 / 422 | 71 / 340 | 0; 11 |
| 40,000, the 10 s after the pause of a site | 94.70% | 130 / 430 | 50 / 223 | 0; 0 |
| 40,000, the next 60 s | 98.33% | 126 / 291 | 47 / 174 | 14; 54 |
| 40,000, the site returns | 97.87% | 116 / 324 | 54 / 203 | 0; 0 |

**The objective was missed at every rate.** The median client had 98.28% in time at 80,000 PUT/s, and 98.97% in the outage. All timeouts of a step belong to one client with a send delay of 19 or 47 ms at p99.

| Stage at 80,000 PUT/s, ms | Requests: p50 / p90 / p99 | f8b36951 | Share of slow uploads, % |
| --- | --- | --- | --- |
| receive | 1 / 3 / 24 | 1 / 4 / 37 | 34 |
| batch | 21 / 44 / 49 | 19 / 43 / 49 | 9 |
| send | 16 / 23 / 25 | 14 / 23 / 25 | 5 |
| sync | 34 / 52 / 94 | 30 / 49 / 76 | 26 |
| commit | 43 / 69 / 97 | 58 / 74 / 121 | 27 |

| Half / 90% / last | Machines | Process, % | Kernel and other processes, % | Withheld, % | Idle, % | µs per upload: process; machine |
| --- | --- | --- | --- | --- | --- | --- |
| client | 78 | 14 / 15 / 18 | 23 / 27 / 34 | 10 / 30 / 44 | 49 / 63 / 69 | 409; 1101 |
| gateway | 156 | 19 / 22 / 24 | 31 / 34 / 38 | 7 / 27 / 55 | 40 / 48 / 52 | 1517; 3899 |
| index | 39 | 30 / 37 / 40 | 16 / 21 / 22 | 10 / 29 / 57 | 41 / 63 / 100 | 831; 1265 |
| storage | 225 | 14 / 16 / 20 | 32 / 37 / 46 | 8 / 37 / 68 | 42 / 54 / 64 | 1169; 3820 |

- **Followers now answer 93% of the commits** whose leader is in another site, and the commit's median fell by 15 ms. The index takes 831 µs per PUT for it, against 618. The client's median did not fall: the other stages were 8 ms longer on these hosts, and I cannot account for the rest.
- **The paced send is still 16 ms.** Pacing by the median unit halved it in virtual time, and did nothing here. It is 4 ms at 40,000 PUT/s with all sites up, and 15 at that rate without a site, so it follows the bytes that a gateway sends: about 200 MB/s, near the limit of these machines' tunnels.
- **What stands in the way.** No stage dominates any more: a PUT waits 21 ms for its stripe, 16 to send it, 34 for the slowest needed drive, and 43 for the commit, against 21 each for the last two. The excess of the round trips is present at 10,000 PUT/s,
  where the machines are mostly idle but the hosts withhold as much, so it is probably the wait for a processor on each of five hops. A GET's read of the index alone takes 46 ms on average. Fewer hops, or hosts that withhold less, would show which.
- **In the outage, repair read 15 bytes per byte,** and the scrubber read 957 MB/s beside its 4,700.
- **Health was critical 15 s after the site returned:** two cells had five voters that were up to date. In one of them, two returned voters and two on starved machines of another site were behind. The run ended before it cleared. [A false alarm](bug-health-was-critical-after-a-site-returned.md) has the same symptom.
