# Release 0.3.0 against 0.2.0 on one machine

Commits `45f8fd5` and `403234c` ran on one 32-core AMD EPYC virtual machine, with the client of `45f8fd5`.
[Another entry](single-machine-0.3.0.md) has the method, and the other stores of the same run. 0.2.0 ran first in repeats 1 and 3, and second in repeat 2.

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

Recorded in commit `52608be`, with the [same method](manual-measurements.md) on another machine.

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
