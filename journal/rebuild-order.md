# Rebuilding from the triple, and one order for background work

The measurements here are of commit `261b4f9`, a development tree beside 0.4.0. [relayed-triples.md](relayed-triples.md) has what was ported and changed.

**Decision.** A rebuild reads its triple, and uses partial sums only if that is broken or an inter-site link is congested. Drives and
links serve rebuilds by margin, then urgent rewrites, then everything else. Rebalancing runs in passes. This replaces the source
selection of [repair.md](repair.md) and the pacer of [repair-pacing.md](repair-pacing.md).

## Problem

On 9,000 drives at 40,000 PUT/s with a site down, urgent rebuilds of 0.3.0 wrote 28 MB/s, while moves wrote 67 MB/s and the scrubber read
1,120 MB/s. The backlog grew. With all sites up, a rebuilt byte cost 22 bytes of reads, to keep the inter-site traffic at one.
Under churn, 288 slots of a small cluster were moved 469 times in 6 minutes. `admin progress` predicted 19 hours for a repair of 47 s.

## Sources

The destination reads the two other slots itself. Sending them through the partial-sum call would have kept one code path, but
a node would then hold a grant of its link while it waits for another node's admission, which waits for that node's link.

Slow transfers do not show which link is congested, and partial sums multiply the traffic of the machines' links by nine. So after four
transfers of over 500 ms from one site, a node reads the same blocks within its own site, and avoids that site for a minute only if this is four times
as fast. Only a test in virtual time covers this.

## Order

- **A gate in control** that admits only the lowest margins was not built. The weakest extents are in one or two groups, and the rest of the
  cluster would be idle for as long as one slot takes. Each request carries its margin instead, which postpones its deadline at the link and the drive.
- A step of 400 ms per margin suits a drive. At a link, whose queue held 5 s of reads, margin 3 still took 11 s of a rebuild of 18 s. The step there is now 2 s.
- **Weights** cannot hold other work to a tenth, because repacking had 10 and repair 15. Behind repair, a queue now starts operations 500 times their duration apart.
  A fixed interval of 3 s left other work 13% of a busy hard disk's background reads, and would starve compaction on a fast drive.
- Repair had 15% of a drive whenever a client had used it within 100 ms. It now gets 80% of the time without a client operation, if that is more.
- A scrub or a repacking output that waits that long for each drive would only time out, so those jobs, and moves, do not start during a rebuild, for a bounded time.

## Destinations and rebalancing

The drive with the lowest load is the empty one that replaces the lost drive, so it received all eight slots, one after the other. Slots now go to the machines
with the fewest rebuilds, and the new drive is filled afterwards. That doubled the work where it gained nothing: a simulated schedule with seven replaced
drives was still moving tiny slots after two minutes. Slots under 4 MiB are therefore not spread.

The rebalancer's minimum gain did not prevent oscillation, because under churn the groups' sizes change by more than that between two plans. A pass now
plans against the sizes at its start. In a model in which every size changes by up to half each second, 432 slots have 25 moves in 6 minutes.

## Few extents

The weakest extents and the last ones are few, and each decoded one window at a time. On separate machines the last 15% took 6 of 11 s.
These are single runs of `go test ./test/outage -run DuringRebuild -site-down -failed-drives 7 -rate 200 -preload-seconds 16 -rebuild-seconds 12`, some with 10 s.
Its storage links carry 29 to 42 MB/s in both directions together. The first four rows precede unrelated changes of the read path.

| Variant, with a site down | GET p99 of the worst second, ms | Rebuilt, MB/s |
| --- | --- | --- |
| No repair | 78 | 0 |
| **Four tasks per destination drive** | 105 | 11 |
| And the link pauses after a transfer that exceeds its window | 117 | 9 |
| And a minimum window of 128 KiB | 80 | 6 |
| Eight tasks per drive | 251 | 16 |
| And the pause | 266 | 12 |
| Eight tasks, and four windows of partial sums at once | 598 | 11 |
| And the pause | 219 | 7 |
| Or a grant of the destination's link for each sum | 227 | 3 |
| Or both | 80 | 6 |

I expected concurrent windows to speed up the partial sums. They only made bursts: a sum arrives when its site has computed it, and no scheduler sees that.
A grant that is held for the whole call blocks the node's own reads for other sums. So only triples are read several windows at a time.
With twice the failed drives, the first variant had 227 ms. A second call that fetches a finished sum under a grant would remove the bursts, and was not built.

## Against 0.3.0

The commands of [performance.md](../docs/performance.md#rebuilds), alternated on an otherwise idle machine. The newer build also has the other changes of 0.4.0, and the changes
above were not measured one by one. Its runs with all sites up precede the concurrent windows, and had eight tasks per drive. The clients' capacity was not measured.

| | 0.3.0, all sites | Now | 0.3.0, a site down | Now |
| --- | --- | --- | --- | --- |
| MB | 413; 447; 430 | 487; 478; 487 | 239; 285; 271 | 272; 267; 321 |
| Seconds | 78.0; 83.9; 57.9 | 6.5; 7.0; 6.6 | 56.0; 56.1; 57.5 | 12.3; 12.6; 13.5 |
| Late PUTs, % | 0.5; 6.6; 17.8 | 0.5; 1.6; 24.9 | 0.3; 1.1; 1.6 | 0.5; 1.2; 0.9 |
| GET p99 of older objects, ms | 123; 147; 225 | 95; 98; 110 | 312; 317; 438 | 157; 142; 158 |
| Seconds until the lowest margin is gone | 56.7; 62.4; 48.3 | 1.6; 5.4; 1.7 | 20.6; 42.1; 30.7 | 5.1; 6.7; 2.9 |
| Seconds that its share of the backlog needs | 3.5; 4.6; 13.7 | 0.6; 2.1; 0.2 | 1.6; 4.1; 0.6 | 1.8; 2.5; 1.0 |
| Estimate after a tenth / actual | 4.0; 2.4; 4.3 | 0.9; none; 1.8 | 6.0; 7.6; 2.3 | 6.2; 3.4; 2.6 |

- The lowest margin misses twice its share. It needs only 0.2 to 2.5 s here, which is about the time of the fences and of one window.
- The estimate misses a factor of two in rebuilds of 12 s, whose first tenth is the start. It held from 30% on, and after a tenth of a rebuild of 62 s (1.35).
- I did not find why a quarter of the PUTs were late in one run. The run of 0.3.0 before it was also its worst.
- With the site stopped in mid-rebuild (single runs on a busy machine), 18 and 17 s were needed. In the second, one extent of margin 3 was the last. I suspect that it
  waited for two timeouts of the stopped site, so a site is now avoided after one failed read; that was not measured again.

Without clients, on drives 8 to 10 times slower than a hard disk, in single runs:

| Case | MB/s; from 10% to 90% | Roofline |
| --- | --- | --- |
| 18+18, a site down, 2 of 26 drives | 5.0; 7.2 | 7.8, with all drives busy |
| 18+18, all sites, 2 of 78 | 24.9; 43.8 | 75, by the destination of the largest slot |
| 54+42, all sites, 3 of 104 | 19.9; 29.9 | 87, the same; 2.00 bytes read per byte |

None reaches 70% as a whole. They last 9 to 62 s, including fences on the slowed drives. That roofline also ignores that a drive can be the source of several
slots, which limits 150 drives in `tristore plan`. Moving the slots of such a drive to partial sums could gain up to a factor of four there, and was not built.

## The first seconds

Logs of each task explained most of the two misses above.

| Cause | Change |
| --- | --- |
| A task reported its blocks only after a time slice of 3 s. | The destination counts them as it writes. The estimate after a tenth was then 2.6 times too high, in one run. |
| The rate included the time until the first windows arrived. | It covers the second half of the samples since the start: 1.5 and 1.4 times, in two runs. |
| Tasks that began before control had marked the site down kept margin 9, where later ones had 5. Their partial sums took 5.4 s, against 0.7 s. | The destination lowers the margin by the slots that it cannot reach. Sums then took 0.5 s at margin 4, and 1.9 s at 5. |
| A third of the groups have their maintainer in the lost site, and the next one waited up to 2 s for its poll. | It polls when the map changes. |

Cancelling a time slice when the map lowers its margin was worse. The partial sums that it has requested run on, so the rebuild took 14 s, and wrote 371 MB for a backlog of 276.

These runs alternated on 14 cores of a busy machine, with a site down, `-preload-bytes 6000000000 -rate 200`, and samples every 100 ms.

| | Before | After |
| --- | --- | --- |
| Estimate after a tenth / actual | 2.6; 3.6; 3.8 | 1.5; 1.0; 1.3 |
| After half | 1.0; 1.6; 1.6 | 0.4; 0.3; 0.4 |
| Seconds until the lowest margin is gone | 1.8; 1.9; 4.1 | 0.7; 2.3; 1.8 |
| Seconds that its share needs | 1.3; 0.7; 1.1 | 0.0; 1.8; 0.8 |
| The two lowest margins: time / share | 3.4; 2.2; 1.5 | 2.3; 1.2; 1.9 |
| Rebuilt, MB/s | 23.1; 24.6; 22.9 | 22.6; 22.2; 21.9 |

- Halfway, the estimate is now 2 to 3 s too short, because the last extents are slower. With all sites up, the whole rebuild took 3.2 s, and the first estimate was 9.1 s for 2.0: heartbeats are a second apart.
- The lowest margin still misses twice its share in some runs. Groups whose maintainer is lost wait for `node_down_timeout`, and the extents of lost writers for their seals.
- The earlier "none" was probably the measurement's error. It combined a summary with a newer map, so a replaced slot appeared rebuilt for one sample.

On the reference cluster, the backlog rose from 1.55 to 3.22 GB in 5 s of an outage, and I suspected writes to failed drives. But the part that the estimate counted fell to 1.44 GB.
The rest was on the lost site: four abandoned extents had just been sealed, presumably without its 12 slots. `admin progress` now shows both parts.
Running rebuilds also stall once when a site falls silent: for the 3 s after which a connection fails, or twice that in virtual time if control does not notice. That was left.

## Small moves

Seed 242 of the simulation was still refilling two nodes after 2 minutes. With ten groups, two slots move at a time, and each took about 4 s: a wait for the maintainer's poll, and
the round trips of dozens of tiny extents, four at a time. A move now starts with the change of the map, and runs 16 copies of up to 256 KiB at once.
The seed then converged in 73 s with 126 slot changes, and in 36 s with 100; before, it needed 104 s with 104. The two changes were not measured separately.
