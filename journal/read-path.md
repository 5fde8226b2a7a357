# The cost of reads and of large objects

## Problem

The goal of twice the fastest other store was missed for HEAD (90,820/s against a target of 153,000), GET of 160 KB (26,651 against 33,000), GET of
4 MiB (1,341 against 3,130), and GET and PUT of 1 GiB. Only the GET of 160 KB had been profiled.

## Method

Twelve nodes and `tristore bench` share 22 of the 32 cores of an AMD EPYC virtual machine. Data is on tmpfs
unless a table says otherwise, steps last 2 s, and versions alternate. Builds and tests ran on the other cores,
and one binary's rate varied by up to 60% within the hour, so **compare figures only within a table**.
Cells are operations per second, then the servers' CPU per operation in brackets: µs, or ms for 4 MiB.

## Three of the misses were partly the benchmark's

**Sequential parts.** Each upload sent one part of 8 MiB at a time. It now sends ten, like the AWS CLI. On the
disk, with four uploads, and beside 36 plain `O_DIRECT` appenders that sync every 704 KiB:

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| GiB/s, one part at a time | 0.63 | 0.58 | 0.51 |
| GiB/s, ten parts | 0.75 | 0.72 | 0.67 |
| The same as MB/s on the disk, at 2.0 bytes per byte | 1,610 | 1,550 | 1,440 |
| MB/s of the plain appenders | 1,583 | 1,445 | 1,529 |

That is 94 to 107% of what this disk did without tristore. It is half of the 3.1 GB/s that
[another host's disk](single-machine-roofline.md) took, where the share is not known.

**A cold page cache.** Shards are written with `O_DIRECT`, so the first GETs came from the disk, while a store that
writes through the page cache was measured from memory. Consecutive steps of GET 4 MiB on the disk gave 1,035, 1,478,
1,438 and 1,433 per second; another first step gave 232. GET cases now have a warm-up, for every store.
Reads from the medium are therefore not in the comparison.

**Too few connections.** A HEAD waits for a batch and a quorum, 5 ms under load, so 512 connections left a fifth of the
cores idle. One run gave 85,077 (149) at 512 and 144,969 (88) at 2,048. Every store now gets both.

The record cache existed already, and holds 4% of the 160 KB case. `get-160KB-cached` fits in it: 50,159 (261)
against 25,568 (658), in one run.

## Changes, each by itself

| Change | Case | Before | After |
| --- | --- | --- | --- |
| 1. No TCP pacing on loopback | GET 160 KB | 16,118 (1,032); 20,878 (783); 19,413 (792) | 21,839 (744); 20,904 (759); 20,854 (764) |
| | GET 4 MiB | 793 (19.3); 765 (19.7); 675 (21.8) | 854 (18.6); 778 (19.1); 792 (19.4) |
| 2. No goroutine per slot | GET 160 KB | 30,792 (579); 26,513 (664); 28,959 (613) | 31,959 (546); 30,543 (575); 28,238 (616) |
| | GET 4 MiB | 1,764 (10.5); 1,579 (11.8); 1,570 (11.9) | 1,704 (10.8); 1,849 (10.0); 1,602 (11.5) |
| 3. Pieces and cache admission, after 2 | GET 160 KB | the row above | 30,666 (558); 33,227 (524); 30,508 (571) |
| | GET 4 MiB | the row above | 1,582 (11.6); 1,716 (10.8); 1,700 (10.8) |
| 4. No prefetch without distance | GET 160 KB, 2,048 connections | 29,802 (582); 26,879 (643); 27,473 (636) | 26,511 (640); 25,225 (680); 28,238 (621) |
| 5. No wide split when the load changes kind | HEAD, 2,048 connections | 95,166 (150); 106,770 (140); 104,065 (145) | 128,149 (111); 140,415 (104); 131,900 (112) |
| | GET 160 KB | 19,488 (868); 19,463 (891); 19,159 (912) | 20,926 (824); 21,740 (796); 21,290 (807) |
| 6. One batch of reads in flight | HEAD, 512 connections | 89,569 (165); 80,285 (179); 77,638 (191) | 92,997 (154); 95,303 (153); 95,869 (156) |
| | HEAD, 2,048 connections | 125,391 (109); 135,138 (100); 114,502 (113) | 132,692 (99); 142,166 (93); 141,471 (96) |
| | GET 160 KB | 22,050 (753); 22,727 (741); 25,659 (679) | 23,241 (714); 23,747 (706); 21,802 (749) |

1. This host's default congestion control is BBR, which arms a timer for each segment, and timers are expensive in a
   virtual machine. Sockets on a loopback address now use Reno. **This gains nothing between machines**, and the other
   stores' servers keep the host's default. The load generator's sockets change for every store.
2. Requests are asynchronous, and the reader is woken once for all slots unless one fails or is late.
3. A record is copied, verified and written 256 KiB at a time, and no longer copied whole into cold memory. Every object
   or part below 16 MiB has records of 1 MiB, so large downloads also flushed the record cache. They now bypass it, and a
   full cache admits a record at its second recent miss. The rates do not show a gain. Peak RSS under GET 4 MiB fell from
   422–465 to 333–341 MiB. The ratio of server to client CPU, which removes most of the noise, fell by 4% with
   change 2 and by 3% with this one.
4. A heap profile showed prefetches in a cluster without distance; see [read-prefetch.md](read-prefetch.md). The fix shows
   no gain, and two of three runs are worse. It stays because those requests cannot help.
5. The first reads after writes were judged by the last second's reads per message, which was zero, so each busy range
   split about 50 ways: 165 to 183 ranges in place of 11 or 12, and nearly one Raft round per read. I first measured on a
   new cluster with one range, and missed that the comparison runs its reads after its PUTs. This change's rows follow 2 s of PUTs.
6. With several leaders a batch held one or two reads. At 2 ms between sites, the main job's HEAD p50 rose from 7.5–8.1
   to 8.1–8.6 ms. From about 20 ms on, both depths are near the cap of 8 ms.

A GET also looks up the bucket's marker only if the key has no object. That lookup was 1.9% of a HEAD profile; the change was
not timed by itself.

All changes of this period together, others included, against `0ac58fb` with the same load generator:

| Case | Before | After |
| --- | --- | --- |
| HEAD, 2,048 connections | 117,359 (102); 130,972 (102); 119,730 (97) | 126,107 (102); 125,092 (106); 131,032 (101) |
| GET 160 KB | 18,054 (918); 19,094 (904); 20,335 (832) | 20,312 (802); 21,485 (755); 23,909 (708) |
| GET 4 MiB | 1,153 (15.0); 1,171 (14.7); 1,204 (14.3) | 1,353 (12.9); 1,339 (13.3); 1,398 (12.6) |

HEAD is unchanged. Reads now split a range, which costs messages on one machine, and changes 5 and 6 only recover that.

## Tried and dropped

| Idea | Result |
| --- | --- |
| ReadIndex heartbeats to four followers in place of eight | Serial HEAD: 3,398, 4,211 and 5,689 µs against 5,123, 4,882 and 7,679. No higher rate at 1 to 2,048 connections, with one leader or several. It would make a read wait for a timeout whenever one of the four stalls. |
| Read rounds at most every 2 ms under load | With over 100 ranges: 115,335 and 116,537 HEAD/s against 111,402 and 110,050 at 2,048 connections, but 60,406 and 70,890 against 67,721 and 75,338 at 512. |
| No burst delay for reads | No difference at 1, 64 or 512 connections, in two runs. |
| Profile-guided optimization | HEAD 82, 90 and 102 µs against 93, 88 and 87; GET 160 KB 686, 654 and 726 against 667, 720 and 793. Not worth a build of 76 s. |
| A cache of open shard files | Not built. Opening is under 3% of a GET of 160 KB, and an emptied drive would go on answering. |
| `mmap` of shard files | Not built. It saves a copy, but a read error becomes a signal inside the transport. |
| One request per node for several units | Not built. The slots of a stripe are on different nodes. |

## What remains

One run each at `e0cb4f1`, on the disk with a warm page cache, in percent of the busy samples of the whole machine:

| Part | HEAD | GET 160 KB | GET 4 MiB | GET 1 GiB | PUT 1 GiB |
| --- | --- | --- | --- | --- | --- |
| Operations per second | 152,209 | 25,568 | 1,473 | 6.16 | 0.76 |
| Server CPU per operation | 88 µs | 658 µs | 12.0 ms | 2.8 s | 10.3 s |
| Load generator | 29 | 16 | 14 | 14 | 6 |
| AES-GCM between nodes | 0 | 16 | 22 | 24 | 19 |
| Node sockets, in the kernel | 4 | 15 | 16 | 16 | 13 |
| Node connections: copies and frames | 3 | 11 | 12 | 11 | 9 |
| Drives: system calls and trailers | 0 | 9 | 12 | 13 | 9 |
| Gateway: slot requests, copy, checksums, encoding | 0 | 8 | 8 | 8 | 7 |
| MD5 | 0 | 0 | 0 | 0 | 21 |
| Client sockets, in the kernel | 13 | 7 | 8 | 9 | 2 |
| HTTP and S3 | 15 | 4 | 1 | 1 | 1 |
| SigV4 | 5 | 1 | 0 | 0 | 0 |
| Index client | 11 | 3 | 1 | 0 | 0 |
| Index lookups | 9 | 4 | 1 | 0 | 0 |
| Raft | 2 | 2 | 1 | 0 | 3 |
| Go scheduler, heap and other | 10 | 6 | 5 | 4 | 11 |

| Case | Limit |
| --- | --- |
| HEAD | CPU, with no large part. The load generator and the client socket are 42%, which any store pays. Linearizability, from the index client to Raft with its messages, is 29%. |
| GET 160 KB | CPU. The hop from the drive's node to the gateway is 42%. |
| GET 4 MiB and 1 GiB | CPU. That hop is 50%. Twice the rate would need all of it to be free. AES with 512-bit instructions and no copies around TLS could save at most a third. |
| PUT 1 GiB | The disk. 63% of the cores are idle. |

With many ranges each read needs a Raft round of its own: 10% of a HEAD profile with about 55 busy ranges. One confirmation
for all groups of a store would remove that, and was not built.

## PUT and GET in 0.4.0

1. The gateway reads the body in records of at most 4 MiB, [encrypts](../docs/architecture.md#encryption) them, and computes a CRC32C per 64 KiB.
2. It packs the records of concurrent PUTs into a **stripe**, cuts that into `k` units, computes
   parity, and sends one unit to each of `n` drives. It computes the MD5 meanwhile or, under load and with
   AVX-512, for all uploads of the stripe together, once it is sent.
3. It waits until the stripe satisfies the **durability rule**: the synced units decode it without any one site and any one more drive.
4. The gateway commits the object's row, with the **locators** of its records, to the range that
   owns the key. This is the linearization point.
5. It acknowledges the PUT.

A stripe costs a message and a sync on each drive, so a busy gateway collects uploads for 25 to 80 ms, depending on the load. Records of 1 MiB and more
go into separate stripes, which [yield the link](../docs/flow-control.md#scheduling) to photos.

A crash before step 4 leaves only unreferenced bytes, which the collector reclaims. A GET reads the
row [linearizably](../docs/replication.md#reads), then the blocks that hold its records, and decodes from other drives if
one is slow, absent or corrupt. No byte leaves before its checksum is verified.

The row takes one round trip between sites, or two if a leader in another site serves it. The gateway meanwhile reads the
first record at the locator of an unconfirmed row, and uses those bytes only if the confirmed row has
the same locator. It also caches objects of one record and at most 1 MiB by locator; a full cache admits
an object at its second recent read.
