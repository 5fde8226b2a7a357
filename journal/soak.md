# What grows in two hours

The first soak ran at `9cbb186`, at 80 PUT/s on two cores. Its logs grew by one line per deletion, so `tristore dev` now rotates them. Memory and WALs grew by a tenth in the second hour.

| Minute | RSS, MiB | Threads | Descriptors | WALs, MiB | Index and control tables, MiB | Logs, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 2,039 | 100 | 1,220 | 144 | 13 | 8 |
| 30 | 3,827 | 105 | 1,596 | 961 | 69 | 24 |
| 60 | 4,481 | 106 | 1,635 | 1,431 | 137 | 47 |
| 90 | 4,196 | 107 | 1,669 | 1,515 | 170 | 71 |
| 119 | 4,843 | 108 | 1,581 | 1,593 | 225 | 93 |

I expected three times the rate to reach every limit within two hours, and [it did not](scale-0.3.0.md#two-hours-of-churn). Samples every five minutes showed what grows:

- **Heap.** Between minutes 43 and 88, one index node's live heap grew by 22 MB. Pebble's caches and memtables grew by 27 MB, and no other allocation site by more than 0.6 MB.
  With `GOGC` at 300, each live byte costs up to four resident ones, until `memory_limit` applies. The 12 nodes had 3,145 to 3,615 goroutines, without a trend.
- **WALs.** At minute 90, that node had six index WALs of 27 MiB each, and six control WALs of 1 to 5 MiB. Control's writes hardly follow the PUT rate, so both runs grew by 2 to 3 MiB per minute.
- **Descriptors** rose with the size of the tables in the last 20 minutes. I did not list them.

## What holds each resource

A third soak ran for 66 minutes at 400 PUT/s, on a build shortly before `9cd86ee`, and listed the descriptors. Other jobs overloaded the machine, and exhausted its memory for five
minutes, so 0.5% of the 3.6 million requests were refused or timed out. The histories had no violation. These are totals of the 12 nodes:

| Minute | RSS, MiB | Largest process | Sockets | Open tables | Other descriptors | Index WALs, MiB | Control WALs, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | 4,837 | 812 | 1,049 | 87 | 440 | 1,516 | 12 |
| 30 | 7,565 | 859 | 1,110 | 172 | 446 | 1,578 | 86 |
| 40 | 8,097 | 862 | 1,046 | 311 | 446 | 1,584 | 121 |
| 50 | 8,177 | 882 | 1,045 | 327 | 446 | 1,588 | 161 |
| 60 | 7,989 | 865 | 1,045 | 329 | 446 | 1,588 | 208 |

- **Descriptors** grow only by open tables, which follow the size of the index, up to the limit of Pebble's file cache.
- **Memory** levels off after 40 minutes, with every process below its limit of 1 GiB.
- **WALs.** The index's are constant from minute 30. Control's still grew by 4 MiB per minute, in a constant number of files. Pebble doubles a memtable up to its
  configured 8 MiB, and reuses the files, so they should end near 9 x 6 x 8 MiB. That bound follows from the options; no run has reached it.
