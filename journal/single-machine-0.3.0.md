# Figures of release 0.3.0 on one machine

These figures are from release 0.3.0, unless they name another. [Performance](../docs/performance.md) has the current ones.

Unless a section says otherwise, an otherwise idle 32-core AMD EPYC virtual machine with one virtual disk runs all 12 nodes and the client, with
default settings. Figures are the median and range of three runs. Other tenants share the host, so differences within the ranges mean nothing.

**These are burst figures.** With plain direct writes, the disk takes 1.8 to 3.7 GB/s for about 13 GB and then
0.5 GB/s, which allows 1,560 photo PUT/s. The runs are short in order to stay in the first regime.

## Throughput, against other stores

All systems ran in turn on one machine, with three sites, the same client and no added latency. tristore is commit `45f8fd5`. Entries are successful
operations per second at the system's best concurrency, **in two runs; the host was busy during the second**. Steps last 1 s, or 2 s for the photo mix.

```sh
scripts/benchmark-single-machine --tristore ./tristore --repeats 2 --seconds 1 --preload-seconds 2 \
  --disk-budget 16 --system 'tristore=./tristore dev --data-dir {directory} --json'
# The photo cases: --seconds 2. LIST: --preload-seconds 7.
```

| Case | tristore | SeaweedFS | Ceph | MinIO | Garage |
| --- | --- | --- | --- | --- | --- |
| PUT, photo mix | 5,756; 4,285 | 2,865; 2,827 | 863; 837 | 472; 418 | 176; 147 |
| PUT 4 KiB | 57,874; 64,547 | 5,635; 7,458 | 1,151; 677 | 465; 483 | 172; 178 |
| PUT 160 KB, one at a time | 189; 213 | 94; 115 | 93; 85 | 132; 136 | 24; 17 |
| GET 4 KiB | 117,840; 110,986 | 34,692; 33,932 | 10,161; 6,720 | 6,124; 5,397 | 5,947; 6,041 |
| GET 160 KB | 32,746; 27,374 | 21,148; 19,747 | 8,042; 8,075 | 5,129; 4,828 | 3,952; 3,781 |
| GET 160 KB, 200 objects | 58,626; 44,484 | 17,817; 10,073 | 7,929; 3,616 | 4,946; 4,721 | 3,903; 3,353 |
| HEAD | 193,501; 92,946 | 61,627; 32,863 | 25,264; 20,151 | 14,287; 12,717 | 74,856; 66,427 |
| DELETE | 47,657; 28,004 | 14,703; 9,404 | 1,229; 1,015 | 1,400; 1,300 | 682; 463 |
| LIST of 1,000 keys | 6,754; 5,543 | 111; 107 | 486; 458 | 19; 19 | 322; 284 |
| PUT 4 MiB | 255; 200 | 201; 149 | 163; 104 | 127; 126 | 38; 32 |
| GET 4 MiB | 1,802; 1,511 | 1,949; 1,480 | 823; 578 | 1,626; 1,367 | 741; 754 |
| PUT 1 GiB | 0.94; 0.90 | 0.56; 0.61 | 0.24; 0.39 | 0.74; 0.32 | 0.09; 0.09 |
| GET 1 GiB | 7.16; 6.54 | 7.32; 6.06 | failed | 7.47; 6.62 | 2.22; 2.16 |
| Server CPU per photo PUT, µs | 1,536; 1,790 | 9,185; 8,808 | 18,743; 19,461 | 18,347; 20,498 | 13,940; 17,362 |
| Disk bytes per byte, photo mix | 2.04; 2.04 | 3.01; 3.01 | 3.35; 3.37 | 2.72; 2.35 | 3.21; 3.24 |
| Peak RSS of one process in any case, MiB | 844; 850 | 6,569; 9,364 | 1,588; 1,543 | 2,163; 2,164 | 764; 682 |

The disk limits tristore's photo and large PUTs, two rounds of syncs limit a lone PUT, and CPU limits GETs.
The [journal](performance-0.3.0.md) has the other S3 operations.
[`test/measure operations`](operation-throughput.md) measures copies, multipart uploads, and the other operations that `tristore bench` does not send.

| Store | Configuration | `--max-put-concurrency` | Failed requests |
| --- | --- | --- | --- |
| tristore | 36 drives, 6+6 | 8,192 | Photo PUTs [overload](../docs/flow-control.md) the disk: 3 and 2 did not succeed at 2,048 connections, and 2,286 and 7,633 at 4,096. |
| SeaweedFS 4.18 | 3 copies. **It does not sync.** | 2,048 | In the case GET 4 KiB, 134 and 7 responses before the measured steps failed the client's check. |
| Ceph 16.2.15 | 12 OSDs, 6+6 | 512 | Its empty ETag for a multipart upload fails the client's check in GET 1 GiB. |
| MinIO 2025-01-20 | 12 drives, EC:6 | 64 | None |
| Garage 2.2.0 | 3 copies, with syncs | 64 | None |

- The other stores ran with `--disk-budget 70`. Their space was measured 2 s after the last PUT, and tristore's after 14 s, when it has released its preallocated space.
- A preload has a time limit, so slower stores read, list and delete fewer objects: MinIO listed about 3,300 keys, and tristore about 100,000.
- GETs come from a warm page cache, and most objects of GET 4 KiB fit tristore's record cache.

## PUTs, against release 0.2.0

Three alternating runs of 2 s on 12 cores, at `38060bc`, while other programs used the remaining cores.

```sh
tristore bench --target target.json --workload put --size photo --concurrency 4096 --warm-up 1s --duration 2s --timeout 60s
```

| Case | Connections | PUT/s | PUT/s of 0.2.0 |
| --- | --- | --- | --- |
| 160 KB | 1 | 223 (206–227) | 196 (194–229) |
| Photo mix | 64 | 2,035 (2,034–2,131) | 1,782 (1,777–2,032) |
| Photo mix | 2,048 | **5,451** (4,959–5,753) | 6,088 (5,486–6,094) |
| Photo mix | 4,096 | 5,660 (5,451–6,009) | 5,594 (5,503–6,115) |

One run with 4,096 connections had 647 refusals, and no other request failed. From 2,048 connections on, both releases saturate the disk. A step lasts until its
last upload ends, and 0.3.0 makes large uploads wait for small ones, which adds up to 0.3 s. On 32 idle cores a lone PUT was slower than in 0.2.0: 226 (206–245) against 258 (250–275) per second.

## Phones

One gateway with the default `memory_limit` of 1 GiB serves 2,000 uploads and 2,000 downloads by [phones](../internal/bench/doc.go), with a mean of about 80 KB/s,
beside fast clients that run the main job at 200 PUT/s. Runs last 20 s, on tmpfs, with 20 ms between sites, on a build just before `59a834d`.

```sh
DURATION=20s scripts/bench-phones ./tristore /dev/shm/phones --size 3MB --phone-stall 3s
```

| Phones' objects | Fast PUT p99, ms | Fast GET p99, ms | Gateway's cores | Its peak RSS, MiB | Failed or refused requests |
| --- | --- | --- | --- | --- | --- |
| Photo mix | 145 (145–165) | 68 (65–95) | 2.6 | 866 (863–896) | 0 |
| 3 MB | 128 (125–130) | 52 (47–57) | 2.2 | 840 (829–854) | 0 |

Nine in ten transfers of 3 MB are still in progress when a run ends.

The next table has the CPU time of the gateway's node, which has all roles, per PUT of 160 KB at 400 PUT/s.

```sh
tristore bench --target target.json --endpoint "$gateway" --pid "$gateway_pid" --workload put --size 160KB --rate 400 --duration 2s \
  --phones --phone-bandwidth 200KB --phone-form-share 0 --phone-stall-share 0 --phone-disconnect-share 0
```

| Connection | CPU, ms |
| --- | --- |
| Persistent HTTPS | 2.2 (2.1–2.4) |
| New, 200 KB/s, with a TLS handshake and an ECDSA P-256 certificate | 3.4 (3.3–3.5) |

Use an ECDSA certificate: RSA 2048 [costs more](slow-clients.md). A TLS 1.3 session resumes on every gateway that has the same private key.

## Overload

[`test/measure overload`](../internal/flow/doc.go) offers the main job at twice the peak of one resource for 60 s, on tmpfs, with uniform reads and 20 ms between
sites. The four cases ran side by side, at `9c98182`. Every GET succeeded, and no request failed other than with `SlowDown`.

| Limit | Goodput, % of the peak | PUT/s at the peak | PUT/s | PUT p99, ms | GET p99, ms | Slowest request, s | Highest RSS, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One core for the gateway | 100 (98–109) | 1,131 | 640 | 2,195 | 663 | 4.4 (3.2–**6.0**) | 849 |
| A link of 60 MB/s | 102 (101–104) | 178 | 174 | 1,916 | 1,425 | 4.4 (3.5–4.7) | 559 |
| 12 drives of 10 MB/s | 108 (100–114) | 298 | 189 | 1,523 | 1,097 | 4.2 (4.2–**5.7**) | 390 |
| One range of 1,000 writes/s | 100 | 1,000 | 970 | 372 | 59 | 1.3 (1.3–1.8) | 121 |

Goodput counts uploaded bytes for the link, PUTs and DELETEs for the range, and otherwise bytes in both directions. Reads double too and are served first, so
PUT/s can fall. The p99 is that of objects up to 1 MiB. The requests over 5 s were larger uploads, and the command failed in those two runs.
At `8a14498`, a video from the onset of the overload took 5.3 and 6.0 s in two of seven runs of 30 or 40 s with limited links or drives. Their goodput was 91 to 108%.

## A hot prefix

PUTs of 1 KiB step from 1,000 to 40,000 per second on one range, with 20 ms between sites and `--range-write-limit 4000`, on tmpfs, at `8717330`.
The date changes 6 s later. No request failed.

```sh
GOMAXPROCS=8 tristore bench --target target.json --workload put --size 1KiB --timeout 5s --date-change 7s \
  --rate 1000:1s,40000:2s,40000:4s,40000:2s
```

| PUT p99, ms | 0.3.0 | 0.2.0, alternated with it |
| --- | --- | --- |
| First 2 s after the step | 647 (598–827) | 680 (614–942) |
| Next 4 s | 145 (145–150) | 133 (130–145) |
| First 2 s after the date change | 174 (166–174) | 141 (137–174) |

A split cannot divide strictly increasing keys. Of 6,000 such PUT/s through 18 gateways, 3,871 (3,841–3,874) succeed, with a p99 of 162 ms from the
fourth second on. At the onset, 131 (120–289) requests are refused after their shards were written, and after more than 1 s.

```sh
go run ./test/measure overload -executable ./tristore -data-dir DIR -resource range -range-write-limit 4000 -load-factor 1.5 -nodes-per-site 6 -duration 6s
```

## Slow drives, background work and slow links

These figures are of release 0.2.0, at `bee39df`, and have not been measured again. Latencies are in ms.
Steps last 4 to 8 s, with 20 ms between sites. [`PUT /faults`](../docs/configuration.md#fault-injection) slows drives (`seek_time_ms`, `bytes_per_second`).

| Condition | Offered PUT/s | PUT p50 | PUT p99 | GET p99 | Server cores | Objective met |
| --- | --- | --- | --- | --- | --- | --- |
| One drive takes 500 ms per read or sync | 2,000 | 97 (95–99) | 141 (137–141) | 59 (57–59) | 7.3 | 3 of 3 |
| Scrubbing and compaction | 2,000 | 111 (107–115) | 169 (165–190) | 60 | 9.7 | 3 of 3 |
| Each node sends at most 100 MB/s | 1,200 | 121 (121–123) | 210 (186–219) | 123 (84–125) | 5.8 | 3 of 3 |
| Hard-disk speed: 10 ms, 150 MB/s | 600 | 153 (137–178) | 256 (215–307) | 101 (87–113) | 4.7 | 1 of 3 |
| The same, and one drive at 300 ms, 5 MB/s | 600 | 206 (153–256) | 364 (247–421) | 133 (93–145) | 4.5 | 1 of 3 |

- **Background work** follows the deletion of half of 12,000 objects, with `--set` for `scrub_period=4s`, `extent_max_age=2s`,
  `epoch_interval=1s` and `collection_interval=1s`. During the load, the cluster scrubbed 1.7 to 1.9 GB and rewrote 0.4 to 0.5 GB.
- **Slow links** use `--node-bandwidth 100MB`.
  That has a cost: without a bandwidth limit, one upload of 1 GiB takes 1.3 s (1.3–1.6) alone, and 1.9 s (1.8–2.1) beside 100 small PUT/s on its gateway.
- **Hard-disk speed misses the objective** in two of three runs. With 36 nodes and 6+6, 1,000 PUT/s meet it in all three, and [wider codes](code-width.md) are slower.
