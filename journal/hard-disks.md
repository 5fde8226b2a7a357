# The seeks of a synced append

The measurements here are of commit `261b4f9`, a development tree beside 0.4.0, except in the last section.

**Decision.** The write path is unchanged. Throttled drives can charge the seeks of the filesystem's journal, which concurrent writes share.

**Problem.** The model of a hard disk charged one seek for each synced append. An append converts an unwritten extent, so the filesystem also commits its journal.

## Requests at the device

200 writes of 64 KiB per file with `O_DIRECT` and `RWF_DSYNC`, as the drives send them, counted in `/sys/block/*/stat` of a loop device with a write cache
and without FUA. One run each. Cells are write requests / flushes per append. The kernel counts a flush without data as a write too.

| Filesystem | Preallocated, one file | Four files at once | Over written blocks, one file |
| --- | --- | --- | --- |
| ext4 | 3.0 / 2.0 | 2.0 / 1.0 | 2.0 / 1.0 |
| ext4 with `fast_commit` | 2.0 / 2.0 | 1.3 / 0.5 | 2.0 / 1.4 |
| XFS | 2.0 / 2.0 | 2.0 / 1.3 | 2.0 / 1.0 |

Appending without preallocation had the same counts. I read the first column as the data, the journal and, on ext4, a separate commit block: two seeks
on XFS and three on ext4, where the third is really a rotation. In the last column only the data is written. No real hard disk was measured.

## The objective

`test/outage -run Starved -index-share 0 -storage-share 0 -storage-nodes 14 -drives-per-node 8 -total-rate 1480 -seek-time 8ms -journal-seeks N` has
4.4 PUT/s per drive, with reads. One run of 10 s each. Cells are PUTs in time, and GET p99 in ms.

| Model | All sites | A site down |
| --- | --- | --- |
| XFS, each write commits alone | 100%; 103 | 97.5%; 186 |
| ext4, each write commits alone | 96.2%; 117 | 88.4%; 239 |
| One seek | | 97.3%; 210 |
| **XFS, shared commits, doubled links** | | 100%; 76 |
| **ext4, shared commits, doubled links** | 99.96%; 74 | 99.95%; 87 |

The third row shows that the first runs without a site were limited by the links of the four gateways, and not by seeks. I then changed the links and the
journal's model together, so the table does not say how much each contributed on ext4. Its median PUT takes 169 ms, against 133 on XFS.

With 420 drives, `-fault site -failed-drives 7 -outage-seconds 8 -return-seconds 0 -rate 460 -bandwidth-factor 6 -seek-time 8ms -mean-stall 0` adds a rebuild.
From 2 s after the cut, one run each:

| Stripe interval | XFS | ext4 |
| --- | --- | --- |
| At most 45 ms | 99.95% | 96.3% |
| **Up to 80 ms, with the queue delay** | 99.6% | 98.9% |
| That, with `-fault none` | 100% | 100% |

**ext4 narrowly misses the objective in an outage with a rebuild.** No run had enough data for the scrubber to matter.

Not built: writing zeros ahead of the appends, which leaves one seek. It doubles the bytes written, so it would need to tell a hard disk from an overloaded SSD,
and virtual disks report themselves as rotational.

## After the changes to reads and stripes

With [local mirrors and earlier hedges](peer-health.md), the last scenario ran for 12 s of outage. The longer run gives less weight to the seconds in which the drives fail.

| Stripe interval | XFS | ext4 | PUT p50 on ext4 with all sites, ms |
| --- | --- | --- | --- |
| With the queue delay; two builds | 99.99%; 100% | 99.79%; 100% | 137; 141 |
| **Fixed at 45 ms**, commit `08446b4` | 100% | 97.47% | 174 |

The fixed interval was chosen for starved machines, and ext4 again misses the objective in an outage with a rebuild.

## In 0.5.0

The counts were repeated through a node: 200 PUTs of 400 KB, one at a time, to a development cluster with one drive on each loop device. An append caused 3.2 writes and 2.1 flushes on ext4,
and 2.1 and 2.1 on XFS. The model's runs are single, of 10 s, with the flags above and the fixed stripe interval. Cells are PUTs in time, then PUT and GET p99 in ms.

| | XFS | ext4 |
| --- | --- | --- |
| All sites, doubled links | 100%; 153; 60 | 100%; 223; 78 |
| A site down and seven drives rebuilding, from 2 s after the cut | 99.51%; 235; 84 | 98.95%; 251; 80 |

ext4 still narrowly misses the objective in that outage. In the period of the cut itself, 87 and 89% were in time.
