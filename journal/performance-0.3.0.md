# Release 0.3.0 against 0.2.0 on one machine

Commits `45f8fd5` and `403234c` ran on one 32-core AMD EPYC virtual machine, with the client of `45f8fd5`.
[The published figures](#the-published-figures) have the method, and the other stores of the same run. 0.2.0 ran first in repeats 1 and 3, and second in repeat 2.

Two things went wrong:

- I estimated 430 s for the four other stores, and they took 710 s. The time limit of the run therefore ended the third repeat during the throughput cases
  of 0.2.0. Its third figures in the first table have no counterpart.
- The virtual CPUs waited 71, 1,077 and 555 s for the host during the three repeats. Only the first is quiet, and the two versions may not have shared the waits equally.

## Throughput

| Case | 0.2.0, operations/s | 0.3.0 | 0.2.0, server CPU in µs | 0.3.0 | Connections of 0.3.0 |
| --- | --- | --- | --- | --- | --- |
| PUT, photo mix | 6,666; 5,672; 4,284 | 5,756; 4,285 | 1,556; 1,544; 2,039 | 1,536; 1,790 | 4,096; 2,048 |
| PUT 4 KiB | 62,298; 61,918; 69,976 | 57,874; 64,547 | 247; 237; 215 | 282; 256 | 8,192; 8,192 |
| PUT 160 KB, one at a time | 215; 247; 253 | 189; 213 | 16,435; 14,211; 14,016 | 14,921; 13,991 | 1; 1 |
| GET 4 KiB | 127,788; 115,340; 128,942 | 117,840; 110,986 | 157; 167; 144 | 166; 179 | 2,048; 2,048 |
| GET 160 KB | 27,986; 29,748; 33,395 | 32,746; 27,374 | 819; 717; 677 | 712; 727 | 2,048; 2,048 |
| GET 160 KB, 200 objects | 60,483; 29,361; 68,838 | 58,626; 44,484 | 261; 334; 239 | 281; 304 | 512; 512 |
| HEAD | 133,807; 72,589; 211,360 | 193,501; 92,946 | 120; 134; 79 | 89; 123 | 2,048; 2,048 |
| DELETE | 59,323; 24,270; 69,372 | 47,657; 28,004 | 295; 419; 250 | 392; 415 | 512; 512 |
| LIST of 1,000 keys | 6,040; 4,863; 7,833 | 6,754; 5,543 | 3,023; 2,450; 1,718 | 1,914; 2,409 | 64; 64 |
| PUT 4 MiB | 207; 192; 245 | 255; 200 | 45,877; 42,598; 35,898 | 37,432; 38,405 | 64; 64 |
| GET 4 MiB | 1,585; 1,416 | 1,802; 1,511 | 15,286; 14,733 | 13,814; 14,601 | 64; 64 |
| PUT 1 GiB | 0.89; 0.75 | 0.94; 0.90 | 8,933,333; 9,973,333 | 8,013,333; 7,850,000 | 3; 3 |
| GET 1 GiB | 5.52; 6.02 | 7.16; 6.54 | 4,036,875; 3,566,250 | 3,203,750; 3,270,625 | 16; 16 |

| Photo PUT/s by connections | 0.2.0 | 0.3.0 | Unsuccessful requests of 0.3.0; 0.2.0 had none |
| --- | --- | --- | --- |
| 64 | 2,187; 980; 1,306 | 1,803; 1,699 | 0; 0 |
| 512 | 4,765; 3,382; 3,175 | 4,500; 3,535 | 0; 0 |
| 2,048 | 6,547; 4,113; 3,953 | 4,650; 4,285 | 3; 2 |
| 4,096 | 6,666; 5,672; 4,284 | 5,756; 3,216 | 2,286; 7,633 |

**Photo PUTs are 14 and 24% slower, and a lone PUT 12 and 14%**, which agrees with the [earlier runs](photo-put-regression.md). GET 4 KiB is 8 and 4% slower.
HEAD, LIST and the objects of 4 MiB and 1 GiB are faster in both pairs, but the third run of 0.2.0 exceeds both runs of 0.3.0 in HEAD and LIST.
Both versions store 2.04 bytes per byte, and peak at 844 to 890 MiB per process.

## The main job, with 20 ms between sites

| PUT/s | Version | PUT p50, ms | PUT p99 | GET p99 | Server cores | Unsuccessful requests | Objective met |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 0.2.0 | 108; 137; 97 | 186; 215; 137 | 63; 75; 59 | 9.1; 8.6; 6.9 | 0; 0; 0 | 3 of 3 |
| 2,000 | 0.3.0 | 126; 133; 128 | 199; 203; 195 | 59; 61; 61 | 6.3; 6.6; 6.0 | 0; 0; 0 | 3 of 3 |
| 3,000 | 0.2.0 | 133; 190; 166 | 274; 274; 299 | 65; 77; 79 | 10.3; 10.0; 9.8 | 0; 0; 0 | 0 of 3 |
| 3,000 | 0.3.0 | 130; 166; 141 | 203; 266; 215 | 64; 73; 64 | 8.1; 9.5; 7.9 | 0; 2; 0 | 2 of 3 |
| 4,000 | 0.2.0 | 170; 252; 614 | 2,654; 4,162; 3,506 | 479; 1,622; 1,040 | 14.4; 13.3; 13.6 | 30; 1,051; 1,088 | 0 of 3 |
| 4,000 | 0.3.0 | 479; 8,061; 223 | 1,589; 9,306; 9,830 | 215; 762; 2,130 | 11.3; 16.6; 17.5 | 1,026; 268; 4,910 | 0 of 3 |

Both runs with PUTs of 9 s were on the busy host. [slow-drives.md](slow-drives.md) reproduces such a run.

## Other operations

A temporary client, built on minio-go and not kept, ran each operation in a closed loop for at most 1 s on a new cluster without added latency.
It created and deleted only 20 buckets. No request failed.

| Operations/s | Connections | 0.2.0 | 0.3.0 |
| --- | --- | --- | --- |
| GET of a range of 64 KiB | 128 | 20,668; 17,735; 9,762 | 19,695; 7,323; 5,175 |
| LIST of 1,000 common prefixes | 16 | 1,816; 1,618; 1,624 | 1,734; 894; 979 |
| CopyObject, 160 KB | 128 | 2,480; 2,448; 2,020 | 2,176; 1,408; 1,455 |
| Presigned POST, 160 KB | 128 | 3,233; 3,046; 3,009 | 2,883; 1,937; 2,553 |
| DeleteObjects, 1,000 keys | 4 | 117; 143; 151 | 107; 90; 106 |
| CreateMultipartUpload | 128 | 21,760; 20,283; 21,142 | 20,309; 9,246; 22,226 |
| UploadPart, 4 KiB | 128 | 5,126; 4,524; 4,326 | 6,034; 2,978; 2,605 |
| UploadPartCopy, 8 MiB | 16 | 103; 101; 91 | 122; 75; 78 |
| CompleteMultipartUpload | 128 | 11,937; 11,912; 10,877 | 10,609; 5,662; 4,354 |
| AbortMultipartUpload | 128 | 13,215; 18,844; 16,751 | 18,510; 12,647; 15,477 |
| ListMultipartUploads, 100 | 16 | 3,412; 3,147; 3,288 | 3,075; 1,933; 2,158 |
| ListParts, 100 | 16 | 3,981; 4,706; 4,427 | 4,189; 2,581; 2,288 |
| CreateBucket | 1 | 314; 408; 324 | 412; 345; 438 |
| HeadBucket | 128 | 41,769; 47,087; 38,806 | 45,652; 25,286; 45,645 |
| ListBuckets | 128 | 32,688; 36,459; 29,419 | 33,919; 15,072; 30,547 |
| DeleteBucket | 1 | 108; 117; 107 | 76; 31; 68 |

Eight operations are slower in all three pairs. In the quiet one, DeleteBucket loses 30%, CopyObject 12%, POST and CompleteMultipartUpload 11%,
ListMultipartUploads 10%, DeleteObjects 9%, and range GETs and listings of prefixes 5%. The causes were not isolated.

## Superseded figures

[performance-0.2.0.md](performance-0.2.0.md) has the earlier comparison with other stores, and the main job at 2 and 70 ms.

### Latency of each operation in 0.2.0

Recorded in commit `52608be`, with the [same method](s3-operations.md#latency-of-each-operation) on another machine.

| Operation | 4 KiB | 160 KB | 4 MiB | 64 MiB |
| --- | --- | --- | --- | --- |
| PutObject | 73 ms | 70 ms | 110 ms | 287 ms |
| GetObject | 67 ms | 45 ms | 70 ms | 119 ms |
| CopyObject | 114 ms | 114 ms | 148 ms | 253 ms |

| Operation | Median |
| --- | --- |
| HeadObject, DeleteObject, HeadBucket, Create and AbortMultipartUpload | 44 to 47 ms |
| Any listing, up to 1,000 entries | 45 to 46 ms |
| DeleteObjects, 1,000 keys | 88 ms |
| CompleteMultipartUpload, copy onto itself, CreateBucket | 89 to 90 ms |
| UploadPart; UploadPartCopy, 8 MiB | 87 ms; 148 ms |
| DeleteBucket | 402 ms |

### Throughput of earlier builds of 0.3.0

Closed loops without added latency, in steps of 1 or 2 s. GETs come from a warm page cache.

```sh
tristore dev --data-dir DIR --json > target.json &
tristore bench --target target.json --workload put --size photo --concurrency 2048 --warm-up 1s --duration 2s
```

| Case | Connections | Operations/s | Server CPU, µs | Commit |
| --- | --- | --- | --- | --- |
| PUT, photo mix | 2,048 | 6,723 (6,425–7,436) | 1,547 | `9c98182` |
| PUT 160 KB | 1 | 225 (209–242) | 12,522 | `9c98182` |
| LIST of 1,000 keys | 64 | 6,700 (6,637–6,891) | 2,289 | `9c98182` |
| PUT 4 KiB | 8,192 | 80,067 (71,164–87,444) | 211 | `33e314d` |
| GET 4 KiB | 512 | 68,335 (54,411–81,032) | 291 | `33e314d` |
| GET 160 KB | 512 | 32,758 (26,524–33,670) | 678 | `33e314d` |
| HEAD | 512 | 119,944 (68,748–125,780) | 151 | `33e314d` |
| DELETE | 512 | 55,854 (41,507–60,954) | 301 | `33e314d` |
| PUT 4 MiB | 64 | 220 (209–226) | 34,153 | `33e314d` |
| GET 4 MiB | 64 | 1,839 (1,659–1,852) | 13,001 | `33e314d` |
| PUT 1 GiB | 1 upload | 0.71 (0.70–0.77) | 7,490,000 | `33e314d` |
| GET 1 GiB | 8 | 5.80 (5.51–5.84) | 3,385,000 | `33e314d` |

No request failed. With 4,096 connections, photo PUTs queue for up to a second, some get `SlowDown`, and 5,728 (5,473–5,809) per second succeed.
The disk limits photo and large PUTs, two rounds of syncs limit a lone PUT, and CPU limits GETs.

## The published figures

This page covers one machine. [Scaling](../docs/scaling.md) covers separate machines.

Unless a section says otherwise, an otherwise idle 32-core AMD EPYC virtual machine with one virtual disk runs all 12 nodes and the client, with
default settings. Figures are the median and range of three runs. Other tenants share the host, so differences within the ranges mean nothing.
[Benchmarking](../docs/benchmarking.md#load) defines the latency objective and the workloads.

**These are burst figures.** With plain direct writes, the disk takes 1.8 to 3.7 GB/s for about 13 GB and then
0.5 GB/s, which allows 1,560 photo PUT/s. The runs are short in order to stay in the first regime.

### Throughput, against other stores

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

### PUTs, against release 0.2.0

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
last upload ends, and this release makes large uploads wait for small ones, which adds up to 0.3 s. On 32 idle cores a lone PUT was slower than in 0.2.0: 226 (206–245) against 258 (250–275) per second.

### The main job

Three consecutive steps on a new cluster, with 20 ms between sites, on a build just before `38060bc`. Latencies are in ms.

```sh
tristore dev --data-dir DIR --site-rtt 20ms --range-write-limit 4000 --json > target.json &
GOMAXPROCS=8 tristore bench --target target.json --warm-up 2s --rate 2000:3s,3000:3s,4000:3s
```

| Offered PUT/s | PUT p50 | PUT p99 | GET p99 | Server cores | Failed or refused requests | Objective met |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 124 (122–126) | 195 | 59 (58–59) | 5.7 | 0 | 3 of 3 |
| 3,000 | 124 (124–133) | 199 (195–211) | 65 (61–73) | 7.7 | 0 | 3 of 3 |
| 4,000 | 145 (133–162) | 244 (215–244) | 83 (71–101) | 10.1 | 0 | 3 of 3 |

Release 0.2.0, alternated with it, had a PUT p99 of 133, 158 and 266 (252–340) ms. On a busy host both can miss the objective at every rate.
If the disk falls to its slow regime at 4,000 PUT/s, the excess is refused, and PUT p99 is [about 5 s](slow-drives.md).

With 70 ms between sites the objective is out of reach: a PUT from a site without the range's leader takes three round trips.

### Phones

One gateway with the default `memory_limit` of 1 GiB serves 2,000 uploads and 2,000 downloads by [phones](../docs/benchmarking.md#phones), with a mean of about 80 KB/s,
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

### Overload

[`test/measure overload`](flow-control.md#checking-it) offers the main job at twice the peak of one resource for 60 s, on tmpfs, with uniform reads and 20 ms between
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

### A hot prefix

PUTs of 1 KiB step from 1,000 to 40,000 per second on one range, with 20 ms between sites and `--range-write-limit 4000`, on tmpfs, at `8717330`.
The date changes 6 s later. No request failed.

```sh
GOMAXPROCS=8 tristore bench --target target.json --workload put --size 1KiB --timeout 5s --date-change 7s \
  --rate 1000:1s,40000:2s,40000:4s,40000:2s
```

| PUT p99, ms | This release | 0.2.0, alternated with it |
| --- | --- | --- |
| First 2 s after the step | 647 (598–827) | 680 (614–942) |
| Next 4 s | 145 (145–150) | 133 (130–145) |
| First 2 s after the date change | 174 (166–174) | 141 (137–174) |

A split cannot divide strictly increasing keys. Of 6,000 such PUT/s through 18 gateways, 3,871 (3,841–3,874) succeed, with a p99 of 162 ms from the
fourth second on. At the onset, 131 (120–289) requests are refused after their shards were written, and after more than 1 s.

```sh
go run ./test/measure overload -executable ./tristore -data-dir DIR -resource range -range-write-limit 4000 -load-factor 1.5 -nodes-per-site 6 -duration 6s
```

### Slow drives, background work and slow links

These figures are of release 0.2.0, at `bee39df`, and have not been measured again. Latencies are in ms.
Steps last 4 to 8 s, with 20 ms between sites. [`PUT /faults`](../docs/benchmarking.md#fault-injection) slows drives (`seek_time_ms`, `bytes_per_second`).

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

### Site outage during a rebuild

36 processes on 12 or 16 cores of an AMD EPYC machine hold 9,000 drive directories on tmpfs, limited to hard-disk speed, with 20 ms between sites.
150 random drives of two sites are deleted, and the third site is stopped. Objects are 10% of the photo mix, and half of the GETs are for objects from before the outage.

```sh
go build -o /tmp/tristore ./cmd/tristore
go run ./test/measure rebuild -executable /tmp/tristore -data-dir /dev/shm/rebuild -timing deferred -disk-slowdown 1 -window 20s -rate 500
# Repacked: add -window 30s -load-share 0.5 -repack-width 96 -extent-bytes 1000000
```

| Three runs | 18+18 | Repacked, 54+42 |
| --- | --- | --- |
| PUT/s | 500 | 3,081; 3,067; 3,130 |
| Objects unreadable during the outage | 0 of about 58,000 | 0 of about 373,000 |
| Inter-site bytes per byte rebuilt | 1.00 | 1.00 |
| p99 with repair / without, PUT | 1.05; 1.00; 1.06 | 1.00; 1.00; 1.00 |
| The same, GET of new objects | 1.08; 1.02; 1.42 | 1.00; 0.92; 0.95 |
| The same, GET of older objects | 0.98; 1.07; 1.53 | 0.98; 0.91; 0.91 |
| Bytes read from drives per byte returned | 1.34; 1.36; 1.42 | 2.19; 2.14; 2.14 |

The repacked runs have data in all 1,250 groups and half of the rate that 1,024 clients reach before the faults, which keeps 10 of 12 cores busy. Their GET p99 is 54 to 56 ms
in the first 26 s of a repair of 38 s. A few slow seconds raise it to 56 to 59 ms without repair, from about 50. Other work on the machine can double it in either period.
A repacked unit that has lost two slots of its triple is decoded from 54 drives; those 3% of the units cause most of the extra bytes.

The third run on 18+18 had a busier machine. In the first two, repair had twice its present share of the links.
With `-timing mid-rebuild` and `at-once` on both codes, every object was readable too (single runs).
With 6+6, the same faults left 3 and 42 of about 105,000 objects unreadable during the outage (two runs).

Those shards are small. With full-size objects on 117 hard disks, 6 of them deleted, the ratio was 1.2 and 0.9 for PUT, and 1.4 and 1.1 for GET (two runs at 50 PUT/s).

These are three runs each without clients, on drives 8 to 10 times slower. The limits keep every drive busy with operations of 1 MiB.

| Code, lost drives | MB/s | Of the limit with `k` reads per shard | Of the limit with shared reads |
| --- | --- | --- | --- |
| 54+42, 5 of 96 | 12.7 to 14.3 | 99 to 112% | 57 to 60% |
| 54+42, 3 of 96 | 9.4 to 12.8 | 72 to 98% | 47 to 57% |
| 18+18, one of 13 in each of two sites | 4.9 to 5.1 | 63 to 65% | the same |

These rebuilds last 15 to 64 s. The [journal](shared-source-reads.md) has the flags, and divides the drives' time.
