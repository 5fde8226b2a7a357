# Operations that were slower than in release 0.2.0

## Problem

[One comparison](performance-0.3.0.md#other-operations) found eight operations 5 to 30% slower, and PUTs of 4 KiB 12%. Its steps lasted a second, and its client was not kept.
`test/operations` now sends those requests after a warm-up, and reports the servers' CPU time. All runs below are on tmpfs, without added latency.

| One run on 12 cores of a busy machine | 0.2.0, per second | `eaf4f5f` | 0.2.0, server CPU in µs | `eaf4f5f` |
| --- | --- | --- | --- | --- |
| PUT 4 KiB, 5 s | 45,446 | 47,304 | 212 | 206 |
| Range GET | 9,758 | 10,296 | 802 | 757 |
| POST | 4,192 | 4,354 | 2,144 | 2,100 |
| ListMultipartUploads | 2,195 | 2,441 | 1,737 | 1,530 |
| LIST of prefixes | 1,188 | 1,128 | 3,760 | 4,380 |
| CopyObject | 3,697 | 3,540 | 2,698 | 2,792 |
| CompleteMultipartUpload | 8,848 | 8,342 | 906 | 942 |
| DeleteBucket | 126 | 113 | 36,167 | 33,778 |
| DeleteObjects | 132 | 86 | 54,167 | 95,167 |

The first four were not slower in this run. In the profiles of the next three, page faults exceed the whole difference: 834, 493 and 745 samples against 13, 35 and 23.
The heap of a node grows about 80 MB larger, which fits the changes that every replica buffers for the change log, at `GOGC` 300. A process pays for those pages once, but a short benchmark on a new cluster includes them.

## Changes

| Change | Its own gain |
| --- | --- |
| DeleteObjects logs its keys on one goroutine. Each of the 1,000 had grown its stack for the logger. | Samples in two profiles: stack growth 345 and 295 to 5 and 26; logging 263 and 203 to 137 and 115; of about 2,200. |
| The second replica of a two-site read fetches the commit index. It had polled every 5 ms, until the leader's next tick at worst. | In virtual time with 2 ms between sites, the slowest read after a write went from 99 to 10 ms, and with 20 ms from 160 to 82. |
| DeleteBucket does not close its first range twice. | One of five commits. Together with the previous row: 101 and 91 per second to 120 and 102. |
| A batch keeps one iterator for its point reads. | Those reads took 14.6 and 14.5% of the samples of CompleteMultipartUpload, and take 10.5 and 8.4%. |
| An XML child is found without a copy of its siblings. | Not measurable. It was my first guess for DeleteObjects. |

Three alternating runs on an otherwise idle 32-core machine; the later commit has other changes too:

| Requests/s | `eaf4f5f` | `3ceb8b1` |
| --- | --- | --- |
| DeleteObjects | 90; 117; 111 | 133; 148; 136 |
| DeleteBucket | 74; 86; 79 | 111; 121; 122 |
| CompleteMultipartUpload | 11,651; 13,370; 14,060 | 13,431; 14,149; 14,654 |

The ranges of the last row overlap.

## Against 0.2.0 afterwards

Three alternating runs on the same kind of idle machine, with `-scale 0.5`. The PUTs have 8,192 connections, for 2 s after 1 s of warm-up.

| Per second | 0.2.0 | `8717330` | Medians |
| --- | --- | --- | --- |
| PUT 4 KiB | 115,682; 139,374; 143,770 | 119,482; 131,995; 128,393 | −8% |
| CopyObject | 7,596; 7,912; 8,199 | 7,536; 7,787; 8,169 | −2% |
| CompleteMultipartUpload | 15,975; 16,023; 15,738 | 15,704; 15,711; 16,051 | −2% |
| DeleteObjects | 207; 184; 180 | 164; 179; 172 | −7% |
| DeleteBucket | 155; 153; 152 | 143; 140; 142 | −7% |

**The two deletions are still slower, and small PUTs in two of three pairs.** DeleteBucket now reads the bucket's emptiness in two sites. The PUTs grow the nodes to 4.8 GB in all
where 0.2.0 reaches 3.5 GB, within those 3 s; I did not measure a longer run on this machine.

## Left as it is

- DeleteObjects writes one log line per key, which 0.2.0 did not, and that is a tenth of its CPU time. A buffer would lose lines in a crash.
- The replicas' check of each row's encoding takes 2% of the CPU time of small PUTs, and collecting the change log 1%.
- On 12 cores, the hot prefix at 40,000 PUT/s saturates both versions, and this one drained its backlog more slowly in three of four pairs: PUT p99 in seconds 2 to 6 was
  1,040, 696, 463 and 283 ms, against 240, 512, 256 and 631. At 30,000 PUT/s it was 227, 186 and 236, against 170, 178 and 158. [32 cores](single-machine-0.3.0.md#a-hot-prefix) are not saturated.
