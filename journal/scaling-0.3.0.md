# Figures of release 0.3.0 at scale

These figures are from release 0.3.0, unless they name another. [Scaling](../docs/scaling.md) has the current ones, and the sizing that follows from both.

The machines are in three sites 20 ms apart, with `range_write_limit` 4,000 and otherwise default settings. The [objective](../docs/benchmarking.md#load) allows 250 ms for a PUT
and 150 ms for a GET, at the 99th percentile. Latency counts from the scheduled send time, nothing is retried, and every GET is verified.

## Method

The cluster has 81 virtual machines with 201 cores and 420 drives, in groups of 18+18. One virtual disk holds all the drives of a machine,
and `memory_limit` is 2 GiB. Thirty further machines run the clients, each balanced over eight gateways of its site. Processors differ in speed
by up to a factor of two, and all traffic passes through a user-space tunnel on each machine. These are the mean busy cores at 11,000 PUT/s:

| Role | Machines | Cores each | Busy | tristore | Tunnel |
| --- | --- | --- | --- | --- | --- |
| gateway | 30 | 3 | 1.71 | 0.60 | 0.50 |
| storage | 42 | 2 | 1.19 | 0.34 | 0.32 |
| index and control | 9 | 3 | 0.91 | 0.55 | 0.20 |

```sh
tristore bench --endpoint GATEWAY_URLS --client-index I --client-count 30 --start-at TIME --timeout 5s \
    --rate 1500:2s,5000:13s,9000:6s,11000:20s,12000:10s,13000:10s,14000:6s --history I.history --output I.result
tristore check I.history
tristore bench report *.result
```

Table entries list separate runs of commit `14f4430`, each on an empty cluster. Every client's history was checked alone, and none had a violation.
The 111 machines are those of 129 from which the hosts withheld the least processor time in a trial.

## The main job

Full-size photo mix, with 0.54 reads, deletes and listings per PUT. No request failed or was refused. In the first run, a host withheld 1.4 cores
of one gateway, which was then replaced. In the second, a host withheld 0.8 cores of an index machine.

| PUT/s | PUT p50, ms | Within 250 ms, % | GET p99, ms | Objective met |
| --- | --- | --- | --- | --- |
| 5,000, last 7 s | 145; 145; 145; 145 | 99.92; 99.97; 99.99; 99.98 | 83; 67; 65; 75 | 4 of 4 |
| 9,000 | 150; 150; 150; 150 | 99.00; 99.86; 99.94; 99.82 | 126; 103; 89; 89 | 4 of 4 |
| 11,000 | 154; 158; 150; 150 | 98.42; 98.28; 99.63; 99.48 | 145; 141; 110; 112 | 2 of 4 |
| 12,000 | 166; 166; 158; 154 | 91.71; 95.26; 97.78; 99.11 | 223; 150; 150; 122 | 1 of 4 |
| 13,000 | 178; 182; 182; 166 | 93.02; 87.93; 88.66; 96.92 | 231; 207; 211; 145 | 0 of 4 |
| 14,000 | 244; 231; 231; 170 | 52.87; 63.39; 60.87; 96.38 | 549; 389; 504; 182 | 0 of 4 |

At 11,000 PUT/s the mean [stages](../docs/monitoring.md#stages-of-an-upload) of a small PUT are: receive 1 ms, batch 39, send 18, sync 31 and commit 58.
PUTs above 1 MiB are [paced](../internal/flow/doc.go); their p50 is 340 ms and their p99 1.6 to 1.8 s.

At 5,000 PUT/s the servers take 4,900 to 5,000 µs of processor time per PUT: about 2,400 on gateways, 1,850 on storage and 700 on the index.
At 11,000 PUT/s they take 3,300 to 3,450 µs.

## Faults

6,000 PUT/s from the clients of two sites. Reads are uniform over all objects of the run, so most of those in an outage are for older objects.
**No request failed or was refused.** Hosts withheld over one core of an index machine in all three runs, and of a gateway in the last two.

![Timeline of the first run](images/faults.svg)

| Event, including the machine's return | Highest PUT p99 of a second, ms | The same for GET |
| --- | --- | --- |
| An index leader is paused for 3 s | 565; 397; 414 | 266; 260; 274 |
| An index leader is killed | 504; 406; 406 | 207; 154; 199 |
| Three index machines are cut off in turn | 348; 479; 471 | 252; 256; 240 |
| A storage machine is paused, and then another is killed | 356; 438; 348 | 219; 223; 203 |
| A storage machine is cut off | 274; 520; 332 | 211; 307; 182 |
| A site is cut off | 713; 844; 631 | 389; 512; 422 |
| It returns after 10 s | 307; 397; 549 | 124; 248; 195 |
| A site is cut off, and seven of the other 280 drives are emptied | 778; 942; 713 | 348; 422; 356 |

**With a site down, the cluster misses the objective** at this rate:

| A site is down | PUT p50, ms | Within 250 ms, % | PUT p99, ms | GET p99, ms |
| --- | --- | --- | --- | --- |
| for 4 to 10 s | 162; 166; 158 | 98.73; 96.35; 97.55 | 256; 315; 291 | 101; 145; 166 |
| for 6 to 18 s, and seven drives are rebuilding | 166; 166; 154 | 98.08; 95.63; 98.80 | 266; 324; 256 | 116; 158; 128 |

In the second period, drives read 1.52 to 1.55 bytes for each byte that clients received, and repair wrote 32 to 39 MB/s.

One further run had 6,000 PUT/s from all sites, and no failed request. One leadership began during the packet loss, just after a split, and none later.

| Between all sites | Seconds | PUT p50, ms | PUT p99, ms | Within 250 ms, % | GET p99, ms |
| --- | --- | --- | --- | --- | --- |
| 20 ms, 1% packet loss | 8 | 145 | 252 | 98.94 | 116 |
| 70 ms | 7 | 274 | 381 | 30.05 | 170 |
| 3 ms | 4 | 45 | 162 | 99.96 | 75 |

In another, all 81 servers lost power and their unsynced writes at 8,000 PUT/s, one role after the other. The gateways were ready within 6 s of the restart.
All 88,939 keys were read back, and none of the 85,596 acknowledged PUTs was lost.

### Simulated faults

```sh
go test ./test/outage -v -fault site -failed-drives 7 -outage-seconds 11 -return-seconds 7 -seed 4   # or -fault leader, storage, gateway
```

This runs the same storage and index machines in virtual time, with a fifth of the load and of the storage bandwidth. It needs about 15 GB of memory.
It has no processor time or TCP, and **showed about 250 ms less for the loss of a site** than separate machines did with the same code.

| Cut off | Runs | Highest PUT p99 of a second, ms | The same for GET |
| --- | --- | --- | --- |
| Nothing | 4 | 210 to 239 | 107 to 145 |
| A gateway, as the others see it | 3 | 227 to 231 | 133 to 149 |
| A storage machine | 3 | 215 to 315 | 141 to 210 |
| An index leader | 3 | 348 to 438 | 109 to 121 |
| A site | 6 | 380 to 454 | 202 to 290 |

## A hot prefix

Release 0.2.0, commit `18401c8`, on 102 machines, 21 of them gateways with local clients: one range, and a step from 200 to 40,000 PUT/s of 1 KiB.

![Timeline of the step](images/hot-prefix.svg)

No request failed. PUT p99 was 520 ms in the first second and at most 174 ms in every later one, including
the second of the date change, for which the index had split tomorrow's prefix.

With many gateways, recovery takes longer. The 213 gateways of the 1,000-machine cluster were only ramped: PUT p99 was 348 ms in the 6 s after a
step from 8,000 to 20,000 PUT/s. In a virtual-time model of the index alone, with 432 gateways, a step from idle to 20,000 PUT/s
needs 1.6 s (`go test ./internal/index -run ColdStep -long -v`).

## Size

The rows of the machines and of the extent table are of release 0.2.0.

| Subject | Measured | Method |
| --- | --- | --- |
| Largest cluster of machines | 1,000 servers with 9,117 drives in 2,026 groups, and four index cells; ready about 15 s after the start | [journal](scale-out.md#method) |
| Largest cluster of processes | 1,002 servers with 9,018 drives | [below](#1002-processes-on-one-machine) |
| Extent table of 4 PB (4 million rows) | 206 MB; 12 to 23 ms to replace a slot | one replica; [journal](control.md) |
| Index entry | 144 bytes per replica | 100 million entries, below |
| Index throughput with 100 million entries and 10,071 ranges | 76% of an empty cell's, when CPU limits both | below |
| 10,071 idle ranges | 1.9% of a core per store | below |
| The same, for a whole node | 3 to 4% of a core | `tristore admin split` on a development cluster |

### A cell with 100 million entries

Nine stores and 12 clients run in one process on 12 cores of a busy AMD EPYC virtual machine, with mutual TLS, default cache sizes,
no added latency and no change log. This is one run of commit `eaf4f5f`. The command needs 30 GB of memory-backed files:

```sh
CGO_ENABLED=0 TMPDIR=/dev/shm go test ./internal/index -run '^$' -bench LargeStore -benchtime 1x -timeout 1h \
    -entries 100000000 -template /dev/shm -site-rtt 0 -puts 1000000
```

It builds the rows once, 14 GB with the keys of the main job, and hard-links their tables into all nine
stores. The current date has 15 million of them. **All tables are in memory, so the times include no drive
latency or bandwidth**; the bytes and the reads that a drive would serve are counted instead.

| | Empty cell | Large cell, current date |
| --- | --- | --- |
| PUT/s | 111,600 | 84,900 |
| CPU µs per PUT, whole process | 100 | 136 |
| Table bytes written per PUT and replica | 545 | 903 |
| Live heap per store, with caches, MiB | 94 | 260; 161 when idle |
| Opening a store | | 1.0 s |
| Restart of all nine stores, until every replica is confirmed and verified | | 13 s |
| GETs of old keys, spread over all ranges | | 37,500/s, with 1.1 table reads (4.0 KB) each |
| Pages of 1,000 old keys | | 7,700/s |

**200 million entries** ran only in [release 0.2.0](large-index.md#the-runs-of-release-020), on 22 cores. That cell kept 87 to 99% of its throughput at 19 to 36% more CPU per PUT.

## 1,002 processes on one machine

These are **processes, not machines**: they share 22 cores, ten of them with other programs, and their drives are directories on tmpfs. Each has
the gateway and storage roles and nine drives, and 39 also have the index and control roles. The sites are 20 ms apart.

```sh
go build -o /tmp/tristore ./cmd/tristore
GOGC=100 go run ./test/measure scale -executable /tmp/tristore -data-dir /dev/shm/scale -nodes-per-site 334 -window 12s
```

The two runs are of commits `4b5655d` and `ba282ad`, and need up to 60 GB of memory. Every gateway served the bucket 42 and 62 s after the start. The map has
1,002 groups and 1.5 MB. The main job ran at 100 PUT/s with objects at a tenth of their size, and no PUT or GET failed.
The first run read every key back, and its history had no violation. The second was stopped after the site's return, for lack of memory.

| Period | PUT p99, ms | Data node: % of a core | Sockets | MB | Control leader: % of a core | kB/s received |
| --- | --- | --- | --- | --- | --- | --- |
| Idle | | 0.3; 0.3 | 203; 239 | 38; 40 | 37; 45 | 891; 1,242 |
| Main job | 103; 87 | 0.8; 0.7 | 216; 246 | 40; 42 | 60; 53 | 965; 937 |
| The leader's site is killed | 647; 1,425 | 1.6; 1.5 | 160; 188 | 41; 43 | 54; 56 | 699; 1,196 |
| Its 334 processes restart | **1,327; 4,915** | 1.8 | 327 | 48 | | |
| Idle, after reading every key | | 0.3 | 396 | 53 | 36 | 898 |

- An idle data node receives 0.1 kB/s. Its CPU time and its sockets are about the same with 300 processes: it connects
  to control and to the nodes of the two groups that it writes to. Reads and maintenance open further
  connections, at most one per peer and traffic class, which close after 10 idle minutes.
- An idle index node takes 1.5% of a core at both sizes. Only the control leader's CPU time grows with the cluster; it is 14 to 16% with 300 processes.
- The outage is in the map after 7.1 and 6.9 s, in one version. The return takes 24 and 38 s. Neither marks a live node down.
- **The start and the return saturate the 22 cores** with TLS handshakes, so their times say little about separate machines.
  [The journal](connection-storms.md) describes what limits those bursts.

## Two hours of churn

```sh
RATE=250 scripts/soak ./tristore /dev/shm/soak
```

A development cluster with default settings ran on three cores and 35 GB of tmpfs, at commit `eaf4f5f`. It served 4.1 million small requests, a quarter of them
deletions. None was refused, none failed unless a simulated phone abandoned it, and the histories had no violation. These are the totals of its 12 nodes:

| Minute | RSS, MiB | Threads | Descriptors | WALs, MiB | Index and control tables, MiB | Logs, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 3,201 | 113 | 1,285 | 509 | 57 | 23 |
| 30 | 5,760 | 114 | 1,591 | 1,442 | 171 | 70 |
| 60 | 5,515 | 116 | 1,661 | 1,550 | 326 | 141 |
| 90 | 6,422 | 118 | 1,711 | 1,661 | 498 | 116 |
| 119 | 7,101 | 118 | 1,857 | 1,738 | 919 | 152 |

- Threads, goroutines and [rotated](../docs/configuration.md) logs level off. So does the largest process, at 824 to 894 MiB from minute 18 on, with a `memory_limit` of 1 GiB.
- **Total memory, descriptors and WALs still grow.** In the profiled index node, the heap grows with the block cache, which can take an eighth of `memory_limit`.
- Each store reuses six WALs. Those of the index reach their full size within 30 minutes; those of control had not reached it.

The run is shorter than `repack_age` and `quarantine_period`. The bounds are `memory_limit`, six memtables of WALs for each store, and open tables up to a quarter of the process's descriptors.
With 256 MiB and periods of minutes, [memory was level from minute 10 on](soak.md#with-the-limits-in-reach), and only the tables, their descriptors and the WALs grew.

## Growth

Release 0.2.0, recorded in commit `fa46811`. `test/measure growth` runs 48 processes with 144 drives of 64 MiB, each a tmpfs of its own, in 48 groups of 12+12. It fills
them to 60%, adds nodes and then drains some, under the main job at 30 PUT/s with objects at a tenth of their size.
The deviations are those of the filesystems' used bytes per byte of capacity, once the moves have ended.

```sh
go build -o /tmp/measure ./test/measure
unshare --map-root-user --mount /tmp/measure growth -executable /tmp/tristore -data-dir /dev/shm/growth
```

| Added per site, to 16 nodes | Runs | Groups | Copied | Deviation from the mean fill | After a drain |
| --- | --- | --- | --- | --- | --- |
| 15 nodes | 3 | 93 | 3.3 to 3.4 GB in 146 to 181 s | −6.6% to +6.7% | −6.9% to +8.2% (one node; two runs) |
| 6 nodes with drives of twice the size | 3 | 66 | 2.8 GB in 112 to 124 s | −6.6% to +6.8% | −4.9% to +5.4% (one node per site; one run) |

The command drains one node per site. Draining one large node in one site alone ended at **+11.1% and +11.2%**:
every site stores the same bytes, and that site was then 5% fuller than the cluster. The machine had other
load; PUT p99 during the moves was 0.12 to 1.8 s.

No request failed, no complete extent lost a shard at any time, and the histories had no violation.
[Operations](../docs/operations.md#add-machines-or-drives) has the limits.

## Background work at 25 billion objects

The cost of repair, sealing, moves and the first measurement of an extent follows the rate of change. Control finds their work in
ranked indexes, and a node with no repair work does not poll. The cost of the passes below follows the number of stored objects.

The rates are of release 0.2.0, from one run of `go run ./test/measure collection` (recorded in commit `e0e3864`): 12 processes on one machine, tmpfs, 20 ms between
sites, and 286,000 keys, so the index was in memory. **The last column is extrapolated** to 25 billion objects in
4 million extents on 1,000 nodes.

| Pass | Period | Measured | Extrapolated duration |
| --- | --- | --- | --- |
| Compare every extent with the index | 30 days | 0.4, 8.5 and 9.6 s per GiB extent | 11 hours for each node's 4,000 extents, on one of its four workers; 9,600 index lookups/s in all |
| Search the index for references to unrecoverable extents | when one appears or gains garbage | 352,000 keys/s | 20 hours for all such extents together, and a pause of four times that, unless a new one appears or ends its quarantine |

At 40,000 PUT/s the cluster seals six extents per second, so each node measures a new one every 170 s. The sweep
for stray shard files was not timed: every 30 minutes it lists each group's rows and files, which is 2,200 rows/s
at control and 9 files/s on a drive.

## Repacking

```sh
go run ./test/measure repack -executable /tmp/tristore -data-dir /dev/shm/repack -nodes-per-site 34 -drives-per-node 4 -duration 100s
```

These are single runs of processes on one busy 32-core machine, with drives on tmpfs and 20 ms between sites (the development clusters as recorded in commit `901fe67`). Each gateway receives
3 PUT/s, and the background periods are seconds. The GETs are uncached and of at most 1 MiB, with drives limited to the speed of a hard disk.
Table entries are before and after repacking. Only the first column includes recovery points; a full 54+42 extent alone takes 1.785 bytes per byte.

| | 102 nodes, photo mix | Development cluster, photo mix | Development cluster, 10 KB |
| --- | --- | --- | --- |
| Code | 18+18; 54+42 | 6+6 | 6+6 |
| Object bytes | 4.8 GB | 523 MB | 22 MB |
| Bytes per byte | 2.648; **1.796** | 2.166; **2.007** | 4.943; **2.055** |
| Extents | 2,185; 36 | 237; 8 | 127; 8 |
| Drive reads per GET, 4 at once | 11.34; **1.22** | 5.08; **1.04** | 3.22; **1.01** |
| Their p99, ms | 89; 42 | 91; 58 | 91; 60 |
| GET/s, two per drive at once | 1,590; 5,101 | 344; 555 | 341; 1,087 |
| Drive reads per such GET, with hedges | 11.99; 1.21 | 6.21; 1.45 | 3.70; 1.04 |
| Repacked, a site down: reads per GET, 4 at once | 1.62 | 1.44 | 1.36 |
| The same, two per drive at once | 1.61 | 2.16 | 2.53 |

On the 102 nodes, object extents take 1.787 bytes per byte, the drives' own files 0.001, and recovery points 0.008. Those hold the change logs of the whole run,
so two smaller or slower runs gave 1.801 and 1.800. The latter fell to 1.790 once its logs had expired, with `checkpoint_period` at 20 s.

Moving one byte reads 2.9 bytes, writes 1.8 and sends 3.9 between nodes. It took 2 to 48 CPU seconds per GB of photos in five runs.
These are p99 in ms before / during [paced](../internal/flow/doc.go) repacking, on 12 nodes at hard-disk speed with `-rate 30 -duration 15s -client-rate 100 -window 60s -node-bandwidth 60MB`.
Semicolons separate runs, of which two at a time shared 12 cores.

| Further flags | PUT | GET | Repacker's writes, MB/s |
| --- | --- | --- | --- |
| None: 6+6 on 36 drives | 199 / 227; 207 / 203 | 71 / 103; 112 / 103 | 30 |
| `-multipart=false` | 195 / 203; 195 / 203; 199 / 199 | 69 / 73; 67 / 71; 71 / 77 | 24 to 27 |
| `-multipart=false -drives-per-node 9 -repack-width 96` | 190 / 195; 186 / 190; 190 / 199 | 58 / 73; 71 / 67; 60 / 64 | 30 to 38 |

The median GET takes 2 to 4 ms longer. GET p99 varies widely without repacking too: from 71 to 137 ms in the first setup, where the few multipart uploads
of a window cause most slow GETs, and from 67 to 81 ms in the second.

`go test ./internal/control/rewrite -run Year -v` models a year with a daily cycle around 160 PUT/s, and three days around 10,000.
With 400 nodes that each repack at most 10 MB/s, every photo is repacked within 12 hours and copied 1.02 times, and control keeps 1.2 rows per GiB.
