# Repacking

## The problem

Ingest closes a stripe for latency, so at 3 PUT/s per gateway a stripe holds one photo. On 18+18 the photo mix took 2.61 to 2.63 bytes
per byte and 11 drive reads per GET, and 10 KB objects took 4.94 on 6+6. Each gateway also left a small extent every 10 minutes.

Measurements are from `go run ./test/repack` on tmpfs, on a 32-core machine with a load average of 50 to 200 from other work. Bytes
and request counts are exact; times and CPU are noisy. [scaling-0.3.0.md](scaling-0.3.0.md#repacking) has the later figures.

## Rewriting against shared global parity

Three full 18+18 extents on disjoint drives could keep their data and local parity, and share one set of global checks. No locator would change.
This was computed and not built.

| | Shared parity, 3 x 18 data shards | Rewrite to 54+42 |
| --- | --- | --- |
| Bytes per byte, written at saturation (2.04) | 1.81 at best | 1.79 |
| Written at 3 PUT/s (2.62) | 2.33, because the padding stays | 1.79 |
| Drive reads per GET, and extent rows | unchanged | 1.2, and about one per GiB |
| Bytes read and written per object byte | 1.0 to 1.3, and at least 0.28 | 2.9 with the verification, and 1.79 |
| Index writes | none | one per object |
| Compaction and re-encoding | a second mechanism, which must update the shared parity | the same mechanism |

Sharing is three times cheaper, but helps only extents written at saturation: a few days of the year. It would also make a repair
depend on three groups. Rewriting won.

## Ordering by key

A model of one gateway's share of 160 PUT/s, with sessions of 8 photos on average, 2 s apart. Cells are contiguous runs per photo of a session.

| Gateways | A session uses | Arrival order | Sorted within a stripe (170 photos) | Within an extent (6,700) |
| --- | --- | --- | --- | --- |
| 12 | one gateway | 1.00 | 0.27 | 0.13 |
| 12 | any gateway | 1.00 | 0.85 | 0.64 |
| 400 | one gateway | 0.60 | 0.13 | 0.13 |
| 400 | any gateway | 1.00 | 0.98 | 0.98 |

Sorting a whole extent either holds 1 GiB in memory or reads the inputs at random, at 11 seeks per photo in place of about 0.2. Sorting a stripe
is free, and gains the same at full scale, so the repacker does that. Gateways do not combine the reads of different GETs, so only a drive's
own cache and shorter seeks benefit. The hard-disk model has neither, and that gain is unmeasured.

## Unit size and padding

Objects of at most 1 MiB average 97 KB, so a GET reads `1 + 97 KB / unit` drives: 1.37 at 256 KiB, 1.19 at 508 KiB and 1.09 at 1 MiB. A stripe of 54 units of
508 KiB needs 75 MB with its records; 1 MiB would need 150. Measured: 1.20 to 1.23. The payload is capped at 32 MiB, which gives 84+60 units of 390 KiB and a computed 1.25.

Rounding each unit to a block costs 0.4%. Ending a stripe at the record with the least padding in its last sixteenth lowers a full
54+42 output from 1.7899 to 1.7849 bytes per byte (`TestFullOutputOfPhotosHasLittlePadding`). The code itself takes 1.7778. Runs of 2 GB gave 1.794 before this change and
before recovery points existed, and 1.802 with both; their outputs are partly filled.

### What the excess over 1.785 is

One run of 5,848 MB on 102 nodes. Its saturating GETs were refused at a load average of 300, which ended `test/repack` before the repacking. The cluster was
restarted with `tristore dev --set repack_age=1s`, and the files were counted by extent kind. The audit found all 36,988 keys; reads were not measured again.

| MB on the drives | Before | Repacked, 12 minutes after the start | 49 s after setting `checkpoint_period` to 20 s |
| --- | --- | --- | --- |
| Object extents | 15,325 | 10,444 | 10,444 |
| Recovery extents | 21.6 | 74.8: control's log and manifests 40.4, index log 33.5, checkpoints 0.9 | 15.3 |
| Other files of 408 drives | 6.7 | 8.0 | 8.0 |
| Bytes per byte | 2.626 | 1.8001 | 1.7900 |

Two guesses were wrong. Partly filled outputs cost only 0.001. Nor is the rest a constant that more data dilutes: it is mostly change logs, and a run shorter
than `checkpoint_period` keeps all of them. A cluster keeps only about that period's logs, so their share falls with its age.

## Memory

A stripe of a wide code and a full plan could take 175 MiB, whatever `memory_limit` was. They now get a quarter and a sixteenth of it. Releasing
records during the encoding would have kept the layout, but the 144 units alone take 63 MiB, half of the lowest limit; it was not built.

Below 512 MiB the stripes therefore shrink. At 128 MiB a full 54+42 output takes 1.8029 bytes per byte and 1.67 reads per photo. A node assesses
extents by its own limits, or it would repack its own outputs forever. A node with more memory may repack them once more.

Twelve nodes with all roles and 128 MiB repacked 900 MB of photos to 54+42. The largest heap after a collection, with buffer pools, fell from 100 to 85 MiB in one run.
The largest resident size fell only from 154 and 147 MiB to 142 and 141 in two runs: the heap grows to its soft limit of 109 MiB either way, and 30 MiB are pages of the executable.

## Verification

Transferring all slots would move 1.78 bytes per byte. The repacker transfers the data units, and has the parity drives check their blocks and
return their XOR, as the scrubber does: 1.0. Locators come from the directory that was read back. A merged record has new checksums, so it
is also compared piece by piece with the old ones. The gateways' writer was not reused: it skips slow slots and commits before the seal. Its background mode is deleted.

The price of "complete on every slot": a cluster whose groups all contain one stopped node does not compact until the node returns or is rebuilt.

## Finding the work

Scanning a group's rows each minute would cost control millions of rows where repacked and new extents share groups. The collector already reads every
directory once, so it stores a reason in the row, and a work index ranks those rows. Rows of earlier releases have no reason; the group's summary shows whether any is left.

No flag marks an output. It is judged by its layout like any extent, so a cluster that grows into a wider code converts over one audit period.
`TestOutputIsNeverPackedAgain` guards against a loop. Merging every small output again would copy up to 512 MiB per period, so an extent is merged only if it
grows by half. In `TestYearOfDailyLoad`, a node that receives 3 TB, 300 GB and 30 GB a year copies each byte 1.02, 1.63 and 3.45 times, and keeps 1.19, 1.60 and 1.52 rows per GiB.
That model lets a node merge its own outputs. Real outputs go to any group, and with `repack_age` at 1 s, runs of 0.5 to 3 GB made 1.3 to 1.7 copies.

## Groups

Wide groups alone give 0.03% for a site and 150 of 9,000 drives. The 2,000 ingest groups would still hold the last hours' photos, and add 0.26%. Beside wide groups,
a drive is therefore in 2 ingest groups and not 8, down to 256 groups: 0.065%, and 0.095% together. A cluster that already has its ingest groups keeps them.

## What failed

- **Headroom from heartbeats.** At 90% full, outputs that the drives had not reported yet made a drive full for clients. Adding what the extent table holds
  beyond a drive's report still failed 2 runs of 8, probably because open extents hide the difference. The allocator now reserves each output's size for 5 s.
- **The test of that headroom** still failed once. It shrank the drives and enabled repacking at the same instant, while control had the old capacity.
  A probe exceeded the headroom in 1 of 6 runs, within 0.8 s, and in none of 6 that first waited for the drives' reports. The test now waits.
- **Hedges.** With a site down, a late local decoding falls back to 65 or more slots, and a hedge that won was free. At 816 concurrent GETs that gave 8.10 reads per
  GET. Charging ten reads per request gave 3.10 and 2.17, in runs so short that each gateway's initial budget dominates. At 4 concurrent GETs it is 1.62.
- **Whole-stripe recovery** reads up to 55 MiB for one GET, and had no limit. It now has one.
- **A full site.** Once writers tried two-site geometries, a refusal by drives that were all full took 1.5 s, because the rate limit of the group search outlasted
  the drives' backoff. The search now runs at once when the last writable spare is lost.
- The first wide measurement showed 2.000 bytes per byte: it was taken while outputs were being merged.

## Crash points on real processes

A development node sends itself SIGKILL at one named point. Which node maintains a due extent is hard to predict, so the tests set the point on a whole site.
`TestCrashAtEveryRepackAndCollectionPoint` caused 15 crashes at the ten points in 89 s of load, and lost nothing. Each random schedule ends with four such episodes,
which leaves the first 14 of every seed as they were. `gc.before_search` needs an unrecoverable extent, and is not among the ten.

## An outage during a rebuild

Single runs of `go run ./test/rebuild -repack-width 96`. Every object was readable in both.

| Further flags | Result |
| --- | --- |
| `-preload-bytes 600000000 -extent-bytes 1000000 -rate 300 -timing deferred`: 9,000 drives, 535 extents for 750 wide groups, 150 drives deleted | Lowest margin 3; 0.98 inter-site bytes per byte. With repair, PUT p99 went from 199 to 324 ms and GET p99 from 71 to 203, which misses 1.5 times. The machine was overloaded, and the cause was not isolated. |
| `-drives-per-node 4 -width 24 -failed-drives 3 -preload-bytes 1500000000 -extent-bytes 100000000 -size-scale 1 -rate 0 -disk-slowdown 4` | 17.1 of the 26.1 MB/s that the drives allow, over only 51 MB; 1.00 inter-site bytes per byte. |
