# Placement: groups, allocation and rebalancing

## Problem

Three things pull on the assignment of slots to drives. Few groups keep the chance low that a site outage plus 150 drive failures makes anything unreadable. Many groups make balance fine-grained and rebuilds parallel. And no machine or rack should hold more of a group than it must.

## Groups

One greedy function chooses a drive for a slot, for creation, replacement and moves alike: the lowest spread penalty, then the lowest load per byte of capacity.

- **Machine limit:** equal, `ceil(slots per site / machines)`.
- **Rack limit:** proportional to the rack's capacity. An equal limit would give a rack with one machine half of its site's slots. That was rejected by reasoning, not built.
- **Ties** are broken by a jitter that is redrawn after each assignment. Capacities differ by a few bytes, so without it the order would be fixed and the same drives would meet in every group.

The first version was greedy only. Its tests failed: on 12 machines of 4 drives in 4 racks one drive had 9 slots in place of 8, and with 1 TB and 3 TB drives one had 11 in place of 12, because the last groups have no legal choice left. Running the rebalancer on the new, empty groups before they are published made every count exact in those tests.

`tristore plan --nodes-per-site 300 --drives-per-node 10 --drive-size 1TB`, 100,000 trials, a site down and 150 drives failed:

| Code | Groups | Real placement | Hypergeometric formula |
| --- | --- | --- | --- |
| 6+6 | 6,000 | 99.1% | 99.1% |
| 12+12 | 3,000 | 9.01% | 9.14% |
| 18+18 | 2,000 | 0.26%, with 1 and with 12 racks per site | 0.257% |

So the spread constraints neither help nor hurt against independent failures. Creating 2,000 groups scans a site's drives for each of 72,000 slots and takes about 2 s, once; a heap was not worth a second code path.

## Drains and rebalancing copy first

Replacing a slot and letting repair refill it is the simplest move, and it lowers the margin of every extent in the group for as long as the copy takes. A move instead names a destination while the old drive stays in the group; each extent row records that it was copied; the drives are swapped when none is left. The price is that a moving group takes no new extents, so at most a quarter of the groups move at once. In the smallest cluster one machine is in every group.

A wrong guess: the first version raised the generation at the start of a move and left the group active, since no drive changed yet. The sealer takes an active group's generation as proof that earlier ones are fenced, so that could have sealed an extent under a live writer. Moves now begin with a fence, and the state machine rejects a generation that rises in any other way.

Load was first stored bytes plus a tenth of a mean slot's capacity per slot. With bytes alone, a burst into a few groups of a nearly empty cluster would look like a gross imbalance and move data during the burst. The consequence is that a nearly empty cluster is balanced by slot count, not by bytes.

New groups are created only after the moves end. Created first, they would all land on the new drives.

## How even it got with groups of equal size

`TestGrowthEvensOutBytes`: 48 drives per site filled to 70% through the real allocator, then growth. Largest deviation of a drive's fill from the mean:

| Added per site | After the moves | After 10% more data | At 70% again | Bytes moved / minimum |
| --- | --- | --- | --- | --- |
| 3 drives | 8.9% | 4.0% | 3.5% | 0.95 |
| 12 drives | 9.7% | 3.5% | 3.8% | 0.96 |
| 24 drives | **13.0%** | 4.7% | 3.4% | 0.97 |
| 48 drives | 5.7% | 5.2% | 5.7% | 1.00 |
| 24 drives of twice the size | 4.1% | 6.7% | 6.3% | 1.01 |

The target of 10% is missed right after growth by half: the mean is 5.33 slots, and a drive with 6 is 12.5% above it. The test first demanded 10% there, and now states this bound. Other ratios can be worse by the same arithmetic (a mean of 4.1 leaves a few drives with 5). More groups per drive would fix it and raise the outage risk in proportion; rewriting extents into other groups would cost an index update per object. Neither was built, because new writes close the gap.

**Check of the changed test: it was not as strict.** The limit after the moves had become 12.5% plus the initial deviation, or 14.7%, for all five cases, although four meet 10%. Those four require 10% again, and the miss has its own limit of 13.5%. The five cases were also favorable. With 1 to 16 nodes added to 16 per site, the deviations after the moves are 8.9, 11.4, 12.3, 9.7, 13.8, 15.3, 12.9, 13.0, 16.4, 17.8, 17.3, 15.4, 14.7, 17.9, 20.2 and 5.7%: 13 of 16 miss. After 10% more data, four still miss (11, 12, 14 and 15 nodes: 12.5, 12.5, 11.1 and 11.4%); at 70% fill the worst is 7.6%. The case of 15 nodes is now in the test, and the manual states the miss. The system is unchanged.

New writes did not close the gap at first. The allocator's cost is open extents on the group's drives, plus impaired slots, plus drive fill, plus group size. Deviation after 10% more data, in the five cases above, with no moves in between:

| Fill weight | Fill excess that ends a writer's preference | Size weight | Deviations (%) |
| --- | --- | --- | --- |
| 10 | 0.03 | 1 | 11.1, 10.0, 6.4, 8.1, 9.3 |
| 100 | 0.03 | 1 | 14.4, 13.7, 11.7, 13.0, 9.3 |
| 10 | 0.005 | 1 | 11.1, 5.6, 5.0, 5.6, 7.4 |
| 10 | 0.03 | 0.1 | 7.0, 5.3, 6.1, 15.9, 15.6 |
| 100 | 0.005 | 1 | 11.7, 5.1, 5.6, 6.7, 7.4 |
| 100 | 0.002 | 0.5 | 11.5, 5.1, 4.7, 3.0, 4.8 |

The preference threshold was the gain; a higher fill weight alone made it worse, because writers stayed on the group that had been emptiest. The chosen values are 100 (clamped, so that empty drives cannot attract every writer or outweigh a dead drive), 0.005 and 0.5. The first table also lets the rebalancer run after the writes, as it does in a cluster.

Concurrent extents are not on disjoint drives, as first assumed: 4 groups of 12 on 120 drives already overlapped. The allocator only minimizes the overlap; 10 groups use at least 90 drives, where random ones would use 78.

## Reaching 10%: unequal groups and exchanges

With equal groups the miss above is arithmetic. The options:

| Option | Why not, or result |
| --- | --- |
| More groups per drive | Raises the outage risk in proportion. Not built. |
| Split a group | An extent ID names its group, in locators and in directory names. Not built. |
| Rewrite the surplus into other groups | One index update per object. Not built. |
| Groups of unequal size, and exchanges of slots | Chosen. |

A new group gets a size from 75% to 125%, the allocator fills it in proportion, and `CreateGroups` evens out each drive's total size to 2%. A drive that is more than 7% from the mean, and that no single move helps, exchanges slots with another. Largest deviation after the moves, over the 20 cases of `TestGrowthEvensOutBytes`:

| Sizes | Search | Worst | Cases above 10% | Bytes moved / minimum |
| --- | --- | --- | --- | --- |
| Equal | single moves (16 cases, above) | 20.2% | 13 | 0.95 to 1.01 |
| Equal | up to three moves | 17.4% | 13 | 0.92 to 1.50 |
| Unequal | single moves | 14.3% | 16 | 0.97 to 1.16 |
| Unequal | one slot for one | 13.9% | 7 | 1.04 to 1.62 |
| **Unequal** | **also one slot for two** | **7.0%** | **0** | 1.04 to 1.50 |

Neither half works alone. I expected one for one to suffice, but a drive with three large slots is too empty, and needs four small ones. Adding 20 or 24 nodes to 16 also ends at 7%; adding 28 to 44 ends at 14 to 20%, with about three slots per drive. Three nodes with drives of four times the size stayed at 14.9%: each has 14% of its site's capacity, and may hold only one of a group's eight slots there.

The costs: the largest slot takes 25% longer to rebuild (51 minutes in place of 41), the first drive fills 2% early unless slots move, and an exchange needs space for its slots on both drives, so there is none above 95% fill. The outage risk is unchanged, because the number of groups is.

- The reservation for future writes now fades to zero at 10% fill. A constant one turns a tolerance of 7% of load into 9% of bytes at 35% fill.
- The first search checked the spread constraints of every slot before it compared weights, and creating 2,000 groups took 20 s. Checking only exchanges that would gain, with a tolerance of 2% in place of 1%, takes 4 s.
- A new group attracts the writers, and its slots are then the cheapest to move. One run moved at least 12 slots of such a group one after another. They are small, and nothing prevents it.
- On real processes, the drain of one large node ended at +11.2%. I blamed a stale file, made the scenario wait until each drive is clean, and got +11.1%. The cause was the site: with 7% less capacity than the others and the same bytes, it was 5% fuller than the cluster. The scenario now drains a node in every site, with the same limit.

## Groups, codes and rebuilds in 0.4.0

A gateway appends its stripes to an **extent**, which is one shard file on each drive of a **placement group**. Each position
in a group is a **slot**, and each site has a third of the slots. A drive is in about 8 groups for ingest and 8 [wide](../docs/architecture.md#repacking) ones.
Group sizes range from 75% to 125% of the mean, which lets the rebalancer even out the drives.

The **geometry** of a new extent, data units + parity units, follows the size of the cluster:

| Drives per site | Geometry | Drive losses tolerated | The same, with a site down | Writes with a site down |
| --- | --- | --- | --- | --- |
| under 48 | 6+6 | 4 | 2 | 2+2 in both other sites |
| under 120 | 12+12 | 7 | 4 | 6+2 in both |
| 120 or more | 18+18 | 10 | 6 | 10+2 in both, or 9+3 if a site has two slow or missing slots |

The codes have **local parity**. Slots form triples, one slot per site, and any two shards of a triple give the third, so a
degraded read costs two units at any width. Any `k` slots without a complete triple are *independent*, and decode the stripe.
Failures in all three sites at once therefore weigh more than with Reed-Solomon: these codes survive the loss of one rack in
every site if each site has four equal racks.

The code is narrower if a site has fewer machines than slots. A writer also omits a site in which a drive is full, if every group has one.
Extents written without a site are re-encoded after it returns or has space, and so are extents in which the scrubber finds wrong parity.

Repair replaces one slot of one group and never changes the index. Until the slot is rebuilt, the group
lists its **former drive**, and reads and repair use that drive for a stripe that the others cannot decode.
A rebuild reads the other two slots of the triple. If one is missing or an inter-site link is congested, it reads the `k` sources that have answered fastest,
and each site sends their sum. Those reads yield up to six missing shards in the destination's site. The slots of a lost drive go to the machines with the fewest rebuilds.

## The limits of growth in 0.4.0

1. Add them to the cluster file, in all three sites: the smallest site limits the capacity.
2. `tristore init --config FILE` issues the new certificates. `tristore admin growth` previews the data movement.
3. Start the new nodes; restart a node that got new drives. Other nodes need no restart, but need the new file before their next one.
4. Follow `tristore admin progress`. `max_concurrent_moves` and `repair_bytes_per_second` limit the load.

Slots move until every drive's fill is within about 7% of its site's mean, in proportion to its capacity. That copies 1.0 to 1.5 times the minimum; [scaling.md](scale-0.3.0.md#growth) has runs on real processes. The limits, from a model of 16 nodes per site (`go test ./internal/control/schedule -run GrowthEvens -v`):

- A slot moves whole. Up to 2.5 times the capacity in one step stays within 7%; larger steps end up to 20% from the mean, until new writes fill the new groups.
- Groups that release 0.1.0 created have equal sizes. Growth of such a cluster can end up to 17% from the mean.
- A machine holds at most its share of each group's slots, so one with more than an eighth of its site's capacity (12+12) stays emptier than the rest.
- Below 10% fill, the drives are balanced partly by the data that their groups will receive.
