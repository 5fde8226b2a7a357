# Code width

## Problem

The durability promise (a site plus a drive) is met by 5+4. The harder requirement is a site outage while
150 of the other 6,000 drives are failed. Every code with half parity stores 2.0 bytes per byte, so the
question is what width buys and what it costs.

## Model

`tristore plan --nodes-per-site 334 --drives-per-node 9 --drive-size 1TB --failed-drives 150 --trials 20000 --group-width W`

| Code | Groups | Drives tolerated after a site | Any object unreadable | Expected share of objects | Rebuild, lower bound |
| --- | --- | --- | --- | --- | --- |
| 6+6 | 6,012 | 2 | 99.2% | 7.8e-4 | 59 min |
| 12+12 | 3,006 | 4 | 9.0% | 3.2e-5 | 110 min |
| 18+18 | 2,004 | 6 | 0.23% | 1.3e-6 | 161 min |

## Measurement

`go run ./test/rebuild -timing deferred -width W`: 36 processes with 250 drive directories each, and
data in every group. One site is stopped and 150 drives are deleted with repair suspended, which is the
worst timing. Then every object is read through S3.

| Code | Seed | Extents by margin | Unreadable objects |
| --- | --- | --- | --- |
| 18+18 | 1 | 1: 3, 2: 3, 3: 111, 4: 667, 5: 2,329, 6: 3,559 | 0 of 58,330 |
| 18+18 | 4 | 1: 7, 2: 18, 3: 131, 4: 809, 5: 2,263, 6: 4,019 | 0 of 40,671 |
| 6+6 | 1 | −1: 5, 0: 350, 1: 3,830, 2: 18,684 | **3** of 108,985 |
| 6+6 | 2 | −1: 21, 0: 387, 1: 3,999, 2: 20,048 | **42** of 102,695 |

The model expects 18 to 19 undecodable extents for 6+6. Fewer objects fail than those extents hold,
because a small object in a surviving data shard needs no decoding. The failed reads were answered with
503. In the second run the site was resumed, and all 110,314 objects were then readable.

**Not foreseen:** with 6+6, 121 and 175 extents stayed at margin 0 for the rest of the outage. The
figures match the groups that lost two drives in the same site. Such a group cannot be fenced: a stale
writer with the two-site code 2+6 needs three drives of that site, and the two absent ones plus one
rolled-back fence are three. Control therefore waits for the site before it replaces those slots. The
data stays readable. With 6+10 and 9+15, the two-site codes of the wider groups, the same block needs more
failures than the code tolerates anyway. The first run waited for these extents and was stopped; the
scenario then excluded them.

Those groups are now rebuilt if the machines of the failed drives run. The options:

| Option | Consequence |
| --- | --- |
| A two-site code of 3+5 | A write needs all eight drives, so one more failure stops the group during an outage. |
| Replace without a fence if no extent is open | The writers of the dark site leave open extents in many groups. |
| Drop the allowance for a rolled-back fence | Weakens I3. |
| **The node answers the fence for its closed drive** | Chosen. The rule and its allowance are unchanged. |

The node answers once its map has the new generation and the drive has no write in progress. Every append is
checked against the map, and a new process reads the committed map before it opens a drive, so the fence holds
if the drive returns. A silent machine cannot be told from one that is cut off together with a stale writer, so
two dead machines in one site still block the group.

## Cost of 18+18 against 6+6

| | 6+6 | 18+18 |
| --- | --- | --- |
| Encoding, one core ([erasure-codec.md](erasure-codec.md)) | 25–30 GB/s | 7–9 GB/s |
| Writes and syncs per stripe | 12 | 36 |
| Smallest stripe on disk | 48 KiB | 144 KiB |
| Bytes read per byte rebuilt | 6 | 18 |
| Inter-site bytes per byte rebuilt, measured | 1.00 | 1.00 |

The smallest stripe matters at low load. One preload wrote about 930 MB of 16 KB objects, slowly and
through 24 gateways, and with 18+18 it occupied 7.5 GB. Wide codes need gateways that fill their stripes.

## The main job at each width

`tristore dev --nodes-per-site 12 --site-rtt 20ms --range-write-limit 4000 --set group_width=W` at `bee39df`, on one 32-core
virtual machine with one disk. `tristore bench --warm-up 2s --rate RATE:3s` uses 12 of the 36 gateways. Hard-disk speed is 10 ms a seek
and 150 MB/s on every drive. Cells are the median and range of three alternating runs, with latencies in ms. No request failed.

| Drives | Code | PUT p50 | PUT p99 | GET p99 | Server cores | Objective met | Shard bytes per payload byte |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Fast, 2,000 PUT/s | 6+6 | 119 (95–3,047) | 174 (137–4,915) | 64 (58–3,899) | 12.0 | 2 of 3 | 2.02 |
| Fast, 2,000 PUT/s | 12+12 | 133 (117–239) | 215 (169–430) | 60 (58–145) | 10.9 | 2 of 3 | 2.04 |
| Fast, 2,000 PUT/s | 18+18 | 149 (141–438) | 235 (235–679) | 61 (60–206) | 12.8 | 2 of 3 | 2.08 (2.07–2.08) |
| Hard-disk speed, 1,000 PUT/s | 6+6 | 111 (107–111) | 161 (157–165) | 66 (65–68) | 7.8 | 3 of 3 | 2.04 |
| Hard-disk speed, 1,000 PUT/s | 12+12 | 133 (125–161) | 247 (194–446) | 103 (84–111) | 9.0 | 2 of 3 | 2.07 (2.07–2.08) |
| Hard-disk speed, 1,000 PUT/s | 18+18 | 239 (219–251) | 339 (323–614) | 117 (113–125) | 12.4 | 0 of 3 | 2.10 (2.09–2.11) |

The host delayed the virtual CPUs by 860, 533 and 7 s in the three rounds of about 170 s. The first round is the upper end of every
latency range on fast drives, and its 3 s for 6+6 says nothing about the code. In the third round, PUT p50 / p99 on fast drives was 95 / 137,
117 / 169 and 149 / 235 ms, with 9.3, 10.2 and 12.6 cores.

So 18+18 costs a third more CPU in that round, and on hard disks twice the PUT latency of 6+6, which misses the objective in every run. Each
stripe needs three times as many syncs, and here all of them reach one disk. The widths were not compared on separate machines in these runs.

## Decision

The default follows the cluster: 6+6 below 48 drives per site, 12+12 below 120, and 18+18 above. A small
cluster has few groups and does not have 150 drives to lose. `group_width` overrides it.
