# Release 0.4.0 against 0.3.0 and 0.1.0 on one machine

Each comparison is three alternating pairs on an otherwise idle 32-core AMD EPYC virtual machine, the older release first, with the newer commit's client.
0.4.0 is `a3cfa14` unless a section names another commit, 0.3.0 is `f194536`, and 0.1.0 is `125f8c4`. Only 0.4.0 encrypts objects.
Cells list all runs in order; none was discarded. No response was wrong, and requests failed only in the main job at 4,000 PUT/s.

## Throughput

12 nodes share one virtual disk, with no added latency. These are [bursts](performance-0.3.0.md#the-published-figures) of about 2 s; DELETE and LIST had 50,000 to 59,000 keys.
The virtual CPUs waited 125, 14 and 11 s for the host in the runs of 0.3.0, and 6, 13 and 13 s in those of 0.4.0, so the first pair favors 0.4.0.

```sh
run_cases() {
  scripts/benchmark-single-machine --tristore ./tristore --seconds 2 --preload-seconds 3 --disk-budget 16 --max-put-concurrency 2048 \
    --system 'tristore=BINARY dev --data-dir {directory} --json' --cases "$@"
}
run_cases '^put-(photo|4KiB|160KB-serial)$'
run_cases '^(get-(4KiB|160KB)|head|delete|list-1000)$'
run_cases 4MiB
run_cases 1GiB --work-directory /dev/shm
```

| Case | Connections | 0.3.0, per second | 0.4.0 | Medians | 0.3.0, server CPU in µs | 0.4.0 |
| --- | --- | --- | --- | --- | --- | --- |
| PUT, photo mix | 64 | 1,962; 1,938; 2,033 | 2,095; 2,079; 2,161 | +7% | 3,918; 3,338; 3,536 | 4,115; 3,999; 3,842 |
| PUT, photo mix | 512 | 5,096; 3,850; 4,957 | 4,829; 4,857; 5,468 | −2% | 1,923; 1,806; 1,492 | 1,761; 1,756; 1,532 |
| PUT, photo mix | 2,048 | 5,699; 5,751; 5,387 | 7,204; 5,122; 5,436 | −5% | 1,858; 1,501; 1,550 | 1,426; 1,640; 1,548 |
| PUT 4 KiB | 64 | 3,442; 3,633; 3,862 | 3,244; 3,353; 3,229 | −11% | 2,189; 2,108; 2,022 | 2,483; 2,474; 2,492 |
| PUT 4 KiB | 512 | 16,357; 20,248; 20,216 | 17,961; 17,930; 17,782 | −11% | 554; 493; 511 | 596; 626; 599 |
| PUT 4 KiB | 2,048 | 31,453; 45,821; 45,347 | 41,710; 45,099; 43,955 | −3% | 378; 322; 321 | 338; 339; 340 |
| PUT 160 KB, one at a time | 1 | 200; 236; 236 | 236; 212; 229 | −3% | 16,050; 14,059; 14,038 | 14,228; 16,698; 15,926 |
| PUT 4 MiB | 16 | 214; 180; 195 | 240; 205; 193 | +5% | 38,704; 39,118; 38,232 | 37,111; 39,155; 41,260 |
| PUT 4 MiB | 64 | 158; 176; 175 | 265; 156; 206 | +18% | 38,717; 37,117; 35,974 | 37,239; 37,389; 39,041 |
| PUT 1 GiB, tmpfs | 3 | 2.01; 2.15; 1.94 | 2.11; 2.08; 1.94 | +3% | 9,540,000; 8,926,667; 8,876,667 | 9,260,000; 9,196,667; 9,120,000 |
| GET 4 KiB | 64 | 21,624; 26,376; 25,401 | 25,387; 24,270; 24,644 | −3% | 685; 612; 642 | 653; 700; 688 |
| GET 4 KiB | 512 | 71,527; 88,776; 88,879 | 81,316; 77,914; 81,408 | −8% | 258; 230; 234 | 254; 270; 263 |
| GET 4 KiB | 2,048 | 120,497; 139,900; 148,154 | 119,784; 116,306; 127,159 | −14% | 155; 146; 138 | 177; 187; 175 |
| GET 160 KB | 64 | 11,004; 16,259; 16,445 | 15,244; 14,640; 14,997 | −8% | 1,608; 1,349; 1,317 | 1,408; 1,504; 1,477 |
| GET 160 KB | 512 | 27,774; 31,938; 31,788 | 30,065; 29,586; 30,094 | −5% | 788; 740; 736 | 797; 834; 807 |
| GET 160 KB | 2,048 | 27,260; 36,372; 37,115 | 32,529; 33,438; 33,456 | −8% | 780; 674; 661 | 766; 766; 759 |
| GET 4 MiB | 16 | 1,364; 1,467; 1,451 | 1,311; 1,310; 1,263 | −10% | 15,046; 14,817; 15,149 | 16,576; 16,730; 17,202 |
| GET 4 MiB | 64 | 1,738; 1,859; 1,838 | 1,682; 1,708; 1,587 | −8% | 13,649; 13,278; 13,641 | 14,657; 14,955; 15,434 |
| GET 1 GiB, tmpfs | 4 | 4.79; 5.42; 5.39 | 3.86; 3.75; 3.65 | −30% | 3,668,333; 3,457,500; 3,495,000 | 3,710,000; 3,746,250; 4,023,750 |
| GET 1 GiB, tmpfs | 16 | 6.31; 6.87; 7.01 | 6.56; 6.34; 6.39 | −7% | 3,460,000; 3,302,500; 3,320,625 | 3,569,375; 3,675,000; 3,660,000 |
| HEAD | 64 | 26,655; 32,252; 34,483 | 32,681; 34,240; 34,340 | +6% | 596; 579; 517 | 524; 523; 520 |
| HEAD | 512 | 104,392; 120,622; 130,924 | 128,916; 134,013; 128,328 | +7% | 172; 162; 145 | 149; 145; 150 |
| HEAD | 2,048 | 169,238; 202,586; 198,643 | 206,352; 213,917; 218,797 | +8% | 107; 94; 91 | 90; 88; 87 |
| DELETE | 64 | 12,948; 13,522; 13,705 | 12,471; 12,619; 12,643 | −7% | 871; 942; 822 | 984; 980; 963 |
| DELETE | 512 | 48,222; 56,349; 62,110 | 43,422; 47,612; 48,196 | −16% | 355; 312; 282 | 444; 414; 396 |
| LIST of 1,000 keys | 16 | 3,431; 3,912; 4,047 | 3,989; 3,918; 3,584 | 0% | 2,998; 2,542; 2,527 | 2,293; 2,401; 2,568 |
| LIST of 1,000 keys | 64 | 6,979; 7,656; 7,474 | 7,744; 7,119; 7,111 | −5% | 2,266; 2,137; 2,099 | 2,146; 2,108; 2,260 |

- At their best concurrency, the ranges of all PUT cases and of LIST overlap, and HEAD is 8% faster.
- **GETs are 7 to 14% slower** at their best concurrency, and take 10 to 21% more CPU. They now decrypt; see the [profiles](#profiles-of-the-slower-cases).
- **GETs of 1 GiB on 4 connections are 30% slower,** with only 7% more CPU, so each stream is slower. The cause was not isolated.
- **DELETE is 16% slower** on 512 connections, and takes a third more CPU.

## Other operations

Each run above included this command, on tmpfs. Most of its steps last about a second or less.
It has no case for HeadBucket, ListBuckets, tags, versions or bucket configurations. The other stores were not measured again.

```sh
go run ./test/measure operations -executable BINARY -data-dir /dev/shm/c -site-rtt 0 -scale 0.5
```

| Case | Connections | 0.3.0, per second | 0.4.0 | Medians | 0.3.0, server CPU in µs | 0.4.0 |
| --- | --- | --- | --- | --- | --- | --- |
| GetRange | 128 | 14,043; 14,870; 14,937 | 14,937; 14,447; 14,390 | −3% | 1,091; 1,058; 1,064 | 1,060; 1,095; 1,099 |
| ListPrefixes | 16 | 1,359; 1,397; 1,397 | 1,558; 1,358; 1,269 | −3% | 3,855; 3,702; 3,756 | 3,265; 3,816; 3,958 |
| CopyObject | 128 | 6,877; 7,300; 7,238 | 6,757; 6,175; 6,515 | −10% | 3,203; 3,142; 3,180 | 3,474; 3,662; 3,588 |
| PostObject | 128 | 7,402; 7,823; 7,834 | 7,044; 6,561; 6,709 | −14% | 2,594; 2,532; 2,556 | 3,042; 3,178; 3,180 |
| CreateMultipartUpload | 128 | 30,437; 33,095; 32,251 | 32,223; 30,647; 29,963 | −5% | 367; 354; 358 | 370; 393; 400 |
| UploadPart | 128 | 18,934; 19,949; 19,938 | 19,436; 17,278; 18,213 | −9% | 961; 940; 931 | 1,022; 1,122; 1,076 |
| UploadPartCopy | 16 | 273; 282; 282 | 220; 243; 259 | −14% | 93,547; 96,522; 97,551 | 110,401; 106,714; 103,419 |
| CompleteMultipartUpload | 128 | 13,582; 14,645; 14,532 | 14,367; 13,645; 13,444 | −6% | 968; 933; 934 | 985; 1,012; 1,040 |
| AbortMultipartUpload | 128 | 27,051; 28,760; 28,184 | 31,221; 27,903; 27,814 | −1% | 453; 428; 434 | 395; 433; 440 |
| ListMultipartUploads | 16 | 2,546; 2,903; 2,728 | 2,658; 2,683; 2,613 | −3% | 2,115; 1,743; 1,791 | 2,101; 1,897; 2,004 |
| ListParts | 16 | 3,445; 4,270; 4,092 | 4,096; 3,896; 3,851 | −5% | 1,645; 1,325; 1,397 | 1,514; 1,544; 1,605 |
| DeleteObjects | 4 | 126; 135; 139 | 74; 105; 93 | −31% | 70,416; 47,509; 53,602 | 225,281; 146,518; 147,378 |
| CreateBucket | 1 | 452; 456; 435 | 469; 398; 402 | −11% | 7,451; 7,380; 7,818 | 7,653; 8,626; 8,793 |
| DeleteBucket | 1 | 116; 117; 116 | 117; 106; 95 | −9% | 35,605; 31,099; 31,070 | 31,495; 34,160; 38,595 |

**DeleteObjects is 31% slower, and takes 2.7 times the CPU.** Every replica now reads a deleted row for the [undelete log](undelete-log.md#cost); in 0.3.0 only the proposer did.
At `77ec248`, before that path was optimized, it was 32% slower with 3.2 times the CPU; in one profile, applying entries had 54% of the samples, and those reads 24%.
All 14 operations are slower in the two pairs with equal conditions. CopyObject, PostObject and UploadPartCopy are slower in all three.

## The main job, against 0.1.0

Three consecutive steps on a new cluster on the disk. The virtual CPUs waited under 1 s in each run, and no history had a violation. Latencies are of objects of at most 1 MiB.

```sh
BINARY dev --data-dir DIR --site-rtt 20ms --range-write-limit 4000 --json > target.json &
GOMAXPROCS=8 tristore bench --target target.json --warm-up 2s --rate 2000:3s,3000:3s,4000:3s --history history
tristore check history
```

| PUT/s | Release | PUT p50, ms | PUT p99 | GET p99 | Server cores | Unsuccessful requests | Objective met |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 0.1.0 | 95; 89; 93 | 141; 130; 145 | 83; 81; 81 | 8.1; 7.4; 7.5 | 0; 0; 0 | 3 of 3 |
| 2,000 | 0.4.0 | 91; 97; 93 | 128; 137; 133 | 59; 61; 60 | 6.5; 7.4; 6.6 | 0; 0; 0 | 3 of 3 |
| 3,000 | 0.1.0 | 137; 99; 99 | 283; 145; 141 | 93; 83; 83 | 11.2; 8.9; 8.7 | 0; 0; 0 | 2 of 3 |
| 3,000 | 0.4.0 | 95; 99; 101 | 133; 141; 145 | 61; 63; 62 | 8.2; 8.6; 8.4 | 0; 0; 0 | 3 of 3 |
| 4,000 | 0.1.0 | 274; 154; 133 | 3,178; 2,589; 2,261 | 647; 631; 240 | 16.4; 13.0; 13.5 | 0; 0; 0 | 0 of 3 |
| 4,000 | 0.4.0 | 114; 1,425; 1,917 | 1,655; 3,637; 3,506 | 227; 471; 274 | 11.5; 13.0; 11.6 | 0; 1; 881 | 0 of 3 |

Up to 3,000 PUT/s, PUT latency is about equal, GET p99 is a quarter lower, and the servers take 6 to 13% less CPU.
**Both releases miss the objective at 4,000 PUT/s.** There, 0.4.0 had a far higher PUT p50 in two runs, and refused PUTs with `SlowDown` (`storage_overloaded`).
The disk is the limit: on tmpfs, on another machine of that type, both releases met the objective in every step, and no request failed.

| PUT/s, tmpfs | Release | PUT p50, ms | PUT p99 | GET p99 | Server cores |
| --- | --- | --- | --- | --- | --- |
| 2,000 | 0.1.0 | 91; 83; 83 | 137; 120; 120 | 83; 81; 81 | 11.2; 7.9; 7.7 |
| 2,000 | 0.4.0 | 87; 87; 87 | 126; 124; 126 | 60; 60; 60 | 7.2; 7.2; 7.4 |
| 3,000 | 0.1.0 | 95; 87; 85 | 158; 126; 122 | 103; 83; 81 | 15.4; 9.9; 9.4 |
| 3,000 | 0.4.0 | 89; 89; 89 | 128; 128; 128 | 59; 62; 60 | 8.9; 9.3; 9.2 |
| 4,000 | 0.1.0 | 101; 89; 89 | 170; 128; 137 | 99; 87; 112 | 20.3; 13.1; 13.0 |
| 4,000 | 0.4.0 | 97; 93; 97 | 137; 130; 141 | 73; 67; 73 | 12.9; 11.9; 11.7 |

## Starved processes

The earlier commit `7c50fbc`, not measured again here, with the defaults of the [scenario](starvation-benchmark.md): 42 processes, 18+18, 20 ms between sites, 900 PUT/s for 60 s, seed 1.
A third of the index and storage processes stall, and another third after 30 s. Each history of about 148,000 operations had no violation, and every key was read back.

```sh
go run ./test/measure starved -executable BINARY -data-dir /dev/shm/c
```

| | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| PUTs in time, % | 97.79; 99.19; 97.93 | 99.93; 99.98; 99.98 |
| PUT p50, ms | 137; 137; 137 | 91; 93; 93 |
| PUT p99 | 290; 239; 282 | 157; 161; 161 |
| Large PUT p99 | 958; 761; 811 | 323; 380; 356 |
| GET p99 | 128; 109; 141 | 87; 89; 91 |
| HEAD p99 | 117; 74; 137 | 43; 44; 44 |
| Server CPU per PUT, µs | 7,405; 5,537; 5,391 | 7,156; 7,719; 7,856 |
| Of that, on storage nodes | 3,476; 1,961; 1,913 | 3,008; 3,172; 3,248 |
| Shard syncs per PUT | 3.22; 3.04; 3.13 | 8.00; 7.79; 7.92 |
| Shard reads per PUT | 1.02; 0.97; 0.99 | 1.85; 1.80; 1.93 |
| Elections and leadership transfers | 8; 4; 7 | 4; 8; 8 |
| Wait of the virtual CPUs for the host, s | 1; 6; 6 | 1; 10; 37 |

**The lower latency costs 39% more CPU at this load,** by the medians, with 2.5 times the shard syncs and 1.9 times the shard reads.

## Profiles of the slower cases

At the earlier commit `77ec248`, GETs were 18 to 21% slower than in 0.3.0 at the highest concurrency, and a lone PUT 8%.
PUTs of 4 MiB on 64 connections, the last PUT step of each run, reached 264, 117 and 48 per second, against 190, 237 and 240.

The following runs had 14 cores of a busy machine, on which one binary's rate varied by a factor of 2.4 between consecutive runs. So the clusters ran **at the same time** on the same
cores, on tmpfs, for 5 s after a warm-up. That compares CPU time per request, and not peak rates.

| GET, server µs | 0.3.0 | `4b64a3e`, beside it | 0.3.0 | After the changes below, beside it |
| --- | --- | --- | --- | --- |
| 4 KiB, 1,024 connections | 229; 237 | 292; 291 | 218; 226; 212 | 252; 267; 250 |
| 160 KB, 256 | 911; 888 | 1,088; 1,070 | 896; 867; 856 | 1,011; 986; 991 |
| 4 MiB, 32 | 14,021; 12,979 | 16,299; 14,977 | 14,657; 13,219; 13,058 | 16,489; 14,956; 14,921 |

**GETs still take 13 to 18% more CPU than in 0.3.0.**

- Decryption takes 1.5 ms per 4 MiB, which is most of that case's difference. The standard library's AES-GCM has no 512-bit code.
- On saturated processors, early hedges fired for 7 to 14% of the reads, and for under 1% in 0.3.0. They now wait at least 30 ms.
- [One copy less and faster checksums](gateway-cpu.md#with-encryption-at-rest) each save about 1%.
- Of the 38 µs that remain at 4 KiB, the envelope and the decryption take 8, page faults of a growing heap 5, and the index client 4. The rest is spread over the transport.

Alternating runs of 2 s were too noisy for a conclusion, but also favored 0.3.0:

| Per second | 0.3.0 | After the changes |
| --- | --- | --- |
| GET 4 KiB, 2,048 connections | 70,033; 72,047; 29,411 | 57,325; 37,492; 39,803 |
| GET 160 KB, 512 | 17,713; 16,226; 15,209 | 16,551; 9,423; 11,240 |
| GET 4 MiB, 64 | 1,019; 907; 774 | 902; 458; 728 |
| PUT 4 MiB, 64, on the disk | 261; 215; 213 | 265; 162; 201 |

**The disk explains the collapse of PUTs of 4 MiB.** In six consecutive steps on 64 connections, it wrote 1.4 to 2.6 GB/s for 17 to 18 GB, and then about 0.3 GB/s, which is 36 PUT/s.
That happened alike with 0.3.0, `4b64a3e` and a later build.

**One PUT at a time is no longer slower.** One client alternated between two clusters on the disk after every 12 PUTs, for 1,080 PUTs each.
The medians were 6.93 and 6.53 ms for `4b64a3e`, beside 6.65 and 6.28 for 0.3.0. After the changes they were 5.07 and 4.47, beside 5.19 and 4.51. MD5 now begins before the encryption.

## Phones

`DURATION=20s scripts/bench-phones` on those 14 cores, after the changes. No history had a violation, and the client reported no error or refusal.

| Phones' objects | Fast PUT p99, ms | Fast GET p99 | Gateway's cores | Its peak RSS, MiB |
| --- | --- | --- | --- | --- |
| Photo mix | 158; 145; 133 | 99; 85; 69 | 2.6; 2.5; 2.4 | 893; 876; 871 |
| 3 MB | 145 | 81 | 2.0 | 897 |
| Photo mix, later, with the fixed stripe interval of 45 ms (`08446b4`) | 178; 166; 186 | 95; 83; 112 | 2.4; 2.4; 2.4 | 892; 892; 893 |
