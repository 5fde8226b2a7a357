# Rebuilding repacked data

## Problem

On 54+42, repair without clients reached half of what its drives allow, and on 9,000 drives it seemed to raise GET p99 by 1.5 to 2 times.
[repair-pacing.md](repair-pacing.md) has those runs. Neither cause had been isolated.

## Without clients

A temporary build logged the start and duration of every operation of the slowed drives. In one run of the old version, the 91 drives spent their time as follows
between the first source read and the last write. About 3 s of fences preceded those 25 s.

| Use | % |
| --- | --- |
| Source reads, at the roofline's one seek per MiB | 59 |
| Further seeks, because shards of about 2 MB end in a short window | 13 |
| Witness writes of the 48 live index and control stores, which the slowdown makes eight times as expensive | 5 |
| Rebuilt shards, and the small recovery extents | 3 |
| Idle | 20 |

The busiest drive was at 98% and the least busy at 60%. The earlier conclusion that skew does not matter was wrong: the busiest drive set the duration.

Skew grows with the cluster. With 150 of 6,000 drives lost, a wide group lacks 1.6 slots on average, and each cost 54 reads. A drive in eight groups then takes part in 12.8 ± 3.6
passes over a slot, and the busiest of 6,000 in about twice the mean (derived).

### Changes

- **Secondary shards.** A rebuild also computes the extent's other missing shards in its site. The combiners return one partial sum per shard from the same reads, so the
  inter-site traffic stays at one byte per byte. For 150 of 6,000 drives that divides the reads by 1.45 on 54+42 and by 1.7 on 84+60 (derived).
  A secondary shard is abandoned at any irregularity, and its own rebuild resumes the file, so no recovery path exists twice.
- **Sources by latency.** With a site down, about 62 slots can supply the 54 sources. Each window omits those whose last read was slowest.
- **Shared fence writes.** A drive's first fence of a round also stores the generations of its other groups that are being fenced.
- **Starting at the map change**, and not at the next poll. It was removed again.

Single runs on the same data, in MB/s, where the drives allow 12.8 with `k` reads per shard:

| Version | Whole rebuild | From 10% to 90% |
| --- | --- | --- |
| Before | 6.9 | 9.6 |
| Secondary shards | 10.2 | 16.2 |
| And starting at the map change | 10.3 | 15.9 |
| And shared fence writes, and no inventory after a replacement | 10.6 | |

Then `-repack-width 96 -drives-per-node 4 -width 24 -preload-bytes 5000000000 -extent-bytes 400000000 -size-scale 1 -rate 0 -disk-slowdown 8 -timing deferred`, with
seeds 1 to 3, each on a copy of the same stopped cluster. The load average from other work was about 100 to 200.

| `-failed-drives` | Version | Whole rebuild | From 10% to 90% |
| --- | --- | --- | --- |
| 5 | Before | 7.8; 7.8; 7.4 | 9.4; 9.3; 8.6 |
| 5 | All but sources by latency | 12.0; 12.1; 12.4 | 15.9; 15.4; 17.5 |
| 5 | All | 12.9; 12.7; 14.3 | 16.7; 16.4; 22.0 |
| 5 | Roofline with `k` reads per shard / per site and extent | 12.8 / 21.8; 21.1; 25.3 | |
| 3 | Before | 7.2; 7.1; 7.2 | 8.8; 9.3; 8.8 |
| 3 | All | 9.5; 9.4; 12.8 | 13.5; 13.7; 18.6 |
| 3 | Rooflines | 13.0 / 16.8; 16.6; 27.0 | |

### The limit

That is 72 to 112% of the former roofline, but **47 to 60% of the one with shared reads**, and 69 to 87% of it in the middle. In the first run with five drives, three factors multiply to the 59%:

| Factor | Share | Cause |
| --- | --- | --- |
| Time after the first source read | 86% | The rounds of fences take 3 s, once. |
| Drives are busy in that time | 82% | They are at 82 to 91% until the last 2 s. Twelve groups with one or two extents each cannot fill every queue. |
| Busy time that the roofline counts | 84% | Witness writes take 8%, short windows 6% and repeated units 2%. |

A rebuild of hours, with full extents and drives at their real speed, has little of the first and the third. That was not measured.

With one lost drive in each site nothing is shared. The [18+18 command](repair.md#both-again-with-longer-rebuilds) then gave 4.9, 4.9 and 5.1 MB/s of 7.8, as before. In the third run the
24 drives were **97% busy**, so no schedule can gain there. Witness writes took 16% of their time: each node has one drive and two stores, which write once per second, and a seek takes 100 ms.
At a real seek time that is 1.6%, so I left this safety mechanism alone. With `-seed 3` that command does not end, because both drives are in a site with one spare.

### Not built

- Sharing reads between the shards of both sites would divide the reads by 2.0 in place of 1.45, at 1.21 inter-site bytes per byte (derived). With one
  lost drive in each site it costs 1.5 plus the repeated units, which is beyond the budget.
- Windows of 4 MiB would be 1.8 times as fast on idle hard disks, but a client would wait 38 ms behind one.

## Beside clients

The old preload left about 200 ingest groups empty, because repacking empties them. It now fills all wide groups, and then all ingest groups again.

The clients alone keep 9 of the 12 shared cores busy, so whatever repair adds shows in the tail. Profiles of those cores found 1.3 more with repair:

- **The scrubber took a replacement for a drive that had returned.** Each map change then made the maintainers list all their groups, which was 0.5 cores with its page faults.
  The handlers of repair's own reads were 0.2.
- The fences were 0.4 cores. Their rate was fixed, which is 110 per second on each of 24 live nodes, and 4 on each of 667.
- **The first touch of a huge page took 6.6 ms on this virtual machine**, and 0.07 ms if the page had been used recently. The young processes' heaps were still growing, so
  0.4 to 0.6 cores were in such faults. With other work on the machine, GET p99 was 53 to 170 ms *without* repair, and the ratio between 0.4 and 2.6, whatever the version.

The comparison therefore ran on an otherwise idle machine whose memory had been touched once, with two clusters on 12 cores each. The flags were `-timing deferred -disk-slowdown 1
-window 30s -load-share 0.5 -repack-width 96 -extent-bytes 1000000`, with seeds 1 to 3, on copies of preloaded clusters. The load was 3,036 to 3,130 PUT/s.

| Version | GET p99 without repair, ms | With repair | Highest p99 of a second with repair, older objects | Repair, s |
| --- | --- | --- | --- | --- |
| Before | 56; 52; 55 | 64; 57; 61 | 91; 66; 76 | 32.9; 31.6; 33.6 |
| Secondary shards | 57; 53; 56 | 63; 59; 67 | 103; 89; 85 | 29.1; 27.7; 29.2 |
| And the inventory's changes, and shared fence writes | 55; 55; 52 | 62; 58; 59 | 83; 72; 115 | 29.6; 24.9; 27.2 |
| And 20 ms between the fences of a node | 56; 59; 57 | 56; 54; 54 | 67; 78; 66 | 38.8; 38.0; 38.7 |

PUT p99 was 199 to 207 ms in every period. The second row also has unrelated changes of the same day.

- The old version already kept a ratio of 1.15 there. The earlier 1.5 to 2 is probably the machine; the window of 15 s, which covered only the fences, may add to it.
- Only the slower fences show a gain in latency. They lengthen this small repair, whose last 12 s are then outside the window. From 80 nodes on, they change nothing.
- Every period without repair has two or three slow seconds, about a minute after the processes start; its other seconds have a p99 of about 50 ms. I guessed at the
  scrubber's first round and spaced its inventories, but they remained.

With sources by latency too, single runs on the busy machine with `-window 45s` covered the whole repair. GET p99 was 83 ms without repair and 91 with it, 62 with `-timing at-once`
and 81 with `mid-rebuild`. Several runs of both versions had one to three failed rebuild attempts, whose retries succeeded; I did not keep their logs.

One earlier run was stopped during its read-back, and its log is lost. Ten read-backs of 96,000 to 476,000 keys were now complete, those of the table in 22 to 24 s.
