# Client latency during repacking

**Partly superseded:** the [link scheduler](link-scheduler.md) has replaced the pacer of repacking.

## The problem

Three runs of `test/repack -rate 30 -duration 15s -client-rate 100 -window 60s -node-bandwidth 60MB` raised GET p99 by 18, 84 and 57%.
All figures here are in ms, for objects of at most 1 MiB. Two or three clusters ran at once on 12 cores.

## Multipart uploads cause most of the tail

A temporary build logged every request and drive operation. A control run never lowered `repack_age`.

| Window | GET p99 | Of GETs during a request of over 8 MiB | Of the others |
| --- | --- | --- | --- |
| Before repacking | 138 | 505 | 73 |
| During repacking | 125 | 230 | 77 |
| Control, first | 107 | 236 | 68 |
| Control, second | 125 | 213 | 64 |

Those 9% of the GETs include 182 of the 207 that took over 90 ms, nearly all during an upload. A window has three uploads of 15 to 50 MB on average, and each
delays about 15 GETs. The p99 of 2,400 GETs is the 24th slowest, so the random count of uploads decides it. `-multipart=false` now omits them.

## The rest is mostly the link

That build switched modes every 4 s within a run. Each row pools three clusters, and omits GETs during large requests.

| Mode | GETs | p90 | p95 | p99, and its 90% bootstrap interval | Written, MB/s |
| --- | --- | --- | --- | --- | --- |
| Repacking | 1,888 | 55 | 62 | 78 (73 to 91) | 19 |
| Its I/O takes no time at the drives | 1,713 | 55 | 60 | 78 (71 to 85) | 18 |
| Its frames take no time on the links | 1,720 | 49 | 54 | 71 (65 to 74) | 19 |
| Both | 1,601 | 49 | 53 | 64 (61 to 67) | 20 |
| Second series: paused | 1,499 | 49 | 54 | 68 (64 to 79) | 0 |
| Repacking | 732 | 55 | 60 | 73 (69 to 77) | 23 |
| Three times the pacer's interval | 1,507 | 51 | 56 | 70 (65 to 77) | 5 |
| Units split into three requests | 1,487 | 52 | 56 | 65 (63 to 71) | 22 |
| Split, at three times the interval | 1,419 | 50 | 55 | 69 (66 to 71) | 5 |

With free links and drives, repacking still uses processors, writes the index and changes locators, and latency is that of the paused mode.
It takes under 3% of the drives' time, beside the clients' 40%. But a stripe holds 8 MiB even on 6+6, so a unit has 1.4 MB and occupies the link for 23 ms.
The emulated link is a FIFO queue of whole frames. A real one interleaves the packets of connections, so it should suffer less; that was not measured.

## Splitting units

A longer interval gains as much as splitting, but 5 MB/s is too slow: repacking a day of 10,000 PUT/s within a day needs 13 MB/s of writes per 36 drives.
A paced repacker therefore appends and verifies units in requests of at most 640 KiB. The units of 18+18 and wider codes are smaller, and do not change.
Reads of inputs are not split. Three simultaneous pairs with `-multipart=false`, p99 before / during repacking:

| Units | PUT | GET | Written, MB/s |
| --- | --- | --- | --- |
| Whole | 199 / 203, 203 / 203, 203 / 207 | 73 / 75, 69 / 79, 69 / 83 | 29, 28, 32 |
| Split | 195 / 203, 195 / 203, 199 / 199 | 69 / 73, 67 / 71, 71 / 77 | 27, 24, 25 |

Splitting costs 15% of the rate. Its gain at p99 is within the noise of one window: a control run without repacking or multipart uploads gave 67 / 81.
The evidence for it is p90 and p95 above. Resolving 10% at p99 needs much longer windows, especially with multipart uploads.

With 9 drives per node and 54+42, the repacker wrote 30 to 38 MB/s, where that day needs 35. On links of 60 MB/s, no rate is left to trade for latency.
