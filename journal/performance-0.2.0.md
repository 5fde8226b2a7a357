# Earlier figures on one machine

These are the measurements of 0.2.0 against 0.1.0 and its targets, and the first runs of flow control, on a busy machine.

This page covers one machine. [Another entry](scaling-0.3.0.md) covers separate machines.

Unless a section says otherwise, a 32-core AMD EPYC virtual machine with one virtual disk runs all 12 nodes
and the client, with default settings. Figures are the median and range of three alternating runs, at commit
`52608be` for the comparison with other stores, and `bee39df` for the rest. Other tenants share the host, so differences within the ranges mean nothing.

**These are burst figures.** With plain direct writes, the disk takes 1.8 to 3.7 GB/s for about 13 GB and then
0.5 GB/s, which allows 1,560 photo PUT/s. The runs are short in order to stay in the first regime.

## Against v0.1.0

Commit `c8f9abe`, with the commands of the sections below.

| Case | tristore | v0.1.0 |
| --- | --- | --- |
| Photo PUT/s | 6,536 (6,172–6,682) | 4,815 (4,673–5,407) |
| CPU µs per photo PUT | 1,473 (1,454–1,493) | 1,930 (1,872–2,070) |
| PUT/s of 4 KiB | 77,534 (75,243–78,190) | 70,614 (66,588–77,232) |
| GET/s of 160 KB | 35,897 (33,545–37,052) | 27,644 (24,368–27,698) |
| Main job at 3,000 PUT/s and 20 ms: PUT p99, ms | 165 (161–186) | 194 (174–256) |
| The same: GET p99, ms | 59 (59–60) | 89 (84–91) |

The other stores did not run on this machine, so the ratios below come from their own runs.

## Against other stores

All systems have three sites, one disk, the same client and no added latency. Cells are operations per second at
the system's best concurrency, in steps of 2 s after a warm-up of 1 s for PUT and 2 s for GET.

```sh
scripts/benchmark-single-machine --tristore ./tristore --repeats 3 --seconds 2 --preload-seconds 3 \
  --disk-budget 16 --system 'tristore=./tristore dev --data-dir {directory} --json'
```

| Case | tristore | v0.1.0 | SeaweedFS | Ceph | MinIO | Garage | Roofline |
| --- | --- | --- | --- | --- | --- | --- | --- |
| PUT, photo mix | 5,529 (5,522–5,552) | 4,831 (4,658–6,085) | 2,621 (1,639–3,230) | 925 (691–947) | 393 (374–513) | 146 (120–148) | 5,956 (5,544–6,397) |
| CPU µs per photo PUT | 1,699 (1,571–1,724) | 1,855 (1,825–1,924) | 9,604 (8,479–14,912) | 18,489 (18,173–21,691) | 22,546 (17,971–26,277) | 19,793 (18,378–25,833) | 850 |
| PUT 4 KiB | 69,964 (68,755–78,658) | 70,088 (65,124–77,266) | 7,006 (6,907–7,184) | 921 (761–1,097) | 468 (453–495) | 169 (167–172) |  |
| PUT 160 KB, one at a time | 229 (210–276) | 214 (203–277) | 114 (100–145) | 81 (77–89) | 141 (113–143) | 20 (18–21) |  |
| GET 4 KiB | 148,624 (146,150–151,404) | 100,364 (91,758–145,190) | 29,873 (27,846–33,749) | 8,311 (4,769–8,976) | 6,191 (6,017–6,237) | 5,633 (4,708–5,792) |  |
| GET 160 KB | 34,625 (31,460–35,381) | 23,091 (22,880–28,355) | 17,501 (16,520–18,702) | 6,603 (5,499–7,396) | 4,977 (4,974–4,995) | 3,694 (3,446–3,801) | 107,000 |
| GET 160 KB, 200 objects | 69,626 (52,349–69,978) | 48,328 (38,971–53,690) | 16,374 (15,478–17,900) | 6,305 (5,461–7,642) | 4,770 (4,746–4,961) | 3,564 (3,506–3,808) |  |
| HEAD | 206,660 (197,094–212,452) | 143,194 (122,178–155,001) | 53,642 (53,098–61,153) | 22,967 (18,328–23,975) | 15,700 (15,297–15,864) | 76,220 (75,455–83,051) |  |
| DELETE | 57,379 (40,624–64,063) | 47,889 (37,678–51,558) | 14,202 (11,565–15,058) | 1,073 (928–1,307) | 1,258 (1,219–1,352) | 579 (470–624) |  |
| LIST of 1,000 keys | 8,693 (5,477–9,048) | 8,238 (5,801–8,489) | 81 (79–97) | 485 (458–631) | 18 (18–22) | 446 (342–470) |  |
| PUT 4 MiB | 249 (182–267) | 166 (153–171) | 220 (217–234) | 151 (136–156) | 128 (122–146) | 38 (29–39) | 227 (211–244) |
| GET 4 MiB | 1,774 (1,643–1,885) | 1,244 (1,211–1,284) | 1,703 (1,572–1,795) | 809 (758–833) | 1,401 (1,401–1,474) | 742 (741–820) | 4,100 |
| PUT 1 GiB | 0.90 (0.81–1.05) | 0.75 (0.68–0.83) | 0.79 (0.77–0.86) | 0.50 (0.45–0.54) | 0.64 (0.61–0.64) | 0.13 (0.12–0.14) | 0.89 (0.83–0.95) |
| GET 1 GiB | 6.53 (6.18–7.01) | 5.13 (4.61–5.28) | 6.73 (6.25–6.81) | not measurable | 6.26 (5.90–6.76) | 2.31 (2.26–2.43) | 16 |
| Disk bytes per byte, photo mix | 2.04 | 2.49 (2.44–2.53) | 3.01 | 3.33 (3.02–3.52) | 2.75 (2.57–2.79) | 3.23 (3.14–3.23) | 2.0 |
| Peak RSS of one process, photo PUT, MiB | 312 (288–315) | 345 (330–373) | 5,586 (4,067–5,845) | 317 (313–339) | 552 (532–583) | 101 (92–144) |  |

No request failed, except Ceph's GET 1 GiB. The PUT rooflines are half the rate of 36 plain `O_DIRECT` appenders that sync every
700 KiB, run for 1 s before each tristore run: 1,774 to 2,047 MB/s. Before the SeaweedFS runs they reached 2,207 to 3,736 MB/s, so
these rooflines may be low. The others are estimates: 850 µs per PUT, and 300 µs per 160 KB read on 32 cores.

| Case | Target | Result, by medians |
| --- | --- | --- |
| PUT, photo mix | 10x the fastest store that syncs, and 3x SeaweedFS | **Missed**: 6.0x Ceph, 2.1x SeaweedFS |
| CPU per photo PUT | 1/8 of the lowest store, and at most 1,700 µs | **Missed**: 1/5.7 of SeaweedFS (1/10.9 of Ceph); within 1,700 µs in two runs |
| PUT 4 KiB | 5x the fastest store | Met: 10x SeaweedFS |
| LIST | 5x | Met: 18x Ceph |
| GET 4 KiB | 2x | Met: 5.0x SeaweedFS |
| GET 160 KB | 2x | **Missed**: 1.98x SeaweedFS; 4.3x if the objects fit the record cache |
| HEAD | 2x | Met: 2.7x Garage |
| DELETE | 2x | Met: 4.0x SeaweedFS |
| PUT, one at a time | 2x | **Missed**: 1.6x MinIO, 2.0x SeaweedFS |
| PUT 4 MiB | 2x, or 80% of the roofline | Met by the roofline in two runs: 118%, 75%, 118%; 1.1x SeaweedFS |
| PUT 1 GiB | likewise | Met by the roofline: 118%, 85%, 109%; 1.1x SeaweedFS |
| GET 4 MiB | likewise | **Missed**: 43% of the roofline, 1.04x SeaweedFS |
| GET 1 GiB | likewise | **Missed**: 41% of the roofline, 0.97x SeaweedFS |
| Disk bytes per byte | at most 2.1 | Met: 2.04 after 14 s idle. An open shard file holds up to 8 MiB of preallocated space. |
| Memory | at most 1 GiB per node | Met: 851 to 854 MiB after PUT 4 KiB, GET 160 KB, DELETE and LIST in turn |

The memory figure is from a repeat of those cases at `bee39df` on a busier host. It gave lower rates: PUT 4 KiB 56,866 (42,900–82,981),
GET 160 KB 26,472 (20,933–34,314), DELETE 58,224 (36,470–64,755) and LIST 5,275 (5,090–7,060).

| Store | Configuration | `--max-put-concurrency` | Notes |
| --- | --- | --- | --- |
| SeaweedFS 4.18 | 3 copies | 2,048 | **It does not sync.** |
| Ceph 16.2.15 | 12 OSDs, 6+6 | 512 | Its empty ETag for a multipart upload fails the client's check in GET 1 GiB. |
| MinIO 2025-01-20 | 12 drives, EC:6 | 64 | |
| Garage 2.2.0 | 3 copies, with syncs | 64 | |

- SeaweedFS, Ceph's photo PUT and Garage's HEAD alternated with tristore. The other cells of Ceph, MinIO and Garage are from
  another machine of the same type. These stores ran with `--disk-budget 70`.
- A preload ends after 3 s, so slower stores read, list and delete fewer objects: MinIO listed about 1,600 keys, and tristore about 49,000.
- GETs come from a warm page cache, and most objects of GET 4 KiB fit tristore's record cache.
- tristore's loopback sockets use Reno. The other servers keep the host's BBR. The difference is about 4% for tristore.

### What limits the missed cases

| Case | Limit |
| --- | --- |
| Photo PUT | The disk: tristore writes 87 to 100% of the appenders' rate and uses about 9 of 32 cores. Ten times Ceph needs 3.0 GB/s. |
| CPU per photo PUT | No single step: MD5 17%, drives 15%, AES-GCM 14%, copies between nodes 12%, node sockets 11%, Go's monitor thread 9%, HTTP 8%, scheduler 5%, index 4.5%, encoding 4%. The roofline assumes a SIMD MD5, which was [slower](md5.md). |
| PUT, one at a time | Two rounds of syncs in sequence on one disk: 12 shards, then the index logs. In two runs on 22 cores, p50 was 4.7 and 5.2 ms on the disk, and 2.6 and 2.7 ms on tmpfs. The remainder was not profiled. |
| GET 160 KB | CPU, 682 µs per GET. The hop from the drive's node to the gateway is 42% of the machine's busy time: AES-GCM 16%, sockets 15%, copies 11%. |
| GET 4 MiB and 1 GiB | CPU. That hop is 50%, so twice the rate would need all of it to be free. |

The profiles are from `bd0d7e1` (PUT) and `e0cb4f1` (GET). The journal has the gain of each change, for [PUTs](single-machine-roofline.md) and for [reads](read-path.md).

## The main job on one machine

The objective is that 99% of PUTs of at most 1 MiB finish within 250 ms, and GET p99 is at most 150 ms. Each rate
runs on a new cluster. Latencies are in ms, and no request failed except under overload.

```sh
tristore dev --data-dir DIR --site-rtt 20ms --range-write-limit 4000 --json > target.json &
GOMAXPROCS=8 tristore bench --target target.json --warm-up 2s --rate 3000:3s
```

| Round trip, ms | Offered PUT/s | PUT p50 | PUT p99 | GET p99 | Server cores | Objective met |
| --- | --- | --- | --- | --- | --- | --- |
| 20 | 2,000 | 95 (95–219) | 133 (133–339) | 58 (57–123) | 7.1 | 2 of 3 |
| 20 | 3,000 | 141 (109–1,359) | 206 (169–3,506) | 62 (60–942) | 8.6 | 2 of 3 |
| 20 | 4,000 | 186 (174–1,982) | 331 (315–3,375) | 109 (93–2,392) | 11.3 | 0 of 3 |
| 20 | 5,000 | 1,228 (202–1,261) | 2,129 (581–2,588) | 827 (251–991) | 13.8 | 0 of 3 |
| 2 | 4,000 | 109 (78–194) | 323 (215–495) | 48 (38–149) | 11.4 | 1 of 3 |
| 70 | 2,000 | 247 (243–256) | 290 (290–307) | 161 (161–165) | 7.6 | 0 of 3 |
| 20, v0.1.0 | 2,000 | 119 (95–174) | 206 (153–364) | 93 (82–103) | 9.6 | 2 of 3 |
| 20, v0.1.0 | 3,000 | 137 (107–1,785) | 247 (178–3,178) | 91 (82–1,556) | 10.0 | 2 of 3 |
| 20, v0.1.0 | 4,000 | 421 (260–1,130) | 942 (745–1,753) | 430 (153–811) | 13.8 | 0 of 3 |

With 20 ms between sites, the objective holds up to 3,000 PUT/s in two of three runs. In the other run the virtual CPUs waited
655 s for the host, against 128 and 4 s, and no rate met it. That run is the upper end of nearly every range at 20 ms.
At 70 ms the objective is out of reach: a PUT from a site without the range's leader takes three round trips.

### Slow drives, background work and slow links

Steps last 4 to 8 s, with 20 ms between sites. [`PUT /faults`](../docs/configuration.md) slows drives (`seek_time_ms`, `bytes_per_second`).

| Condition | Offered PUT/s | PUT p50 | PUT p99 | GET p99 | Server cores | Objective met |
| --- | --- | --- | --- | --- | --- | --- |
| One drive takes 500 ms per read or sync | 2,000 | 97 (95–99) | 141 (137–141) | 59 (57–59) | 7.3 | 3 of 3 |
| Scrubbing and compaction | 2,000 | 111 (107–115) | 169 (165–190) | 60 | 9.7 | 3 of 3 |
| Each node sends at most 100 MB/s | 1,200 | 121 (121–123) | 210 (186–219) | 123 (84–125) | 5.8 | 3 of 3 |
| Hard-disk speed: 10 ms, 150 MB/s | 600 | 153 (137–178) | 256 (215–307) | 101 (87–113) | 4.7 | 1 of 3 |
| The same, and one drive at 300 ms, 5 MB/s | 600 | 206 (153–256) | 364 (247–421) | 133 (93–145) | 4.5 | 1 of 3 |

- **Background work** follows the deletion of half of 12,000 objects, with `--set` for `scrub_period=4s`, `extent_max_age=2s`,
  `epoch_interval=1s` and `collection_interval=1s`. During the load, the cluster scrubbed 1.7 to 1.9 GB and rewrote 0.4 to 0.5 GB.
- **Slow links** use `--node-bandwidth 100MB`. A gateway [paces large objects](bulk-pacing.md) while it writes small ones.
  That has a cost: without a bandwidth limit, one upload of 1 GiB takes 1.3 s (1.3–1.6) alone, and 1.9 s (1.8–2.1) beside 100 small PUT/s on its gateway.
- **Hard-disk speed misses the objective** in two of three runs. With 36 nodes and 6+6, 1,000 PUT/s meet it in all three, and [wider codes](code-width.md) are slower.

### A killed leader

At 3,000 PUT/s, the leader of the busy range gets SIGKILL during six steps of 1 s. The client uses the other 11 gateways.

| Version | Highest PUT p99 of a step, ms | Steps with PUT p99 over 250 ms | Failed requests |
| --- | --- | --- | --- |
| tristore | 1,490 (1,196–3,702) | 3 (2–6) | 0 |
| v0.1.0 | 2,785 (1,949–4,390) | 5 (5–6) | 0 |

### Overload

[`test/overload`](../internal/flow/doc.go) offers the main job at twice the peak of one resource for 60 s, on tmpfs, with uniform reads and 20 ms between
sites. Each cell has two runs on a busy machine, whose other load changed the capacity of the gateway's core. Every GET succeeded, and no request failed other than with `SlowDown`.

| Limit | Goodput, % of the peak | PUT/s at the peak | PUT/s | PUT p99, ms | Slowest success, s | Peak RSS of a node, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| One core for the gateway | 106, 123 | 1,114, 539 | 658, 762 | 1,294, 1,655 | 3.6, 2.6 | 842, 822 |
| A link of 60 MB/s | 103, 98 | 206, 172 | 176, 185 | 1,130, 1,130 | 2.0, 4.3 | 507, 500 |
| 12 drives of 10 MB/s | 98, 99 | 307, 263 | 231, 223 | 1,327, 1,425 | 3.0, **6.4** | 355, 364 |
| One range of 1,000 writes/s | 100, 99 | 1,000 | 971, 962 | 150, 248 | 2.3, 2.5 | 112, 112 |

Goodput counts uploaded bytes for the link, PUTs and DELETEs for the range, and otherwise bytes in both directions. Reads double too and are served first, so
PUT/s can fall. The p99 is that of PUTs up to 1 MiB, after the first 5 s. The request that took 6.4 s was a large upload.

At 6,000 PUT/s of increasing keys through 18 gateways, with a `range_write_limit` of 4,000, 3,843 PUT/s succeeded, with a p99 of 199 ms after the first 5 s, and
the range did not split (one run of 25 s, objects of 1 KiB).

## Phones

CPU of one development node per PUT of 160 KB through its gateway, at 400 PUT/s: medians of three runs on a busy 32-core AMD EPYC virtual machine.

| Connection | CPU |
| --- | --- |
| Persistent HTTPS | 2.4 ms |
| New, 200 KB/s, ECDSA P-256 certificate | 3.1 ms |
| New, 200 KB/s, resumed session | 3.0 ms |
| New, 200 KB/s, RSA 2048 certificate | 3.9 ms |

Use an ECDSA certificate. A TLS 1.3 session resumes on every gateway that has the same private key.

```sh
tristore bench --target target.json --endpoint "$gateway" --pid "$gateway_pid" --workload put --size 160KB --rate 400 --duration 2s \
  --phones --phone-bandwidth 200KB --phone-form-share 0 --phone-stall-share 0 --phone-disconnect-share 0
```

## A hot prefix

PUTs of 1 KiB step from 1,000 to 40,000 per second on one range, with 20 ms between sites and
`--range-write-limit 4000`. The date changes 6 s later. Cells are PUT p99 in ms.

```sh
GOMAXPROCS=8 tristore bench --target target.json --workload put --size 1KiB --timeout 5s --date-change 7s \
  --rate 1000:1s,40000:2s,40000:4s,40000:2s,40000:2s
```

| Case | First 2 s after the step | Then | First 2 s after the date change | Then |
| --- | --- | --- | --- | --- |
| Pre-split | 811 (647–974) | 149 (141–153) | 161 (153–169) | 153 (145–161) |
| `disable_presplit` | 909 (663–909) | 169 (145–239) | 438 (413–438) | 157 (149–198) |
| Increasing keys, no limit | 438 (413–532) | 133 (133–145) | not run | not run |
| Pre-split, v0.1.0 | 843 (696–942) | 215 (145–364) | 219 (137–307) | 239 (133–372) |

The targets are met in every run: no request failed, the objective holds again within 2 s of each step, and
with pre-splitting it holds through the date change. Increasing keys (`--key-shape increasing`) ran for 4 s.

## Site outage during a rebuild

36 processes on one 32-core machine hold 9,000 drive directories on tmpfs, with data in every placement
group and 20 ms between sites. 150 random drives of two sites are deleted, and the third site is stopped.
Objects are scaled down, to 10% of the photo mix for 18+18 and 2% for 6+6. Other jobs loaded the machine,
so latencies are indicative only.

```sh
go build -o /tmp/tristore ./cmd/tristore
go run ./test/rebuild -executable /tmp/tristore -data-dir /dev/shm/rebuild -timing deferred
```

| | 18+18 (four runs) | 6+6 (two runs) |
| --- | --- | --- |
| Objects unreadable during the outage | 0 of 29,411 to 65,960 | 3 of 108,985; 42 of 102,695 |
| Objects unreadable after the site returns | | 0 (checked in the second run) |
| Inter-site bytes per byte rebuilt | 0.91–1.00 | 1.00 (second run) |
| p99 with repair / without, PUT | 1.06, 1.47 (two runs) | 0.88 (second run) |
| p99 with repair / without, GET | 1.08, 1.52 (two runs) | 0.95 (second run) |

**On drives slowed to hard-disk speed, the target of 1.5 for that ratio is missed**: it is 1.1 and 1.7 for PUT,
and 1.5 and 1.6 for GET (two runs of 15 s, 117 drives, 6 deleted, 50 PUT/s of the full mix; the 1.1 had a slow
baseline). Without clients, on 39 drives ten times slower than that, repair reaches 78 to 79% of the drives'
limit (three runs). The [journal](repair.md) has the flags.
