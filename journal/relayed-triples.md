# Relayed triples, scheduled sums and short backfills

This continues [rebuild-order.md](rebuild-order.md), whose source selection and drive scheduler were ported.

**Decision.** For a shard of at least 1 MiB, one source of the triple reads the other and sends the result. A destination fetches every finished sum under a grant of its link.
A seal records the prefix that each skipped drive has acknowledged, and the backfill starts there.

## Relays

A destination that reads both sources receives two bytes per byte. On 1 Gbit/s, its largest slot at 4 PB then takes 41 minutes with 110 MB/s for repair, and a site needs 35 Gbit/s
from each live site for seven days. The sources take turns as the relay, so the same two bytes use four directions between sites: 28 minutes, now limited by the drive, and 18 Gbit/s.
Those figures are calculated. In virtual time, `TestRebuildUsesMostOfIdleLink` rebuilds at over 70% of the destination's link, where direct reads allow 50%.

The earlier tree rejected this, because a node would hold a grant of its link while the relay waits for its own. The relay now stores the sum, and only the second call needs a grant.
That also schedules the partial sums of an outage, so those decode several windows at once too. A relay costs three round trips in place of one; short shards and backfills are read directly.
After any failure of a relay, the time slice reads directly. The congestion detector of that tree, which compared reads, is replaced by the [rates](background-rates.md).

I left out its class for urgent rewrites. An operation that yields to repair now starts after 12 s at the latest, because several repackers at one drive would otherwise pass their timeout of 30 s.

## Backfills

At 80,000 PUT/s, backfills read 386 MB/s to write 4.6 ([where-the-time-goes.md](where-the-time-goes.md)). A writer seals an extent about a second after it skips a slot, so I infer that
18 of those 84 bytes were sources, and the rest the verification of the whole file. Writing the tail first would have restored the redundancy early, but not the reported margin.
The prefix is trusted like a complete slot. A report of damage, a replacement or a [rollback](backfill-prefix.md) verifies the whole file. In a test with shards of 4 MB, a backfill makes at most four reads.
It was not measured at full size.

## Against 0.4.0

The commands of [performance.md](../docs/performance.md#rebuilds), alternated on an idle machine, both cases at once on 16 cores each. The newer build also has other changes of 0.5.0,
and the changes above were not measured one by one.

| | 0.4.0, all sites | Now | 0.4.0, a site down | Now |
| --- | --- | --- | --- | --- |
| MB | 216; 232; 241 | 265; 208; 255 | 135; 150; 144 | 192; 144; 172 |
| Seconds | 35.5; 38.7; 35.9 | 4.0; 3.8; 3.5 | 40.4; 38.3; 31.7 | 9.4; 8.0; 8.5 |
| MB/s from 10% to 90% | 11; 14; 14 | 108; 107; 128 | 7; 8; 11 | 26; 34; 31 |
| Bytes read per byte, without moves | 17.5; 18.2; 16.5, by the backlog | 2.45; 2.29; 2.04 | 15.4; 15.5; 15.6 | 16.7; 16.8; 15.8 |
| Late PUTs, % | 0.3; 0.3; 0.6 | 0; 0; 0.1 | 0.4; 0.8; 0.5 | 0.3; 0.2; 0.4 |
| GET p99 of older objects, ms | 91; 83; 130 | 103; 74; 76 | 138; 298; 94 | 139; 129; 179 |
| Seconds until the lowest margin is gone | 31.1; 29.1; 27.2 | 2.3; 2.2; 2.9 | 24.9; 29.7; 15.1 | 2.9; 4.7; 5.2 |
| Seconds that its share of the backlog needs | 3.3; 1.8; 8.6 | 1.4; 1.4; 1.5 | 0.2; 8.3; 0.0 | 1.2; 0.9; 1.5 |

With a site down, the lowest margin misses twice its share. These times include the 3 to 5 s in which nodes and control notice the stopped site.

Three further runs of each case, without a comparison:

| Case | Result |
| --- | --- |
| The site stops in mid-rebuild | 17, 12 and 16 MB/s; 2.5, 0.7 and 0.6% of the PUTs late; every object read back |
| No clients, 2 of 117 drives that are 12 times slower than a hard disk | 12, 14 and 15 MB/s; 20, 32 and 34 from 10% to 90%. The destination of the largest slot allows 63 and 85 in the last two. |
| 54+42 under load | The runs ended at their timeout of 65 s, without a result. |

**The rebuild without clients misses 70% of its roofline.** These last 11 s, of which the first and last tenth take about two thirds; I did not divide that time further. The rebuild of an empty site
in 84+60 read 2.01 bytes per byte and sent 2.00 between sites, against 5.0 and 1.75, in one run beside a light load.

All these runs started each time slice with up to four windows. At a `repair_bytes_per_second` of 256 KiB, that kept the progress constant for 18 s. A slice now starts with one window, and doubles
that while a fetch takes under half of the slice. The runs were not repeated with that change.

## Destinations

After `site-lost`, the first replacement machine received 60% of the site's slots. Waiting for the others needs a timeout, and the same happens after it.
While a site has under three quarters of the machines of the largest, a drive now rebuilds only its usual number of slots at once, and a machine its usual share of a group.
A site that really is smaller receives the rest in turn. With seven of eight machines starting 20 s late, the first held 17%.
