# Rebuilds in an outage, and the limits of repair

## One decode for both live sites

Without a site no triple is whole, so a shard costs `k` reads. The missing shards of an extent shared those reads only within one site. With 150 drives lost, a group of 84+60 lacks
2.4 shards on average, and `tristore plan` gave 28 hours on links of 1 Gbit/s.

The shards of the other live site now share them too. Each costs a second transfer between sites: its sum travels to the first destination, and the result travels back.
A rebuild leaves such a shard to its own site if the link is congested.

| 150 of 9,000 drives, calculated by `plan` | Before | After |
| --- | --- | --- |
| Time without clients | 28.1 hours | 18.7 hours |
| Bandwidth between sites for that | 5.3 Gbit/s | 10.4 Gbit/s, or 1.3 times the bytes |

These are single runs on real processes on four busy cores: `test/measure rebuild -nodes-per-site 13 -drives-per-node 2 -size-scale 1 -rate 0 -disk-slowdown 4 -extent-bytes 134217728
-preload-gateways 4 -preload-bytes 3000000000`. Each run loses other drives, so the pairs are not exact.

| | Bytes read per byte | Between sites | MB/s from 10% to 90% | Roofline of all drives with one decode |
| --- | --- | --- | --- | --- |
| Before, `-timing deferred -failed-drives 5 -window 8s` | 12.2 | 1.01 | 48 | 71 |
| After | 7.1 | 1.30 | 88 | 90 |
| Before, `-timing at-once -failed-drives 4` | 16.4; 18.1 | 1.01 | 36; 25 | 75; 68 |
| After | 11.2; 15.0 | 1.02; 1.05 | 30; 32 | 79; 60 |

I first ran only the last two rows, and saw almost no gain. Presumably most tasks of such a short rebuild are planned before control marks the site down, and a task keeps its slots.
In a rebuild of hours, that affects the first extents only.

## Twelve hours are out of reach

91% of the groups lose a shard, and decoding any shard reads `k` whole shards of its extent. That is 91% of all object bytes, or 4.2 PB on full drives, over 600 links of 110 MB/s: 17.7 hours.
Chains or trees of partial sums move the same bytes over each sender's link, and a machine holds one slot of a group, so it cannot add anything up locally.

| Way out | Why not |
| --- | --- |
| Storage links of 1.6 Gbit/s or more | Hardware |
| A code that repairs from parts of shards | A new format, and scattered reads on hard disks |
| Rebuild only the weakest extents until the site returns | The order by margin does that first anyway, and the rest would not be rebuilt. |

## The roofline with all sites up

Rebuilds without clients had reached at most half of their bound. In virtual time, one destination with sources of its own reaches 75% of a drive that seeks once for each MiB, or 77% with a site down
(`TestRebuildWithoutClientsReachesMostOfTheRateOfItsDrives`). One run on real processes gave 15 MB/s, and 24 from 10% to 90%, against a bound of 59. Two things explain at least a part of that.

- The first bytes were recorded after 3 of 6.5 s. The fences and the seals come first, on drives that were slowed eightfold.
- The bound considered only destinations. A drive that is the source of two slots halves it. `test/measure rebuild` now prints the bound of the busiest source too.

The same fixed start is most of the lowest margin's delay: 5.4 s against a share of 2.5 in that run, and 9.3 against 4.8 in the deferred one. Shares under a second cannot be met, because a site counts as down after 5 s.
Neither target is shown on real processes. That needs a rebuild of minutes, and so a hundred times the data of these runs. Moving the slots of a busy source to partial sums was not built.
