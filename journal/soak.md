# What grows in two hours

The first soak ran at `9cbb186`, at 80 PUT/s on two cores. Its logs grew by one line per deletion, so `tristore dev` now rotates them. Memory and WALs grew by a tenth in the second hour.

| Minute | RSS, MiB | Threads | Descriptors | WALs, MiB | Index and control tables, MiB | Logs, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 2,039 | 100 | 1,220 | 144 | 13 | 8 |
| 30 | 3,827 | 105 | 1,596 | 961 | 69 | 24 |
| 60 | 4,481 | 106 | 1,635 | 1,431 | 137 | 47 |
| 90 | 4,196 | 107 | 1,669 | 1,515 | 170 | 71 |
| 119 | 4,843 | 108 | 1,581 | 1,593 | 225 | 93 |

I expected three times the rate to reach every limit within two hours, and [it did not](scaling-0.3.0.md#two-hours-of-churn). Samples every five minutes showed what grows:

- **Heap.** Between minutes 43 and 88, one index node's live heap grew by 22 MB. Pebble's caches and memtables grew by 27 MB, and no other allocation site by more than 0.6 MB.
  With `GOGC` at 300, each live byte costs up to four resident ones, until `memory_limit` applies. The 12 nodes had 3,145 to 3,615 goroutines, without a trend.
- **WALs.** At minute 90, that node had six index WALs of 27 MiB each, and six control WALs of 1 to 5 MiB. Control's writes hardly follow the PUT rate, so both runs grew by 2 to 3 MiB per minute.
- **Descriptors** rose with the size of the tables in the last 20 minutes. I did not list them.

## With the limits in reach

Those runs ended before the heap had met its limit. A third, at `08119d6`, had a `memory_limit` of 256 MiB and periods of 1 to 15 minutes for quarantine, repacking, checkpoints, scrubbing, audit and erasure.
It offered 100 PUT/s for 85 minutes, nine tenths of them to new keys. Other work saturated the machine, so a sixth of the requests got `SlowDown`. None failed otherwise, and the history had no violation.

| Minute | RSS, MiB | Goroutines | Threads | Sockets | Open tables | Other descriptors | WALs, MiB | Tables, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | 2,580 | 3,714 | 197 | 1,303 | 32 | 769 | 245 | 45 |
| 20 | 2,624 | 3,628 | 254 | 1,203 | 42 | 820 | 295 | 80 |
| 40 | 2,691 | 3,756 | 254 | 1,209 | 82 | 854 | 468 | 176 |
| 60 | 2,622 | 4,140 | 254 | 1,309 | 88 | 838 | 538 | 226 |
| 80 | 2,758 | 3,549 | 259 | 1,238 | 116 | 861 | 643 | 326 |

No leak showed. Memory stops at its limit. The tables grow with the 467,000 keys, and the descriptors with the tables, up to the limit of open ones. The WALs stayed below six memtables per store, 1,152 MiB.
Four nodes peaked at 260 to 265 MiB, which led to [a lower limit for the heap](bug-bucket-configurations-exceeded-memory-limit.md).
