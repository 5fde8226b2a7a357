# The queue of rewrites

**Decision.** The control leader leases batches of due extents to any idle storage node. The reasons share the bytes by the rates that their deadlines need.
A node runs one batch, and reads the next stripe while it writes one. This replaces the maintainer's loop of [repacking.md](repacking.md).

## Problem

Only the maintainer of a group rewrote its extents, one output at a time. Of 1,002 nodes, about 390 maintain a wide group, and the busiest has 8 times the mean share.
At the 2.55 MB/s that release 0.4.0 reached on 1 Gbit/s, an erasure cycle of 4 PB took 151 days, where 24.5 are allowed. Erasure also had strict priority, so such a node never packed.

## Who rewrites

| Option | Result |
| --- | --- |
| Choose maintainers by load | Not built. 501 groups cannot occupy 1,002 nodes. |
| Assign each extent by a hash | Not built. Every node would list the backlog of every group, a slow node would keep its share, and small extents would rarely fill an output. |
| Leases in the extent table | Not built. The compare-and-swap of the locators already makes two workers safe, so a lease needs no durability. |
| **Leases in the leader's memory** | Chosen. A new leader learns them from two renewal intervals before it grants any. |

A lease is never released. An extent that is still due when its lease expires has failed, whether by an error or a crash, and its next output is a quarter of the size, on another node.
The former limit for each node would have needed a failure on each. One limit for the cluster would collapse at every restart, which fails a seventh of the outputs at once.

At cluster version 5, each node runs the same queue over the groups that it maintains.

## How fast

| Rate | Rule |
| --- | --- |
| Needed by a reason | Its largest recent backlog in half of its deadline: 7 days for packing and compaction, `rebuild_deadline` for re-encoding, and 3.5 days for erasure by default |
| Share of a reason | Its part of the needed rates, plus 1/8, or plus 1 for compaction, which frees space |
| Lowest, on a saturated link | The needed rates divided among the nodes, up to 4 MiB/s |
| Highest of the cluster | The needed rates, or 400 MB/s for each index cell if that is more |
| Highest of a node | 1.5 times its equal part of that |

The first version had no highest rate. 1,000 nodes at 8 MB/s would have relocated 50,000 photos per second, six hours into the peak, on an index that also serves 40,000 PUT/s.
A model of 1,002 nodes with two batches each gave these shares. `TestNodesShareABacklogEvenly` is a quarter of it, with one batch each, and gives 1.47.

| Version | The busiest node's share, times the mean |
| --- | --- |
| No highest rate | 1.18 |
| That of the cluster | 2.10, because the phase of a node's polls decided |
| And that of each node | 1.46, on half of the backlog |

A minimum rate is useless if an output then exceeds its timeout of 30 minutes. An output now ends after 10 minutes of copying, and the next one continues.

## Real processes

`test/measure repack -rates -drives-per-node 12 -repack-width 144 -node-bandwidth 125MB -size 160KB -rate 25 -duration 30s -extent-size 64MiB` runs 12 nodes at hard-disk speed under 12 PUT/s,
here on four busy cores. Compaction reads and writes 84+60, as erasure does. Cells are the MB/s of the mean node, and the busiest node's share.

| | Packing | Compaction |
| --- | --- | --- |
| Maintainers | 4.5; 2.2 | 2.8; 3.6 |
| The queue | 7.6; 1.2 | 8.6; 1.5 |

The next runs have `-duration 20s -extent-size 48MiB` and the highest rates. Two ran at once on those cores, with a load average of up to 120 on the machine.

| | Packing | Compaction |
| --- | --- | --- |
| Maintainers | 2.5; 2.2 and 2.5; 2.9 | 3.2; 3.3 and 2.3; 3.4 |
| The queue alone | 3.1; 1.2 | 5.7; 1.6 |
| And the pipeline of stripes | 3.5; 1.4 | 5.6; 1.6 |
| And two batches | 2.9; 1.7 and 3.6; 1.6 | 4.3; 1.6 and 3.9; 1.6 |

The gain that these runs show is that of the distribution. **They show none for the pipeline, and a loss for the second batch.** An output had one or two stripes, the backlog was two batches
per node, so the first nodes took it all, and the processors were the limit. The links would allow 33 MB/s: a byte is read, written as 1.71 and read back.

Extrapolated from the slowest run to 1,002 nodes, 4 PB take 12 days of a cycle of 24.5, and need 6 Gbit/s between the sites in each direction for the cycle. That holds while extents become due evenly.
If all are due at once, as after `erase start`, those 12 days exceed the 3.5 that the period leaves. A day at 10,000 PUT/s is packed in one day, at the highest rate of four cells, and one at 40,000 in 3.5.

## Large outputs

One node compacts outputs of 224 MB of photos in 84+60, on otherwise idle hard disks, with 20 ms between sites. The figures are MB/s in virtual time, from one run each.
They cover the copy, the seal and the verification, and omit the scan of the input and the relocations. The link is the sum of both directions, and the roofline is that divided by 3.71.

| Link, MB/s | Neither | Pipeline | Two batches | Both | Roofline |
| --- | --- | --- | --- | --- | --- |
| 60, the remainder of a busy link | 15.1 | 15.4 | 16.0 | 16.0 | 16.2 |
| 250, or 1 Gbit/s | 53.8 | 58.5 | 65.0 | 66.3 | 67.4 |
| 2,500, or 10 Gbit/s | 183 | 253 | 305 | 387 | 674 |

The pipeline stays: it gains 2%, 9% and 38%, and takes no work from other nodes. **The second batch was removed** (commit d801ea52 has it). It gains 4%, 13% and 53% for a node that works alone,
but the queue limits a node to 2.4 MB/s among 1,002, or to 50 MB/s among 12, unless a deadline needs more. One batch exceeds that wherever the link permits it. With a small backlog,
the second batch also let the first nodes take the work of the others, which was the loss on real processes.

## Limits

- The highest rate counts bytes. Objects of 10 KB cost the index 16 times as much, up to 1,000 relocations per second for each batch.
- Drives have no minimum rate beyond the tenth of their time that repacking always gets.
- Maintainers still measure the extents of their own groups, and choose the reasons.
- No run of real processes had more than 12 nodes, or outputs of the full size.

## The end of a backlog

In the [outage benchmark](working-without-a-site.md#the-full-benchmark), 46 nodes re-encoded 2,360 small extents within 94 s, and then needed another 150 s for the last 75, which held about 1.7 GB.
Those were outputs of erasures in the outage, of about 30 MB each, so a batch of 32 inputs was nearly a full extent. Five nodes each rewrote 430 to 770 MB at about 6 MB/s. Most of the others had rewritten about 50 MB, and were idle.
I first suspected the pacers, and then the leader's listing. The goroutine profiles showed idle nodes that asked for work.

A batch for re-encoding or erasure is now limited to one worker's part of the listed backlog, but to no less than 64 MiB, because small outputs are copied again by a merge. A backlog of a full extent per node is not affected.
In `TestEndOfAnUrgentBacklogIsSharedByTheNodes`, the first of 30 nodes took 26 of 60 inputs, and each now takes two.
