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
